// The load's one program. Every word of a file follows from its key and offset, so each byte read is checked.
//
//   make KEY BYTES                                    writes a file to its output
//   serve SERVER                                      serves tiles over plain TCP
//   tiles FILES SEED BYTES THREADS END TCP_SERVERS    prints the bytes that it read before the end
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
typedef uint64_t u;
enum { TILE = 32768, FILE_BYTES = 32 << 20 };
static u files, seed, tiles, servers, next, done;
static double end;
static int fds[999];
static double now() {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
static u mix(u a, u b) {
  u w = a * 0x9e3779b97f4a7c15 + b;
  w = (w ^ w >> 31) * 0xbf58476d1ce4e5b9;
  return w ^ w >> 29;
}
static void fill(u* to, u key, u at) {
  for (u i = 0; i < TILE / 8; i++) to[i] = mix(key, at / 8 + i);
}
static void quit(const char* what) {
  perror(what);
  _exit(1);
}
static struct sockaddr_in server(u n) {
  return (struct sockaddr_in){AF_INET, htons(9000), {htonl(0xc0000202 + n)}};
}
static void* answer(void* fd) {
  u ask[2], tile[TILE / 8];
  while (recv((long)fd, ask, 16, MSG_WAITALL) == 16)
    fill(tile, ask[0], ask[1]), send((long)fd, tile, TILE, MSG_NOSIGNAL);
  close((long)fd);
  return 0;
}
static void* shade(void* unused) {
  u got[TILE / 8], want[TILE / 8], n;
  int tcp[99] = {0}, one = 1;
  char name[99];
  while (now() < end && (n = __sync_fetch_and_add(&next, 1)) < tiles) {
    u ask[2] = {mix(mix(seed, n), 1) % files, mix(mix(seed, n), 2) % (FILE_BYTES / TILE) * TILE},
      key = ask[0];
    if (servers) {
      int* fd = tcp + n % servers;
      struct sockaddr_in to = server(n % servers);
      if (!*fd && connect(*fd = socket(AF_INET, SOCK_STREAM, 0), (void*)&to, sizeof to)) quit("connect");
      setsockopt(*fd, IPPROTO_TCP, TCP_NODELAY, &one, 4);
      if (send(*fd, ask, 16, 0) != 16 || recv(*fd, got, TILE, MSG_WAITALL) != TILE) quit("tcp");
    } else {
      sprintf(name, "/wick/textures/%lu", key);
      if (!fds[key] && (fds[key] = open(name, O_RDONLY)) < 0) quit("open");
      if (pread(fds[key], got, TILE, ask[1]) != TILE) quit("pread");
    }
    fill(want, key, ask[1]);
    if (memcmp(got, want, TILE)) quit("WRONG BYTES");
    if (now() < end) __sync_fetch_and_add(&done, TILE);
  }
  return 0;
}
int main(int count, char** word) {
  pthread_t threads[256];
  if (!strcmp(word[1], "make")) {
    u tile[TILE / 8];
    for (u at = 0; at < atol(word[3]); at += TILE)
      if (fill(tile, atol(word[2]), at), write(1, tile, TILE) != TILE) quit("write");
    if (close(1)) quit("close");
  } else if (!strcmp(word[1], "serve")) {
    int fd = socket(AF_INET, SOCK_STREAM, 0), one = 1;
    struct sockaddr_in at = server(atol(word[2]));
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4);
    if (bind(fd, (void*)&at, sizeof at) || listen(fd, 4096)) quit("listen");
    for (;;) pthread_create(threads, 0, answer, (void*)(long)accept(fd, 0, 0)), pthread_detach(*threads);
  } else {
    files = atol(word[2]), seed = atol(word[3]), tiles = atol(word[4]) / TILE, end = atof(word[6]),
    servers = atol(word[7]);
    for (int i = 0; i < atoi(word[5]); i++) pthread_create(threads + i, 0, shade, 0);
    for (int i = 0; i < atoi(word[5]); i++)
      pthread_timedjoin_np(threads[i], 0, &(struct timespec){end + (servers ? 1 : 999)});
    printf("%lu\n", done);
  }
}

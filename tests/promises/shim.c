// Preloaded into the nodes, to give one process a wrong wall clock or a bad disk, and not the whole machine.
// $SHIM_TABLE names a file with one `struct row` for each process id, which the check writes while they run.
// A process starts with a copy of row 0. The last row is a `struct sector`, which no process can read.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { rows = 1 << 22 };
struct row {
  int clock_seconds;
  int disk_milliseconds;  // Each write or sync takes this long, or fails if it is negative.
  int spoiled_writes;
  int wrong_readings;  // Of the clock.
};
struct sector {
  int device, inode, offset;
};
static volatile struct row* table;

#define REAL(name)             \
  static __typeof(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_table(void) {
  const char* path = getenv("SHIM_TABLE");
  int file = path ? open(path, O_RDWR) : -1;
  if (file < 0) return;
  void* memory = mmap(NULL, rows * sizeof(struct row), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  if (memory == MAP_FAILED) return;
  table = memory;
  table[getpid()] = table[0];
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  REAL(clock_gettime);
  int result = real(clock, now);
  if (table && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    volatile struct row* mine = &table[getpid()];
    now->tv_sec += mine->clock_seconds;
    if (mine->clock_seconds) mine->wrong_readings++;
  }
  return result;
}

int gettimeofday(struct timeval* now, void* zone) {
  struct timespec exact;
  (void)zone;
  clock_gettime(CLOCK_REALTIME, &exact);
  *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* now) {
  struct timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  return now ? (*now = exact.tv_sec) : exact.tv_sec;
}

static int disk_works(void) {
  volatile struct row* mine = table ? &table[getpid()] : NULL;
  if (!mine || !mine->disk_milliseconds) return 1;
  mine->spoiled_writes++;
  for (int waited = 0; waited < mine->disk_milliseconds; waited += 10) usleep(10000);
  if (mine->disk_milliseconds >= 0) return 1;
  errno = EIO;
  return 0;
}

#define SLOW(type, name, parameters, arguments) \
  type name parameters {                        \
    REAL(name);                                 \
    return disk_works() ? real arguments : -1;  \
  }
SLOW(int, fsync, (int file), (file))
SLOW(int, fdatasync, (int file), (file))
SLOW(ssize_t, pwrite, (int file, const void* data, size_t size, off_t at), (file, data, size, at))
SLOW(ssize_t, pwritev, (int file, const struct iovec* parts, int count, off_t at), (file, parts, count, at))
SLOW(ssize_t, pwrite64, (int file, const void* data, size_t size, off64_t at), (file, data, size, at))

// An offset of -1 means the file's position.
static int readable(int file, off_t at, size_t size) {
  volatile struct sector* bad = table ? (volatile struct sector*)&table[rows - 1] : NULL;
  struct stat status;
  if (!bad || !bad->inode || fstat(file, &status) != 0) return 1;
  if ((int)status.st_dev != bad->device || (int)status.st_ino != bad->inode) return 1;
  if (at < 0) at = lseek(file, 0, SEEK_CUR);
  if (bad->offset < at || bad->offset >= at + (off_t)size) return 1;
  errno = EIO;
  return 0;
}

#define READ(name, parameters, arguments, at, size)        \
  ssize_t name parameters {                                \
    REAL(name);                                            \
    return readable(file, at, size) ? real arguments : -1; \
  }
READ(read, (int file, void* data, size_t size), (file, data, size), -1, size)
READ(pread, (int file, void* data, size_t size, off_t at), (file, data, size, at), at, size)
READ(pread64, (int file, void* data, size_t size, off64_t at), (file, data, size, at), at, size)
READ(preadv2, (int file, const struct iovec* parts, int count, off_t at, int flags),
     (file, parts, count, at, flags), at, parts->iov_len)

// Linux compares a deadline with its own wall clock, so one from a wrong clock must be put right, or the
// waiter spins or oversleeps. A deadline by the monotonic clock is far smaller.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const struct timespec* until) {
  REAL(pthread_cond_timedwait);
  struct timespec right = *until;
  if (table && right.tv_sec > 1000000000) right.tv_sec -= table[getpid()].clock_seconds;
  return real(condition, mutex, &right);
}

// Makes every path call that the preloaded library answers, in every spelling, on the paths in its input.
//
//   path_calls count         prints how often each call had to wait, on the paths with its number after them.
//   path_calls compare STOP  prints each call whose answer is not Linux's, over and over until STOP exists.
//
// In the second, a line that starts with "!" is a shell command and one with ">" is a working directory, and
// those are obeyed in the first pass alone.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef struct {
  long result;
  int error;
  union {
    struct stat stat;
    struct statx statx;
    char text[PATH_MAX];
  };
} Answer;

enum { kNoFollow = AT_SYMLINK_NOFOLLOW, kVersion = 1 };
static int at;  // The working directory, opened.
static char *(*plain_realpath)(const char *, char *);

static long opened(long descriptor) { return (int)descriptor < 0 ? -1 : close(descriptor); }
static long streamed(long stream) { return stream == 0 ? -1 : fclose((FILE *)stream); }
static long listed(long stream) { return stream == 0 ? -1 : closedir((DIR *)stream); }
static long copied(long text, char *out) { return text == 0 ? -1 : (strcpy(out, (char *)text), 0); }

// Some of these cannot be linked with any more, so all are found by name.
#define CALL(name, ...) ((long (*)())dlsym(RTLD_DEFAULT, name))(__VA_ARGS__)
#define INT(name, ...) (int)CALL(name, __VA_ARGS__)
#define STAT(flags) syscall(SYS_newfstatat, at, path, out, flags)
#define STATX(flags, mask) syscall(SYS_statx, at, path, flags, mask, out)
#define ACCESS(mode, flags) syscall(SYS_faccessat2, at, path, mode, flags)
#define OPEN(flags) opened(syscall(SYS_openat, at, path, flags))
#define READLINK(size) syscall(SYS_readlinkat, at, path, out, size)
#define PAIR(ours, theirs)                   \
  if (number-- == 0) {                       \
    answer->result = raw ? (theirs) : (ours); \
    answer->error = answer->result < 0 ? errno : 0; \
    return #ours;                            \
  }
#define TWINS(suffix) \
  PAIR(INT("stat" suffix, path, out), STAT(0)) \
  PAIR(INT("lstat" suffix, path, out), STAT(kNoFollow)) \
  PAIR(INT("fstatat" suffix, at, path, out, 0), STAT(0)) \
  PAIR(INT("fstatat" suffix, at, path, out, kNoFollow), STAT(kNoFollow)) \
  PAIR(INT("__xstat" suffix, kVersion, path, out), STAT(0)) \
  PAIR(INT("__lxstat" suffix, kVersion, path, out), STAT(kNoFollow)) \
  PAIR(INT("__fxstatat" suffix, kVersion, at, path, out, kNoFollow), STAT(kNoFollow))
#define OPENS(suffix) \
  PAIR(opened(CALL("open" suffix, path, O_RDONLY)), OPEN(O_RDONLY)) \
  PAIR(opened(CALL("openat" suffix, at, path, O_NOFOLLOW)), OPEN(O_NOFOLLOW)) \
  PAIR(opened(CALL("__open" suffix "_2", path, O_PATH | O_NOFOLLOW)), OPEN(O_PATH | O_NOFOLLOW)) \
  PAIR(opened(CALL("__openat" suffix "_2", at, path, O_DIRECTORY)), OPEN(O_DIRECTORY)) \
  PAIR(streamed(CALL("fopen" suffix, path, "r")), OPEN(O_RDONLY))

// Gives the call's text, or null after the last.
static const char *call(int number, const char *path, int raw, Answer *answer) {
  char *out = memset(answer, 0, sizeof *answer) + __builtin_offsetof(Answer, text);
  TWINS("")
  TWINS("64")
  PAIR(INT("statx", at, path, 0, STATX_BASIC_STATS, out), STATX(0, STATX_BASIC_STATS))
  PAIR(INT("statx", at, path, kNoFollow, STATX_ALL, out), STATX(kNoFollow, STATX_ALL))
  PAIR(INT("access", path, F_OK), ACCESS(F_OK, 0))
  PAIR(INT("eaccess", path, R_OK), ACCESS(R_OK, 0))
  PAIR(INT("euidaccess", path, X_OK), ACCESS(X_OK, 0))
  PAIR(INT("faccessat", at, path, R_OK | X_OK, kNoFollow), ACCESS(R_OK | X_OK, kNoFollow))
  PAIR(CALL("readlink", path, out, 999L), READLINK(999))
  PAIR(CALL("readlinkat", at, path, out, 2L), READLINK(2))
  PAIR(CALL("__readlink_chk", path, out, 99L, 99L), READLINK(99))
  PAIR(CALL("__readlinkat_chk", at, path, out, 99L, 99L), READLINK(99))
  PAIR(CALL("realpath", path, out) ? 0 : -1, plain_realpath(path, out) ? 0 : -1)
  PAIR(CALL("__realpath_chk", path, out, (long)PATH_MAX) ? 0 : -1, plain_realpath(path, out) ? 0 : -1)
  PAIR(copied(CALL("canonicalize_file_name", path), out), copied((long)plain_realpath(path, NULL), out))
  // The library answers the rest only for absent names.
  PAIR(INT("access", path, W_OK), ACCESS(W_OK, 0))
  OPENS("")
  OPENS("64")
  PAIR(listed(CALL("opendir", path)), OPEN(O_DIRECTORY))
  return NULL;
}

// If Linux's answers before and after the call differ, another machine's change came between them.
static void compare(const char *path) {
  static Answer before, ours, after;
  for (int number = 0; call(number, path, 1, &before); ++number) {
    const char *text = call(number, path, 0, &ours);
    call(number, path, 1, &after);
    if (memcmp(&before, &after, sizeof after) != 0 || memcmp(&ours, &after, sizeof after) == 0) continue;
    size_t offset = 0;
    while (offset < PATH_MAX && ours.text[offset] == after.text[offset]) ++offset;
    printf("%s of %s: %ld, error %d; not %ld, error %d; differs at byte %zu\n", text, path, ours.result,
           ours.error, after.result, after.error, offset);
  }
}

// Each trip through FUSE makes at least one.
static long switches(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_nvcsw + usage.ru_nivcsw;
}

int main(int count, char **words) {
  static char lines[4096][400];
  int size = 0;
  while (fgets(lines[size], sizeof *lines, stdin)) *strchr(lines[size++], '\n') = '\0';
  plain_realpath = dlsym(dlopen("libc.so.6", RTLD_NOW), "realpath");
  at = open(".", O_PATH);
  setlinebuf(stdout);
  static Answer unused;
  for (int number = 0; count == 2 && call(number, "/", 0, &unused); ++number) {
    const long before = switches();
    for (int line = 0; line < size; ++line) {
      char path[PATH_MAX];
      sprintf(path, "%.400s%d", lines[line], number);
      call(number, path, 0, &unused);
    }
    printf("%ld\n", switches() - before);
  }
  for (int pass = 0, last = 0; count == 3 && !last; ++pass) {
    last = syscall(SYS_faccessat, AT_FDCWD, words[2], F_OK) == 0;
    for (char(*line)[400] = lines; line != lines + size; ++line) {
      if (**line == '!') {
        if (pass == 0 && system(*line + 1) != 0) printf("%s failed\n", *line);
      } else if (**line == '>') {
        if (pass == 0 && (chdir(*line + 1) != 0 || dup2(open(".", O_PATH), at) < 0)) printf("%s failed\n", *line);
      } else {
        compare(*line);
      }
    }
    if (pass == 0) puts("compared");
  }
}

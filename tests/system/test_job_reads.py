"""A job's reads of a large file give the right bytes, and do nothing that they would not on a local disk."""

import random
import subprocess
import tempfile
import unittest
import zlib

from cluster import Cluster, known_bug

MB = 1 << 20
TILE = 20_000

# It evaluates each line.
DRIVER = f"""
import errno, fcntl, mmap, os, sys, zlib
from concurrent.futures import ThreadPoolExecutor
def tile(file, at):
    return zlib.crc32(os.pread(file, {TILE}, at))
def tiles(file, count=80):
    return [tile(file, 50_001 * (1 + number * 37 % count)) for number in range(count)]
for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(repr(errno.errorcode[error.errno]), flush=True)
"""

# The main thread is the only one that makes or closes descriptors.
BESIDE_DUP2 = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
enum { TILE = 20000 };
static int texture;
static _Atomic int done, wrong;
static void *reader(void *unused) {
  static char tile[TILE], right[TILE];
  memset(right, 'A', TILE);
  for (long count = 0; count < 1500; count++)
    wrong += pread(texture, tile, TILE, count * 7919 % 800 * TILE) != TILE || memcmp(tile, right, TILE) != 0;
  done = 1;
  return unused;
}
int main(void) {
  texture = open("texture", O_RDONLY);
  int other = open("other", O_RDONLY), spare = other + 1, lost = 0;
  pthread_t thread;
  pthread_create(&thread, 0, reader, 0);
  for (; !done; usleep(20)) {
    lost += dup2(other, spare) != spare;
    usleep(20);
    lost += close(spare) != 0;
  }
  pthread_join(thread, 0);
  printf("%d wrong, %d lost", wrong, lost);
}
"""

CONFINED = r"""
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#define GIVE(verdict) BPF_STMT(BPF_RET | BPF_K, verdict)
#define ALLOW(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), GIVE(SECCOMP_RET_ALLOW)
int main(void) {
  static char block[20000];
  int file = open("texture", O_RDONLY);
  FILE *stream = fopen("texture", "r");
  fgetc(stream);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(SYS_read), ALLOW(SYS_pread64),
                                ALLOW(SYS_mmap), ALLOW(SYS_write), ALLOW(SYS_exit_group),
                                GIVE(SECCOMP_RET_KILL_PROCESS)};
  struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 3;
  long sum = read(file, block, sizeof block) + pread(file, block, sizeof block, 500000);
  sum += fread(block, 1, sizeof block, stream);
  sum += mmap(0, 4 << 20, PROT_READ, MAP_PRIVATE, file, 0) == MAP_FAILED;
  _exit(sum != 3 * sizeof block || write(1, "alive", 5) != 5);
}
"""

# It starts itself again, under a filter that forbids calls which neither it nor the loader makes.
STARTED_CONFINED = r"""
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#define GIVE(verdict) BPF_STMT(BPF_RET | BPF_K, verdict)
#define FORBID(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), GIVE(SECCOMP_RET_KILL_PROCESS)
int main(int count, char **words) {
  if (count > 1) _exit(write(1, "alive", 5) != 5);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), FORBID(SYS_statx), FORBID(SYS_getuid),
                                FORBID(SYS_getgid), GIVE(SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 3;
  return execl(words[0], words[0], "again", NULL);
}
"""

CANCELLED = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static int reads;
static void *reader(void *unused) {
  static char block[64 << 10];
  for (int file = open("texture", O_RDONLY); read(file, block, sizeof block) > 0;)
    if (++reads == 16) pthread_cancel(pthread_self());
  return unused;
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, reader, 0);
  pthread_join(thread, 0);
  printf("%d reads", reads);
}
"""


def tiles_of(data, count=80):
    offsets = (50_001 * (1 + number * 37 % count) for number in range(count))
    return [zlib.crc32(data[at:at + TILE]) for at in offsets]


class JobReads(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster()
        cls.addClassCleanup(cls.cluster.close)
        cls.cluster.up(processors=1, slots=3)
        cls.cluster.configure(file_cache="32M")

    def setUp(self):
        self.folder = "/" + self.id().rpartition(".")[2]
        self.cluster.run("mkdir", self.folder)
        self.data = self.save(5 * MB)

    def save(self, size, name="texture"):
        data = random.randbytes(size)
        self.cluster.run("put", "-", f"{self.folder}/{name}", input=data)
        return data

    def output_of(self, source):
        with tempfile.TemporaryDirectory() as local:
            subprocess.run(["gcc", "-pthread", "-o", f"{local}/reader", "-xc", "-"], input=source.encode(),
                           check=True)
            self.cluster.run("put", f"{local}/reader", f"{self.folder}/reader")
        return self.cluster.text("run", "--cwd", self.folder, "--", "./reader")

    def start_job(self, **options):
        """Gives a function that evaluates an expression in it."""
        where = [] if options else ["--cwd", self.folder]
        job = self.cluster.start("run", *where, "--", "/usr/bin/python3", "-c", DRIVER, text=True,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options)
        self.addCleanup(job.communicate)

        def ask(expression):
            print(expression, file=job.stdin, flush=True)
            return eval(job.stdout.readline())

        return ask

    def start_reader(self):
        """It has read tiles from its descriptor `f`."""
        ask = self.start_job()
        self.assertEqual(ask("tiles(f := os.open('texture', os.O_RDONLY))"), tiles_of(self.data))
        return ask

    def test_a_read_takes_no_descriptor(self):
        self.cluster.run("put", "-", f"{self.folder}/texture", input=b"A" * (16 * MB))
        self.save(17 * MB, "other")
        for _ in range(3):
            self.assertEqual(self.output_of(BESIDE_DUP2), "0 wrong, 0 lost")

    def test_a_read_or_a_mapping_makes_no_other_system_call(self):
        self.assertEqual(self.output_of(CONFINED), "alive")

    def test_a_program_that_names_no_file_does_not_look_for_the_index(self):
        self.assertEqual(self.output_of(STARTED_CONFINED), "alive")

    @known_bug("a call that names a file makes system calls of the library's own")
    def test_one_that_opens_a_file_makes_no_other_system_call(self):
        opens = STARTED_CONFINED.replace("if (count > 1)", 'if (count > 1 && fopen("texture", "r"))')
        self.assertEqual(self.output_of(opens), "alive")

    def test_a_cancelled_thread_ends_at_its_next_read(self):
        self.assertEqual(self.output_of(CANCELLED), "16 reads")

    def test_the_jobs_own_write_shows(self):
        ask = self.start_reader()
        ask("os.pwrite(os.open('texture', os.O_WRONLY), b'new', 50_005)")
        self.assertEqual(ask("tiles(f)"), tiles_of(self.data[:50_005] + b"new" + self.data[50_008:]))

    def test_the_jobs_own_store_through_a_mapping_shows(self):
        ask = self.start_reader()
        ask("(m := mmap.mmap(os.open('texture', os.O_RDWR), 0)).__setitem__(slice(50_005, 50_008), b'new')")
        self.assertEqual(ask("tiles(f)"), tiles_of(self.data[:50_005] + b"new" + self.data[50_008:]))

    def test_the_jobs_own_truncation_shows_even_at_the_old_size(self):
        ask = self.start_reader()
        ask(f"os.truncate('texture', 60_000), os.truncate('texture', {5 * MB})")
        self.assertEqual(ask("tiles(f)"), tiles_of(self.data[:60_000].ljust(5 * MB, b"\0")))

    def test_the_jobs_own_append_shows(self):
        ask = self.start_reader()
        ask("os.write(os.open('texture', os.O_WRONLY | os.O_APPEND), b'more')")
        self.assertEqual(ask(f"os.pread(f, 9000, {5 * MB - 5000})"), self.data[-5000:] + b"more")

    def test_a_reader_keeps_its_version_beside_a_newer_one_until_it_locks(self):
        ask = self.start_reader()
        self.start_job()("os.pwrite(w := os.open('texture', os.O_WRONLY), b'new', 50_005), os.close(w)")
        newer = self.data[:50_005] + b"new" + self.data[50_008:]
        ask("(g := os.open('texture', os.O_RDONLY))")
        for _ in range(2):
            self.assertEqual(ask("tiles(g), tiles(f)"), (tiles_of(newer), tiles_of(self.data)))
        ask("fcntl.flock(f, fcntl.LOCK_SH)")
        self.assertEqual(ask("tiles(f)"), tiles_of(newer))

    def test_threads_read_right_while_the_cache_evicts(self):
        data = self.save(100 * MB)
        ask = self.start_job()
        ask("(f := os.open('texture', os.O_RDONLY))")
        said = ask("list(ThreadPoolExecutor(4).map(lambda _: tiles(f, 2000), range(4)))")
        self.assertEqual(said, [tiles_of(data, 2000)] * 4)

    def test_a_revocation_keeps_an_open_file_from_what_the_node_has_cached(self):
        self.data = self.save(24 * MB)
        ask = self.start_reader()
        self.start_job()(f"tile(os.open('texture', os.O_RDONLY), {12 * MB})")
        self.cluster.run("cap", "revoke", f"{self.folder}/texture")
        self.assertIsInstance(ask(f"tile(f, {12 * MB})"), str)
        later = self.start_job()
        self.assertEqual(later("tiles(os.open('texture', os.O_RDONLY), 480)"), tiles_of(self.data, 480))
        self.assertIsInstance(ask(f"tile(f, {12 * MB})"), str)

    def test_so_does_the_end_of_a_share_while_the_files_owner_reads_on(self):
        data = self.save(24 * MB)
        guest = {"WICK_LOGIN": self.cluster.text("user", "add", "guest")}
        self.cluster.run("ln", self.cluster.text("cap", "restrict", self.folder, "r"), "/shared", env=guest)
        ask, owner = self.start_job(env=guest), self.start_job()
        self.assertEqual(ask("tiles(f := os.open('/wick/shared/texture', os.O_RDONLY))"), tiles_of(data))
        self.cluster.run("cap", "revoke", self.folder)
        self.assertEqual(owner(f"tiles(os.open('/wick{self.folder}/texture', os.O_RDONLY), 480)"),
                         tiles_of(data, 480))
        self.assertIsInstance(ask(f"tile(f, {12 * MB})"), str)

"""Programs that keep a file or a directory open while it changes, and what the mount keeps for them."""

import ctypes
import fcntl
import os
import re
import stat
import subprocess
import time
from pathlib import Path

from cluster import BUILD, SANITIZED, eventually
from mounts import MountTest, shell
from test_mount_locks import Holder

LIBC = ctypes.CDLL(None)
LIBC.opendir.restype = LIBC.readdir.restype = LIBC.telldir.restype = ctypes.c_void_p
NAME_OFFSET = 19
STOPPED_CLOCK = """#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* now) { *now = (struct timespec){1, 0}; return 0; }"""
WAITER = """#include <stdio.h>
#include <unistd.h>
int main() {
  for (int round = 0; round < 20; ++round, usleep(100000)) access("ready", F_OK);
  puts("waiting"); fflush(stdout); getchar();
  return access("ready", F_OK) != 0;
}"""


def names_in(stream):
    while entry := LIBC.readdir(stream):
        yield ctypes.string_at(entry + NAME_OFFSET).decode()


def memory_of(mount, field="VmRSS"):
    status = Path(f"/proc/{mount.process.pid}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) << 10


class ReadingTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def open_directory(self, path):
        stream = ctypes.c_void_p(LIBC.opendir(os.fsencode(path)))
        self.addCleanup(LIBC.closedir, stream)
        return stream

    def make_symlinks(self, count, target):
        self.python("import sys, wick\nfrom concurrent.futures import ThreadPoolExecutor as Pool\n"
                    "w, (folder, target, count) = wick.connect(), sys.argv[1:]\n"
                    "list(Pool(32).map(lambda n: w.symlink(f'{folder}/{n:04}', target), range(int(count))))",
                    self.name, target, str(count))

    def test_a_follower_that_opens_a_log_again_reads_on_through_its_old_descriptor(self):
        for start in (b"", b"start\n", b"." * 1_000_001):
            (self.b / "log").write_bytes(start)
            with open(self.a / "log", "rb", buffering=0) as follower:
                self.assertTrue(follower.read() == start)
                for folder in (self.b, self.a, self.b):
                    shell("echo more >> log", folder)
                    open(self.a / "log").close()
                    self.assertEqual(follower.read(), b"more\n")
                (self.b / "log").write_bytes(b"x" * (len(start) + 99))
                open(self.a / "log").close()
                self.assertTrue(os.pread(follower.fileno(), 2_000_000, 0) == start + b"more\n" * 3)

    def follow(self, log):
        """Starts `tail -F`, and gives a function that waits for it to print a line."""
        printed = self.cluster.scratch / f"{self._testMethodName}-{log.name}"
        with open(printed, "wb") as output:
            tail = subprocess.Popen(["tail", "-F", "-s", "0.05", log], stdout=output, stderr=output)
        self.addCleanup(tail.wait)
        self.addCleanup(tail.kill)
        return lambda line: eventually(lambda: line in printed.read_text().split(), what=f"the line {line}")

    def test_tail_follows_a_log_that_is_started_afresh(self):
        (self.b / "log").write_text("first\n")
        wait_for = self.follow(self.a / "log")
        wait_for("first")
        for line, folder in (("2nd", self.b), ("the-longer-third", self.b), ("4th", self.a)):
            with subprocess.Popen(["sh", "-c", "exec cat > log 2>&1"], cwd=folder, stdin=subprocess.PIPE,
                                  bufsize=0) as writer:
                for text in (line, f"after-{line}"):
                    writer.stdin.write(f"{text}\n".encode())
                    wait_for(text)

    def test_tail_follows_a_log_that_its_own_machine_and_another_write(self):
        (self.b / "log").write_text("first\n")
        wait_for = self.follow(self.a / "log")
        wait_for("first")
        with open(self.a / "log", "ab", buffering=0) as own:
            for turn in range(3):
                shell(f"echo other-{turn} >> log", self.b)
                own.write(f"own-{turn}\n".encode())
                wait_for(f"own-{turn}")
                wait_for(f"other-{turn}")

    def test_a_rewritten_file_keeps_its_inode_number_for_everybody_else(self):
        for name, locks in (("read", False), ("locked", True)):
            (self.b / name).write_text("old")
            with open(self.a / name) as held:
                if locks:
                    fcntl.flock(held, fcntl.LOCK_SH)
                (self.b / name).write_text("new")
                (self.a / name).read_text() if locks else shell(f"cat {name}", self.a)
                self.assertEqual((self.a / name).stat().st_ino, os.fstat(held.fileno()).st_ino)

    def test_a_follower_beside_a_writer_of_a_shared_log_reads_on_through_its_old_descriptor(self):
        (self.a / "log").touch()
        with open(self.a / "log", "rb", buffering=0) as follower:
            shell('exec 3>> log; echo a >> "$1/log"; echo b >&3; echo c >> "$1/log"', self.a, self.b)
            open(self.a / "log").close()
            self.assertCountEqual(follower.read().split(), [b"a", b"b", b"c"])

    def check_a_follower_beside_a_busy_writer(self, mode):
        (self.b / "log").write_text("first\n")
        log = self.a / "log"
        with open(log, "rb", buffering=0) as follower, open(log, mode, buffering=0) as own:
            self.assertEqual(follower.read(), b"first\n")
            for turn in range(3):
                shell(f"echo other-{turn} >> log", self.b)
                own.write(f"own-{turn}\n".encode())
                os.fsync(own.fileno())
                self.assertEqual(follower.read().decode(), f"other-{turn}\nown-{turn}\n")
        lines = [f"{who}-{turn}" for turn in range(3) for who in ("other", "own")]
        self.assertEqual((self.b / "log").read_text().split(), ["first", *lines])

    def test_it_gets_the_others_lines_with_each_save_of_that_writer(self):
        self.check_a_follower_beside_a_busy_writer("ab")

    def test_so_it_does_if_that_writer_has_the_log_open_for_reading_too(self):
        self.check_a_follower_beside_a_busy_writer("a+b")

    def check_a_follower_beside_a_writer_that_locks(self, locked, mode="ab"):
        log = self.a / "log"
        log.touch()
        holder = Holder(self, self.a)
        with open(log, "rb", buffering=0) as follower:
            self.assertEqual(holder(f"own = open('log', '{mode}', buffering=0); lock = {locked}"), "ok")
            self.assertEqual(holder(r"own.write(b'own\n')"), "ok")
            followed = follower.read()
            shell("echo other >> log", self.b)
            if locked != "own":
                self.assertEqual(holder("os.fsync(own.fileno())"), "ok")
            self.assertEqual(holder("fcntl.flock(lock, fcntl.LOCK_EX); assert own.seek(0, 2) == 10"), "ok")
            shell("echo last >> log", self.b)
            self.assertEqual(holder(r"own.write(b'locked\n')"), "ok")
            followed += follower.read()
            self.assertEqual(holder("fcntl.flock(lock, fcntl.LOCK_UN)"), "ok")
            shell("echo late >> log", self.b)
            self.assertEqual(holder("fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
            followed += follower.read()
        self.assertCountEqual(followed.split(), [b"own", b"other", b"locked", b"last", b"late"])
        self.assertCountEqual((self.b / "log").read_bytes().split(), followed.split())

    def test_a_follower_beside_a_writer_that_locks_the_log_misses_no_line(self):
        self.check_a_follower_beside_a_writer_that_locks("own")

    def test_nor_does_it_if_that_writer_locks_another_file(self):
        self.check_a_follower_beside_a_writer_that_locks("open('lock', 'a')")

    def test_nor_if_that_writer_has_the_log_open_for_reading_too(self):
        self.check_a_follower_beside_a_writer_that_locks("own", "a+b")

    def test_the_taker_of_the_lock_itself_reads_the_saved_order(self):
        log = self.a / "log"
        log.touch()
        with open(log, "rb", buffering=0) as reader, open(log, "ab", buffering=0) as own:
            shell("echo other >> log", self.b)
            own.write(b"own\n")
            fcntl.flock(own, fcntl.LOCK_EX)
            self.assertEqual(reader.read(), b"other\nown\n")

    def give_number_of_f_to(self, twin):
        command = [BUILD / "twin_file", f"{self.name}/f", f"{self.name}/{twin}"]
        subprocess.run(command, env=self.cluster.env, check=True)

    def test_two_files_with_one_stored_number_are_told_apart(self):
        shell("mkdir far; echo one > f; echo two > g; echo six > far/f", self.b)
        for twin in ("g", "far/f"):
            self.give_number_of_f_to(twin)
        for before in ("true", "ls -lR > /dev/null"):
            _, folder = self.new_mount("w0")
            numbers = shell(f"{before}; stat -c %i f g far/f", folder)
            self.assertEqual(len(set(numbers.split())), 3)
            self.assertEqual(shell("cmp -s f g || cmp -s g far/f || stat -c %i f g far/f", folder), numbers)

    def test_so_they_are_in_a_job(self):
        shell("echo one > f; echo two > g; echo six > other", self.b)
        self.give_number_of_f_to("g")
        # The second job finds the names in the index that the first has filled.
        unnamed = "import os; os.stat('oth' 'er'); print(len({os.stat(chr(n)).st_ino for n in (102, 103)}))"
        for _ in range(2):
            self.assertEqual(self.job(f'python3 -c "{unnamed}"').stdout, b"2\n")
        # Names that a command line has are handed to Linux ahead of time.
        for before in ("stat other", "ls -l", "cat g", "true"):
            done = self.job(f"{before} > /dev/null; stat -c %i f g; ! diff -q f g > /dev/null")
            self.assertEqual(len(set(done.stdout.split())), 2)

    def test_they_can_both_be_locked_once_they_have_been_renumbered(self):
        shell("echo one > f; echo two > g", self.b)
        self.give_number_of_f_to("g")
        described = "stat -c '%a %y' f g; cat f g"
        before = shell(described, self.b)
        self.cluster.run("fsck", "--renumber")
        self.assertEqual(shell(f"flock f flock -n g true; {described}", self.a), before)

    def test_a_file_that_another_machine_moves_keeps_its_number(self):
        (self.b / "f").write_text("one")
        number = (self.a / "f").stat().st_ino
        shell("mv f g; echo two > f", self.b)
        self.assertEqual((self.a / "g").stat().st_ino, number)

    def test_seekdir_goes_on_after_the_same_name_whatever_has_been_removed(self):
        self.make_symlinks(1500, "x")
        stream = self.open_directory(self.a)
        places = []
        for name in names_in(stream):
            places.append((name, ctypes.c_void_p(LIBC.telldir(stream))))
        left = [name for name, _ in places]
        for index in (10, 1300, 700, 0, 1100):
            for removed in left[2:4]:
                (self.b / removed).unlink()
            del left[2:4]
            LIBC.seekdir(stream, places[index][1])
            self.assertEqual(list(names_in(stream)), [name for name in left if name > places[index][0]])

    def test_open_directories_share_a_bounded_memory(self):
        self.make_symlinks(300, "x" * 4000)
        mount, folder = self.new_mount("w0")
        os.listdir(folder)
        before = memory_of(mount)
        listings = [names_in(self.open_directory(folder)) for _ in range(300)]
        self.assertEqual({next(names) for names in listings}, {"."})
        if not SANITIZED:
            self.assertLess(memory_of(mount) - before, 100 << 20)
        self.assertEqual(list(listings[0]), ["..", *(f"{number:04}" for number in range(300))])

    def test_huge_sparse_files_share_a_bounded_memory(self):
        mount, folder = self.new_mount("w0", "--timeout", "5m")
        shell("for n in 1 2 3 4 5 6; do truncate -s 256G $n & done; wait", folder)
        self.assertEqual([path.stat().st_size for path in self.b.iterdir()], [256 << 30] * 6)
        with open(self.b / "1", "rb") as file:
            self.assertEqual(os.pread(file.fileno(), 9, 200 << 30), bytes(9))
        if not SANITIZED:
            self.assertLess(memory_of(mount, "VmHWM"), 160 << 20)

    def test_an_open_succeeds_while_the_file_is_given_new_capabilities(self):
        (self.a / "f").write_text("text")

        def open_until(done):
            while not done():
                open(self.b / "f").close()
            open(self.b / "f").close()

        # Linux repeats an open only once, so no open may meet two revocations.
        for _ in range(100):
            with self.cluster.start("cap", "revoke", f"{self.name}/f", stdout=subprocess.DEVNULL) as revoking:
                open_until(lambda: revoking.poll() is not None)
            self.assertEqual(revoking.returncode, 0)

    def test_listing_directories_leaks_nothing(self):
        mount, folder = self.new_mount("w0", "--cache", "3M")

        def churn(count):
            for _ in range(count):
                os.mkdir(folder / "d")
                os.listdir(folder / "d")
                os.rmdir(folder / "d")

        churn(300)
        before = memory_of(mount)
        churn(2500)
        if not SANITIZED:
            self.assertLess(memory_of(mount) - before, 3 << 20)

    def test_an_open_directory_shows_another_machines_chmod_at_once(self):
        (self.a / "shot").mkdir()
        shot = os.open(self.a / "shot", os.O_RDONLY)
        self.addCleanup(os.close, shot)
        for mode in range(0o700, 0o740):
            for _ in range(20):
                os.fstat(shot)
            os.chmod(self.b / "shot", mode)
            self.assertEqual(stat.S_IMODE(os.fstat(shot).st_mode), mode)

    def test_a_job_with_a_faked_clock_sees_new_names(self):
        for source, *flags in ((STOPPED_CLOCK, "-shared", "-o", "clock.so"), (WAITER, "-o", "waiter")):
            subprocess.run(["gcc", "-fPIC", "-xc", "-", *flags], input=source.encode(), cwd=self.a,
                           check=True)
        with self.cluster.start("run", "--cwd", self.name, "--", "env", "LD_PRELOAD=./clock.so", "./waiter",
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            job.stdout.readline()
            # The processor gives its leases up once the job has been idle for a while.
            time.sleep(5)
            (self.a / "ready").touch()
            job.communicate(b"\n")
        self.assertEqual(job.returncode, 0)

    def test_a_dropped_drafts_bytes_are_let_go_although_linux_keeps_its_inode(self):
        (self.a / "frame").write_text("old")
        inode = os.open(self.a / "frame", os.O_PATH)
        self.addCleanup(os.close, inode)
        shell("bash -c 'exec > frame; echo half; kill -9 $$' || true", self.a)
        eventually(lambda: not shell("cat $1 || true", self.a, f"/proc/{os.getpid()}/fd/{inode}"))
        self.assertEqual((self.a / "frame").read_text(), "old")

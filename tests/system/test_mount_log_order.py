"""A follower of a log reads each line once and as it was written, whoever else locks the log."""

import errno
import fcntl
import itertools
import os
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import eventually, known_bug
from mounts import MountTest, failing_with, shell
from test_mount_locks import Holder
from test_mount_mapped_logs import LINUX

# It reads the whole log again and again, and fails if that has a zero.
READER = """import os, socket
{}
print(flush=True)
while not (text := os.pread(log, 4096, 0)).endswith(b"."):
    assert text and 0 not in text, text"""
OPENS = 'log = os.open("log", os.O_RDONLY)'
READS_THE_END = """pread = os.pread
os.pread = lambda file, size, _: pread(file, size, max(0, os.fstat(file).st_size - 3000))"""
IS_SENT_IT = f"""here, there = socket.socketpair()
if not os.fork():
    {OPENS}; here.close(); socket.send_fds(there, [b"."], [log]); there.recv(1); os._exit(0)
[log] = socket.recv_fds(here, 1, 1)[1]"""


class LogOrderTest(MountTest):
    shape = {"workstations": 2, "processors": 0}

    def open(self, mode):
        return self.enterContext(open(self.a / "log", mode, buffering=0))

    def test_readers_that_race_with_the_growth_of_a_log_are_given_no_zeros(self):
        (self.b / "log").write_text("first")
        self.race_with_growth(self.a, OPENS)

    def test_nor_are_those_that_were_sent_their_descriptors(self):
        (self.b / "log").write_text("first")
        self.race_with_growth(self.a, IS_SENT_IT)

    @unittest.skipUnless(os.geteuid() == 0 and LINUX >= [6, 6], "it needs root, and Linux 6.6")
    def test_nor_those_outside_the_mounts_pid_namespace(self):
        shell("printf first >> log", self.b)
        _, folder = self.new_mount("w0", wrapper=["unshare", "--pid", "--fork", "--kill-child"])
        self.race_with_growth(folder, OPENS)

    @unittest.skipUnless(os.geteuid() == 0, "it needs root")
    @known_bug("a reader outside the mount's pid namespace that was sent its descriptor can read zeros")
    def test_nor_those_out_there_that_were_sent_them_from_inside(self):
        shell("printf first >> log", self.b)
        top = self.cluster.root / "contained"
        top.mkdir()
        contained = ["unshare", "--pid", "--kill-child", "--mount-proc"]
        mount = self.cluster.start("mount", "--foreground", top, node="w0", wrapper=contained)
        self.enterContext(mount)
        self.addCleanup(mount.kill)
        folder = Path(f"/proc/{mount.pid}/root{top}{self.name}")
        eventually(folder.exists)
        inside = f"os.open('/proc/{mount.pid}/ns/pid_for_children', os.O_RDONLY)"
        enter = f"import ctypes; assert ctypes.CDLL(None).setns({inside}, 0) == 0"
        self.race_with_growth(folder, f"{enter}\n{IS_SENT_IT}")

    def test_nor_those_whose_file_only_another_machine_writes(self):
        for start in OPENS, IS_SENT_IT:
            (self.b / "log").write_text("first")
            readers = self.start_readers(self.a, start)
            for letter in "x" * 100 + ".":
                shell(f"printf {letter} >> log", self.b)
                os.stat(self.a / "log")
            self.assertEqual([reader.wait() for reader in readers], [0] * 3)

    def test_nor_those_of_a_file_that_is_open_for_writing_and_grows_in_place(self):
        (self.b / "log").write_text("first")
        own = self.open("r+b")
        readers = self.start_readers(self.a, f"{OPENS}\n{READS_THE_END}")
        for turn in range(600):
            with open(self.b / "log", "a") as log:
                log.write("x" * 777 if turn < 599 else ".")
            os.stat(self.a / "log") if turn % 2 else fcntl.flock(own, fcntl.LOCK_SH)
        self.assertEqual([reader.wait() for reader in readers], [0] * 3)

    def start_readers(self, folder, start):
        words = [sys.executable, "-c", READER.format(start)]
        readers = [self.enterContext(subprocess.Popen(words, cwd=folder, stdout=subprocess.PIPE))
                   for _ in range(3)]
        for reader in readers:
            self.addCleanup(reader.kill)
            reader.stdout.readline()
        return readers

    def race_with_growth(self, folder, start):
        readers = self.start_readers(folder, start)

        def append_elsewhere():
            for _ in range(200):
                with open(self.b / "log", "a") as log:
                    log.write("x")

        own = self.enterContext(open(folder / "log", "a+b", buffering=0))
        with ThreadPoolExecutor() as pool:
            other = pool.submit(append_elsewhere)
            while not other.done():
                fcntl.flock(own, fcntl.LOCK_EX)
                fcntl.flock(own, fcntl.LOCK_UN)
            other.result()
        own.write(b".")
        self.assertEqual([reader.wait() for reader in readers], [0] * 3)

    def test_a_follower_that_was_given_unsaved_lines_gets_an_error_once_they_have_moved(self):
        log = self.new_mount("w0", "--timeout", "5s")[1] / "log"
        with open(log, "ab", buffering=0) as own, open(log, "rb", buffering=0) as follower:
            self.cluster.run("fault", "partition", "w0")
            try:
                shell("echo other >> log", self.b)
                own.write(b"own\n")
                self.assertEqual(follower.read(99), b"own\n")
            finally:
                self.cluster.run("fault", "heal")
            eventually(lambda: shell("cat log", self.b) == "other\nown\n")
            with failing_with(self, errno.ESTALE):
                follower.read(99)
            self.assertEqual(log.read_text(), "other\nown\n")

    def test_a_follower_outlasts_a_change_of_mode(self):
        (self.a / "log").write_text("first\n")
        with open(self.a / "log", "ab", 0) as log:
            follower = Holder(self, self.a)
            self.assertEqual(follower("f = open('log'); f.read(); os.fchmod(f.fileno(), 0o664)"), "ok")
            log.write(b"here\n")
            with open(self.b / "log", "a") as theirs:
                theirs.write("there\n")
            os.fsync(log.fileno())
            self.assertEqual(follower(r"assert f.read() == 'there\nhere\n'"), "ok")
            self.assertEqual(follower("assert os.fstat(f.fileno()).st_mode == 0o100664"), "ok")
        self.assertEqual((self.b / "log").stat().st_mode, 0o100664)

    def test_a_follower_of_a_log_that_was_emptied_here_keeps_nobody_from_its_lock(self):
        (self.a / "log").write_text("first\n")
        taker = Holder(self, self.a)
        follower, own = self.open("rb"), self.open("ab")
        self.assertEqual(taker("log = open('log', 'w+b', 0); os.fsync(log.fileno())"), "ok")
        own.write(b"own\n")
        self.assertEqual(taker(r"fcntl.flock(log, fcntl.LOCK_EX); assert log.read() == b'own\n'"), "ok")
        self.assertEqual(follower.read(), b"own\n")

    def test_a_reader_that_shares_a_draft_gets_the_others_lines_at_its_end(self):
        with open(self.a / "log", "wb", buffering=0) as first:
            follower, own = self.open("rb"), self.open("ab")
            os.fsync(first.fileno())
        shell("echo other >> log", self.b)
        own.write(b"own\n")
        os.fsync(own.fileno())
        eventually(lambda: os.pread(follower.fileno(), 99, 0) == b"own\nother\n")

    def test_a_taker_that_shares_that_draft_too_must_open_the_log_again(self):
        taker = Holder(self, self.a)
        with open(self.a / "log", "wb", buffering=0) as first:
            follower = self.open("rb")
            self.assertEqual(taker("log = open('log', 'rb')"), "ok")
            own = self.open("ab")
            os.fsync(first.fileno())
        shell("echo other >> log", self.b)
        own.write(b"own\n")
        self.assertEqual(taker("fcntl.flock(log, fcntl.LOCK_SH)"), "ESTALE")
        self.assertEqual(taker("log = open('log', 'rb'); fcntl.flock(log, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(taker(r"assert log.read() == b'other\nown\n'"), "ok")
        eventually(lambda: os.pread(follower.fileno(), 99, 0) == b"own\nother\n")

    def check_a_follower_beside_a_taker_that_reads(self, order):
        (self.b / "log").write_text("first\n")
        taker, files = Holder(self, self.a), {}
        for who in order:
            if who == "taker":
                self.assertEqual(taker("log = open('log', 'rb', buffering=0)"), "ok")
            else:
                files[who] = self.open("ab" if who == "writer" else "rb")
        followed = b""
        for turn in range(3):
            shell(f"echo another-machine-{turn} >> log", self.b)
            files["writer"].write(b"own-%d\n" % turn)
            followed += files["follower"].read(9)
            self.assertEqual(taker("fcntl.flock(log, fcntl.LOCK_SH); log.seek(0)"), "ok")
            self.assertEqual(taker(f"assert log.read() == {(self.b / 'log').read_bytes()}"), "ok")
            self.assertEqual(taker("fcntl.flock(log, fcntl.LOCK_UN)"), "ok")
            followed += files["follower"].read()
        self.assertEqual(len(followed.split()), 7)
        self.assertEqual(followed, (self.b / "log").read_bytes())

    def test_a_follower_keeps_its_place_when_another_process_locks_the_log_and_reads_it(self):
        for order in itertools.permutations(("follower", "writer", "taker")):
            with self.subTest(order=order):
                (self.a / "log").unlink(missing_ok=True)
                self.check_a_follower_beside_a_taker_that_reads(order)

    def test_an_earlier_reader_follows_a_log_that_is_renamed_and_then_removed(self):
        (self.a / "log").touch()
        follower, own = self.open("rb"), self.open("ab")
        for change in ("true", "mv log old", "rm old", "true"):
            shell(change, self.a)
            own.write(change.encode())
            self.assertEqual(follower.read(), change.encode())

    def test_a_follower_keeps_its_bytes_when_the_closed_log_is_replaced_by_another_machine(self):
        for folder, text in (self.b, b"line\n"), (self.a, b"other\n"):
            shell("rm -f log; touch log", self.a)
            follower = self.open("rb")
            shell("echo line >> log", self.a)
            self.assertEqual(follower.read(), b"line\n")
            shell("echo other > log", folder)
            self.assertEqual((self.a / "log").read_text(), "other\n")
            self.assertEqual(os.pread(follower.fileno(), 99, 0), text)

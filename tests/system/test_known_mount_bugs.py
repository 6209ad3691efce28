"""Open bugs of a workstation's mount, which the README describes."""

import fcntl
import os
import signal
import time

from cluster import eventually, known_bug
from mounts import MountTest, shell
from test_mount_locks import Holder


class KnownMountBugs(MountTest):
    @known_bug("syncfs saves no open file on a workstation")
    def test_syncfs_saves_an_open_file(self):
        (self.a / "scene").write_text("old")
        with open(self.a / "scene", "wb", 0) as scene:
            scene.write(b"new")
            shell("sync -f .", self.a)
            self.assertEqual((self.b / "scene").read_text(), "new")

    @known_bug("a holder that has lost its lock reads what another process has brought into Linux's cache")
    def test_a_lost_locks_holder_cannot_read_the_next_holders_draft(self):
        (self.b / "db").write_text("old")
        mount, folder = self.new_mount("w0")
        loser, neighbour = Holder(self, folder), Holder(self, folder)
        for each in loser, neighbour:
            self.assertEqual(each("f = os.open('db', os.O_RDWR)"), "ok")
        self.assertEqual(loser("fcntl.flock(f, fcntl.LOCK_EX)"), "ok")
        mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(mount.process.send_signal, signal.SIGCONT)
        shell("flock db true", self.b)
        mount.process.send_signal(signal.SIGCONT)
        eventually(lambda: loser("os.fsync(f)") == "EIO")
        self.assertEqual(neighbour("fcntl.flock(f, fcntl.LOCK_EX); os.write(f, b'new'); os.pread(f, 9, 0)"),
                         "ok")
        self.assertEqual(loser("os.pread(f, 3, 0)"), "EIO")

    @known_bug("each file that a dead workstation has lately locked and unlocked costs its next taker 2 s")
    def test_a_silent_workstation_is_waited_for_only_once(self):
        shell("touch 1 2 3", self.b)
        mount, folder = self.new_mount("w0")
        lock_each = "for name in 1 2 3; do flock $name true; done"
        shell(lock_each, folder)
        mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(mount.process.send_signal, signal.SIGCONT)
        began = time.monotonic()
        shell(lock_each, self.b)
        self.assertLess(time.monotonic() - began, 4)

    @known_bug("a lock on a directory excludes nobody on other mounts")
    def test_a_directorys_lock_has_one_holder(self):
        here, there = (os.open(folder, os.O_RDONLY) for folder in (self.a, self.b))
        for folder in here, there:
            self.addCleanup(os.close, folder)
        fcntl.flock(here, fcntl.LOCK_EX)
        self.assertRaises(OSError, fcntl.flock, there, fcntl.LOCK_EX | fcntl.LOCK_NB)

    @known_bug("two machines that have both locked a file before either stores to it keep each other out")
    def test_one_of_two_machines_may_use_a_locked_and_mapped_file(self):
        # These are the first calls that SQLite makes on a WAL database's shared memory.
        (self.a / "db-shm").write_bytes(bytes(4096))
        first, second = Holder(self, self.a), Holder(self, self.b)
        lock = "fcntl.lockf(f, fcntl.LOCK_{} | fcntl.LOCK_NB, 1, {})".format
        for each in first, second:
            self.assertEqual(each(f"f = os.open('db-shm', os.O_RDWR); {lock('SH', 128)}"), "ok")
        self.assertEqual(first(f"{lock('EX', 120)}; pages = mmap.mmap(f, 0); pages[0] = 1"), "ok")
        self.assertEqual(first("fcntl.lockf(f, fcntl.LOCK_UN, 1, 120)"), "ok")
        self.assertIn("ok", [each(lock("EX", 120)) for each in (first, second)])

    @known_bug("`cp` is refused a name that it has just found free, since another machine is making the file")
    def test_a_copy_replaces_a_file_that_another_machine_is_making(self):
        with open(self.a / "f", "xb", 0):
            self.assertEqual(shell("echo new > t; cp t f 2>&1 || :", self.b), "")

    @known_bug("a follower of a shared log gets ESTALE once its own machine has edited the log")
    def test_a_follower_outlasts_an_edit(self):
        (self.a / "log").write_text("first\n")
        with open(self.a / "log", "ab", 0) as log:
            follower = Holder(self, self.a)
            self.assertEqual(follower("f = open('log'); f.read()"), "ok")
            shell("printf F 1<> log", self.a)
            log.write(b"here\n")
            with open(self.b / "log", "a") as theirs:
                theirs.write("there\n")
            os.fsync(log.fileno())
            self.assertEqual(follower("f.read()"), "ok")

    @known_bug("a file's holes count as used space")
    def test_a_hole_takes_no_blocks(self):
        shell("echo start > volume; truncate -s 64M volume", self.a)
        self.assertLess((self.b / "volume").stat().st_blocks * 512, 1 << 20)

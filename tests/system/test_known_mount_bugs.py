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

"""Open bugs of a workstation's mount, which the README describes."""

import fcntl
import os

from cluster import known_bug
from mounts import MountTest, shell


class KnownMountBugs(MountTest):
    @known_bug("syncfs saves no open file on a workstation")
    def test_syncfs_saves_an_open_file(self):
        (self.a / "scene").write_text("old")
        with open(self.a / "scene", "wb", 0) as scene:
            scene.write(b"new")
            shell("sync -f .", self.a)
            self.assertEqual((self.b / "scene").read_text(), "new")

    @known_bug("a lock on a directory excludes nobody on other mounts")
    def test_a_directorys_lock_has_one_holder(self):
        here, there = (os.open(folder, os.O_RDONLY) for folder in (self.a, self.b))
        for folder in here, there:
            self.addCleanup(os.close, folder)
        fcntl.flock(here, fcntl.LOCK_EX)
        self.assertRaises(OSError, fcntl.flock, there, fcntl.LOCK_EX | fcntl.LOCK_NB)

"""Rare ways in which a mount, or a job's view of it, breaks its rules. Each is one of the known issues."""

import os
import subprocess

from cluster import known_bug
from mounts import MountTest
from test_mount_locks import Holder


class HolderInAJob(Holder):
    def __init__(self, test):
        self.process = test.cluster.start("run", "--cwd", test.name, "--", "python3", "-c", self.PROGRAM,
                                          text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                          stderr=subprocess.DEVNULL)
        test.addCleanup(self.end)

    def end(self):
        self.process.terminate()
        self.process.communicate()


class KnownIssuesTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    @known_bug("in a job, stat and fstat disagree on a locked file that another machine has renamed")
    def test_a_locked_file_that_is_renamed_keeps_one_inode_number(self):
        job = HolderInAJob(self)
        self.assertEqual(job("f = os.open('f', os.O_RDWR | os.O_CREAT)"), "ok")
        (self.a / "f").write_text("theirs")
        self.assertEqual(job("fcntl.flock(f, fcntl.LOCK_SH)"), "ok")
        os.rename(self.a / "f", self.a / "g")
        job.begin("print({os.stat('g').st_ino == os.fstat(f).st_ino for _ in range(1000)})")
        self.assertEqual(job.answer(), "{True}")

"""Rare ways in which a mount, or a job's view of it, breaks its rules. Each is one of the known issues."""

import os
import subprocess
import unittest

from cluster import eventually, known_bug
from mounts import MountTest, shell
from test_mount_locks import Holder
from test_mount_writers import MAPPER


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

    def assert_old_frame_stays(self):
        def history():
            return self.cluster.text("history", f"{self.name}/frame")

        eventually(lambda: (self.b / "frame").read_text() != "old" or "unfinished" in history())
        self.assertEqual((self.b / "frame").read_text()[:4], "old")

    @known_bug("the mount cannot see the death of a writer that has kept only a mapping")
    def test_a_killed_writer_with_only_a_mapping_leaves_the_old_version(self):
        (self.a / "frame").write_text("old")
        shell(MAPPER.format('fill(mapped("frame"), 4096); die()') + " || true", self.a)
        self.assert_old_frame_stays()

    @unittest.skipUnless(os.geteuid() == 0, "only root can make a pid namespace whose mounts this one sees")
    @known_bug("the mount cannot see the death of a writer outside its pid namespace")
    def test_so_does_one_outside_the_mounts_pid_namespace(self):
        (self.a / "frame").write_text("old")
        _, folder = self.new_mount("w0", wrapper=["unshare", "--pid", "--fork", "--kill-child"])
        shell("bash -c 'exec > frame; printf half; kill -9 $$' || true", folder)
        self.assert_old_frame_stays()

    @known_bug("in a job, stat and fstat disagree on a locked file that another machine has renamed")
    def test_a_locked_file_that_is_renamed_keeps_one_inode_number(self):
        job = HolderInAJob(self)
        self.assertEqual(job("f = os.open('f', os.O_RDWR | os.O_CREAT)"), "ok")
        (self.a / "f").write_text("theirs")
        self.assertEqual(job("fcntl.flock(f, fcntl.LOCK_SH)"), "ok")
        os.rename(self.a / "f", self.a / "g")
        job.begin("print({os.stat('g').st_ino == os.fstat(f).st_ino for _ in range(1000)})")
        self.assertEqual(job.answer(), "{True}")

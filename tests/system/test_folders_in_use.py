"""A folder in which any machine is writing a new file is not empty."""

import errno
import os
import signal
import subprocess

from cluster import eventually
from mounts import Mount, MountTest, failing_with, shell


class FoldersInUse(MountTest):
    shape = {"processors": 1, "workstations": 2}

    @classmethod
    def setUpClass(cls):
        super(MountTest, cls).setUpClass()
        cls.cluster.configure(jobs_may_use_network=True)
        cls.mounts = [Mount(cls.cluster, node) for node in ("w0", "w1")]
        for mount in cls.mounts:
            cls.addClassCleanup(mount.close)

    def assert_stays(self, name="d"):
        with failing_with(self, errno.ENOTEMPTY):
            os.rmdir(self.b / name)
        (self.b / "spare").mkdir(exist_ok=True)
        with failing_with(self, errno.ENOTEMPTY):
            os.rename(self.b / "spare", self.b / name)
        self.assertIn(b"being created", self.cluster.run("rm", "-r", f"{self.name}/{name}", status=1).stderr)

    def start_job(self, script, *flags):
        """Returns once the script has run. The job goes on when its input ends."""
        job = self.cluster.start("run", "--cwd", self.name, *flags, "--", "bash", "-euc",
                                 f"{script}; echo ready; cat; echo last >&3", stdin=subprocess.PIPE,
                                 stdout=subprocess.PIPE)
        self.addCleanup(job.kill)
        self.assertEqual(job.stdout.readline(), b"ready\n")
        return job

    def test_it_stays_from_the_moment_that_open_returns(self):
        (self.a / "d").mkdir()
        with open(self.a / "d/f", "w") as file:
            self.assert_stays()
            file.write("whole")
        self.assertEqual((self.b / "d/f").read_text(), "whole")

    def test_so_does_one_into_which_an_open_file_has_been_moved(self):
        shell("mkdir c d", self.a)
        with open(self.a / "c/f", "x") as file:
            os.rename(self.a / "c/f", self.a / "d/f")
            self.assertEqual(os.listdir(self.b / "d"), ["f"])
            with failing_with(self, errno.ENOTEMPTY):
                os.rmdir(self.b / "d")
            os.rmdir(self.b / "c")
            file.write("whole")
        self.assertEqual((self.b / "d/f").read_text(), "whole")

    def test_it_goes_once_the_file_has_gone_and_is_kept_again_after_it_has_been_restored(self):
        (self.a / "d").mkdir()
        for _ in range(2):
            with open(self.a / "d/f", "w"):
                self.assert_stays()
                os.unlink(self.a / "d/f")
                os.rmdir(self.b / "d")
            self.cluster.run("restore", f"{self.name}/d")

    def test_a_job_cannot_remove_it_under_a_claim(self):
        (self.a / "d").mkdir()
        with open(self.a / "d/f", "w") as file:
            self.job("mkdir e; for n in 1 2 3 4 5; do touch d/$n $n; done; rm d/?; ! rmdir d")
            file.write("whole")
        self.assertEqual((self.b / "d/f").read_text(), "whole")

    def test_a_jobs_new_file_keeps_it_too(self):
        for script, *flags in (("exec 3> d/f",), ("exec 3> d/f", "--network"),
                               ("rmdir d; mkdir d; exec 3> d/f",),
                               ("exec 3> d/f", "--output=d/f"),
                               ("echo last > d/f; exec 3> /dev/null", "--output=d/f"),
                               ("echo last > t; mv t d/f; exec 3> /dev/null", "--output=d/f")):
            with self.subTest(script=script, flags=flags):
                shell("rm -rf d; mkdir d", self.a)
                job = self.start_job(script, *flags)
                self.assert_stays()
                job.communicate()
                self.assertEqual((job.returncode, (self.b / "d/f").read_text()), (0, "last\n"))

    def test_a_silent_mount_keeps_no_folder_and_keeps_the_others_again_when_it_is_back(self):
        mount, here = self.new_mount("w0")
        shell("mkdir gone d", here)
        writer = subprocess.Popen(["bash", "-c", "exec > gone/f; (exec > d/f; echo ready >&2; cat)"],
                                  cwd=here, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        self.addCleanup(writer.kill)
        self.assertEqual(writer.stderr.readline(), b"ready\n")
        mount.process.send_signal(signal.SIGSTOP)
        os.rmdir(self.b / "gone")
        mount.process.send_signal(signal.SIGCONT)
        with open(here / "d/other", "w"):
            os.unlink(here / "d/other")
        self.assert_stays()
        writer.communicate(b"whole")
        eventually((self.b / "d/f").exists)

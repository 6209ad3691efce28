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


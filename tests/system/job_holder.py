"""A `Holder` that runs on the pool."""

import subprocess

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

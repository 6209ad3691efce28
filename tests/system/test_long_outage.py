"""Tasks whose last files are still being saved in the background outlast an outage of several timeouts."""

import os
import signal
import subprocess
import time

from cluster import ClusterTest

OUTAGE_SECONDS = 65
# The second size is too large to travel with its name.
SIZES = [5, 300_000]
TASK = "mkdir $0; cd $0; head -c $0 /dev/zero > f; sleep $1; :"


def pids_of(command):
    return [int(pid) for pid in subprocess.run(["pgrep", "-xf", command], capture_output=True).stdout.split()]


class LongOutage(ClusterTest):
    shape = {"processors": 2}

    def test_a_task_that_only_computes_meanwhile_succeeds(self):
        servers = {name: node["pid"] for name, node in self.cluster.nodes().items() if name.startswith("s")}
        length = f"3600.{os.getpid()}"
        jobs = [self.cluster.text("submit", "--", "sh", "-c", TASK, str(size), length) for size in SIZES]
        deadline = time.monotonic() + 60
        while len(sleepers := pids_of(f"sleep {length}")) < len(jobs):
            self.assertLess(time.monotonic(), deadline)
        for pid in servers.values():
            os.kill(pid, signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS)
        self.cluster.run("node", "start", *servers)
        for pid in sleepers:
            os.kill(pid, signal.SIGTERM)
        for job, size in zip(jobs, SIZES):
            self.cluster.run("wait", job)
            self.assertEqual(self.cluster.run("cat", f"/{size}/f").stdout, bytes(size))

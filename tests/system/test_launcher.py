"""A processor's launcher of sandboxes, when it is slow and when it is dead."""

import os
import signal

from cluster import ClusterTest, children, eventually

import wick


class Launcher(ClusterTest):
    shape = None

    def start(self, slots):
        cluster = self.new_cluster().up(processors=1, slots=slots)
        cluster.run("run", "--", "true")
        (launcher,) = children(cluster.nodes()["p0"]["pid"])
        return cluster, launcher

    def test_frames_wait_for_a_launcher_that_is_behind(self):
        cluster, launcher = self.start(slots=200)
        w = self.enterContext(wick.connect(cluster.dir))
        descriptors = f"/proc/{cluster.nodes()['p0']['pid']}/fd"
        os.kill(launcher, signal.SIGSTOP)
        try:
            job = w.submit(["true"], frames="1-200")
            # The node keeps two sockets for each sandbox that it has asked for.
            eventually(lambda: len(os.listdir(descriptors)) > 2 * 200)
        finally:
            os.kill(launcher, signal.SIGCONT)
        self.assertEqual(job.wait(150).status, 0)
        self.assertEqual({task.attempts for task in job.tasks()}, {1})

    def test_a_processor_whose_launcher_dies_stops_and_can_be_started_again(self):
        cluster, launcher = self.start(slots=1)
        os.kill(launcher, signal.SIGKILL)
        eventually(lambda: not cluster.nodes()["p0"]["up"])
        self.assertIn("launcher", (cluster.dir / "nodes/p0/log").read_text())
        cluster.run("node", "start", "p0")
        cluster.run("run", "--", "true")

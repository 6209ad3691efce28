"""Two servers of three go on after one of them has restarted."""

import time

from cluster import ClusterTest, eventually, witnesses_in_memory

SECONDS_TO_COUNT_AS_DOWN = 2  # Half a second of the others' running time, with room for a busy machine.


def await_leaders(cluster):
    def all_are_led():
        return all(group["leader"] for group in cluster.json("status")["groups"])
    eventually(all_are_led, what="a leader of every group")


def lose_one(cluster):
    cluster.run("fault", "kill", "s2", status=None)
    await_leaders(cluster)
    time.sleep(SECONDS_TO_COUNT_AS_DOWN)


class BesideADeadServer(ClusterTest):
    def start_and_make(self, path):
        self.cluster.run("node", "start", "s1")
        await_leaders(self.cluster)
        self.cluster.run("mkdir", path)

    def test_one_crashes_and_is_later_rebooted(self):
        lose_one(self.cluster)
        self.cluster.run("mkdir", "/before")
        self.cluster.run("fault", "kill", "s1")
        self.start_and_make("/after-a-crash")

        [memory] = witnesses_in_memory(self.cluster.dir / "nodes/s1")
        self.cluster.run("node", "stop", "s1")
        memory.unlink()
        self.start_and_make("/after-a-reboot")

    def test_both_are_stopped_in_order_one_after_the_other(self):
        lose_one(self.cluster)
        for name in ("s0", "s1"):
            self.cluster.run("node", "stop", name)
        self.cluster.run("node", "start", "s0", "--timeout", "100ms", status=None)
        self.start_and_make("/after-both-stopped")


class BesideADeadServerOfFour(ClusterTest):
    shape = {"servers": 4, "processors": 0}

    def test_one_is_restarted_again_before_it_has_its_baton_back(self):
        lose_one(self.cluster)
        for _ in range(3):
            self.cluster.run("node", "stop", "s1")
            self.cluster.run("node", "start", "s1", "--timeout", "200ms", status=None)
        await_leaders(self.cluster)

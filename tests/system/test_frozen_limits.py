"""A counted limit holds although a processor's node is frozen while its task runs on."""

from cluster import ClusterTest, eventually, pids_of
from test_sandbox import unique_sleep


class FrozenLimits(ClusterTest):
    shape = {"processors": 2}

    def test_the_task_has_gone_before_its_unit_is_given_to_another(self):
        self.cluster.run("limit", "seat", 1)
        self.cluster.run("drain", "p1")
        first, second = unique_sleep(), unique_sleep()
        self.cluster.run("submit", "--uses", "seat", "--", *first.split())
        eventually(lambda: pids_of(first))
        self.cluster.run("drain", "--undo", "p1")
        self.cluster.run("fault", "pause", "p0")
        self.addCleanup(self.cluster.run, "fault", "resume", "p0")
        self.cluster.run("submit", "--uses", "seat", "--", *second.split())
        eventually(lambda: pids_of(second), 180)
        self.assertEqual(pids_of(first), [])

"""Stalls that are the price of safety. journal/bugs has the argument for each."""

import shutil

from cluster import ClusterTest, eventually, known_bug
from failing_disks import SERVERS, FailingDiskTest, spoil
from old_disks import forget_memory


class ThreeServers(ClusterTest):
    @known_bug("with three servers, a power cut of one while another is down stalls every group")
    def test_one_loses_power_beside_a_dead_one(self) -> None:
        self.cluster.run("fault", "kill", "s1", "s2")
        forget_memory(self.cluster)
        self.cluster.run("node", "start", "s1", "--timeout", 3, status=None)
        self.cluster.run("mkdir", "/made", "--timeout", 3)


class FiveServers(ClusterTest):
    shape = {"servers": 5}

    @known_bug("after a power cut, five servers stall if one is dead and another is blank")
    def test_four_start_together_and_one_of_them_is_blank(self) -> None:
        self.cluster.run("down")
        forget_memory(self.cluster)
        shutil.rmtree(self.cluster.data("s0"))
        self.cluster.run("node", "start", "s0", "s1", "s2", "s3", "--timeout", 3, status=None)
        self.cluster.run("mkdir", "/made", "--timeout", 3)


class BadSectors(FailingDiskTest):
    @known_bug("bad sectors in most servers' stores stall the groups until an operator acts")
    def test_two_stores_of_three_are_made_again_from_the_third(self) -> None:
        for name in SERVERS[:2]:
            spoil(self.table(name))
        self.launch()
        eventually(lambda: len(self.set_aside()) == 2, 15, "the end of the wait for the two stores")

"""Open bugs that take many servers or tasks to show, which the README describes."""

import itertools
import os
import time

from cluster import ClusterTest, eventually, known_bug, slow

import wick


@slow
class KnownScaleBugs(ClusterTest):
    shape = None

    @known_bug("no space comes back while any name group is down")
    def test_space_comes_back_while_another_group_is_down(self):
        cluster = self.new_cluster().up(servers=7)
        w = self.enterContext(wick.connect(cluster.dir))
        file = w.create(os.urandom(60 << 20))
        time.sleep(33)  # Nothing younger than 30 s is freed.
        groups = {group["name"]: set(group["members"]) for group in cluster.full_status()["groups"]}
        own = list(groups)[int(str(file).split(":")[1], 16) >> 48]
        others = cluster.nodes().keys() - {"w0", *cluster.json("stat", file)["servers"]}
        for dead in itertools.combinations(others, 3):
            stalled = {name for name, members in groups.items() if members.issuperset(dead)}
            if stalled - {"run"} and not stalled & {"locate", own}:
                break
        else:
            self.skipTest("the file's servers are needed to stall another group")

        def used():
            return sum(volume.stat().st_size for volume in cluster.dir.glob("nodes/*/data/volumes/*"))

        before = used()
        w.destroy(file)
        cluster.run("fault", "kill", *dead)
        eventually(lambda: used() < before / 2, 40, "the return of the space")

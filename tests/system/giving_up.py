"""Loses two servers for good, so that some groups go back in time."""

import itertools

from cluster import Cluster, eventually

FOLDERS = [f"/d{number}" for number in range(12)]
PAIRS = list(itertools.permutations(FOLDERS, 2))


def give_up(cluster: Cluster, *survivors: str) -> None:
    cluster.run("fault", "kill", "s0", "s1")
    cluster.run("recover", *survivors, "--yes")
    eventually(lambda: all(group["leader"] for group in cluster.json("status")["groups"]))

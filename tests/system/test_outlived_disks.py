"""A server starts on a copy of its data that is older than every other server, and than a recovery."""

import contextlib
import shutil

from cluster import ClusterTest, eventually, known_bug
from old_disks import replace


class OutlivedDisks(ClusterTest):
    shape = None

    @known_bug("a server hears of a recovery only from servers that its old disk knows")
    def test_it_catches_up(self) -> None:
        cluster = self.new_cluster().up(workstations=0)
        cluster.run("put", "-", "/kept", input=b"kept")
        cluster.run("node", "stop", "s1")
        shutil.copytree(cluster.data("s1"), copy := cluster.scratch / "copy")
        cluster.up(servers=5, workstations=0)
        for name in ("s0", "s2"):
            cluster.run("server", "retire", name)
        cluster.run("recover", "s1", "s3", "s4", "--yes")

        cluster.run("node", "stop", "s1")
        replace(cluster.data("s1"), copy)
        cluster.run("node", "start", "s1", "--timeout", 2, status=None)
        caught_up = False
        with contextlib.suppress(AssertionError):
            caught_up = eventually(lambda: cluster.nodes()["s1"].get("waiting_for") == "", 15)
        self.assertEqual(cluster.text("cat", "/kept"), "kept")

        # This is what the manual says to do.
        cluster.run("node", "stop", "s1")
        shutil.rmtree(cluster.data("s1") / "replica")
        cluster.run("node", "start", "s1")
        cluster.run("status", "--wait", "--timeout", "2m")
        self.assertTrue(caught_up)

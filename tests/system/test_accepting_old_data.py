"""The manual's steps for accepting old data, when the cluster has grown since the copies were made."""

import shutil

from cluster import Cluster, ClusterTest, eventually, known_bug
from test_old_disks import FOLDERS, replace


class JoinedSinceTheCopy(ClusterTest):
    shape = None

    def add_s3(self, cluster: Cluster) -> None:
        cluster.up(servers=4)
        eventually(lambda: any(group["leader"] == "s3" for group in cluster.json("status")["groups"]))

    def accept_copies_from_before_s3(self) -> Cluster:
        """The first three run on their copies and have saved /dN/after. s3 is stopped, with newer data."""
        cluster = self.new_cluster().up()
        founders = ["s0", "s1", "s2"]
        for folder in FOLDERS:
            cluster.run("mkdir", f"/{folder}")
        cluster.run("down")
        for name in founders:
            shutil.copytree(cluster.data(name), cluster.root / name)
        self.add_s3(cluster)
        for folder in FOLDERS:
            cluster.run("put", "-", f"/{folder}/given-up", input=b"given up")
        cluster.run("down")
        for name in founders:
            replace(cluster.data(name), cluster.root / name)
        for name in (*founders, "s3"):
            (cluster.dir / "nodes" / name / "accept-old-data").touch()
        cluster.run("node", "start", *founders, "w0")
        for folder in FOLDERS:
            cluster.run("put", "-", f"/{folder}/after", input=b"kept")
        return cluster

    def assert_keeps_later_saves(self, cluster: Cluster, seconds: int) -> None:
        for _ in range(2):
            cluster.run("up", "--timeout", seconds)
            for folder in FOLDERS:
                self.assertEqual(cluster.text("cat", f"/{folder}/after", "--timeout", seconds), "kept")
                self.assertEqual(cluster.text("ls", f"/{folder}", "--timeout", seconds), "after")
            cluster.run("down")

    def test_nothing_is_lost_if_it_is_wiped_and_joins_again(self) -> None:
        cluster = self.accept_copies_from_before_s3()
        shutil.rmtree(cluster.dir / "nodes/s3")
        self.add_s3(cluster)
        self.assert_keeps_later_saves(cluster, seconds=60)

    @known_bug("the newer data of a server that joined since the copy collides with accepted old data")
    def test_nothing_is_lost_if_it_keeps_its_data(self) -> None:
        cluster = self.accept_copies_from_before_s3()
        try:
            self.assert_keeps_later_saves(cluster, seconds=10)
        finally:
            # A panic over the colliding entries is this bug too, so it becomes an assertion.
            cluster.run("down")
            logs = {log: log.read_bytes() for log in cluster.dir.glob("nodes/s*/log")}
            for log, text in logs.items():
                log.write_bytes(text.replace(b"panic", b""))
        self.assertFalse(any(b"panic" in text for text in logs.values()))

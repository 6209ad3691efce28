"""Accepting old data, when the cluster has changed since the copies were made."""

import shutil

from cluster import Cluster, ClusterTest, eventually, known_bug
from old_disks import FOLDERS, replace

FOUNDERS = ["s0", "s1", "s2"]


def accept(cluster: Cluster, *names: str) -> None:
    for name in names:
        (cluster.dir / "nodes" / name / "accept-old-data").touch()


def save_all(cluster: Cluster, name: str, text: bytes) -> None:
    for folder in FOLDERS:
        cluster.run("put", "-", f"/{folder}/{name}", input=text)


class JoinedSinceTheCopy(ClusterTest):
    shape = None

    def add_s3(self, cluster: Cluster) -> None:
        cluster.up(servers=4)
        eventually(lambda: any(group["leader"] == "s3" for group in cluster.json("status")["groups"]))

    def copy_and_add_s3(self) -> Cluster:
        cluster = self.new_cluster().up()
        for folder in FOLDERS:
            cluster.run("mkdir", f"/{folder}")
        cluster.run("down")
        for name in FOUNDERS:
            shutil.copytree(cluster.data(name), cluster.root / name)
        self.add_s3(cluster)
        save_all(cluster, "given-up", b"given up")
        return cluster

    def accept_copies(self, cluster: Cluster) -> None:
        """The first three run on their copies and save /dN/after. s3 is stopped, with newer data."""
        cluster.run("node", "stop", *FOUNDERS, "s3")
        for name in FOUNDERS:
            replace(cluster.data(name), cluster.root / name)
        accept(cluster, *FOUNDERS)
        cluster.run("node", "start", *FOUNDERS)
        save_all(cluster, "after", b"kept")

    def assert_keeps_later_saves(self, cluster: Cluster, *names: str) -> None:
        for _ in range(2):
            cluster.run("node", "start", *names)
            for folder in FOLDERS:
                self.assertEqual(cluster.text("cat", f"/{folder}/after"), "kept")
                self.assertEqual(cluster.text("ls", f"/{folder}"), "after")
            cluster.run("down")

    def assert_s3_is_refused(self, cluster: Cluster) -> None:
        said = cluster.run("node", "start", "s3", status=None)
        self.assertNotEqual(said.returncode, 0)
        self.assertIn(b"join it as a new one", said.stderr)

    def test_nothing_is_lost_if_it_is_wiped_and_joins_again(self) -> None:
        cluster = self.copy_and_add_s3()
        self.accept_copies(cluster)
        shutil.rmtree(cluster.dir / "nodes/s3")
        self.add_s3(cluster)
        self.assert_keeps_later_saves(cluster, *FOUNDERS, "s3")

    def test_nothing_is_lost_if_it_keeps_its_data(self) -> None:
        cluster = self.copy_and_add_s3()
        self.accept_copies(cluster)
        self.assert_s3_is_refused(cluster)
        accept(cluster, "s3")
        self.assert_s3_is_refused(cluster)
        self.assert_keeps_later_saves(cluster, *FOUNDERS)

    def test_its_roster_is_given_up_too(self) -> None:
        cluster = self.copy_and_add_s3()
        cluster.run("server", "groups", 14)
        self.accept_copies(cluster)
        self.assert_s3_is_refused(cluster)
        self.assertEqual(len(cluster.json("status")["groups"]), 14)
        cluster.run("server", "groups", 14)
        self.assert_keeps_later_saves(cluster, *FOUNDERS)

    def test_nothing_is_lost_if_all_start_together(self) -> None:
        cluster = self.copy_and_add_s3()
        cluster.run("down")
        for name in FOUNDERS:
            replace(cluster.data(name), cluster.root / name)
        accept(cluster, *FOUNDERS)
        # Whether s3 is heard in time decides whether its data is used or refused.
        cluster.run("node", "start", *FOUNDERS, "s3", status=None)
        save_all(cluster, "after", b"kept")
        cluster.run("down")
        cluster.run("node", "start", *FOUNDERS, "s3", status=None)
        for folder in FOLDERS:
            self.assertEqual(cluster.text("cat", f"/{folder}/after"), "kept")

    def test_every_server_must_take_part_or_be_given_up(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        cluster.run("down")
        accept(cluster, *FOUNDERS)
        cluster.run("node", "start", *FOUNDERS, "--timeout", 3, status=None)
        eventually(lambda: "s3, since accepting" in cluster.nodes()["s0"]["waiting_for"])
        cluster.run("node", "stop", *FOUNDERS)
        accept(cluster, *FOUNDERS)
        cluster.run("node", "start", *FOUNDERS, "--give-up-on", "s3")
        cluster.run("mkdir", "/after")
        self.assertIn(b"move its data/replica away", cluster.run("node", "start", "s3", status=None).stderr)
        shutil.rmtree(cluster.data("s3") / "replica")
        cluster.run("down")
        cluster.run("up")
        cluster.run("stat", "/after")


class RetiredJustBefore(ClusterTest):
    shape = None

    def test_it_is_not_waited_for(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        cluster.run("mkdir", "/kept")
        cluster.run("server", "retire", "s3")
        cluster.run("fault", "kill", *FOUNDERS)
        accept(cluster, *FOUNDERS)
        cluster.run("node", "start", *FOUNDERS)
        self.assertEqual(cluster.text("ls", "/"), "kept")


class OneCopyOfThree(ClusterTest):
    shape = None

    def leave_only_s2(self) -> Cluster:
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "/kept")
        cluster.run("node", "restart", "s2")
        cluster.run("down")
        for name in ("s0", "s1"):
            shutil.rmtree(cluster.data(name) / "replica")
        accept(cluster, *FOUNDERS)
        return cluster

    def test_it_goes_on_if_the_blank_servers_are_given_up(self) -> None:
        cluster = self.leave_only_s2()
        cluster.run("node", "start", "s2", "--give-up-on", "s0", "--give-up-on", "s1")
        cluster.run("up")
        eventually(lambda: all(len(group["members"]) == 3 for group in cluster.json("status")["groups"]))
        self.assertEqual(cluster.text("ls", "/"), "kept")

    @known_bug("accepting old data stalls the groups in which most members are blank")
    def test_it_goes_on_unaided(self) -> None:
        self.leave_only_s2().run("up", "--timeout", 10)

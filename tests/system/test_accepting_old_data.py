"""Recovering from old data, when the cluster has changed since the copies were made."""

import os
import shutil
from unittest import mock

from cluster import Cluster, ClusterTest, eventually
from old_disks import FOLDERS, replace

import wick

FOUNDERS = ["s0", "s1", "s2"]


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
        cluster.run("recover", *FOUNDERS, "--yes")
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

    def test_its_data_is_used_if_it_is_named(self) -> None:
        cluster = self.copy_and_add_s3()
        cluster.run("server", "groups", 14)
        cluster.run("down")
        for name in FOUNDERS:
            replace(cluster.data(name), cluster.root / name)
        plan = cluster.json("recover", *FOUNDERS, "s3", "--yes")
        self.assertIn("s3", [group["from"] for group in plan["groups"]])
        save_all(cluster, "after", b"kept")
        cluster.run("down")
        cluster.run("node", "start", *FOUNDERS, "s3")
        for folder in FOLDERS:
            self.assertEqual(cluster.text("cat", f"/{folder}/after"), "kept")
        self.assertTrue(any("given-up" in cluster.text("ls", f"/{folder}") for folder in FOLDERS))

    def test_a_server_that_was_left_out_and_lacks_nothing_comes_back_by_itself(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        cluster.run("node", "stop", "s3")
        self.assertIn("s3 is left out", cluster.text("recover", *FOUNDERS, "--yes"))
        cluster.run("mkdir", "/after")
        cluster.run("up")
        eventually(lambda: any(group["leader"] == "s3" for group in cluster.json("status")["groups"]))
        cluster.run("stat", "/after")


class RetiredJustBefore(ClusterTest):
    shape = None

    def test_it_is_not_waited_for(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        cluster.run("mkdir", "/kept")
        cluster.run("server", "retire", "s3")
        cluster.run("fault", "kill", *FOUNDERS)
        cluster.run("recover", *FOUNDERS, "--yes")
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
        return cluster

    def test_it_goes_on_if_the_blank_servers_are_left_out(self) -> None:
        cluster = self.leave_only_s2()
        cluster.run("recover", "s2", "--yes")
        cluster.run("up")
        eventually(lambda: all(len(group["members"]) == 3 for group in cluster.json("status")["groups"]))
        self.assertEqual(cluster.text("ls", "/"), "kept")

    def test_it_goes_on_if_they_are_named(self) -> None:
        cluster = self.leave_only_s2()
        with mock.patch.dict(os.environ, PATH=cluster.env["PATH"]):
            plan = wick.recover(FOUNDERS, dir=cluster.dir)
            with self.assertRaises(wick.Error):
                wick.recover(["s9"], dir=cluster.dir, timeout=1)
        self.assertEqual({group["from"] for group in plan["groups"]}, {"s2"})
        cluster.run("up", "--timeout", 10)
        self.assertEqual(cluster.text("ls", "/"), "kept")

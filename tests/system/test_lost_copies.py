"""What `wick status`, `wick fsck` and `wick server scrub` say of copies that are damaged or gone."""

import json
import os
import re
import shutil
from collections.abc import Callable

from cluster import Cluster, ClusterTest, eventually
from failing_disks import VICTIM, FailingDiskTest
from third_copies import await_third_copies, fill, move_volumes, short_of_third

FILES = {f"/file{number}": b"first line" + os.urandom(100_000) for number in range(20)}


def short(cluster: Cluster) -> int | None:
    count: int | None = cluster.json("status")["files_short_of_copies"]
    return count


def await_wholeness(cluster: Cluster) -> None:
    eventually(lambda: short(cluster) == 0, 60, "two copies of everything")


def damage(cluster: Cluster, server: str) -> None:
    for path in (cluster.data(server) / "volumes").glob("[0-9a-f]*"):
        with path.open("r+b") as volume:
            for found in re.finditer(b"first line", volume.read()):
                os.pwrite(volume.fileno(), b"X", found.start())


def holders(cluster: Cluster, path: str) -> set[str]:
    return set(cluster.json("stat", path)["servers"])


def problems(cluster: Cluster) -> set[str]:
    done = cluster.run("--json", "fsck", status=None)
    paths = {problem["path"] for problem in json.loads(done.stdout)["problems"]}
    assert done.returncode == (1 if paths else 0)
    return paths


class LostCopies(ClusterTest):
    shape = None

    def filled(self, servers: int, copies: int = 3) -> Cluster:
        cluster = self.new_cluster().up(servers=servers)
        if copies == 2:
            fill(move_volumes(self, cluster, [f"s{number}" for number in range(servers)], 100), 81)
        for path, data in FILES.items():
            cluster.run("put", "-", path, input=data)
        (await_wholeness if copies == 2 else await_third_copies)(cluster)
        return cluster

    def test_a_disk_can_be_swapped_after_a_scrub(self) -> None:
        cluster = self.filled(3, copies=2)
        damage(cluster, "s0")
        cluster.run("server", "scrub")
        self.swap_disk_and_read(cluster)

    def test_with_three_copies_it_needs_no_scrub(self) -> None:
        cluster = self.filled(3)
        damage(cluster, "s0")
        self.swap_disk_and_read(cluster)

    def swap_disk_and_read(self, cluster: Cluster) -> None:
        cluster.run("node", "stop", "s1")
        shutil.rmtree(cluster.data("s1"))
        cluster.run("node", "start", "s1")
        for path, data in FILES.items():
            self.assertTrue(cluster.run("cat", path).stdout == data, path)

    def test_a_scrub_finds_files_whose_copies_are_all_damaged(self) -> None:
        cluster = self.filled(3)
        servers = ("s0", "s1", "s2")
        cluster.run("fault", "pause", *servers)
        for server in servers:
            damage(cluster, server)
        cluster.run("fault", "resume", *servers)
        self.assertIn("could not be mended", cluster.error("server", "scrub"))
        eventually(lambda: problems(cluster) == set(FILES), what="a report of every file")

    def test_only_an_administrator_may_scrub(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("user", "add", "ann", "--login", "ann.toml")
        login = {"WICK_LOGIN": str(cluster.scratch / "ann.toml")}
        self.assertIn("administrator", cluster.error("server", "scrub", env=login))

    def test_fsck_names_the_files_that_have_lost_both_copies(self) -> None:
        cluster = self.filled(5, copies=2)
        places = {path: holders(cluster, path) for path in FILES}
        lost = max(places.values(), key=list(places.values()).count)
        expected = {path for path in FILES if places[path] == lost}
        self.assertEqual(problems(cluster), set())
        cluster.run("fault", "kill", *lost)
        eventually(lambda: problems(cluster) == expected, what="a report of the files that are out of reach")
        for server in lost:
            shutil.rmtree(cluster.data(server))
        cluster.run("node", "start", *lost)
        cluster.run("status", "--wait")

        # A save that was slow may have left a spare copy on a third server, from which the file comes back.
        def unreadable() -> set[str]:
            return {path for path in expected if cluster.run("cat", path, status=None).returncode != 0}
        eventually(lambda: problems(cluster) == unreadable(), what="a report of the files that are lost")

    def test_the_count_is_never_0_while_a_holder_is_dead(self) -> None:
        self.check_count_beside_a_dead_holder(self.filled(5, copies=2), short)

    def test_nor_is_that_of_third_copies(self) -> None:
        self.check_count_beside_a_dead_holder(self.filled(5), short_of_third)

    def check_count_beside_a_dead_holder(self, cluster: Cluster,
                                         count: Callable[[Cluster], int | None]) -> None:
        dead = min(holders(cluster, "/file0"))
        others = [f"s{number}" for number in range(5) if f"s{number}" != dead]
        cluster.run("fault", "kill", dead)
        self.assertNotEqual(count(cluster), 0)
        cluster.run("fault", "kill", *others)
        cluster.run("node", "start", *others)
        self.assertNotIn(0, [count(cluster) for _ in range(20)])


class DeadDisk(FailingDiskTest):
    def test_its_copies_are_counted_by_the_others(self) -> None:
        self.await_health()
        os.setxattr(self.disk(VICTIM), "user.fail", b"100 100")
        self.addCleanup(self.fail_calls, 0, 0)
        held = sum(VICTIM in holders(self.own, f"/tree0/file{number}") for number in range(12))
        eventually(lambda: (short_of_third(self.own) or 0) >= held, what="a count of its files")

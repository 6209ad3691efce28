"""Servers are added, retired and lost for good while clients save files and swap names."""

import hashlib
import os
import shutil
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import Cluster, ClusterTest, eventually


class Load:
    """Nothing that it does may fail, and whatever it has saved must read back."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.digests: dict[str, bytes] = {}
        self.stopping = threading.Event()
        self.pool = ThreadPoolExecutor()
        self.workers = [self.pool.submit(self.save_files, size) for size in (3000, 100_000)]
        self.workers.append(self.pool.submit(self.swap_names))

    def save(self, path: str, size: int) -> None:
        data = os.urandom(size)
        self.cluster.run("put", "-", path, input=data)
        self.digests[path] = hashlib.sha256(data).digest()

    def check(self, path: str) -> None:
        if hashlib.sha256(self.cluster.run("cat", path).stdout).digest() != self.digests[path]:
            raise AssertionError(f"{path} has other bytes than were saved")

    def save_files(self, size: int) -> None:
        while not self.stopping.wait(0.05):
            path = f"/{os.urandom(8).hex()}"
            self.save(path, size)
            self.check(path)

    def swap_names(self) -> None:
        while not self.stopping.is_set():
            self.cluster.run("bench", "names", "--tree", "/bench", "--names", 1000, "--files", 1000,
                             "--work", "changes", "--work", "links", "--clients", 8, "--threads", 1,
                             "--duration", "1s")

    def finish(self) -> None:
        self.stopping.set()
        for worker in self.workers:
            worker.result()
        list(self.pool.map(self.check, self.digests))


class ServersChange(ClusterTest):
    shape = None

    def start_load(self, servers: int) -> Load:
        self.cluster = self.new_cluster().up(servers=servers)
        self.cluster.configure(repair_after="3s")
        shots = self.cluster.scratch / "shots"
        for number in range(600):
            frame = shots / str(number % 24) / str(number)
            frame.parent.mkdir(parents=True, exist_ok=True)
            frame.write_bytes(os.urandom(150_000))
        self.cluster.run("put", "-r", shots, "/shots")
        load = Load(self.cluster)
        self.addCleanup(load.pool.shutdown)
        self.addCleanup(load.stopping.set)
        eventually(lambda: len(load.digests) > 10, what="some saves")
        return load

    def status(self) -> Any:
        return self.cluster.json("status", status=None)

    def await_wholeness(self) -> None:
        eventually(lambda: self.status()["files_short_of_third_copy"] == 0, 120, "three copies of every file")

    def await_leaders(self, servers: set[str]) -> None:
        def even() -> bool:
            leaders = [group["leader"] for group in self.status()["groups"] if "names" in group["name"]]
            return all(leaders.count(server) == len(leaders) // len(servers) for server in servers)

        eventually(even, 120, "an even spread of leaders")

    def stored(self, server: str) -> int:
        volumes = self.cluster.data(server).glob("volumes/[0-9a-f]*")
        return sum(volume.stat().st_size for volume in volumes)

    def destroy(self, server: str) -> None:
        self.cluster.run("fault", "kill", server)
        shutil.rmtree(self.cluster.data(server))

    def check_everything(self, load: Load, without: str) -> None:
        """With one more server gone, so that a file which had only one copy shows."""
        load.finish()
        self.await_wholeness()
        self.destroy(without)
        self.assertEqual(self.cluster.json("fsck", "--read", status=None)["problems"], [])
        self.cluster.run("get", "-r", "/shots", "fetched")
        subprocess.run(["diff", "-r", "shots", "fetched"], cwd=self.cluster.scratch, check=True)

    def test_a_new_server_takes_its_share_of_leaders_and_space(self) -> None:
        load = self.start_load(3)
        self.cluster.run("up", "--servers", 4)
        self.await_leaders({"s0", "s1", "s2", "s3"})
        eventually(lambda: self.stored("s3") > 40e6, 120, "a quarter of the copies on the new server")
        self.check_everything(load, without="s0")

    def test_name_groups_are_added_under_load(self) -> None:
        load = self.start_load(4)
        self.cluster.run("server", "groups", 20)
        self.assertIn("has 20 name groups", self.cluster.error("server", "groups", 16))
        self.assertIn("at most 48", self.cluster.error("server", "groups", 49))
        self.assertEqual(self.status()["groups"][-1]["name"], "names-19")
        self.cluster.run("rm", "-r", "/shots")
        self.cluster.run("put", "-r", "shots", "/shots")
        self.await_leaders({"s0", "s1", "s2", "s3"})
        self.check_everything(load, without="s0")

    def test_a_retired_server_can_be_destroyed(self) -> None:
        load = self.start_load(4)
        self.cluster.run("server", "retire", "s1", "--timeout", 120)
        self.assertEqual(self.cluster.full_status()["files_short_of_copies"], 0)
        shutil.rmtree(self.cluster.data("s1"), ignore_errors=True)
        self.await_leaders({"s0", "s2", "s3"})
        self.check_everything(load, without="s2")

    def test_a_server_that_is_lost_for_good_is_replaced(self) -> None:
        load = self.start_load(4)
        self.destroy("s1")
        eventually(lambda: self.status()["files_short_of_third_copy"], what="files short of copies")
        # The load's newest files always lack a third copy, so that count is zero only by chance.
        left = [*load.digests.copy(), *(f"/shots/{number % 24}/{number}" for number in range(600))]

        def is_repaired(path: str) -> bool:
            return sorted(self.cluster.json("stat", path)["servers"]) == ["s0", "s2", "s3"]

        def all_are_repaired() -> bool:
            while left and all(load.pool.map(is_repaired, left[-16:])):
                del left[-16:]
            return not left and self.status()["files_short_of_copies"] == 0

        eventually(all_are_repaired, 120, "three copies of every earlier file")
        for _ in range(2):  # An expulsion that was interrupted is given again.
            self.cluster.run("node", "expel", "s1")
        self.await_leaders({"s0", "s2", "s3"})
        eventually(lambda: all(sorted(group["members"]) == ["s0", "s2", "s3"]
                               for group in self.status()["groups"]), 120, "three members in every group")
        self.check_everything(load, without="s2")


if __name__ == "__main__":
    unittest.main()

"""Servers are added, retired and lost for good while clients save files and swap names."""

import hashlib
import os
import shutil
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import Cluster, ClusterTest, eventually, known_bug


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


def set_host_name(machine: Cluster, name: str) -> None:
    own_user = [] if os.getuid() == 0 else ["--map-root-user"]
    machine.prefix = ["unshare", *own_user, "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "-"]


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
        eventually(lambda: self.status()["files_short_of_copies"] == 0, 120, "two copies of every file")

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

    def join_on(self, cluster: Cluster, name: str, host_name: str, number: int) -> Cluster:
        host, port = cluster.nodes()["s0"]["address"].split(":")
        machine = self.new_cluster()
        set_host_name(machine, host_name)
        cluster.run("ticket", "server", name, machine.scratch / "ticket")
        machine.run("join", "ticket", "--address", f"{host.rpartition('.')[0]}.{number}:{port}")
        return machine

    def move_to_anothers_machine(self, number: int, seconds: float) -> None:
        cluster = self.new_cluster().up()
        self.join_on(cluster, "s3", "one", 200)
        moved = self.join_on(cluster, "s4", "other", 201)

        def is_on_both() -> bool:
            return set(cluster.json("stat", "/file")["servers"]) == {"s3", "s4"}

        eventually(lambda: cluster.run("put", "-", "/file", input=os.urandom(100_000)) and is_on_both(), 120)
        moved.run("node", "stop", "s4")
        set_host_name(moved, "one")
        node_file = moved.dir / "nodes/s4/node.toml"
        node_file.write_text(node_file.read_text().replace(".201:", f".{number}:"))
        moved.run("node", "start", "s4")
        eventually(lambda: not is_on_both(), seconds)

    def test_copies_part_when_a_server_is_moved_to_anothers_machine(self) -> None:
        self.move_to_anothers_machine(number=202, seconds=120)

    def test_so_they_do_if_it_takes_its_address_along(self) -> None:
        self.move_to_anothers_machine(number=201, seconds=20)

    def check_copies_part(self, cluster: Cluster, joined: Cluster, seconds: float) -> None:
        def holders(number: int) -> set[str]:
            return set(cluster.json("stat", f"/file{number}")["servers"])

        joined.run("status", "--wait")
        for number in range(60):
            cluster.run("put", "-", f"/file{number}", input=os.urandom(100_000))
        # A slow server may have made a writer take both, and then one copy is moved.
        eventually(lambda: all(holders(number) != {"s3", "s4"} for number in range(60)), seconds)

    def test_two_servers_on_a_renamed_machine_still_count_as_one(self) -> None:
        cluster = self.new_cluster().up()
        running = self.join_on(cluster, "s3", "one", 200)
        restarted = self.join_on(cluster, "s4", "one", 201)
        # Each stands in a namespace of its own, and a renaming reaches every process of a machine.
        own_user = [] if os.getuid() == 0 else ["--user", "--preserve-credentials"]
        pid = str(running.nodes()["s3"]["pid"])
        self.assertNotEqual(os.readlink(f"/proc/{pid}/ns/uts"), os.readlink("/proc/self/ns/uts"))
        subprocess.run(["nsenter", "--target", pid, *own_user, "--uts", "hostname", "one.example"],
                       check=True)
        set_host_name(restarted, "one.example")
        restarted.run("node", "restart", "s4")
        self.check_copies_part(cluster, restarted, 120)

    @known_bug("a server that cannot see its machine's renaming counts apart until it is restarted")
    def test_so_they_do_if_only_the_one_that_restarts_sees_the_renaming(self) -> None:
        cluster = self.new_cluster().up()
        self.join_on(cluster, "s3", "one", 200)
        restarted = self.join_on(cluster, "s4", "one", 201)
        set_host_name(restarted, "one.example")
        restarted.run("node", "restart", "s4")
        self.check_copies_part(cluster, restarted, 10)

    def test_so_do_they_if_one_joined_after_the_renaming(self) -> None:
        cluster = self.new_cluster().up()
        first = self.join_on(cluster, "s3", "one", 200)
        set_host_name(first, "one.example")
        first.run("node", "restart", "s3")
        self.join_on(cluster, "s4", "one.example", 201)
        self.check_copies_part(cluster, first, 10)

    def test_machines_that_had_one_name_for_a_while_count_apart_again(self) -> None:
        cluster = self.new_cluster().up()
        machines = {"s3": self.join_on(cluster, "s3", "one", 200),
                    "s4": self.join_on(cluster, "s4", "two", 201)}

        def is_on_both() -> bool:
            cluster.run("put", "-", "/file", input=os.urandom(100_000))
            return set(cluster.json("stat", "/file")["servers"]) == {"s3", "s4"}

        def restart_as(name: str, host_name: str) -> None:
            set_host_name(machines[name], host_name)
            machines[name].run("node", "restart", name)
            log = machines[name].dir / "nodes" / name / "log"
            eventually(lambda: f"on the machine {host_name}" in log.read_text())

        restart_as("s3", "localhost")
        restart_as("s4", "localhost")
        restart_as("s3", "one")
        restart_as("s4", "two")
        eventually(is_on_both, 120)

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
        self.assertEqual(self.status()["files_short_of_copies"], 0)
        shutil.rmtree(self.cluster.data("s1"), ignore_errors=True)
        self.await_leaders({"s0", "s2", "s3"})
        self.check_everything(load, without="s2")

    def test_a_server_that_is_lost_for_good_is_replaced(self) -> None:
        load = self.start_load(4)
        self.destroy("s1")
        eventually(lambda: self.status()["files_short_of_copies"], what="files short of copies")
        self.await_wholeness()
        for _ in range(2):  # An expulsion that was interrupted is given again.
            self.cluster.run("node", "expel", "s1")
        self.await_leaders({"s0", "s2", "s3"})
        eventually(lambda: all(sorted(group["members"]) == ["s0", "s2", "s3"]
                               for group in self.status()["groups"]), 120, "three members in every group")
        self.check_everything(load, without="s2")


if __name__ == "__main__":
    unittest.main()

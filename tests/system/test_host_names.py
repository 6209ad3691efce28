"""A file's copies stay on different machines when servers are moved and machines are renamed."""

import os
import subprocess

from cluster import Cluster, ClusterTest, eventually, known_bug


def set_host_name(machine: Cluster, name: str) -> None:
    own_user = [] if os.getuid() == 0 else ["--map-root-user"]
    machine.prefix = ["unshare", *own_user, "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "-"]


class HostNames(ClusterTest):
    shape = None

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
        self.move_to_anothers_machine(number=201, seconds=120)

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
        self.check_copies_part(cluster, first, 120)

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

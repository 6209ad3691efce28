"""A file's copies stay on different machines when servers are moved, and machines are renamed."""

import os
import uuid

from cluster import Cluster, ClusterTest, eventually


def put_on(folder: Cluster, kernel: str, host_name: str) -> None:
    """Later commands in the folder run as on that boot of a machine, in a container of that name."""
    boot_id = folder.scratch / "boot_id"
    boot_id.write_text(f"{uuid.uuid5(uuid.NAMESPACE_DNS, kernel)}\n")
    own_user = [] if os.getuid() == 0 else ["--map-root-user"]
    script = f'hostname {host_name} && mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
    folder.prefix = ["unshare", *own_user, "--uts", "--mount", "sh", "-c", script, "-"]


class SharedMachines(ClusterTest):
    shape = None

    def setUp(self) -> None:
        self.cluster = self.new_cluster().up()
        # Three copies can then be apart without both s3 and s4.
        self.join_on("spare", "spare", "spare", 203)

    def join_on(self, name: str, kernel: str, host_name: str, number: int) -> Cluster:
        host, port = self.cluster.nodes()["s0"]["address"].split(":")
        folder = self.new_cluster()
        put_on(folder, kernel, host_name)
        self.cluster.run("ticket", "server", name, folder.scratch / "ticket")
        folder.run("join", "ticket", "--address", f"{host.rpartition('.')[0]}.{number}:{port}")
        return folder

    def is_on_both(self, path: str) -> bool:
        return {"s3", "s4"} <= set(self.cluster.json("stat", path)["servers"])

    def save_on_both(self) -> None:
        eventually(lambda: self.cluster.run("put", "-", "/file", input=os.urandom(100_000))
                   and self.is_on_both("/file"), 120)

    def move_to_anothers_machine(self, number: int) -> None:
        self.join_on("s3", "one", "one", 200)
        moved = self.join_on("s4", "other", "other", 201)
        self.save_on_both()
        moved.run("node", "stop", "s4")
        put_on(moved, "one", "one")
        node_file = moved.dir / "nodes/s4/node.toml"
        node_file.write_text(node_file.read_text().replace(".201:", f".{number}:"))
        moved.run("node", "start", "s4")
        eventually(lambda: not self.is_on_both("/file"), 120)

    def test_copies_part_when_a_server_is_moved_to_anothers_machine(self) -> None:
        self.move_to_anothers_machine(number=202)

    def test_so_they_do_if_it_takes_its_address_along(self) -> None:
        self.move_to_anothers_machine(number=201)

    def check_copies_part(self, joined: Cluster) -> None:
        joined.run("status", "--wait")
        for number in range(60):
            self.cluster.run("put", "-", f"/file{number}", input=os.urandom(100_000))
        # A slow server may have made a writer take both, and then one copy is moved.
        eventually(lambda: not any(self.is_on_both(f"/file{number}") for number in range(60)), 120)

    def test_two_servers_count_as_one_if_only_one_sees_their_machine_renamed(self) -> None:
        self.join_on("s3", "one", "one", 200)
        restarted = self.join_on("s4", "one", "one", 201)
        put_on(restarted, "one", "one.example")
        restarted.run("node", "restart", "s4")
        self.check_copies_part(restarted)

    def test_so_they_do_if_one_joined_after_the_renaming(self) -> None:
        first = self.join_on("s3", "one", "one", 200)
        self.join_on("s4", "one", "one.example", 201)
        self.check_copies_part(first)

    def test_so_they_do_after_their_machine_has_booted_again(self) -> None:
        folders = {"s3": self.join_on("s3", "one", "one", 200), "s4": self.join_on("s4", "one", "one", 201)}
        for name, folder in folders.items():
            folder.run("node", "stop", name)
        for name, folder in folders.items():
            put_on(folder, "one.again", "one")
            folder.run("node", "start", name)
        self.check_copies_part(folders["s4"])

    def test_machines_with_one_name_count_apart(self) -> None:
        self.join_on("s3", "one", "localhost", 200)
        self.join_on("s4", "two", "localhost", 201)
        self.save_on_both()

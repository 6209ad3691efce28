"""A deployed cluster, in which each "machine" is a folder and a loopback address of its own."""

import random
from pathlib import Path

from cluster import Cluster, ClusterTest


class MachinesTest(ClusterTest):
    shape = None

    def setUp(self) -> None:
        self.udp_port = random.randrange(10000, 30000)
        self.addresses = 0
        self.first = self.new_cluster()
        self.machines = {"a": self.first}
        self.first.run("found", "--name", "a", "--address", self.next_address())

    def next_address(self) -> str:
        self.addresses += 1
        return f"127.0.8.{self.addresses}:{self.udp_port}"

    def ticket(self, role: str, name: str, issuer: str = "a") -> Path:
        path = self.first.scratch / f"{role}-{name}.ticket"
        path.unlink(missing_ok=True)
        self.machines[issuer].run("ticket", role, name, path)
        return path

    def join(self, role: str, *names: str, issuer: str = "a", folder: Cluster | None = None) -> None:
        for name in names:
            self.machines[name] = folder or self.new_cluster()
            self.machines[name].run("join", self.ticket(role, name, issuer), "--address", self.next_address())

    def servers(self, machine: str = "a") -> set[str]:
        return {name for name, node in self.machines[machine].nodes().items() if node["role"] == "server"}

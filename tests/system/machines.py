"""The fixture for a deployed cluster whose machines are network namespaces on one bridge."""

import os
import subprocess
import unittest

from cluster import Cluster, ClusterTest, eventually


@unittest.skipUnless(os.geteuid() == 0, "it makes namespaces")
class MachinesTest(ClusterTest):
    shape = None

    def new_network(self) -> int:
        """The id of a process that keeps a new network namespace alive."""
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE)
        self.addCleanup(holder.communicate)
        holder.stdout.readline()
        return holder.pid

    def ip(self, network: int, *lines: str) -> None:
        subprocess.run(["nsenter", f"--net=/proc/{network}/ns/net", "ip", "-batch", "-"],
                       input="\n".join(lines), text=True, check=True)

    def plug_in(self, name: str) -> Cluster:
        network = self.networks[name] = self.new_network()
        self.ip(self.switch, f"link add name to-{name} type veth peer name eth0 netns {network}",
                f"link set dev to-{name} master switch up")
        self.ip(network, "link set lo up", f"address add 192.0.2.{len(self.networks)}/24 dev eth0",
                "link set eth0 up gso_max_segs 1")
        machine = self.machines[name] = self.new_cluster()
        machine.prefix = ["nsenter", f"--net=/proc/{network}/ns/net"]
        # Linux notices a new link's carrier in the background.
        show = [*machine.prefix, "ip", "link", "show", "eth0"]
        eventually(lambda: b"state UP" in subprocess.check_output(show), what="the link")
        return machine

    def join(self, role: str, name: str) -> Cluster:
        machine = self.plug_in(name)
        machine.run("join", "-", input=self.machines["s0"].run("ticket", role, name, "-").stdout)
        machine.env["WICK_LOGIN"] = str(self.machines["s0"].dir / "login.toml")
        return machine

    def setUp(self) -> None:
        self.networks: dict[str, int] = {}
        self.machines: dict[str, Cluster] = {}
        self.switch = self.new_network()
        self.ip(self.switch, "link add switch type bridge", "link set switch up")
        self.plug_in("s0").run("found", "--name", "s0")
        for role, name in [("server", "s1"), ("server", "s2"), ("processor", "p0")]:
            self.join(role, name)
        self.desk = self.join("workstation", "w0")

    def copy_on_the_pool(self) -> None:
        data = os.urandom(2_000_000)
        self.desk.run("put", "-", "/in", input=data)
        self.desk.run("run", "--", "cp", "in", "out")
        self.assertEqual(self.desk.run("cat", "/out").stdout, data)

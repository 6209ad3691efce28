"""A deployed cluster whose machines are network namespaces on one bridge, at an MTU of 1,500."""

import os
import subprocess
import unittest

from cluster import Cluster, ClusterTest, eventually


@unittest.skipUnless(os.geteuid() == 0, "it makes namespaces")
class Machines(ClusterTest):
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

    def test_jobs_run_while_a_server_is_unplugged(self) -> None:
        self.copy_on_the_pool()
        cut_off = self.desk.leader("run")
        self.ip(self.switch, f"link set dev to-{cut_off} down")
        self.copy_on_the_pool()
        self.machines[cut_off].error("mkdir", "/alone", "--timeout", 1, status=None)
        self.ip(self.switch, f"link set dev to-{cut_off} up")
        self.desk.run("status", "--wait")

    def test_a_server_follows_its_machine_to_a_new_address(self) -> None:
        moved = self.machines["s0"]
        moved.run("down")
        self.ip(self.networks["s0"], "address flush dev eth0", "address add 192.0.2.200/24 dev eth0")
        moved.run("node", "start", "s0")
        eventually(lambda: self.desk.nodes()["s0"]["address"] == "192.0.2.200:7447")
        self.desk.run("status", "--wait")
        self.machines["s1"].run("down")
        self.copy_on_the_pool()

    def test_doctor_finds_a_small_mtu_here_and_on_the_way(self) -> None:
        subprocess.run([*self.machines["s1"].prefix, "nft", "-f", "-"], text=True, check=True, input="""
            table ip narrow { chain in { type filter hook input priority 0; meta length > 1279 drop; }; }""")
        self.assertRegex(self.desk.text("doctor", "--timeout", 1, status=1),
                         r"ok +server s0.*\nFAIL server s1 .*full ones do not")
        self.ip(self.networks["w0"], "link set eth0 mtu 1280")
        self.assertRegex(self.desk.text("doctor", "--timeout", 1, status=1), "ok +server s0")
        self.ip(self.networks["w0"], "link set eth0 mtu 1279")
        self.assertRegex(self.desk.text("doctor", "--timeout", 1, status=1), "FAIL server s0 .*MTU of 1279")

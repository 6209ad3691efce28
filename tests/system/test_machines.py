"""A deployed cluster whose machines are network namespaces on one bridge, at an MTU of 1,500."""

import subprocess

from cluster import eventually
from machines import MachinesTest


class Machines(MachinesTest):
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

"""A deployed cluster whose machines are network namespaces on one bridge, at an MTU of 1,500."""

import contextlib
import os
import select
import signal
import subprocess
from pathlib import Path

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

    def move_with_running_node(self, name: str, number: int) -> None:
        self.ip(self.networks[name], "address flush dev eth0", f"address add 192.0.2.{number}/24 dev eth0")

    def test_down_stops_a_node_that_is_starting_afresh_at_a_new_address(self) -> None:
        pid = self.desk.nodes()["w0"]["pid"]
        process = os.pidfd_open(pid)
        self.addCleanup(os.close, process)
        # The new start reads this file before it takes its lock, and a pipe holds it there.
        identity = self.desk.dir / "nodes/w0/identity.toml"
        identity.unlink()
        os.mkfifo(identity)

        def open_once_it_reads() -> int:
            with contextlib.suppress(OSError):
                return os.open(identity, os.O_WRONLY | os.O_NONBLOCK)
            return 0

        try:
            self.move_with_running_node("w0", 200)
            self.addCleanup(os.close, eventually(open_once_it_reads, 60, "the new start"))
            self.assertEqual(self.desk.json("down"), {"stopped": 1})
            self.assertTrue(select.select([process], [], [], 0)[0])
        finally:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(process, signal.SIGKILL)

    def test_a_node_that_has_moved_twice_holds_its_lock_once(self) -> None:
        machine = self.machines["p0"]
        pid = machine.nodes()["p0"]["pid"]
        for number in (200, 201):
            self.move_with_running_node("p0", number)
            eventually(lambda: f"processor at 192.0.2.{number}" in (machine.dir / "nodes/p0/log").read_text(),
                       60, "the new start")
        self.assertEqual(machine.nodes()["p0"]["pid"], pid)
        opened = []
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                opened.append(file.readlink())
        self.assertEqual(opened.count(machine.dir.resolve() / "nodes/p0/lock"), 1)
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

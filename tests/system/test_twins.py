"""Copies of the servers' folders that are started on spare machines of the same network."""

import os
import shutil
import signal
import subprocess

from cluster import Cluster, eventually
from machines import MachinesTest

SERVERS = ["s0", "s1", "s2"]


class Twins(MachinesTest):
    def copy_servers(self) -> dict[str, Cluster]:
        """Leaves the servers stopped."""
        self.desk.run("put", "-", "/before", input=b"kept")
        copies = {}
        for name in SERVERS:
            self.machines[name].run("down")
        for name in SERVERS:
            copies[name] = self.plug_in(f"copy-{name}")
            shutil.copytree(self.machines[name].dir, copies[name].dir)
        return copies

    def start_servers(self) -> None:
        starts = [self.machines[name].start("node", "start", name, stdout=subprocess.DEVNULL)
                  for name in SERVERS]
        self.assertEqual([start.wait() for start in starts], [0, 0, 0])

    def assert_sound(self) -> None:
        data = os.urandom(100_000)
        self.desk.run("put", "-", "/after", input=data)
        self.assertEqual(self.desk.run("cat", "/after").stdout, data)
        self.assertEqual(self.desk.text("cat", "/before"), "kept")

    def test_a_copy_does_not_start_beside_its_original(self) -> None:
        copies = self.copy_servers()
        self.start_servers()
        for _ in range(2):
            for name, copy in copies.items():
                self.assertIn("is a copy of it", copy.error("node", "start", name, status=None))
        self.assert_sound()

    def copy_s1_and_edit_its_address(self) -> Cluster:
        copy = self.copy_servers()["s1"]
        address = f"192.0.2.{list(self.networks).index('copy-s1') + 1}:"
        for file in (copy.dir / "nodes/s1/node.toml", copy.dir / "servers.toml"):
            file.write_text(file.read_text().replace("192.0.2.2:", address))
        return copy

    def test_nor_does_one_that_was_given_its_address_by_hand(self) -> None:
        copy = self.copy_s1_and_edit_its_address()
        self.start_servers()
        for _ in range(2):
            self.assertIn("is a copy of it", copy.error("node", "start", "s1", status=None))

    def copy_s1_with_its_address(self) -> Cluster:
        """The original runs, and has later data."""
        copy = self.copy_servers()["s1"]
        self.ip(self.networks["copy-s1"], "address flush dev eth0", "address add 192.0.2.2/24 dev eth0")
        self.start_servers()
        self.desk.run("put", "-", "/later", input=os.urandom(100_000))
        return copy

    def test_one_that_has_the_same_address_takes_no_files_and_stops(self) -> None:
        copy = self.copy_s1_with_its_address()
        stored = {file: file.stat().st_size for file in copy.dir.glob("nodes/s1/data/volumes/*")}
        copy.run("node", "start", "s1", "--timeout", 1, status=None)
        files = {}

        def has_stopped() -> bool:
            name, data = f"/during{len(files)}", os.urandom(100_000)
            if self.desk.run("put", "-", name, input=data, status=None).returncode == 0:
                files[name] = data
            return "has later data" in (copy.dir / "nodes/s1/log").read_text()

        eventually(lambda: has_stopped() and files, 180)
        self.assertNotIn("has later data", (self.machines["s1"].dir / "nodes/s1/log").read_text())
        self.assertLess(sum(file.stat().st_size for file in copy.dir.glob("nodes/s1/data/volumes/*")),
                        sum(stored.values()) + 100_000)
        for name, data in files.items():
            self.assertEqual(self.desk.run("cat", name).stdout, data)
        self.assert_sound()

    def test_it_waits_while_the_original_may_still_run(self) -> None:
        copy = self.copy_s1_with_its_address()
        self.machines["s1"].run("down")
        self.ip(self.networks["s1"], "link set eth0 down")
        copy.run("node", "start", "s1", "--timeout", 1, status=None)
        eventually(lambda: "a minute of silence" in copy.nodes()["s1"]["waiting_for"])
        self.machines["s1"] = copy
        eventually(lambda: not copy.nodes()["s1"]["waiting_for"], 180)
        self.assert_sound()

    def test_nor_beside_one_that_has_moved_since(self) -> None:
        copy = self.copy_servers()["s1"]
        self.start_servers()
        self.ip(self.networks["s1"], "address flush dev eth0", "address add 192.0.2.101/24 dev eth0")
        eventually(lambda: all(self.machines[name].nodes()["s1"]["address"] == "192.0.2.101:7447"
                               for name in ("s0", "s2")))
        self.assertIn("at 192.0.2.101:7447 too", copy.error("node", "start", "s1", status=None))

    def test_a_copy_stops_when_its_original_starts(self) -> None:
        self.assert_stops_when_its_original_starts(self.copy_servers()["s1"])

    def test_so_does_one_that_was_given_its_address_by_hand(self) -> None:
        self.assert_stops_when_its_original_starts(self.copy_s1_and_edit_its_address())

    def assert_stops_when_its_original_starts(self, copy: Cluster) -> None:
        log = copy.dir / "nodes/s1/log"
        log.unlink()
        copy.run("node", "start", "s1", "--timeout", 1, status=None)
        eventually(lambda: "started as a server" in log.read_text())
        self.machines["s1"].run("node", "start", "s1", "--timeout", 1, status=None)
        eventually(lambda: "is a copy of it" in log.read_text())
        self.start_servers()
        self.assert_sound()

    def test_the_original_stops_if_the_copy_has_taken_its_place(self) -> None:
        copy = self.copy_servers()["s1"]
        original, self.machines["s1"] = self.machines["s1"], copy
        self.start_servers()
        self.desk.run("mkdir", "/moved")
        # The original has time to catch up from the others before the two meet.
        pid = int(copy.nodes()["s1"]["pid"])
        os.kill(pid, signal.SIGSTOP)
        try:
            original.run("node", "start", "s1")
        finally:
            os.kill(pid, signal.SIGCONT)
        eventually(lambda: "has later data" in (original.dir / "nodes/s1/log").read_text())
        self.assertIn("has given way", original.error("node", "start", "s1", status=None))
        self.assertNotIn("is a copy of it", (copy.dir / "nodes/s1/log").read_text())
        self.assert_sound()

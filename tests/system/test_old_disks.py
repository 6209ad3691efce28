"""Servers that come back on a copy of their data from long ago."""

import random
import shutil
import subprocess

from cluster import Cluster, ClusterTest, eventually, known_bug, witnesses_in_memory
from old_disks import FOLDERS, forget_memory, roll_back


class FounderTest(ClusterTest):
    shape = None

    def go_back(self, part: str) -> list[Cluster]:
        """Leaves three servers stopped, with this part of the founder's folder as before the rest joined."""
        udp_port = random.randrange(10000, 30000)
        machines = [self.new_cluster() for _ in range(3)]
        founder = machines[0]
        founder.run("found", "--name", "v0", "--address", f"127.0.14.1:{udp_port}")
        founder.run("node", "stop", "v0")
        shutil.copytree(founder.dir / part, founder.root / "copy")
        founder.run("node", "start", "v0")
        for number in (1, 2):
            ticket = founder.scratch / f"v{number}.ticket"
            founder.run("ticket", "server", f"v{number}", ticket)
            machines[number].run("join", ticket, "--address", f"127.0.14.{number + 1}:{udp_port}")
        eventually(lambda: all(len(group["members"]) == 3 for group in founder.json("status")["groups"]))
        for folder in FOLDERS:
            founder.run("mkdir", f"/{folder}")
            founder.run("put", "-", f"/{folder}/file", input=b"kept")
        for machine in machines:
            machine.run("down")
        shutil.copy(founder.dir / "points", founder.root)
        roll_back(founder.dir / part, founder.root / "copy")
        return machines

    def assert_recovers(self, machines: list[Cluster]) -> None:
        starts = [machines[number].start("node", "start", f"v{number}", stdout=subprocess.DEVNULL)
                  for number in (1, 2)]
        self.assertEqual([start.wait() for start in starts], [0, 0])
        machines[0].run("status", "--wait")
        for folder in FOLDERS:
            self.assertEqual(machines[0].text("cat", f"/{folder}/file"), "kept")

    def assert_stops_with_its_data(self, machines: list[Cluster], names: str) -> None:
        """Then gives the founder's history up, as the manual says."""
        founder = machines[0]
        for number in (1, 2):
            machines[number].run("node", "start", f"v{number}", "--timeout", 1, status=None)
        eventually(lambda: "its data was left as it is" in (founder.dir / "nodes/v0/log").read_text())
        for machine in machines:
            machine.run("down")
        # Nothing but the founder's own disk may tell what it holds.
        forget_memory(founder)
        for witness in founder.dir.glob("nodes/v0/witness.*"):
            witness.unlink()
        founder.run("node", "start", "v0")
        self.assertEqual(founder.text("ls", "/").split(), names.split())
        founder.run("down")
        shutil.rmtree(founder.data("v0") / "replica")
        founder.run("node", "start", "v0", "--timeout", 1, status=None)
        for number in (1, 2):
            machines[number].run("node", "start", f"v{number}", "--timeout", 1, status=None)
        founder.run("recover", "--excuse", "127.0.14.1", "--yes")


class Founder(FounderTest):
    def test_it_waits_for_the_others_if_its_data_is_from_before_they_joined(self) -> None:
        machines = self.go_back("nodes/v0/data")
        forget_memory(machines[0])
        machines[0].run("node", "start", "v0", "--timeout", 2, status=None)
        eventually(lambda: "servers that joined later" in machines[0].nodes()["v0"]["waiting_for"])
        machines[0].error("ls", "/", "--timeout", 1)
        self.assert_recovers(machines)

    def test_both_histories_are_kept_if_its_whole_folder_goes_back(self) -> None:
        machines = self.go_back(".")
        forget_memory(machines[0])
        for number in range(3):
            machines[0].run("node", "restart" if number else "start", "v0")
            machines[0].run("mkdir", f"/meanwhile{number}")
        self.assert_stops_with_its_data(machines, "meanwhile0 meanwhile1 meanwhile2")
        self.assert_recovers(machines)

    def test_its_early_roster_gives_way_however_often_it_has_started_alone(self) -> None:
        machines = self.go_back(".")
        forget_memory(machines[0])
        for number in range(12):
            machines[0].run("node", "restart" if number else "start", "v0")
        self.assert_stops_with_its_data(machines, "")
        self.assert_recovers(machines)
        for machine in machines:
            machine.run("status", "--wait")
            self.assertEqual(list(machine.nodes()), ["v0", "v1", "v2"])

    def test_it_serves_nothing_old_if_its_whole_folder_goes_back(self) -> None:
        machines = self.go_back(".")
        machines[0].run("node", "start", "v0", "--timeout", 2, status=None)
        eventually(lambda: "servers that joined later" in machines[0].nodes()["v0"]["waiting_for"])
        machines[0].error("ls", "/", "--timeout", 1)
        self.assert_recovers(machines)

    def test_it_serves_nothing_old_to_a_machine_that_has_seen_more(self) -> None:
        machines = self.go_back(".")
        forget_memory(machines[0])
        desk = self.new_cluster()
        desk.dir.mkdir()
        shutil.copy(machines[0].dir / "login.toml", desk.dir)
        shutil.copy(machines[0].root / "points", desk.dir)
        machines[0].run("node", "start", "v0")
        for machine in (desk, machines[0]):
            self.assertIn("has seen changes", machine.error("ls", "/", "--timeout", 2))
        # The server has logged entries of its own since, which must not pass for the start of the loss.
        told = machines[0].json("recover", "v0", "--yes")["groups"]
        self.assertEqual({group["may_lose_after"] for group in told}, {0})

    @known_bug("a founder whose whole machine is old serves it until it meets a witness")
    def test_it_serves_nothing_old_if_its_whole_machine_goes_back(self) -> None:
        founder = self.go_back(".")[0]
        forget_memory(founder)
        founder.run("node", "start", "v0", "--timeout", 5, status=None)
        founder.error("ls", "/", "--timeout", 2)


class OneServer(ClusterTest):
    shape = None

    def test_it_serves_data_that_it_knows_to_be_old_only_once_that_is_accepted(self) -> None:
        cluster = self.new_cluster()
        cluster.run("found", "--name", "v0", "--address", f"127.0.14.9:{random.randrange(10000, 30000)}")
        cluster.run("mkdir", "/earlier")
        cluster.run("node", "stop", "v0")
        shutil.copytree(cluster.data("v0"), cluster.root / "copy")
        cluster.run("node", "start", "v0")
        cluster.run("mkdir", "/later")
        cluster.run("node", "stop", "v0")
        roll_back(cluster.data("v0"), cluster.root / "copy")
        cluster.run("node", "start", "v0", "--timeout", 2, status=None)
        eventually(lambda: "wick recover" in cluster.nodes()["v0"]["waiting_for"])
        cluster.error("ls", "/", "--timeout", 1)
        cluster.run("recover", "v0", "--yes")
        self.assertEqual(cluster.text("ls", "/"), "earlier")


class Leaving(ClusterTest):
    shape = None

    def test_the_witnesses_can_be_read_by_release_0_2_0(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("down")
        node = cluster.dir / "nodes/s0"
        for file in (*witnesses_in_memory(node), node / "witness.0"):
            # It expects a checksum, a number for each of 50 groups, and then the servers.
            words = file.read_text().partition("\n")[0].split()
            self.assertEqual(words[1:52], ["0"] * 50 + ["1"])

    def test_an_expelled_server_leaves_no_witness_in_memory(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        self.assertTrue(witnesses_in_memory(cluster.dir / "nodes/s3"))
        cluster.run("node", "expel", "s3")
        self.assertEqual(witnesses_in_memory(cluster.dir / "nodes/s3"), [])
        self.assertEqual(len(witnesses_in_memory(cluster.dir)), 3)

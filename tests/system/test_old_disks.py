"""Servers that come back on a copy of their data from long ago."""

import random
import shutil
import subprocess
from pathlib import Path

from cluster import Cluster, ClusterTest, eventually, known_bug

FOLDERS = [f"d{number}" for number in range(12)]


def replace(folder: Path, copy: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


class Founder(ClusterTest):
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
        replace(founder.dir / part, founder.root / "copy")
        return machines

    def assert_recovers(self, machines: list[Cluster]) -> None:
        starts = [machines[number].start("node", "start", f"v{number}", stdout=subprocess.DEVNULL)
                  for number in (1, 2)]
        self.assertEqual([start.wait() for start in starts], [0, 0])
        machines[0].run("status", "--wait")
        for folder in FOLDERS:
            self.assertEqual(machines[0].text("cat", f"/{folder}/file"), "kept")

    def test_it_waits_for_the_others_if_its_data_is_from_before_they_joined(self) -> None:
        machines = self.go_back("nodes/v0/data")
        machines[0].run("node", "start", "v0", "--timeout", 2, status=None)
        eventually(lambda: "before they joined" in machines[0].nodes()["v0"]["waiting_for"])
        machines[0].error("ls", "/", "--timeout", 1)
        self.assert_recovers(machines)

    def test_the_others_keep_their_data_if_its_whole_folder_goes_back(self) -> None:
        machines = self.go_back(".")
        for number in range(3):
            machines[0].run("node", "restart" if number else "start", "v0")
            machines[0].run("mkdir", f"/meanwhile{number}")
        self.assert_recovers(machines)

    @known_bug("a founder whose whole folder is old serves it until it hears from another server")
    def test_it_serves_nothing_old_if_its_whole_folder_goes_back(self) -> None:
        founder = self.go_back(".")[0]
        founder.run("node", "start", "v0", "--timeout", 5, status=None)
        founder.error("ls", "/", "--timeout", 2)


class TwoBadDisks(ClusterTest):
    shape = None

    def lose_both_holders(self, restarted: bool) -> Cluster:
        """Only s0 and s1 had /later. All have stopped, s0 is on a copy from before it, and s1 is blank."""
        cluster = self.new_cluster().up()
        cluster.run(*(("node", "stop") if restarted else ("fault", "pause")), "s0")
        subprocess.run(["cp", "-a", cluster.data("s0"), cluster.root / "copy"], check=restarted)
        cluster.run(*(("node", "start") if restarted else ("fault", "resume")), "s0")
        cluster.run("status", "--wait")
        cluster.run("node", "stop", "s2")
        cluster.run("mkdir", "/later")
        cluster.run("down")
        replace(cluster.data("s0"), cluster.root / "copy")
        shutil.rmtree(cluster.data("s1"))
        cluster.run("node", "start", "s0", "s1", "s2", "--timeout", 3, status=None)
        return cluster

    def assert_not_denied(self, cluster: Cluster) -> None:
        said = cluster.run("--json", "stat", "/later", "--timeout", 3, status=None)
        self.assertNotIn(b"not_found", said.stdout + said.stderr)

    def test_a_copy_from_an_earlier_start_stalls_the_groups(self) -> None:
        cluster = self.lose_both_holders(restarted=True)
        self.assert_not_denied(cluster)
        eventually(lambda: "s0, s1 did not answer or lost it" in cluster.nodes()["s2"]["waiting_for"])

    @known_bug("a snapshot of a running server and a second bad disk lose changes in silence")
    def test_a_copy_from_the_last_start_stalls_the_groups(self) -> None:
        self.assert_not_denied(self.lose_both_holders(restarted=False))

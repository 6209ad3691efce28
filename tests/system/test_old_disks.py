"""Servers that come back on a copy of their data from long ago."""

import random
import shutil
import subprocess
from pathlib import Path

from cluster import Cluster, ClusterTest, eventually, known_bug, witnesses_in_memory

FOLDERS = [f"d{number}" for number in range(12)]
HOLDERS = ["s0", "s1"]
MOST_GROUPS = 50


def replace(folder: Path, copy: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def forget_memory(cluster: Cluster) -> None:
    """As a restart of the machine does."""
    for file in witnesses_in_memory(cluster.dir):
        file.unlink()


def progress(node: Path, in_memory: bool = False) -> dict[int, int]:
    """How far the node has recorded each server's log to have got."""
    known: dict[int, int] = {}
    for file in witnesses_in_memory(node) if in_memory else node.glob("witness.*"):
        numbers = [int(word) for word in file.read_text().partition("\n")[0].split()[1 + MOST_GROUPS:]]
        for server, count in zip(numbers[::2], numbers[1::2]):
            known[server] = max(known.get(server, 0), count)
    return known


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
        forget_memory(machines[0])
        machines[0].run("node", "start", "v0", "--timeout", 2, status=None)
        eventually(lambda: "before they joined" in machines[0].nodes()["v0"]["waiting_for"])
        machines[0].error("ls", "/", "--timeout", 1)
        self.assert_recovers(machines)

    def test_the_others_keep_their_data_if_its_whole_folder_goes_back(self) -> None:
        machines = self.go_back(".")
        forget_memory(machines[0])
        for number in range(3):
            machines[0].run("node", "restart" if number else "start", "v0")
            machines[0].run("mkdir", f"/meanwhile{number}")
        self.assert_recovers(machines)

    def test_its_early_roster_gives_way_however_often_it_has_started_alone(self) -> None:
        machines = self.go_back(".")
        forget_memory(machines[0])
        for number in range(12):
            machines[0].run("node", "restart" if number else "start", "v0")
        self.assert_recovers(machines)
        for machine in machines:
            machine.run("status", "--wait")
            self.assertEqual(list(machine.nodes()), ["v0", "v1", "v2"])

    def test_it_serves_nothing_old_if_its_whole_folder_goes_back(self) -> None:
        machines = self.go_back(".")
        machines[0].run("node", "start", "v0", "--timeout", 2, status=None)
        eventually(lambda: "before they joined" in machines[0].nodes()["v0"]["waiting_for"])
        machines[0].error("ls", "/", "--timeout", 1)
        self.assert_recovers(machines)

    def test_it_goes_on_alone_if_the_operator_accepts_its_old_data(self) -> None:
        founder = self.go_back(".")[0]
        (founder.dir / "nodes/v0/accept-old-data").touch()
        for action, *lost in (("start", "--give-up-on", "v1", "--give-up-on", "v2"), ("restart",)):
            founder.run("node", action, "v0", *lost)
            founder.run("mkdir", f"/{action}")

    def test_it_accepts_nothing_alone_unless_the_others_are_given_up(self) -> None:
        machines = self.go_back("nodes/v0/data")
        for number, machine in enumerate(machines):
            (machine.dir / f"nodes/v{number}/accept-old-data").touch()
        for action in ("start", "restart"):
            machines[0].run("node", action, "v0", "--timeout", 3, status=None)
            eventually(lambda: "2 more servers" in machines[0].nodes()["v0"]["waiting_for"])
        self.assert_recovers(machines)

    def test_it_accepts_nothing_alone_if_it_has_no_data(self) -> None:
        machines = self.go_back("nodes/v0/data")
        shutil.rmtree(machines[0].data("v0") / "replica")
        for number, machine in enumerate(machines):
            (machine.dir / f"nodes/v{number}/accept-old-data").touch()
        machines[0].run("node", "start", "v0", "--timeout", 3, status=None)
        eventually(lambda: "has the roster" in machines[0].nodes()["v0"]["waiting_for"])
        self.assert_recovers(machines)

    @known_bug("a founder whose whole machine is old serves it until it hears from another server")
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
        replace(cluster.data("v0"), cluster.root / "copy")
        cluster.run("node", "start", "v0", "--timeout", 2, status=None)
        eventually(lambda: "accept-old-data" in cluster.nodes()["v0"]["waiting_for"])
        cluster.error("ls", "/", "--timeout", 1)
        cluster.run("node", "stop", "v0")
        (cluster.dir / "nodes/v0/accept-old-data").touch()
        cluster.run("node", "start", "v0")
        self.assertEqual(cluster.text("ls", "/"), "earlier")


class Leaving(ClusterTest):
    shape = None

    def test_an_expelled_server_leaves_no_witness_in_memory(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        self.assertTrue(witnesses_in_memory(cluster.dir / "nodes/s3"))
        cluster.run("node", "expel", "s3")
        self.assertEqual(witnesses_in_memory(cluster.dir / "nodes/s3"), [])
        self.assertEqual(len(witnesses_in_memory(cluster.dir)), 3)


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

    def test_a_copy_from_the_last_start_stalls_the_groups(self) -> None:
        self.assert_not_denied(self.lose_both_holders(restarted=False))

    def put_back_two_snapshots(self, part: str, reboot: bool, third_saw_more: bool = False) -> Cluster:
        """Only s0 and s1 had /later. This part of their folders goes back to a snapshot from before it."""
        cluster = self.new_cluster().up()
        if not third_saw_more:
            cluster.run("node", "stop", "s2")
        cluster.run("mkdir", "/earlier")
        cluster.run("fault", "pause", "s0", "s1")
        for name in HOLDERS:
            subprocess.run(["cp", "-a", cluster.dir / "nodes" / name / part, cluster.root / name])
        copied = {name: progress(cluster.dir / "nodes" / name, in_memory=True) for name in HOLDERS}
        cluster.run("fault", "resume", "s0", "s1")

        def await_record(keeper: str, name: str) -> None:
            number = int(name[1:]) + 1
            eventually(lambda: progress(cluster.dir / "nodes" / keeper).get(number, 0) > copied[name][number])

        if third_saw_more:
            cluster.run("mkdir", "/between")
            for name in HOLDERS:
                await_record("s2", name)
            cluster.run("node", "stop", "s2")
        cluster.run("mkdir", "/later")
        for name in HOLDERS:
            await_record(name, name)
        cluster.run("down")
        for name in HOLDERS:
            replace(cluster.dir / "nodes" / name / part, cluster.root / name)
        if reboot:
            forget_memory(cluster)
        cluster.run("node", "start", "s0", "s1", "s2", "--timeout", 3, status=None)
        return cluster

    def assert_stalls(self, cluster: Cluster) -> None:
        self.assert_not_denied(cluster)
        eventually(lambda: all("an old copy" in cluster.nodes()[name]["waiting_for"] for name in HOLDERS))

    def test_the_nodes_folders_tell_that_their_data_is_old(self) -> None:
        self.assert_stalls(self.put_back_two_snapshots("data", reboot=True))

    def test_the_third_server_tells_that_two_whole_machines_are_old(self) -> None:
        self.assert_stalls(self.put_back_two_snapshots("", reboot=True, third_saw_more=True))

    def test_the_machines_tell_that_the_folders_are_old_until_the_operator_accepts_them(self) -> None:
        cluster = self.put_back_two_snapshots("", reboot=False)
        self.assert_stalls(cluster)
        cluster.run("down")
        for name in HOLDERS:
            (cluster.dir / "nodes" / name / "accept-old-data").touch()
        cluster.run("up")
        self.assertEqual(list(cluster.dir.glob("nodes/*/accept-old-data")), [])
        cluster.run("stat", "/earlier")
        # The lost changes may have used any of the next numbers.
        self.assertGreater(cluster.json("submit", "--", "true")["id"], 1 << 30)

    def test_the_right_data_is_trusted_after_a_start_on_blank_or_old_disks(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("down")
        for name in HOLDERS:
            shutil.copytree(cluster.data(name), cluster.root / f"old-{name}")
        cluster.run("up")
        for wrong in ("blank", "old"):
            cluster.run("mkdir", f"/{wrong}")
            cluster.run("down")
            for name in HOLDERS:
                cluster.data(name).rename(cluster.root / name)
                if wrong == "old":
                    shutil.copytree(cluster.root / f"old-{name}", cluster.data(name))
            cluster.run("node", "start", "s0", "s1", "s2", "--timeout", 3, status=None)
            eventually(lambda: all("lost it" in node["waiting_for"]
                                   for name, node in cluster.nodes().items() if name in HOLDERS))
            cluster.run("down")
            for name in HOLDERS:
                shutil.rmtree(cluster.data(name))
                (cluster.root / name).rename(cluster.data(name))
            cluster.run("up")
            cluster.run("stat", f"/{wrong}")

    def give_back_data_that_some_groups_went_on_without(self) -> Cluster:
        """Leaves four servers stopped. Groups that have only one of s0 and s1 have run on its blank disk."""
        cluster = self.new_cluster().up(servers=4)
        cluster.run("put", "-", "/file", input=b"kept")
        cluster.run("down")
        for name in HOLDERS:
            cluster.data(name).rename(cluster.root / name)
        cluster.run("up", "--timeout", 3, status=None)
        for number, name in enumerate(HOLDERS, 1):
            eventually(lambda: progress(cluster.dir / "nodes" / name).get(number, 0) > 1 << 36)
        cluster.run("down")
        for name in HOLDERS:
            shutil.rmtree(cluster.data(name))
            (cluster.root / name).rename(cluster.data(name))
        return cluster

    @known_bug("a server's data counts as old in all groups once any has gone on without it")
    def test_groups_that_waited_trust_the_data_that_is_given_back(self) -> None:
        self.give_back_data_that_some_groups_went_on_without().run("up", "--timeout", 5)

    def test_accepting_the_data_that_is_given_back_loses_nothing(self) -> None:
        cluster = self.give_back_data_that_some_groups_went_on_without()
        for name in HOLDERS:
            (cluster.dir / "nodes" / name / "accept-old-data").touch()
        cluster.run("up")
        self.assertEqual(cluster.text("cat", "/file"), "kept")

    @known_bug("two whole machines that go back to after the third was last heard look like a power cut")
    def test_two_whole_machines_that_nothing_outlived_stall_the_groups(self) -> None:
        self.assert_not_denied(self.put_back_two_snapshots("", reboot=True))

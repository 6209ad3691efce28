"""Two servers of three come back on old or blank disks."""

import shutil
import subprocess

from cluster import Cluster, ClusterTest, eventually, known_bug
from old_disks import HOLDERS, forget_memory, progress, replace, roll_back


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
        roll_back(cluster.data("s0"), cluster.root / "copy")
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
            roll_back(cluster.dir / "nodes" / name / part, cluster.root / name)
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
        said = cluster.run("recover", "s0", "s1", "s2", status=1).stderr
        self.assertIn(b"may be lost", said)
        self.assert_stalls(cluster)
        cluster.run("recover", "s0", "s1", "s2", input=b"yes\n")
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
        cluster.run("recover", "s0", "s1", "s2", "s3", "--yes")
        self.assertEqual(cluster.text("cat", "/file"), "kept")

    @known_bug("a server that started on an old disk counts as old until it restarts")
    def test_a_recovery_warns_of_no_loss_once_old_disks_have_caught_up(self) -> None:
        cluster = self.new_cluster().up()
        for name in HOLDERS:
            cluster.run("node", "stop", name)
            shutil.copytree(cluster.data(name), cluster.root / name)
            cluster.run("node", "start", name)
            cluster.run("status", "--wait")
            cluster.run("mkdir", f"/after-{name}")
            cluster.run("node", "stop", name)
            replace(cluster.data(name), cluster.root / name)
            cluster.run("node", "start", name)
            cluster.run("status", "--wait")
        said = cluster.run("recover", "s0", "s1", "s2", status=None)
        self.assertNotIn("may be lost", (said.stdout + said.stderr).decode())

    def test_a_command_tells_that_two_whole_machines_have_gone_back(self) -> None:
        cluster = self.put_back_two_snapshots("", reboot=True)
        self.assert_not_denied(cluster)
        eventually(lambda: all("has seen" in cluster.nodes()[name]["waiting_for"] for name in HOLDERS))
        # From then on the servers refuse those who have seen nothing too.
        (cluster.dir / "points").unlink()
        self.assertIn("has seen changes", cluster.error("ls", "/", "--timeout", 1))
        self.assertEqual(len(cluster.json("recover", "s0", "s1", "s2", "--yes")["witnesses"]), 1)
        self.assertEqual(cluster.text("ls", "/"), "earlier")

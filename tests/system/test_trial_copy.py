"""A laptop visits a restored copy of the cluster, and then comes back to the real one."""

import os
import re
import shutil
import subprocess

from cluster import Cluster, ClusterTest, eventually, known_bug
from test_accepting_old_data import FOUNDERS

import wick


class TrialCopy(ClusterTest):
    shape = None

    def setUp(self) -> None:
        self.real, trial = self.new_cluster().up(workstations=2), self.new_cluster()
        self.real.run("down")
        shutil.copytree(self.real.dir, trial.dir)
        # The copy's servers know only each other's new addresses.
        subnet = self.real.dir.joinpath("nodes/s0/node.toml").read_text().partition('address = "')[2][:4]
        for file in (*trial.dir.glob("*.toml"), *trial.dir.glob("nodes/*/*.toml")):
            file.write_text(re.sub(rf"({re.escape(subnet)}[\d.]+):(\d+)",
                                   lambda found: f"{found[1]}:{int(found[2]) + 1}", file.read_text()))
        self.trial = trial

    def recover_the_copy(self) -> None:
        self.trial.run("recover", *FOUNDERS, "--yes")

    def visit_the_copy(self) -> Cluster:
        self.recover_the_copy()
        self.trial.run("mkdir", "/tried")
        self.trial.run("down")
        laptop = self.new_cluster()
        shutil.copytree(self.real.dir, laptop.dir, ignore=shutil.ignore_patterns("data", "s?", "stopped"))
        shutil.copy(self.trial.dir / "points", laptop.dir)
        laptop.env["WICK_NODE"] = "w1"
        return laptop

    def excuse(self, laptop: Cluster) -> None:
        said = laptop.error("ls", "/", "--timeout", 2)
        self.real.run("recover", "--excuse", said.partition("--excuse ")[2].split("`")[0], "--yes")
        for machine in (laptop, self.real):
            machine.run("mkdir", f"/after{len(machine.text('ls', '/').split())}")
        self.assertEqual(laptop.text("ls", "/").split(), ["after0", "after1"])
        self.real.run("status", "--wait")

    def test_it_stops_a_cluster_that_was_down_meanwhile_until_it_is_excused(self) -> None:
        """These are the very steps of a real restore, after which the originals return."""
        laptop = self.visit_the_copy()
        self.real.run("up")
        laptop.error("ls", "/", "--timeout", 2)
        with wick.connect(self.real.dir, timeout=1) as system, self.assertRaisesRegex(wick.Error, "has seen"):
            system.mkdir("/refused")
        self.excuse(laptop)

    def test_numbers_that_it_may_have_seen_are_skipped_once_it_is_excused(self) -> None:
        laptop = self.visit_the_copy()
        self.real.run("up")
        self.excuse(laptop)
        self.real.run("server", "groups", 13)

        def next_job() -> int:
            return int(self.real.json("submit", "--paused", "--", "true")["id"])

        with wick.connect(self.real.dir) as system:
            objects = {int(str(system.mkdir(f"/d{n}")).split(":")[1], 16) for n in range(200)}
        self.assertEqual(len({each >> 48 for each in objects}), 13)
        self.assertGreater(min(each % 2**40 for each in objects), 10**9)
        first = next_job()
        self.assertGreater(first, 10**9)
        # A studio has more machines than there is room for skips.
        for host in range(1, 9):
            self.real.run("recover", "--excuse", f"127.0.0.{host}", "--yes")
        self.assertLess(next_job() - first, 2**32 + 10)

    def visit_while_it_runs(self) -> Cluster:
        if os.geteuid() != 0:
            self.skipTest("it makes a namespace")
        network = subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec cat"],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(network.communicate)
        self.addCleanup(setattr, self.trial, "prefix", [])
        network.stdout.readline()
        self.trial.prefix = ["nsenter", f"--net=/proc/{network.pid}/ns/net"]
        # A group's break ends only with its first entry that has a time.
        self.log_in_every_group()
        laptop = self.visit_the_copy()
        self.log_in_every_group()
        return laptop

    def log_in_every_group(self) -> None:
        self.real.run("user", "add", "guest")
        self.real.run("user", "remove", "guest")

    def assert_is_refused_alone(self, laptop: Cluster) -> None:
        eventually(lambda: "has seen changes" in laptop.error("ls", "/", "--timeout", 2))
        self.log_in_every_group()

    def test_it_stops_nobody_else_in_a_cluster_that_ran_meanwhile_and_has_restarted_since(self) -> None:
        self.real.run("up")
        laptop = self.visit_while_it_runs()
        self.real.run("down")
        self.real.run("up")
        for fault in (("heal",), ("kill", "s2")):
            self.real.run("fault", *fault)
            self.assert_is_refused_alone(laptop)

    def test_nor_in_one_that_has_lacked_a_server_ever_since(self) -> None:
        self.real.run("up")
        self.real.run("fault", "kill", "s2")
        self.assert_is_refused_alone(self.visit_while_it_runs())

    def test_it_does_stop_one_whose_absent_server_has_gone_on_with_a_newcomer(self) -> None:
        def recover_twice() -> None:
            for name in ("s0", "s1"):
                shutil.rmtree(self.trial.dir / "nodes" / name)
            self.trial.run("recover", "s2", "--yes")
            self.trial.run("ticket", "server", "s3", "ticket")
            self.trial.run("join", "ticket", "--address", "127.0.0.9:7777")
            self.trial.run("recover", "s2", "s3", "--yes")

        self.recover_the_copy = recover_twice
        self.real.run("up")
        self.real.run("fault", "kill", "s2")
        laptop = self.visit_while_it_runs()
        eventually(lambda: "has seen changes" in laptop.error("ls", "/", "--timeout", 2))
        eventually(lambda: "has seen changes" in (self.real.nodes()["s0"]["waiting_for"] or ""))

    @known_bug("a machine that has been to a copy stops a cluster that was down meanwhile")
    def test_it_stops_nobody_else(self) -> None:
        laptop = self.visit_the_copy()
        self.real.run("up")
        laptop.error("ls", "/", "--timeout", 2)
        self.real.run("mkdir", "/served", "--timeout", 2)

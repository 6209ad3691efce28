"""A laptop visits a restored copy of the cluster, and then comes back to the real one."""

import re
import shutil

from cluster import Cluster, ClusterTest, known_bug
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

    def visit_the_copy(self) -> Cluster:
        self.trial.run("recover", *FOUNDERS, "--yes")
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

    def test_it_stops_a_cluster_that_has_restarted_since_until_it_is_excused(self) -> None:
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

    @known_bug("a machine that has been to a copy stops a cluster that has restarted since")
    def test_it_stops_nobody_else(self) -> None:
        laptop = self.visit_the_copy()
        self.real.run("up")
        laptop.error("ls", "/", "--timeout", 2)
        self.real.run("mkdir", "/served", "--timeout", 2)

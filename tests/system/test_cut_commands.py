"""A command that is cut off anywhere says truly what it has done, and a second try finishes the job."""

import itertools
import os
import tomllib
from unittest import mock

from cuts import CutTest

import wick


class Cuts(CutTest):
    def test_fleet_ticket(self):
        def is_free(name):
            free = self.cluster.run("ticket", "processor", "--fleet", name, "-", status=None).returncode == 0
            return free and self.cluster.run("node", "expel", "--fleet", name).returncode == 0

        self.cut_everywhere(
            lambda name: ["ticket", "processor", "--fleet", name, name], is_free,
            lambda name: "pool_pass" in (self.cluster.scratch / name).read_text())

    def test_user_remove(self):
        roots = {}

        def prepare(name):
            self.cluster.run("user", "add", name, "--login", name)
            roots[name] = self.cluster.text("cap", "show", f"/users/{name}")
            return ["user", "remove", name]

        self.cut_everywhere(prepare, lambda name: (
            self.logs_in(name), self.cluster.run("ls", roots[name], status=None).returncode))

    def test_server_groups(self):
        def groups():
            return sum(group["name"].startswith("names") for group in self.cluster.full_status()["groups"])

        before = groups()
        for count in itertools.count(1):
            if self.cut("deaf", count, ["server", "groups", before + 1]) != "nothing":
                break
            self.assertEqual(groups(), before)

    def test_a_join_with_a_dead_ticket_leaves_the_folder_as_it_is(self):
        other, blade = self.new_cluster().up(), self.new_cluster()
        join = ["join", "--no-start", "--address", "127.0.9.77:17177"]
        other.run("ticket", "processor", "blade", blade.scratch / "dead")
        other.run("node", "expel", "blade")
        self.cluster.run("ticket", "processor", "blade", blade.scratch / "good")
        blade.run(*join, "good")
        before = {file: file.read_bytes() for file in blade.dir.rglob("*.toml")}
        self.assertIn("expelled", blade.error(*join, "dead", "--rekeyed"))
        other.run("down")
        blade.error(*join, "dead", "--rekeyed", "--timeout", "1s")
        self.assertEqual({file: file.read_bytes() for file in blade.dir.rglob("*.toml")}, before)

    def test_a_disk_that_will_be_retired_later_gives_no_definite_error(self):
        cluster = self.new_cluster()
        cluster.run("up", "--processors", 0, "--disks", 2)
        disks = tomllib.loads((cluster.dir / "nodes/s0/disks.toml").read_text())["disks"]
        cluster.run("node", "stop", "s0")
        self.assertEqual(cluster.json("disk", "retire", "s0", disks[0], status=1)["error"], "incomplete")

    def test_python_does_not_know_what_a_killed_command_has_done(self):
        stand_in = self.cluster.scratch / "wick"
        stand_in.write_text("#!/bin/sh\nkill -KILL $$\n")
        stand_in.chmod(0o755)
        with mock.patch.dict(os.environ, PATH=str(self.cluster.scratch)):
            self.assertRaises(wick.OutcomeUnknown, wick.rekey, dir=self.cluster.dir)

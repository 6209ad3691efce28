"""A command that is cut off anywhere says truly what it has done, and a second try finishes the job."""

import itertools
import json
import os
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from cluster import ClusterTest, known_bug

import wick

AT_ONCE = 8
SENDS = "sendto,sendmsg,sendmmsg"
# From its Nth packet on the command is unheard, or deaf; or it dies there; or its disk fails.
CUTS = {"mute": f"{SENDS}:error=ENOBUFS", "deaf": "recvmmsg:error=EAGAIN", "dead": f"{SENDS}:signal=KILL",
        "full": "fsync:error=ENOSPC"}


class Cuts(ClusterTest):
    def cut(self, how, count, words):
        """What the command claims to have done: "all", "nothing" or "some"."""
        trace = ["strace", "-fqo", "/dev/null", "-e", f"inject={CUTS[how]}:when={count}+"]
        timeout = {"dead": 30, "full": 30}.get(how, 0.5 + count / 20)
        with self.cluster.start("--json", *words, "--timeout", timeout, wrapper=trace, stdout=subprocess.PIPE,
                                stderr=subprocess.PIPE, env={"ASAN_OPTIONS": "detect_leaks=0"}) as command:
            out, err = command.communicate(timeout=120)
        self.assertIn(command.returncode, (0, 1, 123, -signal.SIGKILL), err)
        if command.returncode == 1 and json.loads(out)["error"] != "incomplete":
            return "nothing"
        return "some" if command.returncode else "all"

    def cut_everywhere(self, prepare, look, check_done):
        """Each of the three is given a name that no other trial has. `prepare` gives the command."""
        def trial(how, count):
            name = f"{how}{count}-{os.urandom(3).hex()}"
            words = prepare(name)
            before = look(name)
            claim = self.cut(how, count, words)
            if claim == "nothing":
                self.assertEqual(look(name), before, name)
            if claim != "all":
                self.cluster.run(*words, status=None)  # The first may have got as far as its file.
            check_done(name)
            return claim

        claims = set()
        with ThreadPoolExecutor(AT_ONCE) as pool:
            for how in CUTS:
                for first in itertools.count(1, AT_ONCE):
                    last = list(pool.map(trial, [how] * AT_ONCE, range(first, first + AT_ONCE)))
                    claims.update(last)
                    if "all" in last:
                        break
                    self.assertLess(first, 1000)
        self.assertEqual(claims, {"nothing", "some", "all"})

    def logs_in(self, login):
        return self.cluster.run("put", "-", "/f", env={"WICK_LOGIN": str(login)}, status=None).returncode == 0

    def test_user_add(self):
        def check_done(name):
            self.assertTrue(self.logs_in(name))
            self.assertFalse((self.cluster.scratch / f"{name}.unfinished").exists())

        self.cluster.run("mkdir", "-p", "/users")
        self.cut_everywhere(
            lambda name: ["user", "add", name, "--login", name],
            lambda name: [name in self.cluster.text(*words) for words in (["user", "list"], ["ls", "users"])],
            check_done)

    def test_user_renew(self):
        def prepare(name):
            self.cluster.run("user", "add", name, "--login", f"old-{name}")
            return ["user", "renew", name, "--login", name]

        self.cut_everywhere(prepare, lambda name: self.logs_in(f"old-{name}"),
                            lambda name: self.assertTrue(self.logs_in(name)))

    def test_ticket(self):
        def is_free(name):
            free = self.cluster.run("ticket", "processor", name, "-", status=None).returncode == 0
            return free and self.cluster.run("node", "expel", name).returncode == 0

        self.cut_everywhere(
            lambda name: ["ticket", "processor", name, name], is_free,
            lambda name: self.assertIn("pool_pass", (self.cluster.scratch / name).read_text()))

    def test_no_try_takes_over_an_account_that_was_there_before(self):
        login = self.cluster.text("user", "add", "ann")
        self.cluster.run("ticket", "processor", "--fleet", "farm", "first")
        for words in (["user", "add", "ann"], ["ticket", "processor", "--fleet", "farm", "second"]):
            for count in itertools.count(1):
                claim = self.cut("dead", count, words)
                self.cluster.error(*words)
                if claim == "nothing":
                    break
        self.assertTrue(self.logs_in(login))

    @known_bug("a fleet whose ticket was lost must be expelled before it is made again")
    def test_a_second_try_gives_a_fleet_its_ticket(self):
        words = ["ticket", "processor", "--fleet", "lost", "lost"]
        for count in itertools.count(1):
            if self.cut("full", count, words) != "nothing":
                break
        self.cluster.run(*words)

    @known_bug("a join that has used up its ticket needs a new one")
    def test_a_second_try_finishes_a_join(self):
        self.cluster.run("ticket", "processor", "late", "late.ticket")
        words = ["join", "late.ticket", "--no-start", "--address", "127.0.9.78:17178", "--dir", "late"]
        for count in itertools.count(1):
            if self.cut("full", count, words) != "nothing":
                break
        self.cluster.run(*words)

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

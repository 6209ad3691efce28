"""`wick cluster rekey` ends all that a thief has of a cluster, and keeps its data."""

import fcntl
import os
import shutil
import subprocess
from unittest import mock

from cluster import Cluster, ClusterTest, eventually
from deployment import MachinesTest
from mounts import Mount

import wick

FILES = {f"/{folder}/{size}": os.urandom(size) for folder in "abcd" for size in (0, 10, 300_000, 3_000_000)}


def fill(cluster: Cluster) -> None:
    with wick.connect(cluster.dir) as system:
        for folder in {os.path.dirname(path) for path in FILES}:
            system.mkdir(folder)
        for path, content in FILES.items():
            system.save(path, b"earlier")
            system.save(path, content)


def check(test: ClusterTest, cluster: Cluster) -> None:
    with wick.connect(cluster.dir) as system:
        for path, content in FILES.items():
            test.assertEqual(system.read(path), content)
            test.assertEqual(system.read(system.history(path)[0].capability), b"earlier")
        system.save("/a/new", os.urandom(300_000))
    test.assertEqual(cluster.json("fsck", "--read")["problems"], [])


class OnOneMachine(ClusterTest):
    shape = None

    def test_a_log_that_was_saved_after_a_recovery_outlasts_it(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        cluster.run("recover", "s0", "s1", "s2", "--yes")
        cluster.run("status", "--wait")
        cluster.run("wait", cluster.text("submit", "--", "seq", 100_000))
        cluster.run("cluster", "rekey", "--yes")
        [job] = cluster.json("jobs")["jobs"]
        self.assertEqual(len(cluster.text("logs", job["capability"]).split()), 100_000)

    def test_the_data_stays_and_no_old_credential_works(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        fill(cluster)
        ann = {"WICK_LOGIN": cluster.text("user", "add", "ann")}
        cluster.run("put", "-", "/own", input=b"hers", env=ann)
        cluster.run("cap", "revoke", "/a")
        snapshot = cluster.json("snapshot", "create", "/", "before", env=ann)["capability"]
        stolen = {"WICK_LOGIN": shutil.copy(cluster.dir / "login.toml", cluster.scratch)}
        noted = cluster.text("cap", "show", "/a")
        cluster.run("ticket", "server", "thief", "thief.ticket")
        cluster.run("wait", cluster.text("submit", "--name", "long log", "--", "seq", 100_000))
        cluster.run("submit", "--paused", "--name", "planted", "--", "touch", "/wick/planted")

        cluster.run("cluster", "rekey", input=b"no\n", status=1)
        cluster.run("ls", env=stolen)
        self.enterContext(mock.patch.dict(os.environ, PATH=cluster.env["PATH"]))
        for told in (cluster.json("cluster", "rekey", "--yes"), wick.rekey(dir=cluster.dir)):
            self.assertEqual((told["users"], told["servers"], told["processors"], told["ticket"]),
                             (["ann"], [], [], None))
        check(self, cluster)
        self.assertEqual(cluster.text("cat", "/users/ann/.snapshots/before/own"), "hers")
        cluster.run("ls", snapshot, status=1)
        self.assertEqual(cluster.text("run", "--", "cat", "/wick/users/ann/own"), "hers")

        for login in (stolen, ann):
            cluster.error("ls", "--timeout", 1, env=login)
        present = cluster.text("cap", "show", "/a")
        for forged in (noted, present[:32] + noted[32:]):
            cluster.error("ls", forged, "--timeout", 1)
        self.new_cluster().error("join", cluster.scratch / "thief.ticket", "--no-start", "--timeout", 1)
        self.assertEqual(wick.renew_user("ann", dir=cluster.dir), ann["WICK_LOGIN"])
        self.assertEqual(cluster.text("cat", "/own", env=ann), "hers")

        def job(name: str):
            return next(each for each in cluster.json("jobs")["jobs"] if each["name"] == name)

        eventually(lambda: job("planted")["state"] == "killed")
        self.assertEqual(len(cluster.text("logs", job("long log")["capability"]).split()), 100_000)
        cluster.run("up", "--servers", 4, "--processors", 2)
        cluster.run("server", "retire", "s0")
        check(self, cluster)

    def test_servers_that_a_recovery_left_out_do_not_stop_it(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        cluster.run("mkdir", "/kept")
        cluster.run("fault", "kill", "s2")
        cluster.run("mkdir", "/given-up")
        cluster.run("fault", "kill", "s0", "s1")
        cluster.run("recover", "s2", "--yes")

        ended = cluster.json("cluster", "rekey", "--yes")["ended"]
        self.assertEqual(list(ended), ["s0", "s1"])
        self.assertIn("move its data/replica away", ended["s0"])
        self.assertEqual(cluster.text("ls", "/"), "kept")
        for name in ended:
            os.rename(cluster.data(name) / "replica", cluster.scratch / name)
        cluster.run("up")
        self.assertEqual(cluster.text("run", "--", "ls", "/wick"), "kept")

    def test_an_old_mount_keeps_no_lock(self) -> None:
        cluster = self.new_cluster().up(processors=0)
        cluster.run("put", "-", "/lock", input=b"x")
        old = Mount(cluster, "w0")
        self.addCleanup(old.close)
        fcntl.flock(self.enterContext(open(old.path / "lock")), fcntl.LOCK_EX)
        cluster.run("cluster", "rekey", "--yes")
        new = Mount(cluster, "w0")
        self.addCleanup(new.close)
        subprocess.run(["flock", "-w", "30", new.path / "lock", "true"], check=True)

    def test_an_earlier_file_brings_no_secret_back(self) -> None:
        cluster = self.new_cluster().up()
        with wick.connect(cluster.dir) as system:
            bare = system.create(b"bare")
        for name in ("first", "second"):
            ticket = cluster.json("cluster", "rekey", "--yes", "--no-start")["ticket"]
            shutil.copy(ticket, cluster.scratch / name)
            cluster.run("cluster", "rekey", name)
        self.assertIn("not later", cluster.error("cluster", "rekey", "first", "--yes"))
        self.assertEqual(cluster.text("cat", cluster.text("cap", "recover", str(bare))), "bare")

    def test_it_is_finished_wherever_it_was_interrupted(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        fill(cluster)
        written = ["wick.toml", "nodes/s0/identity.toml", "nodes/s0/node.toml", "nodes/s1/identity.toml",
                   "nodes/s1/node.toml", "nodes/s2/identity.toml", "nodes/s2/node.toml"]
        for done in (0, 1, 2, 3, len(written)):
            before = {name: (cluster.dir / name).read_bytes() for name in written[done:]}
            begun = cluster.json("cluster", "rekey", "--yes", "--no-start")
            os.rename(begun["ticket"], cluster.dir / "rekeying.toml")
            for name, content in before.items():
                (cluster.dir / name).write_bytes(content)
            if 0 < done < len(written):
                self.assertIn("rekey", cluster.run("node", "start", "s2", status=1).stderr.decode())
            self.assertEqual(cluster.json("cluster", "rekey")["cluster"], begun["cluster"])
            self.assertFalse((cluster.dir / "rekeying.toml").exists())
            check(self, cluster)
            cluster.run("run", "--", "true")


class OnSeparateMachines(MachinesTest):
    def rekey(self, first: str, *others: str) -> None:
        ticket = self.machines[first].json("cluster", "rekey", "--yes", "--timeout", 0.1)["ticket"]
        for name in others:
            self.machines[name].run("cluster", "rekey", ticket, "--yes", "--timeout", 0.1, status=None)
        eventually(lambda: self.machines[first].run("cluster", "rekey", ticket, status=None).returncode == 0
                   and (self.machines[first].dir / "login.toml").exists(), 120)

    def test_a_listed_server_that_is_not_given_the_secret_is_left_out(self) -> None:
        self.join("server", "b", "c", "d", "thief")
        self.join("processor", "blade")
        fill(self.first)
        self.rekey("a", "b", "c", "d")
        check(self, self.first)
        thief = self.machines["thief"]
        thief.error("ls", "--timeout", 1)
        told = self.first.json("cluster", "rekey", self.first.dir / "rekey.ticket")
        self.assertEqual((told["servers"], told["processors"]), (["b", "c", "d", "thief"], ["blade"]))
        # The servers would show their new pass to any port at which they looked for it.
        self.assertTrue(thief.nodes()["thief"]["up"])
        self.assertFalse(self.first.nodes()["thief"]["up"])
        self.first.run("node", "expel", "thief")

        self.first.run("node", "expel", "blade")
        ticket, blade = self.ticket("processor", "blade"), self.machines["blade"]
        self.assertIn("--rekeyed", blade.error("join", ticket))
        blade.run("join", ticket, "--rekeyed", "--address", self.next_address())
        self.assertEqual(self.first.text("run", "--", "cat", "/wick/a/0"), "")
        self.join("server", "e")
        self.first.run("server", "retire", "b")
        check(self, self.machines["e"])

    def test_two_servers_go_on_after_the_third_was_stolen(self) -> None:
        self.join("server", "b", "c")
        fill(self.first)
        self.machines["c"].run("node", "stop", "c")
        for _ in range(2):
            ticket = self.first.json("cluster", "rekey", "--yes", "--no-start")["ticket"]
            self.machines["b"].run("cluster", "rekey", ticket, "--yes", "--no-start")
            self.machines["b"].run("node", "start", "b", "--timeout", 0.1)
            self.first.run("recover", "a", "b", "--yes")
            self.first.run("cluster", "rekey", ticket)
            check(self, self.first)
        self.join("server", "d")
        self.first.run("node", "expel", "c")
        check(self, self.machines["d"])

    def test_servers_that_were_each_given_their_own_secret_can_still_agree(self) -> None:
        self.join("server", "b", "c")
        fill(self.first)
        self.machines["b"].run("cluster", "rekey", "--yes", "--no-start")
        self.rekey("a", "b", "c")
        check(self, self.first)

    def test_giving_the_command_again_shuts_no_server_out(self) -> None:
        self.join("server", "b", "c")
        ticket = self.first.json("cluster", "rekey", "--yes", "--no-start")["ticket"]
        self.assertIn(ticket, self.first.error("cluster", "rekey", "--yes"))
        for name in "bc":
            self.machines[name].run("cluster", "rekey", ticket, "--yes", "--timeout", 0.1, status=None)
        self.first.run("cluster", "rekey", ticket, "--timeout", 120)
        self.first.run("mkdir", "/made")

    def test_what_is_refused_changes_nothing(self) -> None:
        self.join("workstation", "desk")
        other = self.new_cluster()
        other.run("found", "--name", "other", "--address", self.next_address())
        foreign = other.json("cluster", "rekey", "--yes", "--no-start")["ticket"]
        self.assertIn("not a new secret", self.first.error("cluster", "rekey", foreign, "--yes"))
        self.first.error("cluster", "rekey", self.ticket("server", "b"), "--yes")
        self.assertIn("server's machine", self.machines["desk"].error("cluster", "rekey", "--yes"))
        self.assertIn("holds a server", other.error("join", self.ticket("workstation", "w"), "--rekeyed"))
        self.first.run("ls")

"""Commands that set nodes up, or take them away, cut off at each step."""

import itertools
import os
import shutil
import tomllib

from cluster import slow
from cuts import DISK, CutTest


class Nodes(CutTest):
    numbers = itertools.count(1)

    def address(self):
        number = next(self.numbers)
        return f"127.9.{number // 250}.{number % 250 + 1}:{20000 + os.getpid() % 10000}"

    def join(self, name, folder):
        return ["join", f"{name}.ticket", "--no-start", "--address", self.address(), "--dir", folder]

    def works(self, *words):
        return self.cluster.run(*words, status=None).returncode == 0

    def test_join(self):
        def prepare(name):
            self.cluster.run("ticket", "processor", name, f"{name}.ticket")
            return self.join(name, name)

        def is_done(name):
            has_joined = (self.cluster.scratch / name / "nodes" / name / "node.toml").exists()
            return has_joined and not self.works(*self.join(name, f"{name}.thief"))

        self.cut_everywhere(prepare, lambda name: list((self.cluster.scratch / name).rglob("*.toml")),
                            is_done)

    def test_found(self):
        def is_done(name):
            try:
                return self.cluster.json("node", "start", "a", "--dir", name, "--timeout", 120)["ready"]
            finally:
                self.cluster.run("down", "--dir", name)
                shutil.rmtree(self.cluster.scratch / name)

        self.cut_everywhere(
            lambda name: ["found", "--name", "a", "--no-start", "--address", self.address(), "--dir", name],
            lambda name: (self.cluster.scratch / name / "wick.toml").exists(), is_done, DISK, at_once=4)

    def test_expel(self):
        for fleet in ([], ["--fleet"]):
            def prepare(name):
                self.cluster.run("ticket", "processor", *fleet, name, "-")
                return ["node", "expel", *fleet, name]

            self.cut_everywhere(prepare, lambda name: self.works("ticket", "processor", *fleet, name, "-"))


class Servers(CutTest):
    shape = None

    def setUp(self):
        self.cluster = self.new_cluster().up()

    def files(self, _):
        return {file: file.read_bytes() for file in self.cluster.dir.rglob("*.toml")}

    def disks(self, name):
        lists = tomllib.loads((self.cluster.dir / "nodes/s0/disks.toml").read_text())
        return [str(self.cluster.scratch / name) in lists.get(key, []) for key in ("disks", "retiring")]

    def add_disk(self, name):
        (self.cluster.scratch / name).mkdir()
        return ["disk", "add", "s0", self.cluster.scratch / name]

    def test_disk_add(self):
        self.cluster.run(*self.add_disk("first"))
        self.cut_everywhere(self.add_disk, self.disks, cuts=DISK, at_once=4)

    def test_disk_retire(self):
        def prepare(name):
            self.cluster.run(*self.add_disk(name))
            return ["disk", "retire", "s0", self.cluster.scratch / name]

        self.cut_everywhere(prepare, self.disks, cuts=DISK, at_once=4)

    @slow
    def test_rekey(self):
        logins = set()

        def is_done(_):
            login = (self.cluster.dir / "login.toml").read_text()
            self.cluster.run("put", "-", "/f")
            return login not in logins and not logins.add(login)

        is_done(None)
        self.cut_everywhere(lambda _: ["cluster", "rekey", "--yes"], self.files, is_done, DISK, at_once=1,
                            earliest="some")

    @slow
    def test_up(self):
        def count():
            return len(list(self.cluster.dir.glob("nodes/p*/node.toml")))

        def prepare(_):
            self.wanted = count() + 1
            return ["up", "--processors", self.wanted]

        self.cut_everywhere(prepare, self.files,
                            lambda _: len(self.cluster.json("pool")["processors"]) == self.wanted,
                            DISK, at_once=1, earliest="some")

    @slow
    def test_server_join_and_retire(self):
        def join(name):
            self.cluster.run("ticket", "server", name, f"{name}.ticket")
            return ["join", f"{name}.ticket", "--address", Nodes.address(Nodes)]

        def retire(name):
            self.cluster.run(*join(name))
            return ["server", "retire", name]

        def state(name):
            return {key: self.cluster.nodes().get(name, {}).get(key) for key in ("up", "state")}

        def has_joined(name):
            return state(name)["up"] and not self.cluster.run("server", "retire", name).returncode

        self.cut_everywhere(join, state, has_joined, [*DISK, "dead"], at_once=1)
        self.cut_everywhere(retire, state, cuts=[*DISK, "dead", "mute"], at_once=1)

"""Commands that make a login or a ticket are cut off after each of their calls."""

import itertools

from cuts import CutTest


class Cuts(CutTest):
    def test_user_add(self):
        def is_done(name):
            return self.logs_in(name) and not (self.cluster.scratch / f"{name}.unfinished").exists()

        self.cluster.run("mkdir", "-p", "/users")
        self.cut_everywhere(
            lambda name: ["user", "add", name, "--login", name],
            lambda name: [name in self.cluster.text(*words) for words in (["user", "list"], ["ls", "users"])],
            is_done)

    def test_user_renew(self):
        def prepare(name):
            self.cluster.run("user", "add", name, "--login", f"old-{name}")
            return ["user", "renew", name, "--login", name]

        self.cut_everywhere(prepare, lambda name: self.logs_in(f"old-{name}"), self.logs_in)

    def test_ticket(self):
        def is_free(name):
            free = self.cluster.run("ticket", "processor", name, "-", status=None).returncode == 0
            return free and self.cluster.run("node", "expel", name).returncode == 0

        self.cut_everywhere(
            lambda name: ["ticket", "processor", name, name], is_free,
            lambda name: "pool_pass" in (self.cluster.scratch / name).read_text())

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

    def test_a_note_that_was_left_ends_no_login(self):
        for user in ("bob", "cat"):
            words = ["user", "add", user, "--login", f"{user}.cut"]
            for count in itertools.count(1):
                self.cut("crash", count, words)
                if "finishes" in (self.cluster.scratch / f"{user}.cut.unfinished").read_text():
                    break
            login = self.cluster.text("user", "add", user)
            if user == "cat":
                self.cluster.run("user", "renew", user)
            self.cluster.run(*words, status=None)
            self.assertTrue(self.logs_in(login))

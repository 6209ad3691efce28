"""Logins, sharing and removal."""

import os
import stat
import tomllib
from pathlib import Path

from cluster import ClusterTest

import wick


class Users(ClusterTest):
    shape = {"processors": 1}

    def add(self, name):
        login = self.cluster.text("user", "add", name)
        self.assertEqual(stat.S_IMODE(Path(login).stat().st_mode), 0o600)
        return {"WICK_LOGIN": login}

    def test_a_user_sees_only_their_own_root(self):
        cluster = self.cluster
        cluster.run("put", "-", "/payroll", input=b"secret")
        painter = self.add("painter")
        cluster.run("put", "-", "/notes", input=b"mine", env=painter)
        self.assertEqual(cluster.text("ls", "/..", env=painter), "notes")
        self.assertEqual(cluster.text("run", "--", "ls", "/wick", env=painter), "notes")
        self.assertEqual(cluster.text("cat", "/users/painter/notes"), "mine")
        self.assertIn("administrator", cluster.error("user", "add", "friend", env=painter))
        self.assertIn("already", cluster.error("user", "add", "painter"))
        self.assertIn("painter", [user["name"] for user in cluster.json("user", "list")])

    def test_sharing_is_linking_a_restricted_capability(self):
        cluster = self.cluster
        modeller, lighter = self.add("modeller"), self.add("lighter")
        cluster.run("mkdir", "/models", env=modeller)
        cluster.run("put", "-", "/models/lamp", input=b"mesh", env=modeller)
        read_only = cluster.text("cap", "restrict", "/models", "r", env=modeller)
        cluster.run("ln", read_only, "/shared", env=lighter)
        self.assertEqual(cluster.text("cat", "/shared/lamp", env=lighter), "mesh")
        self.assertIn("right", cluster.error("rm", "/shared/lamp", env=lighter))
        cluster.run("cap", "revoke", "/models", env=modeller)
        cluster.error("cat", "/shared/lamp", env=lighter)
        self.assertEqual(cluster.text("cat", "/models/lamp", env=modeller), "mesh")

    def test_removing_a_user_revokes_the_login_and_keeps_the_files(self):
        cluster = self.cluster
        leaver = self.add("leaver")
        cluster.run("put", "-", "/work", input=b"kept", env=leaver)
        cluster.run("user", "remove", "leaver")
        cluster.error("cat", "/work", env=leaver)
        cluster.error("run", "--", "true", status=125, env=leaver)
        self.assertEqual(cluster.text("cat", "/users/leaver/work"), "kept")
        self.assertIn("no user", cluster.error("user", "remove", "leaver"))

    def test_a_removed_user_keeps_nothing_wherever_their_home_went(self):
        cluster = self.cluster
        mover = self.add("mover")
        cluster.run("mkdir", "/notes", env=mover)
        cluster.run("put", "-", "/notes/plan", input=b"kept", env=mover)
        noted = cluster.text("cap", "show", "/notes", env=mover).strip()
        cluster.run("mv", "/users/mover", "/archived")
        cluster.run("user", "remove", "mover")
        for command in (["ls"], ["cat", f"{noted}/plan"], ["rm", f"{noted}/plan"]):
            self.assertIn("has been removed", cluster.error(*command, env=mover))
        self.assertIn("revoked", cluster.error("cat", f"{noted}/plan"))
        self.assertEqual(cluster.text("cat", "/archived/notes/plan"), "kept")

    def test_a_root_that_was_moved_is_revoked_too(self):
        cluster = self.cluster
        root = cluster.text("cap", "show", "/", env=self.add("earlier"))
        cluster.run("mkdir", "/former")
        cluster.run("mv", "/users/earlier", "/former/one")
        cluster.run("mkdir", "/users/earlier")
        bystander = cluster.text("cap", "show", "/users/earlier")
        self.assertEqual(cluster.run("user", "remove", "earlier").stderr, b"")
        cluster.error("ls", root)
        cluster.run("ls", "/former/one")
        cluster.run("ls", bystander)

    def test_so_is_one_that_its_user_has_revoked_and_it_comes_back(self):
        cluster = self.cluster
        sly = self.add("sly")
        cluster.run("put", "-", "/work", input=b"kept", env=sly)
        hidden = cluster.text("cap", "revoke", cluster.text("cap", "show", "/", env=sly), env=sly)
        cluster.run("user", "remove", "sly")
        cluster.error("ls", hidden)
        self.assertEqual(cluster.text("cat", "/work", env=self.add("sly")), "kept")

    def test_a_login_that_cannot_be_written_revokes_nothing(self):
        self.cluster.run("mkdir", "-p", "/users/unlucky")
        given = self.cluster.text("cap", "show", "/users/unlucky")
        self.cluster.error("user", "add", "unlucky", "--login", "/proc/unlucky.toml")
        self.assertNotIn("unlucky", self.cluster.text("user", "list"))
        self.cluster.run("ls", given)

    def test_a_user_who_destroyed_their_passes_is_still_listed_and_removed(self):
        for name, kinds in (("hider", ["run_pass"]), ("vanisher", ["run_pass", "file_pass"])):
            user = self.add(name)
            login = tomllib.loads(Path(user["WICK_LOGIN"]).read_text())
            with wick.connect(self.cluster.dir) as connection:
                for kind in kinds:
                    connection.destroy(login[kind])
            self.assertIn(name, self.cluster.text("user", "list").split())
            self.cluster.run("user", "remove", name)
            self.cluster.error("put", "-", "/late", env=user)
        self.assertNotIn("processor", self.cluster.text("user", "list"))

    def test_no_login_is_lost_to_a_new_cluster_or_user(self):
        cluster, desk = self.cluster, self.new_cluster()
        cluster.run("user", "add", "rigger", "--login", desk.dir / "login.toml")
        for founding in (["up"], ["found", "--address", "127.0.9.1:17447", "--no-start"]):
            self.assertIn("another cluster", desk.error(*founding))
            self.assertEqual(desk.text("ls"), "")
        founders = cluster.dir / "login.toml"
        self.assertIn("administrator's", cluster.error("user", "add", "usurper", "--login", founders))
        self.assertNotIn("usurper", cluster.text("user", "list"))

    def test_a_new_login_replaces_only_that_users_old_one(self):
        cluster = self.cluster
        cluster.run("user", "add", "ann", "--login", "ann.toml")
        (cluster.scratch / "notes").write_text("notes")
        for taken in ("ann.toml", "notes"):
            before = (cluster.scratch / taken).read_text()
            self.assertIn("exists", cluster.error("user", "add", "bob", "--login", taken))
            self.assertEqual((cluster.scratch / taken).read_text(), before)
        cluster.run("user", "remove", "ann")
        cluster.run("user", "add", "ann", "--login", "ann.toml")
        cluster.run("ls", env={"WICK_LOGIN": "ann.toml"})

    def test_a_login_takes_the_place_of_nothing_but_a_plain_file(self):
        cluster = self.cluster
        os.mkfifo(cluster.scratch / "pipe")
        (cluster.scratch / "stdout").symlink_to("/proc/self/fd/1")
        (cluster.scratch / "empty").touch()
        (cluster.scratch / "link").symlink_to("empty")
        for name in ("link", "pipe", "stdout"):
            self.assertIn("plain file", cluster.error("user", "add", "piped", "--login", name))
        cluster.error("user", "add", "piped", "--login", "", status=2)
        self.assertNotIn("piped", cluster.text("user", "list"))

    def test_a_refused_removal_of_the_founder_revokes_nothing(self):
        self.cluster.run("mkdir", "-p", "/users/admin")
        given = self.cluster.text("cap", "show", "/users/admin")
        self.assertIn("founder", self.cluster.error("user", "remove", "admin"))
        self.cluster.run("ls", given)

    def test_a_login_whose_passes_are_revoked_reads_nothing(self):
        self.cluster.run("mkdir", "/noted")
        noted, pat = self.cluster.text("cap", "show", "/noted"), self.add("pat")
        login = tomllib.loads(Path(pat["WICK_LOGIN"]).read_text())
        self.cluster.run("ls", noted, env=pat)
        renewed = Path(pat["WICK_LOGIN"]).read_text()
        for key in ("file_pass", "run_pass"):
            renewed = renewed.replace(login[key], self.cluster.text("cap", "revoke", login[key]))
        self.cluster.error("ls", noted, env=pat)
        self.cluster.error("mkdir", "/mine", env=pat)
        Path(pat["WICK_LOGIN"]).write_text(renewed)
        self.cluster.run("ls", noted, env=pat)
        self.cluster.run("put", "-", "/mine", env=pat, input=b"mine")

    def test_nodes_can_be_added_after_the_founders_passes_were_revoked(self):
        cluster = self.new_cluster().up(processors=0)
        path = cluster.dir / "login.toml"
        for key in ("admin_pass", "run_pass", "file_pass"):
            old = tomllib.loads(path.read_text())[key]
            path.write_text(path.read_text().replace(old, cluster.text("cap", "revoke", old)))
        cluster.run("up", "--servers", 4, "--processors", 1)
        cluster.run("run", "--", "true")

    def test_nor_does_a_used_ticket(self):
        cluster = self.cluster
        cluster.run("ticket", "processor", "blade", "blade.ticket")
        spent = tomllib.loads((cluster.scratch / "blade.ticket").read_text())["pool_pass"]
        host, port = cluster.nodes()["s0"]["address"].split(":")
        address = f"{host.rpartition('.')[0]}.200:{port}"
        sam = self.add("sam")
        login = Path(sam["WICK_LOGIN"])
        login.write_text(login.read_text().replace(tomllib.loads(login.read_text())["file_pass"], spent))
        cluster.error("ls", env=sam)
        for words in (["show", spent], ["restrict", spent, "r"], ["revoke", spent]):
            self.assertIn("ticket", cluster.error("cap", *words))
        self.new_cluster().run("join", cluster.scratch / "blade.ticket", "--address", address)
        cluster.error("ls", env=sam)

    def test_bad_names_are_refused(self):
        for name in ("", "../x", "a b", "x" * 64):
            self.assertIn("name", self.cluster.error("user", "add", "--", name))

    def test_removing_a_user_spares_a_root_that_is_shared(self):
        cluster = self.cluster
        cluster.run("mkdir", "-p", "/studio/shots")
        self.add("owner")
        for source, name in (("/studio", "ada"), ("/studio", "bea"), ("/", "td"), ("/users/owner", "guest")):
            cluster.run("ln", source, f"/users/{name}")
        logins = {name: self.add(name) for name in ("ada", "bea", "td", "guest")}
        for name in ("bea", "td", "owner"):
            cluster.run("user", "remove", name)
        self.assertEqual(cluster.text("ls", "/studio"), cluster.text("ls", "/", env=logins["ada"]))
        cluster.run("mkdir", "/mine", env=logins["guest"])
        for name in ("bea", "td"):
            cluster.error("ls", "/", env=logins[name])

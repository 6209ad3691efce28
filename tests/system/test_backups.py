"""`wick backup`: what comes back, and who can then reach it."""

import contextlib
import os
import re
import shutil
import subprocess
import tarfile
from unittest import mock

import studio
from cluster import ClusterTest
from mounts import Mount
from released_data import RELEASED
from studio import connect, describe

import wick


class Backups(ClusterTest):
    shape = {"processors": 1}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        studio.build(cls.cluster)
        cls.folder = cls.cluster.scratch / "backups"
        cls.enterClassContext(mock.patch.dict(os.environ, PATH=cls.cluster.env["PATH"]))
        wick.create_backup(cls.folder, dir=cls.cluster.dir)

    def assert_refused(self, call, *arguments):
        with self.assertRaises(wick.Error) as caught:
            call(*arguments)
        self.assertIn(caught.exception.code, ("bad_capability", "denied"))

    def check_studio(self, new):
        w, ada, bob, eve = (self.enterContext(connect(new, user)) for user in ("", "ada", "bob", "eve"))
        self.assertEqual([user["name"] for user in new.json("user", "list")], ["ada", "admin", "bob", "eve"])
        self.assertEqual(sorted(os.listdir(new.dir / "logins")), ["ada.toml", "bob.toml", "eve.toml"])
        for path, author in (("/users/gone/left", "gone"), ("/users/bob/hero/by-bob", "bob")):
            self.assertEqual(new.json("stat", path)["user"], author)
        self.assertEqual(w.read("/props/sparse", (300 << 20) - 1, 8), b"\0middle\0")
        self.assertEqual(w.read("/props/repeats"), studio.REPEATS)
        for name in studio.ODD_NAMES:
            self.assertEqual(w.read(f"/props/{name}"), os.fsencode(name))
        self.assertLess(int(subprocess.check_output(["du", "-sm", new.data("s0")]).split()[0]), 300)
        self.assertEqual(w.snapshot_schedule("/props"), (86400, 7))
        self.assertEqual((w.space("/users/eve").most_bytes, w.space("/users/eve").most_files), (1, 1))
        self.assertEqual(w.space("/shows/moth").retention, 30 * 86400)
        self.assertEqual([bool(each.space(path).most_bytes) for each, path in ((ada, "/models"), (bob, "/"))],
                         [True, True])
        new.run("quota", "/models", "none", env=studio.login_of(new, "ada"))
        new.error("quota", "/", "none", env=studio.login_of(new, "bob"))
        self.assertEqual([(one.name, one.count, one.per_machine) for one in w.limits()], [("nuke", 3, True)])
        self.assertIn(("moth", 5), [(each.show, each.weight) for each in w.shares()])
        self.assertEqual(w.processors()[0].tags, ["houdini"])
        for user, said in (("bob", "no such job|no job"), ("eve", "only an administrator or a wrangler")):
            self.assertRegex(new.error("rush", "12345", env=studio.login_of(new, user)), said)
        mount = self.enterContext(contextlib.closing(Mount(new, "w0"))).path
        for one, other in (("tool", "hollow/twin"), ("symlink", "symlink-twin")):
            both = [os.lstat(mount / "props" / name) for name in (one, other)]
            self.assertEqual([(each.st_ino, each.st_nlink) for each in both], [(both[0].st_ino, 2)] * 2)

        for path in ("/plot/file", "/noted", "/diary"):
            self.assert_refused(eve.read, path)
        self.assert_refused(w.read, "/locked/in/file")
        self.assert_refused(bob.lookup, "/drop-box/twin")
        self.assert_refused(ada.save, "/published/hero/new", b"")
        self.assertEqual((ada.read("/diary"), w.read("/key/in/file")),
                         (b"dear diary", b"behind a revoked home"))
        w.recover_capability("/locked")
        self.assertEqual(w.read("/locked/in/file"), b"behind a revoked home")
        self.assertEqual(new.json("fsck", "--read", "/props")["problems"], [])

        self.assertEqual([(each.user, each.role, each.path) for each in ada.show_members("moth")],
                         [("ada", "lead", None), ("bob", "artist", None), ("eve", "viewer", "assets")])
        self.assert_refused(ada.read, "/from-eve/file")
        for path in ("assets/final/hero/file", "assets/final/new", "work/brief"):
            self.assert_refused(bob.save, f"/shows/moth/{path}", b"")
        self.assert_refused(bob.rename, "/shows/moth/assets", "/shows/moth/away")
        ada.save("/shows/moth/assets/final/new", b"a lead's")
        self.assertEqual(eve.read("/shows/moth/assets/final/new"), b"a lead's")
        self.assertEqual(bob.submit(["sh", "-c", "echo job > file"], cwd="/shows/moth/work").wait().status, 0)
        self.assertEqual(eve.read("/from-bob/file"), b"job\n")
        ada.revoke_show("moth", "bob")
        self.assert_refused(eve.read, "/from-bob/file")
        self.assertEqual(bob.shows(), {})

        # A share still ends with the directory that it was given of, which is above the one that it leads to.
        bob.save("/hero/new", b"shared")
        self.assertEqual(ada.read("/models/hero/new"), b"shared")
        ada.revoke("/models")
        self.assert_refused(bob.read, "/hero/new")

    def test_a_new_cluster_gets_all_of_it(self):
        new = self.new_cluster().up(processors=1)
        wick.restore_backup(self.folder, dir=new.dir)
        self.assertEqual(describe(new), describe(self.cluster))
        self.assertIn("only into a new one", new.error("backup", "restore", self.folder))
        self.assertLess(new.json("backup", "create", self.copy_of_folder())["written"], 10_000)
        self.check_studio(new)

    def test_the_first_format_still_restores(self):
        new = self.new_cluster().up(processors=1)
        with tarfile.open(RELEASED / "backup-format-1.tar.xz") as sample:
            sample.extractall(new.scratch)
        new.run("backup", "verify", "backup")
        new.run("backup", "restore", "backup")
        self.check_studio(new)

    def test_a_share_still_ends_with_the_login_that_gave_it(self):
        new = self.new_cluster().up()
        said = new.run("backup", "restore", self.folder).stderr
        self.assertEqual(said, b"wick: once these processors have joined, give `wick tag houdini p0`\n")
        with connect(new, "bob") as bob:
            self.assertEqual(bob.read("/hero/by-bob"), b"a guest's")
            new.run("user", "renew", "ada")
            self.assert_refused(bob.read, "/hero/by-bob")

    def copy_of_folder(self):
        return shutil.copytree(self.folder, self.cluster.scratch / self._testMethodName)

    def test_it_holds_no_capability_or_secret(self):
        stored = b"".join(file.read_bytes() for file in self.folder.rglob("*") if file.is_file())
        private = "".join(file.read_text() for file in self.cluster.dir.rglob("*.toml"))
        with connect(self.cluster) as w:
            for top in ("/", "/props", "/users/bob"):
                private += "".join(f" {entry.capability}" for entry in w.list(top))
        secrets = {each for each in re.findall("[0-9a-f]{32}", private) if each != "0" * 32}
        self.assertGreater(len(secrets), 20)
        self.assertFalse([one for one in secrets if one.encode() in stored or bytes.fromhex(one) in stored])
        self.assertEqual({path.stat().st_mode & 0o77 for path in [self.folder, *self.folder.rglob("*")]}, {0})

    def test_only_the_founder_may(self):
        for verb in ("create", "restore"):
            said = self.cluster.error("backup", verb, self.folder, env=studio.login_of(self.cluster, "ada"))
            self.assertIn("administrator", said)

    def test_a_folder_with_other_things_is_left_alone(self):
        (folder := self.cluster.scratch / "photos").mkdir()
        (folder / "cat.jpg").touch()
        self.assertIn("is not empty", self.cluster.error("backup", "create", folder))
        self.assertIn("holds no backup", self.cluster.error("backup", "verify", folder))
        self.assertEqual(os.listdir(folder), ["cat.jpg"])


class OnePath(ClusterTest):
    shape = None

    def setUp(self):
        self.cluster = self.new_cluster().up(processors=1)
        studio.build(self.cluster)
        self.cluster.run("backup", "create", "backups")
        self.w = self.enterContext(connect(self.cluster))

    def restore(self, *words, **options):
        return self.cluster.run("backup", "restore", "backups", "--only", *words, **options).stderr.decode()

    def test_it_comes_back_in_place_or_beside(self):
        before, top = describe(self.cluster, "/props"), describe(self.cluster).keys()
        self.assertIn("/props exists", self.restore("/props", status=1))
        self.assertIn("has no /props/none", self.restore("/props/none/more", status=1))
        self.restore("/props", "--to", "/old/props")
        self.assertEqual(describe(self.cluster, "/old/props"), before)
        self.w.unlink("/props/repeats")
        self.restore("/props/repeats")
        self.assertEqual(describe(self.cluster, "/props"), before)
        self.assertEqual({path for path in describe(self.cluster) if not path.startswith("/old")}, top)

        # A user's root that has been emptied stays theirs, and its links lead where they did.
        with connect(self.cluster, "bob") as bob, connect(self.cluster, "ada") as ada:
            for entry in list(bob.list("/")):
                bob.remove_tree(f"/{entry.name}")
            self.assertEqual(self.restore("/users/bob"), "")
            bob.save("/hero/new", b"shared")
            self.assertEqual(ada.read("/models/hero/new"), b"shared")
            ada.revoke("/models")
            self.assertRaises(wick.Error, bob.read, "/hero/new")

    def test_what_has_been_revoked_since_stays_revoked(self):
        with connect(self.cluster, "bob") as bob, connect(self.cluster, "ada") as ada:
            ada.revoke("/models")
            ada.revoke("/models/hero/file")
            for name in ("hero", "lent"):
                bob.unlink(f"/{name}")
                self.assertIn("has been revoked since", self.restore(f"/users/bob/{name}"))
            for path in ("/hero/by-bob", "/lent"):
                with self.assertRaises(wick.Error) as caught:
                    bob.read(path)
                self.assertEqual(caught.exception.code, "bad_capability")

    def test_so_does_a_link_to_a_file_that_has_gone_since(self):
        with connect(self.cluster, "bob") as bob, connect(self.cluster, "ada") as ada:
            ada.destroy(ada.revoke("/models/hero/file"))
            bob.unlink("/lent")
            self.assertIn("may have been revoked", self.restore("/users/bob/lent"))
            self.assertRaisesRegex(wick.Error, "^bad_capability", bob.read, "/lent")

    def test_a_dead_name_comes_back_dead_or_is_named(self):
        for folder in ("/dead", "/lent", "/removed"):
            self.w.mkdir(folder)
        for name in ("revoked", "destroyed"):
            self.w.save(f"/{name}", b"bytes")
        for name in ("revoked", "destroyed", "lent", "removed"):
            self.cluster.run("ln", f"/{name}", f"/dead/{name}")
        self.w.revoke("/revoked")
        self.w.revoke("/lent")
        self.w.destroy(self.w.lookup("/destroyed").capability)
        self.w.remove_tree("/removed")
        said = self.cluster.run("backup", "create", "backups").stderr.decode()
        self.assertEqual(sorted(re.findall(r"/dead/(\w+) is left out", said)), ["destroyed", "removed"])
        self.restore("/dead", "--to", "/back")
        self.assertEqual(self.cluster.text("ls", "/back").split(), ["lent", "revoked"])
        for words in (("cat", "/back/revoked"), ("ls", "/back/lent")):
            self.assertIn("revoked", self.cluster.error(*words))

    def test_another_cluster_gets_no_link_to_what_has_the_same_number(self):
        other = self.new_cluster().up(processors=1)
        studio.build(other)
        said = other.run("backup", "restore", self.cluster.scratch / "backups",
                         "--only", "/users/bob", "--to", "/bob")
        self.assertIn(b"/users/bob/hero is left out", said.stderr)
        self.assertEqual([other.text("ls", path) for path in ("/bob", "/bob/shows")], ["lent\nshows", ""])

    def test_what_was_reserved_is_so_again(self):
        before = describe(self.cluster, "/shows/moth")
        for path, removed in (("assets/final/hero", "assets/final/hero"), ("assets/final", "assets"),
                              ("work/brief", "work/brief")):
            self.w.remove_tree(f"/shows/moth/{removed}")
            self.restore(f"/shows/moth/{path}")
        for entry in list(self.w.list("/shows/moth")):
            self.w.remove_tree(f"/shows/moth/{entry.name}")
        self.assertEqual(self.restore("/shows/moth"), "")
        self.assertEqual(describe(self.cluster, "/shows/moth"), before)
        with connect(self.cluster, "bob") as bob:
            bob.save("/shows/moth/work/new", b"")
            self.assertRaises(wick.Error, bob.save, "/shows/moth/assets/final/hero/new", b"")
            self.w.revoke_show("moth", "bob")
            self.assertIn("has been revoked since", self.restore("/users/bob/shows/moth"))
            self.assertRaises(wick.Error, bob.read, "/shows/moth/work/file")
        self.assertIn("plain folder", self.restore("/shows/moth", "--to", "/copy"))

    def test_a_setting_that_is_refused_does_not_stop_a_restore(self):
        self.w.mkdir("/props/.snapshots")
        self.w.mkdir("/props/.sealing-0123456789abcdef")
        self.cluster.run("backup", "create", "backups")
        new = self.new_cluster().up(processors=1)
        said = new.run("backup", "restore", self.cluster.scratch / "backups", status=1).stderr
        self.assertIn(b"the schedule of snapshots of /props cannot be restored", said)
        self.assertEqual(describe(new), describe(self.cluster))
        self.assertEqual(new.text("cat", "/diary", env=studio.login_of(new, "ada")), "dear diary")

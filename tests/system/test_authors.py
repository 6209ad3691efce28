"""The history says who did what, and follows a file that is saved by renames."""

import contextlib
import os

from mounts import MountTest, shell

import wick


def who(record):
    return record["user"], record["node"], record["job"]


class Authors(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        self.w = self.enterContext(contextlib.closing(wick.connect(dir=str(self.cluster.dir))))

    def add_user(self, name):
        return {"WICK_LOGIN": self.cluster.text("user", "add", name)}

    def endings(self, path, *flags):
        return [(past["ending"], *who(past["ended_by"]))
                for past in self.cluster.json("history", *flags, path)]

    def test_each_version_has_its_user_machine_and_job(self):
        ada, path = self.add_user("ada"), "/users/ada/frame"
        self.cluster.run("put", "-", "/frame", input=b"1", env=ada, node="w1")
        job = self.cluster.json("submit", "--cwd", "/", "--", "sh", "-c", "echo 2 > frame", env=ada)
        self.cluster.run("wait", job["capability"], env=ada)
        self.assertEqual(who(self.cluster.json("stat", path)), ("ada", "p0", job["id"]))
        (self.mounts[0].path / path[1:]).write_text("3")
        self.cluster.run("rm", path, node="w1")

        made = [("ada", "w1", None), ("ada", "p0", job["id"]), ("admin", "w0", None)]
        history = self.cluster.json("history", path)
        self.assertEqual([who(past) for past in history], made)
        self.assertEqual([who(past["ended_by"]) for past in history], [*made[1:], ("admin", "w1", None)])
        own = self.cluster.json("history", "/frame", env=ada)
        # Hers have her login's grant.
        for past in (*own, *history):
            past["capability"] = past["capability"].split(":")[:2]
        self.assertEqual(own, history)
        self.assertRegex(self.cluster.text("history", path),
                         rf"frame  by ada on w1  \(replaced \S+ by ada on p0 in job {job['id']}\)")
        self.assertEqual([(past.user, past.node, past.job) for past in self.w.history(path)], made)
        self.assertEqual(self.w.history(path)[-1].ended_by.node, "w1")

    def test_a_job_is_named_in_all_that_it_does_behind_its_commits(self):
        script = "mkdir d; cd d; for n in $(seq 20); do echo > $n; done; ln -s 1 s; sync 20; mv 1 one; rm 2"
        job = self.w.submit(["bash", "-ec", script], cwd=self.name)
        self.assertEqual(job.wait(60).status, 0)
        task = ("admin", "p0", job.id)
        for name in ("d", "d/s", "d/one", "d/19"):
            author = self.w.author(f"{self.name}/{name}")
            self.assertEqual((author.user, author.node, author.job), task)
        self.assertEqual(self.endings(f"{self.name}/d/2"), [("removed", *task)])

    def test_a_move_or_a_new_mode_keeps_the_author_and_leaves_an_event(self):
        (self.a / "f").write_text("1")
        self.w.mkdir(f"{self.name}-elsewhere")
        os.chmod(self.b / "f", 0o600)
        self.cluster.run("mv", f"{self.name}/f", f"{self.name}/g", node="w1")
        self.cluster.run("mv", f"{self.name}/g", f"{self.name}-elsewhere/secret", node="w1")

        self.assertEqual(who(self.cluster.json("stat", f"{self.name}-elsewhere/secret")),
                         ("admin", "w0", None))
        there = ("admin", "w1", None)
        self.assertEqual(self.endings(f"{self.name}/f", "--all"), [("amended", *there), ("moved", *there)])
        self.assertRegex(self.cluster.error("history", f"{self.name}/f"),
                         r"it was moved to g \S+ by admin on w1")
        self.assertIn("moved to another directory", self.cluster.text("history", "--all", f"{self.name}/g"))
        for name in "fg":
            for event in self.cluster.json("history", "--all", f"{self.name}/{name}"):
                self.assertIsNone(event["capability"])
                self.assertNotIn("secret", str(event))
                self.cluster.error("restore", f"{self.name}/{name}", str(event["version"]))

    def test_forgetting_leaves_a_line_that_cannot_be_forgotten(self):
        path = f"{self.name}/f"
        for data in (b"1", b"2"):
            self.w.save(path, data)
        self.cluster.run("forget", "-r", self.name, node="w1")
        self.w.forget(path)
        self.assertEqual(self.w.history(path), [])
        self.assertEqual(self.endings(path, "--all"), [("forgotten", "admin", "w1", None)])

    def test_a_revocation_shows_at_each_name_that_it_kills(self):
        for kind, make in (("file", lambda path: self.w.save(path, b"1")), ("directory", self.w.mkdir)):
            with self.subTest(kind):
                path, link = f"{self.name}/{kind}", f"{self.name}/{kind}-link"
                make(path)
                self.cluster.run("ln", path, link)
                fresh = self.cluster.text("cap", "revoke", path, node="w1")
                for name in (path, link):
                    self.assertEqual(self.endings(name, "--all"), [("revoked", "admin", "w1", None)])
                fresh = self.w.revoke(fresh)
                self.assertEqual(self.endings(path, "--all")[1:], [("revoked", "admin", "w0", None)])
                self.w.destroy(fresh)
                self.assertEqual(self.endings(link, "--all"), [("destroyed", "admin", "w0", None)])

    def test_a_removed_users_name_is_kept(self):
        self.cluster.run("put", "-", "/work", input=b"1", env=self.add_user("bob"))
        self.cluster.run("user", "remove", "bob")
        self.assertEqual(self.cluster.json("stat", "/users/bob/work")["user"], "bob")

    def test_it_follows_a_file_that_is_saved_as_blender_does(self):
        save = """echo $1 > scene.blend@
                  if [ -e scene.blend ]; then rm -f scene.blend1; mv scene.blend scene.blend1; fi
                  mv scene.blend@ scene.blend"""
        for number, folder in enumerate((self.a, self.b, self.a, self.b)):
            shell(save, folder, str(number))
        path = f"{self.name}/scene.blend"
        history = self.w.history(path)
        self.assertEqual([(self.w.read(past.capability), past.node, past.moved_to) for past in history],
                         [(b"0\n", "w0", "scene.blend1"), (b"1\n", "w1", "scene.blend1"),
                          (b"2\n", "w0", "scene.blend1")])
        self.cluster.run("restore", path)
        self.assertEqual((self.a / "scene.blend").read_text(), "2\n")
        self.assertNotEqual(*(os.stat(self.a / name).st_ino for name in ("scene.blend", "scene.blend1")))
        self.w.restore(path, history[0].version)
        self.assertEqual(shell("cat scene.blend scene.blend1", self.b).split(), ["0", "2"])
        self.assertEqual(self.cluster.json("fsck", self.name)["problems"], [])

        self.w.forget(path)
        self.assertEqual(self.w.history(path), [])
        self.assertRaises(wick.Error, self.w.restore, path, history[1].version)

    def test_a_file_that_is_moved_back_is_no_earlier_version_of_itself(self):
        shell("echo 1 > f; echo 2 > f; mv f g; mv g f", self.a)
        self.assertEqual(self.w.read(self.w.restore(f"{self.name}/f").capability), b"1\n")

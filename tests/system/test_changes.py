"""`wick changes`: who did what in a tree, then and as it happens."""

import contextlib
import json
import subprocess

from cluster import ClusterTest, eventually
from mounts import Mount, shell
from studio import connect, login_of

import wick


class Changes(ClusterTest):
    shape = {"processors": 1}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.run("user", "add", "ada")

    def setUp(self):
        self.w, self.ada = (self.enterContext(connect(self.cluster, user)) for user in ("", "ada"))
        self.own = f"/{self._testMethodName}"
        self.top = f"/users/ada{self.own}"
        self.ada.mkdir(self.own)

    def lines(self, *words):
        return [(each["action"], each["path"].removeprefix(self.top), each["user"])
                for each in self.cluster.json("changes", *words)]

    def test_a_folder_that_is_made_again_ends_a_follower_and_is_listed_with_the_earlier_one(self):
        folder = f"{self.top}/renders"
        self.w.mkdir(folder)
        self.w.save(f"{folder}/old", b"")
        with self.cluster.start("changes", "-f", "--since", "1h", folder, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE) as follower:
            try:
                self.assertIn("/old", follower.stdout.readline())
                self.w.remove_tree(folder)
                self.w.mkdir(folder)
                self.w.save(f"{folder}/new", b"")
                heard, said = follower.communicate(timeout=60)
            finally:
                follower.kill()
        self.assertIn("removed", heard)
        self.assertIn("another folder", said)
        self.assertEqual([line[:2] for line in self.lines(folder) if line[1] != "/renders"],
                         [("saved", "/renders/old"), ("removed", "/renders/old"), ("saved", "/renders/new")])

    def test_it_says_who_did_each_thing(self):
        self.ada.mkdir(f"{self.own}/shot")
        self.ada.save(f"{self.own}/shot/scene", b"first")
        job = self.ada.submit(["sh", "-c", "echo second > scene"], cwd=f"{self.own}/shot")
        result = job.wait()
        self.ada.save("/outside", b"")
        self.w.rename("/users/ada/outside", f"{self.top}/brought")
        self.w.rename(f"{self.top}/brought", f"{self.top}/prop")
        self.ada.revoke(f"{self.own}/prop")
        self.w.remove_tree(f"{self.top}/shot")
        self.ada.forget(f"{self.own}/brought")
        self.assertEqual(self.lines(self.top), [
            ("made", "/shot", "ada"), ("saved", "/shot/scene", "ada"), ("saved", "/shot/scene", "ada"),
            ("moved_out", "/brought", "admin"), ("moved_in", "/prop", "admin"), ("revoked", "/prop", "ada"),
            ("removed", "/shot/scene", "admin"), ("removed", "/shot", "admin"),
            ("forgotten", "/brought", "ada")])
        by_job = [(each.path, each.by.node) for each in self.ada.changes(self.own) if each.by.job == job.id]
        self.assertEqual(by_job, [(f"{self.own}/shot/scene", result.node)])
        self.assertEqual(self.lines(f"{self.top}/prop", "--user", "admin"), [("moved_in", "/prop", "admin")])
        self.assertEqual(len(self.lines(f"{self.top}/shot")), 5)
        self.assertEqual(self.lines(self.top, "--since", "0s"), [])
        self.assertEqual(self.lines(self.top, "--since", "400d"), self.lines(self.top))
        self.assertIn("there is no", self.cluster.error("changes", f"{self.top}/never"))

    def test_it_fails_if_the_span_reaches_what_has_expired(self):
        self.cluster.run("retention", self.top, "1s")
        for contents in (b"first", b"second"):
            self.w.save(f"{self.top}/f", contents)
        eventually(lambda: len(self.lines(self.top)) == 1, seconds=120)
        self.assertIn("goes back no further", self.cluster.error("changes", self.top, "--since", "1h"))

    def test_a_move_takes_one_line_and_a_large_directory_many_pages(self):
        for first in (0, 1000):
            self.w.change(self.top, {f"f{number}": b"" for number in range(first, first + 1000)})
        self.w.rename(f"{self.top}/f7", f"{self.top}/new\n")
        lines = self.cluster.text("changes", f"{self.top}/").split("\n")
        self.assertEqual(len(lines), 2001)
        self.assertIn(f"moved      {self.top}/f7 -> {self.top}/new\\x0a by admin on w0", lines[-1])

    def test_it_shows_nothing_that_a_listing_would_refuse(self):
        self.w.mkdir("/private")
        self.w.save("/private/plan", b"")
        self.ada.link(f"{self.own}/box", self.w.restrict("/private", "w"))
        self.assertEqual([each.path for each in self.ada.changes(self.own)], [f"{self.own}/box"])
        said = self.cluster.error("changes", f"{self.own}/box", env=login_of(self.cluster, "ada"))
        self.assertIn("right 'r'", said)
        following = self.ada.changes(self.w.restrict("/private", "r"), follow=True)
        self.w.revoke("/private")
        self.w.save("/private/later", b"")
        self.assertRaises(wick.Error, next, following)

    def test_following_a_mount(self):
        following = self.w.changes(self.top, follow=True)
        mount = self.enterContext(contextlib.closing(Mount(self.cluster, "w0")))
        self.w.mkdir(f"{self.top}/ready")
        words = ["changes", "-f", "--json", "--since", "1h", self.top]
        with self.cluster.start(*words, stdout=subprocess.PIPE) as command:
            try:
                printed = (json.loads(line) for line in command.stdout)
                self.assertEqual(next(printed)["path"], f"{self.top}/ready")
                shell("mkdir -p a/b; cd a/b; echo 1 > tmp; sync tmp; mv tmp f; chmod 600 f; rm f",
                      mount.path / self.top[1:])
                expected = [("made", "/a"), ("made", "/a/b"), ("saved", "/a/b/tmp"),
                            ("moved_out", "/a/b/tmp"), ("moved_in", "/a/b/f"), ("amended", "/a/b/f"),
                            ("removed", "/a/b/f")]
                self.assertEqual([(each["action"], each["path"].removeprefix(self.top))
                                  for _, each in zip(expected, printed)], expected)
            finally:
                command.kill()
        self.assertEqual([(each.action, each.path.removeprefix(self.top))
                          for _, each in zip(range(8), following)], [("made", "/ready"), *expected])

    def test_since_fails_if_a_removed_folders_changes_have_expired(self):
        scratch = f"{self.top}/scratch"
        self.cluster.run("mkdir", "-p", scratch)
        self.cluster.run("put", "-", f"{scratch}/cache", input=b"x")
        self.cluster.run("retention", scratch, "2s")
        self.cluster.run("rm", "-r", scratch)

        def list_changes():
            return self.cluster.run("changes", self.top, "--since", "1h", status=None)

        eventually(lambda: b"cache" not in list_changes().stdout)
        self.assertEqual(list_changes().returncode, 1)
        eventually(lambda: b"has expired" in list_changes().stderr)

    def test_a_move_is_listed_before_what_followed_it(self):
        w = self.w
        inbox, numbers = "/film/in", range(120)
        w.mkdir(inbox, parents=True)
        for number in numbers:
            # Folders this near the top are spread over the groups.
            w.mkdir(outbox := f"/film/out{number % 4}", parents=True)
            w.save(f"{inbox}/frame{number}", b"x")
            w.rename(f"{inbox}/frame{number}", f"{outbox}/frame{number}")
            w.save(f"{inbox}/gone{number}", b"")
        changes = list(w.changes("/film"))
        last = {change.path: place for place, change in enumerate(changes)}
        self.assertEqual([n for n in numbers if last[f"{inbox}/frame{n}"] > last[f"{inbox}/gone{n}"]], [])
        # Other folders' changes are merged by time.
        times = {change.path: change.time_ns for change in changes}
        self.assertEqual([n for n in numbers if times[f"{inbox}/frame{n}"] > times[f"{inbox}/gone{n}"]], [])

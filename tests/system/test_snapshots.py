"""Snapshots, through the command, Python, a mount and a job."""

import contextlib
import errno
import os
import time

from cluster import eventually
from mounts import MountTest, shell

import wick


class Snapshots(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        self.w = self.enterContext(contextlib.closing(wick.connect(dir=str(self.cluster.dir))))
        shell("mkdir -p shot/frames; echo one > shot/frames/1; echo old > scene; ln -s scene latest",
              cwd=self.a)

    def test_a_mount_and_a_job_read_it_after_the_tree_has_gone(self):
        # Both have cached the directory whole, and so know that it has no such name.
        self.assertEqual(sorted(os.listdir(self.b)), ["latest", "scene", "shot"])
        self.assertFalse((self.b / ".snapshots").exists())
        look = ["sh", "-c", "ls; test -d .snapshots/monday && cat .snapshots/monday/shot/frames/1"]
        self.assertEqual(self.w.submit(look, cwd=self.name).wait(60).status, 1)

        made = self.cluster.json("snapshot", "create", self.name, "monday")
        self.assertEqual((made["name"], made["user"], made["scheduled"]), ("monday", "admin", False))
        monday = self.b / ".snapshots" / "monday"
        shell("echo new > scene", cwd=self.a)
        self.assertEqual((monday / "latest").read_text(), "old\n")
        self.assertFalse(os.path.samefile(monday / "shot", self.b / "shot"))
        self.assertFalse(os.path.samefile(monday / "shot/frames/1", self.b / "shot/frames/1"))
        shell("rm -r ./*", cwd=self.a)
        self.cluster.run("forget", "-r", self.name)
        self.assertEqual(os.listdir(self.b), [])
        self.assertEqual(os.listdir(self.b / ".snapshots"), ["monday"])
        self.assertEqual(self.w.submit(look, cwd=self.name).wait(60).stdout, b"one\n")
        self.assertEqual(self.w.submit(["cat", "1"], cwd=f"{self.name}/.snapshots/monday/shot/frames")
                         .wait(60).stdout, b"one\n")
        self.assertEqual(self.w.read(f"{self.name}/.snapshots/monday/scene"), b"old\n")
        for change in (lambda: (monday / "scene").write_text("x"), (monday / "scene").unlink,
                       (monday / "shot/new").mkdir):
            with self.assertRaises(OSError) as refused:
                change()
            self.assertEqual(refused.exception.errno, errno.EROFS)
        with self.assertRaises(OSError) as refused:
            self.b.rmdir()
        self.assertEqual(refused.exception.errno, errno.ENOTEMPTY)
        shell("cp -a .snapshots/monday/. . && diff -r .snapshots/monday .", cwd=self.b)
        self.cluster.run("fsck")

        self.cluster.run("snapshot", "remove", self.name, "monday")
        self.assertFalse((self.b / ".snapshots").exists())
        shell("echo newer > scene", cwd=self.a)
        self.w.create_snapshot(self.name, "monday")
        self.assertEqual((monday / "scene").read_text(), "newer\n")

    def listing(self, folder):
        return shell(r"find . -printf '%p %y %m %l\n' -type f -printf '%p %n %T@\n' -exec grep -H . {} + "
                     "| sort", cwd=folder)

    def spoil(self):
        shell("mv shot old; echo two > old/frames/1; echo new > scene; chmod 600 scene; "
              "rm latest; mkdir latest", cwd=self.a)

    def test_a_rollback_and_its_undoing(self):
        shell("ln shot/frames/1 twin", cwd=self.a)
        before = self.listing(self.b)
        self.w.create_snapshot(self.name, "monday")
        shell("rm twin", cwd=self.a)
        self.spoil()
        after = self.listing(self.b)
        done = self.cluster.json("snapshot", "rollback", self.name, "monday")
        self.assertEqual(self.listing(self.b), before)
        self.assertEqual(self.cluster.json("snapshot", "rollback", self.name, "monday"),
                         {"restored": 0, "undo": None})
        self.assertGreater(self.w.roll_back(self.name, done["undo"]).names, 0)
        self.assertEqual(self.listing(self.b), after)

        archive = self.cluster.run("export", f"{self.name}/.snapshots/monday").stdout
        self.cluster.run("import", "-", f"{self.name}/imported", input=archive)
        self.assertEqual(self.listing(self.b / "imported"), before)
        self.assertFalse(self.w.lookup(f"{self.name}/imported").sealed)

    def test_a_tree_as_it_was_at_a_time(self):
        before = self.listing(self.b)
        then = time.time()
        self.spoil()
        restore = ["restore", "-r", "--at", f"@{then}", self.name]
        after = self.listing(self.b)
        self.assertEqual(sorted(self.cluster.text(*restore, "--dry-run").splitlines()),
                         ["restore ./latest", "restore ./scene", "restore ./shot", "restore ./shot/frames/1"])
        self.assertIsNone(self.w.restore_at(self.name, then, to=f"{self.name}-then").undo)
        self.assertEqual(self.listing(self.b.parent / f"{self.b.name}-then"), before)
        self.assertEqual(self.listing(self.b), after)
        self.assertEqual(self.cluster.json(*restore)["restored"], 4)
        self.assertEqual(self.listing(self.b), before)
        for too_early in ("3 days ago", "72h"):
            self.assertIn("not go back", self.cluster.error("restore", "-r", "--at", too_early, self.name))
        self.cluster.run("restore", "-r", "--at", "$(touch x)", self.name, status=2)

    def test_a_schedule(self):
        self.assertIsNone(self.cluster.json("snapshot", "schedule", self.name))
        self.w.create_snapshot(self.name, "by hand")
        self.cluster.run("snapshot", "schedule", self.name, "--every", "1s", "--keep", "1")
        self.assertEqual(self.w.snapshot_schedule(self.name), (1.0, 1))
        seen = set()

        def has_replaced_one():
            now = {each.name for each in self.w.snapshots(self.name) if each.scheduled}
            seen.update(now)
            return len(now) == 1 < len(seen)

        eventually(has_replaced_one)
        self.w.schedule_snapshots(self.name, None)
        self.assertEqual(self.cluster.json("snapshot", "list", self.name)[0]["name"], "by hand")
        self.cluster.run("snapshot", "schedule", self.name, "--every", "1h", status=2)

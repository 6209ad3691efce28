"""Snapshots, through the command, Python, a mount and a job."""

import contextlib
import errno
import os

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

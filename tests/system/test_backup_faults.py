"""Backups that are killed, damaged, short of room or made beside failures, and how much they write."""

import contextlib
import os
import signal
import subprocess
import threading
import time
import unittest
from unittest import mock

from cluster import SANITIZED, ClusterTest, eventually
from studio import connect

import wick

MEGABYTE = 1 << 20
# A sanitized command needs four times as long for the same work.
STEP = 0.012 if SANITIZED else 0.003

FULL_DISK = r"""
mkdir disk
mount -t tmpfs -o size=50M tmpfs disk
wick backup create disk 2>&1 && exit 1
wick backup list disk
ls disk/incoming
mount -o remount,size=200M disk
wick backup create disk > /dev/null
mount -o remount,ro disk
wick backup restore disk --only /show --to /again > /dev/null
"""


def size_of(folder):
    return sum(file.stat().st_size for file in folder.rglob("*") if file.is_file())


def packs_in(folder):
    return sorted(folder.glob("packs/*/*[0-9]"))


def contents(w, top):
    return {each.name: contents(w, each.capability) if each.kind == "directory" else w.read(each.capability)
            for each in w.list(top)}


class BackupFaults(ClusterTest):
    shape = None

    def setUp(self):
        self.cluster = self.new_cluster().up()
        self.w = self.enterContext(connect(self.cluster))
        self.enterContext(mock.patch.dict(os.environ, PATH=self.cluster.env["PATH"]))
        self.folder = self.cluster.scratch / "backups"

    def fill(self, folders, files, large):
        for folder in range(folders):
            self.w.mkdir(f"/show/{folder}", parents=True)
            self.w.change(f"/show/{folder}", {f"f{number}": os.urandom(4096) for number in range(files)})
        self.w.save("/show/large", os.urandom(large))

    def create(self):
        return self.cluster.json("backup", "create", self.folder)

    @contextlib.contextmanager
    def stopped_when(self, cluster, is_due, *words):
        """Runs the command a little at a time, so that it cannot finish unseen. It is killed afterwards."""
        with cluster.start(*words, stdout=subprocess.DEVNULL) as process:
            def step():
                process.send_signal(signal.SIGCONT)
                time.sleep(STEP)
                process.send_signal(signal.SIGSTOP)
                self.assertIsNone(process.poll())
                return is_due()
            try:
                eventually(step, seconds=240)
                yield process
            finally:
                process.kill()

    def stopped_halfway(self):
        return self.stopped_when(self.cluster, lambda: packs_in(self.folder), "backup", "create", self.folder)

    def test_a_small_change_writes_little_and_pruning_gives_the_old_back(self):
        self.fill(10, 200, 50 * MEGABYTE)
        first, old = self.create(), contents(self.w, "/show")
        self.assertLess(self.create()["written"], 1000)
        large = bytearray(old["large"])
        large[20 * MEGABYTE:20 * MEGABYTE + 100] = bytes(100)
        self.w.save("/show/large", bytes(large))
        for folder in range(10):
            self.w.change(f"/show/{folder}", {f"f{number}": os.urandom(4096) for number in (7, 130)})
        self.w.rename("/show/3", "/show/moved")
        before = size_of(self.folder)
        self.create()
        self.assertLess(size_of(self.folder) - before, before / 100)
        wick.restore_backup(self.folder, "/show", "/first", name=first["name"], dir=self.cluster.dir)
        self.assertEqual(contents(self.w, "/first"), old)

        self.w.remove_tree("/first")
        self.w.unlink("/show/large")
        last = self.create()
        self.cluster.run("backup", "prune", self.folder, "--keep", "1", input=b"no\n", status=1)
        self.assertEqual(len(wick.list_backups(self.folder)), 4)
        self.assertEqual(len(wick.prune_backups(self.folder, 1)["removed"]), 3)
        self.assertLess(size_of(self.folder), 1.2 * last["bytes"])
        self.assertEqual([each["name"] for each in wick.verify_backups(self.folder)], [last["name"]])
        wick.restore_backup(self.folder, "/show", "/last", dir=self.cluster.dir)
        self.assertEqual(contents(self.w, "/last"), contents(self.w, "/show"))

    def test_damage_to_any_file_is_refused_before_anything_changes(self):
        self.fill(2, 50, MEGABYTE)
        self.create()
        new = self.new_cluster().up()

        def flip(place):
            return lambda data: data[:place(data)] + bytes([data[place(data)] ^ 1]) + data[place(data) + 1:]
        harms = [flip(lambda _: 3), flip(lambda data: len(data) // 2), flip(lambda data: len(data) - 1),
                 lambda data: data[:-1], lambda _: b"", None]
        for file in [self.folder / "format", *self.folder.glob("backups/*"), *packs_in(self.folder)]:
            sound = file.read_bytes()
            for number, harm in enumerate(harms):
                with self.subTest(file=file.name, harm=number):
                    file.write_bytes(harm(sound)) if harm else file.unlink()
                    for verb in ("restore", "verify"):
                        said = new.run("backup", verb, self.folder, status=1).stderr
                        self.assertRegex(said, rb"lacks .*/|damaged|missing|no finished backup")
                    self.assertEqual(new.text("ls", "/"), "")
            file.write_bytes(sound)
        new.run("backup", "verify", self.folder)
        (self.folder / "format").write_text("Wick backup, format 2\n")
        self.assertIn("later release", new.error("backup", "verify", self.folder))

    def test_the_rest_is_salvaged_and_the_next_backup_mends_the_damage(self):
        self.fill(2, 50, MEGABYTE)
        self.create()
        expected = contents(self.w, "/show")
        for pack in packs_in(self.folder):
            pack.write_bytes(pack.read_bytes().replace(expected["1"]["f7"], bytes(4096)))
        self.assertIn(b"lacks /show/1/f7", self.cluster.run("backup", "verify", self.folder, status=1).stderr)
        self.assertRaisesRegex(wick.Error, "nothing has been removed", wick.prune_backups, self.folder, 1)
        restore = ["backup", "restore", self.folder, "--only"]
        self.cluster.run(*restore, "/show/0", "--to", "/unharmed")
        said = self.cluster.run(*restore, "/show", "--to", "/rest", "--salvage", status=1).stderr
        self.assertIn(b"/show/1/f7 cannot be restored", said)
        del expected["1"]["f7"]
        self.assertEqual(contents(self.w, "/rest"), expected)
        self.create()
        self.cluster.run("backup", "prune", self.folder, "--keep", "2")
        self.assertEqual(self.cluster.run("backup", "verify", self.folder).stderr, b"")

    def test_a_killed_backup_goes_on_and_keeps_others_out_meanwhile(self):
        self.fill(2, 50, 200 * MEGABYTE)
        with self.stopped_halfway():
            for words in (["create"], ["prune", "--keep", "1"]):
                self.assertIn("another `wick backup`", self.cluster.error("backup", *words, self.folder))
        self.assertIn("no finished backup", self.cluster.error("backup", "verify", self.folder))
        self.assertLess(self.create()["written"], 180 * MEGABYTE)
        self.assertLess(size_of(self.folder), 201 * MEGABYTE)
        self.cluster.run("backup", "verify", self.folder)

    def test_a_restore_that_is_killed_again_and_again_goes_on(self):
        self.fill(12, 100, MEGABYTE)
        self.cluster.run("user", "add", "ada")
        self.w.seal("/show", "/users/ada/sealed")
        self.create()
        new = self.new_cluster().up()
        w = self.enterContext(connect(new))

        def count(top):
            with contextlib.suppress(wick.Error):
                return sum(w.info(each.capability).size for each in w.list(top) if each.name != "large")
            return 0

        for least in (1, 500, 1300, 2000):
            def is_due():
                return count("/show") + count("/users/ada/sealed") >= least
            # A run that is killed as it starts may get its reservation later, and so refuse the next.
            if is_due():
                continue
            with self.stopped_when(new, is_due, "backup", "restore", self.folder):
                self.assertFalse((new.dir / "logins").exists())
            self.assertIn("still being restored", new.error("backup", "create", "early"))
        new.run("backup", "restore", self.folder)
        self.assertEqual(contents(w, "/"), contents(self.w, "/"))
        self.assertEqual([entry.name for entry in w.list("/")], ["show", "users"])
        objects = [[str(entry.capability).split(":")[1] for folder in range(12)
                    for entry in w.list(f"{top}/{folder}")] for top in ("/show", "/users/ada/sealed")]
        self.assertEqual(*objects)

    def test_a_restore_whose_first_names_were_cleared_away_begins_again(self):
        self.w.mkdir("/frames")
        self.w.change("/frames", {str(number): b"pixels" for number in range(600)})
        self.create()
        self.w.remove_tree("/frames")
        self.w.mkdir("/frames")
        self.cluster.run("fault", "net", "--delay", "10ms")
        words = ("backup", "restore", self.folder, "--only", "/frames")
        with self.cluster.start(*words, stdout=subprocess.DEVNULL) as first:
            eventually(lambda: list(self.w.list("/frames")), 120, "the first names")
            first.kill()
        self.cluster.run("fault", "net", "--delay", "0ms")
        self.w.rename("/frames", "/cleared")
        self.cluster.run(*words)
        self.assertEqual(len(list(self.w.list("/frames"))), 600)

    def test_it_is_one_instant_while_files_move_and_a_leader_dies(self):
        self.fill(6, 20, 150 * MEGABYTE)
        self.w.save("/show/0/hero0", b"hero")
        eventually(lambda: self.cluster.full_status()["files_short_of_copies"] == 0)
        is_over, moves = threading.Event(), [0]

        def keep_moving():
            while not is_over.is_set():
                self.w.rename(*(f"/show/{step % 6}/hero{step}" for step in (moves[0], moves[0] + 1)))
                moves[0] += 1

        (mover := threading.Thread(target=keep_moving)).start()
        try:
            with self.stopped_halfway() as run:
                self.cluster.run("fault", "kill", self.cluster.leader("names-0"))
                latest = moves[0] + 1
                eventually(lambda: moves[0] > latest + 6)
                run.send_signal(signal.SIGCONT)
                self.assertEqual(run.wait(180), 0)
        finally:
            is_over.set()
            mover.join()
        wick.restore_backup(self.folder, "/show", "/then", dir=self.cluster.dir)
        (hero,) = (entry.name for folder in range(6) for entry in self.w.list(f"/then/{folder}")
                   if "hero" in entry.name)
        self.assertLessEqual(int(hero.removeprefix("hero")), latest)
        self.assertEqual(self.w.read("/then/large"), self.w.read("/show/large"))

    @unittest.skipUnless(os.geteuid() == 0, "it mounts a small disk")
    def test_a_full_disk_stops_it_and_a_read_only_one_restores(self):
        self.fill(1, 10, 100 * MEGABYTE)
        done = subprocess.run(["unshare", "--mount", "bash", "-ec", FULL_DISK], cwd=self.cluster.scratch,
                              env=self.cluster.env, capture_output=True, text=True, timeout=240)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertRegex(done.stdout, r"\Awick: .*No space left on device; no backup has been added.*\n\Z")
        self.assertEqual(contents(self.w, "/again"), contents(self.w, "/show"))

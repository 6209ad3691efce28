"""Snapshots, through the command, Python, a mount and a job."""

import contextlib
import errno
import os
import signal
import sqlite3
import subprocess
import time

from cluster import eventually, known_bug, slow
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

    def test_the_top_gets_its_mode_back(self):
        self.a.chmod(0o750)
        self.w.create_snapshot(self.w.lookup(self.name).capability, "monday")
        then = time.time()
        for go_back in (lambda: self.w.roll_back(self.name, "monday"),
                        lambda: self.w.restore_at(self.name, then)):
            self.a.chmod(0o777)
            go_back()
            self.assertEqual(self.b.stat().st_mode & 0o777, 0o750)

    def test_the_writers_mount_shows_a_folders_old_time_again(self):
        os.utime(self.a / "shot", (1e9, 1e9))
        self.w.create_snapshot(self.name, "monday")
        shell("cp scene shot/new", cwd=self.a)
        self.w.roll_back(self.name, "monday")
        eventually(lambda: (self.a / "shot").stat().st_mtime == 1e9)

    def test_a_jobs_hard_links_stay_one_file(self):
        job = self.w.submit(["sh", "-c", "echo x > one; ln one two"], cwd=self.name)
        self.assertEqual(job.wait(60).status, 0)
        self.w.create_snapshot(self.name, "monday")
        shell("rm one two", cwd=self.a)
        self.w.roll_back(self.name, "monday")
        self.assertTrue(os.path.samefile(self.b / "one", self.b / "two"))
        archive = self.cluster.run("export", f"{self.name}/.snapshots/monday").stdout
        self.cluster.run("import", "-", f"{self.name}/imported", input=archive)
        self.assertTrue(os.path.samefile(self.b / "imported/one", self.b / "imported/two"))

    def test_an_export_names_the_links_that_it_may_not_have(self):
        user = {"WICK_LOGIN": self.cluster.text("user", "add", "ann")}
        self.cluster.run("mkdir", "-p", "/film/library", env=user)
        self.cluster.run("ln", "/film/library", "/film/textures", env=user)
        self.cluster.run("snapshot", "create", "/users/ann/film", "nightly")
        said = self.cluster.run("export", "/film/.snapshots/nightly", env=user, status=1).stderr
        self.assertIn(b"textures is a link", said)

    def test_its_link_to_a_sealed_tree_outlasts_the_removal_of_that(self):
        self.cluster.run("seal", f"{self.name}/shot", f"{self.name}/v1")
        self.cluster.run("ln", f"{self.name}/v1", f"{self.name}/asset")
        self.w.create_snapshot(self.name, "monday")
        self.assertIn("frames", os.listdir(self.b / ".snapshots/monday/asset"))
        self.cluster.run("rm", "-r", f"{self.name}/v1")
        self.cluster.run("forget", "-r", self.name)
        frame = ".snapshots/monday/asset/frames/1"
        self.assertEqual(self.cluster.text("cat", f"{self.name}/{frame}"), "one")
        self.assertEqual((self.b / frame).read_text(), "one\n")
        shell("diff -r asset v1", cwd=self.b / ".snapshots/monday")
        self.assertEqual(self.w.submit(["cat", frame], cwd=self.name).wait(60).stdout, b"one\n")

    def test_its_export_and_seal_have_links_to_folders_that_have_been_removed(self):
        self.cluster.run("seal", f"{self.name}/shot", f"{self.name}/v1")
        for folder in ("v1", "shot"):
            self.cluster.run("ln", f"{self.name}/{folder}", f"{self.name}/link-to-{folder}")
        self.w.create_snapshot(self.name, "monday")
        monday = f"{self.name}/.snapshots/monday"
        before = self.cluster.run("export", monday).stdout
        for folder in ("v1", "shot"):
            self.cluster.run("rm", "-r", f"{self.name}/{folder}")
        self.assertEqual(self.cluster.run("export", monday).stdout, before)
        self.cluster.run("seal", monday, f"{self.name}/copy")
        for folder in ("v1", "shot"):
            self.assertEqual(self.cluster.text("cat", f"{self.name}/copy/link-to-{folder}/frames/1"), "one")

    def test_it_has_a_file_that_a_task_is_moving(self):
        job = self.w.submit(["sh", "-c", "mv scene final; sleep 600"], cwd=self.name, outputs=["final"])
        self.addCleanup(job.kill)
        eventually(lambda: not (self.b / "scene").exists())
        self.w.create_snapshot(self.name, "monday")
        self.assertEqual(sorted(os.listdir(self.b / ".snapshots/monday")), ["latest", "scene", "shot"])

    @known_bug("a snapshot shows a file that a task is moving only if its old name is free")
    def test_it_has_a_file_that_a_task_is_moving_though_its_name_is_in_use_again(self):
        script = "mv scene final; echo new > scene; sleep 600"
        self.addCleanup(self.w.submit(["sh", "-c", script], cwd=self.name, outputs=["final"]).kill)
        eventually(lambda: self.cluster.run("cat", f"{self.name}/scene", status=None).stdout == b"new\n")
        self.w.create_snapshot(self.name, "monday")
        self.assertIn("old\n", shell("cat .snapshots/monday/[fs][ic]*; echo end", cwd=self.b))

    @known_bug("a snapshot knows who removed a link only if that was the link's first change")
    def test_a_link_that_the_founder_has_removed_stays_away_though_it_was_renamed(self):
        user = {"WICK_LOGIN": self.cluster.text("user", "add", "bea")}
        self.cluster.run("ln", self.name, "/users/bea/link")
        self.cluster.run("snapshot", "create", "/", "mine", env=user)
        self.cluster.run("mv", "/link", "/renamed", env=user)
        self.cluster.run("rm", "/users/bea/renamed")
        self.cluster.run("forget", "/renamed", env=user)
        self.cluster.run("snapshot", "rollback", "/", "mine", env=user, status=1)

    @slow
    @known_bug("only the command renews the snapshot that an export borrows")
    def test_an_export_outlasts_a_pause(self):
        self.w.save(f"{self.name}/large", os.urandom(16 << 20))
        with self.cluster.start("export", self.name, stdout=subprocess.PIPE) as export:
            export.stdout.read(1)
            export.send_signal(signal.SIGSTOP)
            time.sleep(180)
            export.send_signal(signal.SIGCONT)
            export.stdout.read()
        self.assertEqual(export.returncode, 0)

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

    def test_a_time_is_read_as_it_was_meant_or_refused(self):
        for unclear in ("1w", "10M", "2 y", "1w2d", "10"):
            self.cluster.run("restore", "-r", "--at", unclear, "--dry-run", self.name, status=2)
        for long_ago in ("72h ", "72h ago"):
            self.assertIn("not go back", self.cluster.error("restore", "-r", "--at", long_ago, self.name))

    def test_a_mount_that_is_inside_it_reads_nothing_after_its_removal(self):
        self.w.create_snapshot(self.name, "monday")
        shell("ls -R .snapshots/monday; cat .snapshots/monday/shot/frames/1", cwd=self.b)
        inside = os.open(self.b / ".snapshots/monday", os.O_RDONLY)
        self.addCleanup(os.close, inside)
        self.w.remove_snapshot(self.name, "monday")
        for path in ["scene"] + 4 * ["shot/frames/1"]:
            with self.assertRaises(OSError):
                os.close(os.open(path, os.O_RDONLY, dir_fd=inside))
        with self.assertRaises(OSError):
            os.listdir(inside)

    def grow(self, log):
        log.write("line\n")
        log.flush()
        os.fsync(log.fileno())

    def test_it_lacks_a_file_that_a_mount_has_made_since(self):
        before, then = self.listing(self.b), time.time()
        (self.a / "later").write_text("new")
        with open(self.a / "log", "a") as log:
            self.grow(log)
            self.grow(log)
        self.cluster.run("restore", "-r", "--at", f"@{then}", self.name)
        self.assertEqual(self.listing(self.b), before)

    def test_it_leaves_a_log_that_has_grown_since_and_says_so(self):
        with open(self.a / "log", "a") as log:
            self.grow(log)
            then = time.time()
            self.grow(log)
            self.grow(log)
        (self.a / "log").chmod(0o600)
        said = self.cluster.run("restore", "-r", "--at", f"@{then}", self.name, status=1).stderr
        self.assertIn(b"log that has grown", said)
        self.assertEqual((self.b / "log").read_text(), "line\n" * 3)

    def rewind_database(self, is_open):
        """Restores a database in WAL mode to a time when it had one row, and gives what the command did."""
        with contextlib.closing(sqlite3.connect(self.a / "assets.db", isolation_level=None)) as database:
            database.executescript("pragma journal_mode = wal; create table t(x); insert into t values (1)")
            then = time.time()
            for _ in range(3):
                database.execute("insert into t values (2)")
            if not is_open:
                database.close()
            return self.cluster.run("restore", "-r", "--at", f"@{then}", self.name, status=None)

    def test_it_fails_and_names_the_journal_of_an_open_database(self):
        done = self.rewind_database(is_open=True)
        self.assertEqual(done.returncode, 1)
        self.assertRegex(done.stderr, b"assets.db-wal.*log that has grown")

    def test_it_fails_and_names_a_journal_that_has_gone_since(self):
        done = self.rewind_database(is_open=False)
        self.assertEqual(done.returncode, 1)
        self.assertRegex(done.stderr, b"assets.db-wal.*log that has grown")

    @known_bug("the history lacks the earlier sizes of a growing file")
    def test_a_database_goes_back_with_its_growing_journal(self):
        self.rewind_database(is_open=False)
        with contextlib.closing(sqlite3.connect(self.b / "assets.db")) as database:
            tables = database.execute("select name from sqlite_master").fetchall()
            rows = database.execute("select x from t").fetchall() if tables else []
        self.assertEqual(rows, [(1,)])

    def test_a_growing_file_leaves_no_prefixes_to_fill_a_quota(self):
        for name in ("cache", "cache-wal"):
            with open(self.a / name, "w+") as cache:
                for _ in range(5):
                    self.grow(cache)
            self.assertEqual([past for past in self.w.history(f"{self.name}/{name}") if past.size > 0], [])

    def removed_from_show(self, show):
        """Gives a folder that was reserved, below one that has been removed, and an artist's login."""
        published = f"/shows/{show}/assets/published"
        artist = {"WICK_LOGIN": self.cluster.text("user", "add", f"{show}-artist")}
        self.cluster.run("show", "create", show)
        self.cluster.run("show", "grant", show, f"{show}-artist", "--role", "artist")
        self.cluster.run("mkdir", "-p", f"{published}/hero")
        self.cluster.run("put", "-", f"{published}/hero/f", input=b"final")
        self.cluster.run("show", "reserve", published)
        self.cluster.run("snapshot", "create", f"/shows/{show}", "before")
        self.cluster.run("rm", "-r", f"/shows/{show}/assets")
        return published, artist

    def test_a_reserved_folder_is_still_so_when_it_comes_back(self):
        for show, bring_back in (("moth", ("restore", "-r", "/shows/moth/assets")),
                                 ("wasp", ("snapshot", "rollback", "/shows/wasp", "before"))):
            published, artist = self.removed_from_show(show)
            self.cluster.run(*bring_back)
            for name in ("new", "hero/f"):
                self.cluster.error("put", "-", f"{published}/{name}", env=artist)
            self.cluster.error("mv", f"/shows/{show}/assets", f"/shows/{show}/aside", env=artist)
            self.cluster.run("put", "-", f"/shows/{show}/assets/draft", env=artist)
            self.assertEqual(self.cluster.text("cat", f"{published}/hero/f", env=artist), "final")

    def test_so_is_one_that_has_left_the_history(self):
        published, artist = self.removed_from_show("flea")
        self.cluster.run("forget", "-r", "/shows/flea")
        self.cluster.run("snapshot", "rollback", "/shows/flea", "before")
        self.cluster.error("put", "-", f"{published}/new", env=artist)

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

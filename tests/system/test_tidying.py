"""`wick restore -r` undoes an accident, and not what programs have removed of their own."""

import contextlib
import os
import sqlite3
import subprocess
import sys
import warnings

from mounts import MountTest, shell

import wick

GIT = "git -c user.name=a -c user.email=a@example.com -c gc.auto=0"
COMMITS = """/usr/bin/python3 -c '
import sqlite3
database = sqlite3.connect("shot/db", isolation_level=None)
database.execute("pragma synchronous = %s")
database.execute("create table if not exists approved(frame)")
for frame in range(3):
    database.execute("insert into approved values(?)", [frame])'
"""
LAST_USER = """import sqlite3, sys
database = sqlite3.connect("shot/db", isolation_level=None)
print(database.execute("insert into approved values(1)").rowcount)
sys.stdin.read()
database.execute("insert into approved values(2)")
database.close()
"""


class Tidying(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        shell("mkdir shot; echo pixels > shot/frame", self.a)

    def restore(self, *flags, status=0):
        return self.cluster.run("restore", "-r", *flags, f"{self.name}/shot", status=status).stderr.decode()

    def names(self):
        return sorted(os.listdir(self.b / "shot"))

    def rows(self):
        with contextlib.closing(sqlite3.connect(self.b / "shot/db")) as database:
            self.assertEqual(database.execute("pragma integrity_check").fetchall(), [("ok",)])
            return len(database.execute("select * from approved").fetchall())

    def test_commits_before_and_after_the_removal_stay(self):
        rows = 0
        for commit in (lambda script: shell(script, self.a), self.job):
            for synchronous in ("full", "off"):
                commit(COMMITS % synchronous)
                shell("rm shot/frame", self.b)
                commit(COMMITS % synchronous)
                self.assertIn("db-journal: the program that made it removed", self.restore("--within", "1h"))
                self.assertEqual((self.names(), self.rows()), (["db", "frame"], rows := rows + 6))

    def test_a_removed_database_comes_back_with_its_last_commit(self):
        shell(COMMITS % "full", self.a)
        shell("rm -r shot", self.b)
        self.restore()
        self.assertEqual((self.names(), self.rows()), (["db", "frame"], 3))

    def test_a_write_ahead_log_that_its_last_user_removed_does_no_harm(self):
        first = sqlite3.connect(self.a / "shot/db", isolation_level=None)
        first.executescript("pragma journal_mode = wal; create table approved(frame)")
        with subprocess.Popen([sys.executable, "-uc", LAST_USER], cwd=self.a, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as second:
            second.stdout.readline()
            first.close()
        shell("rm shot/frame", self.b)
        self.restore()
        self.assertEqual(self.rows(), 2)

    def half_a_commit(self):
        """The change outgrows the cache, so some of it is in the database, for the journal to undo."""
        shell(COMMITS % "full", self.a)
        database = sqlite3.connect(self.a / "shot/db", isolation_level=None)
        self.addCleanup(database.close)
        database.executescript("pragma cache_size = 2; begin")
        database.executemany("insert into approved values(?)", [["x" * 1000]] * 200)
        return database

    def test_a_journal_that_was_removed_during_a_commit_comes_back(self):
        database = self.half_a_commit()
        shell("sync shot/db; rm -r shot", self.a)
        with contextlib.suppress(sqlite3.Error):
            database.close()
        self.restore()
        self.assertEqual(self.names(), ["db", "db-journal", "frame"])
        self.assertEqual(self.rows(), 3)

    def test_a_commit_that_goes_on_through_the_removal_and_the_restore_stays(self):
        database = self.half_a_commit()
        shell("rm shot/frame", self.b)
        self.restore()
        database.execute("commit")
        self.assertIn("nothing was restored", self.restore(status=1))
        self.assertEqual((self.names(), self.rows()), (["db", "frame"], 203))

    def test_an_old_journal_that_another_removed_stays_away_after_later_commits(self):
        self.half_a_commit().execute("rollback")
        shell("echo stale > shot/db-journal; rm shot/db-journal shot/frame", self.a)
        shell(COMMITS % "full", self.a)
        self.assertRegex(self.restore(), r"db-journal: .*, and v\d+, which another removed")
        self.assertEqual((self.names(), self.rows()), (["db", "frame"], 6))

    def test_git_goes_on_after_a_restore(self):
        commit = f"cd shot; echo more >> notes; {GIT} add -A; {GIT} commit -qm more; {GIT} status -s"
        shell("git init -q shot", self.a)
        for number, run in enumerate((lambda script: shell(script, self.a), self.job)):
            run(commit)
            # The hook runs while git holds the lock of the index.
            hook = self.a / "shot/.git/hooks/pre-commit"
            hook.write_text("#!/bin/sh\ntest -e .git/index.lock && rm frame\n")
            hook.chmod(0o755)
            run(f"cd shot; echo during >> notes; {GIT} commit -qam during; cd .git/hooks; mv pre-commit used")
            run(f"cd shot; echo after >> notes; {GIT} commit -qm after notes")
            self.restore()
            shell("rm -r shot", self.b)
            self.restore()
            found = shell("find shot -name '*.lock' -o -name 'tmp_*'; cat shot/frame", self.b)
            self.assertEqual(found.split(), ["pixels"])
            shell(commit + "; git fsck --strict", self.b)
            self.assertEqual(int(shell("git -C shot rev-list --count HEAD", self.a)), 4 * (number + 1))

    def test_every_way_of_removing_an_own_name_counts(self):
        program = """import os, threading
os.chdir("shot")
for name in ("closed", "synced", "open", "linked", "renamed", "threaded", "kept"):
    file = open(name, "w")
    print(name, file=file, flush=True)
    if name in ("synced", "open"):
        os.fsync(file.fileno())
    if name != "open":
        file.close()
    else:
        held = file
os.link("linked", "second")
os.unlink("linked")
os.rename("renamed", "other")
os.mkdir("folder")
os.symlink("x", "symlink")
os.fsync(os.open(".", os.O_RDONLY))
for name in ("closed", "synced", "open", "other", "symlink", "frame"):
    os.unlink(name)
os.rmdir("folder")
open("brief", "w").write("x")
os.unlink("brief")
threading.Thread(target=os.unlink, args=["threaded"]).start()
"""
        (self.a / "program.py").write_text(program)
        for run in (lambda script: shell(script, self.a), self.job):
            run("/usr/bin/python3 program.py; rm shot/kept")
            self.restore()
            self.assertEqual(self.names(), ["frame", "kept", "second"])
            shell("mv shot old$RANDOM$RANDOM; mkdir shot; echo pixels > shot/frame", self.a)

    def test_a_file_that_another_has_put_at_the_name_is_not_its_own(self):
        (self.a / "shot/scene").write_text("mine")
        shell("rm shot/scene; echo theirs > shot/scene", self.b)
        (self.a / "shot/scene").unlink()
        (self.a / "shot/frame").rename(self.a / "shot/moved")
        (self.a / "shot/moved").unlink()
        self.restore()
        self.assertEqual(shell("cat shot/scene shot/moved", self.b).split(), ["theirs", "pixels"])

    def test_what_was_tidied_comes_back_when_it_is_asked_for(self):
        for name in ("one", "two", "three"):
            (self.a / "shot" / name).write_text(name)
            (self.a / "shot" / name).unlink()
        self.assertIn("--tidied", self.restore(status=1))
        self.assertTrue(self.cluster.json("history", f"{self.name}/shot/one")[-1]["tidied"])
        self.cluster.run("restore", "-r", f"{self.name}/shot/one")
        self.cluster.run("restore", f"{self.name}/shot/two")
        with contextlib.closing(wick.connect(dir=str(self.cluster.dir))) as w:
            with self.assertWarnsRegex(UserWarning, "three: the program"):
                self.assertEqual(w.restore_tree(self.name), 0)
            with warnings.catch_warnings(action="error"):
                self.assertEqual(w.restore_tree(self.name, tidied=True), 1)
        self.assertEqual(self.names(), ["frame", "one", "three", "two"])

    def test_an_overwritten_sequence_is_listed_and_comes_back_when_asked(self):
        shell("cd shot; for n in 1 2 3 4; do echo good$n > $n.exr; done", self.a)
        shell("""cd shot; echo bad > 1.exr; echo worse > 1.exr; rm 2.exr; echo bad > 2.exr
                 echo bad > new; mv new 3.exr; mv 4.exr 4.old; echo bad > 4.exr""", self.b)
        said = self.restore("--within", "1h", status=1)
        for words in ("1.exr: it was overwritten", "2.exr: the name is in use", "3.exr: ", "4.exr: ",
                      "--overwritten", "nothing was restored"):
            self.assertIn(words, said)
        self.restore("--overwritten", status=2)
        self.restore("--within", "1h", "--overwritten")
        self.assertEqual(shell("cat shot/?.exr", self.a).split(), ["good1", "good2", "good3", "good4"])
        self.restore("--within", "1h", "--overwritten", status=1)

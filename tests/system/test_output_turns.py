"""Declared outputs whose task passes the turn on by a stamp or an outside lock, or meets a stale lock."""

import subprocess

from cluster import known_bug
from mounts import shell
from test_output_races import RaceTest

END = "touch go; until [ -e ended ]; do sleep 0.05; done"


class OutputTurns(RaceTest):
    def update_across_the_end(self, update):
        """Whether the update fails, and the output's text, if the task ends in the middle of it."""
        shell("rm -f ./*; printf old > list", self.a)
        task = self.start_task("printf new > list; touch stamp", "list")
        with subprocess.Popen(["sh", "-ec", update], cwd=self.a, stdout=subprocess.DEVNULL) as updater:
            status = task.wait()
            (self.b / "ended").touch()
        self.assertEqual(status, 0)
        return updater.returncode != 0, (self.b / "list").read_text()

    def test_a_script_that_has_searched_the_old_version_may_replace_the_tasks(self):
        found = self.update_across_the_end(f"grep -r old .; {END}; printf theirs > list")
        self.assertEqual(found, (False, "theirs"))

    @known_bug("an update from an output's old version cannot be told from a search and an overwrite")
    def test_whoever_has_read_the_old_version_cannot_undo_the_tasks(self):
        _, text = self.update_across_the_end(f"t=$(cat list); {END}; printf $t- > list")
        self.assertIn("new", text)

    @known_bug("finding an output missing cannot be told from waiting for it")
    def test_whoever_has_found_it_missing_cannot_undo_the_tasks(self):
        task = self.start_task("printf new > list; touch stamp", "list")
        text = shell("cat list || :; touch go", self.a)
        self.assertEqual(task.wait(), 0)
        shell("printf %s- $1 > list || :", self.a, text)
        self.assertIn("new", (self.b / "list").read_text())

    @known_bug("a stream's idle fstat of a log cannot be told from one that takes the size for an offset")
    def test_the_size_of_a_log_under_a_lock_file_is_the_offset_of_its_next_line(self):
        (self.a / "list").write_text("old ")
        size = """python3 -Ic 'import os; os.write(3, b"%d" % os.fstat(3).st_size)' 3>> list"""
        task = self.start_task(f"mkdir turn; {size}; rmdir turn", "list")
        shell("mkdir turn; printf 'theirs ' >> list; rmdir turn; touch go", self.a)
        self.assertNotEqual((task.wait(), (self.b / "list").read_text()), (0, "old theirs 4"))

    def test_a_stale_lock_file_fails_the_task_and_keeps_its_bytes(self):
        (self.a / "list").write_text("old")
        task = self.start_task("mkdir turn; printf new > list; rmdir turn", "list")
        shell("mkdir turn; cat list; touch go", self.a)
        self.assertEqual((task.wait(300), (self.b / "list").read_text()), (125, "old"))
        self.assertIn("unfinished", self.cluster.text("history", f"{self.name}/list"))

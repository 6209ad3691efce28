"""Declared outputs whose task passes the turn on by a stamp or an outside lock, or meets a stale lock."""

import subprocess

from cluster import known_bug
from mounts import Mount, MountTest, shell
from test_output_races import RaceTest

END = "touch go; until [ -e ended ]; do sleep 0.05; done"


class OutputTurns(RaceTest):
    @classmethod
    def setUpClass(cls):
        super(MountTest, cls).setUpClass()
        cls.cluster.configure(jobs_may_use_network=True)
        cls.mounts = [Mount(cls.cluster, node) for node in ("w0", "w1")]
        for mount in cls.mounts:
            cls.addClassCleanup(mount.close)

    def update_across_the_end(self, script, update, *flags, in_job=False):
        """The updater's status and the output's text, if the task ends in the middle of the update."""
        shell("rm -f ./*; printf old > list", self.a)
        task = self.start_task(script, "list", *flags)
        if in_job:
            updater = self.cluster.start("run", "--cwd", self.name, "--", "sh", "-ec", update,
                                         stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        else:
            updater = subprocess.Popen(["sh", "-ec", update], cwd=self.a, stderr=subprocess.DEVNULL)
        with updater:
            status = task.wait()
            (self.b / "ended").touch()
        self.assertEqual(status, 0)
        return updater.returncode != 0, (self.b / "list").read_text()

    def test_whoever_has_read_the_old_version_cannot_undo_the_tasks(self):
        for script, text in (("printf new > list", "new"), ("printf + >> list", "old+")):
            for save in ("printf $t- > list", "printf $t- > t; mv t list"):
                for in_job in (False, True):
                    with self.subTest(script=script, save=save, in_job=in_job):
                        found = self.update_across_the_end(f"{script}; touch stamp",
                                                           f"t=$(cat list | cat); {END}; {save}",
                                                           in_job=in_job)
                        self.assertEqual(found, (True, text))

    def test_nor_by_removing_it(self):
        for last in ("rm list", "rm list || :; printf $t- > list"):
            found = self.update_across_the_end("printf new > list; touch stamp",
                                               f"t=$(cat list); {END}; {last}")
            self.assertEqual(found, (True, "new"), last)

    def test_however_it_has_got_the_bytes(self):
        program = "import os, sys; t = open('list').read(); os.system(sys.argv[1]); open('list', 'w')"
        for update in (f"read t < list || :; {END}; printf $t- > list", f"sort list > t; {END}; mv t list",
                       f"t=$(cat list); {END}; echo $t | tee list", f'python3 -Ic "{program}" "{END}"'):
            found = self.update_across_the_end("printf new > list; touch stamp", update)
            self.assertEqual(found, (True, "new"), update)

    def test_nor_if_the_turn_has_passed_over_the_network(self):
        found = self.update_across_the_end("printf new > list", f"t=$(cat list); {END}; printf $t- > list",
                                           "--network")
        self.assertEqual(found, (True, "new"))

    def test_nor_with_a_file_that_it_opened_before_the_end(self):
        update = f"t=$(cat list); {{ head -c 1M /dev/zero; {END}; }} | dd of=list"
        self.assertEqual(self.update_across_the_end("printf new > list; touch stamp", update), (True, "new"))

    def test_anybody_else_may_replace_it(self):
        for update in (f"t=$(cat list); {END}; cat list", f"cat list; {END}", f"t=$(stat list); {END}",
                       f"grep -r old .; {END}", f"t=$(grep -r old .); {END}", f"cp list backup; {END}",
                       f"t=$(cat list); {END}; (: > list) || :"):
            found = self.update_across_the_end("printf new > list; touch stamp",
                                               f"exec > /dev/null; {update}; printf theirs > list")
            self.assertEqual(found, (False, "theirs"), update)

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

    @known_bug("a scratch folder cannot be told from a lock under which an open log is read")
    def test_a_task_that_has_a_shared_log_open_adds_to_it_beside_a_scratch_folder(self):
        (self.a / "list").write_text("old ")
        task = self.start_task("exec 3< list; echo; until [ -e go ]; do sleep 0.05; done; "
                               "mkdir scratch; printf ours >> list; rmdir scratch", "list")
        shell("printf 'theirs ' >> list; touch go", self.a)
        self.assertEqual((task.wait(), (self.b / "list").read_text()), (0, "old theirs ours"))

    @known_bug("a task fails if another replaces its temporary file just as it moves that onto an output")
    def test_frames_that_share_a_temporary_name_and_allow_for_that_all_succeed(self):
        self.job("echo {frame} > t; mv t out || echo {frame} > out", "--output=out", "--frames=1-100")

"""A machine that has read a declared output's old version is refused once when it would undo the new one."""

import errno

from cluster import known_bug
from mounts import failing_with, shell
from outputs import OLD, WAIT, OutputTest, python


class OutputTurns(OutputTest):
    def across_the_end(self, read, save, in_job=False, declared=True):
        """Whether the save succeeds, and the output's text, if the task ends between the two."""
        self.clear(OLD)
        task = self.start("printf new > list; touch stamp", *["--output=list"] * declared)
        updater = self.start(f"{read}; {WAIT}; if {save}; then : > saved; fi",
                             folder=None if in_job else self.a)
        self.end(task)
        self.go_on(updater)
        self.end(updater)
        return (self.b / "saved").exists(), (self.b / "list").read_text()

    def test_whoever_has_read_the_old_version_cannot_undo_the_tasks(self):
        for save in ("printf $text- > list", "printf $text- > t; mv t list", "echo $text- | tee list",
                     "printf $text- > t; cp t list", "truncate -s 0 list", "rm list",
                     python('open("list", "w+").write("undone")')):
            for in_job in False, True:
                with self.subTest(save=save, in_job=in_job):
                    self.assertEqual(self.across_the_end("text=$(cat list | cat)", save, in_job),
                                     (False, "new"))

    def test_an_undeclared_one_is_read_as_on_a_local_disk(self):
        for in_job in False, True:
            self.assertEqual(self.across_the_end("text=$(cat list)", "printf $text- > list", in_job, False),
                             (True, "new-"))

    def test_however_the_machine_has_got_the_bytes(self):
        for read in ("read text < list || :", "sort list > t", "cp list backup", "grep -r old .",
                     "cat 0<> list"):
            self.assertEqual(self.across_the_end(read, "printf theirs > list"), (False, "new"), read)

    def test_nor_with_a_file_that_it_opened_before_the_end(self):
        self.clear(OLD)
        task = self.start("printf new > list; touch stamp", "--output=list")
        text = (self.a / "list").read_text()
        with failing_with(self, errno.EIO), open(self.a / "list", "wb", 0) as file:
            file.write(text.encode() + b"-")
            self.end(task)
        self.assertEqual((self.b / "list").read_text(), "new")
        self.cluster.run("restore", f"{self.name}/list")
        self.assertEqual((self.b / "list").read_text(), "old-")

    def test_it_is_refused_once_and_not_if_it_has_read_the_new_version(self):
        for first in "if printf x > list; then exit 1; fi", "! rm list", "cat list", "cat 0<> list":
            self.assertEqual(self.across_the_end("cat list", f"{first}; printf theirs > list"),
                             (True, "theirs"), first)

    def test_anybody_else_may_replace_it_and_anybody_may_append(self):
        self.assertEqual(self.across_the_end("cat list", "printf + >> list"), (True, "new+"))
        self.clear(OLD)
        shell("cat list", self.b)
        self.job("printf new > list", "--output=list")
        self.job("stat list; printf theirs > list")
        self.assertEqual(shell("printf later > list; cat list", self.b), "later")

    def test_a_read_does_not_count_once_the_machine_has_itself_replaced_that_version(self):
        for change in "rm list", "printf own > list", "printf own > t; mv t list":
            self.clear(f"{OLD}; cat list; {change}")
            self.job("printf new > list", "--output=list")
            self.assertEqual(shell("printf later > list; cat list", self.a), "later", change)

    def test_a_task_that_declares_it_need_not_read_it_again(self):
        self.clear(OLD)
        for turn in range(4):
            self.job(f"cat list; printf {turn} > list", "--output=list")
        self.assertEqual((self.b / "list").read_text(), "3")

    @known_bug("finding an output missing cannot be told from waiting for it")
    def test_whoever_has_found_it_missing_cannot_undo_the_tasks(self):
        task = self.start("printf new > list; touch stamp", "--output=list")
        text = shell("cat list || :", self.a)
        self.end(task)
        shell("printf %s- $1 > list || :", self.a, text)
        self.assertIn("new", (self.b / "list").read_text())

    @known_bug("only the mount that has read the old version refuses to undo the new one")
    def test_nor_can_whoever_saves_it_from_another_machine_or_with_no_mount(self):
        saves = {"another machine": lambda text: shell("printf %s- $1 > list || :", self.b, text),
                 "no mount": lambda text: self.cluster.run("put", "-", f"{self.name}/list", status=None,
                                                           input=f"{text}-".encode())}
        undone = []
        for way, save in saves.items():
            self.clear(OLD)
            task = self.start("printf new > list; touch stamp", "--output=list")
            text = shell("cat list", self.a)
            self.end(task)
            save(text)
            undone += [way] * (self.cluster.text("cat", f"{self.name}/list") != "new")
        self.assertEqual(undone, [])

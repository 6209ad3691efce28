"""What a task must do with a declared output in order to succeed."""

import json

from mounts import shell
from outputs import MISSING, OLD, WAIT, OutputTest, files_in, python


class OutputRules(OutputTest):
    def test_a_job_whose_tasks_share_an_output_is_refused(self):
        for flags in (["--frames=1-2", "--output=out"],
                      ["--frames=1-100000", "--output=f{frame}", "--output=log"],
                      ["--frames=1-4", "--chunk=2", "--output=out"],
                      ["--frames=1-2", "--output={frame}/../out"],
                      ["--frames=1,11", "--output=f{frame}", "--output=f1{frame}"]):
            said = self.job("echo $WICK_FRAME $WICK_FRAME_END > ran", *flags, status=2).stderr.decode()
            self.assertRegex(said, r"frames 1 and \d+ would both have the output .*\{frame\}")
        self.assertEqual(files_in(self.b), {})

    def test_one_task_may_have_any_outputs(self):
        for flags in ["--frames=7"], ["--frames=1-4", "--chunk=4"]:
            self.job("echo $WICK_FRAME $WICK_FRAME_END > out", *flags, "--output=out", "--output=./out")
        self.assertEqual(files_in(self.b), {"out": b"1 4\n"})

    def test_a_task_that_never_looks_at_its_old_output_fails(self):
        for before in OLD, "printf old > take; ln -s take list":
            for script in ":", "printf new > typo", "ls; echo *", "mkdir d; printf new > d/list", "echo list":
                with self.subTest(before=before, script=script):
                    self.clear(before)
                    self.assertIn(b"neither written nor looked at",
                                  self.job(script, "--output=list", status=125).stderr)
                    self.assertEqual((self.b / "list").read_text(), "old")

    def test_nor_do_its_other_outputs_change(self):
        self.clear("printf old | tee a b")
        self.job("printf new > a", "--output=a", "--output=b", status=125)
        self.assertEqual(shell("cat a b", self.b), "oldold")

    def test_one_that_finds_it_up_to_date_succeeds(self):
        self.clear(r"mkdir d; printf old > d/list; ln -s d link; printf 'd/list:\n\tfalse\n' > Makefile")
        # Later jobs are answered from the index that earlier ones have filled.
        for script in ("make", "[ -e d/list ]", "cat link/list", "cd d; ls -l") * 3:
            self.job(script, "--output=d/list")

    def test_a_task_fails_if_a_signal_ends_a_process_that_had_opened_its_output(self):
        for signal in "TERM", "INT", "HUP", "KILL", "SEGV", "PIPE":
            with self.subTest(signal):
                self.clear(OLD)
                self.job(f"sh -c 'exec 3> list; printf half >&3; kill -{signal} $$' || :", "--output=list",
                         status=125)
                self.assertEqual((self.b / "list").read_text(), "old")
                self.cluster.run("restore", f"{self.name}/list")
                self.assertEqual((self.b / "list").read_text(), "half")

    def test_even_after_a_sync_or_as_its_standard_error(self):
        for write in "exec 3> list; printf half >&3; sync list", "exec 2> list; printf half >&2":
            self.clear(OLD)
            self.job(f"sh -c '{write}; kill $$' || :", "--output=list", status=125)
            self.assertEqual((self.b / "list").read_text(), "old", write)

    def test_but_not_if_that_is_a_log_or_the_process_has_only_inherited_it(self):
        killed = "sh -c 'printf + >&3; kill $$' || :"
        self.story(OLD, "sh -c 'exec 3>> list; printf + >&3; kill $$' || :")
        self.story(OLD, f"exec 3> list; {killed}; printf end >&3; exec 3>&-")

    def test_an_outdated_output_must_be_written_afresh(self):
        failed = "printf dropped > list; touch stamp; exit 1"
        for script, text in (("printf X 1<> list", None), ("truncate -s 2 list", None),
                             ("chmod +x list", None),
                             ("touch other; printf X 1<> list; touch more", None),
                             ("mv list t; mv t list", None),
                             ("mv list t; printf begun > list; mv t list", None),
                             ("printf new > list", "new"), (": > list; printf new >> list", "new"),
                             ("rm list; printf new >> list", "new"), ("sed -i s/old/new/ list", "new"),
                             ("rm list; printf new 1<> list", "new"),
                             ("printf new > t; sync t; mv t list", "new")):
            with self.subTest(script):
                self.clear(OLD)
                self.job(failed, "--output=list", status=1)
                for each in script, "cat list":
                    said = self.job(each, "--output=list", status=0 if text else 125).stderr
                    self.assertEqual(b"has not written it afresh" in said, text is None, said)
                self.assertEqual((self.b / "list").read_text(), text or "old")

    def test_a_tasks_touch_does_not_accept_it_even_as_a_log(self):
        for script, text in ((": >> list; touch list", "old"), ("touch list; printf + >> list", "old"),
                             (python('with open("list", "a") as f: os.utime(f.fileno())'), "old"),
                             ("printf + >> list; touch list", "old+")):
            with self.subTest(script):
                self.clear(OLD)
                self.job("printf dropped > list; touch stamp; exit 1", "--output=list", status=1)
                for each in script, "cat list":
                    said = self.job(each, "--output=list", status=125).stderr
                    self.assertIn(b"has not written it afresh", said)
                self.assertEqual((self.b / "list").read_text(), text)

    def test_a_sound_log_that_is_touched_stays_a_log(self):
        self.clear(OLD)
        self.job("exec 3>> list; touch list; printf + >&3; exit 1", "--output=list", status=1)
        self.assertEqual(files_in(self.b), {"list": b"old+"})

    def test_a_failed_task_leaves_no_output_that_it_had_first_opened_for_appending(self):
        self.job(": >> list; printf half > list; exit 1", "--output=list", status=1)
        self.assertEqual(files_in(self.b), {})

    def test_nor_one_to_which_it_has_appended_nothing(self):
        for script, status in (("touch list; : >> list; : >> list; exit 1", 1), (": >> list", 125),
                               ("exec 3>> list; touch stamp; printf half > list; exit 1", 1)):
            self.clear()
            self.job(script, "--output=list", status=status)
            self.assertFalse((self.b / "list").exists(), script)

    def test_such_a_log_is_shared_with_others_all_the_same(self):
        for start in ": >> list", "exec 3>> list":
            for rest in ":", "cat list > seen", "printf ours >> list; cat list > seen":
                self.story(MISSING, f"{start}; {WAIT}; {rest}", "printf theirs >> list")

    def test_and_so_is_its_lock(self):
        for start in "exec 3>> list", ": >> list; exec 3< list":
            self.story(MISSING, f"{start}; flock 3; {WAIT}; printf ours >> list", "! flock -n list true")

    def test_a_retry_cannot_add_to_what_its_first_attempt_has_dropped(self):
        for before in ":", OLD:
            self.clear(before)
            script = "[ -e stamp ] || { printf head > list; touch stamp; exit 1; }; printf tail >> list"
            said = self.job(script, "--output=list", "--retries=1", status=125).stderr
            self.assertIn(b"has not written it afresh", said)

    def test_a_sound_one_may_be_edited_beside_other_changes(self):
        self.story(OLD, "printf X 1<> list; touch stamp; printf YZ 1<> list")
        self.job("cat list", "--output=list")

    def test_a_task_that_meets_a_change_keeps_its_bytes_in_the_history(self):
        self.story(OLD, "printf ours > list", "printf theirs > list", fails=True)
        self.assertIn('"unfinished": true', json.dumps(self.cluster.json("history", f"{self.name}/list")))
        self.cluster.run("restore", f"{self.name}/list")
        self.assertEqual((self.b / "list").read_text(), "ours")

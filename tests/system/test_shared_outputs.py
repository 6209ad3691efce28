"""Declared outputs that more than one attempt writes."""

from cluster import ClusterTest, eventually

STAMPED = "[ -e stamp ] || { echo new > out; touch stamp; }; "
# `mv` tries this first. If it is told of a file that `stat` then does not find, it fails at random.
NOT_TOLD_THAT_IT_EXISTS = """import ctypes, errno
assert ctypes.CDLL(None, use_errno=True).renameat2(-100, b"t2", -100, b"new", 1) == -1
assert ctypes.get_errno() == errno.EINVAL"""


class SharedOutputs(ClusterTest):
    shape = {"processors": 3}

    def setUp(self):
        self.top = f"/{self._testMethodName}"
        self.cluster.run("mkdir", "-p", f"{self.top}/other")
        self.cluster.run("put", "-", f"{self.top}/out", input=b"old\n")

    def job(self, script, *flags, verb="run", **options):
        return self.cluster.run(verb, "--cwd", self.top, *flags, "--", "sh", "-ec", script, **options)

    def text(self, path):
        return self.cluster.text("cat", f"{self.top}/{path}")

    def test_frames_that_append_to_one_output_keep_the_lines_of_those_that_succeed(self):
        together = ("touch $0.{frame}; until [ -e $0.1 -a -e $0.2 -a -e $0.3 ]; do sleep .05; done; "
                    "[ {frame} != 3 ] || exit 9")
        for turn, logs in enumerate((["out"], ["new"], ["out", "other/new"])):
            before = {log: self.text(log).split() if log == "out" else [] for log in logs}
            script = "".join(f"echo {{frame}} >> {log}; " for log in logs)
            script += together.replace("$0", f"at{turn}")
            self.job(script, "--frames", "1-3", *(f"--output={log}" for log in logs), status=9)
            for log in logs:
                self.assertCountEqual(self.text(log).split(), [*before[log], "1", "2"])

    def test_many_frames_that_append_to_outputs_in_two_folders_lose_no_line(self):
        # With this many saves in progress, a small draft's early upload can overlap a merge.
        self.cluster.run("mkdir", f"{self.top}/frames")
        script = ("echo {frame} >> out; echo {frame} $(seq $(({frame} * 997 % 5000))) >> other/log; "
                  "echo x > frames/{frame}")
        outputs = ("--output=out", "--output=other/log", "--output=frames/{frame}")
        self.job(script, "--frames", "1-300", *outputs)
        for log in ("out", "other/log"):
            firsts = [line.split()[0] for line in self.text(log).splitlines() if line != "old"]
            self.assertEqual(sorted(map(int, firsts)), list(range(1, 301)))

    def test_lines_that_were_written_under_a_lock_are_not_added_to_anothers(self):
        script = ("flock lock sh -c 'echo after $(tail -1 out) >> out'; touch at.{frame}; "
                  "until [ -e at.1 -a -e at.2 ]; do sleep .05; done")
        self.job(script, "--frames", "1-2", "--output=out", status=125)
        self.assertEqual(self.text("out"), "old\nafter old")

    def test_a_journal_that_a_task_removes_goes_only_if_its_outputs_change(self):
        script = ("echo new > out; rm out-wal; printf x 1<> $0; touch midway; "
                  "until [ -e go ]; do sleep .05; done; rm go midway")
        for status in ("status", "other/status"):
            for conflicts in (True, False):
                for name, text in (("out", b"old"), ("out-wal", b"rows"), (status, b"..")):
                    self.cluster.run("put", "-", f"{self.top}/{name}", input=text)
                job = self.job(script.replace("$0", status), "--output=out", f"--output={status}",
                               verb="submit").stdout.strip()
                eventually(lambda: "midway" in self.cluster.text("ls", self.top))
                for name in [status] * conflicts + ["go"]:
                    self.cluster.run("put", "-", f"{self.top}/{name}", input=b"other")
                self.cluster.run("wait", job, status=125 if conflicts else 0)
                self.assertEqual(self.text("out"), "old" if conflicts else "new")
                if conflicts:
                    self.assertEqual(self.text("out-wal"), "rows")
                else:
                    self.assertNotIn("out-wal", self.cluster.text("ls", self.top))

    def test_a_retry_is_not_blamed_for_an_earlier_jobs_output(self):
        self.job("echo junk > out; exit 1", "--output", "out", status=1)
        self.job("[ $WICK_ATTEMPT != 1 ]", "--retries", "1", "--output", "out")

    def test_a_retry_fails_if_it_skips_an_output_that_was_dropped(self):
        done = self.job(STAMPED + "[ $WICK_ATTEMPT != 1 ]", "--retries", "1", "--output", "out", status=125)
        self.assertIn(b"an attempt that failed", done.stderr)

    def test_so_does_a_new_job_until_the_output_is_made_or_accepted(self):
        for first in (STAMPED, "touch stamp; echo new > out; ", "echo new > t; mv t out; touch stamp; "):
            self.cluster.run("put", "-", f"{self.top}/out", input=b"old\n")
            version = self.cluster.json("stat", f"{self.top}/out")["version"]
            self.job(first + "exit 1", "--output", "out", status=1)
            self.assertEqual(self.cluster.json("stat", f"{self.top}/out")["version"], version)
            for rest in ("", "chmod +x out; touch out"):
                self.assertIn(b"an attempt that failed",
                              self.job(STAMPED + rest, "--output", "out", status=125).stderr)
            self.job("rm stamp; " + STAMPED, "--output", "out")
            self.job(STAMPED + "rm stamp", "--output", "out")
            self.assertEqual(self.text("out"), "new")
        self.job("echo newer > out; touch stamp; exit 1", "--output", "out", status=1)
        self.job("touch out")
        self.job(STAMPED, "--output", "out")

    def test_a_retry_that_skips_its_lines_fails_although_another_has_appended(self):
        script = "[ -e stamp ] || { echo ours >> out; touch stamp; exit 1; }"
        self.job(script, "--output=out", status=1)
        self.job("echo theirs >> out", "--output=out")
        self.job(script, "--output=out", status=125)

    def test_an_output_that_a_failed_job_only_opened_stays_good(self):
        self.job(": >> out; chmod +x out; touch stamp; ln out copy; exit 1", "--output", "out", status=1)
        self.job(STAMPED, "--output", "out")

    def test_two_tasks_move_a_file_to_one_new_output(self):
        script = "echo $0 > t$0; sync t$0; mv t$0 new; "
        for then, text in (("", "2"), ("echo more >> new; ", "2\nmore")):
            wait = "touch midway; until [ -e go ]; do sleep .05; done; rm go midway"
            first = self.job(script.replace("$0", "1") + then + wait, "--output=new", verb="submit")
            eventually(lambda: "midway" in self.cluster.text("ls", self.top))
            second = f"echo 2 > t2; /usr/bin/python3 -c '{NOT_TOLD_THAT_IT_EXISTS}'; "
            self.job(second + script.replace("$0", "2") + then, "--output=new")
            self.cluster.run("put", "-", f"{self.top}/go")
            self.cluster.run("wait", first.stdout.strip())
            self.assertEqual(self.text("new"), text)
            self.cluster.run("rm", f"{self.top}/new")

    def test_it_succeeds_if_it_writes_the_output_again_or_none_did(self):
        for script, text in (("", "old"), ("echo new > out; ", "new"), ("", "new")):
            self.job(script + "[ $WICK_ATTEMPT != 1 ]", "--retries", "1", "--output", "out")
            self.assertEqual(self.text("out"), text)


class LostAttempt(ClusterTest):
    shape = {"processors": 2}

    def test_a_retry_does_not_succeed_without_an_output_that_was_lost_with_its_processor(self):
        self.cluster.run("put", "-", "/out", input=b"old\n")
        script = STAMPED + "[ $WICK_ATTEMPT != 1 ] || { printenv WICK_NODE > node; exec sleep 600; }"
        job = self.cluster.text("submit", "--retries", "1", "--output", "/out", "--", "sh", "-ec", script)
        eventually(lambda: self.cluster.run("cat", "/node", status=None).stdout)
        self.cluster.run("fault", "kill", self.cluster.text("cat", "/node"))
        succeeded = self.cluster.run("wait", job, status=None).returncode == 0
        self.assertEqual(self.cluster.text("cat", "/out"), "new" if succeeded else "old")

"""Declared outputs that more than one attempt writes."""

from cluster import ClusterTest, eventually

STAMPED = "[ -e out -a -e stamp ] || { echo new > out; touch stamp; }; "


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
        self.job("[ -e out ]; [ $WICK_ATTEMPT != 1 ]", "--retries", "1", "--output", "out")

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

    def test_an_output_that_a_failed_job_only_opened_stays_good(self):
        self.job(": 1<> out; chmod +x out; touch stamp; ln out copy; exit 1", "--output", "out", status=1)
        self.job(STAMPED, "--output", "out")

    def test_of_two_tasks_that_move_a_file_to_one_new_output_the_later_to_end_fails(self):
        script = "echo $0 > t$0; sync t$0; mv t$0 new; "
        for then, text in (("", "2"), ("echo more >> new; ", "2\nmore")):
            wait = "touch midway; until [ -e go ]; do sleep .05; done; rm go midway"
            first = self.job(script.replace("$0", "1") + then + wait, "--output=new", verb="submit")
            eventually(lambda: "midway" in self.cluster.text("ls", self.top))
            self.job(script.replace("$0", "2") + then, "--output=new")
            self.cluster.run("put", "-", f"{self.top}/go")
            self.cluster.run("wait", first.stdout.strip(), status=125)
            self.assertEqual(self.text("new"), text)
            self.cluster.run("rm", f"{self.top}/new")

    def test_it_succeeds_if_it_writes_the_output_again_or_none_did(self):
        for script, text in (("", "old"), ("echo new > out; ", "new"), ("", "new")):
            self.job(script + "[ -e out ]; [ $WICK_ATTEMPT != 1 ]", "--retries", "1", "--output", "out")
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

"""What `wick run` prints and exits with is what its command did, whatever happened on the way."""

import json
import signal
import subprocess
import time

from cluster import ClusterTest, eventually

import wick


class Output(ClusterTest):
    shape = {"processors": 1}

    def start_run(self, *words):
        run = self.cluster.start("run", *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                 stderr=subprocess.PIPE)
        self.enterContext(run)
        self.addCleanup(run.kill)
        return run

    def newest_job(self):
        return wick.connect(dir=self.cluster.dir).jobs(limit=1)[0]

    def test_only_the_last_attempt_reaches_standard_output(self):
        script = "echo attempt $WICK_ATTEMPT >&2; seq $WICK_ATTEMPT 400000; test $WICK_ATTEMPT = $0"
        for last, status in ((1, 0), (2, 0), (3, 0), (4, 1)):
            done = self.cluster.run("run", "--retries", 2, "--", "sh", "-c", script, last, status=status)
            attempts = min(last, 3)
            self.assertTrue(done.stdout.split() == [b"%d" % each for each in range(attempts, 400001)], last)
            self.assertEqual(done.stderr.count(b"attempt "), attempts)
        script = "echo {frame}-$WICK_ATTEMPT; test $WICK_ATTEMPT = {frame}"
        options = ("--retries", 2, "--frames", "1-3", "--", "sh", "-c", script)
        for said in (self.cluster.text("run", *options), self.cluster.json("run", *options)["stdout"]):
            self.assertEqual(sorted(said.split()), ["1-1", "2-2", "3-3"])

    def test_output_that_a_retry_by_hand_has_doubled_is_a_failure(self):
        script = ("echo {frame}; while test {frame} = 2 -a ! -e go; do sleep 0.05; done; "
                  "test {frame}$WICK_ATTEMPT != 11")
        run = self.start_run("--frames", "1-2", "--", "sh", "-c", script)
        self.assertEqual(sorted(run.stdout.readline() for _ in range(2)), [b"1\n", b"2\n"])
        job = self.newest_job()
        eventually(lambda: job.tasks()[0].state == "failed")
        job.retry()
        self.assertEqual(run.stdout.readline(), b"1\n")
        self.cluster.run("put", "-", "/go")
        self.assertIn(b"more than once", run.communicate()[1])
        self.assertEqual(run.returncode, 125)

    def test_every_list_of_frames_counts(self):
        said = self.cluster.text("run", "--frames", "1-2", "--frames", "2,1", "--frames", 5,
                                 "--", "echo", "{frame}")
        self.assertEqual(sorted(said.split()), ["1", "2", "5"])
        with self.assertRaises(wick.Error):
            wick.connect(dir=self.cluster.dir).submit(["echo", "{frame}"], frames="")

    def test_waiters_that_were_stopped_for_longer_than_their_timeout_go_on(self):
        command = ("--", "sh", "-c", "echo begun; until test -e continued; do sleep 0.05; done; echo done")
        run = self.start_run(*command)
        self.assertEqual(run.stdout.readline(), b"begun\n")
        waiters = [run]
        for capability in (self.newest_job().capability, self.cluster.text("spawn", "--on", "p0", *command)):
            waiters.append(self.cluster.start("wait", str(capability), stdout=subprocess.DEVNULL))
            self.addCleanup(waiters[-1].kill)
        # They pass wherever the stop finds them, but only inside a call does it test anything.
        time.sleep(1)
        for waiter in waiters:
            waiter.send_signal(signal.SIGSTOP)
        time.sleep(33)
        for waiter in waiters:
            waiter.send_signal(signal.SIGCONT)
        self.cluster.run("put", "-", "/continued")
        self.assertEqual([waiter.wait(60) for waiter in waiters], [0, 0, 0])
        self.assertEqual(run.stdout.read(), b"done\n")


class Reports(ClusterTest):
    shape = {"processors": 1}

    def test_json_logs_have_whole_characters_and_every_byte(self):
        script = r"yes $0 | head -c 3000001; printf '\344\270' >&2"
        job = wick.connect(dir=self.cluster.dir).submit(["sh", "-c", script, "\u4e3b\U0001f3ac\u00e9\u4eba"])
        result = job.wait()
        pieces = [json.loads(line) for line in self.cluster.run("logs", "--json", job.id).stdout.splitlines()]
        for stream in ("stdout", "stderr"):
            text = "".join(piece.get(stream, "") for piece in pieces)
            self.assertTrue(text == getattr(result, stream).decode(errors="surrogateescape"), stream)

    def test_the_first_frame_that_did_not_succeed_decides(self):
        for failing, status in ((1, 3), (2, 137)):
            script = f"test {{frame}} = {failing} && exit 3; sleep 1000"
            job = wick.connect(dir=self.cluster.dir).submit(["sh", "-c", script], frames="1-2")
            eventually(lambda: job.status().counts["failed"])
            job.kill()
            self.assertIn("1 of 2 tasks", self.cluster.error("wait", job.id, status=status))

    def test_a_token_is_refused_where_it_would_stay_as_it_is(self):
        for option, value in (("--env", "OUT=f{frame:04}.exr"), ("--cwd", "/f{frame}")):
            said = self.cluster.error("submit", "--frames", "1-2", option, value, "true", status=2)
            self.assertIn("would stay as it is", said)

    def test_the_input_moves_on_only_by_what_the_job_has_read(self):
        (self.cluster.scratch / "list").write_bytes(b"a\nb\nc\nd\n")
        with open(self.cluster.scratch / "list", "rb", buffering=0) as lines:
            with self.cluster.start("submit", "true", stdin=lines, stdout=subprocess.PIPE,
                                    stderr=subprocess.PIPE) as submit:
                self.assertEqual(submit.communicate()[1], b"")
            script = "echo started; until test -e go; do sleep 0.05; done"
            with self.cluster.start("run", "sh", "-c", script, stdin=lines, stdout=subprocess.PIPE) as run:
                run.stdout.readline()
                lines.read(2)
                self.cluster.run("put", "-", "/go")
            script = "test {frame} = 2 || read line"
            self.cluster.start("run", "--frames", "1-2", "sh", "-c", script, stdin=lines).wait()
            self.assertEqual(lines.read(), b"c\nd\n")

    def test_another_remark_does_not_hide_that_the_output_was_cut(self):
        script = "echo x > /tmp/scratch; head -c 17000000 /dev/zero"
        reason = wick.connect(dir=self.cluster.dir).submit(["sh", "-c", script]).wait().reason
        self.assertRegex(reason, "/tmp/scratch.*is cut")

    def test_a_log_past_its_limit_keeps_its_start_and_its_end(self):
        script = "echo start; head -c 20000000 /dev/zero; echo the error; echo made > /wick/made"
        for flags in [], ["--output=made"]:
            job = self.cluster.text("submit", *flags, "--", "sh", "-c", script)
            self.cluster.run("wait", job)
            log = self.cluster.run("logs", job).stdout
            self.assertRegex(log.replace(b"\0", b""), rb"^start\n\nwick: .* cut .*\nwick: .*\nthe error\n$")
            self.assertEqual(log.count(0), (17 << 20) - len("start\nthe error\n"))

    def test_a_signal_ends_the_command_though_a_frame_has_failed(self):
        words = ["--frames", "1-2", "--max-running", 1, "sh", "-c", "test {frame} = 2 && echo && sleep 1000"]
        with self.cluster.start("run", *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as run:
            run.stdout.readline()
            run.terminate()
            self.assertEqual(run.wait(), -signal.SIGTERM)

"""What `wick run` prints and exits with is what its command did, whatever happened on the way."""

import json
import os
import signal
import socket
import subprocess
import time

from cluster import ClusterTest, eventually, known_bug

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

    def test_a_signal_ends_the_command_though_a_frame_has_failed(self):
        words = ["--frames", "1-2", "--max-running", 1, "sh", "-c", "test {frame} = 2 && echo && sleep 1000"]
        with self.cluster.start("run", *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as run:
            run.stdout.readline()
            run.terminate()
            self.assertEqual(run.wait(), -signal.SIGTERM)

    def output_of(self, job):
        self.cluster.run("wait", job)
        return self.cluster.text("logs", job)

    def test_a_submitted_script_runs(self):
        job = self.cluster.text("submit", "sh", input=b"echo ran")
        self.assertEqual(self.output_of(job), "ran")

    def outputs_of_jobs(self, script):
        jobs = subprocess.check_output(["bash", "-ec", script], cwd=self.cluster.scratch,
                                       env=self.cluster.env, stdin=subprocess.DEVNULL, text=True, timeout=180)
        return [self.output_of(job) for job in jobs.split()]

    def test_so_it_does_however_it_is_given(self):
        for script in ("echo echo ran > script; timeout 99 wick submit sh < script",
                       "(sleep 1; echo echo ran) | wick submit sh", "wick submit sh <<< 'echo ran'; :",
                       "wick submit sh < <(echo echo ran); :"):
            self.assertEqual(self.outputs_of_jobs(script), ["ran"], script)

    def test_a_loops_list_is_no_submitted_jobs_input(self):
        loop = 'while read n; do echo $(wick submit -- sh -c "echo $n; cat"); done'
        for script in (f"seq 3 | {loop}", f"seq 3 > list; {loop} < list"):
            self.assertEqual(self.outputs_of_jobs(script), ["1", "2", "3"], script)

    def test_nor_is_it_used_up_if_the_loop_is_out_of_sight(self):
        submit = "exec 3<&0 < /dev/null; sh -c 'exec wick submit echo $0 <&3' $n; :"
        self.assertEqual(self.outputs_of_jobs(f"seq 3 | while read n; do ({submit}); done"), ["1", "2", "3"])

    def test_submit_does_not_wait_for_an_input_that_its_caller_leaves_open(self):
        with self.cluster.start("submit", "true", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as submit:
            self.assertEqual(submit.wait(120), 0)

    def test_an_input_that_does_not_fit_is_refused(self):
        self.assertIn(b"1 MiB", self.cluster.run("submit", "sh", input=bytes(2 << 20), status=1).stderr)

    def test_nor_for_one_that_is_left_open_further_up(self):
        launcher = ["sh", "-c", 'exec 3<&0 < /dev/null; (while [ -e /proc/$$/fd/3 ]; do :; done; '
                    'exec "$@" <&3) & exec 3<&-; wait $!', "sh"]
        with self.cluster.start("submit", "true", wrapper=launcher, stdin=subprocess.PIPE,
                                stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as submit:
            self.assertEqual((submit.wait(120), submit.stderr.read()), (0, b""))

    def test_an_input_that_fits_may_come_in_writes_of_any_size(self):
        script = "dd if=/dev/zero bs=2100 count=400 status=none | wick submit -- wc -c"
        self.assertEqual(self.outputs_of_jobs(script), ["840000"])

    def test_a_first_stage_may_be_silent_for_long(self):
        script = ": > said; (until [ -s said ]; do sleep .1; done; echo echo ran) | wick submit sh 2> said"
        self.assertEqual(self.outputs_of_jobs(script), ["ran"])

    def test_a_pipeline_may_be_a_socket_as_in_ksh(self):
        reader, writer = socket.socketpair()
        os.fchmod(reader.fileno(), 0o400)
        with reader, writer, self.cluster.start("submit", "sh", stdin=reader, stdout=subprocess.PIPE,
                                                wrapper=["sh", "-c", 'read go; exec "$@"', "sh"]) as submit:
            reader.close()
            writer.sendall(b"\n")
            with self.assertRaises(subprocess.TimeoutExpired):
                submit.wait(1)
            writer.sendall(b"echo ran")
            writer.close()
            self.assertEqual(self.output_of(submit.stdout.read().decode().strip()), "ran")

    def test_a_piped_script_passes_through_a_wrapper(self):
        for wrapper in ("timeout 99", "flock lock timeout 99 env A=b"):
            self.assertEqual(self.outputs_of_jobs(f"echo echo ran | {wrapper} wick submit sh"), ["ran"])
            loop = f'seq 2 | while read n; do {wrapper} wick submit -- sh -c "echo $n; cat"; done'
            self.assertEqual(self.outputs_of_jobs(loop), ["1", "2"])

    def test_a_loop_that_is_given_the_command_keeps_its_list(self):
        loop = 'while read n; do N=$n "$@"; done'
        for each, job in ((f"echo '{loop}' > each; seq 3 | sh each", "echo $N; cat"),
                          (f"seq 3 | sh -c '{loop}' sh", "echo $N")):
            self.assertEqual(self.outputs_of_jobs(f"{each} wick submit -- sh -c '{job}'"), ["1", "2", "3"])

    def test_a_new_session_hides_no_pipeline(self):
        self.assertEqual(self.outputs_of_jobs("(sleep 1; echo echo ran) | setsid wick submit sh"), ["ran"])

    def test_nor_does_a_shell_that_is_slow_to_close_its_copy(self):
        # Only the shell is traced, and it is held up after each fork.
        slow = "strace -qo /dev/null -e trace=clone -e inject=clone:delay_exit=1000000"
        script = f"{slow} bash -c '(sleep 4; echo echo ran) | wick submit sh'"
        self.assertEqual(self.outputs_of_jobs(script), ["ran"])

    def test_a_lock_file_with_bytes_is_no_script(self):
        script = "echo 1234 > pid.lock; echo echo ran | flock pid.lock wick submit sh"
        self.assertEqual(self.outputs_of_jobs(script), ["ran"])

    def test_a_pipeline_that_stays_silent_behind_a_wrapper_is_refused(self):
        script = (": > ended; (until [ -s ended ]; do sleep .1; done) | "
                  "timeout 99 wick submit sh > job 2> ended || :; grep -q 'did not end' ended; cat job")
        self.assertEqual(self.outputs_of_jobs(script), [])

    def test_a_wrapper_may_leave_its_own_pipe_open(self):
        wrapper = "python3 -c 'import subprocess as s, sys; s.Popen(sys.argv[1:], stdin=s.PIPE).wait(60)'"
        script = f"{wrapper} wick submit echo ran 2> said; [ ! -s said ]"
        self.assertEqual(self.outputs_of_jobs(script), ["ran"])

    def test_even_if_it_is_slow_to_close_the_end_that_it_has_passed_on(self):
        # The wrapper stops itself before it closes that end. Its shell wakes it.
        program = ("import os, signal, subprocess as s, sys; read, write = os.pipe(); "
                   "child = s.Popen(sys.argv[1:], stdin=read); os.kill(os.getpid(), signal.SIGSTOP); "
                   "os.close(read); sys.exit(child.wait())")
        script = (f"python3 -c '{program}' wick submit echo ran & "
                  "until grep -q stopped /proc/$!/status; do sleep 0.05; done; "
                  "sleep 2; kill -CONT $!; wait $!")
        self.assertEqual(self.outputs_of_jobs(script), ["ran"])

    @known_bug("a pipe that reaches `wick submit` through a script cannot be told from a loop's list")
    def test_and_through_a_shell_function(self):
        self.assertEqual(self.outputs_of_jobs("f() { wick submit sh; :; }; echo echo ran | f"), ["ran"])

    @known_bug("dash's here-document is a pipe that cannot be told from a loop's list")
    def test_and_from_a_here_document_of_dash(self):
        outputs = self.outputs_of_jobs("dash -c 'wick submit sh << END\necho ran\nEND\n:'")
        self.assertEqual(outputs, ["ran"])

    @known_bug("behind a wrapper, all of a submitted job's input must fit in its pipe")
    def test_small_writes_pass_through_a_wrapper_too(self):
        script = "dd if=/dev/zero bs=2100 count=400 status=none | timeout 99 wick submit -- wc -c || :"
        self.assertEqual(self.outputs_of_jobs(script), ["840000"])

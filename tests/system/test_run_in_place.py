"""Shells, `make` and the mount cannot tell `wick run COMMAND` from the command itself."""

import os
import signal
import subprocess
import time

from mounts import MountTest

import wick


class InPlace(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def start_shell(self, script):
        shell = subprocess.Popen(["bash", "-c", script], cwd=self.a, env=self.cluster.env,
                                 stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                 start_new_session=True,
                                 preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        self.enterContext(shell)
        self.addCleanup(shell.kill)
        return shell

    def test_a_crash_of_the_command_leaves_the_old_file(self):
        (self.a / "frame").write_text("good")
        shell = self.start_shell("wick run -- sh -c 'echo half; kill -SEGV $$' > frame; echo $?")
        self.assertEqual(shell.communicate()[0], b"139\n")
        self.assertEqual((self.b / "frame").read_text(), "good")
        self.job("exit 139", status=139)
        self.assertEqual(self.cluster.json("run", "--", "sh", "-c", "kill $$", status=143)["ending"],
                         "signalled")

    def test_ctrl_c_stops_a_loop_and_leaves_the_old_file(self):
        (self.a / "1").write_text("good")
        shell = self.start_shell("""for frame in 1 2; do
            wick run -- sh -c "echo half; echo started >&2; test $frame = 2 || exec sleep 100" > $frame
            done""")
        self.assertEqual(shell.stderr.readline(), b"started\n")
        os.killpg(shell.pid, signal.SIGINT)
        self.assertEqual(shell.wait(60), -signal.SIGINT)
        self.assertEqual(os.listdir(self.b), ["1"])
        self.assertEqual((self.b / "1").read_text(), "good")

    def test_output_that_cannot_be_written_is_no_definite_error(self):
        shell = self.start_shell("wick run --output frame -- sh -c 'echo new | tee frame' > /dev/full")
        self.assertEqual(shell.wait(60), 123)

    def test_output_and_errors_keep_their_order_in_one_file(self):
        script = "for i in $(seq 200); do echo $i; echo e$i >&2; done"
        shell = self.start_shell(f"wick run -- sh -c '{script}' 2>&1")
        self.assertEqual(shell.communicate()[0].decode(), "".join(f"{i}\ne{i}\n" for i in range(1, 201)))

    def test_a_filter_finishes_what_the_command_wrote_to_it(self):
        # Sorting can start only once the command has exited.
        done = self.job("exec > >(sort -n | tee log); seq 300000 -1 1", "--output", "log")
        expected = b"".join(b"%d\n" % number for number in range(1, 300001))
        self.assertTrue(done.stdout == expected)
        self.assertTrue((self.b / "log").read_bytes() == expected)

    def test_so_does_one_that_sleeps_first(self):
        self.assertEqual(self.job("exec > >(sleep 5; cat); echo whole").stdout, b"whole\n")

    def test_so_do_other_kinds_of_filter(self):
        late = "python3 -c 'import ctypes, os, sys, time; %s; time.sleep(1); print(text, end=\"\")'"
        for start in ("exec > >(read line; sleep 1; echo $line)",
                      "exec > >(cat | (sleep 1; cat))",
                      "exec > >(exec %s)" % (late % "text = sys.stdin.read(); os.close(0)"),
                      "exec > >(exec %s)" % (late % "ctypes.CDLL(None).prctl(4, 0); text = sys.stdin.read()"),
                      "mkfifo /tmp/f; (sleep 1; cat) < /tmp/f & exec > /tmp/f",
                      "exec > >(sort) 2> >(sort >&2); sleep 1000 & :"):
            with self.subTest(start):
                self.assertEqual(self.job(f"{start}; echo whole").stdout, b"whole\n")
        self.job("exec > >(exec &> /dev/null; sleep 1; cat > log); echo whole")
        self.assertEqual((self.b / "log").read_text(), "whole\n")

    def test_so_does_one_in_a_script_that_ran_in_the_background(self):
        script = "setsid -w bash -c 'exec > >(read line; sleep 5; echo $line); echo whole' & wait"
        self.assertEqual(self.job(script).stdout, b"whole\n")

    def test_so_does_one_that_works_for_long(self):
        done = self.job("exec > >(while ((SECONDS < 13)); do :; done; cat); echo whole")
        self.assertEqual((done.stdout, done.stderr), (b"whole\n", b""))

    def test_one_that_has_closed_its_output_is_left_to_exit(self):
        spin = "end=$((${EPOCHREALTIME/./} + 300000)); while ((${EPOCHREALTIME/./} < end)); do :; done"
        work = "while ((SECONDS < 13)); do :; done"
        done = self.job(f"exec > >({work}; cat; exec >&- 2>&-; {spin}); echo whole")
        self.assertEqual((done.stdout, done.stderr), (b"whole\n", b""))

    def test_a_filter_that_does_not_finish_fails_the_job(self):
        (self.a / "out").write_text("old")
        script = "exec > >(sleep 1000; cat); echo new | tee out"
        self.assertIn(b"output may be missing", self.job(script, "--output", "out", status=125).stderr)
        limited = self.job(script, "--output", "out", "--time-limit=2s", status=137)
        self.assertIn(b"time limit", limited.stderr)
        self.assertEqual((self.b / "out").read_text(), "old")

    def test_the_end_of_a_background_pipeline_is_not_left_to_finish_half_a_file(self):
        script = "{ echo half; sleep 1000; } | cat > out & until [ -s out ]; do sleep .05; done"
        self.assertIn(b"wick restore", self.job(script, status=125).stderr)
        script = "exec > >(cat > out); { echo half; sleep 1000; } & until [ -s out ]; do sleep .05; done"
        self.assertIn(b"output may be missing", self.job(script, status=125).stderr)
        self.assertFalse((self.b / "out").exists())

    def test_other_processes_do_not_keep_the_job_going(self):
        for other in ("sleep 1000", "sleep 1000 | cat", "while :; do sleep 1; done",
                      "mkfifo /tmp/f; cat /tmp/f", "x=$(sleep 1000)", "while :; do echo | sleep 1; done",
                      ": | sleep 1000 &> /dev/null &"):
            done = self.job(f"({other}) & echo done")
            self.assertEqual(done.stdout, b"done\n")
            self.assertNotIn(b"left behind", done.stderr)

    def test_nor_do_those_that_have_only_inherited_a_spent_input(self):
        for other in ("seq 2 | while read f; do (touch /tmp/$f; sleep 600; :) & sleep .5; kill $!; done",
                      ": | setsid -f tail -f /dev/null", "tail -f /dev/null <&- & :",
                      "python3 - <<< 'import time; time.sleep(600)' & :",
                      "while read -u3 x; do tail -f /dev/null & break; done 3< <(seq 5)"):
            with self.subTest(other):
                self.job(f"{other}; echo done", "--time-limit=25s")

    def test_nor_does_a_helper_of_a_program_that_was_piped_in(self):
        self.job("""echo 'import subprocess; subprocess.Popen(["tail", "-f", "/dev/null"])' | python3""",
                 "--time-limit=5s")

    def test_they_do_not_fail_its_time_limit(self):
        done = self.job("while :; do :; done & echo good > out", "--time-limit", "8s", "--output", "out")
        self.assertIn(b"left behind", done.stderr)
        self.assertEqual((self.b / "out").read_text(), "good\n")

    def test_one_that_prints_for_ever_is_killed_although_the_reader_is_slow(self):
        shell = self.start_shell("wick run -- sh -c 'yes & sleep 0.1'")
        deadline = time.monotonic() + 120
        while shell.stdout.read(500000):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        self.assertEqual(shell.wait(), 0)

    def test_a_time_limit_or_a_bad_frame_does_not_hold_back_other_results(self):
        shell = self.start_shell("""{ echo first; wick run --time-limit 0.1s -- sleep 100; } > limited
            wick run --frames 1-2 -- sh -c 'test {frame} = 2 || kill -SEGV $$; echo {frame}' > frames""")
        self.assertEqual(shell.wait(60), 139)
        self.assertEqual([(self.b / name).read_text() for name in ("limited", "frames")], ["first\n", "2\n"])

    def test_the_size_of_a_large_input_does_not_wrap(self):
        with open(self.cluster.scratch / "image", "w+b") as image:
            image.truncate((4 << 30) + (16 << 10))
            with self.cluster.start("run", "--", "head", "-c", 100000, stdin=image,
                                    stdout=subprocess.PIPE) as run:
                self.assertEqual(len(run.communicate()[0]), 100000)

    def test_python_passes_on_every_digit_of_a_float(self):
        values = {"SMALL": 1e-7, "RATE": 24000 / 1001}
        with wick.connect(self.cluster.dir) as w:
            said = w.submit(["printenv", *values], env=values, time_limit=100.5).wait(60).stdout
        self.assertEqual([float(each) for each in said.split()], list(values.values()))

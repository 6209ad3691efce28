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

    def test_ctrl_c_stops_a_loop_and_leaves_the_old_file_in_the_history(self):
        (self.a / "1").write_text("good")
        shell = self.start_shell("""for frame in 1 2; do
            wick run -- sh -c "echo half; echo started >&2; test $frame = 2 || exec sleep 100" > $frame
            done""")
        self.assertEqual(shell.stderr.readline(), b"started\n")
        os.killpg(shell.pid, signal.SIGINT)
        self.assertEqual(shell.wait(60), -signal.SIGINT)
        self.assertEqual((os.listdir(self.b), (self.b / "1").read_text()), (["1"], "half\n"))
        self.cluster.run("restore", f"{self.name}/1")
        self.assertEqual((self.b / "1").read_text(), "good")

    def test_output_that_cannot_be_written_is_no_definite_error(self):
        shell = self.start_shell("wick run --output frame -- sh -c 'echo new | tee frame' > /dev/full")
        self.assertEqual(shell.wait(60), 123)

    def test_output_and_errors_keep_their_order_in_one_file(self):
        script = "for i in $(seq 200); do echo $i; echo e$i >&2; done"
        shell = self.start_shell(f"wick run -- sh -c '{script}' 2>&1")
        self.assertEqual(shell.communicate()[0].decode(), "".join(f"{i}\ne{i}\n" for i in range(1, 201)))

    def test_a_leftover_that_prints_for_ever_is_killed_although_the_reader_is_slow(self):
        shell = self.start_shell("wick run -- sh -c 'yes & sleep 0.1'")
        deadline = time.monotonic() + 120
        while shell.stdout.read(500000):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        self.assertEqual(shell.wait(), 125)
        self.assertIn(b'"yes" was still working', shell.stderr.read())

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

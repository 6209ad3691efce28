"""`wick submit` passes on `--input`, or a file at its start, and warns of a pipe that it leaves alone."""

import socket
import subprocess
import unittest

from cluster import ClusterTest

WARNING = "wick: the job gets nothing from this pipe; add `--input -` to pass it on, or else `< /dev/null`\n"


class SubmittedInput(ClusterTest):
    shape = {"processors": 1}

    def output_of(self, job):
        self.cluster.run("wait", job)
        return self.cluster.text("logs", job)

    def expect(self, script, outputs, warnings=0):
        with self.subTest(script):
            done = subprocess.run(["bash", "-ec", script], cwd=self.cluster.scratch, env=self.cluster.env,
                                  stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=180)
            self.assertEqual((done.returncode, done.stderr), (0, WARNING * warnings))
            self.assertEqual([self.output_of(job) for job in done.stdout.split()], outputs)

    def test_a_file_is_passed_on(self):
        (self.cluster.scratch / "script").write_text("echo ran")
        for script in ("timeout 99 wick submit sh < script", "wick submit --input script sh",
                       "echo echo other | wick submit --input=script sh",
                       "wick submit --input <(cat script) sh"):
            self.expect(script, ["ran"])
        self.expect("wick submit --frames 1-2 --input script sh", ["ran\nran"])
        self.expect("{ wick submit sh; wick submit sh; } < script", ["ran", "ran"])

    def test_a_pipe_is_passed_on_when_asked_however_it_comes(self):
        for script in ("echo echo ran | %s", "(sleep 1; echo echo ran) | %s", "%s <<< 'echo ran'; :",
                       "%s < <(echo echo ran); :", "echo echo ran | flock lock timeout 99 env A=b %s",
                       "(sleep 1; echo echo ran) | setsid %s", "f() { %s; :; }; echo echo ran | f",
                       "dash -c '%s << END\necho ran\nEND\n:'",
                       "echo '%s' > farm; echo echo ran | bash farm"):
            self.expect(script % "wick submit --input - sh", ["ran"])
            self.expect(script % "wick submit sh" + " || [ $? = 141 ]", [""], warnings=1)

    def test_it_may_come_in_writes_of_any_size(self):
        script = "dd if=/dev/zero bs=2100 count=400 status=none | timeout 99 wick submit --input - wc -c"
        self.expect(script, ["840000"])

    def test_it_may_be_a_socket_that_does_not_block(self):
        reader, writer = socket.socketpair()
        reader.setblocking(False)
        with reader, writer, self.cluster.start("submit", "--input=-", "sh", stdin=reader,
                                                stdout=subprocess.PIPE) as submit:
            with self.assertRaises(subprocess.TimeoutExpired):
                submit.wait(1)
            writer.sendall(b"echo ran")
            writer.close()
            self.assertEqual(self.output_of(submit.stdout.read().decode().strip()), "ran")

    def test_a_loops_list_is_no_jobs_input(self):
        loop = 'while read n && [ $n != 4 ]; do timeout 99 wick submit -- sh -c "echo $n; cat" %s; done'
        self.expect("seq 4 | " + loop % "", ["1", "2", "3"], warnings=3)
        self.expect("seq 4 | " + loop % "< /dev/null", ["1", "2", "3"])
        self.expect("seq 4 > list; " + loop % "" + " < list", ["1", "2", "3"])

    def test_an_input_that_its_caller_leaves_open_is_not_waited_for(self):
        with self.cluster.start("submit", "true", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL,
                                stderr=subprocess.PIPE) as submit:
            self.assertEqual((submit.wait(120), submit.stderr.read().decode()), (0, WARNING))

    def test_a_pipe_that_has_ended_with_nothing_gives_no_warning(self):
        self.expect("echo word | { cat > /dev/null; wick submit cat; }", [""])

    def test_an_input_that_cannot_be_had_is_refused(self):
        jobs = self.cluster.json("jobs")["jobs"]
        for source, cause in ("/dev/zero", "1 MiB"), ("/missing", "cannot read /missing"), ("/", "directory"):
            self.assertIn(cause, self.cluster.error("submit", "--input", source, "sh"))
        self.assertIn("1 MiB", self.cluster.error("submit", "--input=-", "sh", input=bytes(2 << 20)))
        self.assertEqual(len(self.cluster.json("jobs")["jobs"]), len(jobs))


if __name__ == "__main__":
    unittest.main()

"""Jobs whose `wick run` got SIGKILL while their input was open. They all start together."""

import subprocess

from cluster import ClusterTest, known_bug

PYTHON = "/usr/bin/python3"  # The one that jobs see.
PROGRAMS = {
    "selects": "while not select.select([0], [], [], 0)[0]: time.sleep(1)",
    "reads": "os.set_blocking(0, False)\nwhile sys.stdin.buffer.read() is None: time.sleep(1)",
    "spins": "os.nice(19)\nwhile not select.select([0], [], [], 0)[0]: time.sleep(0.001); sum(range(20000))",
    "waits": "while not os.path.exists('go'): time.sleep(1)\nassert os.system('kill -9 $$') == 9",
}


class Orphans(ClusterTest):
    shape = {"processors": 1, "slots": len(PROGRAMS)}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        # The one that must go on starts first, so it has been looked at by the time that another is killed.
        for name, program in reversed(PROGRAMS.items()):
            script = f"import os, select, sys, time\nprint(flush=True)\n{program}"
            with cls.cluster.start("run", "--name", name, "--", PYTHON, "-c", script, stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE) as run:
                run.stdout.readline()
                run.kill()
                run.wait()
        cls.jobs = {job["name"]: job["id"] for job in cls.cluster.json("jobs")["jobs"]}

    def assert_is_killed(self, name, timeout="240s"):
        done = self.cluster.run("wait", "--timeout", timeout, self.jobs[name], status=137, seconds=300)
        self.assertIn(b"has gone", done.stderr)

    def test_one_that_tests_its_input_between_sleeps_is_killed(self):
        self.assert_is_killed("selects")
        self.assert_is_killed("reads")

    @known_bug("a job that keeps busy between tests of its input outlives its `wick run`")
    def test_so_is_one_that_keeps_busy(self):
        self.assert_is_killed("selects")
        self.assert_is_killed("spins", timeout="15s")

    def test_one_that_ignores_its_input_goes_on(self):
        self.assert_is_killed("selects")
        self.cluster.run("put", "-", "/go")
        self.cluster.run("wait", self.jobs["waits"])

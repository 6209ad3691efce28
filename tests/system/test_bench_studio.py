"""The studio benchmark counts what it did, keeps its jobs from staying warm, and cleans up."""

import os
import subprocess
import unittest

from cluster import ClusterTest


class BenchStudioTest(ClusterTest):
    shape = {"processors": 2, "workstations": 2}

    def test_every_job_and_call_is_accounted_for(self) -> None:
        figures = self.cluster.json("bench", "studio", "--duration", "2s", "--jobs-per-minute", 360,
                                    "--calls-per-second", 200, "--first-every", 12, "--control", 25)
        self.assertEqual((figures["overhead"]["count"], figures["control"]["count"]), (12, 3))
        self.assertEqual([kind["overhead"]["count"] for kind in figures["kinds"].values()], [1] * 12)
        landings = [figures[name]["overhead"]["count"] for name in ("first", "cold", "warm")]
        self.assertEqual((landings[0], sum(landings)), (1, 12))
        for job in figures["slowest"]:
            steps = sum(job[step] for step in figures["steps"])
            self.assertAlmostEqual(steps, job["overhead"], delta=0.01)
        self.assertTrue(300 < figures["call_latency"]["count"] < 500)
        self.assertEqual(figures["jobs_per_minute"]["failed"] + figures["calls_per_second"]["failed"], 0)
        self.assertEqual(figures["nodes"], 7)
        self.assertEqual(len({caller["node"] for caller in figures["slowest_callers"]}), 7)
        self.assertEqual(figures["slowest_callers"][0]["took"], figures["call_latency"]["max"])
        self.assertEqual(self.cluster.text("ls", "/"), "")
        self.assertEqual([user["name"] for user in self.cluster.json("user", "list")], ["admin"])

    @unittest.skipUnless(os.geteuid() == 0, "it mounts a folder")
    def test_the_machines_python_may_have_files_that_do_not_compile(self) -> None:
        script = "import wsgiref; print(wsgiref.__path__[0])"
        package = subprocess.check_output(["/usr/bin/python3", "-c", script], text=True).strip()
        (self.cluster.scratch / "data").mkdir()
        (self.cluster.scratch / "data/old_grammar.py").write_text('print "hello"\n')
        wrapper = ["unshare", "--mount", "sh", "-ec", 'mount --bind data "$0"; exec "$@"', package]
        bench = self.cluster.start("bench", "studio", "--kinds", "python", "--duration", "2s", "--held", 0,
                                   "--jobs-per-minute", 60, "--calls-per-second", 10, wrapper=wrapper)
        self.addCleanup(bench.kill)
        self.assertEqual(bench.wait(180), 0)

    def test_bad_options_are_refused(self) -> None:
        for option in (("--kinds", "gcc,nothing"), ("--jobs-per-minute", "1e12"), ("--duration", "0s"),
                       ("--held", 101), ("--loss", 90), ("--start-at", 5)):
            self.assertIn(str(option[0]), self.cluster.error("bench", "studio", *option, status=2))


class LongTasksTest(ClusterTest):
    shape = {"processors": 12, "slots": 4}

    def test_jobs_are_moved_on_and_the_pool_is_given_back(self) -> None:
        figures = self.cluster.json("bench", "studio", "--duration", "6s", "--jobs-per-minute", 240,
                                    "--calls-per-second", 0, "--kinds", "query", "--control", 0)
        self.assertEqual(figures["processors_held"], 9)
        self.assertGreater(figures["processors_used"], 3)
        self.assertEqual(figures["cold"]["overhead"]["count"], figures["processors_used"])
        pool = self.cluster.json("pool")["processors"]
        self.assertEqual({(processor["state"], processor["running"]) for processor in pool}, {("up", 0)})

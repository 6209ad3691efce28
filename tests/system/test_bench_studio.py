"""The studio benchmark counts what it did, and cleans up."""

from cluster import ClusterTest

SMALL = ("bench", "studio", "--duration", "2s", "--headers", 400, "--images", 4)


class BenchStudioTest(ClusterTest):
    shape = {"processors": 2, "workstations": 2}

    def test_every_job_and_call_is_accounted_for(self) -> None:
        figures = self.cluster.json(*SMALL, "--jobs-per-minute", 360, "--calls-per-second", 200,
                                    "--renders", 50)
        self.assertEqual((figures["overhead"]["count"], figures["control"]["count"]), (12, 3))
        self.assertEqual(figures["compile_overhead"]["count"] + figures["render_overhead"]["count"], 12)
        self.assertTrue(300 < figures["call_latency"]["count"] < 500)
        self.assertEqual(figures["jobs_per_minute"]["failed"] + figures["calls_per_second"]["failed"], 0)
        self.assertEqual(figures["nodes"], 7)
        self.assertEqual(len({caller["node"] for caller in figures["slowest_callers"]}), 7)
        self.assertEqual(figures["slowest_callers"][0]["took"], figures["call_latency"]["max"])
        self.assertEqual(self.cluster.text("ls", "/"), "")

    def test_bad_options_are_refused(self) -> None:
        for option in (("--renders", 101), ("--jobs-per-minute", "1e12"), ("--duration", "0s"),
                       ("--start-at", 5)):
            self.assertIn(str(option[0]), self.cluster.error("bench", "studio", *option, status=2))

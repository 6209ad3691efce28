"""How the pool is divided, from the command and from Python."""

from cluster import ClusterTest

import wick


class Shares(ClusterTest):
    shape = {"processors": 1, "slots": 4}

    def setUp(self):
        self.w = wick.connect(self.cluster.dir)
        self.addCleanup(self.w.close)

    def test_a_broken_job_stops_at_its_limit(self):
        caps = ("--max-running", 1, "--max-failures", 2)
        typed = self.w.job(self.cluster.text("submit", "--frames", "1-500", *caps, "--", "false"))
        for job in (typed, self.w.submit(["false"], frames="1-500", max_running=1, max_failures=2)):
            self.assertEqual(job.wait().status, 1)
            counts = job.status().counts
            self.assertEqual((counts["failed"], counts["cancelled"]), (2, 498))
        self.cluster.error("submit", "--max-failures", 0, "--", "true", status=2)

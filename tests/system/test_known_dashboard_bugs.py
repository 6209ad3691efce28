"""Open bugs of the dashboard and `wick top`, which the README describes."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest, eventually, known_bug
from dashboard import Dashboard, submit

import wick


class KnownDashboardBugs(ClusterTest):
    shape = None

    def setUp(self):
        self.cluster = self.new_cluster().up(processors=1)

    def health(self):
        """The line that says that all is well, if there is one."""
        return [line for line in self.cluster.text("top", "--once").splitlines() if "All is well" in line]

    @known_bug("only the newest 1,000 unfinished jobs are searched for failed tasks")
    def test_a_failed_frame_behind_many_waiting_jobs_is_a_trouble(self):
        w = self.enterContext(wick.connect(self.cluster.dir))
        job = w.submit(["sh", "-c", "[ {frame} = 2 ] && sleep 600"], frames="1-2")
        eventually(lambda: job.status().counts["failed"], 120, "the failure")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: w.submit(["true"], paused=True), range(1000)))
        self.assertEqual(self.health(), [])

    @known_bug("a service that keeps crashing is no trouble until its job fails")
    def test_a_service_that_crashes_at_each_start_is_a_trouble(self):
        self.cluster.run("submit", "--service", "sh", "-c", "touch crash$WICK_ATTEMPT; exit 1")
        eventually(lambda: self.cluster.text("ls", "/").count("crash") >= 3, 120, "the third crash")
        self.assertEqual(self.health(), [])

    @known_bug("the dashboard shows no output of an attempt that was lost")
    def test_the_log_of_a_lost_attempt_is_shown(self):
        job = submit(self.cluster, "lost", "echo rendering; touch begun; exec sleep 600")
        eventually(lambda: "begun" in self.cluster.text("ls", "/"), 120, "the start")
        time.sleep(3)  # Its log reaches the servers meanwhile.
        self.cluster.run("fault", "kill", "p0")
        self.cluster.run("wait", job, status=123)
        web = Dashboard(self.cluster)
        self.addCleanup(web.close)
        self.assertEqual(web.json("log", id=job).get("out", {}).get("text"),
                         self.cluster.run("logs", job, status=None).stdout.decode())

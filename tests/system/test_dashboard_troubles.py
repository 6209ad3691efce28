"""The dashboard and `wick top` show troubles that are easy to miss."""

from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest, eventually
from dashboard import Dashboard, submit

import wick


class Troubles(ClusterTest):
    shape = None

    def setUp(self):
        self.cluster = self.new_cluster().up(processors=1)

    def top(self):
        return self.cluster.text("top", "--once")

    def test_a_failed_frame_behind_many_waiting_jobs_is_one_until_it_is_skipped(self):
        w = self.enterContext(wick.connect(self.cluster.dir, timeout=120))
        job = w.submit(["sh", "-c", "[ {frame} = 2 ] && sleep 6000"], frames="1-2", retries=0)
        eventually(lambda: job.status().counts["failed"], 120, "the failure")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: w.submit(["true"], paused=True), range(1000)))
        eventually(lambda: f"job {job.id} with failed tasks" in self.top(), 120)
        self.cluster.run("skip", job.id, "1")
        self.assertNotIn("with failed tasks", self.top())

    def test_a_service_that_crashes_at_each_start_is_one_until_it_lasts(self):
        job = submit(self.cluster, "crasher", "[ -e mended ] && exec sleep 6000; exit 1", "--service")
        eventually(lambda: f"job {job} ending again and again" in self.top(), 120)
        self.cluster.run("put", "-", "/mended")
        eventually(lambda: "All is well" in self.top(), 120)

    def test_the_log_of_a_lost_attempt_is_shown(self):
        def pieces():
            return sum(node.get("run_log_pieces_total", 0) for node in self.cluster.figures().values())

        script = "echo failing >&2; seq 9000; while echo rendering; do sleep 0.2; done"
        job = submit(self.cluster, "lost", script, "--retries", 0)
        eventually(lambda: "rendering" in self.cluster.text("logs", job), 120, "the output")
        sent = pieces()
        eventually(lambda: pieces() >= sent + 2, 120, "a piece with that line")
        self.cluster.run("fault", "kill", "p0")
        self.cluster.run("wait", job, status=123)
        web = Dashboard(self.cluster)
        self.addCleanup(web.close)
        shown = web.json("log", id=job)
        kept = self.cluster.run("logs", job, status=None).stdout.decode()
        self.assertGreater(len(shown["out"]["text"]), 16000)
        self.assertTrue(shown["out"]["text"].endswith("rendering\n"))
        self.assertTrue(kept.endswith(shown["out"]["text"]), shown["out"]["text"][-100:])
        self.assertEqual(shown["err"]["text"], "failing\n")

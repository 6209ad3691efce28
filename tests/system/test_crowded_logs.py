"""Many tasks that append to one log take turns, and do not bury the servers in tries that must lose."""

import time

from cluster import ClusterTest, eventually, known_bug, slow

TASKS, LINES = 32, 5


class CrowdedLogs(ClusterTest):
    shape = None

    def changes_asked_for(self, cluster):
        return sum(node.get("directory_changes_total", 0) for node in cluster.figures().values())

    def append_together(self, processors):
        """Gives the number of changes that each line took."""
        cluster = self.new_cluster().up(processors=processors, slots=TASKS // processors)
        cluster.run("mkdir", "shot")
        cluster.run("put", "-", "shot/log", input=b"")
        script = ("echo ready; until test -e /wick/go; do sleep .2; done; "
                  f"for line in $(seq {LINES}); do echo {{frame}}.$line >> log; done")
        job = cluster.text("submit", "--cwd=/shot", f"--frames=1-{TASKS}", "--", "sh", "-ec", script)
        eventually(lambda: cluster.text("logs", job).count("ready") == TASKS, 120)
        cluster.run("fault", "net", "--delay", "2ms")
        before = self.changes_asked_for(cluster)
        cluster.run("put", "-", "go", input=b"")
        cluster.run("wait", job)

        saved = cluster.text("cat", "shot/log").split()
        expected = [f"{task}.{line}" for task in range(1, TASKS + 1) for line in range(1, LINES + 1)]
        self.assertEqual(sorted(saved, key=lambda line: int(line.split(".")[0])), expected)
        return (self.changes_asked_for(cluster) - before) / len(expected)

    def test_one_processors_tasks_do_not_race_each_other(self):
        self.assertLess(self.append_together(processors=1), 3)

    def test_several_processors_save_each_line_once_and_in_its_tasks_order(self):
        self.append_together(processors=4)

    def run_a_thousand(self):
        """Gives the number of lines that were saved in 40 s, of 20,000."""
        cluster = self.new_cluster().up(processors=16, slots=64)
        cluster.run("mkdir", "/shot")
        script = "while :; do echo frame {frame} >> log; sleep 2; done"
        job = cluster.text("submit", "--cwd=/shot", "--frames=1-1000", "--", "sh", "-ec", script)
        time.sleep(40)
        lines = cluster.text("cat", "shot/log").count("frame")
        cluster.run("kill", job)
        return lines

    @slow
    def test_a_job_whose_frames_share_a_log_can_be_killed(self):
        self.run_a_thousand()

    @slow
    @known_bug("a shared log takes one append at a time")
    def test_its_frames_have_half_the_rate_of_separate_logs(self):
        self.assertGreater(self.run_a_thousand(), 9000)

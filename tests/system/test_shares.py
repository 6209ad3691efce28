"""How the pool is divided, from the command and from Python."""

from cluster import ClusterTest, eventually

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

    def test_a_command_runs_on_a_full_pool(self):
        frames = self.w.submit(["sleep", "600"], frames="1-8")
        self.addCleanup(frames.kill)
        eventually(lambda: frames.status().counts["running"] == 4)
        self.assertEqual(self.cluster.text("run", "--", "echo", "hello"), "hello")
        self.assertEqual([(each.slots, each.extras) for each in self.w.processors()], [(4, 0)])
        self.assertEqual(max(task.attempts for task in frames.tasks()), 1)

    def test_a_jobs_show_is_named_or_follows_from_its_folder(self):
        self.w.mkdir("/shows/dragons/sh010", parents=True)
        for options, show in (({}, ""), ({"cwd": "/shows"}, ""), ({"cwd": "/shows/dragons/sh010"}, "dragons"),
                              ({"root": "/shows/dragons"}, "dragons"),
                              ({"root": "/shows", "cwd": "/dragons"}, "dragons"),
                              ({"cwd": "/shows/dragons", "show": "advert"}, "advert")):
            self.assertEqual(self.w.submit(["true"], paused=True, **options).status().show, show, options)

    def test_setting_shares(self):
        self.cluster.run("share", "dragons", 3)
        self.assertEqual(self.cluster.json("share", "dragons")["shares"],
                         [{"show": "dragons", "weight": 3, "cores_in_use": 0}])
        self.cluster.error("share", "dragons", "half", status=2)
        self.w.set_share("dragons", None)
        self.assertEqual([(each.show, each.weight) for each in self.w.shares()], [("", 1)])

    def test_usage_outlives_the_job(self):
        ann = {"WICK_LOGIN": self.cluster.text("user", "add", "ann")}
        job = self.cluster.text("submit", "--show", "pilot", "--frames", "1-3", "--", "sleep", ".1", env=ann)
        self.cluster.run("wait", job)
        self.cluster.run("destroy", job)
        [own] = self.cluster.json("usage", "--by", "show", "--since", "1d", env=ann)["usage"]
        self.assertEqual((own["show"], own["attempts"]), ("pilot", 3))
        self.assertGreater(own["core_seconds"], 0.29)
        self.assertIn(("pilot", "ann", 3), [(each.show, each.user, each.attempts) for each in self.w.usage()])
        self.assertRegex(self.cluster.text("usage"), r"\npilot +ann +3 ")
        self.assertIn("by show", self.cluster.error("usage", "--by", "shot"))

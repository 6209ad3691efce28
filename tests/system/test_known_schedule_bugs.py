"""Open bugs of schedules of snapshots, which the README describes."""

import time

from cluster import ClusterTest, known_bug


class KnownScheduleBugs(ClusterTest):
    shape = None

    def setUp(self):
        self.cluster = self.new_cluster().up()

    def schedule(self, **options):
        self.cluster.run("mkdir", "/shot", **options)
        self.cluster.run("snapshot", "schedule", "/shot", "--every", "2s", "--keep", 500, **options)

    def taken_in_two_periods(self, folder):
        time.sleep(1)  # One may be under way.
        before = len(self.cluster.json("snapshot", "list", folder))
        time.sleep(5)
        return len(self.cluster.json("snapshot", "list", folder)) - before

    @known_bug("a folder named .snapshots stops its parent's schedule in silence")
    def test_a_schedule_outlasts_an_attempt_to_make_its_folder(self):
        self.schedule()
        self.cluster.run("mkdir", "/shot/.snapshots", status=None)
        self.assertGreater(self.taken_in_two_periods("/shot"), 0)

    @known_bug("a schedule outlives the user who set it")
    def test_a_removed_users_schedule_ends(self):
        self.schedule(env={"WICK_LOGIN": self.cluster.text("user", "add", "ann")})
        self.cluster.run("user", "remove", "ann", "--timeout", 150)
        self.assertEqual(self.taken_in_two_periods("/users/ann/shot"), 0)

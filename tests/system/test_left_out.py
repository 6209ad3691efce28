"""`wick recover` leaves out a majority, which it can reach although the heir cannot."""

from cluster import Cluster, ClusterTest, eventually, known_bug


class LeftOut(ClusterTest):
    shape = None

    def leave_out_the_majority(self) -> Cluster:
        cluster = self.new_cluster().up(processors=0, workstations=0)
        cluster.run("mkdir", "/earlier")
        cluster.run("fault", "partition", "s2")
        cluster.run("mkdir", "/later")
        cluster.run("recover", "s2", "--yes")
        return cluster

    def assert_serves_nothing(self, cluster: Cluster) -> None:
        # No witness of the new era may be left, since that would stop them too.
        cluster.run("fault", "kill", "s2", status=None)
        (cluster.dir / "points").unlink(missing_ok=True)
        cluster.error("mkdir", "/lost", "--timeout", 2)
        cluster.error("ls", "/", "--timeout", 1)
        for name in ("s0", "s1"):
            eventually(lambda: "s2 was recovered" in cluster.nodes()[name]["waiting_for"])

    def test_it_serves_nothing_more_even_after_a_restart(self) -> None:
        cluster = self.leave_out_the_majority()
        self.assert_serves_nothing(cluster)
        cluster.run("fault", "kill", "s0", "s1")
        cluster.run("node", "start", "s0", "s1", "--timeout", 2, status=None)
        self.assert_serves_nothing(cluster)

    def test_going_back_warns_of_what_the_heir_has_done(self) -> None:
        self.assertIn("they are paused", self.leave_out_the_majority().text("recover", "s0", "s1", "--yes"))

    def test_going_back_warns_although_the_heir_is_silent(self) -> None:
        cluster = self.leave_out_the_majority()
        cluster.run("fault", "kill", "s0", "s1", "s2")
        (cluster.dir / "points").unlink(missing_ok=True)
        self.assertIn("they are paused", cluster.text("recover", "s0", "s1", "--yes"))

    def test_going_back_to_servers_that_were_never_told_warns(self) -> None:
        cluster = self.new_cluster().up(processors=0, workstations=0)
        cluster.run("node", "stop", "s2")
        cluster.run("fault", "kill", "s0", "s1")
        cluster.run("recover", "s2", "--yes")
        cluster.run("mkdir", "/later")
        cluster.run("fault", "kill", "s2")
        (cluster.dir / "points").unlink(missing_ok=True)
        self.assertIn("they are paused", cluster.text("recover", "s0", "s1", "--yes"))

    def test_a_lone_heir_stops_when_it_is_left_out_in_turn(self) -> None:
        cluster = self.new_cluster().up(processors=0, workstations=1)
        cluster.run("fault", "partition", "s2,w0")
        cluster.run("recover", "s2", "--yes")
        cluster.run("recover", "s0", "s1", "--yes")
        cluster.run("fault", "kill", "s0", "s1")
        (cluster.dir / "points").unlink(missing_ok=True)
        cluster.error("mkdir", "/lost", "--timeout", 10, env={"WICK_NODE": "w0"})
        cluster.run("fault", "kill", "s2")
        cluster.run("node", "start", "s2", "--timeout", 2)
        cluster.error("mkdir", "/lost", "--timeout", 3, node="w0")

    @known_bug("`wick up` stops the heirs too if a left-out server ends")
    def test_up_leaves_the_heir_serving(self) -> None:
        cluster = self.leave_out_the_majority()
        cluster.run("down")
        cluster.run("up", status=None)
        self.assertTrue(cluster.nodes()["s2"]["up"])

    def test_the_operator_can_go_back_to_it(self) -> None:
        cluster = self.leave_out_the_majority()
        cluster.run("fault", "kill", "s2")
        cluster.run("recover", "s0", "s1", "--yes")
        cluster.run("fault", "kill", "s0", "s1")
        cluster.run("node", "start", "s0", "s1")
        self.assertEqual(cluster.text("ls", "/").split(), ["earlier", "later"])

"""Two servers of three go on after one of them has restarted."""

from cluster import ClusterTest, eventually, witnesses_in_memory


class BesideADeadServer(ClusterTest):
    def await_leaders(self):
        def all_are_led():
            return all(group["leader"] for group in self.cluster.json("status")["groups"])
        eventually(all_are_led, what="a leader of every group")

    def start_and_make(self, path):
        self.cluster.run("node", "start", "s1")
        self.await_leaders()
        self.cluster.run("mkdir", path)

    def test_one_crashes_and_is_later_rebooted(self):
        self.cluster.run("fault", "kill", "s2")
        self.await_leaders()
        self.cluster.run("mkdir", "/before")
        self.cluster.run("fault", "kill", "s1")
        self.start_and_make("/after-a-crash")

        [memory] = witnesses_in_memory(self.cluster.dir / "nodes/s1")

        # It keeps its baton if its peer happens to be silent as it stops.
        def stops_without_its_baton():
            self.cluster.run("node", "start", "s1")
            self.await_leaders()
            self.cluster.run("node", "stop", "s1")
            return memory.read_text().split("\n")[2] == ""
        eventually(stops_without_its_baton, 60, "the handing over of the baton")
        memory.unlink()
        self.start_and_make("/after-a-reboot")

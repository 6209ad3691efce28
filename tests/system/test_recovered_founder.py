"""`wick recover` with a founder whose data is from before the other servers joined."""

import shutil

from cluster import Cluster, eventually
from old_disks import FOLDERS, forget_memory
from test_old_disks import FounderTest


class RecoveredFounder(FounderTest):
    def test_it_goes_on_alone_if_the_operator_accepts_its_old_data(self) -> None:
        founder = self.go_back(".")[0]
        founder.run("recover", "v0", "--yes")
        founder.run("mkdir", "/recovered")
        founder.run("node", "restart", "v0")
        founder.run("mkdir", "/restarted")

    def assert_waits_for_all_that_are_named(self, machines: list[Cluster]) -> None:
        recovery = ("recover", "v0", "v1", "v2", "--yes")
        self.assertIn("no server called v1 or v2", machines[0].error(*recovery, "--timeout", 2))
        machines[0].error("mkdir", "/alone", "--timeout", 1)
        for number in (1, 2):
            machines[number].run("node", "start", f"v{number}", "--timeout", 1, status=None)
        machines[0].run(*recovery)
        self.assert_recovers(machines)

    def test_it_accepts_nothing_alone_if_the_others_are_named(self) -> None:
        self.assert_waits_for_all_that_are_named(self.go_back("nodes/v0/data"))

    def test_it_accepts_nothing_alone_if_it_has_no_data(self) -> None:
        machines = self.go_back("nodes/v0/data")
        shutil.rmtree(machines[0].data("v0") / "replica")
        self.assertIn("copy of the roster", machines[0].error("recover", "v0", "--yes"))
        self.assert_waits_for_all_that_are_named(machines)

    def test_nor_does_it_keep_the_others_out(self) -> None:
        machines = self.go_back(".")
        forget_memory(machines[0])
        machines[0].run("node", "start", "v0")
        machines[0].run("mkdir", "/alone")
        said = machines[0].error("recover", "v0", "v1", "v2", "--yes", "--timeout", 2)
        self.assertIn("no server called", said)
        machines[1].run("node", "start", "v1", "--timeout", 1, status=None)
        machines[2].run("recover", "v1", "v2", "--yes")
        for folder in FOLDERS:
            self.assertEqual(machines[1].text("cat", f"/{folder}/file"), "kept")
        eventually(lambda: "its data was left as it is" in (machines[0].dir / "nodes/v0/log").read_text())

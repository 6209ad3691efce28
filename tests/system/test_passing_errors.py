"""Real servers whose disks all give EIO for a while."""

import time

from failing_disks import SERVERS, FailingDiskTest

LONGER_THAN_PATIENCE = 14  # Seconds. A server takes ten to call a sector bad.


class PassingErrorTest(FailingDiskTest):
    def check_passing_failure(self, reads: int, others: int) -> None:
        """Once while the servers run, and then at every start that they try."""
        self.own.run("up")
        self.fail_calls(reads, others)
        self.own.run("get", "-r", "/tree0", "lost", "--timeout", "2s", status=None)
        self.own.run("put", "-r", self.tree, "/lost", "--timeout", "2s", status=None)
        for pause in (0.3, 0.3, 0.3, 0.3, 0.3, LONGER_THAN_PATIENCE):
            self.own.run("fault", "kill", *SERVERS, status=None)
            self.launch()
            time.sleep(pause)
        self.fail_calls(0, 0)
        self.await_health()
        self.assertEqual(self.set_aside(), [])
        for name in SERVERS:
            self.assertNotIn(b"rebuilding the index", (self.own.data(name).parent / "log").read_bytes())
        self.check_contents()

    def test_every_read_fails_for_a_while_on_every_server(self) -> None:
        self.check_passing_failure(100, 0)

    def test_every_disk_is_away_for_a_while(self) -> None:
        self.check_passing_failure(100, 100)

    def test_any_call_may_fail_for_a_while_on_every_server(self) -> None:
        self.check_passing_failure(5, 2)

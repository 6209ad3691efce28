"""`wick run` calls the queue where the last command found it, and that is only a guess."""

import os
import unittest

from cluster import ClusterTest


class LastLeaders(ClusterTest):
    shape = {"servers": 3, "processors": 1}

    def test_a_fresh_record_of_a_dead_leader_fails_no_job(self):
        record = self.cluster.dir / "wick-leaders"
        for server in ("s0", "s1", "s2"):
            self.cluster.run("run", "--", "sleep", "0.5")
            self.cluster.run("node", "stop", server)
            os.utime(record)
            self.assertEqual(self.cluster.text("run", "--", "echo", server), server)
            self.cluster.run("node", "start", server)

    def test_a_longer_command_renews_a_fresh_record(self):
        record = self.cluster.dir / "wick-leaders"
        self.cluster.run("run", "--", "sleep", "0.5")
        os.utime(record)
        before = record.stat().st_mtime_ns
        self.cluster.run("run", "--", "sleep", "0.5")
        self.assertGreater(record.stat().st_mtime_ns, before)


if __name__ == "__main__":
    unittest.main()

"""Once `kill`, `destroy` or a segment's `revoke` has returned, a spawned process can change nothing more."""

from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest, eventually

import wick


class Ends(ClusterTest):
    shape = {"processors": 1}

    def setUp(self):
        self.wick = self.enterContext(wick.connect(self.cluster.dir))

    def spawn(self, script, **options):
        """Returns once the script has printed something."""
        process = self.wick.spawn("p0", ["sh", "-c", script], **options)
        eventually(lambda: self.cluster.text("logs", str(process.capability)))
        return process

    def test_kill_returns_after_the_last_save_even_with_only_w(self):
        process = self.spawn("trap 'sleep 1; echo last > result; exit' TERM; echo ready; sleep 600 & wait")
        self.cluster.run("kill", str(self.wick.restrict(process.capability, "w")))
        self.assertEqual(self.wick.read("/result"), b"last\n")
        self.assertEqual(process.wait(0).ending, "killed")

    def test_destroy_cuts_off_what_the_process_added_to_a_segment(self):
        segments = {"s": self.wick.create_segment(5, node="p0")}
        process = self.spawn("echo more >> /segments/s; echo ready; sleep 600", segments=segments)
        self.wick.destroy(process.capability)
        size = self.wick.spawn("p0", ["stat", "-c%s", "/segments/s"], segments=segments).wait().stdout
        self.assertEqual(size, b"5\n")

    def test_a_process_cannot_write_a_segment_that_was_revoked(self):
        segment = self.wick.create_segment(5, node="p0")
        process = self.spawn("exec 3<> /segments/s; echo ready; while :; do printf stale 1<> /dev/fd/3; done",
                             segments={"s": segment})
        renewed = self.wick.revoke(segment)
        self.wick.write(renewed, 0, b"fresh")
        self.assertIn("revoked", process.wait(60).reason)
        self.assertEqual(self.wick.read(renewed), b"fresh")

    def test_a_spawn_finds_a_processor_that_restarts_meanwhile(self):
        self.cluster.run("fault", "kill", "p0")
        spawning = self.enterContext(ThreadPoolExecutor()).submit(self.wick.spawn, "p0", ["echo", "ran"])
        try:
            with self.assertRaises(wick.Error), wick.connect(self.cluster.dir, timeout=0.5) as brief:
                brief.spawn("p0", ["true"])
        finally:
            self.cluster.run("node", "start", "p0")
        self.assertEqual(spawning.result().wait().stdout, b"ran\n")

"""`wick verify` on real processes: it checks every promise, and leaves nothing behind."""

import json
import signal
import subprocess
import time
from pathlib import Path

from cluster import ClusterTest, eventually, witnesses_in_memory


class VerifyTest(ClusterTest):
    shape = {"processors": 0}

    def setUp(self) -> None:
        self.temporary = self.cluster.scratch / self.id()
        self.temporary.mkdir()
        self.env = {"TMPDIR": str(self.temporary)}

    def leftovers(self) -> list[str]:
        seen = subprocess.check_output(["ps", "-eww", "-o", "args"], text=True)
        seen += Path("/proc/mounts").read_text()
        return [line for line in seen.splitlines() if str(self.temporary) in line]

    def assert_clean(self) -> None:
        eventually(lambda: not self.leftovers(), what="the end of its processes and mounts")
        self.assertEqual(list(self.temporary.iterdir()), [])

    def test_the_promises_hold_and_the_users_cluster_is_untouched(self) -> None:
        def pids() -> list[int]:
            return [node["pid"] for node in self.cluster.json("status")["nodes"]]

        before = pids()
        done = self.cluster.run("verify", "--duration", "8s", "--seed", 1, "--save", "record", "--json",
                                env=self.env, status=None, seconds=500)
        report = json.loads(done.stdout)
        self.assertEqual((done.returncode, report["kept"]), (0, True), report)
        self.assertTrue(report["mounts"] and report["jobs"] and report["faults"])
        self.assertEqual([promise["checked"] > 0 for promise in report["promises"]], [True] * 5)
        self.assertEqual(self.cluster.json("verify", "--check", "record")["promises"], report["promises"])
        record = map(json.loads, (self.cluster.scratch / "record").read_text().splitlines()[1:])
        succeeded = {(event["kind"], "mount" in event.get("client", ""))
                     for event in record if event["outcome"] == "ok"}
        self.assertLessEqual({("lookup", True), ("attempt", False), ("execution", False)}, succeeded)
        self.assertEqual((pids(), self.cluster.text("ls", "/")), (before, ""))
        self.assertEqual(witnesses_in_memory(self.temporary), [])
        self.assert_clean()

    def test_an_interruption_leaves_nothing(self) -> None:
        with self.cluster.start("verify", "--duration", "10m", env=self.env, stdout=subprocess.DEVNULL,
                                stderr=subprocess.PIPE) as process:
            try:
                eventually(lambda: any("fuse" in line and "w3" in line for line in self.leftovers()), 120)
                time.sleep(2)
            finally:
                process.send_signal(signal.SIGINT)
            self.assertEqual(process.communicate(timeout=60)[1], b"wick: interrupted\n")
        self.assert_clean()

    def test_a_bad_record_is_reported_with_its_proof(self) -> None:
        events = [{"kind": "save", "value": 7}, {"kind": "read", "seen": 7}, {"kind": "read", "seen": 8}]
        lines = [json.dumps({"id": number, "began": number, "outcome": "ok", "subject": "f", **event})
                 for number, event in enumerate(events, 1)]
        (self.cluster.scratch / "bad").write_text("\n".join(['{"wick_verify_record":1}', *lines]))
        report = self.cluster.run("verify", "--check", "bad", status=1).stdout.decode()
        self.assertRegex(report, r"never changes +3 checked +BROKEN \(1\)\n.*other bytes.*\n +#1 .*\n +#3 ")

    def test_bad_input_is_refused(self) -> None:
        for option in (("--servers", 2), ("--duration", "0s"), ("--duration", "2h")):
            self.assertIn(option[0], self.cluster.error("verify", *option, status=2))
        self.assertIn("not a record", self.cluster.error("verify", "--check", "/dev/zero"))
        self.assertIn("cannot write", self.cluster.error("verify", "--save", "no/such/folder"))

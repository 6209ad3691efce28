"""A million names are listed while others come and go."""

import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import SANITIZED, ClusterTest

import wick

BATCH = 1000
NAMES = 50_000 if SANITIZED else 1_000_000


class LargeDirectory(ClusterTest):
    def fill(self, first: int) -> None:
        self.names.change("/large", {f"{number:07}": self.file for number in range(first, first + BATCH)})

    def churn(self, stopping: threading.Event) -> None:
        number = 0
        while not stopping.is_set():
            number = (number + 7919) % NAMES
            for action in (self.file, None):
                self.names.change("/large", {f"{number:07}.new": action})

    def test_each_untouched_name_is_listed_once_in_bounded_memory(self) -> None:
        self.names = wick.connect(self.cluster.dir)
        self.cluster.run("mkdir", "/large")
        self.file = self.names.change("/large", {"0000000": b"frame"})[0].capability
        stopping = threading.Event()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.fill, range(0, NAMES, BATCH)))
            churn = pool.submit(self.churn, stopping)
            try:
                with self.cluster.start("ls", "/large", stdout=subprocess.PIPE) as ls:
                    assert ls.stdout is not None
                    count = 0
                    for line in ls.stdout:
                        if line.endswith(b".new\n"):
                            continue
                        self.assertEqual(int(line), count)
                        count += 1
                        if count == NAMES * 2 // 3:  # The full pipe keeps it alive.
                            peak = Path(f"/proc/{ls.pid}/status").read_text().split("VmHWM:")[1]
                            self.assertTrue(SANITIZED or int(peak.split()[0]) < 40_000, peak)
            finally:
                stopping.set()
            churn.result()
        self.assertEqual((ls.returncode, count), (0, NAMES))


if __name__ == "__main__":
    unittest.main()

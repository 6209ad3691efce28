"""A copy of a `forget` that the network has held back spares what is removed after the call has ended."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest

import wick

DELAY = 9
SPIKE = 5.5  # Long enough for a channel to be given up.


class LateForget(ClusterTest):
    def test_newer_history_survives(self):
        w = wick.connect(dir=self.cluster.dir, timeout=120)
        targets = [f"{w.mkdir(f'/shot{number}')}/notes" for number in range(8)]
        for target in targets * 2:
            w.save(target, b"old")
        self.cluster.run("fault", "net", "--delay", f"{DELAY}s")
        with ThreadPoolExecutor(len(targets)) as pool:
            forgotten = pool.map(w.forget, targets)
            time.sleep(SPIKE)
            self.cluster.run("fault", "heal")
            healed = time.monotonic()
            list(forgotten)
        for target in targets:
            w.save(target, b"new")
            w.unlink(target)
        # Nothing shows when the last delayed packet has arrived.
        time.sleep(max(0, healed + DELAY + 1 - time.monotonic()))
        for target in targets:
            self.assertEqual(w.read(w.restore(target).capability), b"new")

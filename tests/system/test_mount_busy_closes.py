"""No read overtakes a close, however busy the writer's mount is."""

import multiprocessing
import os
import random
import unittest

from mounts import MountTest


def stale_reads(here, there):
    here.mkdir()
    stale = 0
    for take in range(200):
        (here / "scene").write_text(str(take))
        try:
            stale += (there / "scene").read_text() != str(take)
        except FileNotFoundError:
            stale += 1
    return stale


class BusyCloses(MountTest):
    def test_another_machine_reads_each_save_of_eight_programs(self):
        # With one core, the mount finds a release and a reader's question waiting together.
        core = {random.choice(sorted(os.sched_getaffinity(0)))}
        os.sched_setaffinity(self.mounts[0].process.pid, core)
        with multiprocessing.Pool(8, os.sched_setaffinity, (0, core)) as pool:
            stale = pool.starmap(stale_reads, [(self.a / str(n), self.b / str(n)) for n in range(8)])
        self.assertEqual(stale, [0] * 8)


if __name__ == "__main__":
    unittest.main()

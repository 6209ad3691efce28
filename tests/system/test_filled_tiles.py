"""With the first page of a mapped tile, Linux is given the rest."""

import os
import random
import re
import unittest
import zlib

from cluster import ClusterTest

TILE = 48 << 10
TILES = 200
LINUX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))

# Each thread reads every tile, starting at a page of its own.
READER = f"""
import mmap, os, sys, zlib
from concurrent.futures import ThreadPoolExecutor
name, threads, *offsets = sys.argv[1:]
mapped = memoryview(mmap.mmap(os.open("/wick/" + name, os.O_RDONLY), 0, prot=mmap.PROT_READ))
def checksum(thread):
    total = 0
    for offset in map(int, offsets):
        zlib.crc32(mapped[offset + 4096 * thread:offset + {TILE}])
        total = zlib.crc32(mapped[offset:offset + {TILE}], total)
    return total
print(*ThreadPoolExecutor(int(threads)).map(checksum, range(int(threads))))
"""


@unittest.skipIf(LINUX < (6, 2), "this Linux does not clone a job's FUSE connection")
class FilledTiles(ClusterTest):
    shape = {"processors": 1}

    def read_tiles(self, name, threads):
        """Gives the number of Linux's requests, and of fills."""
        dice = random.Random(name)
        data = dice.randbytes(100 << 20)
        self.cluster.run("put", "-", f"/{name}", input=data)
        offsets = [(place << 19) + dice.randrange(1 << 16) for place in dice.sample(range(TILES), TILES)]
        before = self.cluster.figures()["p0"]
        said = self.cluster.text("run", "--", "/usr/bin/python3", "-c", READER + f"# {name}", name, threads,
                                 *offsets)
        right = zlib.crc32(b"".join(data[at:at + TILE] for at in offsets))
        self.assertEqual(said.split(), [str(right)] * threads)
        after = self.cluster.figures()["p0"]
        return [after.get(each, 0) - before.get(each, 0)
                for each in ("mount_requests_total", "mount_page_fills_total")]

    def test_a_tile_of_thirteen_pages_takes_few_requests(self):
        requests, _ = self.read_tiles("alone", 1)
        self.assertLess(requests, 6 * TILES)

    def test_threads_that_fault_in_the_pages_being_filled_get_the_right_bytes(self):
        _, fills = self.read_tiles("together", 8)
        self.assertGreater(fills, 0)

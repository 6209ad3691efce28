"""With the first page of a mapped tile, Linux is given the rest."""

import os
import random
import re
import unittest
import zlib
from collections import Counter

from cluster import ClusterTest

TILE = 48 << 10
TILES = 200
LINUX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))

# Each thread reads every tile, starting at a page of its own.
READER = f"""
import mmap, os, sys, zlib
from concurrent.futures import ThreadPoolExecutor
name, threads, *offsets = sys.argv[1:]
file = os.open(f"/wick/{{name}}/texture", os.O_RDONLY)
mapped = memoryview(mmap.mmap(file, 0, prot=mmap.PROT_READ))
def checksum(thread):
    total = 0
    for offset in map(int, offsets):
        zlib.crc32(mapped[offset + 4096 * thread:offset + {TILE}])
        total = zlib.crc32(mapped[offset:offset + {TILE}], total)
    # These pages were declined, and the next ones have been filled.
    for offset in map(int, offsets[::10]):
        os.pread(file, 1, max(offset - 4096, 0))
    return total
print(*ThreadPoolExecutor(int(threads)).map(checksum, range(int(threads))))
"""


@unittest.skipIf(LINUX < (6, 2), "this Linux does not clone a job's FUSE connection")
class FilledTiles(ClusterTest):
    shape = {"processors": 1}

    def figures(self):
        figures = Counter(self.cluster.figures()["p0"] | self.cluster.figures("--memory")["p0"])
        return [figures[name] for name in ("mount_requests_total", "mount_page_fills_total",
                                           "file_cache_bytes")]

    def read_tiles(self, name, threads, sealed=False):
        """Gives how far the figures rose."""
        dice = random.Random(name)
        data = dice.randbytes(100 << 20)
        self.cluster.run("mkdir", f"/{name}")
        self.cluster.run("put", "-", f"/{name}/texture", input=data)
        if sealed:
            self.cluster.run("seal", f"/{name}", f"/{name}-sealed")
            name += "-sealed"
        offsets = [(place << 19) + dice.randrange(1 << 16) for place in dice.sample(range(TILES), TILES)]
        before = self.figures()
        said = self.cluster.text("run", "--", "/usr/bin/python3", "-c", READER + f"# {name}", name, threads,
                                 *offsets)
        right = zlib.crc32(b"".join(data[at:at + TILE] for at in offsets))
        self.assertEqual(said.split(), [str(right)] * threads)
        return [after - before for before, after in zip(before, self.figures())]

    def test_a_tile_of_thirteen_pages_takes_few_requests(self):
        requests, *_ = self.read_tiles("alone", 1)
        self.assertLess(requests, 6 * TILES)

    def test_threads_that_fault_in_the_pages_being_filled_get_the_right_bytes(self):
        *_, fills, _ = self.read_tiles("together", 8)
        self.assertGreater(fills, 0)

    def test_a_sealed_tree_fetches_little_but_the_tiles(self):
        requests, _, fetched = self.read_tiles("kit", 1, sealed=True)
        self.assertLess(requests, 6 * TILES)
        self.assertLess(fetched, 2 * TILES * TILE)

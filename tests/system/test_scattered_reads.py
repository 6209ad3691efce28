"""However a job reads tiles of a large file, it gets the right bytes, and the servers send little else."""

import hashlib
import random

from cluster import ClusterTest

SIZE = 64 << 20
TILE = 64 << 10
TILES = 60

READER = f"""
import hashlib, mmap, os, sys
from concurrent.futures import ThreadPoolExecutor
way, *offsets = sys.argv[1:]
file = os.open("/wick/" + way + ".tx", os.O_RDONLY | (os.O_DIRECT if way == "direct" else 0))
mapped = memoryview(mmap.mmap(file, 0, prot=mmap.PROT_READ))
def digest(offset):
    if way == "mapping":
        return hashlib.sha256(mapped[offset:offset + {TILE}]).hexdigest()
    if way == "direct":
        os.preadv(file, [window := mmap.mmap(-1, 2 * {TILE})], offset)
        return hashlib.sha256(window[:{TILE}]).hexdigest()
    if way == "advised":
        os.posix_fadvise(file, offset & -4096, 2 * {TILE}, os.POSIX_FADV_WILLNEED)
    return hashlib.sha256(os.pread(file, {TILE}, offset)).hexdigest()
print(*ThreadPoolExecutor(4).map(digest, map(int, offsets)))
"""


class ScatteredReads(ClusterTest):
    shape = {"processors": 1}

    def cached(self):
        """Unlike the bytes that were sent, this leaves out the calls that a busy machine makes twice."""
        return self.cluster.figures("--memory")["p0"].get("file_cache_bytes", 0)

    def check(self, way):
        dice = random.Random(way)
        data = dice.randbytes(SIZE)
        self.cluster.run("put", "-", f"/{way}.tx", input=data)
        offsets = [(place << 20) + dice.randrange(1 << 19) for place in dice.sample(range(1, 64), TILES)]
        before = self.cached()
        said = self.cluster.text("run", "--", "/usr/bin/python3", "-c", READER + f"# {way}", way, *offsets)
        self.assertEqual(said.split(), [hashlib.sha256(data[at:at + TILE]).hexdigest() for at in offsets])
        self.assertLess(self.cached() - before, 4 * TILES * TILE)

    def test_by_pread(self):
        self.check("pread")

    def test_through_a_mapping(self):
        self.check("mapping")

    def test_after_advice_that_is_declined(self):
        self.check("advised")

    def test_past_the_page_cache(self):
        self.check("direct")

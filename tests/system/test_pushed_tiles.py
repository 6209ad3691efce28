"""A job that maps its textures is given their pages by its mount, and some before it asks."""

import random
import subprocess
import unittest
import zlib

from cluster import ClusterTest, eventually
from test_filled_tiles import LINUX

TILE = 10_000
TILES = 600
SIZE = 40 << 20

# It evaluates each line.
DRIVER = f"""
import ctypes, mmap, os, random, sys, time, zlib
def mapped(name):
    return memoryview(mmap.mmap(os.open(name, os.O_RDONLY), 0, prot=mmap.PROT_READ))
def places(first, end):
    return [65_537 * (1 + number * 37 % {TILES}) for number in range(first, end)]
def tiles(texture, first=0, end={TILES}):
    return [time.sleep(0.001) or zlib.crc32(texture[at:at + {TILE}]) for at in places(first, end)]
def preads(file):
    return [zlib.crc32(os.pread(file, {TILE}, at)) for at in places(0, {TILES})]
def pages_after_advice(file, offset):
    mapping = mmap.mmap(file, 1 << 16, access=mmap.ACCESS_COPY, offset=offset)
    address, present = ctypes.byref(ctypes.c_char.from_buffer(mapping)), (ctypes.c_byte * 16)()
    os.posix_fadvise(file, offset, 1 << 16, os.POSIX_FADV_WILLNEED)
    ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1 << 16), present)
    return list(present)
for line in sys.stdin:
    print(repr(eval(line)), flush=True)
"""


def tiles_of(data, first=0, end=TILES):
    places = (65_537 * (1 + number * 37 % TILES) for number in range(first, end))
    return [zlib.crc32(data[at:at + TILE]) for at in places]


@unittest.skipIf(LINUX < (6, 2), "this Linux does not clone a job's FUSE connection")
class FramesTest(ClusterTest):
    def setUp(self):
        self.folder = "/" + self.id().rpartition(".")[2]
        self.cluster.run("mkdir", self.folder)
        self.data = random.randbytes(SIZE)
        for name in ("first", "texture"):
            self.cluster.run("put", "-", f"{self.folder}/{name}", input=self.data)

    def count(self, name):
        return sum(figures.get(name, 0) for node, figures in self.cluster.figures().items() if node[0] == "p")

    def start_frame(self):
        job = self.cluster.start("run", "--cwd", self.folder, "--", "/usr/bin/python3", "-c", DRIVER,
                                 self.folder, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(lambda: job.returncode is None and job.communicate())

        def ask(expression):
            print(expression, file=job.stdin, flush=True)
            return eval(job.stdout.readline())

        ask.end = job.communicate
        return ask


class PushedTiles(FramesTest):
    shape = {"processors": 3, "slots": 1}

    def start_mapper(self):
        """Linux's windows have been wasted on it by the time that it maps `texture`."""
        ask = self.start_frame()
        self.assertEqual(ask("tiles(mapped('first'), 0, 20)"), tiles_of(self.data, 0, 20))
        ask("len(texture := mapped('texture'))")
        return ask

    def start_follower(self, has_the_tiles=False):
        """Two other frames have read all the tiles, and it has read 150 and been pushed more.

        Pushes go only into refused windows, and a tile lies in the window of the 227th before it. A node that
        has the tiles guesses further ahead than that, so it may have to read on for its first pushes.
        """
        leaders = [self.start_frame() for _ in range(3 if has_the_tiles else 2)]
        for leader in leaders:
            self.assertEqual(leader("preads(os.open('texture', os.O_RDONLY))"), tiles_of(self.data))
        if has_the_tiles:
            leaders[0].end()
        pushed = self.count("prefetch_tiles_pushed_total")
        ask = self.start_mapper()
        self.assertEqual(ask("tiles(texture, 0, 150)"), tiles_of(self.data, 0, 150))

        def was_pushed_some():
            return self.count("prefetch_tiles_pushed_total") > pushed + 10

        for first in range(150, 450, 30):
            if has_the_tiles and not was_pushed_some():
                ask(f"tiles(texture, {first}, {first + 30})")
        eventually(was_pushed_some)
        return ask

    def test_a_scan_of_such_a_mapping_is_not_read_page_by_page(self):
        ask = self.start_mapper()
        requests = self.count("mount_requests_total")
        self.assertEqual(ask("zlib.crc32(texture)"), zlib.crc32(self.data))
        self.assertLess(self.count("mount_requests_total") - requests, SIZE // 4096 // 16)

    def test_no_read_outlives_the_call_that_caused_it(self) -> None:
        """A push might wait for such a read's page, and for ever if the node were killed."""
        ask = self.start_frame()
        ask("(file := os.open('texture', os.O_RDONLY))")
        self.cluster.run("fault", "net", "--delay", "20ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(ask(f"pages_after_advice(file, {SIZE // 2})"), [1] * 16)

    def test_pushed_tiles_have_the_right_bytes(self):
        ask = self.start_follower()
        self.assertEqual(ask("tiles(texture, 150)"), tiles_of(self.data, 150))

    def test_no_push_undoes_the_jobs_own_write(self):
        ask = self.start_follower()
        ask(f"os.pwrite(os.open('texture', os.O_WRONLY), bytes({SIZE}), 0)")
        self.assertEqual(ask("tiles(texture, 150)"), tiles_of(bytes(SIZE), 150))

    def test_nothing_is_pushed_after_a_revocation(self):
        ask = self.start_follower(has_the_tiles=True)
        self.cluster.run("cap", "revoke", f"{self.folder}/texture")
        pushed = self.count("prefetch_tiles_pushed_total")
        # Reads of any file bring the next guesses' turn.
        self.assertEqual(ask("tiles(mapped('first'), 20)"), tiles_of(self.data, 20))
        self.assertEqual(self.count("prefetch_tiles_pushed_total"), pushed)

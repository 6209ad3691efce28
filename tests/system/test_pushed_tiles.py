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


class SweptTiles(FramesTest):
    shape = {"processors": 1}

    def test_a_fault_brings_the_cached_tiles_around_it(self) -> None:
        def takes_few_requests() -> bool:
            ask = self.start_frame()
            requests = self.count("mount_requests_total")
            self.assertEqual(ask("tiles(mapped('texture'))"), tiles_of(self.data))
            ask.end()
            return bool(self.count("mount_requests_total") - requests < TILES // 2)

        earlier = self.start_frame()
        self.assertEqual(earlier("preads(os.open('texture', os.O_RDONLY))"), tiles_of(self.data))
        earlier.end()
        # Nothing is pushed while a lease has lapsed, as it may on a busy machine.
        eventually(takes_few_requests)


class PushedTiles(FramesTest):
    shape = {"processors": 3, "slots": 1}

    def start_mapper(self):
        """Linux's windows have been wasted on it by the time that it maps `texture`."""
        ask = self.start_frame()
        self.assertEqual(ask("tiles(mapped('first'), 0, 20)"), tiles_of(self.data, 0, 20))
        ask("len(texture := mapped('texture'))")
        return ask

    def start_follower(self, has_the_tiles=False):
        """Two other frames have read all the tiles, and it has read 50 and been pushed more."""
        leaders = [self.start_frame() for _ in range(3 if has_the_tiles else 2)]
        for leader in leaders:
            self.assertEqual(leader("preads(os.open('texture', os.O_RDONLY))"), tiles_of(self.data))
        if has_the_tiles:
            leaders[0].end()
        pushed = self.count("prefetch_tiles_pushed_total")
        ask = self.start_mapper()
        self.assertEqual(ask("tiles(texture, 0, 50)"), tiles_of(self.data, 0, 50))
        eventually(lambda: self.count("prefetch_tiles_pushed_total") > pushed + 50)
        return ask

    def test_linux_no_longer_reads_around_the_faults(self):
        ask = self.start_mapper()
        declined = self.count("prefetch_guesses_declined_total")
        self.assertEqual(ask("tiles(texture)"), tiles_of(self.data))
        self.assertEqual(self.count("prefetch_guesses_declined_total"), declined)

    def test_nor_does_it_for_a_file_of_which_the_node_has_scattered_parts(self):
        ask = self.start_frame()
        self.assertEqual(ask("preads(os.open('texture', os.O_RDONLY))"), tiles_of(self.data))
        declined = self.count("prefetch_guesses_declined_total")
        self.assertEqual(ask("tiles(mapped('texture'))"), tiles_of(self.data))
        self.assertEqual(self.count("prefetch_guesses_declined_total"), declined)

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

    def test_pushes_keep_up_with_reads_that_they_hide(self):
        pushed = self.count("prefetch_tiles_pushed_total")
        ask = self.start_follower()
        for first in range(50, 400, 50):
            end = first + 50
            self.assertEqual(ask(f"tiles(texture, {first}, {end})"), tiles_of(self.data, first, end))
            eventually(lambda: self.count("prefetch_tiles_pushed_total") > pushed + first)

    def test_no_push_undoes_the_jobs_own_write(self):
        ask = self.start_follower()
        ask(f"os.pwrite(os.open('texture', os.O_WRONLY), bytes({SIZE}), 0)")
        self.assertEqual(ask("tiles(texture, 50)"), tiles_of(bytes(SIZE), 50))

    def test_nothing_is_pushed_after_a_revocation(self):
        ask = self.start_follower(has_the_tiles=True)
        self.cluster.run("cap", "revoke", f"{self.folder}/texture")
        pushed = self.count("prefetch_tiles_pushed_total")
        # Reads of any file bring the next guesses' turn.
        self.assertEqual(ask("tiles(mapped('first'), 20)"), tiles_of(self.data, 20))
        self.assertEqual(self.count("prefetch_tiles_pushed_total"), pushed)

"""The preloaded library reads for stdio too, and leaves a stream as the C library would."""

import random
import zlib

from cluster import ClusterTest
from test_offered_pages import MB, TILE, tiles_of

# It evaluates its argument.
READER = f"""
import ctypes, os, random, shutil, sys, zlib
from concurrent.futures import ThreadPoolExecutor
c = ctypes.CDLL(None)
c.fopen.restype = ctypes.c_void_p
def stream(name):
    return ctypes.c_void_p(c.fopen(name.encode(), b"r"))
def fread(file, count, size=1):
    out = ctypes.create_string_buffer(size * count)
    return out[:c.fread(out, size, count, file) * size]
def tiles_by_stdio(count):
    file = stream("texture")
    return [c.fseek(file, 50_001 * (1 + number * 37 % count), os.SEEK_SET)
            or zlib.crc32(fread(file, 20) + fread(file, {TILE} - 20)) for number in range(count)]
def drained_by_threads():
    file = stream("texture")
    drain = lambda _: list(map(zlib.crc32, iter(lambda: fread(file, {TILE}), b"")))
    return sorted(sum(ThreadPoolExecutor(8).map(drain, range(8)), []))
def first_difference(seed):
    dice, length = random.Random(seed), os.path.getsize(str(seed))
    ours = stream(str(seed))
    # The library leaves a stream that may be written to the C library.
    theirs = ctypes.c_void_p(c.fopen(shutil.copy(str(seed), "/tmp").encode(), b"r+"))
    os.unlink(f"/tmp/{{seed}}")
    for step in range(150):
        at = dice.choice([dice.randrange(length), length - dice.randrange(-9, 20_000), c.ftell(theirs) + 9,
                          -1])
        count, size = dice.choice([4, 3000, 8192, 9000, dice.randrange(30_000)]), dice.choice([1, 1, 3])
        call = dice.choice(4 * [lambda file: c.fseek(file, ctypes.c_long(at), os.SEEK_SET)]
                           + 6 * [lambda file: fread(file, count, size)]
                           + [c.fgetc, lambda file: c.ungetc(c.fgetc(file), file),
                              lambda file: c.fseek(file, ctypes.c_long(-count), os.SEEK_CUR),
                              lambda file: c.fflush(file) or os.lseek(c.fileno(file), 0, os.SEEK_CUR)])
        got, right = ((call(file), c.ftell(file), c.feof(file), c.ferror(file)) for file in (ours, theirs))
        if got != right:
            return step, got[1:], right[1:]
print(eval(sys.argv[1]))
"""


class OfferedStreams(ClusterTest):
    shape = {"processors": 1}

    def setUp(self):
        self.folder = "/" + self.id().rpartition(".")[2]
        self.cluster.run("mkdir", self.folder)

    def save(self, size, name="texture"):
        data = random.randbytes(size)
        self.cluster.run("put", "-", f"{self.folder}/{name}", input=data)
        return data

    def count(self, name):
        return self.cluster.figures()["p0"].get(name, 0)

    def in_job(self, expression):
        return eval(self.cluster.text("run", "--cwd", self.folder, "--", "/usr/bin/python3", "-c", READER,
                                      expression))

    def test_a_stream_agrees_with_one_of_a_local_copy_after_random_calls(self):
        for seed in range(20):
            self.save(MB + seed, str(seed))
        hits = self.count("mount_library_hits_total")
        self.assertEqual(self.in_job("list(map(first_difference, range(20)))"), [None] * 20)
        self.assertGreater(self.count("mount_library_hits_total"), hits + 100)

    def test_a_warm_job_hardly_crosses_fuse(self):
        data = self.save(24 * MB)
        for _ in range(2):
            before = self.count("mount_requests_total")
            self.assertEqual(self.in_job("tiles_by_stdio(480)"), tiles_of(data, 480))
        self.assertLess(self.count("mount_requests_total") - before, 200)

    def test_threads_that_share_a_stream_get_each_block_once(self):
        data = self.save(5 * MB)
        blocks = [zlib.crc32(data[at:at + TILE]) for at in range(0, len(data), TILE)]
        self.assertEqual(self.in_job("drained_by_threads()"), sorted(blocks))

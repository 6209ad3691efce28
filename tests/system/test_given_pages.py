"""Linux is given a large file's pages ahead of the job. That saves requests, and undoes no change."""

import hashlib
import random

from cluster import ClusterTest

import wick

SIZE = 3 << 20

# Its two operands lie in one folder, so their pages are on their way before it opens either.
EDITOR = """
import hashlib, os, sys
edited, cut = sys.argv[1:]
os.truncate(cut, 10)
writer = os.open(edited, os.O_WRONLY)
for at in range(0, os.fstat(writer).st_size, 256 << 10):
    os.pwrite(writer, bytes(4096), at)
for _ in range(3):
    print(hashlib.sha256(open(edited, "rb").read() + open(cut, "rb").read()).hexdigest())
"""


class GivenPages(ClusterTest):
    shape = {"processors": 1}

    def save(self, path, size=SIZE):
        data = random.Random(path).randbytes(size + 5)
        wick.connect(dir=str(self.cluster.dir)).save(path, data)
        return data

    def test_an_operand_is_given_whole_and_reads_right(self):
        data = self.save("/plate")
        # A stall lets an open go ahead with no pages, but the bytes are then there for the next job.
        for _ in range(3):
            said = self.cluster.text("run", "--", "sha256sum", "/wick/plate")
            self.assertEqual(said.split()[0], hashlib.sha256(data).hexdigest())
        self.assertGreater(self.cluster.figures()["p0"].get("prefetch_chunks_given_total", 0), 0)

    def test_pages_that_come_late_undo_no_write_or_truncation(self):
        self.edit_while_pages_come("/late", SIZE)

    def test_nor_do_those_of_files_of_one_chunk(self):
        self.edit_while_pages_come("/small", 200_000)

    def edit_while_pages_come(self, folder, size):
        self.cluster.run("mkdir", folder)
        edited, cut = bytearray(self.save(f"{folder}/edited", size)), self.save(f"{folder}/cut", size)
        for at in range(0, len(edited), 256 << 10):
            edited[at:at + 4096] = bytes(4096)
        self.cluster.run("fault", "net", "--delay", "40ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        said = self.cluster.text("run", "--cwd", folder, "--", "/usr/bin/python3", "-Sc", EDITOR,
                                 "edited", "cut")
        self.assertEqual(said.split(), [hashlib.sha256(edited + cut[:10]).hexdigest()] * 3)
        self.assertEqual(self.cluster.run("cat", f"{folder}/edited").stdout, edited)

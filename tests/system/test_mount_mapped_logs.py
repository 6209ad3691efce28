"""A reader beside a writer that has a log open with `a+`, and maps it only later."""

import mmap
import os
import re
import unittest

from cluster import known_bug
from mounts import MountTest

LINUX = [int(part) for part in re.findall(r"\d+", os.uname().release)]


class MappedLogsTest(MountTest):
    def setUp(self):
        super().setUp()
        (self.a / "log").write_bytes(b"old\n")
        self.writer, self.reader = (self.enterContext(open(self.a / "log", mode, buffering=0)).fileno()
                                    for mode in ("a+b", "rb"))

    @unittest.skipIf(LINUX < [6, 6], "it needs Linux 6.6")
    def test_each_read_has_the_writers_last_store(self):
        expected = b"old\n"
        self.assertEqual(os.pread(self.reader, 99, 0), expected)
        with mmap.mmap(self.writer, 0) as pages:
            for word in (b"one", b"two", b"six"):
                pages[:3] = word
                self.assertEqual(os.pread(self.reader, 3, 0), word)
                os.write(self.writer, b"line\n")
                expected = word + expected[3:] + b"line\n"
                self.assertEqual(os.pread(self.reader, 99, 0), expected)
                if word == b"two":
                    os.fsync(self.writer)

    @known_bug("a reader's own mapping misses the stores of a writer that mapped the log later")
    def test_so_has_the_readers_own_mapping(self):
        with mmap.mmap(self.reader, 0, prot=mmap.PROT_READ) as read, mmap.mmap(self.writer, 0) as written:
            written[:3] = read[:3].upper()
            self.assertEqual(read[:], b"OLD\n")

    def test_the_readers_own_mapping_has_what_is_written_back(self):
        with mmap.mmap(self.reader, 0, prot=mmap.PROT_READ) as read, mmap.mmap(self.writer, 0) as written:
            self.assertEqual(read[:], b"old\n")
            written[:3] = b"new"
            written.flush()
            self.assertEqual(read[:], b"new\n")

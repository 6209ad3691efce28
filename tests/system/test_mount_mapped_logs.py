"""A reader beside a writer that has a log open with `a+`, and maps it only later."""

import errno
import mmap
import os

from mounts import MountTest, failing_with


class MappedLogsTest(MountTest):
    def setUp(self):
        super().setUp()
        (self.a / "log").write_bytes(b"old\n")
        self.writer, self.reader = (self.enterContext(open(self.a / "log", mode, buffering=0)).fileno()
                                    for mode in ("a+b", "rb"))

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

    def test_the_reader_can_map_only_a_copy(self):
        with failing_with(self, errno.ENODEV):
            mmap.mmap(self.reader, 0, mmap.MAP_SHARED, mmap.PROT_READ)
        with mmap.mmap(self.reader, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as copy:
            self.assertEqual(copy[:], b"old\n")

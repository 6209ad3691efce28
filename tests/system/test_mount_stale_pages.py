"""Readers get a file's saved bytes, although Linux has others in its pages."""

import errno
import os

from mounts import MountTest, failing_with
from test_mount_locks import Holder


class StalePages(MountTest):
    def write_two_records(self, second):
        (self.a / "f").write_text("old0old1")
        writers = [Holder(self, self.a), Holder(self, self.b)]
        first = "fcntl.lockf(f, fcntl.LOCK_EX, 4); os.pwrite(f, b'AAAA', 0)"
        for writer, steps in zip(writers, [first, second]):
            self.assertEqual(writer(f"f = os.open('f', os.O_RDWR); {steps}; os.read(f, 8)"), "ok")
        self.assertEqual(writers[0]("os.fsync(f)"), "ok")
        self.assertEqual([writer("os.close(os.dup(f))") for writer in writers], ["ok", "ok"])
        return (self.b / "f").read_text()

    def test_after_two_machines_have_written_their_own_ranges(self):
        second = "fcntl.lockf(f, fcntl.LOCK_EX, 4, 4); os.pwrite(f, b'BBBB', 4)"
        self.assertEqual(self.write_two_records(second), "AAAABBBB")

    def test_after_one_of_them_has_allocated_its_range(self):
        second = "fcntl.lockf(f, fcntl.LOCK_EX, 4, 8); os.posix_fallocate(f, 8, 4); os.pwrite(f, b'BB', 8)"
        self.assertEqual(self.write_two_records(second), "AAAAold1BB\0\0")

    def test_after_a_write_has_been_refused(self):
        (self.a / "f").write_text("good" * 2048)
        with open(self.a / "f", "r+b", 0) as file:
            os.link(self.a / "f", self.a / "g")
            with failing_with(self, errno.EACCES):
                file.write(b"X" * 8192)
            self.assertEqual((self.a / "f").read_text()[:4], "good")

"""`wick put` to a name whose file is open on a mount."""

import errno
import fcntl
import os
import unittest

from cluster import eventually
from mounts import MountTest, failing_with, shell


class Put(MountTest):
    def put(self):
        local = self.cluster.scratch / self.a.name
        local.write_text("put")
        self.cluster.run("put", local, f"{self.name}/f")

    def test_a_reader_keeps_its_bytes_even_if_another_then_locks_the_name(self):
        (self.b / "f").write_text("old")
        with open(self.a / "f") as reader:
            self.put()
            shell("flock -s f true", self.a)
            self.assertEqual(reader.read(), "old")

    def test_after_a_rewrite_it_does_so_until_its_machine_locks_the_file(self):
        (self.b / "f").write_text("old")
        with open(self.a / "f") as reader:
            (self.b / "f").write_text("new")
            self.assertEqual((shell("cat f", self.a), os.pread(reader.fileno(), 9, 0)), ("new", b"old"))
            fcntl.flock(reader, fcntl.LOCK_SH)
            self.assertEqual(reader.read(), "new")

    def test_a_private_file_that_is_closed_later_replaces_its_version(self):
        with open(self.a / "f", "wb", buffering=0) as file:
            file.write(b"one ")
            self.put()
            file.write(b"two")
        self.assertEqual((self.b / "f").read_text(), "one two")

    def test_one_that_has_been_synced_is_refused_and_kept_as_after_a_rename_onto_its_name(self):
        with failing_with(self, errno.ESTALE), open(self.a / "f", "wb", buffering=0) as file:
            file.write(b"one ")
            os.fsync(file.fileno())
            self.put()
            file.write(b"two")
        self.assertEqual((self.b / "f").read_text(), "put")
        self.assertEqual(eventually(lambda: self.unfinished("f")), [b"one two"])


if __name__ == "__main__":
    unittest.main()

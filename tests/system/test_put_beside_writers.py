"""`wick put` to a name whose file is open on a mount."""

import contextlib
import os
import unittest

from cluster import known_bug
from mounts import MountTest, shell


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

    @known_bug("a lock shows another machine's rewrite to every reader of the file on its mount")
    def test_so_it_does_after_a_rewrite(self):
        (self.b / "f").write_text("old")
        with open(self.a / "f") as reader:
            (self.b / "f").write_text("new")
            shell("flock -s f true", self.a)
            seen = reader.read()
        self.assertEqual(seen, "old")

    @known_bug("a put fails a truncating writer that has synced, as a rename onto its name does")
    def test_a_truncating_writer_that_closes_later_replaces_its_version(self):
        with contextlib.suppress(OSError), open(self.a / "f", "wb", buffering=0) as file:
            file.write(b"one ")
            os.fsync(file.fileno())
            self.put()
            file.write(b"two")
        self.assertEqual((self.b / "f").read_text(), "one two")


if __name__ == "__main__":
    unittest.main()

"""`wick put` writes the file at a name, as `>` does."""

import fcntl
import os
import unittest

from mounts import MountTest, shell


class Put(MountTest):
    def puts(self):
        tree = self.cluster.scratch / self.a.name
        tree.mkdir()
        (tree / "f").write_text("put")
        yield lambda: self.cluster.run("put", tree / "f", f"{self.name}/f")
        (tree / "f").write_text("put again")
        yield lambda: self.cluster.run("put", "-r", tree, self.name)

    def test_a_truncating_writer_that_closes_later_replaces_its_version(self):
        for put in self.puts():
            with open(self.a / "f", "wb", buffering=0) as file:
                file.write(b"one ")
                os.fsync(file.fileno())
                put()
                self.assertIn("put", (self.b / "f").read_text())
                file.write(b"two")
            self.assertEqual((self.b / "f").read_text(), "one two")

    def test_the_files_lock_still_keeps_others_out(self):
        (self.a / "f").write_text("old")
        with open(self.a / "f") as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            for put in self.puts():
                put()
                with open(self.b / "f") as other:
                    self.assertRaises(BlockingIOError, fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def test_a_hard_link_keeps_the_old_file(self):
        shell("printf old > f; ln f other", self.a)
        next(self.puts())()
        self.assertEqual(shell("cat f other; test ! f -ef other", self.b), "putold")


if __name__ == "__main__":
    unittest.main()

"""A listing of a small folder is of one moment."""

import os

from mounts import MountTest, shell

LOOP = """
import os
renames = 0
with os.scandir("frames") as entries:
    for entry in entries:
        os.rename(entry.path, "frames/old_" + entry.name)
        renames += 1
print(renames)
"""


class Listings(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def frames(self, count):
        local = self.cluster.scratch / f"frames-{count}"
        local.mkdir()
        names = [f"beauty.{frame:04}.exr" for frame in range(count)]
        for name in names:
            (local / name).touch()
        self.cluster.run("put", "-r", local, f"{self.name}/frames")
        return names

    def test_a_loop_renames_each_file_once(self):
        names = self.frames(5)
        (self.a / "loop.py").write_text(LOOP)
        self.assertEqual(shell("python3 loop.py", self.a), "5\n")
        self.assertEqual(self.job("python3 loop.py").stdout, b"5\n")
        self.assertEqual(sorted(os.listdir(self.b / "frames")), ["old_old_" + name for name in names])

    def test_one_that_takes_many_reads_shows_no_later_change(self):
        names = self.frames(3000)
        with os.scandir(self.a / "frames") as entries:
            seen = [next(entries).name]
            (self.a / "frames" / names[0]).rename(self.a / "frames/z")
            (self.b / "frames" / names[-1]).rename(self.b / "frames/a")
            seen += [entry.name for entry in entries]
        self.assertEqual(seen, names)

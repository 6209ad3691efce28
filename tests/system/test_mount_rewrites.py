"""A rewritten file keeps its name in Linux, and what follows its close works as on a local disk."""

import os
import tempfile
from pathlib import Path

from mounts import MountTest
from test_mount_sequels import SEQUELS, describe, tree


class RewritesTest(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_a_save_does_not_take_the_name_from_its_own_file(self):
        """That would need the folder's lock, which a removal holds while it waits for the save."""
        self.cluster.run("put", "-", f"{self.name}/f", input=b"old")
        with open(self.b / "f", "wb", buffering=0) as file:
            file.write(b"new")
            os.fsync(file.fileno())
            self.assertEqual(os.readlink(f"/proc/self/fd/{file.fileno()}"), str(self.b / "f"))

    def test_both_machines_see_the_result_of_the_next_call(self):
        local = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for root in (local, self.a):
            (root / "folder").mkdir()
            for number in range(len(SEQUELS)):
                (root / f"{number}").write_text("old")
        for number, sequel in enumerate(SEQUELS):
            names = f"{number}", f"{number}.other"
            for root in (local, self.b):
                (root / names[0]).write_text("rewritten")
                sequel(*(root / name for name in names))
            for path in (root / name for root in (self.b, self.a) for name in names):
                self.assertEqual(describe(path), describe(local / path.name), path)
        self.assertEqual(tree(self.a), tree(local))

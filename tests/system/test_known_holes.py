"""An open bug of files with holes, which the README describes."""

import os

from cluster import known_bug
from mounts import MountTest


class KnownHoles(MountTest):
    @known_bug("a mount counts a hole as used space")
    def test_a_hole_takes_no_blocks(self):
        (self.a / "volume").write_bytes(os.urandom(4096))
        os.truncate(self.a / "volume", 64 << 20)
        self.assertLess((self.b / "volume").stat().st_blocks * 512, 4 << 20)

"""A workstation fetches the next frames of a sequence that is being played."""

import os

from cluster import eventually
from mounts import MountTest

SIZE = 5 << 20


class PlaybackTest(MountTest):
    def served(self):
        nodes = self.cluster.json("status", "--counters", status=None).values()
        return sum((counters or {}).get("file_bytes_served_total", 0) for counters in nodes)

    def test_frames_are_fetched_ahead_and_one_that_is_then_replaced_is_not_shown(self):
        frames = {f"shot.{number:04}.exr": os.urandom(SIZE) for number in range(5)}
        for name, frame in frames.items():
            (self.b / name).write_bytes(frame)
        for name in list(frames)[:2]:
            (self.a / name).read_bytes()
        eventually(lambda: self.served() >= len(frames) * SIZE)
        frames["shot.0003.exr"] = os.urandom(SIZE)
        (self.b / "shot.0003.exr").write_bytes(frames["shot.0003.exr"])
        for name, frame in frames.items():
            self.assertTrue((self.a / name).read_bytes() == frame, name)

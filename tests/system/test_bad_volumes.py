"""Real servers with bad sectors among their files."""

import os
import re
import shutil
import time
from pathlib import Path

from cluster import eventually
from failing_disks import SERVERS, VICTIM, FailingDiskTest, largest, spoil


class BadVolumeTest(FailingDiskTest):
    def volumes(self, name: str) -> list[Path]:
        return sorted(self.disk(name).glob("volumes/[0-9a-f]*"))

    def test_in_volumes_and_their_index(self) -> None:
        spoil(largest(self.disk(VICTIM).glob("holdings-1/MANIFEST-*")), 0)
        *_, second, first = sorted(self.volumes(VICTIM), key=lambda volume: volume.stat().st_size)
        spoil(first)
        os.setxattr(second, "user.bad", b"inode")
        self.await_health()
        eventually(lambda: not first.exists(), what="the compaction of the volume with the bad sector")
        self.check_contents(without="s0")
        self.await_health()
        self.check_contents(without="s2")

    def needed_bytes(self, volume: Path) -> int:
        """An offset near its middle, in a chunk that this server has only once."""
        everything = b"".join(map(Path.read_bytes, self.volumes(VICTIM)))
        held = volume.read_bytes()
        full_chunks = re.finditer(rb"WKV1\x00\x04\x00\x00(.{48})", held, re.DOTALL)
        needed = [each.end() + 4096 for each in full_chunks if everything.count(each[1]) == 1]
        return min(needed, key=lambda offset: abs(offset - len(held) // 2))

    def test_in_a_volume_of_a_running_server(self) -> None:
        volume = largest(self.volumes(VICTIM))
        offset = self.needed_bytes(volume)
        self.own.run("up")
        # A server that meets the sector while it still reads its volumes at the start mends it another way.
        self.await_health()
        spoil(volume, offset)
        self.check_contents()
        eventually(lambda: b"mended blob" in (self.own.data(VICTIM).parent / "log").read_bytes(), 60)
        self.await_health()
        self.check_contents(without="s0")

    def test_volumes_that_fail_while_every_index_is_rebuilt_are_not_taken_for_empty(self) -> None:
        volumes = [volume for name in SERVERS for volume in self.volumes(name)]
        for name in SERVERS:
            shutil.rmtree(self.disk(name) / "holdings-1")
        for volume in volumes:
            spoil(volume)
        self.launch()
        time.sleep(35)  # Compaction first looks after 30 s.
        for volume in filter(Path.exists, volumes):
            os.removexattr(volume, "user.bad")
        self.await_health()
        self.check_contents()

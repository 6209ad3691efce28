"""A server's disk: ext4 on a loop device, so that it can fill up and can lose power.

Shutting ext4 down without flushing its journal drops all that was not synced, as a power cut does.
"""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

from system import prove, shell, wait_until

EXT4_IOC_SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


class Disk:
    def __init__(self, image: Path, folder: Path, gibibytes: int, *options: str) -> None:
        self.image = image
        self.folder = folder
        folder.mkdir()
        shell("mkfs.ext4", "-m", 0, "-b", 4096, *options, image, f"{gibibytes}G")
        self.mount()

    def mount(self) -> None:
        shell("mount", "-o", "loop,discard", self.image, self.folder)

    def shut_down(self) -> None:
        """Every call then gives EIO, until it is mounted again."""
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, NO_FLUSH)
        os.close(folder)
        written = subprocess.run(["touch", self.folder / "probe"], capture_output=True)
        prove(written.returncode != 0, "a disk's shutdown")

    def unmount(self) -> None:
        wait_until(lambda: subprocess.run(["umount", "--quiet", self.folder]).returncode == 0, "an unmount")

    def cut_power(self) -> None:
        self.shut_down()
        self.unmount()
        self.mount()

    def discard(self) -> None:
        shell("umount", "--lazy", self.folder)
        self.image.unlink()

    def sync(self) -> None:
        """Needed after the check's own changes, or a later power cut would spoil a second disk."""
        shell("sync", "--file-system", self.folder)

    def replace(self, contents: Path | None) -> None:
        shell("find", self.folder, "-mindepth", 1, "-delete")
        prove(not os.listdir(self.folder), "the wiping of a disk")
        if contents:
            shell("cp", "-a", f"{contents}/.", self.folder)
        self.sync()

    def fill(self) -> None:
        room = max(shutil.disk_usage(self.folder).free - (4 << 20), 1)
        said = shell("sh", "-c", f'fallocate -l {room} "$0"; LC_ALL=C cat /dev/zero 2>&1 >> "$0"; true',
                     self.folder / "filler")
        prove("No space left" in said, "the filling of a disk")

    def make_room(self) -> None:
        (self.folder / "filler").unlink(missing_ok=True)
        self.sync()

    def files(self) -> list[Path]:
        return [path for path in self.folder.rglob("*") if path.is_file() and path.stat().st_size]

    def holds(self, mark: bytes) -> bool:
        return any(mark in path.read_bytes() for path in self.files() if path.name != "reserve")

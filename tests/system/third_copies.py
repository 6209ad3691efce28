"""Waiting for third copies, and keeping them from being made."""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import Cluster, eventually


def short_of_third(cluster: Cluster) -> int | None:
    count: int | None = cluster.json("status", status=None)["files_short_of_third_copy"]
    return count


def await_third_copies(cluster: Cluster, patience: float = 60) -> None:
    eventually(lambda: short_of_third(cluster) == 0, patience, "three copies of everything")


def move_volumes(test: unittest.TestCase, cluster: Cluster, servers: list[str], mebibytes: int) -> Path:
    """Moves the servers' volumes to one small disk, and returns its folder."""
    if os.geteuid() != 0:
        test.skipTest("it mounts a small disk")
    disk = Path(test.enterContext(tempfile.TemporaryDirectory()))
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}M", "tmpfs", disk], check=True)
    test.addCleanup(subprocess.run, ["umount", "--lazy", disk])
    cluster.run("down")
    for server in servers:
        volumes = cluster.data(server) / "volumes"
        volumes.mkdir(exist_ok=True)
        shutil.move(volumes, disk / server)
        volumes.symlink_to(disk / server)
    cluster.run("up")
    return disk


def fill(disk: Path, percent: int) -> Path:
    """Returns the file that takes up the room. From 81%, saves still fit, but third copies do not."""
    with (disk / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).total * percent // 100)
    return disk / "filler"

"""Puts old copies of servers' folders back, and reads what their witnesses know."""

import os
import shutil
import time
from pathlib import Path

from cluster import Cluster, witnesses_in_memory

FOLDERS = [f"d{number}" for number in range(12)]
HOLDERS = ["s0", "s1"]


def replace(folder: Path, copy: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def roll_back(folder: Path, copy: Path) -> None:
    """As a snapshot below the file system does, which leaves each stamp just ahead of its change time."""
    replace(folder, copy)
    for stamp in folder.rglob("original.stamp"):
        os.utime(stamp, (0, time.time() + 9))


def forget_memory(cluster: Cluster) -> None:
    """As a restart of the machine does."""
    for file in witnesses_in_memory(cluster.dir):
        file.unlink()


def progress(node: Path, in_memory: bool = False) -> dict[int, int]:
    """How far the node has recorded each server's log to have got."""
    known: dict[int, int] = {}
    for file in witnesses_in_memory(node) if in_memory else node.glob("witness.*"):
        numbers = [int(word) for word in file.read_text().partition("\n")[0].split()[51:]]
        for server, count in zip(numbers[::2], numbers[1::2]):
            known[server] = max(known.get(server, 0), count)
    return known

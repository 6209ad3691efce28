"""What nodes and mounts hold stays within its bound."""

import ctypes
import os
import platform
import sys
import unittest
from pathlib import Path
from typing import Any

from cluster import SANITIZED, eventually
from mounts import MountTest

MIB = 1 << 20
LINUX = tuple(int(part) for part in platform.release().split(".")[:2])

# The second write doubles each draft's buffer.
WRITE_IN_TWO_PARTS = """
for number in $(seq 400); do { head -c 65536 /dev/urandom; echo; } > $number; done
"""


def handle_of(path: Path) -> bytes:
    """It has the mount's id for the inode, which changes only if Linux has forgotten the inode meanwhile."""
    handle = ctypes.create_string_buffer((128).to_bytes(4, sys.byteorder), 136)
    if ctypes.CDLL(None).name_to_handle_at(-1, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0) != 0:
        raise OSError(f"Linux gives no handle for {path}")
    return handle.raw


class Memory(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def figures(self, node: str) -> Any:
        return self.cluster.figures("--memory")[node]

    def test_every_role_says_what_it_holds(self) -> None:
        for node in ("s0", "p0", "w0"):
            self.assertGreater(self.figures(node)["process_resident_bytes"], MIB)
        self.assertGreater(self.figures("s0")["replica_log_bytes"], 0)
        self.assertRegex(self.cluster.text("status", "--memory", "--timeout", 30),
                         r"\np0\n(  .*\n)*  process_stacks +\d+\n")

    def test_an_index_of_files_that_keep_changing_stays_small(self) -> None:
        sizes = []
        source = self.cluster.scratch / "changing"
        source.mkdir()
        for number in range(300):
            (source / f"{number:0200}").touch()
        for turn in range(12):
            self.cluster.run("put", "-r", source, f"{self.name}/{turn}")
            self.job(f"ls {turn} > /dev/null; test ! -e {turn}/none")
            self.cluster.run("rm", "-r", f"{self.name}/{turn}")
            sizes.append(self.figures("p0")["shared_index_bytes"])
        self.assertGreater(sizes[1], 300 * 200)
        self.assertLess(max(sizes), 2 * sizes[1])

    @unittest.skipIf(SANITIZED, "the sanitizers have an allocator of their own")
    def test_the_file_cache_takes_no_more_than_its_setting(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        cluster.configure(file_cache="16M")
        before = cluster.figures("--memory")["p0"]["process_heap_bytes"]
        cluster.run("run", "--", "bash", "-euc", WRITE_IN_TWO_PARTS)

        def growth() -> int:
            return int(cluster.figures("--memory")["p0"]["process_heap_bytes"] - before)

        eventually(lambda: growth() > 12 * MIB, 90, "a measure of the full cache")
        self.assertLess(growth(), 19 * MIB)

    @unittest.skipIf(LINUX < (6, 18), "only memory pressure makes this Linux forget a directory")
    def test_a_mount_forgets_old_directories_but_not_one_in_use(self) -> None:
        _, folder = self.new_mount("w1", "--cache", "2M")
        (folder / "used").mkdir()
        used = os.open(folder / "used", os.O_PATH)
        self.addCleanup(os.close, used)
        (first := folder / "first").mkdir()
        before = handle_of(first)
        for number in range(2000):
            (folder / str(number)).mkdir()
        eventually(lambda: handle_of(first) != before)  # Linux is asked to forget it in the background.
        self.assertEqual(os.readlink(f"/proc/self/fd/{used}"), str(folder / "used"))

"""Real servers whose replicated state is old, damaged or on a full disk."""

import os
import random
import shutil
import subprocess
import unittest
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, ClusterTest, eventually
from tables import await_tables, largest_table

VICTIM = "s1"


def flip_bits(files: list[Path]) -> None:
    chance = random.Random(1)
    for file in files:
        data = bytearray(file.read_bytes())
        for _ in range(20 if data else 0):
            data[chance.randrange(min(len(data), 8192))] ^= 1 << chance.randrange(8)
        file.write_bytes(data)


def make_names(cluster: Cluster, prefix: str) -> set[str]:
    """Top-level directories, which are spread over all the groups."""
    names = {f"{prefix}{number}" for number in range(24)}
    for name in names:
        cluster.run("mkdir", "-p", f"/{name}/inner")
    return names


class SpoiledDiskTest(ClusterTest):
    shape = None

    def check_recovery(self, spoil: Callable[[Path, Path], object]) -> Cluster:
        """`spoil` gets the victim's folder of replicas, and an earlier copy of it."""
        cluster = self.new_cluster().up()
        folder, earlier = cluster.data(VICTIM) / "replica", cluster.scratch / "earlier"
        names = make_names(cluster, "early")
        cluster.run("fault", "kill", VICTIM)
        shutil.copytree(folder, earlier)
        cluster.run("node", "start", VICTIM)
        # These reach only the victim and s0, so losing them there would let s2 outvote s0.
        cluster.run("fault", "kill", "s2")
        names |= make_names(cluster, "late")
        cluster.run("fault", "kill", "s0", VICTIM)
        spoil(folder, earlier)

        cluster.run("node", "start", VICTIM, "s2")
        cluster.error("ls", "/", "--timeout", "1s")
        cluster.run("node", "start", "s0")
        eventually(lambda: len(cluster.nodes()[VICTIM]["leads"]) >= 4, what="the victim's return to leading")
        self.assertLessEqual(names, {name.rstrip("/") for name in cluster.text("ls", "/").split()})
        for name in names:
            cluster.run("stat", f"/{name}/inner")
        return cluster

    def test_an_old_disk(self) -> None:
        def roll_back(folder: Path, earlier: Path) -> None:
            shutil.rmtree(folder)
            earlier.rename(folder)
        self.check_recovery(roll_back)

    def test_a_damaged_log(self) -> None:
        cluster = self.check_recovery(lambda folder, _: flip_bits(sorted(folder.glob("log/*"))))
        self.assertTrue((cluster.data(VICTIM) / "replica/log.damaged").exists())

    def test_a_damaged_store(self) -> None:
        cluster = self.check_recovery(lambda folder, _: flip_bits(sorted(folder.glob("store/*"))))
        self.assertTrue((cluster.data(VICTIM) / "replica/store.damaged").exists())

    def test_a_server_is_not_ready_while_damage_lies_deep_in_its_store(self) -> None:
        cluster = self.new_cluster().up()
        links = cluster.scratch / "links"
        links.mkdir()
        for number in range(2000):
            (links / str(number)).symlink_to(os.urandom(1500).hex())
        cluster.run("put", "-r", links, "/links")
        cluster.run("down")
        cluster.run("up")
        store = cluster.data(VICTIM) / "replica/store"
        await_tables(store)
        cluster.run("fault", "kill", VICTIM)
        with open(largest_table(store), "r+b") as table:
            table.seek(table.seek(0, os.SEEK_END) // 2)
            table.write(b"garbage")
        cluster.run("node", "start", VICTIM)
        eventually(lambda: not cluster.nodes()[VICTIM]["waiting_for"])
        self.assertTrue((cluster.data(VICTIM) / "replica/store.damaged").exists())

        cluster.run("fault", "kill", "s2")
        shutil.rmtree(cluster.data("s2"))
        cluster.run("node", "start", "s2")
        self.assertEqual(len(cluster.text("ls", "/links").split()), 2000)

    def test_a_store_that_is_missing(self) -> None:
        self.check_recovery(lambda folder, _: shutil.rmtree(folder / "store"))


@unittest.skipUnless(os.geteuid() == 0, "mounting a small disk needs root")
class FullDiskTest(ClusterTest):
    shape = None

    def test_names_can_be_removed_once_something_else_has_filled_the_disk(self) -> None:
        cluster = Cluster()
        cluster.dir.mkdir()
        if subprocess.call(["mount", "-t", "tmpfs", "-o", "size=256m", "wick-test", cluster.dir]) != 0:
            self.skipTest("cannot mount a small disk here")
        self.addCleanup(shutil.rmtree, cluster.root, ignore_errors=True)
        self.addCleanup(subprocess.run, ["umount", "--lazy", cluster.dir])
        self.addCleanup(cluster.close)
        cluster.up()
        names = make_names(cluster, "doomed")
        reserves = [cluster.data(f"s{number}") / "replica/reserve" for number in range(3)]
        eventually(lambda: all(each.stat().st_size == 16 << 20 for each in reserves), what="full reserves")
        with self.assertRaises(OSError), open(cluster.dir / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))

        for name in names:
            cluster.run("rm", "-r", f"/{name}")
        self.assertNotIn("doomed", cluster.text("ls", "/"))
        eventually(lambda: min(each.stat().st_size for each in reserves) < 16 << 20, what="use of a reserve")

"""A server refuses data that is not its own, in whole or in part, and leaves it as it was."""

import os
import re
import shutil
import tarfile
from pathlib import Path

from cluster import Cluster, ClusterTest
from released_data import RELEASED

PARTS = ["", "replica/log", "replica/store", "volumes", "holdings-1"]


def contents(folder: Path) -> dict[Path, bytes | bool]:
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


class ForeignDisks(ClusterTest):
    shape = None

    def check_refused(self, cluster: Cluster, donor: Path, part: str, cause: str) -> None:
        own, kept = cluster.data("s0") / part, cluster.scratch / "kept"
        own.rename(kept)
        shutil.copytree(donor / part, own)
        before = contents(cluster.data("s0"))
        with self.subTest(part=part, cause=cause):
            self.assertRegex(cluster.error("node", "start", "s0"), f"data/{part}.*{cause}.*untouched")
            self.assertTrue(contents(cluster.data("s0")) == before)
        cluster.run("down")
        shutil.rmtree(own)
        kept.rename(own)

    def filled(self) -> Cluster:
        cluster = self.new_cluster().up()
        for number in range(12):
            cluster.run("put", "-", f"/{number}", input=os.urandom(50_000))
        cluster.run("down")
        return cluster

    def released(self, name: str) -> Cluster:
        cluster = self.new_cluster()
        with tarfile.open(RELEASED / f"7bee117-{name}.tar.xz") as archive:
            archive.extractall(cluster.root)
        return cluster

    def test_marked_data(self) -> None:
        cluster, other = self.filled(), self.filled()
        for part in PARTS:
            self.check_refused(cluster, other.data("s0"), part, "another cluster")
            self.check_refused(cluster, cluster.data("s1"), part, "another server, s1")
        volume = max(cluster.data("s1").glob("volumes/[0-9a-f]*"))
        stray = Path(shutil.copy(volume, cluster.data("s0") / "volumes"))
        self.assertIn(f"{stray.name} was written by another server", cluster.error("node", "start", "s0"))
        stray.unlink()
        (cluster.data("s0") / "volumes/OWNER").write_bytes(b"damaged" * 20)
        cluster.run("up")
        self.assertEqual(cluster.json("fsck", "--read", "/")["problems"], [])

    def test_files_that_were_copied_one_by_one(self) -> None:
        cluster, other = self.filled(), self.filled()
        donors = {cluster.data("s1"): "another server, s1", other.data("s0"): "another cluster"}
        for number, (donor, cause) in enumerate(donors.items()):
            mixed = Path(shutil.copytree(donor, cluster.scratch / f"mixed{number}"))
            for part in ("replica/log", "replica/store"):
                shutil.copy(cluster.data("s0") / part / "OWNER", mixed / part)
                self.check_refused(cluster, mixed, part, cause)
                (mixed / part / "OWNER").unlink()
                self.check_refused(cluster, mixed, part, cause)
        cluster.run("up")
        self.assertEqual(cluster.json("fsck", "--read", "/")["problems"], [])

    def test_what_a_crash_left_behind_stays_too(self) -> None:
        cluster = self.filled()
        (binned := cluster.data("s1") / ".removed/0").mkdir(parents=True)
        (binned / "half-removed").write_bytes(b"x")
        self.check_refused(cluster, cluster.data("s1"), "", "another server, s1")
        cluster.run("up")
        self.assertFalse(binned.exists())

    def test_data_whose_marks_are_lost(self) -> None:
        cluster, other = self.filled(), self.filled()
        donors = {cluster.data("s1"): "another server, s1", other.data("s0"): "another cluster"}
        for donor, cause in donors.items():
            for number, mark in enumerate(sorted(donor.rglob("OWNER"))):
                mark.write_bytes(b"damaged" * 20) if number % 2 else mark.unlink()
            self.check_refused(cluster, donor, "", cause)
            for part in ("replica", "holdings-1"):
                shutil.rmtree(donor / part)
            self.check_refused(cluster, donor, "", cause)
        cluster.run("up")
        self.assertEqual(cluster.json("fsck", "--read", "/")["problems"], [])

    def test_data_that_7bee117_stored(self) -> None:
        cluster, other = self.released("stopped"), self.released("killed")
        # The released cluster's own addresses may be in use by another test.
        settings = cluster.dir / "nodes/s0/node.toml"
        settings.write_text(re.sub(r':\d+"', f':{10000 + os.getpid() % 20000}"', settings.read_text()))
        for part in PARTS[:-1]:
            self.check_refused(cluster, other.data("s0"), part, "another cluster")
        # Only the log's first file has the roster.
        (other.data("s0") / "replica/log/0").write_bytes(b"")
        self.check_refused(cluster, other.data("s0"), "replica/log", "another cluster than")
        for part in ("", "volumes"):
            self.check_refused(cluster, cluster.data("s1"), part, "another server, s1")
        self.check_refused(cluster, cluster.data("s1"), "holdings-1", "other volumes")

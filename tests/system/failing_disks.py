"""The fixture for tests of disks that give EIO: three servers, each on a `failing_disk`."""

import os
import subprocess
import unittest
from collections.abc import Iterable
from pathlib import Path

from cluster import BUILD, Cluster, ClusterTest, eventually
from tables import await_tables, largest_table
from third_copies import await_third_copies

SERVERS = ("s0", "s1", "s2")
VICTIM = "s1"
LINKS = 2000


def largest(files: Iterable[Path]) -> Path:
    return max(files, key=lambda file: file.stat().st_size)


def spoil(file: Path, start: int | None = None) -> None:
    start = file.stat().st_size // 2 if start is None else start
    os.setxattr(file, "user.bad", f"{start} {start + 4096}".encode())


@unittest.skipUnless(os.geteuid() == 0, "mounting the disks needs root")
class FailingDiskTest(ClusterTest):
    shape = None

    def setUp(self) -> None:
        """Leaves a stopped cluster with names in its tables and files in its volumes."""
        cluster = self.own = Cluster()
        self.addCleanup(cluster.delete)
        cluster.up()
        self.tree = cluster.scratch / "tree"
        self.tree.mkdir()
        for number in range(LINKS):
            (self.tree / f"link{number}").symlink_to(os.urandom(1500).hex())
        for number in range(12):
            (self.tree / f"file{number}").write_bytes(os.urandom(700_000))
            # Small files go to a volume of their own, so there are two even if no large writes overlap.
            (self.tree / f"small{number}").write_bytes(os.urandom(30_000))
        for copy in range(3):
            cluster.run("put", "-r", self.tree, f"/tree{copy}")
        for name in SERVERS:
            await_tables(cluster.data(name) / "replica/store")
        await_third_copies(cluster)
        cluster.run("down")
        for name in SERVERS:
            cluster.data(name).rename(self.disk(name))
            cluster.data(name).mkdir()
            process = subprocess.Popen([BUILD / "failing_disk", self.disk(name), cluster.data(name)])
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)
            self.addCleanup(subprocess.run, ["umount", "--lazy", cluster.data(name)])
            eventually(cluster.data(name).is_mount, what="the disk")
        self.addCleanup(cluster.close)

    def disk(self, name: str) -> Path:
        return self.own.root / f"disk-{name}"

    def table(self, name: str) -> Path:
        return largest_table(self.disk(name) / "replica/store")

    def fail_calls(self, reads: int, others: int) -> None:
        for name in SERVERS:
            os.setxattr(self.disk(name), "user.fail", f"{reads} {others}".encode())

    def launch(self) -> None:
        """Starts the servers that are not running, as systemd would, and does not wait for them."""
        for name in SERVERS:
            self.own.run("node", "start", name, "--timeout", "50ms", status=None)

    def set_aside(self) -> list[str]:
        return [f"{name}/{path.name}" for name in SERVERS
                for path in self.disk(name).glob("replica/*.damaged")]

    def await_health(self) -> None:
        def healthy() -> bool:
            self.launch()
            status = self.own.json("status", status=None)
            servers = [node for node in status["nodes"] if node["name"] in SERVERS]
            return all(node["leads"] and not node["waiting_for"] for node in servers) and \
                status["files_short_of_third_copy"] == 0
        eventually(healthy, 90, "a healthy cluster")

    def check_contents(self, without: str | None = None) -> None:
        if without:
            self.own.run("fault", "kill", without)
        for copy in range(3):
            back = self.own.scratch / os.urandom(4).hex()
            self.own.run("get", "-r", f"/tree{copy}", back)
            subprocess.run(["diff", "-rq", "--no-dereference", self.tree, back], check=True)

    def check_recovery(self, folder: str) -> None:
        self.launch()
        eventually(self.set_aside, 60, "the setting aside")
        self.await_health()
        self.assertEqual(self.set_aside(), [f"{VICTIM}/{folder}.damaged"])
        self.check_contents(without="s0")

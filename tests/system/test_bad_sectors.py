"""Real servers on disks that give EIO: at one place for good, or everywhere for a while."""

import os
import shutil
import subprocess
import time
import unittest
from collections.abc import Iterable
from pathlib import Path

from cluster import BUILD, Cluster, ClusterTest, eventually

SERVERS = ("s0", "s1", "s2")
VICTIM = "s1"
LINKS = 2000
LONGER_THAN_PATIENCE = 14  # Seconds. A server takes ten to call a sector bad.


def largest(files: Iterable[Path]) -> Path:
    return max(files, key=lambda file: file.stat().st_size)


def spoil(file: Path, start: int | None = None) -> None:
    start = file.stat().st_size // 2 if start is None else start
    os.setxattr(file, "user.bad", f"{start} {start + 4096}".encode())


@unittest.skipUnless(os.geteuid() == 0, "mounting the disks needs root")
class BadSectorTest(ClusterTest):
    shape = None

    def setUp(self) -> None:
        """Leaves a stopped cluster with names in its tables and files in its volumes."""
        cluster = self.own = Cluster()
        self.addCleanup(shutil.rmtree, cluster.root, ignore_errors=True)
        cluster.up()
        self.tree = cluster.scratch / "tree"
        self.tree.mkdir()
        for number in range(LINKS):
            (self.tree / f"link{number}").symlink_to(os.urandom(1500).hex())
        for number in range(12):
            (self.tree / f"file{number}").write_bytes(os.urandom(700_000))
        for copy in range(3):
            cluster.run("put", "-r", self.tree, f"/tree{copy}")
        for store in (cluster.data(name) / "replica/store" for name in SERVERS):
            eventually(lambda: sum(table.stat().st_size for table in store.glob("*.sst")) > 2 << 20)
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
        return largest(self.disk(name).glob("replica/store/*.sst"))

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
                status["files_short_of_copies"] == 0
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

    def test_in_a_table(self) -> None:
        spoil(self.table(VICTIM))
        self.check_recovery("store")

    def test_in_the_inode_of_a_table(self) -> None:
        os.setxattr(self.table(VICTIM), "user.bad", b"inode")
        self.check_recovery("store")

    def test_in_the_manifest(self) -> None:
        spoil(largest(self.disk(VICTIM).glob("replica/store/MANIFEST-*")), 0)
        self.check_recovery("store")

    def test_in_the_log(self) -> None:
        spoil(self.disk(VICTIM) / "replica/log/0")
        self.check_recovery("log")

    def test_that_a_compaction_meets(self) -> None:
        self.own.run("up")
        pid = self.own.nodes()[VICTIM]["pid"]
        spoil(self.table(VICTIM))
        for copy in range(3, 15):
            self.own.run("put", "-r", self.tree, f"/tree{copy}")
        self.assertEqual(self.own.nodes()[VICTIM]["pid"], pid)
        self.check_recovery("store")

    def test_where_the_log_is_about_to_be_written(self) -> None:
        self.own.run("up")
        log = max(self.disk(VICTIM).glob("replica/log/*"), key=lambda file: file.stat().st_mtime)
        spoil(log, len(log.read_bytes().rstrip(b"\0")) + (256 << 10))
        self.own.run("fault", "kill", "s0")
        self.own.run("put", "-r", self.tree, "/more")
        self.assertEqual((os.listxattr(log), self.set_aside()), ([], []))

    def test_a_majority_with_bad_sectors_keeps_its_stores(self) -> None:
        tables = [self.table(name) for name in SERVERS[:2]]
        for table in tables:
            spoil(table)
        self.launch()
        eventually(lambda: all("can spare it" in (self.own.nodes()[name]["waiting_for"] or "")
                               for name in SERVERS[:2]), what="the reason in `wick status`")
        time.sleep(3)
        self.assertEqual(self.set_aside(), [])
        os.removexattr(tables[0], "user.bad")
        self.check_recovery("store")

    def check_passing_failure(self, reads: int, others: int) -> None:
        """Once while the servers run, and then at every start that they try."""
        self.own.run("up")
        self.fail_calls(reads, others)
        self.own.run("get", "-r", "/tree0", "lost", "--timeout", "2s", status=None)
        self.own.run("put", "-r", self.tree, "/lost", "--timeout", "2s", status=None)
        for pause in (0.3, 0.3, 0.3, 0.3, 0.3, LONGER_THAN_PATIENCE):
            self.own.run("fault", "kill", *SERVERS, status=None)
            self.launch()
            time.sleep(pause)
        self.fail_calls(0, 0)
        self.await_health()
        self.assertEqual(self.set_aside(), [])
        for name in SERVERS:
            self.assertNotIn(b"rebuilding the index", (self.own.data(name).parent / "log").read_bytes())
        self.check_contents()

    def test_every_read_fails_for_a_while_on_every_server(self) -> None:
        self.check_passing_failure(100, 0)

    def test_every_disk_is_away_for_a_while(self) -> None:
        self.check_passing_failure(100, 100)

    def test_any_call_may_fail_for_a_while_on_every_server(self) -> None:
        self.check_passing_failure(5, 2)

    def volumes(self, name: str) -> list[Path]:
        return sorted(self.disk(name).glob("volumes/*"))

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

    def test_in_a_volume_of_a_running_server(self) -> None:
        self.own.run("up")
        spoil(largest(self.volumes(VICTIM)))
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

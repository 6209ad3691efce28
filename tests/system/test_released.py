"""What each release has stored opens whole. A format may change only together with a migration."""

import fcntl
import json
import shutil
import tarfile
import tempfile
from pathlib import Path
from typing import Any

from cluster import Cluster, ClusterTest
from released_data import RELEASED, SIZES, content, describe_tree

import wick


class Released(ClusterTest):
    shape = None

    def open(self, path: Path) -> tuple[Cluster, Any]:
        # Its nodes have fixed addresses, so two builds' tests take turns.
        turn = self.enterContext(open(Path(tempfile.gettempdir(), "wick-test-released.lock"), "w"))
        fcntl.flock(turn, fcntl.LOCK_EX)
        cluster = self.new_cluster()
        with tarfile.open(path) as archive:
            archive.extractall(cluster.root)
        cluster.run("up")
        cluster.run("status", "--wait", "--timeout", 120)
        return cluster, json.loads((cluster.dir / "expected.json").read_text())

    def check_names_and_files(self, cluster: Cluster, w: wick.Connection, expected: Any) -> None:
        self.assertEqual(describe_tree(w), expected["tree"])
        self.assertEqual(cluster.json("fsck", "--read", "/")["problems"], [])
        self.assertEqual([], [*cluster.dir.glob("nodes/*/data/**/*.damaged")])
        for top, made in expected["made"].items():
            self.assertEqual(w.read(made["bare"]), b"bare")
            self.assertRaises(wick.Error, w.read, made["revoked"])
            self.assertIn(top[1:], cluster.text("user", "list"))
            service = wick.Service(w, cluster.dir / f"{top[1:]}.key")
            self.assertEqual(str(service.capability(1)), made["service"])

    def check_jobs_and_history(self, w: wick.Connection, top: str, made: Any) -> None:
        ended = w.job(made["ended"]).wait(60)
        self.assertEqual((ended.status, ended.stdout.count(b"\n"), ended.stderr), (3, 9999, b"err\nerr\n"))
        w.job(made["paused"]).resume()
        self.assertEqual(w.job(made["later"]).wait(60).stdout, b"a 3\n")
        self.assertEqual(w.read(w.restore(f"{top}/0/removed").capability), b"removed")
        self.assertEqual(w.read(w.restore(f"{top}/0/replaced").capability), b"first")

    def test_each_release(self) -> None:
        releases = list(RELEASED.iterdir())
        self.assertNotEqual(releases, [])
        for path in releases:
            cluster, expected = self.open(path)
            w = wick.connect(cluster.dir)
            self.check_names_and_files(cluster, w, expected)
            for top, made in expected["made"].items():
                self.check_jobs_and_history(w, top, made)

            # Files must stay for their other names, and a blank server must get all of it from the others.
            for top in expected["made"]:
                for number in range(len(SIZES)):
                    w.remove_tree(f"{top}/{number}")
                w.forget(top, recursive=True)
            cluster.run("fault", "kill", "s0")
            shutil.rmtree(cluster.data("s0"))
            cluster.run("node", "start", "s0")
            cluster.run("status", "--wait", "--timeout", 120)
            cluster.run("fault", "kill", "s1")
            w = wick.connect(cluster.dir)
            for top in expected["made"]:
                for number, size in enumerate(SIZES):
                    self.assertEqual(w.read(f"{top}/link-{number}"), content(size))
            self.doCleanups()

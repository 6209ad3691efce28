"""A cluster goes to the next release while it works. build/next/wick differs only in its versions."""

import contextlib
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import BUILD, ClusterTest, eventually
from mounts import Mount
from load import steady_calls


@contextlib.contextmanager
def next_release(cluster):
    """Commands in the block, and the nodes that they start, are of the next release."""
    cluster.prefix = ["sh", "-c", 'shift; exec "$0" "$@"', str(BUILD / "next/wick")]
    try:
        yield
    finally:
        cluster.prefix = []


@contextlib.contextmanager
def steady_saves(writer, reader):
    """Saves through one mount and reads through another, throughout the block. Gives a count of the saves."""
    stop = threading.Event()
    done = []

    def work():
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            data = os.urandom(20_000)
            (writer.path / "draft").write_bytes(data)
            (writer.path / "draft").rename(writer.path / "scene")
            assert (reader.path / "scene").read_bytes() == data
            done.append(number)

    with ThreadPoolExecutor(1) as pool:
        worker = pool.submit(work)
        try:
            yield lambda: worker.result() if worker.done() else len(done)
        finally:
            stop.set()
        worker.result()


class Upgrade(ClusterTest):
    shape = None

    def test_servers_go_one_at_a_time_with_no_failed_call_and_then_cannot_go_back(self):
        cluster = self.new_cluster().up(processors=1, workstations=2)
        mounts = [self.enterContext(contextlib.closing(Mount(cluster, node))) for node in ("w0", "w1")]

        def await_versions(of_cluster, *upgraded):
            wanted = {name: 8 if name in upgraded else 7 for name in ("s0", "s1", "s2", "p0", "w0", "w1")}

            def look():
                status = cluster.json("status")
                self.assertLessEqual(status["protocol"] or 0, of_cluster)
                found = {node["name"]: node["protocol"] for node in status["nodes"]}
                return (status["protocol"], found) == (of_cluster, wanted)
            eventually(look, what=f"protocol {of_cluster} with {upgraded} upgraded")

        with steady_calls(cluster), steady_saves(*mounts) as saves:
            with next_release(cluster):
                cluster.run("node", "restart", "s0", "s1")
            await_versions(7, "s0", "s1")
            cluster.run("node", "restart", "s1")
            await_versions(7, "s0")
            with next_release(cluster):
                cluster.run("node", "restart", "s1", "s2")
            await_versions(8, "s0", "s1", "s2")
            before = saves()
            eventually(lambda: saves() > before + 1, what="a save after the upgrade")
            self.assertEqual(cluster.text("run", "--", "echo", "later"), "later")
        shown = "for protocols up to 8: s0 s1 s2\nThe cluster uses protocol 8"
        eventually(lambda: shown in cluster.text("status"), what="the versions in the text")

        cluster.run("node", "stop", "s2")
        cluster.run("node", "start", "s2", status=None)
        log = cluster.dir / "nodes/s2/log"
        eventually(lambda: "the cluster uses protocol version 8" in log.read_text(), what="the refusal")
        eventually(lambda: not cluster.nodes()["s2"]["up"], what="the end of the old server")
        with next_release(cluster):
            cluster.run("node", "start", "s2")
        cluster.run("status", "--wait")
        for log in cluster.dir.glob("nodes/s*/log"):
            self.assertNotIn("differs from", log.read_text())

"""What the timeout covers, and what a command prints when it fails part of the way through."""

import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, ClusterTest

import wick

LONG = 24 << 20


class Timeouts(ClusterTest):
    shape = None

    def filled_cluster(self) -> Cluster:
        cluster = self.new_cluster().up(processors=1)
        for path in ("/a/b/c", "/d/e"):
            cluster.run("mkdir", "-p", path)
        cluster.run("put", "-", "/a/b/short", input=b"x" * 3_000_000)
        (cluster.scratch / "short").write_bytes(os.urandom(3_000_000))
        return cluster

    def test_it_covers_all_the_round_trips_of_a_short_operation(self) -> None:
        """Each step fits the timeout easily, as the slow walks at the end show, but all together do not."""
        cluster = self.filled_cluster()
        cluster.run("mkdir", "-p", "/a/b/c/" + "/".join("x" * 40))
        cluster.run("ln", cluster.text("submit", "true"), "/job")
        cluster.run("fault", "net", "--delay", "50ms")
        cluster.error("mkdir", "-p", "/d/" + "/".join("y" * 40), "--timeout", 3, status=None)
        w = wick.connect(cluster.dir, timeout=3)
        self.assertRaises((wick.Error, wick.OutcomeUnknown), w.submit, ["true"], after=["/job"] * 40)
        cluster.run("rm", "-r", "/a/b/c", "--timeout", 3)

    def test_a_slow_pipe_does_not_use_it_up(self) -> None:
        cluster = self.filled_cluster()
        with (cluster.start("put", "-", "/late", "--timeout", 3, stdin=subprocess.PIPE) as put,
              cluster.start("cat", "/a/b/short", "--timeout", 3, stdout=subprocess.PIPE) as cat):
            time.sleep(4)
            put.communicate(b"late")
            self.assertEqual(len(cat.communicate()[0]), 3_000_000)
        self.assertEqual((put.returncode, cat.returncode, cluster.text("cat", "/late")), (0, 0, "late"))

    def test_no_operation_waits_twice_for_silent_servers(self) -> None:
        timeout = 4
        cluster = self.filled_cluster()
        data = os.urandom(LONG * 4)
        (cluster.scratch / "long").write_bytes(data)
        w = wick.connect(cluster.dir, timeout=timeout)
        files = {size: w.save(f"/{size}", data[:size]).capability for size in (1, LONG)}
        w = wick.connect(cluster.dir, timeout=timeout)
        job, process = w.submit(["sleep", "60"]), w.spawn("p0", ["sleep", "60"])
        segment = w.create_segment(LONG)
        cluster.run("fault", "pause", "s0", "s1", "s2", "p0")
        self.addCleanup(cluster.run, "fault", "resume", "s0", "s1", "s2", "p0")

        def command(*words: str) -> Callable[[], object]:
            return lambda: cluster.error(words[0], "--timeout", timeout, *words[1:], status=None)

        def call(function: Callable[..., object], *arguments: object) -> Callable[[], object]:
            return lambda: self.assertRaises((wick.Error, wick.OutcomeUnknown), function, *arguments)

        operations = {
            "put short": command("put", "short", "/new"), "put long": command("put", "long", "/new"),
            "put -r": command("put", "-r", ".", "/new"), "get": command("get", str(files[LONG]), "got"),
            "run": command("run", "true"), "wait": command("wait", str(job.capability)),
            "mv": command("mv", "/a/b/c", "/d/e/c"), "rm -r": command("rm", "-r", "/a"),
            "create short": call(w.create, b"x"), "create long": call(w.create, data[:LONG]),
            "create longer than memory": call(w.create, data),
            "read short": call(w.read, files[1]), "read long": call(w.read, files[LONG]),
            "submit": call(w.submit, ["true"]), "kill": call(job.kill), "logs": call(job.logs),
            "job wait": call(job.wait, timeout), "process wait": call(process.wait, timeout),
            "spawn": call(w.spawn, "p0", ["true"]), "create_segment": call(w.create_segment, 1),
            "read segment": call(w.read, segment), "write segment": call(w.write, segment, 0, data[:LONG])}

        def seconds(operation: Callable[[], object]) -> float:
            started = time.monotonic()
            operation()
            return time.monotonic() - started

        with ThreadPoolExecutor(len(operations)) as pool:
            taken = dict(zip(operations, pool.map(seconds, operations.values())))
        self.assertEqual({name: time for name, time in taken.items() if time >= 2 * timeout}, {})

    def test_an_error_is_not_added_to_data(self) -> None:
        cluster = self.new_cluster().up()
        data = os.urandom(LONG * 4)
        cluster.run("put", "-", "/long", input=data)
        self.assertEqual(cluster.json("cat", "/missing", status=1)["error"], "not_found")
        pipe = subprocess.PIPE
        with cluster.start("cat", "--json", "--timeout", 2, "/long", stdout=pipe, stderr=pipe) as cat:
            assert cat.stdout is not None
            first = os.read(cat.stdout.fileno(), 1)
            cluster.run("fault", "kill", "s0", "s1", "s2")
            rest, error = cat.communicate()
        self.assertEqual((cat.returncode, len(error.splitlines())), (1, 1))
        self.assertTrue(data.startswith(first + rest))

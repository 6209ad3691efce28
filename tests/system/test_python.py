"""The Python client: its calls, its errors, and its life among threads, signals and forks."""

import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest

import wick


class Client(ClusterTest):
    shape = {"workstations": 2}

    def setUp(self) -> None:
        self.w = wick.connect(self.cluster.dir)

    def assert_fails(self, code: str, call: object, *arguments: object, **options: object) -> None:
        with self.assertRaises(wick.Error) as caught:
            call(*arguments, **options)
        self.assertEqual(caught.exception.code, code, caught.exception)

    def python(self, program: str) -> "subprocess.Popen[str]":
        process = subprocess.Popen([sys.executable, "-c", textwrap.dedent(program)], env=self.cluster.env,
                                   cwd=self.cluster.scratch, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                   text=True)
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def test_files_names_and_versions(self) -> None:
        w, data = self.w, os.urandom(3_000_000)
        cap = w.create(memoryview(data))
        self.assertEqual((w.info(cap).kind, w.info(cap).size), ("file", len(data)))
        directory = w.mkdir("/a/b", parents=True)
        self.assertEqual(w.mkdir("/a/b", parents=True), directory)
        self.assert_fails("exists", w.mkdir, "/a/b")
        version = w.link(f"{directory}/f", cap, if_version=0)
        entry = wick.connect(self.cluster.dir, node="w1").lookup("/a/b/f")
        self.assertEqual((entry.name, entry.capability, entry.version, entry.kind, entry.size),
                         ("f", cap, version, "file", len(data)))
        self.assertEqual(w.read("/a/b/f"), data)
        self.assertEqual(w.read(cap, 2_999_990, 100), data[-10:])
        self.assertEqual(w.read(str(cap), offset=4_000_000), b"")
        self.assert_fails("version_conflict", w.unlink, "/a/b/f", if_version=version + 1)
        self.assert_fails("is_directory", w.read, "/a")
        w.rename("/a/b/f", "/a/g")
        w.unlink("/a/g")
        self.assert_fails("not_found", w.lookup, "/a/g")
        w.destroy(cap)
        self.assertRaises(wick.Error, w.read, cap)

    def test_a_long_listing_with_odd_names(self) -> None:
        cap = self.w.create(b"")
        self.w.mkdir("/many")
        names = [str(number) for number in range(1500)] + [os.fsdecode(b"\xff\n")]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda name: self.w.link(f"/many/{name}", cap), names))
        self.assertEqual([entry.name for entry in self.w.list("/many")], sorted(names))
        self.assert_fails("not_found", self.w.list, "/missing")

    def test_capabilities(self) -> None:
        cap = self.w.create(b"secret")
        self.assertEqual({wick.Capability(str(cap)), pickle.loads(pickle.dumps(cap))}, {cap})
        self.assertNotIn(str(cap)[-32:], repr(cap))
        reader = self.w.restrict(cap, "r")
        self.assertEqual(self.w.restrict(reader, "rw").rights, "r")
        self.assert_fails("denied", self.w.destroy, reader)
        self.assertEqual(self.w.read(self.w.revoke(cap)), b"secret")
        self.assert_fails("invalid", self.w.revoke, "/")
        self.assert_fails("bad_capability", self.w.read, reader)

    def test_a_batch_is_made_whole_or_not_at_all(self) -> None:
        self.w.mkdir("/batch")
        version = self.w.save("/batch/old", b"old").version
        changes: dict[str, wick.Capability | bytes | None] = {
            "old": None, "linked": self.w.create(b"bare"), "large": os.urandom(5 << 20), "empty": b""}
        self.assert_fails("version_conflict", self.w.change, "/batch", changes, {"old": version + 1})
        self.assert_fails("invalid", self.w.change, "/batch", changes, {"other": 0})
        self.assertEqual([entry.name for entry in self.w.list("/batch")], ["old"])
        entries = self.w.change("/batch", changes, {"old": version, "linked": 0})
        self.assertEqual([entry.name for entry in entries], ["linked", "large", "empty"])
        self.assertEqual({entry.name: self.w.read(entry.capability) for entry in self.w.list("/batch")},
                         {"linked": b"bare", "large": changes["large"], "empty": b""})

    def test_the_largest_batch(self) -> None:
        self.w.mkdir("/largest")
        files = {str(number): os.urandom(16 << 10) for number in range(1024)}
        self.assert_fails("too_large", self.w.change, "/largest", {**files, "more": b""})
        self.w.change("/largest", files)
        self.assertEqual({name: self.w.read(f"/largest/{name}") for name in files}, files)

    def test_a_removed_tree_comes_back_until_it_is_forgotten(self) -> None:
        self.w.mkdir("/tree/below", parents=True)
        self.w.save("/tree/below/file", b"kept")
        self.w.remove_tree("/tree/below")
        self.assertEqual(self.w.restore_tree("/tree", within=0), 0)
        self.assertEqual(self.w.restore_tree("/tree", within=600), 2)
        self.assertEqual(self.w.read("/tree/below/file"), b"kept")
        self.w.unlink("/tree/below/file")
        self.w.forget("/tree")
        self.assertNotEqual(self.w.history("/tree/below/file"), [])
        self.w.forget("/tree", recursive=True)
        self.assertEqual(self.w.restore_tree("/tree"), 0)

    def test_the_timeout_is_for_all_the_round_trips_of_a_call_together(self) -> None:
        cluster = self.new_cluster().up()
        for path in ("/a/b/c", "/d/e"):
            cluster.run("mkdir", "-p", path)
        cluster.run("fault", "net", "--delay", "50ms")
        with self.assertRaises((wick.Error, wick.OutcomeUnknown)):
            wick.connect(cluster.dir, timeout=1.4).rename("/a/b/c", "/d/e/c")

    def test_bad_input(self) -> None:
        self.assert_fails("bad_capability", wick.Capability, "nonsense")
        self.assert_fails("unavailable", wick.connect, self.cluster.scratch)
        self.assert_fails("invalid", wick.connect, self.cluster.dir, timeout=float("nan"))
        self.assert_fails("invalid", self.w.read, "/", -1)
        self.assertRaises(TypeError, self.w.create, "text")
        self.assertRaises(TypeError, self.w.lookup, 7)
        root = str(self.w.lookup("/").capability)
        for misuse in (lambda: self.w.read(f"{root}/f", "0"), lambda: wick.Capability(txt=root)):
            with self.assertRaisesRegex(TypeError, "incompatible") as raised:
                misuse()
            self.assertNotIn(root, repr(raised.exception))
        self.assertEqual({wick.Error.__bases__, wick.OutcomeUnknown.__bases__}, {(Exception,)})
        self.assertEqual(pickle.loads(pickle.dumps(wick.Error("denied", "no"))).code, "denied")
        self.w.close()
        self.assert_fails("invalid", self.w.lookup, "/")

    def test_the_child_of_a_fork_can_use_its_parents_connection(self) -> None:
        self.w.mkdir("/forked")
        child = multiprocessing.get_context("fork").Process(target=self.w.save, args=("/forked/note", b"hi"))
        child.start()
        child.join(60)
        self.assertEqual(self.w.read("/forked/note"), b"hi")

    def test_ctrl_c_ends_a_wait_and_the_connection_goes_on(self) -> None:
        self.cluster.run("fault", "partition", "w1")
        self.addCleanup(self.cluster.run, "fault", "heal")
        process = self.python("""
            import signal, threading, wick
            signal.signal(signal.SIGINT, signal.default_int_handler)
            w = wick.connect(node="w1", timeout=600)
            threading.Timer(0.3, print, ["waiting"], {"flush": True}).start()
            try:
                w.lookup("/a")
            except KeyboardInterrupt:
                print("interrupted", flush=True)
            print(w.lookup("/").kind)
        """)
        self.assertEqual(process.stdout.readline(), "waiting\n")
        process.send_signal(signal.SIGINT)
        self.assertEqual(process.stdout.readline(), "interrupted\n")
        self.cluster.run("fault", "heal")
        self.assertEqual(process.stdout.readline(), "directory\n")

    def test_a_program_may_end_while_its_threads_call_and_serve(self) -> None:
        for _ in range(5):
            process = self.python("""
                import threading, time, wick
                w = wick.connect()
                service = wick.Service(w, "ending.key")
                cap = service.capability()
                def call():
                    while True:
                        try:
                            w.call(cap, 1, b"x")
                        except (wick.Error, wick.OutcomeUnknown):
                            pass
                def look():
                    while True:
                        w.lookup("/")
                def echo(object, rights, op, payload):
                    time.sleep(0.001)
                    return payload
                for work in [lambda: service.serve(echo), call, call, look, look]:
                    threading.Thread(target=work, daemon=True).start()
                w.call(cap, 1, b"first")
            """)
            self.assertEqual((process.wait(60), process.stderr.read()), (0, ""))

    def test_a_service_sees_its_callers_rights_and_reports_its_failures(self) -> None:
        def handler(object: int, rights: str, op: int, payload: bytes) -> bytes:
            if op == 2:
                raise ValueError("bad frame")
            return None if op == 3 else f"{object} {rights} {op} ".encode() + payload

        service = wick.Service(self.w, self.cluster.scratch / "service.key")
        cap = service.capability(object=7)
        with ThreadPoolExecutor(1) as pool:
            serving = pool.submit(service.serve, handler)
            try:
                self.assertEqual(self.w.call(self.w.restrict(cap, "r"), 65535, b"x"), b"7 r 65535 x")
                self.assertRaisesRegex(wick.Error, "handler_failed.*bad frame", self.w.call, cap, 2, b"")
                self.assert_fails("handler_failed", self.w.call, cap, 3, b"")
                self.assert_fails("invalid", self.w.call, cap, 65536, b"")
            finally:
                service.stop()
            serving.result()

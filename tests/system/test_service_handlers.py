"""How a Python service runs its handlers: their queue, their threads, and the service's end."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from cluster import ClusterTest, eventually

import wick

HANDLERS = 32

ENDS_WITH_SERVE = """
import sys, wick
service = wick.Service(wick.connect(), sys.argv[1])
def handle(object, rights, op, payload):
    service.stop()
    return bytes(60_000_000)
print(service.capability(), flush=True)
service.serve(handle)
"""

STOPS_IN_A_HANDLER = """
import os, signal, sys, threading, wick
w = wick.connect()
service = wick.Service(w, sys.argv[1])
def handle(object, rights, op, payload):
    if op:
        signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
        try:
            w.save("/state", b"old")
        finally:
            os._exit(0)
    return b"old"
print(service.capability(), flush=True)
service.serve(handle)
"""

SIGNALS_A_THREAD = """
import os, signal, sys, threading, wick
service = wick.Service(wick.connect(), sys.argv[1])
def handle(object, rights, op, payload):
    if op:
        signal.pthread_kill(threading.get_ident(), signal.SIGTERM)
    return b"here"
signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
print(service.capability(), flush=True)
service.serve(handle)
"""


class Handlers(ClusterTest):
    def setUp(self) -> None:
        self.key = self.cluster.scratch / f"{self._testMethodName}.key"
        self.w = self.connect()
        self.threads = self.enterContext(ThreadPoolExecutor(2 * HANDLERS))

    def connect(self) -> wick.Connection:
        return self.enterContext(wick.connect(self.cluster.dir, timeout=60))

    def serve(self, handler, w=None) -> Future:
        service = wick.Service(w or self.connect(), self.key)
        self.addCleanup(service.stop)
        self.capability = service.capability()
        return self.threads.submit(service.serve, handler)

    def first_call(self) -> bytes:
        def answer() -> bytes | None:
            try:
                return self.w.call(self.capability, 0)
            except wick.Error as error:
                self.assertEqual(error.code, "unavailable")
                return None
        return eventually(answer)

    def occupy_all_handlers(self, w=None, then=lambda: None) -> Future:
        """Their calls are in `self.occupants`, and end once `self.go` is set."""
        self.started, self.go = [], threading.Event()

        def handle(object, rights, op, payload):
            if op:
                self.started.append(payload)
                self.go.wait()
                then()
            return b"old"
        served = self.serve(handle, w)
        self.addCleanup(self.go.set)
        self.first_call()
        self.occupants = [self.threads.submit(self.w.call, self.capability, 1) for _ in range(HANDLERS)]
        eventually(lambda: len(self.started) == HANDLERS)
        return served

    def test_a_call_given_up_while_it_waits_for_a_handler_never_runs(self) -> None:
        self.occupy_all_handlers()
        with self.assertRaises((wick.Error, wick.OutcomeUnknown)):
            self.w.call(self.capability, 1, b"given up", timeout=1)
        self.w.info(self.capability)  # It follows the cancellation on the same channel.
        self.go.set()
        self.w.call(self.capability, 1, b"next")
        self.assertEqual(self.started[HANDLERS:], [b"next"])

    def test_nor_does_one_whose_user_is_removed_meanwhile(self) -> None:
        login = self.cluster.text("user", "add", "leaver")
        with mock.patch.dict(os.environ, WICK_LOGIN=login):
            leaver = self.connect()
        self.occupy_all_handlers()
        leaver.info(self.capability)
        waiting = self.threads.submit(leaver.call, self.capability, 1, b"removed")
        eventually(waiting.running)
        leaver.info(self.capability)
        self.cluster.run("user", "remove", "leaver")
        self.go.set()
        self.assertIsInstance(waiting.exception(), wick.Error)
        self.assertEqual(self.started[HANDLERS:], [])

    def check_move(self, w) -> None:
        state, refusals = f"/{self.key.stem}", []

        def save_late() -> None:
            try:
                self.w.save(state, b"old")
            except wick.Error as error:
                refusals.append(error.code)
        old = self.occupy_all_handlers(w, save_late)
        waiting = self.threads.submit(self.w.call, self.capability, 1, b"waiting")
        eventually(waiting.running)
        self.w.info(self.capability)
        self.serve(lambda *call: (w or self.w).save(state, b"new") and b"new", w)
        self.assertEqual([waiting.result(), self.w.call(self.capability, 0)], [b"new", b"new"])
        self.go.set()
        self.assertEqual([call.result() for call in self.occupants], [b"old"] * HANDLERS)
        self.assertEqual(old.exception().code, "version_conflict")
        self.assertEqual((refusals, self.w.read(state)), (["fenced"] * HANDLERS, b"new"))
        self.assertEqual(self.started[HANDLERS:], [])
        self.assertEqual(self.w.call(self.capability, 0), b"new")

    def test_a_call_that_waits_for_a_handler_follows_a_move(self) -> None:
        self.check_move(None)

    def test_a_newer_instance_on_the_same_connection_takes_over(self) -> None:
        self.check_move(self.connect())

    def outcomes_after_a_move(self, *calls) -> set[str]:
        """Of fenced handlers that make these calls."""
        outcomes = set()

        def late() -> None:
            for call in calls:
                try:
                    call()
                    outcomes.add("done")
                except wick.Error as error:
                    outcomes.add(error.code)
        old = self.occupy_all_handlers(None, late)
        self.serve(lambda *call: b"new")
        self.assertEqual(self.w.call(self.capability, 0), b"new")
        self.go.set()
        self.assertEqual(old.exception().code, "version_conflict")
        return outcomes

    def test_a_fenced_handler_forgets_revokes_and_destroys_nothing(self) -> None:
        w = self.w
        w.save("/kept", b"first")
        w.save("/kept", b"second")
        file = self.cluster.text("cap", "show", "/kept")
        outcomes = self.outcomes_after_a_move(lambda: w.forget("/kept"), lambda: w.revoke(file),
                                              lambda: w.destroy("/kept"))
        self.assertEqual(outcomes, {"fenced"})
        self.assertEqual((w.read(file), len(w.history("/kept"))), (b"second", 1))

    def test_one_that_is_not_fenced_does(self) -> None:
        def handle(object, rights, op, payload):
            self.w.forget("/erased")
            self.w.destroy(self.w.revoke(file))
            return b"done"
        self.w.save("/erased", b"first")
        self.w.save("/erased", b"second")
        file = self.cluster.text("cap", "show", "/erased")
        self.serve(handle)
        self.assertEqual(self.first_call(), b"done")
        self.assertEqual(self.w.history("/erased"), [])
        self.assertRaises(wick.Error, self.w.read, file)

    def test_nor_does_a_fenced_one_whose_root_is_read_only(self) -> None:
        login = Path(self.cluster.text("user", "add", "reader"))
        root = tomllib.loads(login.read_text())["root"]
        login.write_text(login.read_text().replace(root, str(self.w.restrict(root, "r"))))
        with mock.patch.dict(os.environ, WICK_LOGIN=str(login)):
            reader = self.connect()
        self.w.save("/exposed", b"new")
        file = self.cluster.text("cap", "show", "/exposed")
        outcomes = self.outcomes_after_a_move(lambda: reader.destroy(file))
        self.assertEqual(outcomes, {"fenced"})

    def test_a_paused_handler_changes_nothing_after_its_successor(self) -> None:
        def save(*call):
            self.w.save("/state", b"new")
            return b"new"
        program = self.enterContext(subprocess.Popen([sys.executable, "-c", STOPS_IN_A_HANDLER, self.key],
                                                     env=self.cluster.env, stdout=subprocess.PIPE, text=True))
        self.addCleanup(program.kill)
        self.capability = program.stdout.readline().strip()
        self.first_call()
        self.threads.submit(self.w.call, self.capability, 1)
        os.waitid(os.P_PID, program.pid, os.WSTOPPED)
        self.serve(save)
        self.w = self.connect()  # It has no channel to the stopped instance.
        self.assertEqual(self.first_call(), b"new")
        program.send_signal(signal.SIGCONT)
        program.wait(60)
        self.assertEqual(self.cluster.text("cat", "/state"), "new")

    def test_another_thread_of_the_older_instance_changes_nothing_until_it_has_ended(self) -> None:
        own = self.connect()
        old = self.occupy_all_handlers(own)
        self.serve(lambda *call: b"new")
        self.assertEqual(self.w.call(self.capability, 0), b"new")
        with self.assertRaises(wick.Error) as raised:
            own.mkdir("/beside")
        self.assertEqual(raised.exception.code, "fenced")
        self.go.set()
        self.assertEqual(old.exception().code, "version_conflict")
        own.mkdir("/beside")

    def test_a_signal_that_lands_on_another_thread_is_handled(self) -> None:
        program = self.enterContext(subprocess.Popen([sys.executable, "-c", SIGNALS_A_THREAD, self.key],
                                                     env=self.cluster.env, stdout=subprocess.PIPE, text=True))
        self.addCleanup(program.kill)
        self.capability = program.stdout.readline().strip()
        self.first_call()
        with contextlib.suppress(wick.Error, wick.OutcomeUnknown):
            self.w.call(self.capability, 1)
        self.assertEqual(program.wait(60), 7)

    def test_the_last_reply_arrives_though_the_program_ends_with_serve(self) -> None:
        with subprocess.Popen([sys.executable, "-c", ENDS_WITH_SERVE, self.key], env=self.cluster.env,
                              stdout=subprocess.PIPE, text=True) as program:
            try:
                self.capability = program.stdout.readline().strip()
                self.assertEqual(len(self.first_call()), 60_000_000)
                self.assertEqual(program.wait(60), 0)
            finally:
                program.kill()

    def test_a_handlers_children_get_signals(self) -> None:
        look = ["grep", "SigBlk", "/proc/self/status"]
        self.serve(lambda *call: subprocess.check_output(look))
        self.assertEqual(self.first_call(), subprocess.check_output(look))

    def test_what_a_handlers_thread_kept_is_freed_when_the_thread_ends(self) -> None:
        local, freed = threading.local(), threading.Event()

        class Kept:
            def __del__(self):
                freed.set()

        def handle(*call):
            local.kept = Kept()
            return b"kept"
        self.serve(handle)
        self.first_call()
        self.assertTrue(freed.wait(60))

    def test_an_exception_from_a_file_whose_name_is_not_utf8_is_reported(self) -> None:
        self.serve(eval(compile("lambda *call: 1 // 0", os.fsdecode(b"/caf\xe9.py"), "eval")))
        eventually(self.is_served)
        with self.assertRaisesRegex(wick.Error, "handler_failed: ZeroDivisionError"):
            self.w.call(self.capability, 0)

    def is_served(self) -> bool:
        try:
            return bool(self.w.info(self.capability))
        except wick.Error:
            return False

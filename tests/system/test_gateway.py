"""Jobs that call and serve through their processor's gateway."""

import contextlib
import shutil
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

from cluster import BUILD, SANITIZED, ClusterTest, eventually

import wick

PYTHON = "/usr/bin/python3"  # The one that jobs see.

SERVE = """
import wick
service = wick.Service(wick.connect(), "key")
print(service.capability(), flush=True)
service.serve(lambda *_: b"old")
"""

LINGER = """
import os, time, wick
service = wick.Service(wick.connect(), "lingering/key")
print(service.capability())
try:
    service.serve(lambda *_: b"old")
except wick.Error:
    print("replaced in attempt", os.environ["WICK_ATTEMPT"])
time.sleep(600)
"""

# Operation 1 holds its handler until there is a file `go`, and 2 answers with the payloads that 2 has had.
HOLD = """
import os, time, wick
service, seen = wick.Service(wick.connect(), "holding/key"), []
def handle(object, rights, op, payload):
    if op == 1:
        os.write(1, b"held\\n")
        while not os.path.exists("holding/go"):
            time.sleep(0.02)
    if op == 2:
        seen.append(payload)
    return b",".join(seen)
print(service.capability(), flush=True)
service.serve(handle)
"""

OWN_LOGIN = SERVE.replace('"key"', '"own/key"')

# Raw connections hold their calls open, in the order in which they were made.
CROWD = """
import os, socket, wick
held = []
def crowd(count):
    for _ in range(count):
        held.append(socket.socket(socket.AF_UNIX))
        held[-1].connect(os.environ["WICK_GATEWAY"])
        held[-1].sendall(f"call {os.environ['SLOW']} 1 600000 0\\n".encode())
for more in (100, 156):
    crowd(more)
    try:
        print(wick.connect().call(os.environ["QUICK"], 1, timeout=0.5))
    except wick.Error as error:
        print(error.code)
"""

# A call that has timed out shows that what was sent before it has had time to arrive.
LEAVE = """
import contextlib, os, socket, time, wick
def call(payload, timeout):
    with contextlib.suppress(wick.Error, wick.OutcomeUnknown):
        wick.connect().call(os.environ["BUSY"], 1, payload, timeout=timeout)
with socket.socket(socket.AF_UNIX) as caller:
    caller.connect(os.environ["WICK_GATEWAY"])
    caller.sendall(f"call {os.environ['BUSY']} 1 600000 4\\ndead".encode())
    call(b"late", 0.5)
call(b"late", 0.5)
os.write(1, b"left\\n")
while not os.path.exists("free"):
    time.sleep(0.05)
call(b"next", 60)
"""


@unittest.skipIf(SANITIZED, "a job cannot load the sanitizer's runtime into Python")
class WithPython(ClusterTest):
    shape = {"processors": 1}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        shutil.copytree(BUILD / "python/wick", cls.cluster.scratch / "software/wick")
        cls.cluster.run("put", "-r", cls.cluster.scratch / "software", "/software")


class OwnLogin(WithPython):
    def test_a_job_with_its_owners_login_goes_from_its_present_folder(self):
        self.cluster.configure(jobs_may_use_network=True)
        self.cluster.run("put", self.cluster.dir / "login.toml", "/software/login.toml")
        self.cluster.run("put", "-", "/software/note", input=b"here")
        program = ("import wick; w = wick.connect(); print(w.read('note')); "
                   "w.submit(['cp', 'note', 'copy'], cwd='.')")
        words = ("--network", "--env", "WICK_LOGIN=login.toml", "--", PYTHON, "-Bc", program)
        self.assertEqual(self.cluster.text("run", "--cwd", "/software", *words), "b'here'")
        eventually(lambda: self.cluster.run("cat", "/software/copy", status=None).stdout == b"here")
        # With a narrower root, the job's paths are not the login's.
        refused = self.cluster.run("run", "--root", "/software", *words, status=1)
        self.assertIn(b"another login", refused.stderr)


class Gateway(WithPython):
    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir))

    def serve(self, key, handler):
        service = wick.Service(self.enterContext(wick.connect(self.cluster.dir)), self.cluster.scratch / key)

        def serve():
            with contextlib.suppress(wick.Error):  # A test sees from its calls that the port was lost.
                service.serve(handler)

        thread = threading.Thread(target=serve)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(service.stop)
        return service.capability()

    def test_a_call_given_up_while_it_waits_for_a_jobs_handler_never_runs(self):
        self.w.mkdir("/software/holding")
        job = self.w.submit([PYTHON, "-Bc", HOLD], "/software", service=True)
        threads = self.enterContext(ThreadPoolExecutor(32))
        self.addCleanup(job.kill)
        capability = eventually(job.logs).split()[0].decode()
        held = [threads.submit(self.w.call, capability, 1, timeout=120) for _ in range(32)]
        eventually(lambda: job.logs().count(b"held") == 32)
        with self.assertRaises((wick.Error, wick.OutcomeUnknown)):
            self.w.call(capability, 2, b"given up", timeout=0.2)
        self.w.info(capability)  # It follows the cancellation on the same channel.
        self.cluster.run("put", "-", "/software/holding/go")
        for call in held:
            call.result()
        self.assertEqual(self.w.call(capability, 2, b"next"), b"next")

    def test_nor_does_one_whose_caller_is_killed_while_its_job_goes_on(self):
        go, calls = threading.Event(), []
        capability = self.serve("killed", lambda object, rights, op, payload:
                                calls.append(payload) or go.wait() and b"")
        threads = self.enterContext(ThreadPoolExecutor(32))
        self.addCleanup(go.set)
        held = [threads.submit(self.w.call, capability, 1, timeout=120) for _ in range(32)]
        eventually(lambda: len(calls) == 32)
        job = self.cluster.text("submit", "--cwd=/software", f"--call=BUSY={capability}", "--",
                                PYTHON, "-Bc", LEAVE)
        self.addCleanup(self.cluster.run, "kill", job, status=None)
        self.assertEqual(eventually(lambda: self.cluster.text("logs", job)), "left")
        go.set()
        for call in held:
            call.result()
        self.cluster.run("put", "-", "/software/free")
        eventually(lambda: b"next" in calls)
        self.assertEqual(calls[32:], [b"next"])

    def test_a_service_that_was_replaced_is_not_started_again(self):
        old = self.w.submit([PYTHON, "-Bc", SERVE], "/software", service=True)
        capability = wick.Capability(eventually(old.logs).split()[0].decode())
        self.assertEqual(self.w.call(capability, 1), b"old")
        (self.cluster.scratch / "key").touch(0o600)
        (self.cluster.scratch / "key").write_bytes(self.w.read("/software/key"))
        self.serve("key", lambda *_: b"new")
        self.assertIn("a newer instance", old.wait(30).reason)
        self.assertEqual(old.tasks()[0].attempts, 1)
        self.assertEqual(self.w.call(capability, 1), b"new")

    def test_a_replaced_service_that_lingers_does_not_take_its_port_back_after_a_loss(self):
        self.w.mkdir("/software/lingering")
        old = self.w.submit([PYTHON, "-Buc", LINGER], "/software", service=True)
        self.addCleanup(old.kill)
        self.assertEqual(self.w.call(eventually(old.logs).split()[0].decode(), 1), b"old")
        (self.cluster.scratch / "lingering").touch(0o600)
        (self.cluster.scratch / "lingering").write_bytes(self.w.read("/software/lingering/key"))
        capability = self.serve("lingering", lambda *_: b"new")
        eventually(lambda: b"replaced" in old.logs())
        self.cluster.run("fault", "kill", "p0")
        self.cluster.run("node", "start", "p0")
        eventually(lambda: b"replaced in attempt 2" in old.logs())
        self.assertEqual(self.w.call(capability, 1), b"new")

    def test_nor_does_one_that_has_a_login_of_its_own(self):
        self.cluster.configure(jobs_may_use_network=True)
        self.w.mkdir("/software/own")
        self.cluster.run("put", self.cluster.dir / "login.toml", "/software/own/login.toml")
        old = self.w.submit([PYTHON, "-Buc", OWN_LOGIN], "/software", service=True, network=True,
                            env={"WICK_LOGIN": "own/login.toml"})
        self.addCleanup(old.kill)
        self.assertEqual(self.w.call(eventually(old.logs).split()[0].decode(), 1), b"old")
        (self.cluster.scratch / "own").touch(0o600)
        (self.cluster.scratch / "own").write_bytes(self.w.read("/software/own/key"))
        capability = self.serve("own", lambda *_: b"new")
        self.assertIn("a newer instance", old.wait(60).reason)
        self.assertEqual(old.tasks()[0].attempts, 2)
        self.assertEqual(self.w.call(capability, 1), b"new")

    def test_a_replaced_service_that_is_retried_by_hand_is_the_newest_instance(self):
        self.w.mkdir("/software/retried")
        program = SERVE.replace('"key"', '"retried/key"')
        old = self.w.submit([PYTHON, "-Bc", program], "/software", service=True)
        self.addCleanup(old.kill)
        capability = wick.Capability(eventually(old.logs).split()[0].decode())
        self.assertEqual(self.w.call(capability, 1), b"old")
        new = self.w.submit([PYTHON, "-Bc", program.replace("old", "new")], "/software", service=True)
        self.addCleanup(new.kill)
        self.assertIn("a newer instance", old.wait(60).reason)
        old.retry()
        self.assertIn("a newer instance", new.wait(60).reason)
        self.assertEqual(self.w.call(capability, 1), b"old")

    def test_a_call_behind_many_others_keeps_to_its_timeout(self):
        released, ran = threading.Event(), []
        calls = {"SLOW": self.serve("slow", lambda *_: released.wait() and b""),
                 "QUICK": self.serve("quick", lambda *_: ran.append(1) or b"ran")}
        self.addCleanup(released.set)
        behind, past_the_limit = self.w.submit([PYTHON, "-Bc", CROWD], "/software",
                                               calls=calls).wait(60).stdout.split()
        self.assertEqual(behind, b"timeout")
        self.assertIn(past_the_limit, [b"no_space", b"unavailable"])
        self.assertEqual(ran, [])

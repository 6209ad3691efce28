"""A job's program that has a login of its own is still a part of its attempt."""

import socket
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from test_gateway import PYTHON, WithPython

import wick

# The first attempt waits to be told. Each says how its step went.
STEP = """
import os, socket, sys, wick
w, attempt = wick.connect(), os.environ["WICK_ATTEMPT"]
test = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
if attempt == "1":
    test.recv(1)
try:
    exec(sys.argv[2])
    test.send(b"done")
except wick.Error as error:
    test.send(error.code.encode())
"""

# Operation 1 holds the older instance's handler until it is told.
SERVE = """
import os, sys, time, wick
def handle(object, rights, operation, payload):
    if operation == 1:
        print("held", flush=True)
        while not os.path.exists("released"):
            time.sleep(0.05)
    w.save("/software/reloaded", sys.argv[1].encode())
    return sys.argv[1].encode()
w = wick.connect()
service = wick.Service(w, "reloaded.key")
print(service.capability(), flush=True)
service.serve(handle)
"""


class OwnLogins(WithPython):
    shape = {"processors": 2}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.configure(jobs_may_use_network=True)
        cls.cluster.run("put", cls.cluster.dir / "login.toml", "/software/login.toml")

    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))

    def take_step_after_the_retry(self, step):
        """Returns how it went for the lost attempt."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(120)
        # A program in the name space would stop with its processor's mount.
        local = ["sh", "-c", 'cp -r wick login.toml /tmp; cd /tmp; exec "$@"', "sh", PYTHON, "-Bc", STEP]
        job = self.w.submit([*local, str(listener.getsockname()[1]), step], "/software", network=True,
                            retries=1, env={"WICK_LOGIN": "login.toml"})
        first = self.enterContext(listener.accept()[0])
        first.settimeout(120)
        node = job.tasks()[0].node
        self.cluster.run("fault", "pause", node)
        self.addCleanup(self.cluster.run, "fault", "resume", node)
        second = self.enterContext(listener.accept()[0])
        self.assertEqual((job.wait(120).status, second.recv(99)), (0, b"done"))
        first.send(b".")
        return first.recv(99)

    def test_a_lost_attempt_changes_nothing_after_its_retry(self):
        outcome = self.take_step_after_the_retry('w.save("/result", attempt.encode())')
        self.assertEqual((outcome, self.w.read("/result")), (b"fenced", b"2"))

    def test_a_lost_attempt_submits_nothing(self):
        step = 'w.submit(["true"], "/", name="child" + attempt, paused=True)'
        outcome = self.take_step_after_the_retry(step)
        names = [job["name"] for job in self.cluster.json("jobs", "--name", "child")["jobs"]]
        self.assertEqual((outcome, names), (b"fenced", ["child2"]))

    def test_a_lost_attempt_steers_nothing(self):
        other = self.w.submit(["true"], paused=True)
        outcome = self.take_step_after_the_retry(
            f'job = w.job("{other.capability}"); job.resume() if attempt == "1" else job.pause()')
        self.assertEqual((outcome, other.status().paused), (b"fenced", True))

    def test_a_lost_attempt_calls_no_service(self):
        service, calls = wick.Service(self.w, self.cluster.scratch / "called.key"), []
        threads = self.enterContext(ThreadPoolExecutor())
        threads.submit(service.serve, lambda *call: calls.append(call[3]) or b"")
        self.addCleanup(service.stop)
        outcome = self.take_step_after_the_retry(f'w.call("{service.capability()}", 1, attempt.encode())')
        self.assertEqual((outcome, calls), (b"fenced", [b"2"]))

    def test_a_newer_instance_in_the_same_attempt_fences_the_older(self):
        script = '"$@" old & until [ -e reload ]; do sleep 0.05; done; "$@" new'
        job = self.w.submit(["sh", "-c", script, "sh", PYTHON, "-Bc", SERVE], "/software", service=True,
                            network=True, env={"WICK_LOGIN": "login.toml"})
        threads = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(job.kill)
        service = eventually(job.logs).split()[0].decode()
        held = threads.submit(self.w.call, service, 1, timeout=120)
        try:
            eventually(lambda: b"held" in job.logs())
            self.w.mkdir("/software/reload")
            eventually(lambda: self.w.call(service, 2) == b"new", 60)
        finally:
            self.w.mkdir("/software/released")
        self.assertIn("a newer instance", str(held.exception()))
        self.assertEqual([self.w.read("/software/reloaded"), self.w.call(service, 2)], [b"new", b"new"])

    def test_a_spawned_process_is_no_part_of_its_parents_attempt_or_service(self):
        process = self.w.spawn("p0", ["sh", "-c", '[ -z "$WICK_FENCE$WICK_SERVICE_JOB" ]'], network=True,
                               env={"WICK_FENCE": "the parent's", "WICK_SERVICE_JOB": "7"})
        self.assertEqual(process.wait(120).status, 0)

    def test_a_retry_has_the_lines_of_a_declared_log(self):
        self.w.mkdir("/logs")
        script = "[ -e stamp ] || { echo first >> log; touch stamp; exit 1; }; echo second >> log"
        self.cluster.run("run", "--cwd=/logs", "--network", "--output=log", "--retries=1", "--", "sh", "-c",
                         script)
        self.assertEqual(self.w.read("/logs/log"), b"first\nsecond\n")

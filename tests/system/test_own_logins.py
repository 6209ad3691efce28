"""A job's program that has a login of its own is still a part of its attempt."""

import socket
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from test_gateway import PYTHON, WithPython

import wick

# The first attempt waits to be told. Each says how its save went.
SAVE = """
import os, socket, sys, wick
w, attempt = wick.connect(), os.environ["WICK_ATTEMPT"]
test = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
if attempt == "1":
    test.recv(1)
try:
    w.save("/result", attempt.encode())
    test.send(b"saved")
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
    return sys.argv[1].encode()
service = wick.Service(wick.connect(), "reloaded.key")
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

    def test_a_lost_attempt_changes_nothing_after_its_retry(self):
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(120)
        # A program in the name space would stop with its processor's mount.
        local = ["sh", "-c", 'cp -r wick login.toml /tmp; cd /tmp; exec "$@"', "sh", PYTHON, "-Bc", SAVE]
        job = self.w.submit([*local, str(listener.getsockname()[1])], "/software", network=True, retries=1,
                            env={"WICK_LOGIN": "login.toml"})
        first = self.enterContext(listener.accept()[0])
        first.settimeout(120)
        node = job.tasks()[0].node
        self.cluster.run("fault", "pause", node)
        self.addCleanup(self.cluster.run, "fault", "resume", node)
        self.enterContext(listener.accept()[0])
        self.assertEqual((job.wait(120).status, self.w.read("/result")), (0, b"2"))
        first.send(b".")
        self.assertEqual((first.recv(99), self.w.read("/result")), (b"fenced", b"2"))

    def test_a_newer_instance_in_the_same_attempt_waits_for_the_older(self):
        script = '"$@" old & until [ -e reload ]; do sleep 0.05; done; "$@" new'
        job = self.w.submit(["sh", "-c", script, "sh", PYTHON, "-Bc", SERVE], "/software", service=True,
                            network=True, env={"WICK_LOGIN": "login.toml"})
        threads = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(job.kill)
        service = eventually(job.logs).split()[0].decode()
        held = threads.submit(self.w.call, service, 1, timeout=120)

        def is_refused():
            try:
                self.assertEqual(self.w.call(service, 2, timeout=1), b"old")
            except (wick.Error, wick.OutcomeUnknown) as error:
                return "waits for the handlers of its earlier instance" in str(error)
        try:
            eventually(lambda: b"held" in job.logs())
            self.w.mkdir("/software/reload")
            eventually(is_refused, 60)
        finally:
            self.w.mkdir("/software/released")
        self.assertEqual([held.result(), self.w.call(service, 2)], [b"old", b"new"])

    def test_a_spawned_process_is_no_part_of_its_parents_attempt_or_service(self):
        process = self.w.spawn("p0", ["sh", "-c", '[ -z "$WICK_FENCE$WICK_SERVICE_JOB" ]'], network=True,
                               env={"WICK_FENCE": "the parent's", "WICK_SERVICE_JOB": "7"})
        self.assertEqual(process.wait(120).status, 0)

    def test_a_retry_is_still_the_same_command(self):
        self.w.mkdir("/logs")
        script = "[ -e stamp ] || { echo first >> log; touch stamp; exit 1; }; echo second >> log"
        self.cluster.run("run", "--cwd=/logs", "--network", "--output=log", "--retries=1", "--", "sh", "-c",
                         script, status=125)

"""A job's program that has a login of its own is still a part of its attempt."""

import socket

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

    def test_a_retry_is_still_the_same_command(self):
        self.w.mkdir("/logs")
        script = "[ -e stamp ] || { echo first >> log; touch stamp; exit 1; }; echo second >> log"
        self.cluster.run("run", "--cwd=/logs", "--network", "--output=log", "--retries=1", "--", "sh", "-c",
                         script, status=125)

"""Services on the pool that finish their calls at a drain or a restart."""

from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from test_gateway import PYTHON, WithPython

import wick

# A call takes a moment, and then goes on to the service behind, if there is one.
SERVE = """
import os, sys, time, wick
w = wick.connect()
service = wick.Service(w, sys.argv[1])
def handle(object, rights, op, payload):
    print("begun", flush=True)
    time.sleep(float(sys.argv[2]))
    return w.call(os.environ["BEHIND"], 1) if "BEHIND" in os.environ else b"done"
print(service.capability(), flush=True)
service.serve(handle)
"""

# It serves through the gateway until its first call, and then with its own login.
GO_OVER = """
import os, threading, wick
def serve(answer):
    service = wick.Service(wick.connect(), "over.key")
    print(service.capability(), flush=True)
    service.serve(answer)
def go_over(*call):
    os.environ["WICK_LOGIN"] = "login.toml"
    threading.Thread(target=serve, args=[lambda *call: os.environ["WICK_NODE"].encode()]).start()
    return b"gateway"
once = iter([go_over])
try:
    serve(lambda *call: next(once, lambda: b"gateway")())
except wick.Error:
    print("gone over", flush=True)
    threading.Event().wait()
"""


class PlannedMoves(WithPython):
    shape = {"processors": 2}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.configure(jobs_may_use_network=True)
        cls.cluster.run("put", cls.cluster.dir / "login.toml", "/software/login.toml")

    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))

    def start_on_p0(self, key, seconds, program=SERVE, **options):
        self.cluster.run("drain", "--undo", "p0")
        self.cluster.run("drain", "p1")
        self.job = self.w.submit([PYTHON, "-Bc", program, key, str(seconds)], "/software", service=True,
                                 grace=120, **options)
        self.addCleanup(self.job.kill)
        service = eventually(self.job.logs).split()[0].decode()
        self.cluster.run("drain", "--undo", "p1")
        return service

    def failure_of_call_during(self, service, *command):
        call = self.enterContext(ThreadPoolExecutor()).submit(self.w.call, service, 1)
        eventually(lambda: b"begun" in self.job.logs())
        self.cluster.run(*command)
        return call.exception()

    def test_a_drain_lets_a_service_with_its_own_login_finish_a_call(self):
        service = self.start_on_p0("own.key", 5, network=True, env={"WICK_LOGIN": "login.toml"})
        failure = self.failure_of_call_during(service, "drain", "p0")
        self.assertIsNone(failure)

    def test_a_restart_lets_a_call_through_two_services_finish(self):
        behind = self.start_on_p0("behind.key", 0)
        service = self.start_on_p0("front.key", 2, calls={"BEHIND": behind})
        failure = self.failure_of_call_during(service, "node", "restart", "p0")
        self.assertIsNone(failure)

    def test_a_drain_moves_a_service_that_has_gone_over_to_its_own_login(self):
        service = self.start_on_p0("over.key", 0, GO_OVER, network=True)
        eventually(lambda: self.w.call(service, 1) == b"p0" and b"gone over" in self.job.logs())
        self.cluster.run("drain", "p0")
        eventually(lambda: self.job.tasks()[0].attempts > 1 or self.job.status().state == "killed")
        self.assertEqual(self.job.status().state, "running")

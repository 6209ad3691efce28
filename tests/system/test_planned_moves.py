"""Services on the pool whose calls a drain or a restart cuts off."""

from concurrent.futures import ThreadPoolExecutor

from cluster import eventually, known_bug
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


class PlannedMoves(WithPython):
    shape = {"processors": 2}

    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))

    def start_on_p0(self, key, seconds, **options):
        self.cluster.run("drain", "--undo", "p0")
        self.cluster.run("drain", "p1")
        self.job = self.w.submit([PYTHON, "-Bc", SERVE, key, str(seconds)], "/software", service=True,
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

    @known_bug("a processor knows nothing of the calls to a service that has a login of its own")
    def test_a_drain_lets_a_service_with_its_own_login_finish_a_call(self):
        self.cluster.configure(jobs_may_use_network=True)
        self.cluster.run("put", self.cluster.dir / "login.toml", "/software/login.toml")
        self.setUp()
        service = self.start_on_p0("own.key", 5, network=True, env={"WICK_LOGIN": "login.toml"})
        failure = self.failure_of_call_during(service, "drain", "p0")
        self.assertIsNone(failure)

    @known_bug("a stopping processor holds back the calls that its own services' handlers wait for")
    def test_a_restart_lets_a_call_through_two_services_finish(self):
        behind = self.start_on_p0("behind.key", 0)
        service = self.start_on_p0("front.key", 2, calls={"BEHIND": behind})
        failure = self.failure_of_call_during(service, "node", "restart", "p0")
        self.assertIsNone(failure)

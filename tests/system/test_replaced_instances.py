"""A job's service is replaced while a handler runs, which then writes through the job's mount."""

from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from test_gateway import PYTHON, WithPython

import wick

# Operation 1 is held until there is a file `go`. Each call tries to save the instance's name.
SERVE = """
import os, sys, time, wick
def handle(object, rights, op, payload):
    if op == 1:
        print("held", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.05)
    try:
        with open("state", "w") as state:
            state.write(sys.argv[1])
            state.flush()
            os.fsync(state.fileno())
    except OSError:
        return b"refused"
    return sys.argv[1].encode()
service = wick.Service(wick.connect(), "key")
print(service.capability(), flush=True)
service.serve(handle)
"""


class ReplacedInstances(WithPython):
    shape = {"processors": 2}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.configure(jobs_may_use_network=True)
        cls.cluster.run("put", cls.cluster.dir / "login.toml", "/software/login.toml")

    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))
        self.folder = f"/{self._testMethodName}"
        self.w.mkdir(self.folder)

    def start(self, program, name, own_login=False):
        env = {"PYTHONPATH": "/wick/software"}
        if own_login:
            env["WICK_LOGIN"] = "/wick/software/login.toml"
        job = self.w.submit([PYTHON, "-Bc", program, name], self.folder, service=True, network=own_login,
                            env=env)
        self.addCleanup(job.kill)
        return job, eventually(job.logs).split()[0].decode()

    def check_late_write_is_refused(self, own_login):
        old, service = self.start(SERVE, "old", own_login)
        self.assertEqual(self.w.call(service, 2), b"old")
        held = self.enterContext(ThreadPoolExecutor()).submit(self.w.call, service, 1, timeout=120)
        try:
            eventually(lambda: b"held" in old.logs())
            self.start(SERVE, "new")
            eventually(lambda: self.w.call(service, 2) == b"new")
        finally:
            self.w.mkdir(f"{self.folder}/go")
        self.assertEqual(held.result(), b"refused")
        self.assertIn("a newer instance", old.wait(60).reason)
        self.assertEqual(self.w.read(f"{self.folder}/state"), b"new")

    def test_its_successor_serves_and_its_write_is_refused(self):
        self.check_late_write_is_refused(own_login=False)

    def test_also_if_it_has_a_login_of_its_own(self):
        self.check_late_write_is_refused(own_login=True)

    def test_a_job_that_has_given_its_port_up_goes_on_writing(self):
        program = SERVE.replace("service.serve(handle)", """
service.serve(lambda *call: service.stop() or b"stopping")
print("stopped", flush=True)
print("wrote", handle(1, "", 1, b"").decode(), flush=True)
time.sleep(600)
""")
        first, service = self.start(program, "first")
        self.assertEqual(self.w.call(service, 2), b"stopping")
        eventually(lambda: b"stopped" in first.logs())
        # The third instance raises the fence above both of the others.
        hang = SERVE.replace('"go"', '"end"')
        second, _ = self.start(hang, "second")
        self.assertEqual(self.w.call(service, 2), b"second")
        self.enterContext(ThreadPoolExecutor()).submit(self.w.call, service, 1, timeout=120)
        self.addCleanup(self.w.mkdir, f"{self.folder}/end")
        eventually(lambda: b"held" in second.logs())
        self.start(SERVE, "third")
        eventually(lambda: self.w.call(service, 2) == b"third")
        self.w.mkdir(f"{self.folder}/go")
        eventually(lambda: b"wrote" in first.logs())
        self.assertIn(b"wrote first", first.logs())

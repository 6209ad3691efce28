"""A service on the pool keeps its callers through its own forks, and through a drain."""

from concurrent.futures import ThreadPoolExecutor

import test_gateway
from cluster import eventually

import wick

# Operation 1 forks in the main thread, and 2 in the handler. Each child ends as programs usually do.
FORK = """
import os, queue, sys, threading, wick
service, wanted = wick.Service(wick.connect(), "forking.key"), queue.Queue()
def fork():
    if os.fork() == 0:
        sys.exit(0)
    os.wait()
def handle(object, rights, op, payload):
    if op == 1:
        wanted.put(None)
        wanted.join()
    if op == 2:
        fork()
    return b"parent"
threading.Thread(target=service.serve, args=[handle], daemon=True).start()
print(service.capability(), flush=True)
while not wanted.get():
    fork()
    wanted.task_done()
"""

# Operation 1 holds its handler until there is a file `go`.
HOLD = """
import os, signal, sys, time, wick
service = wick.Service(wick.connect(), "drained.key")
def handle(object, rights, op, payload):
    if op == 1:
        print("held", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.02)
    return os.environ["WICK_NODE"].encode()
def leave(*_):
    open("told", "w").close()
    os._exit(0)
signal.signal(signal.SIGTERM, leave)
print(service.capability(), flush=True)
service.serve(handle)
"""


class PoolServices(test_gateway.WithPython):
    shape = {"processors": 2}

    def start(self, program):
        self.w = self.enterContext(wick.connect(self.cluster.dir))
        job = self.w.submit([test_gateway.PYTHON, "-Bc", program], "/software", service=True, grace=120)
        self.addCleanup(job.kill)
        return job, eventually(job.logs).split()[0].decode()

    def test_a_forked_child_that_ends_leaves_the_service_to_its_parent(self):
        _, service = self.start(FORK)
        for op in (1, 3, 2, 3):
            self.assertEqual(self.w.call(service, op), b"parent")

    def test_a_drain_lets_calls_finish_and_then_sends_sigterm(self):
        job, service = self.start(HOLD)
        first = self.w.call(service, 2)
        held = self.enterContext(ThreadPoolExecutor()).submit(self.w.call, service, 1, timeout=60)
        eventually(lambda: b"held" in job.logs())
        self.cluster.run("drain", first.decode())

        def takes_no_more():
            try:
                return self.w.call(service, 2, timeout=1) != first
            except (wick.Error, wick.OutcomeUnknown):
                return True
        eventually(takes_no_more)
        self.cluster.run("put", "-", "/software/go")
        self.assertEqual(held.result(), first)
        eventually(lambda: job.tasks()[0].node not in (None, "", first.decode()))
        self.cluster.run("cat", "/software/told")

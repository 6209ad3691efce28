"""A service on the pool keeps its callers through its own forks, and through a drain."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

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

# Operation 1 outlasts the program's default for sockets. Each handler needs longer than a lease to read a
# large payload.
SLOW = """
import socket, time, wick, wick.gateway
socket.setdefaulttimeout(0.2)
receive = wick.gateway._Stream.receive
def slowly(stream):
    words, payload = receive(stream)
    time.sleep(2 if len(payload) > 1000 else 0)
    return words, payload
wick.gateway._Stream.receive = slowly
service = wick.Service(wick.connect(), "slow.key")
print(service.capability(), flush=True)
service.serve(lambda object, rights, op, payload: time.sleep(op == 1) or b"%d" % len(payload))
"""

# Each call is held until there is a file with its payload's name, or `all`.
LINE = """
import os, time, wick
service = wick.Service(wick.connect(), "line.key")
def handle(object, rights, op, payload):
    os.write(1, payload + b"\\n")
    while not os.path.exists(payload) and not os.path.exists("all"):
        time.sleep(0.1)
    return b""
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

    def test_new_callers_wait_while_a_stopping_one_finishes_a_long_call(self):
        self.cluster.run("rm", "/software/go", status=None)
        job, service = self.start(HOLD.replace("os._exit(0)", "time.sleep(5); os._exit(0)"))
        first = self.w.call(service, 2)
        callers = self.enterContext(ThreadPoolExecutor())
        held = callers.submit(self.w.call, service, 1, timeout=120)
        eventually(lambda: b"held" in job.logs())
        self.cluster.run("drain", "--undo", "p0", "p1")
        self.cluster.run("drain", first.decode())

        def call_until_it_has_moved():
            while self.w.call(service, 2, timeout=120) == first:
                pass
        later = callers.submit(call_until_it_has_moved)
        wait([later], timeout=5)  # A caller gives a missing service up sooner.
        self.cluster.run("put", "-", "/software/go")
        self.assertEqual((held.result(), later.result()), (first, None))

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

    def test_a_restart_of_its_processor_lets_calls_finish(self):
        self.cluster.run("drain", "--undo", "p0", "p1")
        job, service = self.start(SLOW.replace("slow.key", "restart.key"))
        self.w.call(service, 2)
        node, answers = job.tasks()[0].node, []

        def keep_calling():
            while "stop" not in answers:
                answers.append(self.w.call(service, 1, timeout=120))
        caller = self.enterContext(ThreadPoolExecutor()).submit(keep_calling)
        self.addCleanup(answers.append, "stop")
        eventually(lambda: answers)
        self.cluster.run("node", "restart", node)
        answers.append("stop")
        with contextlib.suppress(wick.Error):  # Its successor may be slow to start.
            caller.result()

    def test_a_default_timeout_for_sockets_does_not_end_it(self):
        job, service = self.start(SLOW)
        self.assertEqual(self.w.call(service, 1), b"0")
        self.assertEqual(job.tasks()[0].attempts, 1)

    def test_a_payload_may_take_longer_to_read_than_a_lease_lasts(self):
        _, service = self.start(SLOW.replace("(0.2)", "(None)"))
        self.assertEqual(self.w.call(service, 2, bytes(2000)), b"2000")

    def test_waiting_calls_keep_their_order(self):
        job, service = self.start(LINE)
        threads = self.enterContext(ThreadPoolExecutor(40))
        self.addCleanup(self.w.mkdir, "/software/all")

        def started():
            return job.logs().split()[1:]
        for number in range(32):
            threads.submit(self.w.call, service, 1, b"held%d" % number, timeout=120)
        eventually(lambda: len(started()) == 32)
        waiting = [b"waiting%d" % number for number in range(6)]
        for payload in waiting:
            # A call that has been given up has had ample time to arrive, and so has the one before it.
            threads.submit(self.w.call, service, 1, payload, timeout=120)
            with self.assertRaises((wick.Error, wick.OutcomeUnknown)):
                self.w.call(service, 1, b"abandoned", timeout=0.7)
        self.w.info(service)  # It follows the cancellations on the same channel.
        for number in range(len(waiting)):
            self.w.mkdir(f"/software/held{number}")
            eventually(lambda: len(started()) > 32 + number)
        self.assertEqual(started()[32:], waiting)

    def test_calls_that_are_given_up_behind_a_patient_one_leave_the_line(self):
        job, service = self.start(LINE.replace('"all"', '"every"'))
        threads = self.enterContext(ThreadPoolExecutor(40))
        self.addCleanup(self.w.mkdir, "/software/every")
        for _ in range(33):
            threads.submit(self.w.call, service, 1, b"patient", timeout=300)
        eventually(lambda: job.logs().count(b"patient") == 32)
        # Together they are more than a node keeps of all requests.
        for size in [32 << 20] * 36 + [1 << 20] * 34 + [64 << 10] * 18:
            with self.assertRaises((wick.Error, wick.OutcomeUnknown)):
                self.w.call(service, 1, bytes(size), timeout=0.6 if size > 1 << 20 else 0.15)
        self.w.spawn(job.tasks()[0].node, ["true", "x" * 100_000]).wait(60)


class OneProcessor(test_gateway.WithPython):
    shape = {"processors": 1}
    start = PoolServices.start

    def test_a_replaced_instance_ends_although_its_successor_is_busy(self):
        old, service = self.start(HOLD.replace("op == 1", "False"))
        self.w.call(service, 2)
        new, _ = self.start(HOLD)

        def call_until_held():
            while "go" not in [entry.name for entry in self.w.list("/software")]:
                self.w.call(service, 1, timeout=120)
        calling = self.enterContext(ThreadPoolExecutor()).submit(call_until_held)
        try:
            eventually(lambda: b"held" in new.logs())
            self.assertIn("a newer instance", old.wait(30).reason)
        finally:
            self.w.mkdir("/software/go")
        calling.result()

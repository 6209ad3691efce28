"""A user's service that moves between real processes, judged by their log of executions."""

import itertools
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest

import wick

# It serves once it has read a line, and stops in order at the next.
INSTANCE = """
import sys, threading, wick
name, key, log = sys.argv[1:]
service = wick.Service(wick.connect(node=name), key)
def handle(object, rights, op, payload):
    with open(log, "a") as file:
        file.write(f"{name} {payload.decode()}\\n")
    return name.encode()
print(service.capability(), flush=True)
sys.stdin.readline()
threading.Thread(target=lambda: (sys.stdin.readline(), service.stop()), daemon=True).start()
service.serve(handle)
"""


class Moving(ClusterTest):
    shape = {"workstations": 3}

    def setUp(self) -> None:
        self.log = self.cluster.scratch / f"{self._testMethodName}.log"
        self.numbers = itertools.count()
        self.w = self.connect()
        self.old = self.instance("w1")
        self.nudge(self.old)
        self.seconds_until_served_by("w1")
        self.new = self.instance("w2")

    def tearDown(self) -> None:
        calls = [line.split()[1] for line in self.log.read_text().splitlines()]
        self.assertEqual(len(calls), len(set(calls)))

    def connect(self) -> wick.Connection:
        return self.enterContext(wick.connect(self.cluster.dir))

    def instance(self, node: str) -> "subprocess.Popen[bytes]":
        command = [sys.executable, "-c", INSTANCE, node, self.log.with_suffix(".key"), self.log]
        process = subprocess.Popen(command, env=self.cluster.env, bufsize=0, stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.enterContext(process)
        self.addCleanup(process.kill)
        self.capability = wick.Capability(process.stdout.readline().decode().strip())
        return process

    def nudge(self, instance: "subprocess.Popen[bytes]") -> None:
        instance.stdin.write(b"\n")

    def call(self, w: wick.Connection) -> str | None:
        try:
            return w.call(self.capability, 1, str(next(self.numbers)).encode()).decode()
        except wick.OutcomeUnknown:
            return None

    def seconds_until_served_by(self, node: str) -> float:
        began = time.monotonic()
        while self.call(self.w) != node:
            self.assertLess(time.monotonic() - began, 30)
        return time.monotonic() - began

    def test_after_a_clean_stop_it_is_reached_within_a_second(self) -> None:
        self.nudge(self.old)
        self.assertEqual(self.old.wait(30), 0)
        self.nudge(self.new)
        self.assertLess(self.seconds_until_served_by("w2"), 1)

    def test_after_a_crash_it_is_reached_within_three(self) -> None:
        self.old.kill()
        self.old.wait()
        self.nudge(self.new)
        self.assertLess(self.seconds_until_served_by("w2"), 3)

    def test_a_paused_instance_that_wakes_after_its_successor_serves_nothing(self) -> None:
        clients = [self.connect() for _ in range(16)]
        for _ in range(2):  # The second round is quick, so these clients will send without pinging first.
            self.assertEqual({self.call(w) for w in clients}, {"w1"})
        self.old.send_signal(signal.SIGSTOP)
        os.waitpid(self.old.pid, os.WUNTRACED)  # Its threads run on until each has taken the signal.
        with ThreadPoolExecutor(8) as pool:
            # These requests wait in its socket. The other clients still have its address when it wakes.
            queued = pool.map(self.call, clients[:8])
            self.nudge(self.new)
            self.seconds_until_served_by("w2")
            self.old.send_signal(signal.SIGCONT)
            self.assertEqual({self.call(w) for w in clients[8:]}, {"w2"})
            self.assertLessEqual(set(queued), {"w2", None})
        self.assertNotEqual(self.old.wait(30), 0)
        instances = [line.split()[0] for line in self.log.read_text().splitlines()]
        self.assertEqual(instances, sorted(instances))

"""Servers that come back at new addresses, under a crowd of real clients that were told nothing."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from typing import NamedTuple

from cluster import BUILD, SANITIZED, ClusterTest, slow

CLIENTS = 70 if SANITIZED else 700  # The sanitizers' memory allows no more.
WORKSTATIONS = [f"w{number}" for number in range(CLIENTS)]


class Line(NamedTuple):
    what: str
    time: float
    queries: int
    watches: int


class Crowd(ClusterTest):
    shape = {"workstations": CLIENTS}

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        # Only their addresses are wanted. Their own sessions would be in the servers' count.
        cls.cluster.run("node", "stop", *WORKSTATIONS)

    def setUp(self) -> None:
        name = f"/{self._testMethodName}"
        self.cluster.run("mkdir", name)
        self.version = str(self.cluster.json("stat", name)["version"])
        reading, writing = os.pipe()
        self.lines = self.enterContext(open(reading))
        self.clients: list[subprocess.Popen[bytes]] = []
        for node in WORKSTATIONS:
            client = subprocess.Popen([BUILD / "follower", node, name], env=self.cluster.env, stdout=writing)
            self.enterContext(client)
            self.addCleanup(client.kill)
            self.clients.append(client)
        os.close(writing)
        self.served()
        time.sleep(2)  # Their leases run out, and each begins to watch the map.

    def tell(self, order: signal.Signals) -> None:
        for client in self.clients:
            client.send_signal(order)

    def hear(self, expected: str) -> dict[str, Line]:
        heard = {}
        for _ in self.clients:
            node, what, seconds, queries, watches = self.lines.readline().split()
            self.assertEqual(what, expected)
            heard[node] = Line(what, float(seconds), int(queries), int(watches))
        return heard

    def served(self) -> dict[str, Line]:
        return self.hear(self.version)

    def report(self) -> dict[str, Line]:
        self.tell(signal.SIGUSR2)
        return self.hear("report")

    def requests(self) -> int:
        """All that the running servers' locate service has been asked, by their own count."""
        return int(subprocess.check_output([BUILD / "follower"], env=self.cluster.env))

    def move(self, servers: Iterable[str]) -> None:
        self.assertTrue(self.cluster.json("node", "start", *servers, "--new-address")["ready"])

    def check(self, lost: int, outage: float, waiting: bool) -> None:
        """With `waiting`, the clients call during the outage; otherwise only once it is over."""
        leader = self.cluster.leader("names-0")
        servers = [leader, "s0" if leader != "s0" else "s1"][:lost]
        self.cluster.run("fault", "kill", *servers)
        if waiting:
            self.tell(signal.SIGUSR1)
        time.sleep(outage)
        before, requests = self.report(), self.requests()
        self.move(servers)
        ready = time.monotonic()
        if not waiting:
            self.tell(signal.SIGUSR1)
        after = self.served()
        times = [line.time for line in after.values()]
        last = max(times) - min(ready, *times)
        each = (self.requests() - requests) / CLIENTS
        queries = max(after[node].queries - before[node].queries for node in after)
        watches = max(after[node].watches - before[node].watches for node in after)
        print(f"served in {last:.3f} s, with at most {queries} queries and {watches} watches;",
              f"the servers counted {each:.2f} of both for each client ... ", end="", file=sys.stderr)
        self.assertLess(last, 1)
        self.assertLessEqual(queries, 2)
        # A client has two watches on the map, and each move may end both.
        self.assertLessEqual(each, 2 + 2 * lost)

    def test_a_directory_server_restarts_at_a_new_address(self) -> None:
        self.check(lost=1, outage=0, waiting=False)

    def test_two_of_three_do(self) -> None:
        self.check(lost=2, outage=12, waiting=True)

    @slow
    def test_one_returns_after_five_minutes(self) -> None:
        self.check(lost=1, outage=300, waiting=False)

    @slow
    def test_two_of_three_return_after_five_minutes(self) -> None:
        self.check(lost=2, outage=300, waiting=True)

    def test_all_servers_move_one_after_another(self) -> None:
        for server in ("s0", "s1", "s2"):
            self.cluster.run("fault", "kill", server)
            self.tell(signal.SIGUSR1)
            self.move([server])
            self.served()
        moved = time.monotonic()
        self.tell(signal.SIGUSR1)
        self.assertLess(max(line.time for line in self.served().values()) - moved, 1)

"""At-most-once between real processes, with faults from outside: signals, and nftables in a namespace."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections import Counter
from pathlib import Path

from cluster import BUILD, slow

ADDRESS = "127.0.0.1:7000"
IS_ROOT = os.geteuid() == 0
BAD_NETWORK = """
table ip faults {
  chain arriving {
    type filter hook prerouting priority 0;
    numgen random mod 100 < 5 drop
    numgen random mod 100 < 5 dup to 127.0.0.1 device lo
  }
  chain cut { type filter hook input priority 0; }
}
"""


class Calls(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        own_user = [] if IS_ROOT else ["--map-root-user"]
        command = ["unshare", *own_user, "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.enterContext(holder)
        if not holder.stdout or not holder.stdout.readline():
            self.skipTest("this machine allows no network namespace")
        as_its_user = [] if IS_ROOT else ["--user", "--preserve-credentials"]
        self.inside = ["nsenter", f"--target={holder.pid}", "--net", *as_its_user]
        self.clients: dict[str, subprocess.Popen[bytes]] = {}

    def nft(self, rules: str) -> None:
        if subprocess.run([*self.inside, "nft", rules]).returncode != 0:
            self.skipTest("this machine's nftables lacks a rule that the test needs")

    def start(self, output: str, *words: object) -> "subprocess.Popen[bytes]":
        with open(self.folder / output, "wb") as file:
            process = subprocess.Popen([*self.inside, *map(str, words)], stdout=file)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def serve(self, work_us: int = 0, role: str = "serve") -> "subprocess.Popen[bytes]":
        return self.start("server", BUILD / "witness", role, ADDRESS, self.folder / "executions", work_us)

    def call(self, name: str, seconds: int, rate: int = 0, address: str = ADDRESS) -> None:
        self.clients[name] = self.start(name, BUILD / "witness", "call", address, name, seconds, rate)

    def outcomes(self) -> Counter[str]:
        """Waits for the clients, and checks every outcome against the log of executions."""
        told: dict[str, str] = {}
        for name, client in self.clients.items():
            self.assertEqual(client.wait(60), 0)
            told.update(line.split() for line in (self.folder / name).read_text().splitlines())
        self.clients.clear()
        time.sleep(0.3)  # Stray copies get their chance to run.
        ran = Counter((self.folder / "executions").read_text().split())
        allowed = {"ok": {1}, "outcome_unknown": {0, 1}}
        for call, outcome in told.items():
            self.assertIn(ran[call], allowed.get(outcome, {0}), f"{call} ended as {outcome}")
        return Counter(told.values())

    def test_no_call_runs_twice_or_after_a_definite_error(self) -> None:
        self.nft(BAD_NETWORK)
        if IS_ROOT:  # Linux lets nobody else rewrite packets.
            self.nft("add rule ip faults arriving numgen random mod 100 < 2 @th,320,8 set 0x55")
        server = self.serve()
        for name in "abc":
            self.call(name, 14)
        for _ in range(3):
            time.sleep(0.7)
            server.kill()
            server.wait()
            server = self.serve()
        time.sleep(1)
        for process in (server, self.clients["a"]):
            process.send_signal(signal.SIGSTOP)
            time.sleep(2.2)
            process.send_signal(signal.SIGCONT)
            time.sleep(0.3)
        for end, seconds in (("sport", 4.2), ("dport", 0.5)):
            self.nft(f"add rule ip faults cut udp {end} 7000 drop")
            time.sleep(seconds)
            self.nft("flush chain ip faults cut")
            time.sleep(0.3)
        outcomes = self.outcomes()
        self.assertGreater(outcomes["ok"], 100)
        self.assertGreater(outcomes["outcome_unknown"], 0)
        self.assertGreater(outcomes["unavailable"], 0)

    def test_nor_when_packets_are_reordered_and_replayed_to_a_restarted_server(self) -> None:
        self.start("relay", sys.executable, Path(__file__).with_name("replayer.py"), 7001, 7000)
        server = self.serve()
        self.call("a", 6, address="127.0.0.1:7001")
        for _ in range(2):
            time.sleep(1.5)
            server.kill()
            server.wait()
            server = self.serve()
        self.clients["a"].wait(60)
        time.sleep(3)  # Every packet is replayed within this time.
        self.assertGreater(self.outcomes()["ok"], 100)

    def test_nor_when_channels_are_evicted_or_outlive_a_paused_client(self) -> None:
        self.nft(BAD_NETWORK)
        self.serve(role="serve-forgetfully")
        for name in "abcd":
            self.call(name, 6)
        time.sleep(1)
        self.clients["a"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        self.clients["a"].send_signal(signal.SIGCONT)
        outcomes = self.outcomes()
        self.assertGreater(outcomes["ok"], 100)
        self.assertGreater(outcomes["outcome_unknown"], 0)

    @slow
    def test_nor_when_a_client_is_paused_for_minutes(self) -> None:
        self.nft(BAD_NETWORK)
        self.serve()
        self.call("a", 245)
        time.sleep(2)
        self.clients["a"].send_signal(signal.SIGSTOP)
        time.sleep(240)
        before = (self.folder / "executions").stat().st_size
        self.clients["a"].send_signal(signal.SIGCONT)
        self.assertGreater(self.outcomes()["ok"], 100)
        self.assertGreater((self.folder / "executions").stat().st_size, before + 1000)

    def test_services_that_swap_addresses_never_get_each_others_calls(self) -> None:
        self.nft(BAD_NETWORK)
        addresses = [ADDRESS, "127.0.0.1:7001"]
        witness = {name: ["env", f"WITNESS_KEY={key}", BUILD / "witness"] for key, name in enumerate("ab")}
        for name in "ab":
            self.clients[name] = self.start(name, *witness[name], "call", ",".join(addresses), name, 10)
        for turn in range(4):
            servers = [self.start("server", *witness[name], "serve", address, self.folder / f"{name}.{turn}")
                       for name, address in zip("ab", addresses)]
            time.sleep(2)
            for server in servers:
                server.kill()
                server.wait()
            addresses.reverse()
        logs = {log.name: log.read_text() for log in self.folder.glob("[ab].?")}
        for name, log in logs.items():
            self.assertEqual({call[0] for call in log.split()}, {name[0]}, name)
        (self.folder / "executions").write_text("".join(logs.values()))
        self.assertGreater(self.outcomes()["ok"], 100)

    def test_an_overloaded_server_refuses_cleanly_and_recovers(self) -> None:
        self.serve(work_us=1000)
        for name in "abc":
            self.call(name, 4, rate=1000)
        outcomes = self.outcomes()
        self.assertGreater(outcomes["ok"], 0)
        self.assertGreater(outcomes["timeout"], 0)
        self.call("afterwards", 1, rate=50)
        self.assertEqual(self.outcomes(), {"ok": 50})

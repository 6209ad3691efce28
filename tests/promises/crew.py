"""The processes that load a cluster from one machine, and the first and last things that a run does."""

import contextlib
import os
import random
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import load_backups
import load_locks
from record import Recorder
from system import HERE, shell, wait_until

KINDS = ["python", "python", "mount", "mount", "readers", "command", "pool", "files", "ledger",
         "mount-ledger", "capabilities", "jobs", "jobs", "segments", "call-red", "call-blue", "sharing",
         "sharing", "crowd", "batches", "tree", "tree", "spawn", "spawn-ledger", "heirs", "edits", "race",
         "turns", "turns", "pool-turns", "pool-turns", "rows", "pool-rows", "deaths", "pool-deaths", "steps",
         "steps", "shuffles", "outputs", "leavers", "tenants", "custody", "seats", "counter", "dependants",
         "bursts", "shared-steps", "shared-shuffles", "authors", "snapshots", "shows", "quotas"]
LONG_KINDS = ["archive", "tiles", "toolchains", "desk", "desk", "habits"]  # The long check adds these.
SERVICES = ["red", "blue"]
TREE = ["0", "1", "2", "3"]
FOLDERS = ["/a", "/b", "/c/deep/er", "/guarded", "/jobs", "/ledgers", "/shared",
           *(f"/tree/{name}" for name in TREE)]


class Crew:
    def __init__(self, folder: Path, workstations: list[str]) -> None:
        for part in ("record", "ready"):
            (folder / part).mkdir(parents=True)
        self.folder = folder
        self.workstations = workstations
        self.log = Recorder(folder, "crew")
        self.instances: dict[str, subprocess.Popen[bytes]] = {}
        self.clients: list[subprocess.Popen[bytes]] = []
        self.busy_workstations: list[str] = []

    def client(self, kind: str) -> "subprocess.Popen[bytes]":
        nodes = random.sample(self.workstations, 2) if len(self.workstations) > 1 else self.workstations * 2
        self.busy_workstations = sorted({*self.busy_workstations, nodes[0]})
        return subprocess.Popen([sys.executable, HERE / "client.py", self.folder, kind, *nodes])

    def prepare_cluster(self) -> None:
        for path in FOLDERS:
            shell("wick", "mkdir", "-p", path)
        load_locks.prepare(self.folder / "locks-at-first")
        for service in SERVICES:
            self.instances[service] = self.client(f"serve-{service}")
            wait_until((self.folder / f"{service}.capabilities").exists, "a service's start")

    def start(self, crews: int, kinds: list[str] = KINDS) -> None:
        self.clients = [self.client(kind) for kind in kinds * crews]
        wait_until(lambda: len(os.listdir(self.folder / "ready")) == len(self.clients), "the clients' start")
        (self.folder / "go").touch()

    @contextlib.contextmanager
    def resting(self) -> Iterator[None]:
        """In the block, every client is between two of its steps."""
        (rest := self.folder / "rest").mkdir()
        wait_until(lambda: len(os.listdir(rest)) >= sum(client.poll() is None for client in self.clients),
                   "the clients' rest")
        yield
        shutil.rmtree(rest.rename(self.folder / "rested"))

    def stop(self) -> None:
        (self.folder / "stop").touch()
        for client in self.clients:
            self.log.note("exit", status=client.wait(300))

    def inspect_cluster(self) -> None:
        """Only once the clients of every machine have stopped."""
        shell("wick", "get", "-r", "/tree", tree := self.folder / "tree")
        self.log.note("tree", made=TREE, found=sorted(path.name for path in tree.rglob("*")))
        load_locks.inspect(self.log, self.folder / "locks-at-last")
        load_backups.inspect(self.log, self.folder / "backups")
        fsck = subprocess.run(["wick", "fsck", "--read", "/"], capture_output=True, text=True)
        self.log.note("fsck", status=fsck.returncode, said=(fsck.stdout + fsck.stderr)[-2000:])

"""A staged fault. Busy mounts are cut off in mid-call, and another machine takes their locks and names."""

import contextlib
import fcntl
import os
import random
import subprocess
import sys
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from doors import Command, Mount
from faults import firewall, long_fault
from ground import Ground
from judge_duels import ANSWERS
from record import Recorder
from system import prove

DUELS = 12
NAMES = ["f", "g"]
WAYS = ["write", "write", "append", "edit", "replace", "link", "rename", "unlink", "read", "add", "add"]
LOCKED = "locked"  # A file that is only added to, under a lock on itself.


def write(file: Path, mode: str, text: str) -> None:
    with open(file, mode) as opened:
        if file.name == LOCKED:
            random.choice([fcntl.flock, fcntl.lockf])(opened, fcntl.LOCK_EX)
            opened.seek(0, os.SEEK_END)
        opened.write(text)
        if random.random() < 0.2:
            opened.flush()
            os.fsync(opened.fileno())


class Duel:
    def __init__(self, log: Recorder) -> None:
        self.log = log
        self.folder = f"/shared/{uuid.uuid4().hex}"
        self.has_lock = random.random() < 0.4
        self.has_begun = threading.Event()

    def move(self, mount: Mount, way: str = "", name: str = "") -> bool:
        """False if nobody can tell what became of it."""
        way, value, (first, other) = way or random.choice(WAYS), uuid.uuid4().hex[:8], random.sample(NAMES, 2)
        name = name or (LOCKED if way == "add" else first)
        path, temporary = f"{self.folder}/{name}", f"{self.folder}/{value}"
        with self.log.call("duel", folder=self.folder, way=way, file=name, other=other, value=value) as event:
            if mode := {"write": "w", "append": "a", "edit": "r+", "add": "r+"}.get(way):
                mount.do(lambda file: write(file, mode, value), path)
            elif way == "link":
                mount.do(lambda file: write(file, "x", value), temporary)
                mount.do(os.link, temporary, path)
                mount.unlink(temporary)
            elif way == "replace":
                mount.do(lambda file: write(file, "x", value), temporary)
                mount.rename(temporary, path)
            elif way == "rename":
                mount.rename(path, f"{self.folder}/{other}")
            elif way == "unlink":
                mount.unlink(path)
            else:
                event["value"] = mount.get(path)[0].decode()
        return event["outcome"] in ANSWERS

    @contextlib.contextmanager
    def lock(self, mount: Mount) -> Iterator[None]:
        file = mount.do(lambda path: os.open(path, os.O_RDWR | os.O_CREAT), f"{self.folder}/lock")
        try:
            if self.has_lock:
                mount.do(lambda: fcntl.flock(file, fcntl.LOCK_EX))
            yield
        finally:
            with contextlib.suppress(OSError):
                os.close(file)

    def hold(self, mount: Mount, mended: threading.Event) -> None:
        with self.log.call("duellist", folder=self.folder, has_lock=self.has_lock), contextlib.closing(mount):
            mount.do(os.mkdir, self.folder)
            self.move(mount, "write", LOCKED)
            with self.lock(mount):
                self.has_begun.set()
                moves_left = 3
                while moves_left and self.move(mount):
                    moves_left -= mended.is_set()
        self.has_begun.set()

    def challenge(self, locks: Mount, mount: Mount) -> None:
        """An unlock would publish the files that other threads are writing, so locks have their own mount."""
        with self.log.call("duellist"), self.lock(locks):
            all(self.move(mount) for _ in range(random.randrange(4)))

    def look(self, command: Command) -> None:
        for name in [*NAMES, LOCKED]:
            with self.log.call("duel", folder=self.folder, way="read", file=name) as event:
                event["value"] = command.get(f"{self.folder}/{name}")[0].decode()


def fight(folder: Path, cut: str, other: str, rule: str) -> None:
    """Says when the challenges are over, and mends the network at the end of its input."""
    def mount(node: str) -> Mount:
        return Mount(node, folder / f"desk.{uuid.uuid4().hex}")

    log, mended = Recorder(folder, f"duels.{uuid.uuid4().hex}"), threading.Event()
    log.note("client", nodes=[cut, other])
    all_duels, mounts = [Duel(log) for _ in range(DUELS)], [mount(cut) for _ in range(DUELS)]
    with (contextlib.closing(mount(other)) as locks, contextlib.closing(mount(other)) as rival,
          ThreadPoolExecutor(2 * DUELS) as threads):
        held = threads.map(lambda duel, own: duel.hold(own, mended), all_duels, mounts)
        for duel in all_duels:
            duel.has_begun.wait()
        with firewall(rule):
            list(threads.map(lambda duel: duel.challenge(locks, rival), all_duels))
            mended.set()
            print(flush=True)
            sys.stdin.read()
        list(held)
        list(threads.map(lambda duel: duel.look(Command(other)), all_duels))


@long_fault()
def duels(ground: Ground) -> Iterator[object]:
    """They have a process of their own, since a lost lock fences all the descendants of its holder."""
    cut, other = random.sample(ground.workstations, 2)
    lost, address = random.choice(["daddr", "daddr", "saddr"]), ground.nodes[cut]["address"].partition(":")[0]
    ground.cut.add(cut)
    with subprocess.Popen([sys.executable, __file__, ground.folder, cut, other, f"ip {lost} {address} drop"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as fighter:
        prove(fighter.stdout and fighter.stdout.readline(), "the duels' cut")
        yield lost, cut
    prove(fighter.returncode == 0, "the duels")


if __name__ == "__main__":
    fight(Path(sys.argv[1]), *sys.argv[2:])

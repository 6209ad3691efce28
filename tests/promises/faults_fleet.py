"""The life of a diskless processor, while the load's jobs run on it."""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from faults import long_fault
from ground import Ground
from samples import processes
from system import shell

NETWORK, ELSEWHERE = "127.250.0", "127.251.0"
FLEETS = itertools.count(1)


class Fleet:
    """Its machines all boot under one name, each from a blank folder."""

    def __init__(self, ground: Ground) -> None:
        self.ground = ground
        self.name = f"px{next(FLEETS)}"  # It sorts after the other processors.
        self.ticket = ground.folder / f"{self.name}.ticket"
        self.machines: list[Path] = []
        shell("wick", "ticket", "processor", "--fleet", self.name, self.ticket,
              "--network", f"{NETWORK}.0/24")

    def note(self, what: str, expected: bool, *words: object) -> None:
        done = subprocess.run(["wick", *map(str, words)], capture_output=True, text=True, input="")
        self.ground.log.note("fleet", what=what, expected=expected, worked=done.returncode == 0,
                             said=done.stderr)

    def boot(self, what: str, expected: bool, address: str) -> int:
        """Gives the node's process id, or 0."""
        self.machines.append(folder := self.ground.folder / f"{self.name}-{len(self.machines)}")
        self.note(what, expected, "join", self.ticket, "--dir", folder, "--name", self.name,
                  "--address", address)
        return min((pid for pid, _ in processes(f"wick node run .*{folder}( |$)")), default=0)

    def try_tag(self, what: str) -> None:
        job = shell("wick", "submit", "--tag", self.name, "--retries", 2, "--priority", 1, "--", "true")
        self.note(what, True, "wait", job.strip(), "--timeout", "90s")


def send(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        if pid:
            os.kill(pid, number)


@long_fault()
def fleet(ground: Ground) -> Iterator[object]:
    blades = Fleet(ground)
    ground.harmed.add(blades.name)
    blades.boot("a boot outside the fleet's network", False, f"{ELSEWHERE}.1")
    first = blades.boot("the first boot", True, f"{NETWORK}.1")
    shell("wick", "tag", blades.name, blades.name)
    blades.try_tag("a job for its tag")
    blades.boot("a boot under a name that is in use", False, f"{NETWORK}.2")
    fate, host = random.choice([(signal.SIGKILL, 1), (signal.SIGKILL, 3), (signal.SIGSTOP, 3)])
    yield blades.name, fate.name, host
    send(first, fate)
    time.sleep(1)
    blades.boot("a second boot", True, f"{NETWORK}.{host}")
    send(first, signal.SIGCONT)
    blades.try_tag("a job for the tag that it had before")
    shell("wick", "node", "expel", "--fleet", blades.name)
    ground.log.note("expelled", node=blades.name)
    blades.boot("a boot after the fleet was expelled", False, f"{NETWORK}.4")
    for folder in blades.machines:
        subprocess.run(["wick", "down", "--dir", folder], capture_output=True)

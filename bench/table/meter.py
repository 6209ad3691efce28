"""What one machine's cores, network and disks have done, read from Linux once a second."""

import contextlib
import os
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

TICKS = os.sysconf("SC_CLK_TCK")
CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen")
Sample = dict[str, Any]


def rows(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def totals() -> "Counter[str]":
    """Each figure only rises."""
    figures: Counter[str] = Counter()
    _, *ticks = rows("/proc/stat")[0]
    figures.update({state: int(count) / TICKS for state, count in zip(CORE_STATES, ticks)})
    for device, *counts in rows("/proc/net/dev")[2:]:
        for name, column in (("bytes in", 0), ("packets in", 1), ("bytes out", 8), ("packets out", 9),
                             ("dropped out", 11)):
            figures[f"{device} {name}"] = int(counts[column])
    for _, _, device, *counts in rows("/proc/diskstats"):
        if Path("/sys/block", device, "device").exists():
            figures.update({"disk read": 512 * int(counts[2]), "disk written": 512 * int(counts[6])})
            figures.update({"disk busy": int(counts[9]) / 1000})
    names, values = (row for row in rows("/proc/net/snmp") if row[0] == "Udp:")
    figures["sockets full"] = int(values[names.index("RcvbufErrors")])
    return figures


def threads_of(process: int) -> Iterator[tuple[str, list[float]]]:
    """The seconds for which each has run, and has waited for a core."""
    for thread in Path(f"/proc/{process}/task").glob("*"):
        with contextlib.suppress(OSError, IndexError):
            yield thread.name, [int(nanoseconds) / 1e9 for nanoseconds in rows(thread / "schedstat")[0][:2]]


class Meter:
    """It samples from when it is entered until it is left. `nodes` are the process ids of Wick's nodes."""

    def __init__(self, nodes: set[int]) -> None:
        self.nodes = nodes
        self.samples: list[Sample] = []
        self.spent: dict[str, tuple[str, float]] = {}  # By process id. One that has ended keeps its figure.
        self.threads: dict[str, list[float]] = {}
        self.ended = threading.Event()
        self.sampler = threading.Thread(target=self.keep_sampling)

    def __enter__(self) -> "Meter":
        self.sampler.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.ended.set()
        self.sampler.join()

    def programs(self) -> dict[str, float]:
        for process in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                name, _, fields = Path(f"/proc/{process}/stat").read_text().partition("(")[2].rpartition(")")
                name = "nodes" if int(process) in self.nodes else name.partition("/")[0]
                self.spent[process] = name, sum(map(int, fields.split()[11:13])) / TICKS
        seconds: dict[str, float] = {}
        for name, spent in self.spent.values():
            seconds[name] = seconds.get(name, 0) + spent
        return {name: round(spent, 2) for name, spent in seconds.items() if spent >= 0.1}

    def keep_sampling(self) -> None:
        while not self.ended.wait(1 - time.time() % 1):
            self.threads.update(each for node in self.nodes for each in threads_of(node))
            memory = {name: int(size) << 10 for name, size, *_ in rows("/proc/meminfo")}
            self.samples.append({
                "at": time.time(), "totals": totals(), "programs": self.programs(),
                "threads": {thread: [round(each, 3) for each in times]
                            for thread, times in self.threads.items() if times[0] >= 0.1},
                "memory free": memory["MemAvailable:"]})

"""The files that run.py has written on all the machines, joined into one record of a run."""

import json
import lzma
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from operator import itemgetter
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def load(folder: Path, name: str) -> dict[int, Record]:
    files = [json.loads(lzma.decompress(path.read_bytes())) for path in folder.rglob(f"{name}.*.json.xz")]
    return {each["index"]: each for each in sorted(files, key=itemgetter("index"))}


def percentile(values: Iterable[float], percent: float) -> float:
    """`values` may be a Counter of them."""
    counts = Counter(values)
    ordered = sorted(counts)
    ranks = list(accumulate(counts[value] for value in ordered))
    return ordered[bisect_left(ranks, math.ceil(ranks[-1] * percent / 100))] if ordered else math.nan


def added(counts: Iterable[dict[str, int]], unit: float = 1) -> "Counter[float]":
    total: Counter[float] = Counter()
    for each in counts:
        total.update({int(key) * unit: count for key, count in each.items()})
    return total


def end_of(frame: Record) -> float:
    """When its image had been read, or else when it failed or was ended."""
    return float(frame.get("read", frame["returned"]))


def bytes_read(frame: Record) -> int:
    return int(sum(frame.get("bytes_by_second", {}).values()))


@dataclass
class Span:
    """What one machine did between two of its samples, for each second."""

    totals: dict[str, float]
    programs: dict[str, float]
    busiest_thread: list[float]  # Of Wick's nodes: running, and waiting for a core.

    @classmethod
    def of(cls, machine: Record, began: float, ended: float) -> "Span":
        samples = machine["samples"]
        first = min(samples[:-1], key=lambda sample: math.fabs(sample["at"] - began))
        last = min((sample for sample in samples if sample["at"] > first["at"]),
                   key=lambda sample: math.fabs(sample["at"] - ended))
        seconds = last["at"] - first["at"]
        totals, programs = ({name: (value - first[part].get(name, 0)) / seconds
                             for name, value in last[part].items()} for part in ("totals", "programs"))
        threads = [[(now - then) / seconds for now, then in zip(times, first["threads"].get(thread, [0, 0]))]
                   for thread, times in last["threads"].items()]
        return cls(totals, programs, max(threads, default=[0, 0]))

    def busy(self) -> float:
        return sum(self.totals[state] for state in ("user", "nice", "system", "irq", "softirq"))


@dataclass
class Echo:
    """The seconds that it waited on its way there and back, beyond the least that those two machines saw."""

    sender: int
    receiver: int
    at: float
    there: float
    back: float


def echoes_of(machine: Record) -> list[Echo]:
    """Lost echoes wait for ever."""
    echoes = []
    for receiver in {each[0] for each in machine.get("echoes", [])}:
        times = [(at, *(math.inf if way is None else way for way in ways))
                 for to, at, *ways in machine["echoes"] if to == receiver]
        _, least_there, least_back = (min(column) for column in zip(*times))
        if least_there < math.inf:
            echoes += [Echo(machine["index"], receiver, at, there - least_there, back - least_back)
                       for at, there, back in times]
    return echoes


class Run:
    def __init__(self, folder: Path, name: str) -> None:
        self.machines, self.hardware = load(folder, name), load(folder, "hardware")
        if not self.machines or self.machines.keys() - self.hardware.keys():
            raise SystemExit(f"{folder} lacks the files of `measure {name}`, or of `probe` on its machines")
        first = next(iter(self.machines.values()))
        self.name, self.start, self.options = name, first["start"], first["options"]
        self.machine_of = {node: index for index, each in self.machines.items() for node in each["nodes"]}
        self.shorts = [each["short"] for each in self.machines.values()
                       if "overhead" in (each["short"] or {})]
        self.frames = [frame for each in self.machines.values() for frame in each["frames"]]
        self.frames.sort(key=itemgetter("due"))
        attempts = {job["name"] if job["name"].startswith(f"{name} ") else job["id"]: job["attempts"][-1]
                    for each in self.machines.values() for job in each["traces"] if job["attempts"]}
        for frame in self.frames:
            frame["attempt"] = attempts.pop(frame["name"], None)
            frame["machine"] = frame["attempt"] and self.machine_of.get(frame["attempt"]["node"])
        self.short_attempts = list(attempts.values())
        self.echoes = [echo for each in self.machines.values() for echo in echoes_of(each)]
        self.new_leaders = sorted(at for each in self.machines.values() for at, _ in each.get("led", []))

    def of_role(self, role: str) -> list[Record]:
        return [each for each in self.machines.values() if each["role"] == role]

    def probed(self, role: str, figure: str) -> list[float]:
        return [self.hardware[each["index"]][figure] for each in self.of_role(role)]

    def overhead(self, frame: Record) -> float:
        """A frame that never ended is slower than all that did."""
        if frame["outcome"] != "right":
            return math.inf
        local = [self.hardware[frame["machine"]]["local frame"]] if frame["machine"] else self.probed(
            "processor", "local frame")
        return float(frame["read"] - frame["due"] - min(local))

    def nine_tenths(self) -> float:
        """When 90% of the frames had ended, one way or another."""
        ends = [end_of(frame) for frame in self.frames]
        return percentile(ends, 90) if ends else float(self.start + self.options["seconds"])

    def counted(self, role: str) -> "Counter[str]":
        """How far the nodes' counters rose. A node that did not answer both times is left out."""
        total: Counter[str] = Counter()
        for machine in self.of_role(role):
            for node, after in machine["counters after"].items():
                if after and (before := machine["counters before"].get(node)):
                    total.update({name: value - before.get(name, 0) for name, value in after.items()
                                  if name.endswith("_total")})
        return total

"""What a shot has cost on each system, beyond its cost on a local disk."""

import argparse
import dataclasses
import os
import time
from collections import Counter
from pathlib import Path
from typing import Any

from frame import reader_of
from shot import MB, Outcome, useful_bytes


@dataclasses.dataclass(frozen=True)
class Usage:
    """All that the benchmark's cores have done, in every process and in Linux itself."""

    seconds: float
    core_seconds: float
    stolen_seconds: float

    @classmethod
    def so_far(cls) -> "Usage":
        names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        rows = [row[1:] for row in map(str.split, Path("/proc/stat").read_text().splitlines())
                if row[0] in names]
        user, nice, system, _, _, hard, soft, stolen, *_ = (
            sum(map(int, column)) / os.sysconf("SC_CLK_TCK") for column in zip(*rows))
        return cls(time.monotonic(), user + nice + system + hard + soft, stolen)

    def __sub__(self, earlier: "Usage") -> "Usage":
        return Usage(*(now - then for now, then in zip(*map(dataclasses.astuple, (self, earlier)))))


@dataclasses.dataclass
class Run:
    frames: list[Outcome]
    compiles: dict[str, list[Outcome]]
    usage: Usage


def overheads_of(local: list[Outcome], pool: list[Outcome]) -> list[float]:
    return [there.seconds - here.seconds for here, there in zip(local, pool)]


def percentile(seconds: list[float], percent: int) -> float:
    return sorted(seconds)[(len(seconds) * percent - 1) // 100]


def report_times(shot: dict[str, Any], local: list[Outcome], pool: list[Outcome], at_once: int,
                 short: dict[str, list[Outcome]]) -> None:
    overheads = overheads_of(local, pool)
    rows = {"A local frame": [each.seconds for each in local], "A frame's overhead": overheads,
            "  the first frames": overheads[:at_once], "  later frames": overheads[at_once:]}
    for number, overhead in enumerate(overheads):
        rows.setdefault(f"  by {reader_of(shot, number)}", []).append(overhead)
    for place, step in enumerate(("the start", "the simulation", "the tiles", "the output", "the end")):
        rows[f"  for {step}"] = [there.steps[place] - here.steps[place] for here, there in zip(local, pool)]
    rows.update({name: [each.seconds for each in outcomes] for name, outcomes in short.items()})
    print(f"{'Milliseconds':28}{'count':>6}{'p50':>9}{'p99':>9}{'most':>9}")
    for name, seconds in rows.items():
        if seconds:
            spread = "".join(f"{percentile(seconds, percent) * 1000:9.0f}" for percent in (50, 99, 100))
            print(f"{name:28}{len(seconds):6}{spread}")


def report_nodes(spent: "Counter[str]", options: argparse.Namespace) -> None:
    useful = useful_bytes(options)
    if options.counters:
        print(*(f"{name} {count}" for name, count in sorted(spent.items()) if name.endswith("_total")),
              sep="\n")
    cores = {role: spent[role] / useful * 1e9 for role in ("server", "processor", "workstation")}
    served, shared = spent["file_bytes_served_total"] / useful, spent["file_peer_bytes_sent_total"] / useful
    print(f"{spent['bytes'] / useful:.2f} bytes on the wire for each useful one, in packets of "
          f"{spent['bytes'] / spent['packets']:.0f}; servers sent {served:.2f} and peers {shared:.2f}")
    print(f"{sum(cores.values()):.1f} core-seconds in the nodes for each useful GB:",
          ", ".join(f"{role}s {each:.1f}" for role, each in cores.items()))


def report_summary(local: Run, runs: dict[str, Run], options: argparse.Namespace) -> None:
    useful = useful_bytes(options)
    figures = {name: (*(percentile(overheads_of(local.frames, run.frames), percent) for percent in (50, 99)),
                      (run.usage - local.usage).core_seconds / useful * 1e9) for name, run in runs.items()}
    print(f"\n{'':24}{'p50 s':>9}{'p99 s':>9}{'core-s/GB':>11}{'MB/s':>8}{'stolen':>8}")
    for name, run in runs.items():
        stolen = run.usage.stolen_seconds / (run.usage.core_seconds + run.usage.stolen_seconds)
        print("{:24}{:9.2f}{:9.2f}{:11.1f}".format(name, *figures[name])
              + f"{useful / run.usage.seconds / MB:8.0f}{stolen:8.0%}")
    own = figures.pop("wick")
    if figures:
        ratios = (mine / min(others) for mine, *others in zip(own, *figures.values()))
        print("{:24}{:9.2f}{:9.2f}{:11.2f}".format("wick / the better rival", *ratios))

#!/usr/bin/env python3
"""Compares Wick's calls with its rivals'. Needs root, and a build with -DWICK_RIVALS=ON.

Within a suite the systems take turns, and each figure is the median of the rounds.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Callable

from network import Link
from trial import Trial, run

RPC_SYSTEMS = ("wick", "udp", "grpc", "grpc-stream", "capnp")
Suite = dict[str, Trial]


def one_call() -> Suite:
    cases = [(system, waiting) for waiting in ("sleep", "spin") for system in RPC_SYSTEMS] + [
        ("wick", "adaptive")
    ]
    return {
        f"{system}, {waiting}": Trial(system, server_waiting=waiting, options={"waiting": waiting})
        for system, waiting in cases
    }


def open_loop() -> Suite:
    links = {
        "no loss": Link(single_packets=True),
        "2% loss": Link(2, single_packets=True),
        "2% loss, 1 ms": Link(2, 1000),
    }
    options = {"connections": 140, "rate": 60_000 / 5, "seconds": 3, "waiting": "spin"}
    return {
        f"{system}, {name}": Trial(system, link, servers=4, clients=5, options=options)
        for name, link in links.items()
        for system in RPC_SYSTEMS
        if not (system == "udp" and link.round_trip_us)  # Its fixed timer is shorter than that round trip.
    }


def peak() -> Suite:
    return {
        f"{system}, {4 * connections} clients x {depth}": Trial(
            system, clients=4, options={"connections": connections, "depth": depth, "seconds": 1.5}
        )
        for connections, depth in ((16, 1), (1, 64))
        for system in RPC_SYSTEMS
    }


def hot_server() -> Suite:
    options: dict[str, object] = {"connections": 40, "seconds": 1.5}
    return {
        f"wick, 240 clients, {cores} cores": Trial("wick", clients=6, four_cores=cores > 1, options=options)
        for cores in (1, 4)
    }


def opening() -> Suite:
    # Slow enough for the server to answer each hello on its loop.
    options: dict[str, object] = {"connections": 20, "rate": 200, "seconds": 2}
    return {
        f"wick, {name}": Trial("wick", options=options | {"reopen": reopen})
        for name, reopen in (("open channel", 0), ("new channel", 1))
    }


def overload() -> Suite:
    options = {"connections": 140, "seconds": 4, "timeout-ms": 200}
    return {
        f"wick, {work} us of work": Trial("wick", clients=5, overload=3, options=options | {"work-us": work})
        for work in (10, 50, 1000)
    }


def bulk() -> Suite:
    suite = {}
    for loss, delay, streams in ((0, 0, 1), (2, 0, 1), (2, 0, 4), (10, 0, 1), (2, 1000, 1), (10, 1000, 1)):
        link = Link(loss, delay, single_packets=True, congestion="bbr")
        options: dict[str, object] = {
            "bulk-bytes": 2 * 10**9 // streams,
            "depth": 3,
            "rate": 1000,
            "seconds": 10,
        }
        for system in ("wick", "tcp"):
            name = f"{system} x {streams}, {loss}% loss" + (", 1 ms" if delay else "")
            suite[name] = Trial(
                system, link, servers=streams, clients=streams, four_cores=streams == 1, options=options
            )
    return suite


def replies() -> Suite:
    links = {
        "2% loss, no offload": Link(2, single_packets=True),
        "2% loss, 1 ms": Link(2, 1000),
        "jumbo frames, offload": Link(mtu=9000),
    }
    return {
        f"wick, {depth} x {kibibytes} KiB, {name}": Trial("wick", link, options={
            "pull": 1, "bulk-bytes": 10**11, "piece-bytes": kibibytes << 10, "depth": depth, "rate": 500,
            "waiting": "sleep"}, server_waiting="sleep")
        for name, link in links.items()
        for kibibytes, depth in ((4, 32), (16, 32), (64, 1), (64, 8), (256, 16))
    }


def shared_link() -> Suite:
    options: dict[str, object] = {"bulk-bytes": 10**9, "piece-bytes": 1 << 18, "depth": 2, "seconds": 5}
    link = Link(mbit=1000, single_packets=True, congestion="bbr")
    return {
        f"{system}, 100 senders, 125 MB/s": Trial(system, link, clients=100, options=options)
        for system in ("wick", "tcp")
    }


def full_link() -> Suite:
    options: dict[str, object] = {"pull": 1, "bulk-bytes": 10**11, "piece-bytes": 32 << 10, "depth": 4,
                                  "connections": 175, "rate": 250, "seconds": 8, "shards": 3,
                                  "waiting": "sleep"}
    links = {
        "no loss": Link(server_mbit=1600, mtu=9000),
        "2% loss, 2.8 ms": Link(2, 2800, server_mbit=1600, mtu=9000),
    }
    return {
        f"wick, 700 readers, 200 MB/s, {way}, {name}": Trial(
            "wick", link, clients=4, four_cores=True, server_waiting="sleep",
            options=options | {"ranges": ranges})
        for name, link in links.items()
        for way, ranges in (("ranges", 1), ("replies", 0))
    }


SUITES: dict[str, Callable[[], Suite]] = {
    "one-call": one_call,
    "open-loop": open_loop,
    "peak": peak,
    "hot-server": hot_server,
    "opening": opening,
    "overload": overload,
    "bulk": bulk,
    "replies": replies,
    "shared-link": shared_link,
    "full-link": full_link,
}


def print_table(results: dict[str, list[dict[str, float]]]) -> None:
    columns = list(next(iter(results.values()))[0])
    print("| | " + " | ".join(columns) + " |\n|" + " --- |" * (len(columns) + 1))
    for name, rounds in results.items():
        medians = (statistics.median(figures[column] for figures in rounds) for column in columns)
        print(
            f"| {name} | "
            + " | ".join(f"{value:,.0f}" if value >= 100 else f"{value:.3g}" for value in medians)
            + " |"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="*", metavar="SUITE", help="default: all of " + ", ".join(SUITES))
    parser.add_argument("--program", type=lambda text: Path(text).resolve(), default="build/bench_calls")
    parser.add_argument("--only", default="", help="a pattern for the names of the rows to run")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cores", default=sorted(os.sched_getaffinity(0))[-12:], type=int, nargs="+")
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        sys.exit("run.py makes network namespaces, so run it as root")
    if unknown := set(arguments.suites) - set(SUITES):
        parser.error(f"no such suite: {', '.join(unknown)}")
    if not os.environ.get("WICK_BENCH_ISOLATED"):
        # Devices are made here before they are moved, and must not appear in the machine's own namespace.
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, *sys.argv],
            os.environ | {"WICK_BENCH_ISOLATED": "1"},
        )

    for title in arguments.suites or SUITES:
        trials = {name: trial for name, trial in SUITES[title]().items() if re.search(arguments.only, name)}
        results: dict[str, list[dict[str, float]]] = {name: [] for name in trials}
        stat_ns = []
        for _ in range(arguments.rounds):
            stat_ns.append(int(subprocess.check_output([arguments.program, "stat"])))
            for name, trial in trials.items():
                results[name].append(run(trial, arguments.program, arguments.cores))
        print(
            f"\n{title}: load {os.getloadavg()[0]:.1f}, one stat {statistics.median(stat_ns) / 1000:.2f} us\n"
        )
        if results:
            print_table(results)
        sys.stdout.flush()


if __name__ == "__main__":
    main()

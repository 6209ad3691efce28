#!/usr/bin/env python3
"""How a server's rates grow with its cores. Run it as root, on 32 cores.

`lookups` are all in one directory unless `--names` is over 1,000, so one server answers them, and the clients
have all the other cores. For `changes` and `bytes` each server has cores of its own, and the rate is that of
all the servers together.
Beside each rate is the processor time that one call or megabyte took on the servers' first loops, on their
shards and on their other threads. The first sets the ceiling, and means something even on a busy machine.
"""

import argparse
import collections
import contextlib
import json
import os
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, stop_for_good  # noqa: E402

NAME_GROUPS = 12
WARM_UP_SECONDS = 0.3
Spent = collections.Counter[str]


def nanoseconds_spent() -> Spent:
    spent = Spent()
    for node in json.loads(run(WICK, "status", "--json"))["nodes"]:
        for task in Path(f"/proc/{node['pid']}/task").iterdir() if node["role"] == "server" else ():
            with contextlib.suppress(OSError):
                is_shard = (task / "comm").read_text() == "wick-shard\n"
                kind = "first" if task.name == str(node["pid"]) else "shards" if is_shard else "other"
                spent[kind] += int((task / "schedstat").read_text().split()[0])
    return spent


@contextlib.contextmanager
def cluster(given: argparse.Namespace, cores: int, apart: bool) -> Iterator[None]:
    servers = [f"s{index}" for index in range(given.servers)]
    everywhere = sorted(os.sched_getaffinity(0))

    def confine(first: int, end: int | None) -> None:
        os.sched_setaffinity(0, everywhere if given.unpinned else everywhere[first:end])

    with tempfile.TemporaryDirectory(prefix="wick-cores-") as folder:
        os.environ["WICK_DIR"] = folder
        try:
            run(WICK, "up", "--servers", len(servers), "--processors", 0)
            run(WICK, "fault", "kill", *servers)
            with Path(folder, "wick.toml").open("a") as settings:
                settings.write(f"server_cores = {cores}\n")
            run(WICK, "node", "start", *servers)
            pids = [node["pid"] for node in json.loads(run(WICK, "status", "--json"))["nodes"]
                    if node["role"] == "server"]
            for index, pid in enumerate(() if given.unpinned else pids):
                own = everywhere[index * cores * apart:][:cores]
                run("taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, own)), pid)
            confine(cores * (len(servers) if apart else 1), None)
            if given.loss:
                run(WICK, "fault", "net", "--loss", given.loss)
            yield
        finally:
            os.sched_setaffinity(0, everywhere)
            stop_for_good()


def bench(*words: object) -> Any:
    return json.loads(run(WICK, "bench", *words, "--json"))


def report(figures: str, spent: Spent, done: float) -> None:
    each = ", ".join(f"{kind} {spent[kind] / 1000 / done:.2f}" for kind in ("first", "shards", "other"))
    print(f"{figures}; microseconds each: {each}", flush=True)


def names(given: argparse.Namespace, work: str, count: int, clients: int) -> None:
    words = ["names", "--tree", "/names", "--names", count, "--files", 0, "--work", work,
             "--threads", given.threads, "--clients", clients, *(["--apart"] if given.apart else [])]
    bench(*words, "--duration", "0.1s")
    before = nanoseconds_spent()
    rate = bench(*words, "--duration", f"{given.seconds}s")[work]["per_second"]
    report(f"{rate:.0f} a second", nanoseconds_spent() - before, rate * (given.seconds + WARM_UP_SECONDS))


def lookups(given: argparse.Namespace) -> None:
    names(given, "lookups", given.names, given.threads * given.depth)


def changes(given: argparse.Namespace) -> None:
    names(given, "changes", 24_000, given.threads * given.depth * NAME_GROUPS)


def file_bytes(given: argparse.Namespace) -> None:
    files, megabytes = min(given.threads, 24), 64
    before = nanoseconds_spent()
    figures = bench("files", "--size", f"{megabytes}M", "--writers", files, "--threads", files,
                    "--duration", "0s")
    moved = 3 * files * megabytes  # Two copies are saved, and one is read.
    report(f"saved {figures['save']['mb_per_second']:.0f} MB/s, read {figures['read']['mb_per_second']:.0f}",
           nanoseconds_spent() - before, moved)


WORKS = {"lookups": lookups, "changes": changes, "bytes": file_bytes}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", nargs="+", choices=WORKS)
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 2, 4, 8])
    parser.add_argument("--threads", type=int, default=64, help="that make the calls, each as a node would")
    parser.add_argument("--depth", type=int, default=1, help="how many calls each has at once in a group")
    parser.add_argument("--apart", action="store_true", help="each of those calls has a socket of its own")
    parser.add_argument("--names", type=int, default=1000, help="that the lookups choose among")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--loss", type=float, default=0, help="percent")
    parser.add_argument("--unpinned", action="store_true", help="for a machine that has other work")
    given = parser.parse_args()
    enter_private_network()
    for work in given.work:
        for cores in given.cores:
            with cluster(given, cores, apart=work != "lookups"):
                print(f"{work} on {cores} cores: ", end="")
                WORKS[work](given)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures Wick's names beside etcd, in a network namespace of its own. Run it as root.

    run.py etcd        lookups and changes on 3 servers, alternating with etcd, clean and under loss
    run.py servers     3 servers against 12
    run.py failover    the longest wait when a leader is killed, paused or cut off
    run.py moves       1,000 callers move folders, within their shots and between groups
    run.py large       a cluster loaded with --names names, against an empty one; then a server is wiped

The first needs the Debian packages etcd-server, etcd-client, golang-go and golang-etcd-server-dev.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))
from rivals import WICK, enter_private_network, run, set_loss, stop_for_good  # noqa: E402

Figures = dict[str, float]


class Table:
    """Collects repeated runs, and prints their medians."""

    def __init__(self) -> None:
        self.rows: dict[str, list[Figures]] = defaultdict(list)

    def add(self, label: str, figures: Figures) -> None:
        self.rows[label].append(figures)
        print(label, figures, f"load {os.getloadavg()[0]:.0f}", file=sys.stderr)

    def show(self) -> None:
        print("| | a second | p50 ms | p99 ms | longest ms |\n| --- | --- | --- | --- | --- |")
        for label, runs in self.rows.items():
            rate, p50, p99 = (statistics.median(each[key] for each in runs)
                              for key in ("per_second", "p50_ms", "p99_ms"))
            longest = max(each["longest_ms"] for each in runs)
            print(f"| {label} | {rate:,.0f} | {p50:.2f} | {p99:.2f} | {longest:.0f} |")


class Wick:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def __call__(self, *words: object) -> str:
        return run(WICK, "--dir", self.folder, *words)

    def bench_words(self, work: str, clients: int, *more: object) -> list[str]:
        return list(map(str, [WICK, "--dir", self.folder, "--json", "bench", "names", "--tree", "/bench",
                              "--work", work, "--clients", clients, *more]))

    def bench(self, work: str, clients: int, *more: object) -> Figures:
        return dict(json.loads(run(*self.bench_words(work, clients, *more)))[work])

    def status(self) -> Any:
        return json.loads(self("--json", "status"))

    def resident_bytes(self) -> list[int]:
        pids = [node["pid"] for node in self.status()["nodes"] if node["name"].startswith("s")]
        return [int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
                for pid in pids]


@contextmanager
def wick_cluster(scratch: Path, servers: int) -> Iterator[Wick]:
    wick = Wick(Path(tempfile.mkdtemp(dir=scratch)))
    try:
        wick("up", "--servers", servers, "--processors", 0)
        yield wick
    finally:
        stop_for_good(wick.folder)
        shutil.rmtree(wick.folder)


@contextmanager
def etcd_cluster(scratch: Path) -> Iterator[list[str]]:
    hosts = [f"http://127.200.0.{number}" for number in (1, 2, 3)]
    founders = ",".join(f"e{number}={host}:2380" for number, host in enumerate(hosts))
    with ExitStack() as members:
        for number, host in enumerate(hosts):
            member = members.enter_context(subprocess.Popen(
                ["etcd", "--name", f"e{number}", "--data-dir", str(scratch / f"e{number}"), "--pre-vote",
                 "--listen-peer-urls", f"{host}:2380", "--initial-advertise-peer-urls", f"{host}:2380",
                 "--listen-client-urls", f"{host}:2379", "--advertise-client-urls", f"{host}:2379",
                 "--initial-cluster", founders, "--logger", "zap", "--log-level", "error"],
                stderr=subprocess.DEVNULL))
            members.callback(member.kill)
        time.sleep(4)
        yield [f"{host}:2379" for host in hosts]


def etcd_leader(endpoints: list[str]) -> str:
    members = run("etcdctl", "--endpoints", ",".join(endpoints), "endpoint", "status", "-w", "json")
    return str(next(each["Endpoint"] for each in json.loads(members)
                    if each["Status"]["leader"] == each["Status"]["header"]["member_id"]))


def against_etcd(scratch: Path, options: argparse.Namespace, table: Table) -> None:
    load = scratch / "etcd_load"
    run("env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "go", "build", "-o", load,
        HERE / "etcd_load.go")
    with wick_cluster(scratch, 3) as wick, etcd_cluster(scratch) as endpoints:
        for loss in options.loss:
            set_loss(loss)
            for _ in range(options.repeats):
                for work, clients in (("lookups", 1024), ("changes", 1024), ("lookups", 1), ("changes", 1)):
                    label = f"{work}, {clients} at once, {loss}% loss"
                    table.add(f"{label}: Wick", wick.bench(work, clients))
                    table.add(f"{label}: etcd", json.loads(run(
                        load, "-endpoints", etcd_leader(endpoints), "-work", work, "-clients", clients)))
                for work in ("links", "renames"):
                    table.add(f"{work}, 1024 at once, {loss}% loss: Wick", wick.bench(work, 1024))
        set_loss(0)


def more_servers(scratch: Path, options: argparse.Namespace, table: Table) -> None:
    with wick_cluster(scratch, 3) as few, wick_cluster(scratch, 12) as many:
        for _ in range(options.repeats):
            for work in ("lookups", "changes"):
                table.add(f"{work}, 3 servers", few.bench(work, 4096, "--threads", 12))
                table.add(f"{work}, 12 servers", many.bench(work, 4096, "--threads", 12))


def moves(scratch: Path, options: argparse.Namespace, table: Table) -> None:
    with wick_cluster(scratch, options.servers) as wick:
        for loss in options.loss:
            wick("fault", "net", "--loss", loss, "--delay", "500us")
            for work in ("publishes", "moves") * options.repeats:
                for clients in (1, 1000):
                    table.add(f"{work}, {clients} at once, {loss}% loss", wick.bench(work, clients))


def failover(scratch: Path, options: argparse.Namespace, table: Table) -> None:
    with wick_cluster(scratch, 3) as wick:
        wick.bench("lookups", 1, "--duration", "0.1s")
        for loss in options.loss:
            set_loss(loss)
            for fault in ("kill", "pause", "partition") * options.repeats:
                victim = max(wick.status()["nodes"], key=lambda node: len(node["leads"]))["name"]
                with subprocess.Popen(wick.bench_words("changes", 48), stdout=subprocess.PIPE) as bench:
                    time.sleep(1.2)
                    wick("fault", fault, victim)
                    figures = json.loads(bench.communicate()[0])["changes"]
                table.add(f"changes, {fault}, {loss}% loss", figures)
                wick(*{"kill": ("node", "start", victim), "pause": ("fault", "resume", victim),
                       "partition": ("fault", "heal")}[fault])
                time.sleep(3)
        set_loss(0)


def refill(wick: Wick, table: Table) -> None:
    """Wipes a server, and changes names as fast as the cluster can until that server is whole again."""
    wick("fault", "kill", "s1")
    shutil.rmtree(wick.folder / "nodes/s1/data")
    began = time.monotonic()
    wick("node", "start", "s1")
    memory, voting = 0, False
    while not voting or wick.status()["files_short_of_copies"] != 0:
        copied = "files" if voting else "names"
        table.add(f"changes while a server copies {copied}", wick.bench("changes", 1024))
        memory = max(memory, *wick.resident_bytes())
        if not voting and not any(node["waiting_for"] for node in wick.status()["nodes"]):
            voting = True
            print(f"A wiped server votes in every group after {time.monotonic() - began:.0f} s", flush=True)
    print(f"No file is short of copies after {time.monotonic() - began:.0f} s. "
          f"At most {memory / 1e9:.2f} GB in one server's memory meanwhile")


def large(scratch: Path, options: argparse.Namespace, table: Table) -> None:
    with wick_cluster(scratch, options.servers) as full, wick_cluster(scratch, options.servers) as empty:
        began = time.monotonic()
        for names in range(options.names // 10, options.names + 1, options.names // 10):
            if shutil.disk_usage(scratch).free < 15 << 30:
                sys.exit("less than 15 GiB of disk is free")
            full.bench("lookups", 1, "--names", names, "--files", options.files, "--duration", "0.1s",
                       "--timeout", "5m")
            disk = int(run("du", "-sB1", full.folder).split()[0])
            print(f"{names:,} names after {time.monotonic() - began:.0f} s: {disk / 1e9:.2f} GB on disk, "
                  f"at most {max(full.resident_bytes()) / 1e9:.2f} GB in one server's memory", flush=True)
        for _ in range(options.repeats):
            for clients in (16, 1024):
                table.add(f"lookups, {clients} at once, empty", empty.bench("lookups", clients))
                table.add(f"lookups, {clients} at once, loaded",
                          full.bench("lookups", clients, "--names", names))
        print(f"At most {max(full.resident_bytes()) / 1e9:.2f} GB in one server's memory after the lookups")
        full("fault", "kill", "s1")
        began = time.monotonic()
        full("node", "start", "s1")
        while not next(node["leads"] for node in full.status()["nodes"] if node["name"] == "s1"):
            time.sleep(0.1)
        print(f"A killed server leads a group again {time.monotonic() - began:.1f} s after its start")
        refill(full, table)


def main() -> None:
    benchmarks = {"etcd": against_etcd, "servers": more_servers, "failover": failover, "moves": moves,
                  "large": large}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--loss", type=int, nargs="+", default=[0, 2], help="percent, where it is varied")
    parser.add_argument("--names", type=int, default=40_000_000)
    parser.add_argument("--files", type=int, default=4_000_000, help="of those; the rest are symlinks")
    parser.add_argument("--servers", type=int, default=12, help="for `large` and `moves`")
    options = parser.parse_args()
    enter_private_network()
    table = Table()
    with tempfile.TemporaryDirectory(prefix="wick-bench-") as scratch:
        benchmarks[options.benchmark](Path(scratch), options, table)
    table.show()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""The studio at its peak: 1,012 nodes on this machine, with loss applied from outside. Run it as root.

Each scenario gets a new cluster, so every cache starts cold.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, set_loss  # noqa: E402

SERVERS, PROCESSORS, WORKSTATIONS = 12, 700, 300
JOBS, CALLS = 2000, 60_000


def nodes() -> list[dict[str, Any]]:
    return list(json.loads(run(WICK, "status", "--json"))["nodes"])


@contextlib.contextmanager
def cluster(loss: int, servers: int = SERVERS) -> Iterator[float]:
    """Gives the seconds that it took to come up."""
    with tempfile.TemporaryDirectory(prefix="wick-studio-") as folder:
        os.environ["WICK_DIR"] = folder
        set_loss(0)
        began = time.monotonic()
        run(WICK, "up", "--servers", str(servers), "--processors", str(PROCESSORS), "--workstations",
            str(WORKSTATIONS), "--slots", "1", "--timeout", "2m")
        took = time.monotonic() - began
        time.sleep(3)  # Processors build their first sandboxes.
        set_loss(loss)
        try:
            yield took
        finally:
            run(WICK, "down")


def measure(seconds: int, jobs: int, calls: int, *options: str) -> dict[str, Any]:
    command = [str(WICK), "bench", "studio", "--json", f"--duration={seconds}s", f"--jobs-per-minute={jobs}",
               f"--calls-per-second={calls}", f"--seed={time.time_ns() % 1_000_000}", *options]
    return dict(json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout))


def studio(seconds: int, jobs: int = JOBS, calls: int = CALLS) -> dict[str, Any]:
    figures = measure(seconds, jobs, calls)
    for name in ("jobs_per_minute", "calls_per_second"):
        print(f"  {name}: {figures[name]['achieved']:.0f} of {figures[name]['offered']:.0f}, "
              f"{figures[name]['failed']} failed")
    names = ("overhead", "compile_overhead", "render_overhead", "control", "call_latency")
    for name, spread in {**{name: figures[name] for name in names}, **figures["steps"]}.items():
        print(f"  {name} ms:", *(f"{key} {spread[key] or 0:.2f}" for key in ("p50", "p99", "max")))
    return figures


def under_faults(seconds: int) -> None:
    """Pauses, cuts off and kills the leader of a different group, each for a sixth of the run."""
    def silence(pid: int, address: str) -> dict[str, tuple[Callable[[], object], Callable[[], object]]]:
        cut = (f"table ip cut {{ chain in {{ type filter hook prerouting priority 0; "
               f"ip saddr {address} drop; ip daddr {address} drop; }}; }}")
        return {"run": (lambda: os.kill(pid, signal.SIGSTOP), lambda: os.kill(pid, signal.SIGCONT)),
                "names-0": (lambda: run("nft", cut), lambda: run("nft", "delete table ip cut")),
                "locate": (lambda: os.kill(pid, signal.SIGKILL), lambda: None)}

    def leader_of(group: str) -> dict[str, Any]:
        while not (found := [node for node in nodes() if group in node["leads"]]):
            time.sleep(0.1)
        return found[0]

    def cause_faults() -> None:
        while not json.loads(run(WICK, "jobs", "--json"))["jobs"]:
            time.sleep(0.5)
        for group in ("run", "names-0", "locate"):
            time.sleep(seconds / 9)
            leader = leaders[group] = leader_of(group)
            begin, end = silence(leader["pid"], leader["address"].split(":")[0])[group]
            begin()
            time.sleep(seconds / 6)
            end()
            print(f"  {leader['name']}, the leader of {group}, was silenced")

    leaders: dict[str, dict[str, Any]] = {}
    threading.Thread(target=cause_faults, daemon=True).start()
    callers = studio(seconds)["slowest_callers"]
    if len(leaders) < 3:
        sys.exit("the load ended before the last fault")
    # The load comes from every node's address, and no call can leave the one that is cut off.
    cut_off = leaders["names-0"]["name"]
    longest = next(caller for caller in callers if caller["node"] != cut_off)
    print(f"  the longest call from any address but {cut_off}'s took {longest['took']:.0f} ms, "
          f"at {longest['at'] / 1000:.1f} s")


def round_trips(seconds: int) -> None:
    """A job's sequential round trips are how much its overhead grows with the round trip."""
    figures = []
    for one_way in ("1ms", "6ms"):
        run(WICK, "fault", "net", "--delay", one_way)
        figures.append(studio(seconds, calls=0))
    near, far = ({**each, **each["steps"]} for each in figures)
    for name in ("compile_overhead", "render_overhead", "submit", "read"):
        print(f"  {name} in round trips: p50 {(far[name]['p50'] - near[name]['p50']) / 10:.1f}")


def distant(seconds: int) -> None:
    run(WICK, "fault", "net", "--delay", "1ms")
    studio(seconds)


def greatest_rate(seconds: int) -> None:
    """Gives each server one core, and raises the calls until some fail, 5% are left or the p99 is 100 ms."""
    cores = os.sched_getaffinity(0)
    servers = [node["pid"] for node in nodes() if node["role"] == "server"]
    for pid, core in zip(servers, sorted(cores)):
        run("taskset", "--all-tasks", "--cpu-list", "--pid", core, pid)
    os.sched_setaffinity(0, sorted(cores)[len(servers):])
    offered, kept_up = 15_000 * len(servers), True
    while kept_up:
        figures = measure(seconds, 0, offered, "--headers=400", "--images=3")
        rate, p99 = figures["calls_per_second"], figures["call_latency"]["p99"]
        print(f"  {rate['achieved']:.0f} of {offered} calls a second, {rate['failed']} failed, "
              f"p99 {p99:.1f} ms")
        kept_up = rate["failed"] == 0 and rate["achieved"] >= 0.95 * offered and p99 <= 100
        offered += 10_000 * len(servers)
    os.sched_setaffinity(0, cores)


def scene(_: int) -> None:
    with tempfile.NamedTemporaryFile() as local:
        local.write(os.urandom(100_000_000))
        local.flush()
        run(WICK, "put", local.name, "/scene")
        right = run("cksum", local.name).split()[0]
    script = "echo $(date +%s.%N; cksum < scene; date +%s.%N)"
    began = time.time()
    printed = run(WICK, "run", "--frames", "1-240", "--", "sh", "-c", script)
    frames = [line.split() for line in printed.splitlines()]
    if [frame[1] for frame in frames] != [right] * 240:
        sys.exit("a frame read the wrong bytes")
    print(f"  the last frame started after {max(float(frame[0]) for frame in frames) - began:.3f} s, "
          f"and ended after {max(float(frame[3]) for frame in frames) - began:.2f} s")


def family(pid: int) -> list[int]:
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [pid, *(member for child in children for member in family(int(child)))]


def private_kilobytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("Private_"))


def idle(seconds: int) -> None:
    def processor_seconds() -> float:
        return sum(int(task.read_text().split()[0]) for pids in families.values() for pid in pids
                   for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9

    everyone = nodes()
    families = {node["name"]: family(node["pid"]) for node in everyone}
    addresses = ", ".join(node["address"].split(":")[0] for node in everyone if node["role"] == "processor")
    run("nft", "-f", "-", input="table ip idle {\ncounter sent {}\nchain leaving {\n"
                                "type filter hook output priority 0\n"
                                f"ip saddr {{ {addresses} }} counter name sent\n}}\n}}\n")
    before = processor_seconds()
    time.sleep(seconds)
    cores = (processor_seconds() - before) / seconds
    counter = json.loads(run("nft", "--json", "list counter ip idle sent"))["nftables"][-1]["counter"]
    private = max(sum(map(private_kilobytes, pids)) for name, pids in families.items() if name[0] == "p")
    print(f"  {cores:.2f} cores in all; each processor sends {counter['packets'] / seconds / PROCESSORS:.2f} "
          f"packets a second, and has at most {private / 1000:.1f} MB of private memory with its sandboxes")


def with_names(seconds: int) -> None:
    set_loss(0)
    run(WICK, "bench", "names", "--names", "40000000", "--tree", "/many", "--work", "lookups",
        "--duration", "1s", "--threads", "8")
    set_loss(2)
    studio(seconds)


SCENARIOS: dict[str, Callable[[int], object]] = {
    "peak": studio,
    "lossless": studio,
    "faults": under_faults,
    "five-times-jobs": lambda seconds: studio(seconds, jobs=5 * JOBS),
    "five-times-calls": lambda seconds: studio(seconds, calls=5 * CALLS),
    "five-times-both": lambda seconds: studio(seconds, jobs=5 * JOBS, calls=5 * CALLS),
    "names": with_names,
    "distant": distant,
    "greatest-rate": greatest_rate,
    "round-trips": round_trips,
    "scene": scene,
    "idle": idle,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="+", choices=SCENARIOS)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--servers", type=int, default=SERVERS)
    options = parser.parse_args()
    enter_private_network()
    for name in options.scenario:
        with cluster(0 if name in ("lossless", "round-trips", "idle") else 2, options.servers) as took:
            print(f"{name} (up in {took:.1f} s)", flush=True)
            SCENARIOS[name](options.seconds)


if __name__ == "__main__":
    main()

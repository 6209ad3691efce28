#!/usr/bin/env python3
"""The studio at its peak: 1,012 nodes on this machine, or fewer with the rates in proportion. Run it as root.

Each scenario gets a new cluster, so every cache starts cold. Other options go to `wick bench studio`, as in
`run.py peak --processors 16 --seconds 6 --kinds python --jobs-per-minute 240`.
"""

import argparse
import contextlib
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, stop_for_good  # noqa: E402

SERVERS, PROCESSORS, WORKSTATIONS = 12, 700, 300
JOBS, CALLS = 2000, 60_000
UNTUNED = "sox,rsvg,pngquant,cwebp,assimp,exiftool,glslang,dot"
FRAMES_A_SECOND = 2  # Of 120 MB each. The nodes, the short jobs and their control need the other cores.
Figures = dict[str, Any]
Fault = Callable[[Figures], AbstractContextManager[None]]


@dataclass
class Trial:
    seconds: int
    servers: int
    processors: int
    slots: int
    options: list[str]  # For `wick bench studio`.

    @property
    def share(self) -> float:
        return self.processors / PROCESSORS


def nodes() -> list[Figures]:
    return list(json.loads(run(WICK, "status", "--json"))["nodes"])


@contextlib.contextmanager
def cluster(trial: Trial) -> Iterator[float]:
    """Gives the seconds that it took to come up."""
    with tempfile.TemporaryDirectory(prefix="wick-studio-") as folder:
        os.environ["WICK_DIR"] = folder
        began = time.monotonic()
        try:
            run(WICK, "up", "--servers", trial.servers, "--processors", trial.processors, "--workstations",
                math.ceil(WORKSTATIONS * trial.share), "--slots", trial.slots, "--timeout", "2m")
            took = time.monotonic() - began
            time.sleep(3 * trial.share)  # Processors build their first sandboxes.
            yield took
        finally:
            stop_for_good()


def bench(trial: Trial, jobs: float, calls: float, *options: str) -> list[str]:
    return [str(WICK), "bench", "studio", f"--duration={trial.seconds}s", f"--jobs-per-minute={jobs:.0f}",
            f"--calls-per-second={calls:.0f}", f"--seed={time.time_ns() % 1_000_000}", *options]


def measure(command: list[str], beside: Callable[[], object] = lambda: None) -> Figures:
    """Calls `beside` as the load starts."""
    with tempfile.TemporaryFile() as output, ThreadPoolExecutor() as threads:
        besides = []
        with subprocess.Popen([*command, "--json", "--progress"], stdout=output, stderr=subprocess.PIPE,
                              text=True) as process:
            for line in process.stderr or ():
                if wait := re.search(r"the load starts in (\S+) s", line):
                    time.sleep(float(wait[1]))
                    besides.append(threads.submit(beside))
                elif not re.match("wick: (making|timing|starting|running|the load)", line):
                    sys.stderr.write(line)
        for each in besides:
            each.result()
        output.seek(0)
        figures = dict(json.load(output))
    if "error" in figures:
        sys.exit(1)
    return figures


def summary(trial: Trial, beside: Callable[[], object], *options: str) -> Figures:
    figures = measure(bench(trial, JOBS * trial.share, CALLS * trial.share, *trial.options, *options), beside)
    for name in ("jobs_per_minute", "calls_per_second"):
        print(f"  {name}: {figures[name]['achieved']:.0f} of {figures[name]['offered']:.0f}, "
              f"{figures[name]['failed']} failed")
    for name in ("overhead", "control", "call_latency"):
        print(f"  {name} ms:", *(f"{key} {figures[name][key] or 0:.1f}" for key in ("p50", "p99", "max")))
    return figures


def studio(trial: Trial, *options: str, jobs: int = 1, calls: int = 1) -> None:
    """The rates are multiples of the peak's."""
    command = bench(trial, jobs * JOBS * trial.share, calls * CALLS * trial.share, *options, *trial.options)
    if status := subprocess.run(command).returncode:
        sys.exit(status)


def untuned(trial: Trial, beside: Callable[[], object] = lambda: None) -> None:
    figures = summary(trial, beside, f"--kinds={UNTUNED}")
    for name, row in {**figures["kinds"], **{key: figures[key] for key in ("cold", "warm", "first")}}.items():
        if row["overhead"]["count"]:
            print(f"  {name} ms: local {row['local_time']['p50']:.0f}, overhead",
                  *(f"{key} {row['overhead'][key]:.0f}" for key in ("p50", "p99")), flush=True)


def with_frames(trial: Trial) -> None:
    command = [sys.executable, str(Path(__file__).resolve().parents[1] / "frames/beside.py"),
               str(FRAMES_A_SECOND), f"--frames={FRAMES_A_SECOND * trial.seconds}", "--at-once=8"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as frames:
        if not frames.stdout or not frames.stdout.readline():
            sys.exit(1)
        untuned(trial, lambda: print(file=frames.stdin, flush=True))
        print(frames.stdout.read(), end="")
    if frames.returncode:
        sys.exit(1)


@contextlib.contextmanager
def paused(node: Figures) -> Iterator[None]:
    run(WICK, "fault", "pause", node["name"])
    yield
    run(WICK, "fault", "resume", node["name"])


@contextlib.contextmanager
def cut_off(node: Figures) -> Iterator[None]:
    address = node["address"].split(":")[0]
    run("nft", "table ip cut { chain in { type filter hook prerouting priority 0; "
               f"ip saddr {address} drop; ip daddr {address} drop; }}; }}")
    yield
    run("nft", "delete table ip cut")


@contextlib.contextmanager
def killed(node: Figures) -> Iterator[None]:
    run(WICK, "fault", "kill", node["name"])
    yield
    run(WICK, "node", "start", node["name"])


def silencing(faults: dict[str, Fault]) -> Callable[[Trial], None]:
    """A scenario that silences the leader of each group in turn, for a sixth of the run."""
    def leader_of(group: str) -> Figures:
        while not (found := [node for node in nodes() if group in node["leads"]]):
            time.sleep(0.1)
        return found[0]

    def scenario(trial: Trial) -> None:
        def cause_faults() -> None:
            began = time.monotonic()
            for group, fault in faults.items():
                time.sleep(trial.seconds / 9)
                leader = leader_of(group)
                with fault(leader):
                    print(f"  {leader['name']}, the leader of {group}, was {fault.__name__} "
                          f"at {time.monotonic() - began:.1f} s")
                    time.sleep(trial.seconds / 6)
                if fault is cut_off:
                    unreachable.append(leader["name"])

        # The load comes from every node's address, and no call can leave one that is cut off.
        unreachable: list[str] = []
        callers = summary(trial, cause_faults)["slowest_callers"]
        longest = next(caller for caller in callers if caller["node"] not in unreachable)
        print(f"  the longest call from an address that was not cut off took {longest['took']:.0f} ms, "
              f"at {longest['at'] / 1000:.1f} s")

    return scenario


def restart(trial: Trial) -> None:
    """Kills two thirds of the servers together, and starts them again a second later."""
    def cause_it() -> None:
        servers = [node["name"] for node in nodes() if node["role"] == "server"]
        most = servers[:math.ceil(len(servers) * 2 / 3)]
        time.sleep(trial.seconds / 4)
        run(WICK, "fault", "kill", *most)
        time.sleep(1)
        restarted.append(time.time())
        run(WICK, "node", "start", *most)

    restarted: list[float] = []
    figures = summary(trial, cause_it)
    at = (restarted[0] - figures["started_at"]) * 1000
    ends = [figures["last_slow_call_end"], *(failure["until"] for failure in figures["failures"])]
    print(f"  the last failure, or call of over 350 ms, ended {(max(ends) - at) / 1000:.2f} s after the "
          "servers were started again")


def overload(trial: Trial) -> None:
    """The peak's jobs, with other calls offered at twice the rate that the servers were found to bear."""
    capacity = greatest_rate(replace(trial, seconds=3), longest_p99=math.inf)
    print(f"  offering {2 * capacity:.0f} calls a second")
    summary(trial, lambda: None, f"--calls-per-second={2 * capacity:.0f}")


def round_trips(trial: Trial) -> None:
    """A job's sequential round trips are how much its overhead grows with the round trip."""
    def at(round_trip: str) -> Figures:
        return measure(bench(trial, JOBS * trial.share, 0, "--loss=0", "--control=0", "--seed=1",
                             *trial.options, f"--round-trip={round_trip}"))

    near, far = at("2ms"), at("12ms")
    print(f"  {'round trips':12}{'cold':>8}{'warm':>8}{'all':>8}")
    for name in (*near["kinds"], "first"):
        one, other = ({**each["kinds"], "first": each["first"]}[name] for each in (near, far))
        medians = [(one[key]["p50"], other[key]["p50"])
                   for key in ("cold_overhead", "warm_overhead", "overhead")]
        print(f"  {name:12}", *(f"{'-':>7}" if None in pair else f"{(pair[1] - pair[0]) / 10:7.1f}"
                                for pair in medians))


def greatest_rate(trial: Trial, longest_p99: float = 100) -> float:
    """Gives each server one core, and raises the calls until some fail, 5% are left or they are slow."""
    cores = sorted(os.sched_getaffinity(0))
    servers = [node["pid"] for node in nodes() if node["role"] == "server"]
    for pid, core in zip(servers, cores):
        run("taskset", "--all-tasks", "--cpu-list", "--pid", core, pid)
    os.sched_setaffinity(0, cores[len(servers):])
    offered, best = 15_000.0 * len(servers), 0.0
    while True:
        figures = measure(bench(trial, 0, offered))
        rate, p99 = figures["calls_per_second"], figures["call_latency"]["p99"]
        print(f"  {rate['achieved']:.0f} of {offered:.0f} calls a second, {rate['failed']} failed, "
              f"p99 {p99:.1f} ms")
        best = max(best, rate["achieved"])
        if rate["failed"] or rate["achieved"] < 0.95 * offered or p99 > longest_p99:
            return best
        offered *= 1.4


def scene(_: Trial) -> None:
    run(WICK, "fault", "net", "--loss", "2", "--delay", "500us")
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


def idle(trial: Trial) -> None:
    def processor_seconds() -> float:
        return sum(int(task.read_text().split()[0]) for pids in families.values() for pid in pids
                   for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9

    everyone, seconds = nodes(), trial.seconds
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
    sent = counter["packets"] / seconds / trial.processors
    print(f"  {cores:.2f} cores in all; each processor sends {sent:.2f} "
          f"packets a second, and has at most {private / 1000:.1f} MB of private memory with its sandboxes")


def with_names(trial: Trial) -> None:
    run(WICK, "bench", "names", "--names", "40000000", "--tree", "/many", "--work", "lookups",
        "--duration", "1s", "--threads", "8")
    studio(trial)


def real_shape(trial: Trial, times: int = 1) -> None:
    studio(trial, "--real-shape", f"--control={100 // times}", jobs=times, calls=times)


SCENARIOS: dict[str, Callable[[Trial], object]] = {
    "peak": studio,
    "untuned": untuned,
    "untuned-with-frames": with_frames,
    "lossless": lambda trial: studio(trial, "--loss=0", "--round-trip=0s"),
    "five-times-jobs": lambda trial: studio(trial, "--control=20", jobs=5),
    "five-times-calls": lambda trial: studio(trial, calls=5),
    "five-times-both": lambda trial: studio(trial, "--control=20", jobs=5, calls=5),
    "real-shape": real_shape,
    "five-times-real-shape": lambda trial: real_shape(trial, 5),
    "overload": overload,
    "leader-killed": silencing({"run": killed, "names-0": killed}),
    "leader-paused": silencing({"run": paused, "names-0": paused}),
    "leader-cut-off": silencing({"run": cut_off, "names-0": cut_off}),
    "faults": silencing({"run": paused, "names-0": cut_off, "locate": killed}),
    "restart": restart,
    "names": with_names,
    "greatest-rate": greatest_rate,
    "round-trips": round_trips,
    "scene": scene,
    "idle": idle,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", nargs="+", choices=SCENARIOS)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--processors", type=int, default=PROCESSORS)
    parser.add_argument("--servers", type=int, help="12, or 3 for under 100 processors")
    parser.add_argument("--slots", type=int, default=1)
    given, options = parser.parse_known_args()
    servers = given.servers or (SERVERS if given.processors >= 100 else 3)
    trial = Trial(given.seconds, servers, given.processors, given.slots, options)
    enter_private_network()
    cores = os.sched_getaffinity(0)
    for name in given.scenario:
        with cluster(trial) as took:
            print(f"{name} (up in {took:.1f} s)", flush=True)
            SCENARIOS[name](trial)
        os.sched_setaffinity(0, cores)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Real jobs outside the studio's mix, on a local disk and on the pool, at 2% loss and a 1 ms round trip.

Each case gets a new cluster. `first` is its first run there, `cold` is one after the processors have been
restarted, and `warm` is the run after that. Every run's output must equal the local one's. It needs Debian's
blender, python3-scipy, python3-pandas, python3-venv, clang, ccache, ninja-build, git, cmake and ffmpeg.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

from cases import CASES, ENVIRONMENT, Case

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run, stop_for_good, wait_until  # noqa: E402


@contextlib.contextmanager
def cluster(case: Case, scratch: Path) -> Iterator[Path]:
    """Gives the case's folder in a mount."""
    os.environ["WICK_DIR"] = str(scratch / "cluster")
    with contextlib.ExitStack() as stack:
        # A job has a /var/tmp of its own, which in the first release hides a mount under it.
        point = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="wick-programs-", dir="/tmp")))
        run(WICK, "up", "--processors", case.processors, "--slots", max(case.tasks, 8))
        stack.callback(stop_for_good)
        run(WICK, "put", "-r", scratch / "local", "/case", "--timeout", "10m")
        run(WICK, "mount", point)
        stack.callback(run, WICK, "unmount", point)
        yield point / "case"


def restart_processors() -> None:
    def pool() -> list[dict[str, str]]:
        return list(json.loads(run(WICK, "pool", "--json"))["processors"])

    run(WICK, "node", "restart", *(processor["name"] for processor in pool()))
    wait_until(lambda: all(processor["state"] == "up" for processor in pool()))
    time.sleep(1)


def local_commands(case: Case) -> list[list[str]]:
    return [["env", f"WICK_FRAME={task + 1}", "sh", "-c", case.command] for task in range(case.tasks)]


def pool_commands(case: Case) -> list[list[str]]:
    if case.drives_the_pool:
        return [["env", f"LAUNCH={WICK.resolve()} run --", "sh", "-c", case.command]]
    frames = ["--frames", f"1-{case.tasks}"] if case.tasks > 1 else []
    return [[str(WICK.resolve()), "run", *frames, "--", "sh", "-c", case.command]]


def measure(case: Case, folder: Path, commands: list[list[str]]) -> float:
    """Milliseconds, or the case's own figure."""
    environment = {**ENVIRONMENT, "WICK_DIR": os.environ.get("WICK_DIR", "")}
    with tempfile.TemporaryFile("w+") as said:
        began = time.monotonic()
        processes = [subprocess.Popen(command, cwd=folder, env=environment, stdin=subprocess.DEVNULL,
                                      stdout=said, stderr=said) for command in commands]
        statuses = [process.wait() for process in processes]
        took = time.monotonic() - began
        if any(statuses):
            said.seek(0)
            sys.exit(f"`{case.command}` failed in {folder}:\n{said.read()[-2000:]}")
    if case.figure:
        return sum(float(path.read_text()) for path in (folder / "figures").iterdir())
    return took * 1000


def checksums(case: Case, folder: Path) -> dict[Path, int]:
    return {path.relative_to(folder): zlib.crc32(path.read_bytes())
            for path in (folder / "out").glob(case.outputs)}


def compare(name: str, case: Case, scratch: Path, options: argparse.Namespace) -> None:
    def on_disk() -> float:
        shutil.rmtree(local / "out")
        (local / "out").mkdir()
        return measure(case, local, local_commands(case))

    def on_pool() -> float:
        run(WICK, "rm", "-r", "/case/out")
        run(WICK, "forget", "/case/out")
        run(WICK, "mkdir", "/case/out")
        figure = measure(case, mounted, pool_commands(case))
        if not right or checksums(case, mounted) != right:
            sys.exit(f"{name}: the pool's output differs from the local one")
        return figure

    local = scratch / "local"
    for folder in ("out", "figures"):
        (local / folder).mkdir(parents=True)
    case.make(local)
    with cluster(case, scratch) as mounted:
        if options.seal and case.software:
            run(WICK, "mv", f"/case/{case.software}", "/original")
            run(WICK, "seal", "/original", f"/case/{case.software}")
        on_disk()
        right = checksums(case, local)
        run(WICK, "fault", "net", "--loss", options.loss, "--delay", f"{options.round_trip_us // 2}us")
        figures: dict[str, list[float]] = {"local": [], "first": [on_pool()], "cold": [], "warm": []}
        for _ in range(options.rounds):
            figures["local"].append(on_disk())
            restart_processors()
            figures["cold"].append(on_pool())
            figures["warm"].append(on_pool())
    medians = (f"{statistics.median(each):10.0f}" for each in figures.values())
    print(f"{name:14}{''.join(medians)}  {case.figure or 'ms'}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", nargs="+", choices=["all", *CASES])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--loss", type=float, default=2, help="percent of packets")
    parser.add_argument("--round-trip-us", type=int, default=1000)
    parser.add_argument("--seal", action="store_true", help="seal the software that a case installs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    print(f"{'Medians':14}{'local':>10}{'first':>10}{'cold':>10}{'warm':>10}")
    for name in CASES if "all" in options.case else options.case:
        with tempfile.TemporaryDirectory(prefix="wick-programs-") as scratch:
            compare(name, CASES[name], Path(scratch), options)


if __name__ == "__main__":
    main()

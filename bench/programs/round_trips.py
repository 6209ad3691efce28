#!/usr/bin/env python3
"""Counts the round trips that a short job waits for, from `wick run` until a mount has read its outputs.

The count is how much the job's time grows with the round trip. Each run has a new input and new output names,
in a folder that other machines keep changing, and its outputs must equal a local run's. It needs Debian's
gcc, binutils, zstd, zip, jq, perl, patch, rsync and protobuf-compiler.
"""

import argparse
import contextlib
import itertools
import os
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from cases import ENVIRONMENT, Case, shell
from run import cluster

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run  # noqa: E402


@dataclass
class Program:
    """In all three, `%` stands for the run's own stem."""
    make: str
    command: str
    outputs: str


LINES = "seq 2000 | shuf > %.txt"
SOURCE = "seq 50 | sed 's/.*/int f&(void) { return &; }/' > %.c"
PROGRAMS = {
    "true": Program(LINES, "true", ""),
    "gcc": Program(SOURCE, "gcc -MD -c %.c", "%.o %.d"),
    "ar": Program(SOURCE + "; gcc -c %.c", "ar rcsD %.a %.o", "%.a"),
    "strip": Program(SOURCE + "; gcc -g -c %.c", "strip -g %.o", "%.o"),
    "zstd": Program(LINES, "zstd -q %.txt", "%.txt.zst"),
    "gzip": Program(LINES, "gzip -n %.txt", "%.txt.gz"),
    "rebuild": Program(SOURCE + "; gcc -g -c %.c", "gcc -c %.c", "%.o"),
    "zip": Program(LINES + "; touch -d 2020-01-01 %.txt", "zip -qX %.zip %.txt", "%.zip"),
    "sort": Program(LINES, "sort -o %.sorted %.txt", "%.sorted"),
    "split": Program(LINES, "split -n 4 %.txt %-", "%-aa %-ab %-ac %-ad"),
    "perl": Program(LINES, "perl -pi -e s/1/one/ %.txt", "%.txt"),
    "jq": Program(LINES, "sh -c 'jq -s add %.txt > %.json'", "%.json"),
    "patch": Program(LINES + "; sed 5d %.txt | diff -u %.txt - > %.diff || :", "patch -s %.txt %.diff",
                     "%.txt"),
    "protoc": Program("echo 'syntax = \"proto3\"; message A { int32 b = 1; }' > %.proto",
                      "protoc --cpp_out=. %.proto", "%.pb.h %.pb.cc"),
    "rsync": Program("mkdir %; seq 9000 | split -l 1000 - %/x", "rsync -r %/ %.copy",
                     "%.copy/xaa %.copy/xai"),
}
NUMBERS = itertools.count(1001)


@contextlib.contextmanager
def kept_busy() -> Iterator[None]:
    stop = threading.Event()

    def change() -> None:
        while not stop.wait(0.2):
            subprocess.run([WICK, "put", "-", "/case/others"], input=b"x", capture_output=True, check=True)

    thread = threading.Thread(target=change)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def overhead(program: Program, scratch: Path, mounted: Path) -> float:
    """In milliseconds."""
    stem = f"shot{next(NUMBERS)}"
    make, command, outputs = (text.replace("%", stem) for text in vars(program).values())

    def timed(folder: Path, *launch: str) -> tuple[float, list[bytes]]:
        began = time.monotonic()
        subprocess.run([*launch, *shlex.split(command)], cwd=folder, stdin=subprocess.DEVNULL, check=True,
                       env={**ENVIRONMENT, "WICK_DIR": os.environ["WICK_DIR"]})
        made = [(folder / name).read_bytes() for name in outputs.split()]
        return time.monotonic() - began, made

    local = scratch / stem
    local.mkdir()
    shell(make, local)
    run("cp", "-a", *local.iterdir(), mounted)
    here, right = timed(local)
    there, made = timed(mounted, str(WICK.resolve()), "run", "--")
    if made != right:
        sys.exit(f"`{command}`: the pool's output differs from the local one")
    return (there - here) * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", nargs="+", choices=["all", *PROGRAMS])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--far-ms", type=int, default=20, help="the longer of the two round trips")
    parser.add_argument("--quiet", action="store_true", help="nobody else changes the folder")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="wick-programs-")))
        (scratch / "local").mkdir()
        mounted = stack.enter_context(cluster(Case(lambda _: None, "", processors=4), scratch))
        if not options.quiet:
            stack.enter_context(kept_busy())

        def median_at(program: Program, round_trip_ms: int, loss: int) -> float:
            run(WICK, "fault", "net", "--loss", loss, "--delay", f"{round_trip_ms * 500}us")
            # The first runs make the profile, and teach the channels their round trip.
            runs = [overhead(program, scratch, mounted) for _ in range(options.rounds + 2)]
            return statistics.median(runs[2:])

        names = list(PROGRAMS) if "all" in options.program else options.program
        near = {name: median_at(PROGRAMS[name], 1, 2) for name in names}
        trips = {name: (median_at(PROGRAMS[name], options.far_ms, 0) - near[name]) / (options.far_ms - 1)
                 for name in names}
    print(f"{'Medians':10}{'round trips':>12}{'ms of overhead at 1 ms and 2% loss':>37}")
    for name in names:
        print(f"{name:10}{trips[name]:12.1f}{near[name]:37.1f}")
    print(f"{'mean':10}{statistics.mean(trips.values()):12.1f}{statistics.mean(near.values()):37.1f}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Makes short random runs of everyday calls on mounts, and prints those that stall. Run it as root."""

import argparse
import contextlib
import fcntl
import os
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from run import two_desks

FOLDERS, CALLS_IN_FOLDER = 40, 8


def write(path: Path, mode: str, then: Callable[[int], object] = int) -> None:
    with open(path, f"{mode}b", buffering=0) as file:
        file.write(b"x")
        then(file.fileno())


CALLS: dict[str, Callable[[Path, Path], object]] = {
    "write": lambda path, _: write(path, "w"),
    "create": lambda path, _: write(path, "x"),
    "append": lambda path, _: write(path, "a"),
    "edit": lambda path, _: write(path, "r+"),
    "sync": lambda path, _: write(path, "w", os.fsync),
    "lock": lambda path, _: write(path, "a", lambda file: fcntl.flock(file, fcntl.LOCK_EX)),
    "read": lambda path, _: path.read_bytes(),
    "stat": lambda path, _: path.stat(),
    "list": lambda path, _: [each.stat() for each in os.scandir(path.parent)],
    "chmod": lambda path, _: path.chmod(0o755),
    "touch": lambda path, _: os.utime(path),
    "remove": lambda path, _: path.unlink(),
    "rename": os.rename,
    "link": os.link,
}
NAMES = ["f", "g", "d/f"]


def count_stalls(folder: str, desks: dict[str, Path], chance: random.Random, limit_ms: float) -> int:
    done, stalls = [], 0
    for _ in range(CALLS_IN_FOLDER):
        desk, call, names = chance.choice(list(desks)), chance.choice(list(CALLS)), chance.sample(NAMES, 2)
        done.append(f"{desk} {call} {names[0]}")
        began = time.monotonic()
        with contextlib.suppress(FileNotFoundError, FileExistsError, PermissionError):
            CALLS[call](*(desks[desk] / folder / name for name in names))
        if (took := 1000 * (time.monotonic() - began)) > limit_ms:
            print(f"{took:.0f} ms: {', '.join(done)}", flush=True)
            stalls += 1
    return stalls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--desks", type=int, choices=(1, 2), default=1, help="that take turns at random")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--limit-ms", type=float, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(servers=3, loss=2, delay="500us")
    options = parser.parse_args()
    chance, stalls = random.Random(options.seed), 0
    with tempfile.TemporaryDirectory(prefix="wick-stalls-") as name, two_desks(Path(name), options) as roots:
        desks = {root.name: root for root in roots[:options.desks]}
        for number in range(options.rounds):
            folders = [f"show/round{number}/{each}" for each in range(FOLDERS)]
            for folder in folders:
                (roots[0] / folder / "d").mkdir(parents=True)
                for file in chance.sample(NAMES, 2):
                    write(roots[0] / folder / file, "w")
            time.sleep(1.2)  # Linux is given no name that has just changed.
            stalls += sum(count_stalls(folder, desks, chance, options.limit_ms) for folder in folders)
    print(f"{stalls} stalls in {options.rounds * FOLDERS * CALLS_IN_FOLDER} calls")


if __name__ == "__main__":
    main()

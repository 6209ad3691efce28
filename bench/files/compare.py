#!/usr/bin/env python3
"""Saves and reads files beside MooseFS and SeaweedFS, taking turns. Run it as root.

Wick is driven by its own client, and the rivals through their mounts. Wick always syncs both copies.
MooseFS is told to for the small files; otherwise both rivals are left on their defaults, which do not.
"""

import argparse
import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import FileSystem, MooseFs, SeaweedFs, Wick, enter_private_network, set_loss  # noqa: E402
from rivals import touch_memory  # noqa: E402

Figures = Iterator[tuple[str, float]]

SMALL = 4096
BLOCK = os.urandom(1 << 20)
SECONDS = 3


class SyncingMooseFs(MooseFs):
    name = "moosefs-sync"

    def serve(self, program: str, name: str, **settings: str | Path) -> None:
        settings["CHANGELOG_SAVE_MODE" if program == "mfsmaster" else "HDD_FSYNC_BEFORE_CLOSE"] = (
            "2" if program == "mfsmaster" else "1")
        super().serve(program, name, **settings)


def bench(wick: Wick, *options: str) -> Any:
    return json.loads(wick.command("bench", "files", "--json", *options))


def block(number: int) -> bytes:
    return number.to_bytes(8, "big") + BLOCK[8:]


def save_small_files(folder: Path) -> int:
    folder.mkdir()
    end = time.monotonic() + SECONDS
    count = 0
    while time.monotonic() < end:
        with open(folder / str(count), "wb", buffering=0) as file:
            file.write(os.urandom(SMALL))
            os.fsync(file.fileno())
        count += 1
    return count


def small_files(system: FileSystem, writers: list[int]) -> Figures:
    for count in writers:
        label = f"4 KiB files/s, {count} at once"
        if isinstance(system, Wick):
            yield label, bench(system, f"--writers={count}", f"--duration={SECONDS}")["save"]["per_second"]
            continue
        with system.mount() as root, ProcessPoolExecutor(count) as pool:
            folders = [root / os.urandom(8).hex() for _ in range(count)]
            start = time.monotonic()
            yield label, sum(pool.map(save_small_files, folders)) / (time.monotonic() - start)


def large_file(system: FileSystem, mebibytes: int) -> Figures:
    touch_memory(5 * mebibytes)
    if isinstance(system, Wick):
        said = bench(system, f"--size={mebibytes}M", "--duration=0")
        yield "large file saved, MB/s", said["save"]["mb_per_second"]
        yield "large file read cold, MB/s", said["read"]["mb_per_second"]
        return
    megabytes = mebibytes * len(BLOCK) / 1e6
    with system.mount() as root:
        start = time.monotonic()
        with open(root / "large", "wb", buffering=0) as file:
            for number in range(mebibytes):
                file.write(block(number))
            os.fsync(file.fileno())
        yield "large file saved, MB/s", megabytes / (time.monotonic() - start)
    with system.mount() as root:
        start = time.monotonic()
        with open(root / "large", "rb") as reader:
            if any(reader.read(len(BLOCK)) != block(number) for number in range(mebibytes)):
                raise ValueError(f"{system.name} gave wrong bytes")
        yield "large file read cold, MB/s", megabytes / (time.monotonic() - start)
        (root / "large").unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", choices=["small", "large"])
    parser.add_argument("--loss", type=int, default=0, help="percent of packets, in each direction")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--mebibytes", type=int, default=2048, help="the size of the large file")
    parser.add_argument("--writers", type=int, nargs="+", default=[1, 16, 256])
    parser.add_argument("--only", nargs="+", help="the systems to run")
    options = parser.parse_args()
    enter_private_network()
    kinds = [Wick, SyncingMooseFs if options.work == "small" else MooseFs, SeaweedFs]
    figures: dict[tuple[str, str], list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as running:
        systems = [running.enter_context(kind(Path(scratch))) for kind in kinds
                   if options.only is None or kind.name in options.only]
        for system in systems:
            system.start()
        set_loss(options.loss)
        for _ in range(options.rounds):
            for system in systems:
                work = (small_files(system, options.writers) if options.work == "small"
                        else large_file(system, options.mebibytes))
                for label, figure in work:
                    figures[label, system.name].append(figure)
                os.sync()
    for (label, name), values in sorted(figures.items()):
        spread = f"{min(values):.0f} to {max(values):.0f}"
        print(f"{label:30} {name:13} {statistics.median(values):8.0f}  ({spread})")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Has many cold processors read the same bytes, and counts what the servers send. Run it as root."""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, stop_for_good  # noqa: E402

# Every 4 KiB of a file starts with its number. The folder is spelt backwards, so that nothing is prefetched.
READER = """
import os, random, sys, time
folder, files, size, piece, share, seed, start = sys.argv[1][::-1], *map(int, sys.argv[2:])
pieces = [(file, at) for file in range(files) for at in range(0, size, piece)]
if seed:
    pieces = random.Random(seed).sample(pieces, len(pieces) // share)
time.sleep(max(0, start / 1000 - time.time()))
began, opened = time.time(), {}
for file, first in pieces:
    if file not in opened:
        opened[file] = os.open(f"{folder}/{file}", os.O_RDONLY)
    for at in range(first, first + piece, 1 << 20):
        data = os.pread(opened[file], min(piece, 1 << 20), at)
        assert int.from_bytes(data[:8], "big") == (file * size + at) // 4096
    if piece == size:
        os.close(opened.pop(file))
print(time.time() - began)
"""


@dataclass
class Case:
    file_kib: int = 0  # 0 for a single file.
    tile_kib: int = 0  # 0 for whole files.
    share: int = 1  # Each reader takes one piece in so many.
    order: str = "plain"  # Or "same" or "own", which are shuffled.
    gap: float = 0  # Seconds between the readers' starts.
    at_launch: bool = False  # Each reads as soon as it runs, as a short job does.


CASES = {
    "together": Case(),
    "apart": Case(gap=0.2),
    "files": Case(file_kib=4096),
    "files-at-launch": Case(file_kib=4096, at_launch=True),
    "shuffled-files": Case(file_kib=4096, order="own"),
    "small-files": Case(file_kib=64, gap=0.05),
    "same-tiles": Case(tile_kib=64, order="same"),
    "own-tiles": Case(file_kib=16384, tile_kib=64, share=4, order="own"),
    "tiles-apart": Case(file_kib=16384, tile_kib=64, share=4, order="own", gap=0.2),
}


def counted(name: str) -> int:
    nodes = json.loads(run(WICK, "status", "--json", "--counters"))
    return sum((counters or {}).get(name, 0) for counters in nodes.values())


def measure(scratch: Path, options: argparse.Namespace, name: str) -> None:
    case, total = CASES[name], options.mebibytes << 20
    size = case.file_kib << 10 or total
    with tempfile.TemporaryDirectory(dir=scratch) as local:
        for file in range(total // size):
            pages = range(file * size // 4096, (file + 1) * size // 4096)
            data = b"".join(page.to_bytes(8, "big") + os.urandom(4088) for page in pages)
            Path(local, str(file)).write_bytes(data)
        run(WICK, "put", "-r", local, f"/{name}")
    before = counted("file_bytes_served_total")
    start = 0 if case.at_launch else time.time() + 1 + options.processors / 15
    processors = [f"p{number}" for number in range(options.processors)]
    readers = []
    for number, processor in enumerate(processors):
        seed = {"plain": 0, "same": 1, "own": number + 1}[case.order]
        readers.append(run(WICK, "spawn", "--on", processor, "--", "/usr/bin/python3", "-c", READER,
                           f"/wick/{name}"[::-1], total // size, size, case.tile_kib << 10 or size,
                           case.share, seed, int((start + case.gap * number) * 1000)).strip())
    for reader in readers:
        run(WICK, "wait", reader)
    seconds = [float(run(WICK, "logs", reader)) for reader in readers]
    copies = (counted("file_bytes_served_total") - before) / total
    print(f"{name}: {copies:.1f} copies sent; a reader takes {statistics.median(seconds):.2f} s, "
          f"and the slowest {max(seconds):.2f}; {counted('file_referrals_total')} referrals, "
          f"{counted('file_peer_misses_total')} in vain", flush=True)
    run(WICK, "node", "restart", *processors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--processors", type=int, default=100)
    parser.add_argument("--mebibytes", type=int, default=64)
    parser.add_argument("--loss", type=int, default=2, help="percent of packets, in each direction")
    options = parser.parse_args()
    enter_private_network()
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["WICK_DIR"] = f"{scratch}/cluster"
        run(WICK, "up", "--servers", 4, "--processors", options.processors, "--slots", 1)
        try:
            run(WICK, "fault", "net", "--loss", options.loss, "--delay", "500us")
            for name in options.cases:
                measure(Path(scratch), options, name)
        finally:
            stop_for_good()


if __name__ == "__main__":
    main()

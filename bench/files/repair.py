#!/usr/bin/env python3
"""Wipes one of three servers and times its refilling, for small files and for large ones."""

import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run, stop_for_good, wait_until  # noqa: E402


def bytes_in(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.iterdir())


def measure(cluster: Path, size: str, writers: int) -> None:
    # The benchmark removes its names, but the history keeps its files.
    said = run(WICK, "bench", "files", "--json", f"--size={size}", f"--writers={writers}", "--duration=5s")
    figures = json.loads(said)
    data = cluster / "nodes/s1/data"
    wait_until(lambda: bool(json.loads(run(WICK, "status", "--json"))["files_short_of_third_copy"] == 0))
    copies = 3 * figures["save"]["files"]
    index = sum(table.stat().st_size for table in cluster.glob("nodes/s*/data/holdings-1/*.sst"))
    run(WICK, "fault", "kill", "s1")
    shutil.rmtree(data)
    start = time.monotonic()
    run(WICK, "node", "start", "s1")
    wait_until(lambda: bool(json.loads(run(WICK, "status", "--json"))["files_short_of_third_copy"] == 0))
    seconds = time.monotonic() - start
    restored = bytes_in(data / "volumes")
    files = restored // (figures["size"] + 80)
    print(f"{size}: {files} files in {seconds:.1f} s: {files / seconds:.0f} files/s, "
          f"{restored / 1e6 / seconds:.0f} MB/s; index {index / copies:.0f} bytes for each copy")


def main() -> None:
    for size, writers in (("4K", 512), ("2M", 16)):
        with tempfile.TemporaryDirectory() as scratch:
            os.environ["WICK_DIR"] = f"{scratch}/cluster"
            run(WICK, "up", "--processors", "0")
            try:
                measure(Path(scratch) / "cluster", size, writers)
            finally:
                stop_for_good()


if __name__ == "__main__":
    main()

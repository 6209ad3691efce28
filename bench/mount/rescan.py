#!/usr/bin/env python3
"""Times `git status` of a copy of these sources, on a local disk and on a workstation's mount."""

import contextlib
import os
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run, stop_for_good  # noqa: E402


def milliseconds(folder: Path) -> float:
    time.sleep(0.5)  # Linux's names expire, as they do between a person's commands.
    began = time.monotonic()
    if run("git", "-C", folder, "status", "--short"):
        sys.exit(f"{folder} differs from its commit")
    return 1000 * (time.monotonic() - began)


def main() -> None:
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="wick-rescan-")))
        local, point = scratch / "local", scratch / "mount"
        for folder in ("docs", "journal", "src", "tests"):
            shutil.copytree(Path(__file__).resolve().parents[2] / folder, local / folder)
        for words in ("init -qb main", "add .", "-c user.name=a -c user.email=a@b commit -m all", "gc -q"):
            run("git", "-C", local, *words.split())
        os.environ["WICK_DIR"] = str(scratch / "cluster")
        run(WICK, "up", "--processors", 0)
        stack.callback(stop_for_good)
        run(WICK, "put", "-r", local, "/repo")
        point.mkdir()
        run(WICK, "mount", point)
        stack.callback(run, WICK, "unmount", "--lazy", point)
        milliseconds(point / "repo")  # Git learns the new inode numbers.
        run(WICK, "fault", "net", "--loss", 2, "--delay", "500us")
        here, there = (statistics.median(milliseconds(folder) for _ in range(9))
                       for folder in (local, point / "repo"))
        print(f"{here:.1f} ms on a local disk, and {there:.1f} ms on the mount")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""The same frames on tuned MooseFS. It takes the options of run.py, and needs root.

Each processor is a mount of its own, whose cache has no limit. There is no scheduler, no delay, no third copy
and no syncing, all of which favours MooseFS. Compare it with `run.py --round-trip-us 0`.
"""

import os
import shutil
import sys
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from run import MB, Outcome, job, make_shot, parse_options, render, report_times, useful_bytes

from rivals import MooseFs, enter_private_network, set_loss, touch_memory


def main() -> None:
    options = parse_options()
    enter_private_network()
    with tempfile.TemporaryDirectory(prefix="wick-frames-") as scratch, MooseFs(Path(scratch)) as moose:
        os.environ["WICK_DIR"] = scratch
        folder = Path(scratch, "local")
        shot = make_shot(folder, options)
        moose.start()
        desk, *pool = (moose.enter_context(moose.mount()) / "shot" for _ in range(options.processors + 1))
        shutil.copytree(folder, desk)
        local = render(folder, [], options)

        def one(number: int) -> Outcome:
            began, output = time.monotonic(), f"out/{number}"
            steps = job(pool[number % len(pool)], ["python3", "frame.py", str(number)], output).steps
            if zlib.crc32((desk / output).read_bytes()) != local[number].checksum:
                sys.exit("an output from MooseFS differs from the local one")
            return Outcome(time.monotonic() - began, local[number].checksum, steps)

        touch_memory(3 * options.at_once * options.tile_mb)
        set_loss(options.loss)
        began = time.monotonic()
        with ThreadPoolExecutor(options.at_once) as threads:
            outcomes = list(threads.map(one, range(options.frames)))
        seconds = time.monotonic() - began
    report_times(shot, local, outcomes, options.at_once, {})
    print(f"{useful_bytes(options) / seconds / MB:.0f} useful MB/s")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Heavy frames at a steady rate, on the running cluster in $WICK_DIR, for studio/run.py.

Usage: beside.py FRAMES_A_SECOND, with the options of run.py that describe a shot. It prints a line when it is
ready, and starts when it is given one.
"""

import contextlib
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pools import ON_POOL
from report import report_times
from run import parse_options
from shot import Outcome, Place, make_shot

from rivals import WICK, run, wait_until


def main() -> None:
    def on_pool(number: int) -> Outcome:
        time.sleep(max(0, began + number / rate - time.monotonic()))
        return Place(point / "shot", [point / "shot"], ON_POOL).frame(number)

    rate = float(sys.argv.pop(1))
    options = parse_options()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="wick-frames-", dir="/tmp")))
        folder, point = scratch / "local", scratch / "mount"
        shot = make_shot(folder, options)
        run(WICK, "put", "-r", folder, "/shot", "--timeout", "10m")
        local = Place(folder, [folder]).render(options)
        wait_until(lambda: not json.loads(run(WICK, "status", "--json")).get("files_short_of_third_copy"))
        point.mkdir()
        run(WICK, "mount", point)
        stack.callback(run, WICK, "unmount", "--lazy", point)
        print("ready", flush=True)
        input()
        began = time.monotonic()
        with ThreadPoolExecutor(options.frames) as threads:
            pool = list(threads.map(on_pool, range(options.frames)))
    if any(here.checksum != there.checksum for here, there in zip(local, pool)):
        sys.exit("an output from the pool differs from the local one")
    report_times(shot, local, pool, options.at_once, {})


if __name__ == "__main__":
    main()

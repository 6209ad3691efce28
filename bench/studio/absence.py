#!/usr/bin/env python3
"""What a finished job stores, and what a server copies once it has missed some. Run it as root."""

import argparse
import json
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, stop_for_good  # noqa: E402

sys.path.insert(0, str(WICK.parent / "python"))

import wick  # noqa: E402

SHELL = {f"STUDIO_PACKAGE_{index}_ROOT": f"/opt/packages/{os.urandom(8).hex()}/1.0" for index in range(60)}


def finish_jobs(count: int) -> None:
    """They are killed before they start, so no processor is needed."""
    cluster = wick.connect(timeout=60)

    def finish(number: int) -> None:
        cluster.submit(["true"], env={**SHELL, "TAKE": str(number)}, clean_env=True, paused=True).kill()

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(finish, range(count)))


def copied_on_return(server: str) -> None:
    began = time.monotonic()
    run(WICK, "node", "start", server, "--timeout", "10m")
    received = json.loads(run(WICK, "status", "--json", "--counters"))[server]["kernel_bytes_received_total"]
    print(f"{received / 1e6:.1f} MB in {time.monotonic() - began:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--finished", type=int, default=300_000)
    parser.add_argument("--missed", type=int, default=10_000, help="five minutes of the peak")
    options = parser.parse_args()
    enter_private_network()
    with tempfile.TemporaryDirectory(prefix="wick-absence-") as folder:
        os.environ["WICK_DIR"] = folder
        try:
            run(WICK, "up", "--servers", 3, "--processors", 0)
            finish_jobs(options.finished)
            run(WICK, "fault", "kill", "s2")
            finish_jobs(options.missed)
            print(f"After missing {options.missed} jobs: ", end="")
            copied_on_return("s2")
            run(WICK, "fault", "kill", "s2")
            run("rm", "-r", f"{folder}/nodes/s2/data/replica")
            print(f"With none of the {options.finished + options.missed}: ", end="")
            copied_on_return("s2")
        finally:
            stop_for_good()


if __name__ == "__main__":
    main()

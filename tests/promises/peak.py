"""The studio's peak load, beside the check's own: `wick bench studio` at 2% loss, scaled to the pool."""

import subprocess
import threading

from faults import firewall
from ground import Ground
from system import shell, wait_until

STUDIO_PROCESSORS, JOBS_PER_MINUTE, CALLS_PER_SECOND = 700, 2000, 60_000
RENDERER = "pamcomp"


def begin_peak(ground: Ground, seconds: int) -> threading.Thread:
    """Returns once its jobs are running, so that no fault spoils its preparations."""
    share = len(ground.processors) / STUDIO_PROCESSORS

    def run() -> None:
        with firewall("numgen random mod 100 < 2 drop"):
            bench = subprocess.run(["wick", "bench", "studio", "--control", "0", "--duration", f"{seconds}s",
                                    "--jobs-per-minute", str(round(JOBS_PER_MINUTE * share)),
                                    "--calls-per-second", str(round(CALLS_PER_SECOND * share))],
                                   capture_output=True, text=True)
        ground.log.note("peak", said=bench.stdout + bench.stderr)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    wait_until(lambda: RENDERER in shell("wick", "jobs", "--limit", 50), "the peak's start", 600)
    return thread

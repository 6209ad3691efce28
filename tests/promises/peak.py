"""The studio's peak load, beside the check's own: `wick bench studio` at 2% loss, scaled to the pool.

The benchmark checks every answer. What it lists as failed goes into the record, to be judged like any call.
"""

import errno
import json
import os
import random
import subprocess
import threading
import time
from typing import Any

from faults import firewall
from ground import Ground
from record import now
from system import shell, wait_until

STUDIO_PROCESSORS, JOBS_PER_MINUTE, CALLS_PER_SECOND = 700, 2000, 60_000
RENDERER = "pamcomp"


def outcome_of(failure: dict[str, Any]) -> str:
    """A job that ran and failed must say that it could not reach the servers, or that they had no room."""
    if failure["code"] == "io" and any(sign in failure["message"] for sign in (
            os.strerror(errno.EIO), os.strerror(errno.ENOSPC), "with status 125")):
        return "unknown"
    return str(failure["code"]).removeprefix("outcome_")


def record(ground: Ground, report: dict[str, Any]) -> None:
    began = report["started_at"] - time.time() + now()
    for failure in report["failures"]:
        ground.log.note(f"peak_{failure['what']}", outcome=outcome_of(failure), said=failure["message"],
                        start=began + failure["at"] / 1000, end=began + failure["until"] / 1000,
                        nodes=[failure["node"]] if failure["node"] else [], failed=failure["count"])
    jobs, calls = report["jobs_per_minute"]["failed"], report["calls_per_second"]["failed"]
    ground.log.note("peak", start=began, failed=jobs + calls,
                    said=f"A peak: {report['overhead']['count']} jobs and {report['call_latency']['count']} "
                         f"calls gave right answers; {jobs} and {calls} failed.")


class Peak:
    def __init__(self, ground: Ground, seconds: int) -> None:
        """Returns once its jobs are running, so that no fault spoils its preparations."""
        self.ground = ground
        self.directory = ""
        self.thread = threading.Thread(target=self.run, args=[seconds], daemon=True)
        self.thread.start()
        wait_until(lambda: RENDERER in shell("wick", "jobs", "--limit", 50), "the peak's start", 600)

    def run(self, seconds: int) -> None:
        share = len(self.ground.processors) / STUDIO_PROCESSORS
        with firewall("numgen random mod 100 < 2 drop"):
            bench = subprocess.run(["wick", "bench", "studio", "--json", "--keep", "--control", "0",
                                    "--duration", f"{seconds}s", "--seed", str(random.randrange(1 << 30)),
                                    "--jobs-per-minute", str(round(JOBS_PER_MINUTE * share)),
                                    "--calls-per-second", str(round(CALLS_PER_SECOND * share))],
                                   capture_output=True, text=True)
        try:
            record(self.ground, report := json.loads(bench.stdout))
            self.directory = report["directory"]
        except (KeyError, ValueError):
            self.ground.log.note("peak", said=bench.stdout[-1000:] + bench.stderr)

    def over(self) -> bool:
        return not self.thread.is_alive()

    def clear(self) -> None:
        """Between faults, or some of its files might stay."""
        self.thread.join()
        if self.directory:
            shell("wick", "rm", "-r", self.directory)

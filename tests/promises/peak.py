"""The studio's peak load, beside the check's own: `wick bench studio`, or a share of it.

The benchmark checks every answer. What it lists as failed goes into the record, to be judged like any call.
"""

import errno
import json
import os
import random
import subprocess
import tempfile
import threading
import time
from contextlib import AbstractContextManager
from typing import Any

from record import Recorder, now
from system import wait_until

STUDIO_PROCESSORS, JOBS_PER_MINUTE, CALLS_PER_SECOND = 700, 2000, 60_000


def outcome_of(failure: dict[str, Any]) -> str:
    """A job that ran and failed must say that it could not reach the servers, or that they had no room."""
    if failure["code"] == "io" and any(sign in failure["message"] for sign in (
            *map(os.strerror, (errno.EIO, errno.ETIMEDOUT, errno.ENOSPC)), "with status 125")):
        return "unknown"
    return str(failure["code"]).removeprefix("outcome_")


def record(log: Recorder, report: dict[str, Any]) -> None:
    began = report["started_at"] - time.time() + now()
    for failure in report["failures"]:
        log.note(f"peak_{failure['what']}", outcome=outcome_of(failure), said=failure["message"],
                 start=began + failure["at"] / 1000, end=began + failure["until"] / 1000,
                 nodes=[failure["node"]] if failure["node"] else [], failed=failure["count"])
    jobs, calls = report["jobs_per_minute"]["failed"], report["calls_per_second"]["failed"]
    log.note("peak", start=began, failed=jobs + calls,
             said=f"A peak: {report['overhead']['count']} jobs and {report['call_latency']['count']} "
                  f"calls gave right answers; {jobs} and {calls} failed.")


class Peak:
    def __init__(self, log: Recorder, seconds: int, share: float, loss: AbstractContextManager[None]) -> None:
        """Returns once its jobs are running, so that no fault spoils its preparations."""
        self.log = log
        self.directory = ""
        self.started = threading.Event()
        self.thread = threading.Thread(target=self.run, args=[seconds, share, loss], daemon=True)
        self.thread.start()
        wait_until(self.started.is_set, "the peak's start", 600)

    def run(self, seconds: int, share: float, loss: AbstractContextManager[None]) -> None:
        words = ["wick", "bench", "studio", "--json", "--keep", "--progress", "--kinds=gcc,filter",
                 "--control=0", "--held=0", "--loss=0", "--round-trip=0s", f"--duration={seconds}s",
                 f"--seed={random.randrange(1 << 30)}", f"--jobs-per-minute={round(JOBS_PER_MINUTE * share)}",
                 f"--calls-per-second={round(CALLS_PER_SECOND * share)}"]
        said = ""
        with loss, tempfile.TemporaryFile("w+") as output:
            with subprocess.Popen(words, stdout=output, stderr=subprocess.PIPE, text=True) as bench:
                for line in bench.stderr or ():
                    said += line
                    if "the load starts" in line:
                        self.started.set()
            output.seek(0)
            printed = output.read()
        try:
            record(self.log, report := json.loads(printed))
            self.directory = report["directory"]
        except (KeyError, ValueError):
            self.log.note("peak", said=printed[-1000:] + said)

    def over(self) -> bool:
        return not self.thread.is_alive()

    def clear(self) -> None:
        """Waits for its end and removes its files. A fault may interrupt the removal."""
        def is_gone() -> bool:
            subprocess.run(["wick", "rm", "-r", self.directory], capture_output=True)
            return b"not_found" in subprocess.run(["wick", "stat", "--json", self.directory],
                                                  capture_output=True).stdout

        self.thread.join()
        if self.directory:
            wait_until(is_gone, "the removal of the peak's files")

"""Running a program on a mount or as a job, and hearing each line of its output as soon as a user could."""

import contextlib
import errno
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

from doors import Mount, Python
from record import TIMEOUT, Event, Failed, now
from system import HERE

PATIENCE = 200  # Seconds. No fault lasts nearly as long.
# What Python and SQLite say when the servers are out of reach or full. Any other failure is a breach.
SIGNS = {os.strerror(errno.EIO): "unknown", "disk I/O error": "unknown", "unable to open database": "unknown",
         "database is locked": "timeout", os.strerror(errno.ENOSPC): "no_space", "disk is full": "no_space",
         os.strerror(errno.ETIMEDOUT): "unknown"}


def program(name: str, *arguments: object) -> list[str]:
    return ["/usr/bin/python3", "-c", (HERE / "programs" / f"{name}.py").read_text(), *map(str, arguments)]


def failure(status: int, said: str) -> Failed:
    return Failed(next((SIGNS[sign] for sign in SIGNS if sign in said), f"status {status}"), said[-500:])


def insist(call: Callable[[], Any], what: str, seconds: float = PATIENCE) -> Any:
    """The first true value that `call` gives. Its failures are passed over."""
    deadline = now() + seconds
    while now() < deadline:
        with contextlib.suppress(Failed):
            if value := call():
                return value
        time.sleep(0.05)
    raise Failed("never", f"{what} did not come about in {seconds} s")


def has_ended(job: Any) -> bool:
    counts = Python.do(job.status).counts
    return not (counts["waiting"] or counts["running"])


def result_of(job: Any) -> Any:
    """Fails only once the job has ended, as it does when its processor was lost."""
    insist(lambda: has_ended(job), f"the end of job {job.id}")
    return Python.do(job.wait, timeout=TIMEOUT)


class OnMount:
    def __init__(self, door: Mount, folder: str, words: list[str]) -> None:
        self.process = door.do(lambda cwd: subprocess.Popen(words, cwd=cwd, text=True, stdout=subprocess.PIPE,
                                                            stderr=subprocess.PIPE), folder)

    def lines(self) -> Iterator[Event]:
        yield from map(json.loads, self.process.stdout)

    def finish(self) -> None:
        said = self.process.communicate()[1]
        if self.process.returncode != 0:
            raise failure(self.process.returncode, said)


class AsJob:
    def __init__(self, door: Python, folder: str, words: list[str], **options: Any) -> None:
        self.door = door
        self.job = door.submit(words, cwd=folder, **options)

    def lines(self) -> Iterator[Event]:
        """They must all differ. What a broken stream has missed comes from the log at the end."""
        heard = set()
        with subprocess.Popen(["wick", "logs", "-f", str(self.job.capability)], env=self.door.env,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as follower:
            for line in follower.stdout or ():
                if line.endswith(b"\n"):
                    heard.add(line)
                    yield json.loads(line)
        insist(lambda: has_ended(self.job), f"the end of job {self.job.id}")
        with contextlib.suppress(Failed):
            yield from (json.loads(line) for line in Python.do(self.job.logs).splitlines(keepends=True)
                        if line not in heard and line.endswith(b"\n"))

    def finish(self) -> None:
        result = result_of(self.job)
        said = result.stderr.decode() + result.reason
        if result.ending != "exited":
            raise Failed("unknown", said[-500:])
        if result.status != 0:
            raise failure(result.status, said)


def start(door: Mount | Python, folder: str, words: list[str], **options: Any) -> OnMount | AsJob:
    return OnMount(door, folder, words) if isinstance(door, Mount) else AsJob(door, folder, words, **options)

"""Clients that do a wrangler's work: counted limits, a service on the pool, and jobs with dependants."""

import contextlib
import random
import subprocess
import time
import uuid
from pathlib import Path
from typing import Any

import needs
import wick
from doors import Python
from load_drafts import new_folder, sizes
from record import Event, Failed, Recorder, Steps
from runs import has_ended, insist, program, result_of
from system import shell

UNITS = 2
MARK = "echo > ran.$(cat /proc/sys/kernel/random/uuid)"


def alive_at_once(prefix: str) -> int:
    """Those that two searches in a row both find. Only this machine's processors are in sight."""
    search = ["pgrep", "--full", f"^{prefix}"]
    first, second = (set(subprocess.run(search, capture_output=True).stdout.split()) for _ in range(2))
    return len(first & second)


def seats(log: Recorder, door: Python) -> Steps:
    """The tasks ignore SIGTERM, and some outlast the time in which a silent processor is given up."""
    door.set_limit(limit := f"seats-{uuid.uuid4().hex}", UNITS)
    jobs: list[Any] = []
    try:
        while True:
            with log.call("steer"):
                jobs = [job for job in jobs if not has_ended(job)]
                if len(jobs) < 2:
                    script = f"trap '' TERM; exec -a {limit} sleep {random.choice([0.1, 0.3, 0.3, 1, 12])}"
                    jobs.append(door.submit(["bash", "-c", script], frames="1-4", retries=2, grace=1,
                                            uses={limit: 1}))
                elif random.random() < 0.02:
                    door.do(random.choice(jobs).kill)
            if held := alive_at_once(limit):
                log.note("seats", held=held, units=UNITS)
            yield 5
    finally:
        for job in jobs:
            job.kill()


def counter(log: Recorder, door: Python) -> Steps:
    door.mkdir(folder := f"/shared/{log.who}")
    shell("wick", "put", "-r", Path(wick.__file__).parent, f"{folder}/wick")
    door.save(f"{folder}/count", b"0")
    job = door.submit(program("counter"), cwd=folder, service=True)
    capability = insist(lambda: door.do(job.logs).decode().split(), "the service's start")[0]
    homes: dict[int, str] = {}  # Of each attempt.
    answered = 1  # The last attempt that did.

    def place() -> str:
        return str(door.do(job.tasks)[0].node)

    def note_home() -> int:
        task = door.do(job.tasks)[0]
        if task.state == "running":
            homes[task.attempts] = task.node
        return int(task.attempts)

    def homes_since_the_last_answer() -> list[str]:
        try:
            return [homes.get(attempt, needs.ANY_PROCESSOR) for attempt in range(answered, note_home() + 1)]
        except Failed:
            return [needs.ANY_PROCESSOR]

    def move(processor: str) -> None:
        try:
            door.drain(processor)
            insist(lambda: place() != processor, "the service's move")
        finally:
            insist(lambda: processor not in door.processor_names() or not door.drain(processor, undo=True),
                   "the end of a drain")

    try:
        while True:
            if random.random() < 0.01:
                with log.call("steer"):
                    working = [each.name for each in door.processors() if each.state == "up"]
                    if (processor := place()) in working and len(working) > 2:
                        with log.call("drain"):
                            move(processor)
            with log.call("count") as event:
                needs.add(homes_since_the_last_answer)
                try:
                    event["number"], event["attempt"] = map(int, door.call(capability, 0).split())
                except Failed as failure:
                    if failure.args[0] == "handler_failed":  # It could not save its state.
                        raise Failed("unknown", failure.args[1]) from None
                    raise
            if (answered := event.get("attempt", answered)) not in homes and "attempt" in event:
                with contextlib.suppress(Failed):
                    note_home()
            yield 3
    finally:
        job.kill()


def dependants(log: Recorder, door: Python) -> Steps:
    """Parents fail and their child is cancelled. Then they are steered, and the child's runs are counted."""
    def succeed(job: Any) -> None:
        if (result := result_of(job)).status != 0:
            raise Failed("unknown", result.stderr.decode() + result.reason)

    def await_child(child: Any) -> None:
        """A run that a fault has spoilt may leave no mark. One that never started is left to the count."""
        if (result := result_of(child)).status != 0 and result.ending != "not_started":
            raise Failed("unknown", result.stderr.decode() + result.reason)

    def steer(folder: str, way: str, event: Event, jobs: list[Any]) -> None:
        door.mkdir(folder)
        for _ in range(2 if way == "destroy" else 1):
            jobs.append(door.submit(["test", "-e", "mended"], cwd=folder, frames="1-2"))
        parents, wait = list(jobs), random.choice(["after", "after_frames"])
        jobs.append(child := door.submit(["sh", "-c", MARK], cwd=folder, frames="2", **{wait: parents}))
        for job in jobs:
            insist(lambda: has_ended(job), f"the end of job {job.id}")
        door.save(f"{folder}/mended", b"")
        if way == "kill":
            door.do(child.kill)
        if way == "destroy":
            door.destroy(parents[1].capability)
        door.do(parents[0].skip if way == "skip" else parents[0].retry, "all")
        succeed(parents[0])
        if way == "redo":
            await_child(child)
            door.do(parents[0].retry, "2", dependants=True)
            succeed(parents[0])
        if event["expected"]:
            await_child(child)
        time.sleep(0 if event["expected"] else 0.3)
        event["runs"] = sum(name.startswith("ran.") for name in sizes(door, folder))

    while True:
        way, runs = random.choice([("kill", 0), ("destroy", 0), ("skip", 1), ("retry", 1), ("redo", 2)])
        jobs: list[Any] = []
        with log.call("dependants", way=way, expected=runs) as event:
            steer(folder := new_folder(), way, event, jobs)
        for job in jobs:
            with contextlib.suppress(Failed):
                door.destroy(job.capability)
        with log.call("tidy"):
            door.remove_tree(folder)
        yield 5

"""Clients that watch a writer from another machine: the five rules, and changes committed behind a job."""

import contextlib
import os
import random
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path

from doors import Mount, Python
from load_names import FOLDERS
from record import Event, Failed, Recorder, Steps, now
from runs import AsJob, insist, program, result_of, start

STEPS = 30
NEIGHBOURS_FILE = "neighbour"
WAKING_SECONDS = 20  # By then a processor that was paused or cut off is back, with what it had not committed.
LOG_SECONDS = 2 + 3  # The promise, and time for a busy machine.
KEEPING_SECONDS = 90
OLD, NEW = b"old\n", b"a new frame\n"
WRITES = ["echo a new frame > {0}", "echo a new frame > {0} && sync {0}",
          "rm {0} && echo a new frame > {0}", "echo a new frame > {0}.part && mv {0}.part {0}",
          ": > {0} && echo a new frame >> {0}"]
FATES = ["exit 0", "exit 0", "exit 1", "kill -9 $$", "sleep 60"]


def new_folder() -> str:
    return f"{random.choice(FOLDERS)}/{uuid.uuid4().hex}"


@contextlib.contextmanager
def watching(look: Callable[[], None]) -> Iterator[None]:
    """A look makes the writer commit, so some writers are left in peace."""
    over, rest = threading.Event(), random.choice([0.005, 0.1, None])

    def watch() -> None:
        while not over.wait(rest):
            look()

    (thread := threading.Thread(target=watch)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextlib.contextmanager
def shared(neighbour: Mount | None, folders: list[str]) -> Iterator[None]:
    """The neighbour makes the folders, and is creating a file in each, so a job has none to itself."""
    def create(folder: Path) -> int:
        folder.mkdir()
        return os.open(folder / NEIGHBOURS_FILE, os.O_WRONLY | os.O_CREAT | os.O_EXCL)

    files = []
    try:
        for folder in folders:
            if neighbour:
                files.append(neighbour.do(create, folder))
        yield
    finally:
        for file in files:
            with contextlib.suppress(OSError):
                os.close(file)


def afterwards(log: Recorder, door: Python, turn: Callable[[], list[str]],
               look: Callable[..., None]) -> Steps:
    """A turn gives the folders of a job that has ended. They are looked at now, and again much later."""
    recent: deque[tuple[float, list[str]]] = deque()
    while True:
        if folders := turn():
            look(folders, ended=True)
            recent.append((now() + WAKING_SECONDS, folders))
        while recent and recent[0][0] < now():
            look(folders := recent.popleft()[1], ended=True)
            for folder in folders:
                with log.call("tidy"):
                    door.remove_tree(folder)
        yield 3


def sizes(door: Python, folder: str) -> dict[str, int | None]:
    try:
        entries = door.do(lambda: list(door.w.list(folder)))
    except Failed as failure:
        if failure.args[0] != "not_found":
            raise
        return {}
    return {entry.name: entry.size if entry.kind == "file" else None for entry in entries
            if entry.name != NEIGHBOURS_FILE}


def steps(log: Recorder, door: Python, other: Python, neighbour: Mount | None = None) -> Steps:
    def look(folders: list[str], told: int = 0, ended: bool = False) -> None:
        first = random.randrange(2)
        with log.call("stepped", job=folders[0], told=told, ended=ended, first=first) as event:
            event["found"] = [sizes(other, folders[side]) for side in (first, 1 - first)]

    def turn() -> list[str]:
        folders = [new_folder(), new_folder()]
        with (log.call("stepper", job=folders[0], times={}) as event, shared(neighbour, folders),
              watching(lambda: look(folders))):
            run = AsJob(door, "/", program("stepper", STEPS, *(f"/wick{folder}" for folder in folders)))
            for line in run.lines():
                event["times"].update(line["times"])
                look(folders, told=line["step"])
            event["ended"] = True
            run.finish()
        return folders if event.get("ended") else []

    return afterwards(log, door, turn, look)


def tree(door: Python, folder: str, below: str = "") -> dict[str, list[object]]:
    found: dict[str, list[object]] = {}
    for entry in door.do(lambda: list(door.w.list(f"{folder}/{below}"))):
        content = door.read(entry.capability).decode() if entry.kind == "file" else None
        found[below + entry.name] = [entry.mode & 0o777, content]
        if entry.kind == "directory":
            found.update(tree(door, folder, f"{below}{entry.name}/"))
    return found


def shuffles(log: Recorder, door: Python, other: Python, neighbour: Mount | None = None) -> Steps:
    def disturb() -> None:
        with contextlib.suppress(Failed):
            sizes(other, f"{folder}/{random.choice(['', 'a', 'b', 'a/a'])}")

    while True:
        with log.call("shuffler", folder=(folder := new_folder()), seed=random.getrandbits(32)) as event:
            with shared(neighbour, [folder]), watching(disturb):
                run = AsJob(door, "/", program("shuffler", f"/wick{folder}", event["seed"]))
                for line in run.lines():
                    event.update(line)
            if "made" in event:
                event["found"] = tree(other, folder)
                event["found"].pop(NEIGHBOURS_FILE, None)
            run.finish()
        with log.call("tidy"):
            other.remove_tree(folder)
        yield 3


def outputs(log: Recorder, door: Python, other: Python) -> Steps:
    """The outputs `a` and `b` are in one folder, or in two that may be in different groups."""
    def look(folders: list[str], ended: bool = False) -> None:
        with log.call("outputs", job=folders[0], ended=ended, listings=len(folders)) as event:
            listings = [sizes(other, folder) for folder in random.sample(folders, len(folders))]
            found = [size for listing in listings for name, size in listing.items() if name in ("a", "b")]
            event["found"] = [{len(OLD): "old", len(NEW): "new"}.get(size or 0, "spoilt") for size in found]

    def turn() -> list[str]:
        folders, fate = [new_folder() for _ in range(random.choice([1, 2]))], random.choice(FATES)
        paths = [f"{folders[0]}/a", f"{folders[-1]}/b"]
        writes = [random.choice(WRITES).format(f"/wick{path}") for path in paths]
        script = " && ".join([*writes, "sleep 0.1", fate])
        with log.call("declarer", job=folders[0], fate=fate, script=script) as event:
            for folder in folders:
                door.mkdir(folder)
            for path in paths:
                door.save(path, OLD)
            with watching(lambda: look(folders)):
                job = door.submit(["sh", "-c", script], cwd=folders[0], outputs=paths,
                                  time_limit="700ms" if fate == "sleep 60" else None)
                result = result_of(job)
                event.update(status=result.status, ending=result.ending, reason=result.reason)
        return folders if "status" in event else []

    return afterwards(log, door, turn, look)


def deaths(log: Recorder, door: Mount | Python, other: Python) -> Steps:
    is_job = isinstance(door, Python)

    def logs(folder: str) -> bool:
        """A workstation names a log once it can. A job may change no name after its end."""
        return all(is_named(folder, name) or (is_job and in_history(f"{folder}/{name}", b"logged"))
                   for name in ("log", "errors"))

    def is_named(folder: str, name: str) -> bool:
        return name in sizes(other, folder) and other.read(f"{folder}/{name}") == b"logged"

    def are_whole(folder: str) -> bool:
        found = sizes(other, folder)
        return all(found.get(name) == len(b"logged") for name in ("log", "errors"))

    def in_history(path: str, data: bytes) -> bool:
        return any(past.unfinished and other.read(past.capability) == data for past in other.history(path))

    def unfinished(folder: str) -> bool:
        return in_history(f"{folder}/frame", b"half")

    def comes_about(look: Callable[[str], bool], folder: str) -> bool:
        with contextlib.suppress(Failed):
            return bool(insist(lambda: look(folder), "", KEEPING_SECONDS))
        return look(folder)  # In an outage this fails the call, which then says nothing about the draft.

    def turn(folder: str, event: Event) -> None:
        other.mkdir(folder)
        other.save(f"{folder}/frame", OLD)
        run = start(door, folder, program("dier", seconds := random.choice([0] * 9 + [LOG_SECONDS + 1])))
        for _ in run.lines():
            event["written"] = True
            if seconds:
                time.sleep(LOG_SECONDS)
                with log.call("growing_log", start=event["start"], folder=folder):
                    if not are_whole(folder):
                        raise Failed("timeout", "a log was not published as it grew")
        if isinstance(run, AsJob):
            event["ending"] = result_of(run.job).ending  # One that was lost owes nothing more.
        else:
            run.process.communicate()
        if event.get("written"):
            event["kept"] = [look.__name__ for look in (unfinished, logs) if comes_about(look, folder)]
            event["named"] = are_whole(folder)
        event["frame"] = other.read(f"{folder}/frame").decode()

    while True:
        with log.call("dier", folder=(folder := new_folder())) as event:
            turn(folder, event)
        with log.call("tidy"):
            other.remove_tree(folder)
        yield 5

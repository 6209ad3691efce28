"""Clients that fight over a few names. No value is written twice, so a read tells which write it saw."""

import json
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from doors import MAPPED_START, Door, Job, Mount, Python
from record import Event, Failed, Recorder, Steps, digest, now
from runs import AsJob, program
from system import on_one_machine

FOLDERS = ["/a", "/b", "/c/deep/er"]
NAMES = [f"{folder}/{name}" for folder in FOLDERS for name in ("x", "y")]
BATCH = 100
BURST = 16


def fresh(source: str = "") -> bytes:
    """Its first line is the name under which it was made, if it is to be renamed."""
    return source.encode() + b"\n" + random.randbytes(random.choice([16, 16, 16, 2000, 40_000]))


def get(log: Recorder, door: Door, name: str) -> Event:
    data = b""
    with log.call("get", name=name) as event:
        data, event["version"] = door.get(name)
        event["value"] = digest(data)
    if data.startswith(b"/"):
        with log.call("get_source", name=name, value=event["value"]):
            door.get(data.partition(b"\n")[0].decode())
    return event


def rename_onto(log: Recorder, door: Door, name: str) -> None:
    source = f"{random.choice(FOLDERS)}/{uuid.uuid4().hex}"
    data = fresh(source)
    with log.call("put_source") as made:
        door.put(source, data)
    if made["outcome"] == "ok":
        with log.call("rename", name=name, value=digest(data)):
            door.rename(source, name)
    with log.call("remove_source", name=name, value=digest(data)):
        door.unlink(source)


def die_mapping(log: Recorder, door: Mount | Job, reader: Door, data: bytes) -> None:
    """The file is published at its close, and the stores are then an edit of whatever version it has."""
    name = f"{random.choice(FOLDERS)}/{uuid.uuid4().hex}"
    with log.call("put", name=name, value=digest(old := fresh())) as event:
        event["version"] = reader.put(name, old)
    with (log.call("die_mapping", name=name, value=digest(data)),
          log.call("die_mapping", name=name, value=digest(MAPPED_START + data[8:]))):
        door.die_mapping(name, data)
    for each in (door, reader):
        get(log, each, name)


def names(log: Recorder, door: Door, reader: Door | None = None) -> Steps:
    while True:
        name, dice = random.choice(NAMES), random.random()
        # Reading first warms the caches, which is when a stale answer is possible.
        for _ in range(4):
            seen = get(log, door, name)
            if seen["outcome"] not in ("ok", "not_found"):
                break
        data = fresh()
        if dice < 0.1 and isinstance(door, Python):
            expected = seen.get("version", 0)
            with log.call("put", name=name, value=digest(data), if_version=expected) as event:
                event["version"] = door.put(name, data, expected)
        elif dice < 0.2:
            with log.call("put", name=name, value=digest(data)) as event:
                event["version"] = door.put(name, data)
        elif dice < 0.27:
            rename_onto(log, door, name)
        elif dice < 0.31:
            with log.call("remove", name=name):
                door.unlink(name)
        elif dice < 0.34 and isinstance(door, Mount | Job):
            with log.call("die_writing"):
                door.die_writing(name)
        elif dice < 0.355 and isinstance(door, Mount | Job):
            die_mapping(log, door, reader or door, data[:16])
        yield 1


def burst(log: Recorder, steps: list[tuple[str, str]], submit: Callable[[str], AsJob]) -> None:
    """A job's steps are timed one by one, so each close must take effect before it returns."""
    plan = {number: (*step, (b"\n" + random.randbytes(16)).hex()) for number, step in enumerate(steps)}
    with log.call("burster") as job:
        run = submit(json.dumps(list(plan.values())))
        for line in run.lines():
            for number, start, end, value in line["done"]:
                way, name, _ = plan.pop(number)
                start, end = (start, end) if on_one_machine() else (job["start"], now())
                log.note("get" if way == "read" else "put", name=name, value=value, start=start, end=end,
                         outcome="ok" if value else "not_found")
        run.finish()
    for way, name, data in plan.values():
        if way != "read":
            log.note("put", name=name, value=digest(bytes.fromhex(data)), start=job["start"],
                     outcome="unknown", processors=job.get("processors", []))


def bursts(log: Recorder, door: Python) -> Steps:
    while True:
        chosen = random.sample(NAMES, 2)
        ways = random.choices(["read", "read", "read", "write", "replace"], k=BURST)
        burst(log, [(way, random.choice(chosen)) for way in ways],
              lambda plan: AsJob(door, "/", program("burster", plan)))
        yield 10


def readers(log: Recorder, door: Door) -> Steps:
    """Several threads share one door, so that a lookup can be under way when its name is invalidated."""
    with ThreadPoolExecutor(4) as threads:
        while True:
            list(threads.map(lambda name: get(log, door, name), random.choices(NAMES, k=4)))
            yield 1


def batches(log: Recorder, door: Python) -> Steps:
    """A directory whose names all change together counts as one name. This also keeps the logs turning."""
    door.mkdir(folder := f"/shared/{log.who}")
    while True:
        data = random.randbytes(1000)
        with log.call("put", name=folder, value=digest(data)):
            door.change(folder, {str(number): data for number in range(BATCH)})
        with log.call("get", name=folder) as event:
            if not (entries := door.do(lambda: list(door.w.list(folder)))):
                raise Failed("not_found", "the directory is empty")
            found = {digest(door.read(entry.capability)) for entry in random.sample(entries, 3)}
            event["value"] = found.pop() if len(found) == 1 and len(entries) == BATCH else "part of a batch"
        yield 5


def crossed_moves(log: Recorder, door: Python) -> Steps:
    """Moves a few directories into each other. However two such clients cross, none may be cut off."""
    def walk(path: str) -> list[str]:
        names = door.do(lambda: [entry.name for entry in door.w.list(path)])
        return [path, *(below for name in names for below in walk(f"{path}/{name}"))]

    while True:
        with log.call("move_directory"):
            if len(paths := walk("/tree")) > 1:
                moved, parent = random.choice(paths[1:]), random.choice(paths)
                door.rename(moved, f"{parent}/{moved.rpartition('/')[2]}")
        yield 1


def fill_or_remove(log: Recorder, filler: Python, remover: Python) -> Steps:
    """One client saves a file in a new directory just as another removes that directory."""
    def attempt(op: str, folder: str) -> None:
        time.sleep(random.random() / 500)
        with log.call(op, folder=folder):
            filler.save(f"{folder}/f", b"f") if op == "fill_folder" else remover.unlink(folder)

    with ThreadPoolExecutor(2) as threads:
        while True:
            with log.call("tidy"):
                filler.mkdir(folder := f"{random.choice(FOLDERS)}/{uuid.uuid4().hex}")
                list(threads.map(attempt, ["fill_folder", "remove_folder"], [folder] * 2))
            with log.call("tidy"):
                filler.remove_tree(folder)
            yield 2

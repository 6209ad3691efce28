"""Clients whose files outlive the name or the version that they were made as. A new process reads them."""

import mmap
import os
import random
import tempfile
import uuid
from collections import deque
from pathlib import Path

from doors import Command, Mount, Python
from load_names import FOLDERS
from record import BEAT, Recorder, Steps, digest, now

RECLAIM_SECONDS = 130  # By then the servers have erased a file that they think has no name.
EDITED_SIZES = [5000, 5000, 300_000, 300_000, 3 << 20, 3 << 20, 20 << 20, 70 << 20]
EDITED_BYTES_PER_SECOND = 2 << 20


def read_back(log: Recorder, command: Command, path: str, file: str, last: bool = False) -> bool:
    # A `cat` that fails after it has printed some of a file gives no code.
    with tempfile.TemporaryDirectory() as folder, log.call("read", file=file, last=last) as event:
        with command.noting_holders(path, event):
            command.run("get", path, f"{folder}/copy")
        event["value"] = digest(Path(folder, "copy").read_bytes())
    return bool(event["outcome"] == "ok")


def hand_over(door: Python, old: str, new: str) -> None:
    """Brings the file `f` from one directory to another, which may be in another group."""
    way = random.choice(["seal", "link", "rename", "restore"])
    if way == "seal":
        door.seal(old, new)
        return
    door.mkdir(new)
    if way == "rename":
        door.rename(f"{old}/f", f"{new}/f")
    else:
        door.link(f"{new}/f", door.lookup(f"{old}/f").capability)
    if way == "restore":
        door.unlink(f"{new}/f")
        door.restore(f"{new}/f")


def heirs(log: Recorder, door: Python, node: str) -> Steps:
    command = Command(node)
    kept: deque[tuple[float, str]] = deque()

    def give_up(folder: str) -> None:
        with log.call("tidy"):
            door.remove_tree(folder)
            door.forget(folder)

    try:
        while True:
            old, new = (f"{random.choice(FOLDERS)}/{uuid.uuid4().hex}" for _ in range(2))
            data = random.randbytes(random.choice([30, 3000, 70_000]))
            with log.call("create", file=f"{new}/f", value=digest(data)):
                door.mkdir(old)
                door.save(f"{old}/f", data)
                hand_over(door, old, new)
                kept.append((now() + RECLAIM_SECONDS, new))
            give_up(old)
            while kept and kept[0][0] < now() and read_back(log, command, *[f"{kept[0][1]}/f"] * 2):
                give_up(kept.popleft()[1])
            yield 8
    finally:
        for _, folder in kept:
            read_back(log, command, f"{folder}/f", f"{folder}/f", last=True)


def edit(path: Path, model: bytearray) -> None:
    """Makes the same few changes to a file and to its model."""
    with open(path, "r+b", buffering=0) as file:
        for way in random.choices(["write", "map", "resize"], k=4):
            at, data = random.randrange(len(model)), random.randbytes(random.choice([1, 5000, 300_000]))
            if way == "resize":
                file.truncate(size := len(model) * random.randint(90, 110) // 100 + 1)
                model[size:] = bytes(max(size - len(model), 0))
            elif way == "write":
                written = os.pwrite(file.fileno(), data, at)
                model[at:at + written] = data[:written]
            else:
                with mmap.mmap(file.fileno(), 0) as mapped:
                    file.seek(at)
                    file.read(1)  # A page that cannot be fetched is then an error, and not SIGBUS.
                    mapped[at] = model[at] = data[0]
        os.fsync(file.fileno())


def edits(log: Recorder, door: Mount, node: str) -> Steps:
    command = Command(node)
    while True:
        path = f"/shared/{uuid.uuid4().hex}"
        model = bytearray(random.randbytes(random.choice(EDITED_SIZES)))
        for version in range(2):
            with log.call("create", file=f"{path} {version}") as event:
                door.do(lambda file: edit(file, model) if version else file.write_bytes(model), path)
                event["value"] = digest(bytes(model))
            if event["outcome"] != "ok":
                break
            read_back(log, command, path, event["file"])
        with log.call("tidy"):
            door.unlink(path)
        yield 1 + round(2 * len(model) / EDITED_BYTES_PER_SECOND / BEAT)

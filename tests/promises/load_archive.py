"""A client that watches its files get their third copies, and knows who holds each before it reads it."""

import contextlib
import json
import random
from pathlib import Path

from doors import Command, Mount, Python
from record import Failed, Recorder, Steps, digest

ARCHIVE = "/archive"
EDITED_SIZE = 600_000
SIZES = [900, 900, 30_000, 40_000, 40_000, 270_000, EDITED_SIZE, EDITED_SIZE]
KEPT_FILES = 150


def holders(command: Command, path: str) -> list[str]:
    return list(json.loads(command.run("stat", path))["servers"])


def save_by_editing(door: Python, mount: Mount, path: str, data: bytes) -> None:
    """The file shares most of its chunks with an earlier version, and outlives that."""
    def finish(file: Path) -> None:
        with open(file, "r+b") as opened:
            opened.write(data[:100])

    door.save(draft := f"/shared/{digest(data)}", bytes(100) + data[100:])
    mount.do(finish, draft)
    door.rename(draft, path)


def archive(log: Recorder, door: Python, mount: Mount, node: str) -> Steps:
    command = Command(node)
    door.mkdir(ARCHIVE, parents=True)
    kept: list[str] = []
    young = ""  # The file that has yet to be seen with three copies.
    while True:
        if not young:
            data = random.randbytes(random.choice(SIZES))
            at_once = len(data) < EDITED_SIZE
            with log.call("create", file=f"{ARCHIVE}/{digest(data)}", value=digest(data),
                          sent_at_once=at_once) as event:
                if at_once:
                    door.save(event["file"], data)
                else:
                    save_by_editing(door, mount, event["file"], data)
                kept.append(young := event["file"])
        else:
            with contextlib.suppress(Failed):
                log.note("holders", file=young, servers=(servers := holders(command, young)))
                young = young if len(servers) < 3 else ""
        if kept:
            with log.call("read", file=(file := random.choice(kept)), last=False) as event:
                event["holders_before"] = holders(command, file)
                event["value"] = digest(command.get(file)[0])
        if len(kept) > KEPT_FILES:
            with log.call("destroy", file=(file := kept.pop(random.randrange(KEPT_FILES // 3, KEPT_FILES)))):
                door.unlink(file)
        yield 5

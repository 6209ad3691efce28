"""A client whose every name is written once and read much later, so that no later write can hide a lost one.

A page is a directory of numbered files. Half way through, it is also sealed. Both are read by a new process.
"""

import itertools
import random
import shutil
import tempfile
from pathlib import Path

from doors import Command, Door, Python
from record import Recorder, Steps, digest

PAGE = 40
PAGES_KEPT = 6


def read_page(log: Recorder, command: Command, path: str, page: str, count: int, last: bool = False) -> bool:
    copy = Path(tempfile.mkdtemp())
    with log.call("page", path=path, page=page, count=count, last=last) as event:
        command.run("get", "-r", path, str(copy / "page"))
        event["entries"] = {file.name: digest(file.read_bytes()) for file in (copy / "page").iterdir()}
    shutil.rmtree(copy)
    return bool(event["outcome"] == "ok")


def ledger(log: Recorder, door: Door, node: str) -> Steps:
    python, command = Python(node), Command(node)
    kept: list[tuple[str, str, int]] = []  # Where it is, which page it shows, and how many entries.

    def fill(page: str) -> Steps:
        for number in range(PAGE):
            data = random.randbytes(random.choice([30, 30, 3000, 70_000]))
            with log.call("enter", page=page, number=number, value=digest(data)):
                door.put(f"{page}/{number}", data)
            if number == PAGE // 2:
                with log.call("seal"):
                    python.seal(page, f"{page}.sealed")
                    kept.append((f"{page}.sealed", page, number + 1))
            yield 1

    try:
        for turn in itertools.count():
            with log.call("tidy") as made:
                python.mkdir(page := f"/ledgers/{log.who}.{turn}")
            if made["outcome"] == "ok":
                kept.append((page, page, PAGE))
                yield from fill(page)
            while len(kept) > 2 * PAGES_KEPT and read_page(log, command, *kept[0]):
                with log.call("tidy"):
                    python.remove_tree(kept.pop(0)[0])
            yield 1
    finally:
        for each in kept:
            read_page(log, command, *each, last=True)

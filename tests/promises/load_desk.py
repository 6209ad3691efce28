"""A client whose mount is killed amid its changes. Another machine must find all that had returned."""

import contextlib
import os
import random
import signal
import tempfile
import threading
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

from doors import Mount, Python
from load_drafts import afterwards
from record import Event, Failed, Recorder, Steps, digest
from samples import processes

Change = Callable[[Path], object]
Tree = dict[str, list[object]]
SIZES = [0, 30, 30, 30, 3000, 40_000, 300_000]
LATEST_SET_TIME = 1_000_000_000


def write(name: str, mode: str, least: int = 0) -> Change:
    data = random.randbytes(max(random.choice(SIZES), least))

    def change(top: Path) -> None:
        with open(top / name, mode) as file:
            file.write(data[:3000] if mode == "ab" else data)
    return change


def next_changes(folders: list[str], files: list[str]) -> list[Change]:
    """What tar, rsync, git or an editor does for one file."""
    new, other = (f"{random.choice(folders)}/{uuid.uuid4().hex[:8]}" for _ in range(2))
    create = write(new, random.choice(["xb", "xb", "xb", "wb"]))
    way = random.choice(["keep", "keep", "stamp", "rename", "link", "drop", "mkdir", "again"])
    if way == "mkdir":
        folders.append(new)
        return [lambda top: (top / new).mkdir()]
    if way == "again" and files:
        return [write(random.choice(files), random.choice(["wb", "ab", "r+b"]), least=1)]
    if way == "rename":
        target = random.choice([other, *files[-1:]])
        return [create, lambda top: (top / new).rename(top / target)]
    if way == "link":
        return [create, lambda top: os.link(top / new, top / other), lambda top: (top / new).unlink()]
    if way == "drop":
        return [create, lambda top: (top / new).unlink()]
    files.append(new)
    if way == "stamp":
        seconds = random.randrange(LATEST_SET_TIME)
        return [create, lambda top: os.utime(top / new, (seconds, seconds)),
                lambda top: (top / new).chmod(0o600 + seconds % 64)]
    return [create]


def facts(mode: int, modified_ns: int, data: bytes | None) -> list[object]:
    seconds = modified_ns // 10**9
    return [mode & 0o777, seconds if seconds < LATEST_SET_TIME else None, data is not None and digest(data)]


def local_tree(top: Path) -> Tree:
    return {str(path.relative_to(top)): facts(path.stat().st_mode, path.stat().st_mtime_ns,
                                              path.read_bytes() if path.is_file() else None)
            for path in top.rglob("*")}


def saved_tree(door: Python, folder: str, below: str = "") -> Tree:
    found = {}
    for entry in door.do(lambda: list(door.w.list(f"{folder}/{below}"))):
        if entry.modified_ns is None:
            raise Failed("unavailable", f"the listing has no time for {entry.name}")
        data = door.read(entry.capability) if entry.kind == "file" else None
        found[below + entry.name] = facts(entry.mode, entry.modified_ns, data)
        if data is None:
            found.update(saved_tree(door, folder, f"{below}{entry.name}/"))
    return found


def trees_after(changes: list[Change], returned: int) -> Iterator[Tree]:
    """What a local disk holds after those that returned, and after the one that was under way."""
    with tempfile.TemporaryDirectory() as model:
        for part in (changes[:returned], changes[returned:returned + 1]):
            for change in part:
                change(Path(model))
            yield local_tree(Path(model))


def work_until_killed(mount: Mount, event: Event) -> None:
    """The mount dies just as the last call has returned, or at a moment of its own."""
    pid, killed = min(pid for pid, _ in processes(f"^wick .* {mount.folder}$")), threading.Lock()
    folders, files = ["."], []
    changes = [change for _ in range(random.randint(1, 25)) for change in next_changes(folders, files)]

    def kill() -> None:
        if killed.acquire(blocking=False):
            os.kill(pid, signal.SIGKILL)

    (timer := threading.Timer(random.expovariate(2), kill)).start()
    try:
        for change in changes:
            mount.do(change, event["job"])
            event["returned"] += 1
    except Failed:
        if not killed.locked():
            raise
    finally:
        kill()
        timer.cancel()
        event["possible"] = list(trees_after(changes, event["returned"]))


def desk(log: Recorder, node: str, other: Python, scratch: Path) -> Steps:
    def look(folders: list[str], ended: bool) -> None:
        with log.call("desk_left", job=folders[0]) as event:
            # The interrupted change may take effect during one reading.
            while (found := saved_tree(other, folders[0])) != event.get("found"):
                event["found"] = found

    def turn() -> list[str]:
        with log.call("desk", job=f"/desks/{uuid.uuid4().hex}", possible=[], returned=0) as event:
            other.mkdir(event["job"], parents=True)
            with contextlib.closing(Mount(node, scratch / f"{log.who}.{uuid.uuid4().hex}")) as mount:
                work_until_killed(mount, event)
        return [event["job"]] if event["possible"] else []

    return afterwards(log, other, turn, look)

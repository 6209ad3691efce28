"""Clients whose jobs read what other jobs have read: parts of files from peers, and sealed trees."""

import json
import random
import uuid

from doors import Mount, Python
from load_heirs import edit
from record import Recorder, Steps, digest
from runs import AsJob, program, start

TEXTURE_SIZE = 10 << 20  # Large enough for nodes to get its parts from each other.
TILES, TILE_SIZES = 40, [1, 4096, 4097, 20_000, 65_536]
VERSIONS = 4
LIBRARY_SIZES = [1, 3000, 70_000, 300_000]


def tiles(log: Recorder, door: Python, desk: Mount) -> Steps:
    """Each version is an edit of the last, whose parts the readers and their peers still have."""
    path = f"/shared/{log.who}"

    def read(reader: Mount | Python, ranges: list[tuple[int, int]]) -> None:
        expected = digest(b"".join(model[at:at + size] for at, size in ranges))
        with log.call("tiler" if reader is door else "desk_tiler"):
            run = start(reader, "/shared", program("tiler", log.who, json.dumps(ranges)), frames="1-6")
            for line in run.lines():
                log.note("tiles", expected=expected, **line)
            run.finish()

    while True:
        model = bytearray(random.randbytes(TEXTURE_SIZE))
        ranges = [(random.randrange(TEXTURE_SIZE), random.choice(TILE_SIZES)) for _ in range(TILES)]
        for version in range(VERSIONS):
            with log.call("texture") as event:
                desk.do(lambda file: edit(file, model), path) if version else door.save(path, bytes(model))
            if event["outcome"] != "ok":
                break
            for reader in random.sample([door, desk], 2):
                read(reader, ranges)
            yield 60


def toolchains(log: Recorder, door: Python) -> Steps:
    """`current` is a symlink to a sealed tree. It changes under a job that has just read all of it."""
    def seal(name: str) -> dict[str, str]:
        """Some names are in one tree and not in the next."""
        files = {f"lib/{each}": random.randbytes(random.choice(LIBRARY_SIZES))
                 for each in ["0", *random.sample(["1", "2", "3", "deep/4", "deep/5"], 3)]}
        door.mkdir(f"{top}/{(source := uuid.uuid4().hex)}/lib/deep", parents=True)
        for path, data in files.items():
            originals[path] = door.save(f"{top}/{source}/{path}", data).capability
        door.seal(f"{top}/{source}", f"{top}/{name}")
        return {path: digest(data) for path, data in files.items()}

    def switch() -> dict[str, str]:
        files = seal(name := uuid.uuid4().hex)
        door.symlink(f"{top}/next", name)
        door.rename(f"{top}/next", f"{top}/current")
        return files

    def replace() -> dict[str, str]:
        files, name = seal("new"), door.lookup(f"{top}/current").points_to
        door.rename(f"{top}/{name}", f"{top}/{uuid.uuid4().hex}")
        door.rename(f"{top}/new", f"{top}/{name}")
        return files

    def revoke() -> dict[str, str]:
        path = random.choice([path for path in files if files[path] != "refused"])
        random.choice([door.revoke, door.destroy])(originals[path])
        return {**files, path: "refused"}

    originals: dict[str, object] = {}
    while True:
        top, files = f"/shared/{uuid.uuid4().hex}", {}
        for change in random.choices([switch, replace, revoke], k=4):
            with log.call("toolchain", change=change.__name__) as event:
                files = files or switch()
                run = AsJob(door, top, program("walker", "current", sign := uuid.uuid4().hex), time_limit=60)
                for line in run.lines():
                    log.note("sealed", expected=files, change=change.__name__, **line)
                    if not line["changed"]:
                        files = change()
                        door.save(f"{top}/{sign}", b"")
                run.finish()
            if event["outcome"] != "ok":
                break
        with log.call("tidy"):
            door.remove_tree(top)
        yield 20

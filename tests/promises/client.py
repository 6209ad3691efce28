"""One process of the load: `client.py FOLDER KIND NODE OTHER_NODE`. It runs until FOLDER/stop exists.

The kinds `serve-*` are instances of a moving service, which log each execution before they answer.
"""

import contextlib
import os
import sys
import time
from pathlib import Path

import load_archive
import load_authors
import load_desk
import load_drafts
import load_habits
import load_heirs
import load_ledger
import load_locks
import load_names
import load_objects
import load_reading
import load_sharing
import load_shows
import load_snapshots
import load_steering
import load_users
import wick
from doors import Command, Job, Mount, Python, Spawn
from record import BEAT, Recorder
from system import wait_until


def serve(folder: Path, log: Recorder, name: str, node: str) -> None:
    def handler(number: int, _rights: str, milliseconds: int, payload: bytes) -> bytes:
        call = payload[:32].decode()
        log.note("executed", id=call, service=name, object=number)
        time.sleep(milliseconds / 1000)
        return f"{log.who} {call}".encode()

    published = folder / f"{name}.capabilities"
    log.note("instance", service=name, moved=published.exists())
    service = wick.Service(wick.connect(node=node), str(folder / f"{name}.key"))
    if not published.exists():
        objects = [service.capability(object=number) for number in (1, 2, 3)]
        (folder / log.who).write_text(" ".join(map(str, objects)))
        (folder / log.who).rename(published)
    try:
        service.serve(handler)
    except wick.Error as error:
        log.note("replaced", code=error.code)


def rests(folder: Path, who: str) -> bool:
    """If the crew has been asked to rest, says that this client does."""
    with contextlib.suppress(FileNotFoundError):
        (folder / "rest" / who).touch()
        return True
    return False


def main(folder: Path, kind: str, node: str, other_node: str) -> None:
    log = Recorder(folder, f"{kind}.{node}.{os.getpid()}")
    log.note("client", nodes=[node, other_node])
    if kind.startswith("serve-"):
        return serve(folder, log, kind.removeprefix("serve-"), node)

    def neighbour() -> Mount:
        return Mount(other_node, folder / log.who)

    steps = {
        "python": lambda: load_names.names(log, Python(node)),
        "command": lambda: load_names.names(log, Command(node)),
        "pool": lambda: load_names.names(log, Job(node)),
        "spawn": lambda: load_names.names(log, Spawn(node)),
        "mount": lambda: load_names.names(log, Mount(node, folder / log.who), Python(node)),
        "bursts": lambda: load_names.bursts(log, Python(node)),
        "batches": lambda: load_names.batches(log, Python(node)),
        "readers": lambda: load_names.readers(log, Mount(node, folder / log.who)),
        "ledger": lambda: load_ledger.ledger(log, Python(node), other_node),
        "mount-ledger": lambda: load_ledger.ledger(log, Mount(node, folder / log.who), other_node),
        "spawn-ledger": lambda: load_ledger.ledger(log, Spawn(node), other_node),
        "heirs": lambda: load_heirs.heirs(log, Python(node), other_node),
        "edits": lambda: load_heirs.edits(log, Mount(node, folder / log.who), other_node),
        "race": lambda: load_names.fill_or_remove(log, Python(node), Python(other_node)),
        "sharing": lambda: load_sharing.sharing(log, Mount(node, folder / log.who)),
        "crowd": lambda: load_sharing.crowd(log, Python(node)),
        "tree": lambda: load_names.crossed_moves(log, Python(node)),
        "files": lambda: load_objects.files(log, Python(node), other_node),
        "capabilities": lambda: load_objects.capabilities(log, Python(node), other_node),
        "jobs": lambda: load_objects.jobs(log, Python(node)),
        "segments": lambda: load_objects.segments(log, Python(node)),
        "call-red": lambda: load_objects.calls(log, Python(node), folder, "red"),
        "call-blue": lambda: load_objects.calls(log, Python(node), folder, "blue"),
        "turns": lambda: load_locks.turns(log, Mount(node, folder / log.who)),
        "pool-turns": lambda: load_locks.turns(log, Python(node)),
        "rows": lambda: load_locks.rows(log, Mount(node, folder / log.who)),
        "pool-rows": lambda: load_locks.rows(log, Python(node)),
        "deaths": lambda: load_drafts.deaths(log, Mount(node, folder / log.who), Python(other_node)),
        "pool-deaths": lambda: load_drafts.deaths(log, Python(node), Python(other_node)),
        "steps": lambda: load_drafts.steps(log, Python(node), Python(other_node)),
        "shuffles": lambda: load_drafts.shuffles(log, Python(node), Python(other_node)),
        "shared-steps": lambda: load_drafts.steps(log, Python(node), Python(other_node), neighbour()),
        "shared-shuffles": lambda: load_drafts.shuffles(log, Python(node), Python(other_node), neighbour()),
        "outputs": lambda: load_drafts.outputs(log, Python(node), Python(other_node)),
        "leavers": lambda: load_users.leavers(log, Python(node), other_node, folder),
        "tenants": lambda: load_users.tenants(log, node),
        "custody": lambda: load_users.custody(log, Python(node), Python(other_node)),
        "authors": lambda: load_authors.authors(log, node, other_node),
        "quotas": lambda: load_shows.quotas(log, Python(node)),
        "shows": lambda: load_shows.shows(log, Python(node), other_node),
        "snapshots": lambda: load_snapshots.snapshots(log, Python(node), Python(other_node)),
        "seats": lambda: load_steering.seats(log, Python(node)),
        "counter": lambda: load_steering.counter(log, Python(node)),
        "dependants": lambda: load_steering.dependants(log, Python(node)),
        "archive": lambda: load_archive.archive(log, Python(node), neighbour(), other_node),
        "tiles": lambda: load_reading.tiles(log, Python(node), neighbour()),
        "toolchains": lambda: load_reading.toolchains(log, Python(node)),
        "desk": lambda: load_desk.desk(log, node, Python(other_node), folder),
        "habits": lambda: load_habits.habits(log, Python(node), Python(other_node)),
    }[kind]()
    next(steps)
    (folder / "ready" / log.who).touch()
    # SQLite polls for its lock, so clients that went on at once could keep the last one from its first step.
    wait_until((folder / "go").exists, "the other clients' start", 600)
    beats = 0
    while not (folder / "stop").exists():
        if not rests(folder, log.who):
            beats = (beats or next(steps) * (8 if kind == "command" else 1)) - 1
        time.sleep(BEAT)
    # This step begins after the last fault, so it must succeed.
    next(steps)
    steps.close()


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])

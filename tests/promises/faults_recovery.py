"""Recoveries that must lose nothing, and upgrades to the next release, all under load."""

import contextlib
import json
import random
import shutil
import signal
from collections.abc import Iterator
from typing import Any

import wick
from faults import cut_power, long_fault, some
from faults_storage import three_copies_of_all
from ground import Ground
from system import wait_until

with_next_release = long_fault(lambda ground: ground.next_release.exists() and not ground.spared)


def recover(ground: Ground, names: list[str]) -> Any:
    return json.loads(ground.wick("recover", *names, "--yes", "--json", "--timeout", "2m"))


def resume_jobs(ground: Ground) -> None:
    """A recovery that may have lost changes pauses the queue's jobs, and tells the operator to do this."""
    with wick.connect(dir=ground.dir) as admin:
        for job in admin.jobs(unfinished=True, all=True):
            try:
                if job.status().paused:
                    job.resume()
            except wick.Error as error:
                if error.code != "not_found":  # A client may have destroyed it since the listing.
                    raise


def remove_replica(ground: Ground, name: str) -> None:
    shutil.rmtree(ground.disks[name].folder / "replica")
    ground.disks[name].sync()


def readmit(ground: Ground, name: str) -> None:
    """A server that was left out joins in, or else stops and says that it has entries which were given up."""
    def has_decided() -> bool:
        ground.status()
        return not (ground.nodes[name]["up"] and ground.nodes[name].get("waiting_for"))

    earlier = (log := ground.dir / "nodes" / name / "log").stat().st_size
    with contextlib.suppress(RuntimeError):
        ground.start([name])
    wait_until(has_decided, f"the return of {name}")
    if not ground.nodes[name]["up"] and b"move its data/replica away" in log.read_bytes()[earlier:]:
        remove_replica(ground, name)
        ground.start([name])


@long_fault()
def recover_from_a_majority(ground: Ground) -> Iterator[object]:
    """All the servers lose power, and a minority of them stays away."""
    cut_power(ground, names := ground.mortal(ground.servers))
    away = some(names, min(map(len, ground.groups)) // 2)
    ground.start([name for name in names if name not in away])
    recover(ground, [name for name in ground.servers if name not in away])
    resume_jobs(ground)
    yield away
    for name in away:
        readmit(ground, name)


@long_fault()
def recover_from_a_minority(ground: Ground) -> Iterator[object]:
    """Most of a group's members lose their logs and stores, at a moment when the others have caught up."""
    with three_copies_of_all(ground):
        members = random.choice(ground.groups)
        ground.kill(names := random.sample(ground.mortal(members), len(members) // 2 + 1))
    for name in names:
        remove_replica(ground, name)
    ground.start(names)
    yield names
    recover(ground, ground.servers)
    resume_jobs(ground)


def upgrade(ground: Ground, names: list[str]) -> None:
    """As the manual says. A server that has the next release already is restarted all the same."""
    def protocols() -> dict[str, Any]:
        cluster = ground.status()["protocol"]
        return {"cluster": cluster, "servers": [ground.nodes[name]["protocol"] for name in ground.servers]}

    def has_settled() -> bool:
        seen.update(protocols())
        return all(seen["servers"]) and seen["cluster"] >= min(seen["servers"])

    for name in names:
        ground.kill([name], signal.SIGTERM)
        ground.upgraded.add(name)
        ground.start([name])
        ground.wick("status", "--wait", "--timeout", "3m")
    ground.harmed = set(names[:1])  # Never more than one at a time.
    seen: dict[str, Any] = {}
    with contextlib.suppress(RuntimeError):
        wait_until(has_settled, "")
    ground.log.note("protocol", **seen)


@with_next_release
def upgrade_some_servers(ground: Ground) -> Iterator[object]:
    """The faults that follow meet servers of both releases."""
    upgrade(ground, names := random.sample(ground.servers, len(ground.servers) // 2 + 1))
    yield names


@with_next_release
def upgrade_all_servers(ground: Ground) -> Iterator[object]:
    upgrade(ground, names := sorted({*ground.servers} - ground.upgraded) or ground.servers[:1])
    yield names

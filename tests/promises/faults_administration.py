"""What administrators do to a loaded cluster, on purpose and by mistake. Each keeps the number of nodes."""

import contextlib
import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from faults import (crash, delay, fault, loss, one_way_partition, partition, pause, power_cut,
                    power_cut_to_all_servers, wiped_disk)
from ground import Ground
from record import digest
from system import shell, wait_until

INTERRUPTIONS = [partition, one_way_partition, loss, delay, pause, crash, power_cut]
MOST_GROUPS = 48


def join_server(ground: Ground) -> None:
    """It is restarted once, to be given a disk of its own."""
    [name] = ground.grow(servers=1)
    ground.kill([name], signal.SIGTERM)
    ground.give_disk(name)
    ground.start([name])
    ground.fill_bays(name)
    ground.servers.append(name)
    wait_until(ground.whole, f"the joining of {name}")
    ground.joined_groups += ground.groups
    ground.harmed.clear()


def send_away(ground: Ground, *words: str) -> None:
    """Gives the command until it has worked, as a fault may interrupt it."""
    def gone() -> bool:
        with contextlib.suppress(RuntimeError):
            ground.wick(*words)
        return words[-1] not in (node["name"] for node in ground.status()["nodes"])

    wait_until(gone, " ".join(words))


def scrap(ground: Ground, server: str) -> None:
    ground.servers.remove(server)
    for disk in [ground.disks.pop(server), *ground.bays.pop(server)]:
        disk.discard()
    shutil.rmtree(ground.folder / f"old-{server}")


@fault
def retire_server(ground: Ground) -> Iterator[object]:
    join_server(ground)
    send_away(ground, "server", "retire", name := random.choice(ground.mortal(ground.servers)))
    scrap(ground, name)
    yield name


@fault
def retire_during_a_fault(ground: Ground) -> Iterator[object]:
    join_server(ground)
    other = random.choice(INTERRUPTIONS)
    with other(ground) as on:
        ground.status()
        living = [name for name in ground.servers if ground.nodes[name]["up"]]
        name = random.choice([each for each in living if each not in ground.spared] or
                             ground.mortal(ground.servers))
        first_try = threading.Thread(target=send_away, args=[ground, "server", "retire", name], daemon=True)
        first_try.start()
        yield name, other.__name__, on
    first_try.join()
    send_away(ground, "server", "retire", name)
    scrap(ground, name)


@fault
def expel_server(ground: Ground) -> Iterator[object]:
    """Its machine is gone for good, or the administrator only thinks so."""
    join_server(ground)
    name = random.choice(ground.mortal(ground.servers))
    ground.signal([name], fate := random.choice([signal.SIGKILL, signal.SIGCONT]))
    time.sleep(random.random())
    send_away(ground, "node", "expel", name)
    scrap(ground, name)
    yield name, fate.name


@fault
def expel_processor(ground: Ground) -> Iterator[object]:
    """Never the first, on which some clients spawn their processes."""
    ground.processors += ground.grow(processors=1)
    name = random.choice(ground.mortal(ground.processors[1:]))
    ground.harmed.add(name)
    send_away(ground, "node", "expel", name)
    ground.log.note("expelled", node=name)
    ground.processors.remove(name)
    yield name


def reach_groups(ground: Ground, count: int) -> None:
    """Gives the command until it has worked, as a fault may interrupt it."""
    def reached() -> bool:
        with contextlib.suppress(RuntimeError):
            ground.wick("server", "groups", count)
            return name_groups(ground) == count
        return False

    wait_until(reached, f"{count} name groups")


def name_groups(ground: Ground) -> int:
    """It leaves the ground's list of nodes alone, which a fault in another thread may be using."""
    groups = json.loads(ground.wick("status", "--json"))["groups"]
    return sum(group["name"].startswith("names-") for group in groups)


@fault
def add_groups(ground: Ground) -> Iterator[object]:
    reach_groups(ground, count := min(name_groups(ground) + 2, MOST_GROUPS))
    yield count


@fault
def add_groups_during_a_fault(ground: Ground) -> Iterator[object]:
    """The fault begins while the groups are being founded, or just before."""
    count = min(name_groups(ground) + 2, MOST_GROUPS)
    (first_try := threading.Thread(target=reach_groups, args=[ground, count], daemon=True)).start()
    time.sleep(random.random() / 5)
    with (other := random.choice([*INTERRUPTIONS, power_cut_to_all_servers, wiped_disk]))(ground) as on:
        yield count, other.__name__, on
    first_try.join()
    reach_groups(ground, count)


def contents(folder: Path) -> dict[Path, str]:
    return {path: digest(path.read_bytes()) if path.is_file() else "" for path in folder.rglob("*")}


@fault
def foreign_disk(ground: Ground) -> Iterator[object]:
    """A server is started on the data of another server, or of its namesake in another cluster."""
    name = random.choice(ground.mortal(ground.servers))
    if not (stranger := ground.folder / "another-cluster").exists():
        shell("wick", "up", "--dir", stranger, "--processors", 0)
        shell("wick", "put", "--dir", stranger, "-", "/strange", text="strange")
        shell("wick", "down", "--dir", stranger)
    source = random.choice([stranger / "nodes" / (name if name in ("s0", "s1") else "s2") / "data",
                            ground.folder / f"old-{random.choice(sorted({*ground.servers} - {name}))}"])
    ground.kill([name])
    shell("cp", "-a", source, foreign := ground.folder / "foreign")
    before = contents(foreign)
    shell("mount", "--bind", foreign, ground.disks[name].folder)
    with contextlib.suppress(RuntimeError):
        ground.wick("node", "start", name)
    yield name, str(source)
    ground.status()
    ground.log.note("foreign", node=name, source=str(source), started=ground.nodes[name]["up"],
                    changed=contents(foreign) != before)
    if ground.nodes[name]["up"]:
        ground.kill([name])
    shell("umount", "--lazy", ground.disks[name].folder)
    shutil.rmtree(foreign)
    ground.start([name])

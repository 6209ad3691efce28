"""Faults from outside the product. Each is a block: the fault holds inside it, and is undone at its end.

Each proves that it took effect, or the run is stuck: a fault that misses would break no promise.
"""

import errno
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import TypeVar

import samples
from delays import RESENT_TTL, resending
from disks import Disk
from ground import Ground
from record import REACH_SECONDS, load
from system import await_effect, is_frozen, prove, shell

T = TypeVar("T")
Fault = Callable[[Ground], AbstractContextManager[object]]
FAULTS: dict[str, Fault] = {}
# Those that only the long check applies, each with what it needs of the cluster.
LONG_FAULTS: dict[str, Callable[[Ground], object]] = {}
ROOM_SECONDS = 10  # For a server to notice that its disk has room again. RocksDB looks every 5 s.


def fault(steps: Callable[[Ground], Iterator[object]]) -> Fault:
    FAULTS[steps.__name__] = contextmanager(steps)
    return FAULTS[steps.__name__]


def long_fault(needs: Callable[[Ground], object] = lambda _: True) -> Callable[..., Fault]:
    def add(steps: Callable[[Ground], Iterator[object]]) -> Fault:
        LONG_FAULTS[steps.__name__] = needs
        return fault(steps)
    return add


def some(names: list[T], most: int) -> list[T]:
    return random.sample(names, min(random.randint(1, max(1, most)), len(names)))


def victims(ground: Ground) -> list[str]:
    """Often a minority of the servers, sometimes more, with some processors."""
    most = len(ground.servers) if random.random() < 0.25 else (len(ground.servers) - 1) // 2
    return some(ground.servers, most) + some(ground.processors, len(ground.processors) // 2)


@contextmanager
def firewall(*rules: str, hook: str = "input") -> Iterator[None]:
    counted = (re.sub(r"\b(drop|dup)\b", r"counter \1", rule) for rule in rules)
    body = "".join(f"meta l4proto udp {rule}\n" for rule in counted)
    table = f"table ip t{random.getrandbits(64)}"
    chain = f"chain c {{\ntype filter hook {hook} priority 0\n{body}}}"
    shell("nft", "-f", "-", text=f"{table} {{\n{chain}\n}}\n")
    yield
    await_effect(lambda: re.search("counter packets [1-9]", shell("nft", f"list {table}")), str(rules))
    shell("nft", f"delete {table}")


def side(ground: Ground, names: list[str] | None = None) -> tuple[list[str], str]:
    busy = ground.crew.busy_workstations
    names = names or victims(ground) + some(busy, len(busy) // 2)
    ground.cut.update(names)
    return names, "{" + ",".join(ground.nodes[name]["address"].partition(":")[0] for name in names) + "}"


@fault
def crash(ground: Ground) -> Iterator[object]:
    ground.kill(names := ground.mortal(victims(ground)))
    yield names
    ground.start(names)


@fault
def crash_all_servers(ground: Ground) -> Iterator[object]:
    ground.kill(names := ground.mortal(ground.servers))
    yield names
    ground.start(names)


def cut_power(ground: Ground, names: list[str]) -> None:
    ground.kill(names)
    for name in ground.disks.keys() & names:
        for disk in ground.disks_of(name):
            disk.cut_power()


def holding(ground: Ground, servers: list[str], mark: bytes) -> list[str]:
    return [name for name in servers if any(disk.holds(mark) for disk in ground.disks_of(name))]


@fault
def power_cut(ground: Ground) -> Iterator[object]:
    cut_power(ground, names := ground.mortal(victims(ground)))
    yield names
    ground.start(names)


@fault
def power_cut_to_all_servers(ground: Ground) -> Iterator[object]:
    """While all are down, the newest files are looked for on the disks themselves."""
    cut_power(ground, names := ground.mortal(ground.servers))
    if names == ground.servers:
        creates = [event for event in load(ground.folder, "files") if event.get("mark") and "file" in event]
        for saved in sorted(creates, key=lambda event: event["end"])[-2:]:
            holders = holding(ground, names, bytes.fromhex(saved["mark"]))
            ground.log.note("copies", file=saved["file"], servers=holders)
    yield names
    ground.start(names)


@fault
def restart(ground: Ground) -> Iterator[object]:
    ground.kill(names := some(ground.mortal(ground.servers), 1), signal.SIGTERM)
    ground.start(names)
    yield names


@fault
def move_server(ground: Ground) -> Iterator[object]:
    ground.move(names := some(ground.mortal(ground.servers), 1) + some(ground.mortal(ground.processors), 1))
    yield names


@fault
def move_all_servers(ground: Ground) -> Iterator[object]:
    """One after another, until no address that a client started with is right. Then the clients are timed."""
    for name in ground.mortal(ground.servers):
        ground.move([name])
    ground.log.note("servers_moved")
    time.sleep(REACH_SECONDS)
    yield None


@fault
def pause(ground: Ground) -> Iterator[object]:
    ground.signal(names := victims(ground), signal.SIGSTOP)
    for node in (ground.nodes[name] for name in names):
        await_effect(lambda: is_frozen(node["pid"]), f"pausing {node['name']}")
        prove(samples.is_bound(node["pid"], node["address"]), f"the pause of {node['name']}")
    yield names
    ground.signal(names, signal.SIGCONT)


@fault
def pause_mounts(ground: Ground) -> Iterator[object]:
    """A mount's process is frozen with its leases, its locks and its drafts."""
    mounts = samples.mounts()
    ground.harmed.update(clients := some(sorted(mounts), len(mounts) // 2))
    for client in clients:
        os.kill(mounts[client], signal.SIGSTOP)
    await_effect(lambda: all(is_frozen(mounts[client]) for client in clients), "pausing mounts")
    lookups = [threading.Thread(target=os.path.exists, args=[ground.folder / client / str(random.random())],
                                daemon=True) for client in clients]
    for lookup in lookups:
        lookup.start()
    yield clients
    prove(lookups and all(lookup.is_alive() for lookup in lookups), f"the pause of {clients}")
    for client in clients:
        os.kill(mounts[client], signal.SIGCONT)


@fault
def partition(ground: Ground) -> Iterator[object]:
    names, inside = side(ground)
    with firewall(f"ip saddr {inside} ip daddr != {inside} drop",
                  f"ip saddr != {inside} ip daddr {inside} drop", hook=random.choice(["input", "output"])):
        yield names


@fault
def one_way_partition(ground: Ground) -> Iterator[object]:
    names, inside = side(ground)
    lost, other = random.sample(["saddr", "daddr"], 2)
    with firewall(f"ip {lost} {inside} ip {other} != {inside} drop"):
        yield lost, names


@fault
def loss(ground: Ground) -> Iterator[object]:
    with firewall(f"numgen random mod 100 < {(percent := random.choice([2, 10, 30]))} drop"):
        ground.harmed.update(["network"] if percent > 10 else [])
        yield percent


@fault
def duplication(ground: Ground) -> Iterator[object]:
    with firewall('numgen random mod 100 < 30 dup to ip daddr device "lo"', hook="output"):
        yield None


@fault
def delay(ground: Ground) -> Iterator[object]:
    with resending(longest := random.choice([0.02, 0.1, 0.4])), firewall(f"ip ttl != {RESENT_TTL} drop"):
        ground.harmed.add("network")
        yield longest


def wrong_time() -> int:
    return random.choice([-1, 1]) * random.choice([5, 3600, 400 * 86400])


def await_a_wrong_reading(ground: Ground, names: list[str]) -> None:
    await_effect(lambda: any(ground.shim_row(name).wrong_readings for name in names), "a wrong clock")


def spoil_writes(ground: Ground, name: str, milliseconds: int) -> None:
    ground.skew(name, disk_milliseconds=milliseconds)
    await_effect(lambda: ground.shim_row(name).spoiled_writes, f"spoiling the writes of {name}")


@fault
def restart_with_wrong_clock(ground: Ground) -> Iterator[object]:
    ground.kill(names := ground.mortal(victims(ground)))
    ground.skew(None, clock_seconds=(seconds := wrong_time()))
    ground.start(names)
    ground.skew(None)
    await_a_wrong_reading(ground, names)
    yield seconds, names


@fault
def clock_jump(ground: Ground) -> Iterator[object]:
    """The clocks stay wrong, through later faults, until their next jump or restart."""
    for name in (names := victims(ground)):
        ground.skew(name, clock_seconds=wrong_time())
    await_a_wrong_reading(ground, names)
    yield names


@fault
def slow_disk(ground: Ground) -> Iterator[object]:
    spoil_writes(ground, name := random.choice(ground.servers), random.choice([50, 400, 30_000]))
    yield name
    ground.log.note("spoiled_writes", count=ground.skew(name))


@fault
def failing_disk(ground: Ground) -> Iterator[object]:
    """Writes and syncs give EIO, and then work again. The manual lets the server stop, if it says why."""
    name = random.choice(ground.mortal(ground.servers))
    earlier = len((log := ground.dir / "nodes" / name / "log").read_bytes())
    spoil_writes(ground, name, -1)
    yield name
    ground.log.note("spoiled_writes", count=ground.skew(name))
    time.sleep(0.5)
    ground.status()
    last_words = log.read_bytes()[earlier:].strip().rpartition(b"\n")[2]
    if not ground.nodes[name]["up"] and os.strerror(errno.EIO).encode() in last_words:
        ground.start([name])


@fault
def bad_sector(ground: Ground) -> Iterator[object]:
    """One place in one file gives EIO to every read. A long hold makes it count as damage."""
    ground.kill([name := random.choice(ground.mortal(ground.servers))])
    path = random.choice(ground.disks[name].files())
    with open(path, "rb") as held:  # So that no other file gets its inode.
        status = os.fstat(held.fileno())
        offset = random.choice([0, random.randrange(status.st_size)])
        ground.spoil_sector(status.st_dev, status.st_ino, offset)
        # The server may have no reason to read that place, so another program does, through the same shim.
        read = subprocess.run(["dd", f"if={path}", "bs=1", f"skip={offset}", "count=1"],
                              env=ground.environment(), capture_output=True)
        prove(read.returncode != 0, "a bad sector")
        ground.start([name])
        yield name, str(path.relative_to(ground.disks[name].folder))
        ground.spoil_sector(0, 0, 0)


@fault
def full_disk(ground: Ground) -> Iterator[object]:
    names = some(ground.servers, len(ground.servers))
    for disk in (disks := [disk for name in names for disk in ground.disks_of(name)]):
        disk.fill()
    ground.harmed.update(names, ["space"])
    yield names
    for disk in disks:
        disk.make_room()
    time.sleep(ROOM_SECONDS)


@fault
def wiped_disk(ground: Ground) -> Iterator[object]:
    ground.kill([name := random.choice(ground.mortal(ground.servers))])
    ground.disks[name].replace(None)
    ground.start([name])
    yield name


@fault
def old_disk(ground: Ground) -> Iterator[object]:
    """Swaps a server's data for what it had at its last turn, or when the cluster was founded."""
    ground.kill([name := random.choice(ground.mortal(ground.servers))])
    old, present = ground.folder / f"old-{name}", ground.folder / "present"
    shell("cp", "-a", ground.disks[name].folder, present)
    ground.disks[name].replace(old)
    shutil.rmtree(old)
    present.rename(old)
    ground.start([name])
    yield name


def damage(disk: Disk, files: list[Path]) -> list[str]:
    chosen = some(files, len(files) // 2)
    for path in chosen:
        size, dice = path.stat().st_size, random.random()
        with open(path, "r+b") as file:
            if dice < 0.1:
                path.unlink()
            elif dice < 0.3:
                file.truncate(random.randrange(size))
            else:
                for _ in range(random.choice([1, 20])):
                    at, length = random.randrange(size), random.choice([1, 512])
                    sound = os.pread(file.fileno(), length, at).ljust(length)
                    os.pwrite(file.fileno(), bytes(byte ^ random.randrange(1, 256) for byte in sound), at)
    disk.sync()
    return [str(path.relative_to(disk.folder)) for path in chosen]


@fault
def damaged_disk(ground: Ground) -> Iterator[object]:
    ground.kill([name := random.choice(ground.mortal(ground.servers))])
    damaged = damage(ground.disks[name], ground.disks[name].files())
    ground.start([name])
    yield name, damaged


@fault
def move_service(ground: Ground) -> Iterator[object]:
    """The old instance is killed, paused or left running."""
    instances = ground.crew.instances
    service = random.choice(sorted(instances))
    old, fate = instances[service], random.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT])
    ground.harmed.add(service)
    old.send_signal(fate)
    instances[service] = ground.crew.client(f"serve-{service}")
    time.sleep(REACH_SECONDS + 1)
    old.send_signal(signal.SIGCONT)
    yield service, fate.name
    old.kill()
    old.wait()


@contextmanager
def without_a_server(ground: Ground) -> Iterator[object]:
    names, way = some(ground.mortal(ground.servers), 1), random.choice(["killed", "paused", "cut off"])
    if way == "killed":
        ground.kill(names)
        yield way, names
        ground.start(names)
    elif way == "paused":
        ground.signal(names, signal.SIGSTOP)
        await_effect(lambda: is_frozen(ground.nodes[names[0]]["pid"]), f"pausing {names}")
        yield way, names
        ground.signal(names, signal.SIGCONT)
    else:
        inside = side(ground, names)[1]
        with firewall(f"ip saddr {inside} ip daddr != {inside} drop",
                      f"ip saddr != {inside} ip daddr {inside} drop"):
            yield way, names


@fault
def move_service_during_a_fault(ground: Ground) -> Iterator[object]:
    """The move is timed all the same, since the faults leave all that it needs."""
    with (firewall(f"numgen random mod 100 < {(percent := random.choice([2, 10]))} drop"),
          without_a_server(ground) as outer, move_service(ground) as inner):
        yield percent, outer, inner


@fault
def two_at_once(ground: Ground) -> Iterator[object]:
    """Nodes fail while packets are going astray, which is when a reply is lost and its server with it."""
    first = random.choice([one_way_partition, partition, loss, duplication, delay, slow_disk])
    second = random.choice([crash, crash_all_servers, power_cut, power_cut_to_all_servers, restart,
                            move_server, pause, wiped_disk, old_disk])
    with first(ground) as outer:
        time.sleep(random.random())
        with second(ground) as inner:
            yield first.__name__, outer, second.__name__, inner

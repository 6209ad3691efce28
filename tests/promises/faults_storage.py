"""Faults that try third copies, and servers with further disks."""

import contextlib
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disks import Disk
from doors import Command
from faults import cut_power, damage, holding, long_fault, some
from faults_administration import contents, join_server, scrap, send_away
from ground import Ground
from judge_storage import THIRD_COPY_SECONDS
from load_archive import ARCHIVE, SIZES, holders
from record import digest
from runs import insist
from system import shell, wait_until

with_further_disks = long_fault(lambda ground: ground.further_disks)


@contextlib.contextmanager
def three_copies_of_all(ground: Ground) -> Iterator[None]:
    """Under load some file is always too new to have them, so the clients rest until the block ends."""
    with ground.crew.resting():
        wait_until(lambda: ground.status()["files_short_of_third_copy"] == 0, "every file's third copy")
        yield


def note_survivors(ground: Ground) -> None:
    with tempfile.TemporaryDirectory() as copy:
        got = subprocess.run(["wick", "get", "-r", ARCHIVE, f"{copy}/all"], capture_output=True, text=True)
        ground.log.note("survivors", said=got.stderr[-500:], folder=ARCHIVE,
                        values=[digest(file.read_bytes()) for file in Path(copy).glob("all/*")])


def expect(ground: Ground, server: str, disk: Disk, *states: str | None) -> None:
    """Waits until `wick status` gives the disk one of these states, where None is that it is not listed."""
    def state() -> str | None:
        ground.status()
        listed = {each["path"]: each["state"] for each in ground.nodes[server].get("disks") or []}
        seen.append(listed.get(str(disk.folder)) if listed else "no answer")
        return seen[-1]

    seen: list[str | None] = []
    with contextlib.suppress(RuntimeError):
        wait_until(lambda: state() in states, "")
    ground.log.note("disk", node=server, path=str(disk.folder), state=seen[-1], expected=states)


def any_disk(ground: Ground) -> tuple[str, Disk]:
    ground.harmed.add(server := random.choice(ground.mortal(ground.servers)))
    return server, random.choice(ground.bays[server])


def take_out(ground: Ground, server: str, disk: Disk) -> None:
    """It has been shut down under its running server, which must let go of it."""
    expect(ground, server, disk, "failed", "missing")
    disk.unmount()
    expect(ground, server, disk, "missing")


@contextlib.contextmanager
def on_the_bench(disk: Disk) -> Iterator[None]:
    """Mounts a disk that has been taken out where no server sees it, and then puts it back."""
    bay, disk.folder = disk.folder, Path(tempfile.mkdtemp())
    disk.mount()
    yield
    disk.unmount()
    disk.folder.rmdir()
    disk.folder = bay
    disk.mount()


@long_fault()
def calm(_: Ground) -> Iterator[object]:
    """Long enough for a third copy to become overdue."""
    time.sleep(THIRD_COPY_SECONDS + 2)
    yield None


@long_fault(lambda ground: not ground.spared)
def power_cut_at_a_third_copy(ground: Ground) -> Iterator[object]:
    command, path = Command(ground.workstations[0]), "/shared/third"
    data = random.randbytes(random.choice(SIZES))
    insist(lambda: not command.put(path, data), "a save")
    listed = insist(lambda: len(found := holders(command, path)) == 3 and found, "a third copy")
    cut_power(ground, ground.servers)
    ground.log.note("three_copies", listed=listed, servers=holding(ground, listed, data[100:124]))
    yield None
    ground.start(ground.servers)


@long_fault(lambda ground: len(ground.servers) >= 5)
def destroy_two_servers(ground: Ground) -> Iterator[object]:
    """They come back blank, or are expelled and replaced."""
    with three_copies_of_all(ground):
        ground.kill(names := random.sample(ground.mortal(ground.servers), 2))
        for disk in (disk for name in names for disk in ground.disks_of(name)):
            disk.replace(None)
        note_survivors(ground)
    yield names, (replaced := random.random() < 0.5)
    for name in names:
        if replaced:
            send_away(ground, "node", "expel", name)
            scrap(ground, name)
        else:
            ground.start([name])
            for disk in ground.bays[name]:
                ground.wick("disk", "add", name, disk.folder)
    for _ in names if replaced else []:
        join_server(ground)
    ground.harmed.update(names)


@with_further_disks
def destroy_two_disks(ground: Ground) -> Iterator[object]:
    chosen = {name: random.choice(ground.bays[name]) for name in random.sample(ground.servers, 2)}
    with three_copies_of_all(ground):
        ground.harmed.update(chosen)
        for disk in chosen.values():
            disk.shut_down()
        note_survivors(ground)
    yield sorted(chosen)
    for name, disk in chosen.items():
        take_out(ground, name, disk)
        with on_the_bench(disk):
            disk.replace(None)
        ground.wick("disk", "add", name, disk.folder)
        expect(ground, name, disk, "working")


@with_further_disks
def pulled_disks(ground: Ground) -> Iterator[object]:
    """Some or all of a running server's further disks lose power, and come back in each other's bays."""
    server, _ = any_disk(ground)
    for disk in (pulled := some(ground.bays[server], ground.further_disks)):
        disk.shut_down()
    for disk in pulled:
        take_out(ground, server, disk)
    yield server, len(pulled)
    for disk, image in zip(pulled, [disk.image for disk in reversed(pulled)]):
        disk.image = image
        disk.mount()
    for disk in pulled:
        expect(ground, server, disk, "working")


@with_further_disks
def old_or_damaged_further_disk(ground: Ground) -> Iterator[object]:
    server, disk = any_disk(ground)
    # The copy is taken while the server writes, so files may vanish under it.
    subprocess.run(["cp", "-a", disk.folder, old := ground.folder / "old-bay"], capture_output=True)
    yield server, (is_old := random.random() < 0.5)
    disk.shut_down()
    take_out(ground, server, disk)
    with on_the_bench(disk):
        if is_old:
            disk.replace(old)
        else:
            damage(disk, [file for file in disk.files() if file.name not in ("DISK", "OWNER")])
    shutil.rmtree(old)
    expect(ground, server, disk, "working")


@with_further_disks
def foreign_further_disk(ground: Ground) -> Iterator[object]:
    """A bay gets a copy of another server's disk."""
    server, disk = any_disk(ground)
    source = random.choice(ground.bays[random.choice(sorted({*ground.servers} - {server}))])
    subprocess.run(["cp", "-a", source.folder, foreign := ground.folder / "foreign"], capture_output=True)
    before = contents(foreign)
    disk.shut_down()
    take_out(ground, server, disk)
    shell("mount", "--bind", foreign, disk.folder)
    expect(ground, server, disk, "foreign")
    yield server
    disk.unmount()
    ground.log.note("foreign", node=server, started=False, changed=contents(foreign) != before)
    shutil.rmtree(foreign)
    disk.mount()
    expect(ground, server, disk, "working")


def retire(ground: Ground, server: str, disk: Disk) -> None:
    """The disk is destroyed as soon as the command has returned."""
    ground.wick("disk", "retire", server, disk.folder, "--timeout", "3m")
    released = subprocess.run(["umount", disk.folder], capture_output=True, text=True)
    ground.log.note("disk", node=server, state=released.stderr or "released", expected=["released"])
    if released.returncode != 0:
        disk.unmount()
    disk.image.unlink()
    ground.bays[server].remove(disk)


@with_further_disks
def retire_disk(ground: Ground) -> Iterator[object]:
    server, disk = any_disk(ground)
    ground.harmed.clear()
    ground.add_disk(server)
    retire(ground, server, disk)
    yield server


@with_further_disks
def power_cut_as_a_disk_retires(ground: Ground) -> Iterator[object]:
    server, disk = any_disk(ground)
    ground.add_disk(server)
    with ThreadPoolExecutor(1) as thread:
        first_try = thread.submit(ground.wick, "disk", "retire", server, disk.folder)
        time.sleep(1 + 2 * random.random())
        cut_power(ground, [server])
    yield server, bool(first_try.exception())
    ground.start([server])
    if not first_try.exception():
        ground.wick("disk", "add", server, disk.folder)
    retire(ground, server, disk)

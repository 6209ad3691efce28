"""The long check's last two faults. The crew could not outlive them, so they have a load of their own."""

import contextlib
import itertools
import json
import random
import shutil
import subprocess
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from doors import Command, Door, Mount, Python
from faults import cut_power
from faults_recovery import recover, remove_replica
from ground import Ground
from record import Event, Recorder, digest
from system import shell, wait_until

SCRIBES = 4
SIZES = [30, 30, 3000, 70_000, 300_000]
TURNS_IN_A_STAGE = 60


class Scribes:
    """Threads that save files and queue jobs. They work only until they have done enough for each stage."""

    def __init__(self, ground: Ground, ending: str) -> None:
        self.log = Recorder(ground.folder, ending)
        self.done: list[Event] = []
        self.wanted = 0
        self.over = threading.Event()
        self.node = ground.workstations[0]
        self.threads = [threading.Thread(target=self.work, args=[Python(node)], daemon=True)
                        for node in itertools.islice(itertools.cycle(ground.workstations), SCRIBES)]
        for thread in self.threads:
            thread.start()

    def work(self, door: Python) -> None:
        while not self.over.wait(0.03):
            if len(self.done) >= self.wanted:
                continue
            folder, data = f"/scribes/{uuid.uuid4().hex}", random.randbytes(random.choice(SIZES))
            with self.log.call("inscribe", path=f"{folder}/f", value=digest(data), numbers=[]) as event:
                event["numbers"].append(str(door.mkdir(folder, parents=True))[:49])
                event["capability"] = str(door.save(event["path"], data).capability)
                event["numbers"].append(event["capability"][:49])
                event["numbers"].append(f"job {door.submit(['true'], paused=True).id}")
                event["numbers"].append(f"version {door.put(f'/scribes/{self.log.who}', data[:30])}")
                self.done.append(event)
        door.w.close()

    def stage(self, turns: int = TURNS_IN_A_STAGE) -> None:
        """Returns after so many more have succeeded, while the threads go on for as many again."""
        enough = len(self.done) + turns
        self.wanted = enough + TURNS_IN_A_STAGE
        wait_until(lambda: len(self.done) >= enough, "the scribes' work")

    def stop(self) -> None:
        self.over.set()
        for thread in self.threads:
            thread.join()

    def reread(self, by: str, events: list[Event], door: Door | None = None) -> None:
        def read(saved: Event) -> None:
            with self.log.call("reread", path=saved["path"], by=by) as event:
                event["value"] = digest((door or Command(self.node)).get(saved.get(by, saved["path"]))[0])

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(read, events))


@contextlib.contextmanager
def rekey(ground: Ground) -> Iterator[object]:
    """The first try is killed, and the servers lose power with it."""
    def unfinished() -> int:
        return len(json.loads(ground.wick("jobs", "--unfinished", "--all", "--json"))["jobs"])

    old_login = shutil.copy(ground.dir / "login.toml", ground.folder)
    (scribes := Scribes(ground, "rekey")).stage()
    if ground.upgraded:
        ground.upgraded.update(ground.servers)  # The command starts every node with its own release.
    words = [ground.program(bool(ground.upgraded)), "cluster", "rekey", "--yes"]
    with contextlib.suppress(subprocess.TimeoutExpired):
        shell(*words, env=ground.environment(), timeout=(seconds := random.choice([0.05, 0.2, 0.5, 1, 2])))
    ground.status()
    for name in (name for name in ground.servers if ground.nodes[name]["pid"]):
        with contextlib.suppress(ProcessLookupError):  # The command may have told it to stop.
            ground.kill([name])
    for disk in (disk for name in ground.servers for disk in ground.disks_of(name)):
        disk.cut_power()
    shell(*words, env=ground.environment())
    scribes.log.note("rekeyed")
    scribes.wanted += TURNS_IN_A_STAGE
    ground.harmed.update(ground.servers)
    yield seconds
    scribes.reread("capability", scribes.done[:4])
    scribes.reread("old login", scribes.done[:4], Command(scribes.node, old_login))
    scribes.stop()
    scribes.reread("path", scribes.done)
    with contextlib.suppress(RuntimeError):
        wait_until(lambda: not unfinished(), "")
    scribes.log.note("jobs_left", count=unfinished())


@contextlib.contextmanager
def going_back(ground: Ground) -> Iterator[object]:
    """Every server's log and store go back to a backup, each from another moment, under the same clients."""
    (scribes := Scribes(ground, "going_back")).stage()
    scribes.log.note("backups_began")
    for name in ground.servers:
        ground.kill([name])
        shell("cp", "-a", ground.disks[name].folder / "replica", ground.folder / f"backup-{name}")
        ground.start([name])
        ground.wick("status", "--wait", "--timeout", "3m")
        scribes.stage(5)
    scribes.stage()
    mount = Mount(scribes.node, ground.folder / "going_back")
    for saved in scribes.done[:]:
        mount.get(saved["path"])
    scribes.stage(5)
    cut_power(ground, ground.servers)
    for name in ground.servers:
        remove_replica(ground, name)
        shell("mv", ground.folder / f"backup-{name}", ground.disks[name].folder / "replica")
    scribes.log.note("went_back")
    ground.start(ground.servers)
    yield None
    with scribes.log.call("recover") as event:
        event["report"] = recover(ground, ground.servers)
    scribes.stage(2 * TURNS_IN_A_STAGE)
    scribes.stop()
    for by in ("path", "capability"):
        scribes.reread(by, scribes.done)
    scribes.reread("mount", scribes.done, mount)

"""A cluster under test on this machine. It must be made inside namespaces of its own.

Each server's data folder is a disk of its own, as are any further disks in its bays. All are kept in memory.
Every node has shim.c preloaded.
"""

import json
import os
import shutil
import struct
import uuid
from pathlib import Path
from typing import Any, NamedTuple

from crew import Crew
from disks import Disk
from record import Recorder
from samples import samples
from system import HERE, prove, shell, wait_until

# Four cores are the fewest with which a server has shards both for files and for other calls.
SETTINGS = ('retention = "20s"\nrepair_after = "10s"\njob_memory = "2m"\nfile_cache = "16M"\n'
            'server_cores = 4\n')
SLOTS = 8
DISK_GIBIBYTES = 3  # For each crew. A disk that the load itself filled would look like a false refusal.
SHIM_ROW, SHIM_ROWS = struct.Struct("iiii"), 1 << 22


class ShimRow(NamedTuple):
    clock_seconds: int
    disk_milliseconds: int
    spoiled_writes: int
    wrong_readings: int


class Ground:
    def __init__(self, folder: Path, servers: int, processors: int, workstations: int, crews: int,
                 further_disks: int = 0) -> None:
        self.folder = folder
        self.disk_gibibytes = DISK_GIBIBYTES * crews
        self.dir = Path(os.environ["WICK_DIR"])
        self.servers, self.processors, self.workstations = (
            [f"{letter}{number}" for number in range(count)]
            for letter, count in (("s", servers), ("p", processors), ("w", workstations)))
        self.crew = Crew(folder, self.workstations)
        self.log = Recorder(folder, "faults")
        self.spared: list[str] = []
        self.harmed: set[str] = set()  # By the present fault: nodes, and words for what harms all of them.
        self.cut: set[str] = set()  # The nodes that it parts from all the others.
        self.groups: list[list[str]] = []
        self.joined_groups: list[list[str]] = []  # As they were once the present fault had added a server.
        self.further_disks = further_disks
        self.bays: dict[str, list[Disk]] = {}
        self.next_release = Path(shutil.which("wick") or "wick").parent / "next" / "wick"
        self.upgraded: set[str] = set()  # The servers that run the next release.
        # Without batches, so that a fault meets each packet on its own.
        shell("ip", "link", "set", "lo", "up", "gso_max_segs", 1)
        shell("cc", "-O2", "-shared", "-fPIC", "-o", folder / "shim.so", HERE / "shim.c")
        self.table = os.open(folder / "shim.table", os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.table, SHIM_ROW.size * SHIM_ROWS)
        self.wick("up", "--servers", servers, "--processors", 0, "--workstations", 1)
        self.wick("down")
        with open(self.dir / "wick.toml", "a") as file:
            file.write(SETTINGS)
        (folder / "disks").mkdir()
        shell("mount", "-t", "tmpfs", "tmpfs", folder / "disks")
        self.disks: dict[str, Disk] = {}
        for server in self.servers:
            self.give_disk(server)
        self.nodes: dict[str, Any] = {}
        self.grow()
        for server in self.servers:
            self.fill_bays(server)

    def give_disk(self, server: str) -> None:
        data = self.dir / "nodes" / server / "data"
        founded = data.rename(self.folder / f"old-{server}")
        self.disks[server] = Disk(self.folder / "disks" / server, data, self.disk_gibibytes)
        self.disks[server].replace(founded)

    def add_disk(self, server: str) -> None:
        name = f"bay-{uuid.uuid4().hex[:8]}"
        disk = Disk(self.folder / "disks" / name, self.folder / name, self.disk_gibibytes, "-J", "size=4")
        self.wick("disk", "add", server, disk.folder)
        self.bays[server].append(disk)

    def fill_bays(self, server: str) -> None:
        """Every other server then keeps no files' bytes in its data folder."""
        self.bays[server] = []
        for _ in range(self.further_disks):
            self.add_disk(server)
        if self.further_disks and int(server[1:]) % 2:
            self.wick("disk", "retire", server, ".")

    def disks_of(self, server: str) -> list[Disk]:
        return [self.disks[server], *self.bays[server]]

    def grow(self, servers: int = 0, processors: int = 0) -> list[str]:
        """Starts every node, and so many more. Gives the names that are new."""
        known = set(self.nodes)
        self.wick("up", "--servers", len(self.servers) + servers, "--workstations", len(self.workstations),
                  "--processors", len(self.processors) + processors, "--slots", SLOTS,
                  upgraded=bool(servers and self.upgraded))
        self.status()
        if servers and self.upgraded:
            self.upgraded.update(self.nodes.keys() - known)
        return sorted(self.nodes.keys() - known)

    def environment(self) -> dict[str, str]:
        return {**os.environ, "LD_PRELOAD": str(self.folder / "shim.so"),
                "SHIM_TABLE": str(self.folder / "shim.table"), "ASAN_OPTIONS": "verify_asan_link_order=0"}

    def program(self, upgraded: bool) -> str:
        return str(self.next_release) if upgraded else "wick"

    def wick(self, *words: object, upgraded: bool = False) -> str:
        return shell(self.program(upgraded), *words, env=self.environment())

    def status(self) -> Any:
        status = json.loads(self.wick("status", "--json"))
        self.nodes = {node["name"]: node for node in status["nodes"]}
        self.groups = [group["members"] for group in status["groups"]] or self.groups
        return status

    def mortal(self, names: list[str]) -> list[str]:
        return [name for name in names if name not in self.spared] or self.mortal(self.servers)[:1]

    def signal(self, names: list[str], number: int) -> None:
        self.harmed.update(names)
        for name in names:
            os.kill(self.nodes[name]["pid"], number)

    def kill(self, names: list[str], number: int = 9) -> None:
        self.signal(names, number)
        processes = [Path(f"/proc/{self.nodes[name]['pid']}") for name in names]
        wait_until(lambda: not any(process.exists() for process in processes), "an exit")

    def start(self, names: list[str], *options: str) -> None:
        ended = {self.nodes[name]["pid"] for name in names if self.nodes[name]["up"]}
        for upgraded in (False, True):
            if chosen := [name for name in names if (name in self.upgraded) == upgraded]:
                self.wick("node", "start", *chosen, *options, upgraded=upgraded)
        self.status()
        prove(ended.isdisjoint(node["pid"] for node in self.nodes.values()), f"the restart of {names}")

    def move(self, names: list[str]) -> None:
        left = {name: self.nodes[name]["address"] for name in names}
        self.kill(names)
        self.start(names, "--new-address")
        prove(all(self.nodes[name]["address"] != left[name] for name in names), f"the move of {names}")

    def shim_row(self, name: str) -> ShimRow:
        at = self.nodes[name]["pid"] * SHIM_ROW.size
        return ShimRow(*SHIM_ROW.unpack(os.pread(self.table, SHIM_ROW.size, at)))

    def skew(self, name: str | None, clock_seconds: int = 0, disk_milliseconds: int = 0) -> int:
        """Sets the shim's row for a node, or for those yet to start. Gives the writes that it spoiled."""
        if name and disk_milliseconds:
            self.harmed.add(name)
        at = self.nodes[name]["pid"] * SHIM_ROW.size if name else 0
        spoiled = self.shim_row(name).spoiled_writes if name else 0
        os.pwrite(self.table, SHIM_ROW.pack(clock_seconds, disk_milliseconds, 0, 0), at)
        return spoiled

    def spoil_sector(self, device: int, inode: int, offset: int) -> None:
        os.pwrite(self.table, SHIM_ROW.pack(device, inode, offset, 0), SHIM_ROW.size * (SHIM_ROWS - 1))

    def whole(self) -> bool:
        """Whether the manual lets an operator take the next disk away."""
        status = self.status()
        return (status["files_short_of_copies"] == 0 and all(group["leader"] for group in status["groups"])
                and not any(self.nodes[server].get("waiting_for") for server in self.servers))

    def sample(self) -> None:
        for sample in samples({name: node["pid"] for name, node in self.nodes.items()},
                              {name: disk.folder for name, disk in self.disks.copy().items()}):
            self.log.note("sample", **sample)

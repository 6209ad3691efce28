"""A cluster under test on this machine. It must be made inside namespaces of its own.

Each server's data folder is a disk of its own, kept in memory, and every node has shim.c preloaded.
"""

import json
import os
import shutil
import struct
from pathlib import Path
from typing import Any

from crew import Crew
from disks import Disk
from record import Recorder
from system import HERE, shell, wait_until

SETTINGS = 'retention = "20s"\nrepair_after = "10s"\njob_memory = "2m"\nfile_cache = "16M"\n'
SHIM_ROW, SHIM_ROWS = struct.Struct("iii"), 1 << 22
CACHES = ["store_cache_bytes", "store_write_buffer_bytes", "replica_key_cache_bytes", "replica_log_bytes",
          "file_cache_bytes", "shared_index_bytes"]


class Ground:
    def __init__(self, folder: Path, servers: int, processors: int, workstations: int) -> None:
        self.folder = folder
        self.dir = Path(os.environ["WICK_DIR"])
        self.servers, self.processors, self.workstations = (
            [f"{letter}{number}" for number in range(count)]
            for letter, count in (("s", servers), ("p", processors), ("w", workstations)))
        self.crew = Crew(folder, self.workstations)
        self.log = Recorder(folder, "faults")
        self.spared: list[str] = []
        self.harmed: set[str] = set()  # By the present fault: nodes, and words for what harms all of them.
        self.groups: list[list[str]] = []
        # Without batches, so that a fault meets each packet on its own.
        shell("ip", "link", "set", "lo", "up", "gso_max_segs", 1)
        shell("cc", "-O2", "-shared", "-fPIC", "-o", folder / "shim.so", HERE / "shim.c")
        self.table = os.open(folder / "shim.table", os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.table, SHIM_ROW.size * SHIM_ROWS)
        self.wick("up", "--servers", servers, "--processors", 0, "--workstations", 1)
        self.wick("down")
        with open(self.dir / "wick.toml", "a") as file:
            file.write(SETTINGS)
        (images := folder / "disks").mkdir()
        shell("mount", "-t", "tmpfs", "tmpfs", images)
        self.disks: dict[str, Disk] = {}
        for server in self.servers:
            data = self.dir / "nodes" / server / "data"
            founded = data.rename(folder / f"old-{server}")
            self.disks[server] = Disk(images / server, data)
            self.disks[server].replace(founded)
        self.wick("up", "--servers", servers, "--processors", processors, "--workstations", workstations)
        self.nodes: dict[str, Any] = {}
        self.status()

    def wick(self, *words: object) -> str:
        return shell("wick", *words, env={**os.environ, "LD_PRELOAD": str(self.folder / "shim.so"),
                                          "SHIM_TABLE": str(self.folder / "shim.table"),
                                          "ASAN_OPTIONS": "verify_asan_link_order=0"})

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
        self.wick("node", "start", *names, *options)
        self.status()

    def skew(self, name: str | None, clock_seconds: int = 0, disk_milliseconds: int = 0) -> int:
        """Sets the shim's row for a node, or for those yet to start. Gives the writes that it spoiled."""
        if name and disk_milliseconds:
            self.harmed.add(name)
        at = self.nodes[name]["pid"] * SHIM_ROW.size if name else 0
        spoiled = SHIM_ROW.unpack(os.pread(self.table, SHIM_ROW.size, at))[2]
        os.pwrite(self.table, SHIM_ROW.pack(clock_seconds, disk_milliseconds, 0), at)
        return int(spoiled)

    def spoil_sector(self, device: int, inode: int, offset: int) -> None:
        os.pwrite(self.table, SHIM_ROW.pack(device, inode, offset), SHIM_ROW.size * (SHIM_ROWS - 1))

    def whole(self) -> bool:
        """Whether the manual lets an operator take the next disk away."""
        status = self.status()
        return (status["files_short_of_copies"] == 0 and all(group["leader"] for group in status["groups"])
                and not any(self.nodes[server].get("waiting_for") for server in self.servers))

    def sample(self) -> None:
        """Records what each node and mount holds. One that is being restarted is left out."""
        figures = json.loads(shell("wick", "status", "--memory", "--json"))
        cached = {name: sum(held.get(cache, 0) for cache in CACHES) for name, held in figures.items() if held}
        mounts = [("mount", int(pid)) for pid in shell("pgrep", "--full", "^wick .* mount ").split()]
        for name, pid in [*((name, node["pid"]) for name, node in self.nodes.items()), *mounts]:
            try:
                stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                pages, ticks = int(stat[21]), int(stat[11]) + int(stat[12])
                disk = shutil.disk_usage(self.disks[name].folder).used if name in self.disks else 0
                self.log.note("sample", node=name, pid=pid, memory=pages * os.sysconf("SC_PAGESIZE"),
                              descriptors=len(os.listdir(f"/proc/{pid}/fd")), disk=disk,
                              cpu=ticks / os.sysconf("SC_CLK_TCK"), cached=cached.get(name))
            except OSError:
                pass

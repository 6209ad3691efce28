"""What each node and mount on this machine holds, for the rule `levels`."""

import contextlib
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from record import Event
from system import shell

SAMPLE_SECONDS = 10
CACHES = ["store_cache_bytes", "store_write_buffer_bytes", "replica_key_cache_bytes", "replica_log_bytes",
          "file_cache_bytes", "shared_index_bytes"]


def processes(pattern: str) -> Iterator[tuple[int, list[str]]]:
    """A mount's `last-answers` child is left out. It has the mount's command line."""
    found = subprocess.run(["pgrep", "--list-full", "--full", pattern], capture_output=True, text=True)
    for pid, *words in map(str.split, found.stdout.splitlines()):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(f"/proc/{pid}/comm").read_text() != "last-answers\n":
                yield int(pid), words


def is_bound(pid: int, address: str) -> bool:
    """Whether the process has a UDP socket at that address."""
    return f"pid={pid}," in shell("ss", "--udp", "--all", "--numeric", "--processes", "src", address)


def mounts() -> dict[str, int]:
    """The process of each mount that lasts as long as its client, by that client's name."""
    return {Path(words[-1]).name: pid for pid, words in processes("^wick .* mount ")
            if not Path(words[-1]).name.startswith(("leavers", "desk"))}


def samples(nodes: dict[str, int], disks: dict[str, Path]) -> Iterator[Event]:
    """A process that is being restarted is left out."""
    asked = subprocess.run(["wick", "status", "--memory", "--json"], capture_output=True, text=True)
    figures = json.loads(asked.stdout) if asked.returncode == 0 else {}
    cached = {name: sum(held.get(cache, 0) for cache in CACHES) for name, held in figures.items() if held}
    for name, pid in [*nodes.items(), *(("mount", pid) for pid in mounts().values())]:
        try:
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            pages, ticks = int(stat[21]), int(stat[11]) + int(stat[12])
            yield {"node": name, "pid": pid, "memory": pages * os.sysconf("SC_PAGESIZE"),
                   "descriptors": len(os.listdir(f"/proc/{pid}/fd")), "cached": cached.get(name),
                   "disk": shutil.disk_usage(disks[name]).used if name in disks else 0,
                   "cpu": ticks / os.sysconf("SC_CLK_TCK")}
        except OSError:
            pass

"""What no client sees: whether the load met the shortcuts, and the servers agreed and got their cores."""

import contextlib
import json
import time
from pathlib import Path

from ground import Ground
from judge_storage import SHORTCUTS
from record import now

COUNTING_SECONDS = 30


def seconds_in_line(pid: int) -> float:
    """How long the process's main thread has been ready to run, and had no core."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9


def note_shortcuts(ground: Ground) -> None:
    with contextlib.suppress(RuntimeError):
        nodes = json.loads(ground.wick("status", "--counters", "--json")).values()
        ground.log.note("shortcuts", counts={name: sum(node.get(name, 0) for node in nodes if node)
                                             for name in SHORTCUTS})


def note_differences(ground: Ground) -> None:
    """A group goes on without a member whose state differs, so no client would notice."""
    for log in ground.dir.glob("nodes/s*/log"):
        for line in log.read_text(errors="replace").splitlines():
            if "differs from that of" in line:
                ground.log.note("differed", node=log.parent.name, said=line)


def keep_the_state(ground: Ground) -> None:
    """The disks end with the run, so one that is stuck saves what the nodes say of themselves."""
    for name, words in (("status", []), ("counters", ["--counters"])):
        with contextlib.suppress(RuntimeError):
            (ground.folder / f"{name}.json").write_text(ground.wick("status", "--json", *words))


def keep_noting(ground: Ground) -> None:
    before: dict[int, float] = {}
    while True:
        for _ in range(COUNTING_SECONDS):
            start = now()
            for pid in [node["pid"] for node in ground.nodes.values() if node["role"] == "server"]:
                with contextlib.suppress(OSError):
                    before[pid] = seconds_in_line(pid)
            time.sleep(1)
            waits = [0.0]
            while before:
                with contextlib.suppress(OSError):
                    pid, waited = before.popitem()
                    waits.append(seconds_in_line(pid) - waited)
            ground.log.note("starved", start=start, share=max(waits) / (now() - start))
        note_shortcuts(ground)

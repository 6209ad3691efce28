"""Upgrades a loaded cluster while it works: `rolling.py FOLDER CHECKOUT`.

CHECKOUT is the last release, built. Its own check makes the load, with its own clients and mounts, and judges
it by its own rules. The nodes go over to the `wick` on PATH one at a time, as the changelog says.
"""

import contextlib
import os
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

REST_SECONDS = 8  # Of load between two steps.
FAULTS_WHILE_MIXED = ["crash", "partition", "pause", "loss", "power_cut_to_all_servers"]


def main(folder: Path, release: Path) -> int:
    program = Path(os.environ.setdefault("NEW_WICK", shutil.which("wick") or "wick"))
    os.environ.update(PATH=f"{release}/build:{os.environ['PATH']}", PYTHONPATH=f"{release}/build/python",
                      WICK_DIR=str(folder / "cluster"))
    # These are the last release's modules, and not those beside this file.
    sys.path[:1] = [f"{release}/tests/promises", f"{release}/build/python"]
    import check
    import judge
    from crew import KINDS, LONG_KINDS
    from faults import FAULTS, Fault
    from faults_recovery import upgrade
    from ground import Ground
    from system import enter_namespaces

    @contextlib.contextmanager
    def upgrade_some_servers(ground: Ground) -> Iterator[object]:
        """The judge knows this name, and lets it fail no call."""
        upgrade(ground, names := sorted({*ground.servers} - ground.upgraded)[:1])
        time.sleep(REST_SECONDS)
        yield names

    @contextlib.contextmanager
    def upgrade_a_processor(ground: Ground) -> Iterator[object]:
        name = min({*ground.processors} - ground.upgraded)
        ground.kill([name], signal.SIGTERM)
        ground.upgraded.add(name)
        ground.start([name])
        time.sleep(REST_SECONDS)
        yield name

    enter_namespaces()
    ground = Ground(folder, servers=3, processors=3, workstations=4, crews=1)
    ground.next_release = program
    mixed = [FAULTS[name] for name in FAULTS_WHILE_MIXED]
    steps: list[Fault] = [upgrade_some_servers, upgrade_some_servers, *mixed, upgrade_some_servers, *mixed,
                          upgrade_a_processor, upgrade_a_processor, *mixed]
    ground.crew.prepare_cluster()
    ground.crew.start(1, KINDS + LONG_KINDS)
    time.sleep(REST_SECONDS)
    check.break_things(ground, iter(steps), 4, lambda: False)
    ground.crew.stop()
    ground.crew.inspect_cluster()
    print("The cluster ends at protocol", ground.status()["protocol"])
    ground.wick("down")
    return judge.main([folder])


if __name__ == "__main__":
    sys.exit(main(*(Path(word).resolve() for word in sys.argv[1:])))

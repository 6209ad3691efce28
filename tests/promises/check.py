"""Checks Wick's promises from the outside: it loads a cluster, breaks it, and judges what the clients saw.

It needs root, `wick` on PATH and the Python package on PYTHONPATH, and runs in namespaces of its own.
The record and the nodes' logs stay in FOLDER, and `judge.py FOLDER` judges them again.
"""

import argparse
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import faults_administration  # noqa: F401 (It adds to FAULTS.)
import judge
from crew import KINDS
from faults import FAULTS, firewall
from ground import Ground
from judge_levels import THIRDS
from peak import STUDIO_PROCESSORS, Peak
from record import now
from samples import SAMPLE_SECONDS
from system import enter_namespaces, wait_until


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in (("servers", 3), ("processors", 3), ("workstations", 4)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=0, help="how long; by default each fault once")
    parser.add_argument("--hold", type=float, default=12, help="the longest that a fault lasts")
    parser.add_argument("--crews", type=int, default=1, help=f"how many sets of {len(KINDS)} clients")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS, help="only these, to chase a bug")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--peak", type=int, default=0, help="seconds of the studio's peak, in each third")
    parser.add_argument("--names", type=int, default=0, help="names to make first, so that stores are large")
    parser.add_argument("--spare", nargs="+", default=[], help="nodes never to kill, so that a leak can show")
    return parser.parse_args()


def keep_sampling(ground: Ground) -> None:
    while True:
        ground.sample()
        time.sleep(SAMPLE_SECONDS)


def has_recovered(ground: Ground) -> bool:
    """A node that has died unasked is recorded, and started again so that the run can go on."""
    whole = ground.whole()
    if fallen := [name for name, node in ground.nodes.items() if not node["up"]]:
        ground.log.note("fell", nodes=fallen)
        ground.start(fallen)
    return whole and not fallen


def break_things(ground: Ground, faults: Iterator[str], hold: float, enough: Callable[[], bool]) -> None:
    while not enough() and (name := next(faults, None)):
        ground.harmed = set()
        with ground.log.call("fault", fault=name, groups=ground.groups) as event:
            with FAULTS[name](ground) as event["on"]:
                time.sleep(hold * random.choice([0.05, 0.2, 0.4, 1]))
            event.update(undone=now(), harmed=sorted(ground.harmed))
            ground.status()
            event["groups"] = event["groups"] + ground.groups  # Servers may have come and gone.
            wait_until(lambda: has_recovered(ground), f"recovery from {name} on {event['on']}")


def run(ground: Ground, options: argparse.Namespace) -> None:
    if options.names:
        ground.wick("bench", "names", "--tree", "/many", "--names", options.names,
                    "--files", options.names // 10, "--work", "lookups", "--duration", "1s")
        ground.log.note("census", said=ground.wick("fsck", "/many"))
    ground.crew.prepare_cluster()
    ground.crew.start(options.crews, options.kinds)
    threading.Thread(target=keep_sampling, args=[ground], daemon=True).start()
    began = now()
    faults = (name for _ in itertools.count() for name in random.sample(options.faults, len(options.faults)))
    if not options.seconds:
        break_things(ground, itertools.islice(faults, len(options.faults)), options.hold, lambda: False)
    for third in range(THIRDS):
        if options.peak:
            peak = Peak(ground.log, options.peak, len(ground.processors) / STUDIO_PROCESSORS,
                        firewall("numgen random mod 100 < 2 drop"))
            break_things(ground, faults, options.hold, peak.over)
            peak.clear()
        deadline = began + options.seconds * (third + 1) / THIRDS
        break_things(ground, faults, options.hold, lambda: now() > deadline)
    ground.log.note("loaded", start=began)
    ground.crew.stop()
    wait_until(lambda: has_recovered(ground), "the last recovery")
    ground.crew.inspect_cluster()
    if options.names:
        ground.log.note("census", said=ground.wick("fsck", "/many"))
    ground.wick("down")


def main() -> int:
    options = parse()
    enter_namespaces()
    folder = options.folder.resolve()
    os.environ["WICK_DIR"] = str(folder / "cluster")
    ground = Ground(folder, options.servers, options.processors, options.workstations, options.crews)
    ground.spared = options.spare
    try:
        run(ground, options)
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        ground.log.note("stuck", said=str(error))
    return judge.main([folder])


if __name__ == "__main__":
    sys.exit(main())

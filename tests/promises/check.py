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

import faults_administration  # noqa: F401 (Each of these adds to FAULTS.)
import faults_duels  # noqa: F401
import faults_fleet  # noqa: F401
import faults_recovery  # noqa: F401
import faults_storage  # noqa: F401
import judge
from crew import KINDS, LONG_KINDS
from endings import going_back, rekey
from evidence import keep_noting, keep_the_state, note_differences
from faults import FAULTS, LONG_FAULTS, Fault, firewall
from ground import Ground
from judge_levels import THIRDS
from peak import STUDIO_PROCESSORS, Peak
from record import now
from samples import SAMPLE_SECONDS
from system import enter_namespaces, wait_until

NEED_A_REST = {"destroy_two_servers", "destroy_two_disks", "recover_from_a_minority"}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in (("servers", 3), ("processors", 3), ("workstations", 4)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=0, help="how long; by default each fault once")
    parser.add_argument("--hold", type=float, default=12, help="the longest that a fault lasts")
    parser.add_argument("--crews", type=int, default=1, help=f"how many sets of {len(KINDS)} clients")
    parser.add_argument("--long", action="store_true", help="more clients and faults, and two endings")
    parser.add_argument("--disks", type=int, default=0, help="further disks in each server")
    parser.add_argument("--seed", type=int, help="repeats the order of the faults, but not their timing")
    parser.add_argument("--kinds", nargs="+", choices=KINDS + LONG_KINDS, help="only these, to chase a bug")
    parser.add_argument("--faults", nargs="+", choices=FAULTS)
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


def break_things(ground: Ground, faults: Iterator[Fault], hold: float, enough: Callable[[], bool]) -> None:
    while not enough() and (fault := next(faults, None)):
        ground.harmed, ground.cut, ground.joined_groups, name = set(), set(), [], fault.__name__
        with ground.log.call("fault", fault=name, groups=ground.groups, servers=ground.servers[:]) as event:
            with fault(ground) as event["on"]:
                time.sleep(hold * random.choice([0.05, 0.2, 0.4, 1]))
            event.update(undone=now(), harmed=sorted(ground.harmed), cut=sorted(ground.cut))
            ground.status()
            # Servers may have come and gone.
            event["groups"] = event["groups"] + ground.joined_groups + ground.groups
            wait_until(lambda: has_recovered(ground), f"recovery from {name} on {event['on']}")


def in_turn(names: list[str], order: random.Random, peaks: list[Peak]) -> Iterator[Fault]:
    """Each fault once, and then again. A peak cannot rest, so those that need a rest wait for its end."""
    waiting: list[str] = []
    while True:
        if due := [name for name in waiting if name not in NEED_A_REST or all(peak.over() for peak in peaks)]:
            waiting.remove(due[0])
            yield FAULTS[due[0]]
        else:
            waiting += [name for name in order.sample(names, len(names)) if name not in waiting]


def run(ground: Ground, options: argparse.Namespace) -> None:
    if options.names:
        ground.wick("bench", "names", "--tree", "/many", "--names", options.names,
                    "--files", options.names // 10, "--work", "lookups", "--duration", "1s")
        ground.log.note("census", said=ground.wick("fsck", "/many"))
    ground.crew.prepare_cluster()
    ground.crew.start(options.crews, options.kinds or KINDS + LONG_KINDS * options.long)
    threading.Thread(target=keep_sampling, args=[ground], daemon=True).start()
    if options.long:
        threading.Thread(target=keep_noting, args=[ground], daemon=True).start()
    began = now()
    names = options.faults or [name for name in FAULTS
                               if name not in LONG_FAULTS or (options.long and LONG_FAULTS[name](ground))]
    peaks: list[Peak] = []
    faults = in_turn(names, random.Random(options.seed), peaks)
    if not options.seconds:
        break_things(ground, itertools.islice(faults, len(names)), options.hold, lambda: False)
    for third in range(THIRDS):
        if options.peak:
            peak = Peak(ground.log, options.peak, len(ground.processors) / STUDIO_PROCESSORS,
                        firewall("numgen random mod 100 < 2 drop"))
            peaks.append(peak)
            break_things(ground, faults, options.hold, peak.over)
            peak.clear()
        deadline = began + options.seconds * (third + 1) / THIRDS
        break_things(ground, faults, options.hold, lambda: now() > deadline)
    ground.log.note("loaded", start=began)
    ground.crew.stop()
    wait_until(lambda: has_recovered(ground), "the last recovery")
    if options.long:
        break_things(ground, iter([rekey]), options.hold, lambda: False)
    ground.crew.inspect_cluster()
    if options.names:
        ground.log.note("census", said=ground.wick("fsck", "/many"))
    if options.long:
        break_things(ground, iter([going_back]), options.hold, lambda: False)
        note_differences(ground)
    ground.wick("down")


def main() -> int:
    options = parse()
    enter_namespaces()
    folder = options.folder.resolve()
    os.environ["WICK_DIR"] = str(folder / "cluster")
    ground = Ground(folder, options.servers, options.processors, options.workstations, options.crews,
                    options.disks)
    ground.spared = options.spare
    try:
        run(ground, options)
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        ground.log.note("stuck", said=str(error))
        keep_the_state(ground)
    return judge.main([folder])


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Times an artist's everyday work on a workstation's mount, beside a local disk. Run it as root.

Every result is checked. Changes are counted too, since a busy host cannot alter those.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run, stop_for_good  # noqa: E402

FOLDERS, FILES_IN_FOLDER = 20, 20
FILES = FOLDERS * FILES_IN_FOLDER
SCENE_MB, FRAMES, FRAME_MB = 200, 48, 12
PYTHON = sys.executable
GIT = "git -c user.name=bench -c user.email=bench@localhost -c gc.auto=0 -c init.defaultBranch=main"


class Case(NamedTuple):
    """Its scripts run in the round's folder, with the inputs at $1. Each case needs those before it."""

    name: str
    script: str
    check: str
    megabytes: int = 0  # Otherwise it is timed for each file, or each edit.
    before: str = "true"  # Run by the other workstation.


WORK = {
    "files": [
        Case("tar x", "mkdir tar && tar -C tar -xf $1/tree.tar", "diff -r tar $1/tree"),
        Case("cp -r", "cp -r $1/tree copy", "diff -r copy $1/tree"),
        Case("rm -r", "rm -r tar", "test ! -e tar"),
    ],
    "git": [
        Case("git clone", f"{GIT} clone -q file://$1/repo git", "diff -r -x .git git $1/repo"),
        Case("git checkout", f"{GIT} -C git checkout -q HEAD~", "diff -r -x .git git $1/tree"),
        Case("git status", f'test -z "$({GIT} -C git status --porcelain)"', "true"),
    ],
    "copiers": [
        Case("rsync", "rsync -a $1/tree/ rsync", "diff -r rsync $1/tree"),
        Case("unzip", "unzip -q $1/tree.zip -d zip", "diff -r zip $1/tree"),
        Case("copytree", f"{PYTHON} -c 'import shutil, sys; shutil.copytree(*sys.argv[1:])' $1/tree py",
             "diff -r py $1/tree"),
        Case("sed -i", "sed -i '' py/*/*/*", "diff -r py $1/tree"),
        Case("git commit", f"cd zip; {GIT} init -q; {GIT} add .; {GIT} commit -qm all", f"{GIT} -C zip fsck"),
    ],
    "edits": [
        Case("append", f"for n in {{1..{FILES}}}; do echo $n >> log; done", f"seq {FILES} | cmp log"),
        Case("vim", f"yes $'$put =0\\nw' | head -{2 * FILES} | vim -u NONE -i NONE -Nes text",
             f"test $(grep -c 0 text) = {FILES}"),
        *(Case(f"sqlite {mode}", f"(echo 'pragma journal_mode={mode}; create table t(n);'; "
                                 f"seq -f 'insert into t values(%g);' {FILES}) | sqlite3 {mode}",
               f"test $(sqlite3 {mode} 'select count(*) from t') = {FILES}") for mode in ("delete", "wal")),
    ],
    "save": [Case("save", "dd if=$1/scene of=scene bs=1M status=none", "cmp scene $1/scene", SCENE_MB)],
    "play": [Case("play", "cat frames/* > /dev/null", "diff -r $2/frames $1/frames", FRAMES * FRAME_MB,
                  before="cp -r $1/frames . && sleep 3")],
}


def shell(script: str, folder: Path, *arguments: Path) -> None:
    run("env", "-C", folder, "bash", "-ec", script, "bash", *arguments)


def write_tree(folder: Path, seed: int) -> None:
    """Sizes are spread as a source tree's are: half are under 4 kB, and one in twenty is over 40 kB."""
    chance = random.Random(seed)
    for number in range(FILES):
        part = number // FILES_IN_FOLDER
        path = folder / f"part{part // 5}/folder{part}/file{number}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(chance.randbytes(int(4000 * chance.lognormvariate(0, 1.4))))


def make_inputs(inputs: Path, work: list[str]) -> None:
    write_tree(inputs / "tree", 0)
    shell("tar -C tree -cf tree.tar . && cd tree && zip -qr ../tree.zip .", inputs)
    for seed in (0, 1):
        write_tree(inputs / "repo", seed)
        shell(f"{GIT} init -q; {GIT} add .; {GIT} commit -qm {seed}", inputs / "repo")
    if "save" in work:
        (inputs / "scene").write_bytes(os.urandom(SCENE_MB * 10**6))
    (inputs / "frames").mkdir()
    for number in range(FRAMES if "play" in work else 0):
        (inputs / f"frames/shot.{number:04}.exr").write_bytes(os.urandom(FRAME_MB * 10**6))


@contextlib.contextmanager
def two_desks(scratch: Path, options: argparse.Namespace) -> Iterator[tuple[Path, Path]]:
    os.environ["WICK_DIR"] = str(scratch / "cluster")
    with contextlib.ExitStack() as undo:
        run(WICK, "up", "--servers", options.servers, "--processors", 0, "--workstations", 2)
        undo.callback(stop_for_good)
        for node in ("w0", "w1"):
            (scratch / node).mkdir()
            run("env", f"WICK_NODE={node}", WICK, "mount", scratch / node)
            undo.callback(run, WICK, "unmount", "--lazy", scratch / node)
        run(WICK, "fault", "net", "--loss", options.loss, "--delay", options.delay)
        yield scratch / "w0", scratch / "w1"


def counters() -> Counter[str]:
    total: Counter[str] = Counter()
    for node, counts in json.loads(run(WICK, "status", "--json", "--counters")).items():
        if node.startswith("s"):
            total.update({name: count for name, count in counts.items() if name.endswith("_total")})
    return total


def measure(case: Case, here: Path, there: Path, inputs: Path) -> tuple[float, Counter[str]]:
    shell(case.before, there, inputs)
    before, start = counters(), time.perf_counter()
    shell(case.script, here, inputs)
    seconds, counted = time.perf_counter() - start, counters() - before
    shell(case.check, there, inputs, here)
    return (case.megabytes / seconds if case.megabytes else 1000 * seconds / FILES), counted


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work", nargs="+", choices=list(WORK), default=list(WORK))
    parser.add_argument("--loss", default="2", help="percent of packets, each way")
    parser.add_argument("--delay", default="500us", help="each way")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--counters", action="store_true", help="also print what the servers have counted")
    options = parser.parse_args()
    cases = [case for work in options.work for case in WORK[work]]
    figures: dict[tuple[str, str], list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="wick-desk-") as name, two_desks(Path(name), options) as desks:
        scratch = Path(name)
        make_inputs(scratch / "inputs", options.work)
        for number in range(options.rounds):
            for system, roots in (("local", (scratch, scratch)), ("wick", desks)):
                here, there = (root / f"show/artist/round{number}" for root in roots)
                here.mkdir(parents=True)
                for case in cases:
                    figure, counted = measure(case, here, there, scratch / "inputs")
                    figures[case.name, system].append(figure)
                    figures[case.name, f"{system} changes"].append(counted["directory_changes_total"] / FILES)
                    if options.counters and system == "wick":
                        print(case.name, dict(sorted(counted.items())))
                run("rm", "-rf", here)
    for case in cases:
        local, wick = (figures[case.name, system] for system in ("local", "wick"))
        changes = statistics.median(figures[case.name, "wick changes"])
        unit = "MB/s" if case.megabytes else f"ms and {changes:.2f} changes a file"
        print(f"{case.name:15}local {statistics.median(local):8.2f}   Wick {statistics.median(wick):8.2f}",
              f"({min(wick):.2f} to {max(wick):.2f}) {unit}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times warm programs that only look and read on a workstation's mount, beside a local disk. Run it as root.

A program sleeps once for each request to the mount, and a busy host hardly alters that count.
"""

import argparse
import os
import resource
import statistics
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from run import GIT, shell, two_desks

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run  # noqa: E402

MODULES = ("argparse, asyncio, concurrent.futures.process, decimal, email.mime.multipart, http.server, json, "
           "logging.handlers, multiprocessing.pool, pydoc, sqlite3, unittest.mock, xml.dom.minidom, zipfile")
IMPORT = f"{sys.executable} -BS -c 'import {MODULES}; print(json.__file__.split(\"/\")[-4:])'"
CASES = {
    "ls -l": "ls -lR --time-style=+ source/lib | grep -c py",
    "git status": f"{GIT} --no-optional-locks -C source status --porcelain",
    "preprocess": "cd source/lib; echo '#include <Python.h>' | gcc -E -P -I. -isystem ../include - | cksum",
    "imports": f"PYTHONPATH=$PWD/source/lib {IMPORT}",
    "sealed imports": f"PYTHONPATH=$PWD/sealed/lib {IMPORT}",
}


class Run(NamedTuple):
    ms: float
    sleeps: int
    said: bytes


def timed(script: str, folder: Path, env: dict[str, str]) -> Run:
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw, time.perf_counter()
    said = subprocess.run(["bash", "-ec", script], cwd=folder, check=True, stdout=subprocess.PIPE,
                          env={**os.environ, **env, "PWD": str(folder)}).stdout
    took = 1000 * (time.perf_counter() - began)
    return Run(took, resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw - before, said)


def fill(local: Path, mounted: Path) -> None:
    """Both get Python's own library, as a repository and as a tree that is sealed on the mount."""
    (local / "source/lib").mkdir(parents=True)
    shell("tar -C $1 -c --exclude=site-packages --exclude=test --exclude='*.opt-?.pyc' "
          "--exclude='config-*' . | tar -C source/lib -x; cp -a source sealed",
          local, Path(sysconfig.get_path("stdlib")))
    run("cp", "-r", sysconfig.get_path("include"), local / "source/include")
    run(WICK, "mkdir", "-p", "/show/artist")
    run(WICK, "put", "-r", local / "source", "/show/artist/source")
    run(WICK, "seal", "/show/artist/source", "/show/artist/sealed")
    shell(f"{GIT} init -q; {GIT} add -f .; {GIT} commit -qm all; {GIT} gc -q", local / "source")
    run(WICK, "put", "-r", local / "source/.git", "/show/artist/source/.git")
    shell(f"{GIT} status > /dev/null", mounted / "source")


def report(case: str, rounds: list[tuple[Run, Run]]) -> None:
    """Each round is a local run and one on the mount. The first only warms them."""
    if len({each.said for pair in rounds for each in pair}) != 1:
        sys.exit(f"{case}: the mount's answer differs from the local one")
    here, there = (statistics.median(each.ms for each in side) for side in zip(*rounds[1:]))
    sleeps = statistics.median(mounted.sleeps - local.sleeps for local, mounted in rounds[1:])
    print(f"{case:23}local {here:6.1f} ms   Wick {there:6.1f} ms, {there / here:5.2f} times, "
          f"{sleeps:.0f} more sleeps")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=7)
    parser.set_defaults(servers=3, loss=2, delay="500us")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="wick-looks-") as name, two_desks(Path(name), options) as desks:
        local, mounted = Path(name) / "show/artist", desks[0] / "show/artist"
        fill(local, mounted)
        index = {"LD_PRELOAD": str(WICK.resolve().with_name("wick-desk.so")), "WICK_INDEX": str(desks[0])}
        ways: dict[str, dict[str, str]] = {"": {}}
        if Path(index["LD_PRELOAD"]).exists():
            ways[", index"] = index
        for suffix, env in ways.items():
            for case, script in CASES.items():
                report(case + suffix, [(timed(script, local, {}), timed(script, mounted, env))
                                       for _ in range(options.rounds + 1)])


if __name__ == "__main__":
    main()

"""Times backups and restores: `backups.py FOLDER FILES GIGABYTES`.

It makes two clusters and the backup in FOLDER, with `wick` on PATH and the Python package on PYTHONPATH.
"""

import hashlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE
from typing import Any

import wick

FOLDER, FILES, GIGABYTES = Path(sys.argv[1]).resolve(), int(sys.argv[2]), int(sys.argv[3])
LARGE = 250_000_000
VAULT = FOLDER / "vault"
chance = random.Random(1)
digests: dict[str, bytes] = {}


def run(what: str, cluster: str, *words: str | Path) -> Any:
    began = time.monotonic()
    peak = 0
    with subprocess.Popen(["wick", "--json", "--dir", FOLDER / cluster, *words], stdout=PIPE) as child:
        # The child's `ru_maxrss` would count this process's memory too.
        while child.poll() is None:
            found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text())
            peak = int(found[1]) >> 10 if found else peak
            time.sleep(0.005)
        said = child.communicate()[0]
    assert child.returncode == 0, said
    report = json.loads(said or "{}")
    written = f", {report['written'] / report['bytes']:.2%} written" if "written" in report else ""
    if what:
        print(f"{what}: {time.monotonic() - began:.2f} s, {peak} MiB{written}", flush=True)
    return report


def save(w: wick.Connection, folder: str, sizes: dict[str, int]) -> None:
    files = {name: os.urandom(size) for name, size in sizes.items()}
    w.mkdir(folder, parents=True)
    w.change(folder, files)
    digests.update({f"{folder}/{name}": hashlib.sha256(data).digest() for name, data in files.items()})


def uneven_folders() -> dict[str, dict[str, int]]:
    """Most have a few small files, and some have hundreds."""
    folders, left = {}, FILES
    while left:
        count = min(left, 1000, int(10 * chance.paretovariate(1)))
        left -= count
        folders[f"/shows/{left % 7}/{left % 53}/{left}"] = {
            f"file.{number}.exr": int(chance.lognormvariate(7, 1)) % 30_000 for number in range(count)}
    return folders


def measure() -> None:
    folders = uneven_folders()
    with wick.connect(dir=str(FOLDER / "old"), timeout=600) as w, ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda folder: save(w, folder, folders[folder]), folders))
        w.mkdir("/large")
        for number in range(GIGABYTES * 10**9 // LARGE):
            w.save(f"/large/{number}", os.urandom(LARGE))
        print(f"{FILES} small files in {len(folders)} folders, and {GIGABYTES} GB of large ones")
        time.sleep(5)
        run("first backup", "old", "backup", "create", VAULT)
        run("nothing changed", "old", "backup", "create", VAULT)
        for path in chance.sample(sorted(digests), FILES // 100):
            folder, name = path.rsplit("/", 1)
            save(w, folder, {name: folders[folder][name]})
        for entry in w.list("/large"):
            data, at = bytearray(w.read(entry.capability)), chance.randrange(LARGE // 2)
            data[at:at + LARGE // 100] = os.urandom(LARGE // 100)
            w.save(f"/large/{entry.name}", bytes(data))
            digests[f"/large/{entry.name}"] = hashlib.sha256(data).digest()
    run("1% changed", "old", "backup", "create", VAULT)
    run("", "old", "down")
    shutil.rmtree(FOLDER / "old")
    run("verify", "new", "backup", "verify", VAULT)
    run("", "new", "up", "--processors", "0")
    run("restore", "new", "backup", "restore", VAULT)
    with wick.connect(dir=str(FOLDER / "new"), timeout=600) as w, ThreadPoolExecutor(8) as pool:
        assert all(pool.map(lambda path: hashlib.sha256(w.read(path)).digest() == digests[path], digests))


run("", "old", "up", "--processors", "0")
try:
    measure()
finally:
    for name in ("old", "new"):
        if (FOLDER / name).exists():
            run("", name, "down")
    shutil.rmtree(FOLDER)

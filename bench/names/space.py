"""Times the return of forgotten space, and `fsck` after a large removal: `space.py FILES`.

It uses the cluster in $WICK_DIR, `wick` on PATH, and the Python package on PYTHONPATH. It ends with a
recovery, so give it a cluster of its own.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import wick

FILES_IN_A_FOLDER = 1000
FOLDERS = [f"/kept/{number}" for number in range(int(sys.argv[1]) // FILES_IN_A_FOLDER)]
LARGE = 300 << 20
PATIENCE = 300
w = wick.connect(timeout=600)


def run(*words: str) -> str:
    return subprocess.run(["wick", *words], check=True, text=True, input="", stdout=subprocess.PIPE).stdout


def total(counter: str) -> int:
    return sum(node.get(counter, 0) for node in json.loads(run("status", "--counters", "--json")).values())


def stored() -> int:
    return sum(each.stat().st_size for each in Path(os.environ["WICK_DIR"]).glob("nodes/*/data/volumes/*"))


def time_until(holds: Callable[[], bool]) -> str:
    began = time.monotonic()
    while not holds():
        if time.monotonic() > began + PATIENCE:
            return f"over {PATIENCE} s"
        time.sleep(1)
    return f"{time.monotonic() - began:.0f} s"


def fill(folder: str) -> None:
    w.mkdir(folder, parents=True)
    w.change(folder, {str(number): os.urandom(32) for number in range(FILES_IN_A_FOLDER)})


def forget(path: str) -> None:
    w.unlink(path)
    w.forget(path)


def time_fsck() -> str:
    began = time.monotonic()
    run("fsck")
    return f"{time.monotonic() - began:.1f} s"


with ThreadPoolExecutor(32) as pool:
    w.mkdir("/library/assets", parents=True)
    list(pool.map(lambda number: w.mkdir(f"/library/assets/{number}"), range(6000)))
    w.seal("/library", "/published")
    before = time_fsck()
    w.remove_tree("/published")
    print(f"fsck: {before} with a sealed tree of 6,000 folders, {time_fsck()} after its removal", flush=True)

with ThreadPoolExecutor(4) as pool:
    list(pool.map(fill, FOLDERS))
w.save("/large", os.urandom(LARGE))
time.sleep(10)
full = stored()
forget("/large")
print(f"a forgotten file's space is back after {time_until(lambda: stored() < full - 2 * LARGE)}", flush=True)

servers = {name for group in json.loads(run("status", "--json"))["groups"] for name in group["members"]}
run("recover", *servers, "--yes")
for turn in range(50):
    if turn == 40:
        searches, freed = total("files_searches_total"), total("files_reclaimed_total")
    for each in FOLDERS[:12]:
        forget(f"{each}/{turn}")
    time.sleep(2)
print(f"after a recovery: {total('files_searches_total') - searches} searches of every name, "
      f"to free {total('files_reclaimed_total') - freed} files")

"""How well one show is spread over the leaders, and what that costs: `show.py [TREE]`.

It uses the cluster in $WICK_DIR, which needs a processor, `wick` on PATH, and the Python package on
PYTHONPATH. TREE is the local folder that is unpacked and checked out.
"""

import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import wick

TREE = sys.argv[1] if sys.argv[1:] else "/usr/lib/python3.11"
NAME = uuid.uuid4().hex[:8]
SHOTS = [f"/shows/{NAME}/shots/sq{sequence}/sh{shot}" for sequence in range(8) for shot in range(25)]
DEPARTMENTS = ["layout", "anim", "cloth", "fx", "light", "comp"]
w = wick.connect()


def run(*words: str) -> str:
    return subprocess.run(words, check=True, text=True, input="", stdout=subprocess.PIPE).stdout


def timed(what: str, act: Callable[[str], object], places: Iterable[str]) -> None:
    times = []
    for place in places:
        began = time.monotonic()
        act(place)
        times.append(time.monotonic() - began)
    print(f"{what}: mean {1000 * statistics.mean(times):.1f} ms", flush=True)


def calls_by_server() -> list[int]:
    nodes = json.loads(run("wick", "status", "--counters", "--json")).values()
    return [each.get("directory_lookups_total", 0) + each.get("directory_changes_total", 0) for each in nodes]


def set_up(shot: str) -> None:
    for department in DEPARTMENTS:
        w.mkdir(f"{shot}/{department}/work", parents=True)
        w.mkdir(f"{shot}/{department}/publish")


def publish(shot: str) -> None:
    department, take = f"{shot}/{random.choice(DEPARTMENTS)}", uuid.uuid4().hex
    w.save(f"{department}/work/{take}", take.encode())
    w.rename(f"{department}/work/{take}", f"{department}/publish/{take}")
    assert w.read(f"{department}/publish/{take}") == take.encode()


def look_on_a_new_connection(shot: str) -> None:
    with wick.connect() as fresh:
        fresh.lookup(f"{shot}/comp/work/scene")


def render(shot: str) -> None:
    take = uuid.uuid4().hex
    run("wick", "run", "--cwd", f"{shot}/comp", "--", "sh", "-c",
        f"mkdir work/{take} && cat work/scene > work/{take}/frame && mv work/{take} publish")


timed("making a shot's 19 folders", set_up, SHOTS)
before = calls_by_server()
busiest_first = random.sample(SHOTS, len(SHOTS))
with ThreadPoolExecutor(16) as pool:
    list(pool.map(publish, random.choices(busiest_first, [rank ** -0.8 for rank in range(1, 201)], k=4000)))
    list(pool.map(lambda shot: w.save(f"{shot}/comp/work/scene", b"scene"), SHOTS))
calls = [now - then for now, then in zip(calls_by_server(), before)]
print(f"the busiest server's share of the calls: {max(calls) / sum(calls):.0%}")

timed("a lookup on a new connection", look_on_a_new_connection, SHOTS[::4])
with wick.connect() as reader:
    timed("a first lookup in a shot", lambda shot: reader.lookup(f"{shot}/comp/work/scene"), SHOTS)
timed("a rename within a department",
      lambda shot: w.rename(f"{shot}/comp/work/scene", f"{shot}/comp/publish/scene"), SHOTS[1::2])
timed("a rename between departments",
      lambda shot: w.rename(f"{shot}/comp/publish/scene", f"{shot}/light/work/scene"), SHOTS[1::2])
render(SHOTS[40])
timed("a warm job that publishes a folder", render, [SHOTS[40]] * 40)

with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as mount:
    git = ("git", "--git-dir", f"{scratch}/git", "--work-tree")
    run("tar", "-cf", f"{scratch}/tar", "-C", TREE, ".")
    run(*git, TREE, "init", "--quiet")
    run(*git, TREE, "add", "--all")
    for folder in ("tar", "git"):
        w.mkdir(f"/users/{NAME}/{folder}", parents=True)
    run("wick", "mount", mount)
    try:
        home = [f"{mount}/users/{NAME}"]
        timed("tar x", lambda at: run("tar", "-xof", f"{scratch}/tar", "-C", f"{at}/tar"), home)
        timed("git checkout", lambda at: run(*git, f"{at}/git", "checkout-index", "--all"), home)
    finally:
        run("fusermount3", "-u", mount)

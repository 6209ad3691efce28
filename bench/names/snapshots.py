"""Times snapshots, rollbacks and restores of a large tree: `snapshots.py FILES`.

It uses the cluster in $WICK_DIR, `wick` on PATH, and the Python package on PYTHONPATH.
"""

import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import wick

FILES_IN_A_FOLDER = 1000
TOP = f"/snapshots-{uuid.uuid4().hex[:8]}"
FOLDERS = [f"{TOP}/{number}" for number in range(int(sys.argv[1]) // FILES_IN_A_FOLDER)]
w = wick.connect(timeout=600)


def timed(what: str, act: Callable[[], object]) -> None:
    began = time.monotonic()
    act()
    print(f"{what}: {time.monotonic() - began:.3f} s", flush=True)


def save_all(folders: list[str], data: bytes) -> None:
    def save(folder: str) -> None:
        w.mkdir(folder, parents=True)
        w.change(folder, {str(number): data for number in range(FILES_IN_A_FOLDER)})

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(save, folders))


def take_while_saving() -> None:
    is_over = threading.Event()

    def keep_saving() -> None:
        while not is_over.is_set():
            w.save(f"{FOLDERS[0]}/0", b"frame")

    (saving := threading.Thread(target=keep_saving)).start()
    for number in range(5):
        time.sleep(1)
        timed("create, during saves", lambda: w.create_snapshot(TOP, str(number)))
    is_over.set()
    saving.join()


def count(top: str) -> int:
    return sum(len(list(w.list(folder.replace(TOP, top)))) for folder in FOLDERS)


timed("save all", lambda: save_all(FOLDERS, b"first"))
timed("save all again, with no snapshot", lambda: save_all(FOLDERS, b"old"))
take_while_saving()
then = time.time()
timed("list all changes", lambda: sum(1 for _ in w.changes(TOP)))
following = w.changes(TOP, follow=True)
for _ in range(3):
    time.sleep(1)
    timed("follow one more", lambda: (w.save(f"{FOLDERS[0]}/0", b"old"), next(following)))
timed("list all, live", lambda: count(TOP))
timed("list all, in a snapshot", lambda: count(f"{TOP}/.snapshots/4"))
timed("roll back, with nothing to do", lambda: w.roll_back(TOP, "4"))
timed("save all again, after a snapshot", lambda: save_all(FOLDERS, b"new"))
timed("list all, in that snapshot", lambda: count(f"{TOP}/.snapshots/4"))
timed("roll all back", lambda: w.roll_back(TOP, "4"))
assert w.read(f"{FOLDERS[-1]}/1") == b"old"
save_all(FOLDERS[:len(FOLDERS) // 10], b"newer")
timed("restore a tenth to a time", lambda: w.restore_at(TOP, then))
assert w.read(f"{FOLDERS[0]}/1") == b"old"
timed("seal", lambda: w.seal(TOP, f"{TOP}.sealed"))
timed("export", lambda: subprocess.run(["wick", "export", TOP], check=True, stdout=subprocess.DEVNULL))
for snapshot in w.snapshots(TOP):
    timed("remove", lambda: w.remove_snapshot(TOP, snapshot.name))

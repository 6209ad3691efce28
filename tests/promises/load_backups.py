"""Once the clients have stopped, backs up all that they have left, and restores their busiest trees."""

import re
import shutil
import subprocess
from pathlib import Path

from record import Recorder, digest

TREES = ["a", "b", "c", "shared", "tree"]
DEAD = re.compile("revoked|the directory does not exist any more")


def inspect(log: Recorder, folder: Path) -> None:
    failures: list[str] = []

    def run(*words: str | Path) -> str:
        done = subprocess.run(["wick", *words], capture_output=True, text=True, errors="replace")
        if done.returncode != 0:
            failures.append(f"{words}: {done.stderr[-500:]}")
        return done.stderr

    def fetch(tree: str, to: Path) -> set[str]:
        """Gives the dead names, which a client whose tidying met a fault may have left."""
        *lines, last = run("get", "-r", tree, to).splitlines() or [""]
        if "passed over" not in last or not lines or not all(map(DEAD.search, lines)):
            return set()
        failures.pop()
        return {line.removeprefix(f"wick: {to}").partition(": ")[0] for line in lines}

    def summary(top: Path) -> str:
        paths = [(path, path.lstat()) for path in sorted(top.rglob("*"))]
        seen = [(path.relative_to(top), status.st_mode, not path.is_symlink() and status.st_mtime_ns,
                 path.is_file() and digest(path.read_bytes())) for path, status in paths]
        return f"{len(seen)} names, {digest(repr(seen).encode())}" if seen else ""

    remarks = run("backup", "create", folder / "vault")
    run("backup", "verify", folder / "vault")
    for side in ("live", "restored"):
        (folder / side).mkdir(parents=True)
    for tree in TREES:
        run("backup", "restore", folder / "vault", "--only", f"/{tree}", "--to", f"/restored/{tree}")
        live = fetch(f"/{tree}", folder / "live" / tree)
        restored = fetch(f"/restored/{tree}", folder / "restored" / tree)
        # A revoked name comes back revoked. One of what has been destroyed is left out, and the backup names
        # it, though not by the paths that lead there through links.
        named = {name for name in live - restored if f"/{Path(name).name} is left out" in remarks}
        if differing := (live - named) ^ restored:
            failures.append(f"only one side of /{tree} has the dead names {sorted(differing)}")
    log.note("backup", failures=failures, **{side: summary(folder / side) for side in ("live", "restored")})
    shutil.rmtree(folder)

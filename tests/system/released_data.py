"""Writes released/VERSION.tar.xz: a small cluster's folder with some of everything that servers store.

Run it once for each release, with that release's build: `WICK_BUILD=... python3 released_data.py`.
The folder's secrets belong to no other cluster.
"""

import hashlib
import json
import tarfile
from pathlib import Path
from typing import Any

from cluster import Cluster, eventually

import wick

RELEASED = Path(__file__).resolve().parent / "released"
SIZES = [0, 1, 3000, 40_000, 300_000, 2_500_000]


def content(size: int) -> bytes:
    """No two chunks alike, yet it compresses well."""
    return b"".join(b"%15d\n" % block * 256 for block in range(size // 4096 + 1))[:size]


def describe_tree(w: wick.Connection, path: str = "") -> dict[str, Any]:
    found: dict[str, Any] = {}
    for entry in w.list(path or "/"):
        name = f"{path}/{entry.name}"
        digest = hashlib.sha256(w.read(name)).hexdigest() if entry.kind == "file" else None
        found[name] = [entry.kind, str(entry.capability), entry.version, entry.size, entry.mode,
                       entry.modified_ns, entry.sealed, entry.points_to, digest,
                       [past.version for past in w.history(name)]]
        if entry.kind == "directory":
            found.update(describe_tree(w, name))
    return found


def fill(cluster: Cluster, w: wick.Connection, top: str) -> dict[str, Any]:
    for number, size in enumerate(SIZES):
        w.mkdir(f"{top}/{number}/deep", parents=True)
        saved = w.save(f"{top}/{number}/deep/file", content(size))
        w.link(f"{top}/link-{number}", saved.capability)
    w.symlink(f"{top}/0/symlink", "deep/file")
    w.save(f"{top}/0/replaced", b"first")
    w.save(f"{top}/0/replaced", b"second")
    w.save(f"{top}/0/removed", b"removed")
    w.unlink(f"{top}/0/removed")
    w.rename(f"{top}/1/deep", f"{top}/2/moved")
    w.seal(f"{top}/3", f"{top}/sealed")
    revoked = w.create(b"bare")
    service = wick.Service(w, cluster.dir / f"{top[1:]}.key").capability(1)
    ended = w.submit(["sh", "-c", "seq $WICK_FRAME 5000; echo err >&2; exit 3"], frames="1-2")
    ended.wait()
    paused = w.submit(["sh", "-c", "echo $A {frame} > out-{frame}"], cwd=top, env={"A": "a"}, frames="1-3",
                      paused=True)
    later = w.submit(["cat", "out-3"], cwd=top, after=paused)
    cluster.run("user", "add", top[1:])
    return {name: str(capability) for name, capability in {
        "bare": w.revoke(revoked), "revoked": revoked, "service": service, "ended": ended.capability,
        "paused": paused.capability, "later": later.capability}.items()}


def fill_the_tables(cluster: Cluster, w: wick.Connection) -> None:
    """After this, what came before is in the stores' tables."""
    w.mkdir("/churn")
    for _ in range(4500):
        w.symlink("/churn/link", "x" * 4000)
        w.unlink("/churn/link")
    cluster.run("forget", "-r", "/churn")
    for _ in range(6):
        w.destroy(w.create(content(3_000_000)))
    eventually(lambda: len({table.parent for table in cluster.dir.glob("nodes/*/data/**/*.sst")}) == 6, 120)


def main() -> None:
    cluster = Cluster().up(processors=1)
    cluster.configure(retention="20000d", job_memory="20000d")
    w = wick.connect(cluster.dir)
    made = {"/tables": fill(cluster, w, "/tables")}
    fill_the_tables(cluster, w)
    made["/log"] = fill(cluster, w, "/log")
    (cluster.dir / "expected.json").write_text(json.dumps({"made": made, "tree": describe_tree(w)}))
    cluster.run("fault", "kill", "s0", "s1", "s2", "p0", "w0")

    def without_traces(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        member.uid = member.gid = member.mtime = 0
        member.uname = member.gname = ""
        return None if member.isfile() and Path(member.name).name in ("log", "reserve") else member

    with tarfile.open(RELEASED / f"{wick.__version__}.tar.xz", "w:xz", preset=9) as archive:
        archive.add(cluster.dir, "cluster", filter=without_traces)
    cluster.close()


if __name__ == "__main__":
    main()

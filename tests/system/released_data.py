"""Writes released/COMMIT-ENDING.tar.xz: a small cluster's folder with some of everything that servers store.

Run it once for each release, with that release's build: `WICK_BUILD=... python3 released_data.py COMMIT`.
It makes three clusters. One is stopped cleanly, and one is killed with work in progress and with changes
that are only in its logs. In the third, one server's store has what the others must replay from their logs.
The folders' secrets belong to no other cluster.
"""

import contextlib
import hashlib
import json
import os
import shutil
import sys
import tarfile
from pathlib import Path
from typing import Any

from cluster import Cluster, eventually
from mounts import Mount, shell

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
        if name == "/reserving":
            continue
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
    each = w.submit(["cat", "out-{frame}"], cwd=top, frames="1-3", after_frames=paused)
    cancelled = w.submit(["echo", "never"], after=ended)
    cancelled.wait()
    for user in (top[1:], f"{top[1:]}-left"):
        login = {"WICK_LOGIN": cluster.text("user", "add", user)}
        cluster.run("put", "-", "/own", input=user.encode(), env=login)
    cluster.run("user", "remove", f"{top[1:]}-left")
    cluster.run("ln", cluster.text("cap", "restrict", f"{top}/4", "r"), f"/users/{top[1:]}/shared")
    return {name: str(capability) for name, capability in {
        "bare": w.revoke(revoked), "revoked": revoked, "service": service, "ended": ended.capability,
        "paused": paused.capability, "later": later.capability, "each": each.capability,
        "cancelled": cancelled.capability}.items()}


def fill_through_mounts(cluster: Cluster, w: wick.Connection) -> None:
    """Hard links, a log, and an output that a failed task has left outdated. 7bee117 had none of these."""
    mount = Mount(cluster, "w0")
    shell("""mkdir -p mounted/a mounted/b && cd mounted
             echo linked > a/one && ln a/one a/two && ln a/one b/three
             echo first >> log && echo second >> log && echo old > output""", mount.path)
    mount.close()
    failed = cluster.run("run", "--clean-env", "--cwd", "/mounted", "--output", "output", "--", "sh", "-c",
                         "echo new > output; touch stamp; exit 3", status=3)
    assert w.read("/mounted/output") == b"old\n", failed


def fill_snapshots_and_grants(cluster: Cluster, w: wick.Connection, top: str) -> dict[str, str]:
    """852477c7 was the first to have these."""
    for folder in ("shared", "revoked"):
        w.mkdir(f"{top}/{folder}", parents=True)
        w.save(f"{top}/{folder}/file", b"then")
    w.save(f"{top}/gone", b"gone")
    w.create_snapshot(top, "removed")
    w.create_snapshot(top, "then")
    w.remove_snapshot(top, "removed")
    w.save(f"{top}/shared/file", b"now")
    w.unlink(f"{top}/gone")
    w.forget(f"{top}/gone")
    noted = {folder: str(w.lookup(f"{w.restrict(f'{top}/{folder}', 'rw')}/file").capability)
             for folder in ("shared", "revoked")}
    w.revoke(f"{top}/revoked")
    with contextlib.closing(Mount(cluster, "w0")) as mount:
        shell("""exec 3>> log && for line in 1 2 3; do echo $line >&3 && sync log; done
                 echo new > draft && mv draft shared/moved && chmod 600 shared/moved""", mount.path / top[1:])
    return noted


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


def without_traces(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return None if member.isfile() and Path(member.name).name in ("log", "reserve") else member


def lasting_cluster() -> Cluster:
    cluster = Cluster().up(processors=1, slots=1)
    cluster.configure(retention="20000d", job_memory="20000d")
    return cluster


def pack(cluster: Cluster, name: str) -> None:
    with tarfile.open(RELEASED / f"{name}.tar.xz", "w:xz", preset=9) as archive:
        archive.add(cluster.dir, "cluster", filter=without_traces)
    cluster.close()


def write_archive(commit: str, ending: str) -> None:
    cluster = lasting_cluster()
    w = wick.connect(cluster.dir)
    made = {"/tables": fill(cluster, w, "/tables")}
    fill_through_mounts(cluster, w)
    noted = {"/tables/kept": fill_snapshots_and_grants(cluster, w, "/tables/kept")}
    fill_the_tables(cluster, w)
    made["/log"] = fill(cluster, w, "/log")
    noted["/log/kept"] = fill_snapshots_and_grants(cluster, w, "/log/kept")

    # The first job holds the only slot until its second attempt, so the other stays queued.
    running = w.submit(["sh", "-c", "[ $WICK_ATTEMPT -gt 1 ] || sleep 600; echo ran"], retries=1)
    eventually(lambda: running.status().state == "running")
    queued = w.submit(["echo", "{frame}"], frames="1-4")
    w.mkdir("/reserving")
    expected = {"made": made, "noted": noted,
                "running": str(running.capability), "queued": str(queued.capability)}
    mount = Mount(cluster, "w0")
    reserved = os.open(mount.path / "reserving/name", os.O_CREAT | os.O_EXCL | os.O_WRONLY)
    (cluster.dir / "expected.json").write_text(json.dumps({**expected, "tree": describe_tree(w)}))
    # So late that its bytes are still in the log, and no store has its name.
    w.save("/reserving/last", b"carried")
    cluster.run(*(["fault", "kill", "s0", "s1", "s2", "p0", "w0"] if ending == "killed" else ["down"]))
    mount.process.kill()
    mount.process.wait()
    with contextlib.suppress(OSError):
        os.close(reserved)
    mount.close()
    pack(cluster, f"{commit}-{ending}")


def write_uneven_archive(commit: str) -> None:
    cluster = lasting_cluster()
    w = wick.connect(cluster.dir)
    fill(cluster, w, "/log")
    fill_through_mounts(cluster, w)
    fill_snapshots_and_grants(cluster, w, "/log/kept")
    for path in ("/log/0", "/log/0/replaced"):
        cluster.run("cap", "revoke", path)
    cluster.run("fault", "kill", "s0")
    shutil.rmtree(cluster.data("s0"))
    cluster.run("node", "start", "s0")
    cluster.run("status", "--wait", "--timeout", 120)
    cluster.run("down")
    pack(cluster, f"{commit}-uneven")


if __name__ == "__main__":
    # Jobs are stored with their submitter's environment, which must not end up in the archives.
    os.environ.clear()
    os.environ["PATH"] = "/usr/bin:/bin"
    for how in ("stopped", "killed"):
        write_archive(sys.argv[1], how)
    write_uneven_archive(sys.argv[1])

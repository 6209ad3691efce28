"""A small studio with one of everything that a backup keeps, and a way to compare clusters.

`python3 studio.py FILE.tar.xz` writes the sample of a new format of backups, for tests/system/released.
"""

import contextlib
import hashlib
import os
import sys
import tarfile
from pathlib import Path
from typing import Any
from unittest import mock

from cluster import Cluster
from mounts import Mount

import wick

CHUNK = 256 << 10
REPEATS = b"a" * 2 * CHUNK + b"b" * CHUNK + b"a" * CHUNK + b"end"
ODD_NAMES = ["café", os.fsdecode(b"\xff\n"), "\x01", "n" * 255]


def login_of(cluster: Cluster, user: str) -> dict[str, str]:
    return {"WICK_LOGIN": str(cluster.dir / "logins" / f"{user}.toml")}


def connect(cluster: Cluster, user: str = "") -> wick.Connection:
    with mock.patch.dict(os.environ, login_of(cluster, user) if user else {}):
        return wick.connect(dir=str(cluster.dir))


def build(cluster: Cluster) -> None:
    """The cluster needs the processor p0."""
    for user in ("ada", "bob", "eve", "gone"):
        cluster.run("user", "add", user)
    local = cluster.scratch / "props"
    local.mkdir(0o750)
    with open(local / "sparse", "wb") as sparse:
        sparse.write(b"start")
        sparse.seek(300 << 20)
        sparse.write(b"middle")
        sparse.truncate(600 << 20)
    (local / "repeats").write_bytes(REPEATS)
    (local / "tool").write_bytes(b"#!/bin/sh\n")
    (local / "tool").chmod(0o751)
    os.utime(local / "tool", ns=(0, -1_234_567_890_123_456_789))
    (local / "empty").touch()
    (local / "hollow").mkdir(0o700)
    (local / "symlink").symlink_to("../nowhere")
    cluster.run("put", "-r", local, "/props")
    with contextlib.closing(Mount(cluster, "w0")) as mount:
        for name, twin in (("tool", "hollow/twin"), ("symlink", "symlink-twin")):
            os.link(mount.path / "props" / name, mount.path / "props" / twin, follow_symlinks=False)
    with (connect(cluster) as w, connect(cluster, "ada") as ada, connect(cluster, "bob") as bob,
          connect(cluster, "eve") as eve, connect(cluster, "gone") as gone):
        w.change("/props", {name: os.fsencode(name) for name in ODD_NAMES})
        for folder in ("/models/hero", "/secret/plot"):
            ada.mkdir(folder, parents=True)
            ada.save(f"{folder}/file", folder.encode())
        bob.link("/hero", bob.lookup(f"{ada.restrict('/models', 'rw')}/hero").capability)
        bob.save("/hero/by-bob", b"a guest's")
        bob.link("/lent", ada.restrict("/models/hero/file", "r"))
        eve.link("/plot", eve.lookup(f"{ada.restrict('/secret', 'r')}/plot").capability)
        eve.link("/noted", eve.lookup("/plot/file").capability)
        ada.revoke("/secret")
        ada.save("/diary", b"dear diary")
        eve.link("/diary", ada.restrict("/diary", "r"))
        ada.revoke("/diary")
        gone.save("/left", b"by a user who has left")
        w.mkdir("/locked/in", parents=True)
        w.save("/locked/in/file", b"behind a revoked home")
        w.link("/key", w.revoke(w.lookup("/locked").capability))
        w.seal("/users/ada/models", "/published")
        ada.link("/published", w.restrict("/published", "r"))
        w.link("/users/bob/drop-box", w.restrict("/props/hollow", "w"))
        w.schedule_snapshots("/props", 86400, 7)

        w.create_show("moth")
        for folder in ("work", "assets/final/hero"):
            w.mkdir(f"/shows/moth/{folder}", parents=True)
            w.save(f"/shows/moth/{folder}/file", folder.encode())
        w.save("/shows/moth/work/brief", b"only leads")
        for reserved in ("assets/final", "work/brief"):
            w.reserve(f"/shows/moth/{reserved}")
        for user, role in (("ada", "lead"), ("bob", "artist"), ("eve", "artist"), ("gone", "viewer")):
            w.grant_show("moth", user, role)
        ada.link("/from-eve", eve.restrict("/shows/moth/work", "r"))
        w.grant_show("moth", "eve", "viewer", "assets")
        eve.link("/from-bob", bob.restrict("/shows/moth/work", "r"))
    cluster.run("quota", "/models", "10G", env=login_of(cluster, "ada"))
    for words in (["user", "remove", "gone"], ["quota", "/users/eve", "1", "--files", "1"],
                  ["quota", "/users/bob", "5G"], ["retention", "/shows/moth", "30d"],
                  ["wrangler", "bob"], ["tag", "houdini", "p0"],
                  ["limit", "nuke", "3", "--per-machine"], ["share", "moth", "5"]):
        cluster.run(*words)


def describe(cluster: Cluster, top: str = "/") -> dict[str, Any]:
    """All that the founder can see of a tree. Objects are numbered in the order of their first use."""
    numbers: dict[object, int] = {}
    found: dict[str, Any] = {}

    def contents(w: wick.Connection, entry: wick.Entry) -> object:
        if entry.kind == "symlink":
            return entry.points_to
        if entry.kind == "directory":
            return w.info(entry.capability).size
        digest = hashlib.sha256()
        for offset in range(0, entry.size + 1, 100 << 20):
            digest.update(w.read(entry.capability, offset, 2 << 20))
        return entry.size, digest.hexdigest()

    def visit(w: wick.Connection, directory: wick.Capability, path: str) -> None:
        for entry in w.list(directory):
            stat = cluster.json("stat", f"{directory}/{entry.name}", status=None)
            about = found[f"{path}/{entry.name}"] = {
                key: stat.get(key) for key in "kind mode modified home sealed user reserved".split()}
            if entry.kind != "symlink":
                about["rights"] = entry.capability.rights
                about["object"] = numbers.setdefault(str(entry.capability).split(":")[1], len(numbers))
            try:
                about["contents"] = contents(w, entry)
            except wick.Error as error:
                about["contents"] = error.code
            if entry.kind == "directory" and about["home"] and isinstance(about["contents"], int):
                visit(w, entry.capability, f"{path}/{entry.name}")

    with connect(cluster) as w:
        visit(w, w.lookup(top).capability, "")
    return found


if __name__ == "__main__":
    sample = Cluster().up(processors=1)
    try:
        build(sample)
        sample.run("backup", "create", "backup")
        with tarfile.open(Path(sys.argv[1]), "w:xz") as packed:
            packed.add(sample.scratch / "backup", "backup")
    finally:
        sample.close()

"""Clients that share files under locks, from mounts and from jobs. What they print is acknowledged."""

import random
import sqlite3
import uuid
from pathlib import Path

from doors import Mount, Python
from record import Recorder, Steps
from runs import program, start
from system import shell

WAYS = ["flock", "lockf"]


def prepare(local: Path) -> None:
    local.mkdir()
    for way in WAYS:
        (local / way).write_text("0" * 31 + "\n")
        (local / f"{way}.beside").write_text("0")
    sqlite3.connect(local / "rows.db", isolation_level=None).execute("create table rows(row primary key)")
    shell("wick", "put", "-r", local, "/locks")


def inspect(log: Recorder, local: Path) -> None:
    """The copy includes any journal that a dead writer left, so SQLite recovers it as it would in place."""
    shell("wick", "get", "-r", "/locks", local)
    for way in WAYS:
        log.note("locked_file", way=way, lines=(local / way).read_text().splitlines())
    database = sqlite3.connect(local / "rows.db")
    try:
        log.note("database", integrity=database.execute("pragma integrity_check").fetchone()[0],
                 rows=[row for row, in database.execute("select row from rows")])
    except sqlite3.Error as error:
        log.note("database", integrity=str(error), rows=[])


def turns(log: Recorder, door: Mount | Python) -> Steps:
    while True:
        with log.call("locker", way=(way := random.choice(WAYS))):
            run = start(door, "/locks", program("locker", way, uuid.uuid4().hex[:30]))
            for turn in run.lines():
                log.note("turn", way=way, **turn)
            run.finish()
        yield 3


def rows(log: Recorder, door: Mount | Python) -> Steps:
    while True:
        with log.call("inserter"):
            run = start(door, "/locks", program("inserter"), frames="1-4")
            for row in run.lines():
                log.note("row", **row)
            run.finish()
        yield 15

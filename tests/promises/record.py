"""The record: one line of JSON for each call, with when it began and ended and how.

Every process writes a file of its own, and all read their machine's monotonic clock. Bytes appear as digests.
An outcome is "ok", "unknown", or the code of a definite error.
"""

import hashlib
import json
import os
import time
from collections.abc import Generator, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import needs

Event = dict[str, Any]
Steps = Generator[int, None, None]  # A client: between its steps, it yields how many beats to rest.
now = time.monotonic
TIMEOUT = 8.0  # Of every call, but for those through a mount.
REACH_SECONDS = 5  # Promise 5.
BEAT = 0.03
FAILURES = {"unknown", "timeout", "unavailable", "no_space", "unreadable:timeout", "unreadable:unavailable",
            "incomplete"}


class Failed(Exception):
    """A call that did not succeed. The arguments are its outcome and what was said."""


def digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=8).hexdigest()


class Recorder:
    def __init__(self, folder: Path, who: str) -> None:
        self.who = who
        self.file = os.open(folder / "record" / f"{who}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def note(self, op: str, **facts: Any) -> None:
        if facts.get("outcome") in {*FAILURES, "stale"} and needs.workstations:
            facts.setdefault("nodes", sorted(needs.workstations))
        os.write(self.file, json.dumps({"who": self.who, "op": op, "end": now(), **facts}).encode() + b"\n")

    @contextmanager
    def call(self, op: str, **facts: Any) -> Iterator[Event]:
        """Records the block as one call. It adds what it learns to the event, and may fail."""
        event = {"start": now(), "outcome": "ok", **facts}
        with needs.gathering() as places:
            try:
                yield event
            except Failed as failure:
                event["outcome"], event["said"] = failure.args
                event.setdefault("end", now())
        if event["outcome"] in FAILURES and needs.on_processors({"op": op, "who": self.who}):
            event["processors"] = sorted({name for place in places for name in place()})
        self.note(op, **event)


def load(folder: Path, kind: str = "") -> list[Event]:
    return [json.loads(line) for file in sorted(folder.glob(f"record/{kind}*.jsonl"))
            for line in file.read_text().split("\n")[:-1]]


def only(events: list[Event], *ops: str) -> list[Event]:
    return [event for event in events if event["op"] in ops]

"""What a failed call needed besides the servers, so that the judge can tell whether a fault took it."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any

ON_PROCESSORS = {"job", "child", "crowd", "segment", "free", "peak_job", "pool", "spawn", "spawn-ledger",
                 "pool-turns", "pool-rows", "pool-deaths", "stepper", "declarer", "leaver", "tenant",
                 "borrower", "shuffler", "steer", "drain", "count", "dependants", "bursts", "tiler",
                 "toolchain", "habits", "authors"}
ANY_PROCESSOR = ""  # Of a task that waits for one, or whose own cannot be told.
Places = Callable[[], list[str]]

workstations: set[str] = set()  # Those through which this process calls.


class Work(threading.local):
    """The jobs, processes and segments of this thread's outermost call. Inner calls share them."""

    places: list[Places] | None = None


work = Work()


def on_processors(call: dict[str, Any]) -> bool:
    return not ON_PROCESSORS.isdisjoint([call["op"], call["who"].partition(".")[0]])


@contextlib.contextmanager
def gathering() -> Iterator[list[Places]]:
    outer = work.places
    work.places = [] if outer is None else outer
    try:
        yield work.places
    finally:
        work.places = outer


def add(places: Places) -> None:
    """The present call needs those processors. They are asked for only if it fails."""
    if work.places is not None:
        work.places.append(places)

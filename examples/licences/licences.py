"""A licence counter as a Wick service: `python3 licences.py KEY_FILE SEATS` prints its capability and serves.

Call it with `w.call(capability, TAKE, b"holder")`. Every reply is the number of seats that are taken.
Who holds them is kept in a file beside the key, so with both in the name space the service can move.
"""

import fcntl
import json
import os
import sys
import threading
from pathlib import Path

import wick

TAKE, GIVE_BACK, COUNT = 1, 2, 3
NEEDS = {TAKE: "w", GIVE_BACK: "w", COUNT: "r"}


class Counter:
    """Each object is one product."""

    def __init__(self, ledger: Path, seats: int) -> None:
        self._ledger = ledger
        self._seats = seats
        self._lock = threading.Lock()

    def handle(self, product: int, rights: str, op: int, holder: bytes) -> bytes:
        if NEEDS[op] not in rights:
            raise PermissionError(f"this needs the right {NEEDS[op]}")
        with self._lock, self._ledger.with_suffix(".lock").open("a") as turn:
            # An instance that was paused here may wake after its successor has begun.
            fcntl.flock(turn, fcntl.LOCK_EX)
            # Read now and not at the start, when an earlier instance may still have been serving.
            products = json.loads(self._ledger.read_text()) if self._ledger.exists() else {}
            holders = products.setdefault(str(product), [])
            if op == TAKE:
                if len(holders) >= self._seats:
                    raise RuntimeError("every seat is taken")
                holders.append(holder.decode())
            elif op == GIVE_BACK:
                holders.remove(holder.decode())
            if op != COUNT:
                self._save(products)
            return b"%d" % len(holders)

    def _save(self, products: dict[str, list[str]]) -> None:
        """A seat is saved before its holder hears of it."""
        draft = self._ledger.with_suffix(".new")
        with draft.open("w") as file:
            json.dump(products, file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self._ledger)


def main(key_file: str, seats: str) -> None:
    service = wick.Service(wick.connect(), key_file)
    print(service.capability(), flush=True)
    service.serve(Counter(Path(key_file + ".seats"), int(seats)).handle)


if __name__ == "__main__":
    main(*sys.argv[1:])

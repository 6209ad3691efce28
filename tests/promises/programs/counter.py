"""A service for the pool, which gives out each number once. Its state is a file in the name space."""

import os
import threading
from pathlib import Path

import wick

count = int(Path("count").read_text())
one_at_a_time = threading.Lock()


def handler(_object: int, _rights: str, _operation: int, _payload: bytes) -> bytes:
    global count
    with one_at_a_time, open("count", "r+b", buffering=0) as file:
        count += 1
        file.write(b"%d" % count)
        os.fsync(file.fileno())
        return f"{count} {os.environ['WICK_ATTEMPT']}".encode()


service = wick.Service(wick.connect(), "key")
print(service.capability(object=1), flush=True)
service.serve(handler)

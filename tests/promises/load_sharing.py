"""Clients that share one file: mounts that append to it or race to create it, and processors that read it."""

import hashlib
import random
import time
import uuid
from pathlib import Path

from doors import Mount, Python
from record import Recorder, Steps, now

ROUND_SECONDS = 2
ROUNDS_KEPT = 100
CROWD = 6
PEER_SIZE = 9 << 20  # Large enough for processors to get it from each other.


def write(file: Path, mode: str, line: str) -> None:
    with open(file, mode) as opened:
        opened.write(line + "\n")


def sharing(log: Recorder, door: Mount) -> Steps:
    # Machines agree on the turn by their time of day at the start, which may jump later.
    ahead = time.time() - now()
    while True:
        turn = int((now() + ahead) / ROUND_SECONDS)
        for op, mode in (("append", "a"), ("claim", "x")):
            path, line = f"/shared/{op}-{turn}", uuid.uuid4().hex
            with log.call(op, path=path, line=line):
                door.do(lambda file: write(file, mode, line), path)
            with log.call("lines", path=path) as event:
                event["lines"] = door.get(path)[0].decode().split()
            with log.call("tidy"):
                door.unlink(f"/shared/{op}-{turn - ROUNDS_KEPT}")
        yield 5


def crowd(log: Recorder, door: Python) -> Steps:
    path = f"/shared/{log.who}"
    while True:
        data = random.randbytes(PEER_SIZE)
        with log.call("crowd", frames=CROWD, value=hashlib.sha256(data).hexdigest()) as event:
            door.put(path, data)
            script = f"sum=$(sha256sum < /wick{path}) && echo {{frame}} $sum"
            job = door.submit(["sh", "-c", script], frames=f"1-{CROWD}", retries=3)
            result = door.do(job.wait, timeout=120)
            event.update(status=result.status, stdout=result.stdout.decode())
        yield 300

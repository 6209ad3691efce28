"""Takes turns at a shared file, `locker.py flock|lockf NAME`, and prints what it saw once it has unlocked.

A turn adds a line to the file through a descriptor that is older than the lock. It also replaces a file
beside it, which no lock protects: that is how a holder that had lost its lock would do harm.
"""

import fcntl
import json
import os
import random
import sys
import time
from pathlib import Path

LINE = 32
way, name = sys.argv[1:]
lock, beside = getattr(fcntl, way), Path(f"{way}.beside")
file = os.open(way, os.O_RDWR)
os.pread(file, LINE, 0)
for turn in range(4):
    line = f"{name}{turn}".rjust(LINE - 1, "0") if random.random() < 0.8 else None
    lock(file, fcntl.LOCK_EX if line else fcntl.LOCK_SH)
    place = os.fstat(file).st_size // LINE
    last = os.pread(file, LINE - 1, (place - 1) * LINE).decode()
    besides = [int(beside.read_text())]
    if line:
        os.pwrite(file, f"{line}\n".encode(), place * LINE)
    time.sleep(random.choice([0, 0, 0.02, 0.2]))
    if random.random() < 0.3:
        os.fsync(file)
    besides.append(int(beside.read_text()))
    if line:
        Path(line).write_text(str(place))
        os.rename(line, beside)
    lock(file, fcntl.LOCK_UN)
    print(json.dumps({"turn": turn, "line": line, "place": place, "last": last, "besides": besides}),
          flush=True)

"""Reads scattered parts of a file in an order of its own, and prints their digest: `tiler.py FILE RANGES`."""

import hashlib
import json
import mmap
import os
import random
import sys
import time

ranges, frame = json.loads(sys.argv[2]), int(os.environ.get("WICK_FRAME", 0))
time.sleep(frame % 3 / 10)  # The later readers find peers that have the parts.
with open(sys.argv[1], "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
    parts = {(at, size): mapped[at:at + size] if frame % 2 else os.pread(file.fileno(), size, at)
             for at, size in random.sample(ranges, len(ranges))}
    for at, size in ranges:
        # Linux returns the part before a page that it could not get, and gives the error to the next read.
        while len(part := parts[at, size]) < size and (
                more := os.pread(file.fileno(), size - len(part), at + len(part))):
            parts[at, size] += more
value = hashlib.blake2b(b"".join(parts[at, size] for at, size in ranges), digest_size=8).hexdigest()
os.write(1, json.dumps({"frame": frame, "found": value}).encode() + b"\n")

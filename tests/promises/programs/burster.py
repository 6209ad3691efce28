"""Reads and writes shared names without a pause: `burster.py PLAN`, where `-` is standard input.

Now and then it prints when each step began and ended, and what it read.
"""

import hashlib
import json
import os
import random
import sys
import time
from pathlib import Path

plan, done = json.loads(sys.stdin.read() if sys.argv[1] == "-" else sys.argv[1]), []
for number, (way, name, value) in enumerate(plan):
    start, path = time.monotonic(), Path(f"/wick{name}")
    data: bytes | None = bytes.fromhex(value)
    if way == "write":
        path.write_bytes(bytes.fromhex(value))
    elif way == "replace":
        (temporary := path.with_name(value)).write_bytes(bytes.fromhex(value))
        os.rename(temporary, path)
    else:
        try:
            data = path.read_bytes()
        except FileNotFoundError:
            data = None
    digest = None if data is None else hashlib.blake2b(data, digest_size=8).hexdigest()
    done.append([number, start, time.monotonic(), digest])
    if random.random() < 0.1 or number == len(plan) - 1:
        print(json.dumps({"done": done}), flush=True)
        done = []

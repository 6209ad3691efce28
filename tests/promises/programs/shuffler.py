"""Makes the same random changes in a new directory and in /tmp: `shuffler.py FOLDER SEED`.

It prints the first change that the two answer differently, or else what the local tree has come to hold.
"""

import errno
import json
import os
import random
import sys
import time
from pathlib import Path

tops = [Path("/tmp/tree"), Path(sys.argv[1])]
random.seed(sys.argv[2])


def write(path: Path, mode: str, data: bytes, sync: bool = False) -> None:
    with open(path, mode, buffering=0) as file:
        file.write(data)
        if sync:
            os.fsync(file.fileno())


WAYS = {"write": lambda path, _, data: write(path, "wb", data),
        "create": lambda path, _, data: write(path, "xb", data),
        "append": lambda path, _, data: write(path, "ab", data),
        "edit": lambda path, _, data: write(path, "r+b", data[:3], sync=len(data) > 100),
        "truncate": lambda path, _, data: os.truncate(path, len(data) // 2),
        "read": lambda path, *_: path.read_text(),
        "list": lambda path, *_: sorted(name for name in os.listdir(path.parent) if name != "neighbour"),
        "rename": lambda path, other, _: os.rename(path, other), "unlink": lambda path, *_: path.unlink(),
        "mkdir": lambda path, *_: path.mkdir(), "rmdir": lambda path, *_: path.rmdir(),
        "chmod": lambda path, _, data: path.chmod(0o700 + len(data) % 64)}


def answer(top: Path, way: str, path: str, other: str, data: bytes) -> object:
    try:
        return WAYS[way](top / path, top / other, data)
    except OSError as error:
        if error.errno in (errno.EIO, errno.ETIMEDOUT, errno.ENOSPC):
            raise
        return errno.errorcode[error.errno or 0]


for top in tops:
    top.mkdir(exist_ok=True)
changes = []
for number in range(150):
    way = random.choice([*WAYS, "write", "rename", "mkdir"])
    path, other = ("/".join(random.choices("abc", k=random.choice([1, 1, 2, 2, 3]))) for _ in range(2))
    data = f"{number} ".encode() * random.choice([0, 1, 5, 40])
    local, mounted = (answer(top, way, path, other, data) for top in tops)
    changes.append(f"{way} {path} {other if way == 'rename' else len(data)}")
    if local != mounted:
        sys.exit(print(json.dumps({"differs": [changes[-8:], local, mounted]})))
    time.sleep(random.choice([0] * 30 + [0.01, 0.01, 0.3]))
print(json.dumps({"made": {str(path.relative_to(tops[0])): [path.stat().st_mode & 0o777,
                                                            path.read_text() if path.is_file() else None]
                           for path in tops[0].rglob("*")}}))

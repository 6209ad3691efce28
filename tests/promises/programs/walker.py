"""Prints all that a sealed tree holds, and again once the file SIGN exists: `walker.py TREE SIGN`."""

import contextlib
import hashlib
import json
import os
import sys
import time
from errno import EACCES, ENOENT, ESTALE
from pathlib import Path

top, sign = map(Path, sys.argv[1:])


def content(path: Path) -> str:
    try:
        return hashlib.blake2b(path.read_bytes(), digest_size=8).hexdigest()
    except OSError as error:
        if error.errno not in (EACCES, ENOENT, ESTALE):
            raise
        return "refused"


def walk(folder: Path) -> dict[str, str]:
    found = {}
    for entry in list(os.scandir(folder)):
        path = Path(entry.path)
        found.update(walk(path) if entry.is_dir() else {str(path.relative_to(top)): content(path)})
    return found


for name in ("lib/0", "new"):
    with contextlib.suppress(OSError):
        (top / name).write_bytes(b"defaced")
print(json.dumps({"changed": False, "found": walk(top)}), flush=True)
while not sign.exists():
    time.sleep(0.005)
print(json.dumps({"changed": True, "found": walk(top)}), flush=True)

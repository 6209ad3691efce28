"""Inserts rows into a shared SQLite file, and prints each once it is committed.

SQLite may call an EIO "readonly" or "malformed". Accepting those words would hide real corruption, so its
system calls are watched instead, through the hook that it has for that.
"""

import atexit
import ctypes
import errno
import json
import os
import sqlite3
import uuid
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_long, c_void_p
from typing import Any

SET_SYSTEM_CALL, GET_SYSTEM_CALL = 18, 19  # Their places in `sqlite3_vfs`, in words.
errors = set()


def watch(vfs: Any, name: bytes) -> object:
    real = CFUNCTYPE(c_void_p, c_void_p, c_char_p)(vfs[GET_SYSTEM_CALL])(vfs, name)

    def call(*arguments: int) -> int:
        if (result := CFUNCTYPE(c_int, *[c_long] * 4, use_errno=True)(real)(*arguments)) < 0:
            errors.add(ctypes.get_errno())
        return int(result)

    hook = CFUNCTYPE(c_long, *[c_long] * 4, use_errno=True)(call)
    if real:
        CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p)(vfs[SET_SYSTEM_CALL])(vfs, name, hook)
    return hook


(find_vfs := ctypes.CDLL("libsqlite3.so.0").sqlite3_vfs_find).restype = POINTER(c_void_p)
hooks = [watch(find_vfs(None), name) for name in (b"open", b"stat", b"fstat", b"read", b"pread", b"pread64")]

database = sqlite3.connect("rows.db", timeout=100, isolation_level=None)
atexit.register(database.close)  # While the hooks still exist.
for _ in range(3):
    try:
        database.execute("insert into rows values (?)", [row := uuid.uuid4().hex])
    except sqlite3.Error as error:
        for number in errors & {errno.EIO, errno.ETIMEDOUT}:
            raise OSError(number, os.strerror(number)) from error
        raise
    # One write, or the output of another frame could come between a row and its line end.
    os.write(1, json.dumps({"row": row}).encode() + b"\n")
    errors.clear()

"""Mounts a file of two pages at /opt/slow, and runs a command. Each read prints a line, and waits for one.

It needs user and mount namespaces of its own."""

import ctypes
import errno
import os
import struct
import subprocess
import sys
import threading

GETATTR, OPEN, READ, INIT, INTERRUPT = 3, 14, 15, 26, 36
ANSWERS = {INIT: struct.pack("II56x", 7, 31),
           GETATTR: struct.pack("Q8xQQ44xII20x", 3600, 1, 8192, 0o100644, 1),
           OPEN: bytes(16),
           READ: bytes(4096)}


def serve(device: int) -> None:
    while True:
        kind, number = struct.unpack_from("4xIQ", os.read(device, 1 << 16))
        if kind == READ:
            print("read", flush=True)
            sys.stdin.readline()
        if kind != INTERRUPT:
            body = ANSWERS.get(kind, b"")
            os.write(device, struct.pack("IiQ", 16 + len(body), 0 if body else -errno.ENOSYS, number) + body)


if __name__ == "__main__":
    subprocess.run("mount -t tmpfs tmpfs /opt && touch /opt/slow", shell=True, check=True)
    fuse = os.open("/dev/fuse", os.O_RDWR)
    options = b"fd=%d,rootmode=100644,user_id=0,group_id=0,allow_other" % fuse
    assert ctypes.CDLL(None).mount(b"slow", b"/opt/slow", b"fuse", 0, options) == 0
    threading.Thread(target=serve, args=[fuse]).start()
    print(subprocess.run(sys.argv[1:], stdin=subprocess.DEVNULL, stdout=sys.stderr).returncode, flush=True)

"""A lock's taker reads the size that the last holder left, whatever else Linux is being told meanwhile.

The orders that go wrong lie inside Linux, and cannot be staged. So these take many turns.
"""

import fcntl
import os
import subprocess
import sys

from cluster import eventually
from mounts import MountTest, shell

# Each version begins with its size. Other threads keep Linux dropping the pages, by unlocking another range.
RESIZER = """import fcntl, os, random, threading
file = os.open("sized", os.O_RDWR)

def disturb():
    while True:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 5000)
        fcntl.lockf(file, fcntl.LOCK_UN, 1, 5000)

if os.environ["ROLE"] == "read":
    threading.Thread(target=disturb, daemon=True).start()
wrong = changes = last = 0
while changes < 300:
    fcntl.lockf(file, fcntl.LOCK_EX, 4096)
    data = os.pread(file, 4096, 0)
    wrong += len(data) != int(data[:3])
    if data[3:4] == os.environ["ROLE"][0].encode():
        changes += 1
        size = 50 + changes * 337 % 900
        os.pwrite(file, b"%03d" % size + (b"w" if data[3:4] == b"r" else b"r") * (size - 3), 0)
        os.ftruncate(file, size)
    fcntl.lockf(file, fcntl.LOCK_UN, 4096)
print(wrong, flush=True)
os._exit(0)
"""


class TurnsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def resize_by_turns(self, reader):
        (self.b / "sized").write_bytes(b"004w")
        (self.b / "resizer.py").write_text(RESIZER)
        command = ["env", "ROLE=write", sys.executable, "resizer.py"]
        with subprocess.Popen(command, cwd=self.b, stdout=subprocess.PIPE) as writer:
            try:
                self.assertEqual(int(reader("ROLE=read python3 resizer.py")), 0)
                self.assertEqual(int(writer.communicate()[0]), 0)
            finally:
                writer.kill()

    def test_a_locked_read_is_neither_too_long_nor_too_short(self):
        self.resize_by_turns(lambda script: shell(script, self.a))

    def test_nor_is_it_in_a_job(self):
        self.resize_by_turns(lambda script: self.job(script).stdout)

    def test_locks_and_logs_work_after_a_lazy_unmount(self):
        (self.b / "f").write_text("old")
        mount, folder = self.new_mount("w0")
        with open(folder / "f", "rb", buffering=0) as file, open(folder / "log", "ab", buffering=0) as log:
            mount.unmount()
            shell("flock f sh -c 'printf longer 1<> f'", self.b)
            fcntl.flock(file, fcntl.LOCK_EX)
            self.assertEqual(file.read(), b"longer")
            log.write(b"line")
            fcntl.flock(file, fcntl.LOCK_UN)
            self.assertEqual((self.b / "log").read_text(), "line")
            log.write(b"s")
            eventually(lambda: (self.b / "log").read_text() == "lines")

    def test_a_turn_shows_no_name_and_changes_no_time(self):
        mount, folder = self.new_mount("w0")
        (self.b / "f").write_text("old")
        with open(folder / "f") as file:
            shell("printf longer 1<> f; touch -d @1000 f", self.b)
            fcntl.flock(file, fcntl.LOCK_SH)
            status = os.fstat(file.fileno())
        self.assertEqual((status.st_size, status.st_atime, status.st_mtime), (6, 1000, 1000))
        self.assertCountEqual(os.listdir(mount.path), os.listdir(self.b.parent))
        self.cluster.run("unmount", mount.path)
        mount.unmounted = True

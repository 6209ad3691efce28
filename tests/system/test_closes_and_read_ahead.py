"""Nothing overtakes a close, although Linux releases a file only once it has finished reading it ahead."""

import fcntl
import os

from job_holder import HolderInAJob
from mounts import MountTest
from test_mount_locks import Holder

import wick

SIZE = 8 << 20
READ_AHEAD = f"[os.posix_fadvise(f, at, 1 << 17, os.POSIX_FADV_WILLNEED) for at in range(0, {SIZE}, 1 << 18)]"


class ClosesAndReadAhead(MountTest):
    shape = {"workstations": 3, "processors": 1}

    def setUp(self):
        super().setUp()
        self.w = wick.connect(dir=str(self.cluster.dir), node="w2")
        self.w.save(f"{self.name}/f", b"old" + os.urandom(SIZE))

    def do(self, program, *lines):
        for line in lines:
            self.assertEqual(program(line), "ok")

    def slow_down(self):
        """Cold bytes take more round trips than a close does."""
        self.cluster.run("fault", "net", "--delay", "25ms")
        self.addCleanup(self.cluster.run, "fault", "heal")

    def edit(self, program):
        self.do(program, "f = os.open('f', os.O_RDWR)", "os.pwrite(f, b'new', 0)", "os.close(os.dup(f))")
        self.slow_down()
        self.do(program, f"{READ_AHEAD}; os.close(f)")
        self.assertEqual(self.w.read(f"{self.name}/f", 0, 3), b"new")

    def test_on_a_workstation(self):
        self.edit(Holder(self, self.a))

    def test_in_a_job(self):
        self.edit(HolderInAJob(self))

    def test_a_close_gives_up_its_lock(self):
        reader = Holder(self, self.a)
        with open(self.a / "f") as file:
            self.do(reader, "f = os.open('f', os.O_RDONLY)", "fcntl.flock(f, fcntl.LOCK_EX)")
            self.slow_down()
            self.do(reader, f"{READ_AHEAD}; os.close(f)")
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)

"""In a job, a file of several chunks behaves as a small one does, whatever other jobs do with it."""

import errno
import fcntl
import os
import subprocess

from cluster import eventually
from job_holder import HolderInAJob
from mounts import MountTest, failing_with, shell

SIZE = 600_000

# Python's own mapping would keep the file open.
MAP = (
    "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; "
    f"start = libc.mmap(None, ctypes.c_size_t({SIZE}), 1, 2, f, ctypes.c_long(0)); os.close(f)"
)


class LargeFilesInJobs(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        (self.a / "large").write_bytes(b"old" * (SIZE // 3))

    def do(self, job, *lines):
        for line in lines:
            self.assertEqual(job(line), "ok")

    def rewrite(self):
        with open(self.a / "large", "r+b") as file:
            file.write(b"new" * (SIZE // 3))

    def test_a_mapping_that_outlives_its_descriptor_keeps_its_bytes(self):
        mapper, locker = HolderInAJob(self), HolderInAJob(self)
        self.do(mapper, "f = os.open('large', os.O_RDONLY)", MAP)
        self.do(locker, "f = os.open('large', os.O_RDONLY)")
        self.rewrite()
        self.do(locker, "fcntl.flock(f, fcntl.LOCK_SH)", "assert os.pread(f, 3, 0) == b'new'")
        self.do(mapper, f"assert ctypes.string_at(start, {SIZE}) == b'old' * {SIZE // 3}")

    def test_a_mapping_keeps_its_descriptors_lock(self):
        job = HolderInAJob(self)
        self.do(job, "f = os.open('large', os.O_RDONLY)", "fcntl.flock(f, fcntl.LOCK_EX)", MAP)
        with open(self.b / "large") as file:
            with failing_with(self, errno.EAGAIN):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.do(job, f"libc.munmap(ctypes.c_void_p(start), ctypes.c_size_t({SIZE}))")
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def test_a_lock_does_not_wait_for_another_jobs_reader(self):
        reader, locker = HolderInAJob(self), HolderInAJob(self)
        for job in (reader, locker):
            self.do(job, "f = os.open('large', os.O_RDONLY)")
        shell("flock large sh -c 'printf new 1<> large'", self.a)
        self.do(locker, "fcntl.flock(f, fcntl.LOCK_SH)", "assert os.pread(f, 3, 0) == b'new'")
        self.do(reader, "assert os.pread(f, 3, 0) == b'old'")

    def test_a_reader_gets_its_own_jobs_append(self):
        said = self.job("exec 3< large; cat <&3 > /dev/null; echo more >> large; cat <&3").stdout
        self.assertEqual(said, b"more\n")

    def test_it_can_be_opened_again_for_writing(self):
        self.job("exec 3< large; echo more >> /proc/self/fd/3")
        self.assertEqual((self.b / "large").read_bytes()[SIZE:], b"more\n")

    def test_tail_follows_it_and_does_not_start_again(self):
        said = self.cluster.root / "tailed"
        with open(said, "wb") as output:
            tail = self.cluster.start("run", "--cwd", self.name, "--", "tail", "-F", "-c3", "-s0.05", "large",
                                      stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.DEVNULL)
        self.addCleanup(tail.wait)
        self.addCleanup(tail.terminate)
        eventually(lambda: said.read_bytes() == b"old")
        shell("echo more >> large", self.a)
        eventually(lambda: os.path.getsize(said) > 3)
        self.assertEqual(said.read_bytes()[:20], b"oldmore\n")

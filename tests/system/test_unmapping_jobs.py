"""Two jobs each unmap a written file in the folder that the other is busy in."""

import subprocess

from mounts import MountTest, shell

PROGRAM = """
import ctypes, os, sys
own, other, before_close = sys.argv[1:]
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def meet():
    os.write(1, b"\\n")
    os.read(0, 1)
file = os.open(f"{other}/f", os.O_RDWR)
start = ctypes.c_void_p(libc.mmap(None, 1, 3, 1, file, 0))
exec(before_close)
os.close(file)
meet()
os.listdir(own)
for name in "1234":
    os.symlink("x", f"{own}/{name}")
meet()
ctypes.memset(start, ord(own), 1)
libc.munmap(start, 1)
os.symlink("x", f"{own}/last")
"""


class UnmappingJobs(MountTest):
    shape = {"workstations": 2, "processors": 2, "slots": 1}

    def test_they_do_not_deadlock(self):
        self.assertEqual([job.wait(60) for job in self.unmap_together("")], [0, 0])
        self.assertEqual(shell("cat x/f y/f", self.b), "yx")

    def test_they_do_not_even_if_they_have_locked_the_files(self):
        jobs = self.unmap_together("os.lockf(file, os.F_LOCK, 0)")
        self.assertEqual([job.wait(60) for job in jobs], [0, 0])
        self.assertEqual(shell("cat x/f y/f", self.b), "yx")

    def unmap_together(self, before_close):
        for folder in "xy":
            self.cluster.run("mkdir", f"{self.name}/{folder}")
            self.cluster.run("put", "-", f"{self.name}/{folder}/f", input=b".")
        jobs = []
        for folders in "xy", "yx":
            jobs.append(self.enterContext(self.cluster.start(
                "run", "--cwd", self.name, "--retries", "0", "--", "/usr/bin/python3", "-c", PROGRAM,
                *folders, before_close, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)))
            self.addCleanup(jobs[-1].kill)
            self.assertEqual(jobs[-1].stdout.readline(), b"\n")
        self.cluster.run("fault", "net", "--delay", "20ms")
        self.addCleanup(self.cluster.run, "fault", "net")
        for job in jobs:
            job.stdin.write(b"\n")
        self.assertEqual([job.stdout.readline() for job in jobs], [b"\n", b"\n"])
        for job in jobs:
            job.stdin.write(b"\n")
        return jobs

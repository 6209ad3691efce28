"""A killed process is answered early, so its file's release can overtake the close that still waits."""

import os
import signal
import subprocess
from pathlib import Path

from cluster import eventually
from mounts import MountTest

# It says how far it is by its name, since its output needs the servers.
PROGRAM = """
import ctypes, os, signal
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def reach(step):
    libc.prctl(15, step.encode())
    signal.sigwait([signal.SIGUSR1])
if os.fork() == 0:
    edited = os.open("edited", os.O_RDWR)
    os.write(edited, b"new")
    mapped = os.open("mapped", os.O_RDWR)
    memory = libc.mmap(None, 3, 3, 1, mapped, 0)
    os.close(mapped)
    os.write(edited, b"er")
    ctypes.memmove(memory, b"new", 3)
    reach("TOKEN-ready")
    libc.munmap(ctypes.c_void_p(memory), 3)
    libc.prctl(15, b"TOKEN-close")
    os.close(edited)
os.wait()
"""


def process_named(name):
    for path in Path("/proc").glob("[0-9]*/comm"):
        try:
            if path.read_text() == name + "\n":
                return path.parent
        except OSError:
            pass


class KilledCloses(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_a_job_saves_the_file_and_its_processor_lives(self):
        for name in "edited", "mapped":
            (self.a / name).write_text("old")
        token = os.urandom(4).hex()
        job = self.enterContext(self.cluster.start(
            "run", "--cwd", self.name, "--", "/usr/bin/python3", "-c", PROGRAM.replace("TOKEN", token),
            stdin=subprocess.DEVNULL))
        self.addCleanup(job.kill)
        writer = eventually(lambda: process_named(f"{token}-ready"))
        self.cluster.run("fault", "pause", "s0", "s1", "s2")
        try:
            os.kill(int(writer.name), signal.SIGUSR1)
            eventually(lambda: process_named(f"{token}-close"))
            eventually(lambda: "request_wait" in (writer / "wchan").read_text())
            os.kill(int(writer.name), signal.SIGKILL)
            eventually(lambda: not writer.exists())
        finally:
            self.cluster.run("fault", "resume", "s0", "s1", "s2")
        self.assertEqual(job.wait(120), 0)
        self.assertEqual([(self.b / name).read_text() for name in ("edited", "mapped")], ["newer", "new"])

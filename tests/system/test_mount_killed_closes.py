"""A killed process is answered early, so later calls can overtake its own, which still waits."""

import contextlib
import os
import signal
import subprocess
import sys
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
    reader = os.open("mapped", os.O_RDONLY)
    os.close(mapped)
    os.write(edited, b"er")
    ctypes.memmove(memory, b"new", 3)
    # Linux sends the stores now, while the servers answer, and that publishes nothing.
    libc.sync_file_range(reader, ctypes.c_long(0), ctypes.c_long(0), 7)
    os.close(reader)
    reach("TOKEN-ready")
    libc.munmap(ctypes.c_void_p(memory), 3)
    libc.prctl(15, b"TOKEN-close")
    os.close(edited)
os.wait()
"""

# The first child leaves a held file, and the second is killed while it removes that.
REMOVER = """
import ctypes, os, signal
libc = ctypes.CDLL(None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
if os.fork() == 0:
    os.write(os.open("TOKEN", os.O_WRONLY | os.O_TRUNC), b"half")
    os.kill(os.getpid(), signal.SIGTERM)
os.wait()
os.fsync(os.open(".", os.O_RDONLY))
libc.prctl(15, b"TOKEN-job")
if os.fork() == 0:
    libc.prctl(15, b"TOKEN-ready")
    signal.sigwait([signal.SIGUSR1])
    libc.prctl(15, b"TOKEN-remove")
    os.unlink("TOKEN")
os.wait()
"""

RENAME = "import os, sys; input(); print(flush=True); os.rename(*sys.argv[1:])"


def process_named(name):
    for path in Path("/proc").glob("[0-9]*/comm"):
        try:
            if path.read_text() == name + "\n":
                return path.parent
        except OSError:
            pass


def waits_for_servers(pid, file):
    """Whether it has slept in one request while the mount of this file has answered later ones."""
    def sleep():
        proc = Path(f"/proc/{pid}")
        switches = [line for line in (proc / "status").read_text().splitlines() if "ctxt" in line]
        return "request_wait" in (proc / "wchan").read_text() and switches
    before = sleep()
    for _ in range(10):
        with contextlib.suppress(OSError):
            os.getxattr(file, "user.none")
    return before and sleep() == before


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

    def test_a_job_ends_while_a_held_files_removal_is_under_way(self):
        # At the top of a mount, a held file is looked up without the servers.
        token = os.urandom(4).hex()
        file = self.mounts[0].path / token
        file.write_text("old")
        job = self.enterContext(self.cluster.start(
            "run", "--cwd", "/", "--", "/usr/bin/python3", "-c", REMOVER.replace("TOKEN", token),
            stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.addCleanup(job.kill)
        remover = eventually(lambda: process_named(f"{token}-ready"))
        self.cluster.run("fault", "pause", "s0", "s1", "s2")
        try:
            os.kill(int(remover.name), signal.SIGUSR1)
            eventually(lambda: process_named(f"{token}-remove"))
            eventually(lambda: "request_wait" in (remover / "wchan").read_text())
            os.kill(int(remover.name), signal.SIGKILL)
            eventually(lambda: not process_named(f"{token}-job"))
        finally:
            self.cluster.run("fault", "resume", "s0", "s1", "s2")
        self.assertEqual(job.wait(120), 0)
        # It may have been killed before it asked.
        self.assertIn(file.exists() and file.read_text(), (False, "half"))

    def rename_again(self, *second):
        # New files at the top of a mount are looked up without the servers.
        top = self.new_mount("w0")[0].path
        names = {letter: top / f"{self._testMethodName}-{letter}" for letter in "ab"}
        servers = [self.cluster.nodes()[name]["pid"] for name in ("s0", "s1", "s2")]

        # Nothing may be started once the files are open, since its `execve` would wait to close them.
        def ready_to_rename(*letters):
            mover = self.enterContext(subprocess.Popen(
                [sys.executable, "-c", RENAME, *(names[each] for each in letters)], bufsize=0,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
            self.addCleanup(mover.kill)
            return mover

        def start(mover):
            mover.stdin.write(b"\n")
            mover.stdout.readline()
            eventually(lambda: waits_for_servers(mover.pid, files[0].fileno()))

        first, again = ready_to_rename("a", "b"), ready_to_rename(*second)
        files = [self.enterContext(open(name, "wb", buffering=0)) for name in names.values()]
        for letter, file in zip(names, files):
            file.write(letter.encode())
        try:
            for server in servers:
                os.kill(server, signal.SIGSTOP)
            start(first)
            first.kill()
            first.wait()
            start(again)
        finally:
            for server in servers:
                os.kill(server, signal.SIGCONT)
        status = again.wait(60)
        return status, {letter: name.read_text() for letter, name in names.items() if name.exists()}

    def test_a_rename_that_is_tried_again_finds_it_done(self):
        self.assertEqual(self.rename_again("a", "b"), (1, {"b": "a"}))

    def test_a_rename_the_other_way_follows_it(self):
        self.assertEqual(self.rename_again("b", "a"), (0, {"a": "a"}))

"""The fixture for tests of the mount: the same new directory, seen from two workstations."""

import contextlib
import errno
import json
import os
import signal
import subprocess
import sys
import unittest
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, ClassVar

from cluster import CRASH_MARKS, Cluster, ClusterTest, Word, eventually


class Mount:
    """`wick mount` on one node, served by a child of the test so that it can be paused or killed."""

    def __init__(self, cluster: Cluster, node: str, *options: Word, wrapper: Sequence[str] = ()) -> None:
        self.cluster = cluster
        self.path = cluster.root / f"{node}-{os.urandom(4).hex()}"
        self.path.mkdir()
        self.unmounted = False
        self.statuses = [0, 1, -signal.SIGKILL]  # Those with which it may end.
        self.log = self.path.with_suffix(".log")
        with open(self.log, "wb") as log:
            self.process = cluster.start("mount", "--foreground", self.path, *options, node=node, stderr=log,
                                         wrapper=wrapper)
        eventually(lambda: self.process.poll() is not None or self.path.is_mount(), what="the mount")
        if self.process.poll() is not None:
            raise AssertionError(self.log.read_text())

    def unmount(self) -> None:
        self.cluster.run("unmount", "--lazy", self.path)
        self.unmounted = True

    def close(self) -> None:
        self.process.send_signal(signal.SIGCONT)
        if not self.unmounted:
            self.unmount()
        self.path.rmdir()  # Also ends the copies in any mount namespace that was made meanwhile.
        try:
            status = self.process.wait(30)
        finally:
            self.process.kill()
        said = self.log.read_bytes()
        if status not in self.statuses or any(mark in said for mark in CRASH_MARKS):
            raise AssertionError(f"the mount ended with status {status}: {said.decode(errors='replace')}")


def shell(script: str, cwd: Path, *arguments: Word) -> str:
    """What a script that must succeed prints."""
    done = subprocess.run(["bash", "-euo", "pipefail", "-c", script, "bash", *map(str, arguments)], cwd=cwd,
                          capture_output=True, text=True, errors="replace", timeout=300)
    if done.returncode != 0:
        raise AssertionError(f"{script} gave {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


@contextlib.contextmanager
def failing_with(test: unittest.TestCase, number: int) -> Iterator[None]:
    with test.assertRaises(OSError) as caught:
        yield
    test.assertEqual(errno.errorcode[caught.exception.errno or 0], errno.errorcode[number])


class MountTest(ClusterTest):
    """`self.a` and `self.b` are one directory on two machines; `self.name` is its path in the name space."""

    shape = {"workstations": 2}
    mounts: ClassVar[list[Mount]]

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.mounts = []
        for node in ("w0", "w1"):
            cls.mounts.append(Mount(cls.cluster, node))
            cls.addClassCleanup(cls.mounts[-1].close)

    def setUp(self) -> None:
        self.name = f"/{self._testMethodName}"
        self.a, self.b = (mount.path / self._testMethodName for mount in self.mounts)
        self.a.mkdir()

    def new_mount(self, node: str, *options: Word, wrapper: Sequence[str] = ()) -> tuple[Mount, Path]:
        """A mount for this test alone, and the test's directory in it."""
        mount = Mount(self.cluster, node, *options, wrapper=wrapper)
        self.addCleanup(mount.close)
        return mount, mount.path / self._testMethodName

    def unfinished(self, name: str) -> list[bytes]:
        """What has gone into the name's history without being published."""
        done = self.cluster.run("history", "--json", f"{self.name}/{name}", status=None)
        return [self.cluster.run("cat", past["capability"]).stdout
                for past in json.loads(done.stdout or "[]") if done.returncode == 0 and past["unfinished"]]

    def python(self, program: str, *arguments: str) -> None:
        subprocess.run([sys.executable, "-c", program, *arguments], env=self.cluster.env, check=True)

    def job(self, script: str, *flags: Word, **options: Any) -> "subprocess.CompletedProcess[bytes]":
        """Runs a script on the pool, in the test's directory."""
        return self.cluster.run("run", "--cwd", self.name, *flags, "--", "bash", "-euc", script, **options)

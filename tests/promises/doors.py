"""The five ways in, behind one set of calls that either return or raise `Failed`."""

import contextlib
import errno
import json
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import needs
import wick
from record import TIMEOUT, Event, Failed, now

DEATH = 'exec > "$0"; echo half; kill -9 $$'
# It keeps only a mapping. Python's own `mmap` would keep a descriptor too.
MAPPED_DEATH = """exec /usr/bin/python3 -Sc '
import ctypes, os, sys
sys.excepthook = lambda *_: os.kill(os.getpid(), 9)
(mmap := ctypes.CDLL(None).mmap).restype = ctypes.c_void_p
os.write(file := os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o644), data := os.read(0, 99))
if (mapped := mmap(None, ctypes.c_size_t(8), 3, 1, file, ctypes.c_size_t(0))) < 1 << 63:
    os.close(file)
    ctypes.memmove(mapped, b"_mapped_", 8)
os.kill(os.getpid(), 9)' "$0" """
# These are the calls of `mv -T`. That of coreutils 9.1 goes by a status that it has never read if the target
# is removed between them, on any disk.
RENAME = """exec /usr/bin/python3 -Sc '
import ctypes, errno, os, sys
old, new = map(os.fsencode, sys.argv[1:])
if ctypes.CDLL(None, use_errno=True).renameat2(-100, old, -100, new, 1) != 0:
    if (number := ctypes.get_errno()) != errno.EEXIST:
        sys.exit(os.strerror(number))
    os.rename(old, new)' "$0" "$1" """
MAPPED_START = b"_mapped_"  # What that writer puts in place of the first bytes.
Reading = tuple[bytes, int | None]  # The bytes, and the name's version if this door shows it.


class Python:
    """A `wick` connection, or anything that it returned, with the exceptions translated."""

    def __init__(self, node: str, login: str = "") -> None:
        self.env = Command(node, login).env
        with mock.patch.dict(os.environ, self.env):
            self.w = wick.connect(node=node, timeout=TIMEOUT)

    @staticmethod
    def do(call: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        try:
            return call(*arguments, **keywords)
        except wick.OutcomeUnknown as error:
            raise Failed("unknown", str(error)) from None
        except wick.Error as error:
            raise Failed(error.code, str(error)) from None

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return lambda *arguments, **keywords: self.do(getattr(self.w, name), *arguments, **keywords)

    def submit(self, *arguments: Any, **keywords: Any) -> Any:
        job = self.do(self.w.submit, *arguments, **keywords)
        needs.add(lambda: processors_of(job))
        return job

    def spawn(self, processor: str, *arguments: Any, **keywords: Any) -> Any:
        needs.add(lambda: [processor])
        return self.do(self.w.spawn, processor, *arguments, **keywords)

    def put(self, path: str, data: bytes, if_version: int | None = None) -> int | None:
        return int(self.save(path, data, if_version=if_version).version)

    def processor_names(self) -> list[str]:
        return sorted(each.name for each in self.processors())

    def get(self, path: str) -> Reading:
        entry = self.lookup(path)
        try:
            return self.read(entry.capability), entry.version
        except Failed as failure:
            raise Failed(f"unreadable:{failure.args[0]}", failure.args[1]) from None


def processors_of(job: Any) -> list[str]:
    """A task shows only its last attempt's. That is the one that counts if it has failed for good."""
    try:
        return [task.node if task.attempts == 1 or task.state == "failed" else needs.ANY_PROCESSOR
                for task in Python.do(job.tasks)]
    except Failed:
        return [needs.ANY_PROCESSOR]


class Command:
    def __init__(self, node: str, login: str = "") -> None:
        needs.workstations.add(node)
        self.env = {**os.environ, "WICK_NODE": node, **({"WICK_LOGIN": login} if login else {})}

    def run(self, *words: str, data: bytes = b"") -> bytes:
        done = subprocess.run(["wick", "--json", "--timeout", f"{TIMEOUT}s", *words], input=data,
                              env=self.env, capture_output=True)
        said = (done.stdout[-300:] + done.stderr).decode(errors="replace")
        if done.returncode == 1:
            # A `cat` that fails half way has already printed some of the file.
            raise Failed(json.loads(done.stdout[done.stdout.rindex(b'{"error"'):])["error"], said)
        if done.returncode != 0:
            raise Failed("unknown" if done.returncode == 123 else f"status {done.returncode}", said)
        return done.stdout

    def put(self, path: str, data: bytes) -> int | None:
        self.run("put", "-", path, data=data)
        return None

    def get(self, path: str) -> Reading:
        return self.run("cat", path), None

    def unlink(self, path: str) -> None:
        self.run("rm", path)

    def rename(self, old: str, new: str) -> None:
        self.run("mv", old, new)

    @contextlib.contextmanager
    def noting_holders(self, target: str, read: Event) -> Iterator[None]:
        """If the block fails, adds the servers that have the file, since only their loss can excuse that."""
        try:
            yield
        except Failed:
            read["end"] = now()
            with contextlib.suppress(Failed):
                read["holders"] = json.loads(self.run("stat", target))["servers"]
            raise


class Mount:
    """Each has a mount to itself, since programs on one mount see each other's drafts."""

    def __init__(self, node: str, folder: Path, login: str = "") -> None:
        self.folder = folder
        folder.mkdir()
        Command(node, login).run("mount", "--cache", "4M", str(folder))

    def close(self) -> None:
        subprocess.run(["wick", "unmount", "--lazy", self.folder], check=True)
        self.folder.rmdir()

    def do(self, call: Callable[..., Any], *paths: str, eio: str = "unknown") -> Any:
        """`EIO` is definite for one change, but a call that makes several may have made the earlier ones."""
        try:
            return call(*(self.folder / path.lstrip("/") for path in paths))
        except OSError as error:
            outcomes = {errno.ETIMEDOUT: "unknown", errno.EIO: eio, errno.ENOENT: "not_found",
                        errno.ENOSPC: "no_space", errno.EEXIST: "exists", errno.ESTALE: "stale"}
            raise Failed(outcomes.get(error.errno or 0, f"errno {error.errno}"), str(error)) from None

    def put(self, path: str, data: bytes) -> int | None:
        self.do(lambda file: file.write_bytes(data), path, eio="unavailable")
        return None

    def get(self, path: str) -> Reading:
        return self.do(Path.read_bytes, path), None

    def unlink(self, path: str) -> None:
        self.do(os.unlink, path, eio="unavailable")

    def rename(self, old: str, new: str) -> None:
        self.do(os.rename, old, new, eio="unavailable")

    def die_writing(self, path: str) -> None:
        self.do(lambda file: subprocess.run(["bash", "-c", DEATH, file], capture_output=True), path)

    def die_mapping(self, path: str, data: bytes) -> None:
        self.do(lambda file: subprocess.run(["bash", "-c", MAPPED_DEATH, file], input=data,
                                            capture_output=True), path)


class Job:
    """Each call is a job, so it meets a processor's caches. One that fails may have done its work."""

    def __init__(self, node: str) -> None:
        self.python = Python(node)

    def outcome(self, wait: Callable[..., Any], timeout: float | None = None) -> Any:
        try:
            return self.python.do(wait, timeout=timeout)
        except Failed as failure:
            raise Failed("unknown", failure.args[1]) from None

    def execute(self, words: list[str], data: bytes) -> Any:
        return self.outcome(self.python.submit(words, input=data).wait)

    def run(self, script: str, *paths: str, data: bytes = b"") -> bytes:
        result = self.execute(["bash", "-c", script, *(f"/wick{path}" for path in paths)], data)
        if result.status != 0:
            said = result.stderr.decode() + result.reason
            raise Failed("not_found" if os.strerror(errno.ENOENT) in said else "unknown", said)
        return bytes(result.stdout)

    def put(self, path: str, data: bytes) -> int | None:
        self.run('cat > "$0"', path, data=data)
        return None

    def get(self, path: str) -> Reading:
        return self.run('cat "$0"', path), None

    def unlink(self, path: str) -> None:
        self.run('unlink "$0"', path)

    def rename(self, old: str, new: str) -> None:
        self.run(RENAME, old, new)

    def die_writing(self, path: str) -> None:
        with contextlib.suppress(Failed):
            self.run(DEATH, path)

    def die_mapping(self, path: str, data: bytes) -> None:
        with contextlib.suppress(Failed):
            self.run(MAPPED_DEATH, path, data=data)


class Spawn(Job):
    """Each call is a process on the first processor, which is thus kept busy."""

    def __init__(self, node: str) -> None:
        super().__init__(node)
        self.processor = self.python.processor_names()[0]

    def execute(self, words: list[str], data: bytes) -> Any:
        process = self.python.spawn(self.processor, words, input=data)
        try:
            return self.outcome(process.wait, TIMEOUT)
        finally:
            with contextlib.suppress(Failed):
                self.python.destroy(process.capability)


Door = Python | Command | Mount | Job

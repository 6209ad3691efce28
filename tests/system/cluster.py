"""The fixture for tests that drive real processes: a cluster in a folder of its own.

Run one file with `cd tests/system && python3 -m unittest -v test_NAME`. $WICK_BUILD names another
build folder, $WICK_KEEP keeps the clusters' folders, with their logs, and $WICK_SLOW adds the tests that
take minutes.
"""

import ast
import contextlib
import functools
import inspect
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import unittest
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, ClassVar, TypeVar

SOURCE = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("WICK_BUILD", SOURCE / "build")).resolve()
WICK = BUILD / "wick"
CORES = len(os.sched_getaffinity(0))
CRASH_MARKS = (b"Sanitizer", b"runtime error:", b"panic", b"terminate called")

sys.path.insert(0, str(BUILD / "python"))

# The sanitizers' runtime is preloaded into Python, for the extension, and must not pass to other programs.
SANITIZED = (BUILD / "sanitized-python").exists()
if SANITIZED:
    sys.executable = str(BUILD / "sanitized-python")
    for variable in ("LD_PRELOAD", "ASAN_OPTIONS"):
        os.environ.pop(variable, None)

slow = unittest.skipUnless(os.environ.get("WICK_SLOW"), "it takes minutes; set WICK_SLOW=1")

T = TypeVar("T")
Word = str | bytes | int | Path


def last_step(test: Callable[..., None]) -> range:
    """The lines of its last statement, not counting one that only cleans up."""
    lines, first = inspect.getsourcelines(test)
    step: Any = ast.parse("class Its:" + "\n" * (first - 1) + "".join(lines))
    while hasattr(step, "body"):
        step = step.body[-1]
    return range(step.lineno, step.end_lineno + 1)


def known_bug(symptom: str) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """Marks a test that is expected to fail, for a case in the README's known issues or docs/limits.md.

    Its last statement shows the symptom. Unlike with `expectedFailure`, a race that happens to go well does
    not fail the run, and a crash or a failure of any other statement does.
    """
    def mark(test: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(test)
        def marked(self: unittest.TestCase) -> None:
            try:
                test(self)
            except AssertionError as failure:
                places = traceback.extract_tb(failure.__traceback__)
                if not any(at.name == test.__name__ and at.lineno in last_step(test) for at in places):
                    raise
                self.skipTest(f"expected failure: {symptom}: {str(failure)[:200]}")
        return marked
    return mark


def eventually(look: Callable[[], T], seconds: float = 30, what: str = "the condition") -> T:
    """The first true value that `look` gives."""
    deadline = time.monotonic() + seconds
    while not (value := look()):
        if time.monotonic() > deadline:
            raise AssertionError(f"{what} did not come about in {seconds} s")
        time.sleep(0.05)
    return value


def children(pid: int) -> list[int]:
    """None, if the process has gone."""
    try:
        return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    except (FileNotFoundError, ProcessLookupError):
        return []


def pids_of(command: str) -> list[int]:
    wanted = command.replace(" ", "\0").encode() + b"\0"
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "cmdline").read_bytes() == wanted:
                found.append(int(process.name))
        except OSError:
            pass
    return found


def witnesses_in_memory(folder: Path) -> list[Path]:
    """Those of the nodes at or below this folder."""
    found = []
    for file in Path("/dev/shm").glob("wick-witness-*"):
        with contextlib.suppress(OSError):
            if f"\n{folder.resolve()}" in file.read_text():
                found.append(file)
    return found


class Cluster:
    """A cluster's folder, beside a scratch folder for the test's own files. Nothing runs until `up`."""

    def __init__(self) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="wick-test-"))
        self.dir = self.root / "cluster"
        self.scratch = self.root / "scratch"
        self.scratch.mkdir()
        self.prefix: list[str] = []  # Goes before every command.
        self.env = {key: value for key, value in os.environ.items() if not key.startswith("WICK_")}
        self.env.update(WICK_DIR=str(self.dir), PYTHONPATH=str(BUILD / "python"),
                        PATH=f"{BUILD}:{os.environ['PATH']}")

    def start(self, *words: Word, node: str | None = None, env: Mapping[str, str] | None = None,
              wrapper: Sequence[str] = (), **options: Any) -> "subprocess.Popen[bytes]":
        """Starts `wick WORDS` and does not wait for it. `options` are for `Popen`."""
        command = [word if isinstance(word, bytes) else str(word)
                   for word in (*self.prefix, *wrapper, WICK, *words)]
        environment = {**self.env, **({"WICK_NODE": node} if node else {}), **(env or {})}
        return subprocess.Popen(command, env=environment, **{"cwd": self.scratch, **options})

    def run(self, *words: Word, status: int | None = 0, input: bytes = b"", node: str | None = None,
            env: Mapping[str, str] | None = None,
            seconds: float = 180) -> "subprocess.CompletedProcess[bytes]":
        """Runs `wick WORDS`, and fails the test unless it exits with `status`; None takes any."""
        pipe = subprocess.PIPE
        # `submit` would warn of a pipe that it finds still open.
        source = subprocess.DEVNULL if not input and "submit" in words else pipe
        with self.start(*words, node=node, env=env, stdin=source, stdout=pipe, stderr=pipe) as process:
            try:
                out, err = process.communicate(input, timeout=seconds)
            finally:
                process.kill()
        if status not in (None, process.returncode) or b"Sanitizer" in err:
            raise AssertionError(f"wick {words} gave {process.returncode}: {err.decode(errors='replace')}")
        return subprocess.CompletedProcess(process.args, process.returncode, out, err)

    def text(self, *words: Word, **options: Any) -> str:
        """What the command prints, without the last line end."""
        return os.fsdecode(self.run(*words, **options).stdout).removesuffix("\n")

    def json(self, *words: Word, **options: Any) -> Any:
        return json.loads(self.run("--json", *words, **options).stdout)

    def error(self, *words: Word, status: int | None = 1, **options: Any) -> str:
        """The one line with which the command must fail."""
        lines = self.run(*words, status=status, **options).stderr.decode().splitlines()
        if len(lines) != 1 or not lines[0].startswith("wick: "):
            raise AssertionError(f"wick {words} should have said one line, but said {lines}")
        return lines[0]

    def up(self, servers: int = 3, processors: int = 0, workstations: int = 1, slots: int = 2) -> "Cluster":
        self.run("up", "--servers", servers, "--processors", processors, "--workstations", workstations,
                 "--slots", slots)
        return self

    def write_settings(self, **settings: str | int | bool | list[str]) -> None:
        """Adds or replaces keys in wick.toml. They apply to the nodes that start afterwards."""
        file = self.dir / "wick.toml"
        kept = [line for line in file.read_text().splitlines() if line.partition(" = ")[0] not in settings]
        added = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        file.write_text("\n".join(kept + added) + "\n")

    def configure(self, **settings: str | int | bool | list[str]) -> None:
        """Writes the settings and restarts the cluster, so that they apply."""
        self.write_settings(**settings)
        self.run("down")
        self.run("up")

    def nodes(self) -> dict[str, Any]:
        return {node["name"]: node for node in self.json("status")["nodes"]}

    def full_status(self) -> Any:
        """The first status that lacks no leader and no count. A server that stalls leaves gaps in one."""
        def look() -> Any:
            status = self.json("status")
            led = all(group["leader"] for group in status["groups"])
            return led and status["files_short_of_copies"] is not None and status
        return eventually(look, what="a status with every leader and count")

    def figures(self, flag: str = "--counters") -> Any:
        """Each running node's figures. It waits for a node that stalls, so none may be paused."""
        return self.json("status", flag, "--timeout", 30)

    def leader(self, group: str) -> str:
        """Waits until the group, such as "run" or "names-0", has a leader."""
        def look() -> str:
            leaders = {each["name"]: each["leader"] for each in self.json("status")["groups"]}
            return leaders[group] or ""
        return eventually(look, what=f"a leader of {group}")

    def data(self, name: str) -> Path:
        return self.dir / "nodes" / name / "data"

    def delete(self) -> None:
        """Deletes the folders, and what the stopped servers have in memory."""
        for file in witnesses_in_memory(self.root):
            file.unlink(missing_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def close(self) -> None:
        """Stops the nodes, and fails the test if one of them had crashed."""
        self.run("down")
        logs = {log.parent.name: log.read_bytes() for log in self.dir.glob("nodes/*/log")}
        if not os.environ.get("WICK_KEEP"):
            self.delete()
        for name, log in logs.items():
            if any(mark in log for mark in CRASH_MARKS):
                raise AssertionError(f"{name} crashed:\n{log[-8000:].decode(errors='replace')}")


class ClusterTest(unittest.TestCase):
    """The tests of a class share `self.cluster`, made by `up(**shape)`; a `shape` of None makes none."""

    shape: ClassVar[dict[str, int] | None] = {}
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        if cls.shape is not None:
            cls.cluster = Cluster()
            cls.addClassCleanup(cls.cluster.close)
            cls.cluster.up(**cls.shape)

    def new_cluster(self) -> Cluster:
        """One for this test alone, not yet up."""
        cluster = Cluster()
        self.addCleanup(cluster.close)
        return cluster

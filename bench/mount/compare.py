#!/usr/bin/env python3
"""Times work through the mount beside a local disk, MooseFS and SeaweedFS, taking turns. Run it as root."""

import argparse
import contextlib
import filecmp
import functools
import itertools
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import SYSTEMS, WICK, FileSystem, Wick, enter_private_network, run, set_loss  # noqa: E402
from rivals import touch_memory  # noqa: E402

Figures = Iterator[tuple[str, float]]

HEADERS = ("algorithm", "iostream", "map", "memory", "string", "vector")
SOURCE = "".join(f"#include <{name}>\n" for name in HEADERS) + """
int main() {
  auto counts = std::make_shared<std::map<std::string, std::vector<int>>>();
  int place = 0;
  for (std::string word; std::cin >> word;) (*counts)[word].push_back(place++);
  for (auto& [word, places] : *counts) {
    std::sort(places.rbegin(), places.rend());
    std::cout << word << ' ' << places.front() << std::endl;
  }
}
"""


def milliseconds(*words: str | Path) -> float:
    start = time.perf_counter()
    run(*words)
    return 1000 * (time.perf_counter() - start)


class Times(NamedTuple):
    """In milliseconds."""

    whole: float
    waits: float  # All but the compiler's own instructions, whose speed varies most on a virtual machine.


def timed_compile(launcher: list[str | Path], *words: str | Path) -> Times:
    start = time.perf_counter()
    user_time = run(*launcher, "bash", "-c", 'TIMEFORMAT=%U; { time "$@"; } 2>&1', "bash", *words)
    whole = 1000 * (time.perf_counter() - start)
    return Times(whole, whole - 1000 * float(user_time))


class Bench:
    def __init__(self, scratch: Path, options: argparse.Namespace) -> None:
        self.scratch = scratch
        self.options = options
        self.calls = WICK.with_name("bench_file_calls")
        said = subprocess.run("g++ -xc++ -E -v /dev/null".split(), capture_output=True, text=True).stderr
        self.search_path = [os.path.normpath(line.strip()) for line in said.splitlines() if line[:2] == " /"
                            and " " not in line[1:]]
        self.make_inputs(scratch / "inputs")
        run("tar", "-C", self.search_path[0], "-cf", scratch / "tree.tar", ".")
        self.compile_with(scratch / "inputs", "-c", "right.o")

    def make_inputs(self, inputs: Path) -> None:
        """All the standard headers, and 100 small files."""
        packages = ("libc6-dev", "linux-libc-dev", "libstdc++-12-dev", "libgcc-12-dev")
        for file in map(Path, run("dpkg", "-L", *packages).splitlines()):
            if file.is_file() and "include" in file.parts:
                copy = inputs / file.relative_to("/")
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(file, copy)
        (inputs / "words.cc").write_text(SOURCE)
        (inputs / "a/b/c").mkdir(parents=True)
        for number in range(100):
            (inputs / f"a/b/c/{number}").write_bytes(os.urandom(4096))

    def load(self, system: FileSystem) -> None:
        if isinstance(system, Wick):
            system.command("put", "-r", self.scratch / "inputs", "/inputs")
            system.command("seal", "/inputs", "/sealed")
            return
        with system.mount() as root:
            # One file at a time: SeaweedFS fails some closes when several copies start together.
            run("cp", "-r", self.scratch / "inputs", root)

    def kinds(self, system: FileSystem) -> list[tuple[str, str]]:
        """The folders that hold the inputs, each with what it adds to a label."""
        return [("inputs", ""), ("sealed", ", sealed")] if isinstance(system, Wick) else [("inputs", "")]

    def compiler(self, inputs: Path, step: str) -> list[str]:
        path = [f"-isystem{inputs}{folder}" for folder in self.search_path]
        return ["g++", "-O1", step, "-nostdinc", *path, f"{inputs}/words.cc"]

    def compile_with(self, inputs: Path, step: str, output: str) -> float:
        return milliseconds(*self.compiler(inputs, step), "-o", self.scratch / output)

    def small(self, system: FileSystem) -> Figures:
        with system.mount() as root:
            for (folder, kind), call in itertools.product(self.kinds(system), ("stat", "missing", "open")):
                yield f"warm {call}, µs{kind}", 1e6 * float(run(self.calls, call, root / folder / "a/b/c"))

    def checked_compile(self, inputs: Path) -> Times:
        took = timed_compile([], *self.compiler(inputs, "-c"), "-o", self.scratch / "words.o")
        assert filecmp.cmp(self.scratch / "words.o", self.scratch / "right.o", shallow=False)
        return took

    def compile_in_job(self, wick: Wick, folder: str) -> Times:
        """From the launch, until the output has been saved and named."""
        took = timed_compile([WICK, "--dir", wick.folder / "cluster", "run", "--"],
                             *self.compiler(Path("/wick", folder), "-c"), "-o", "/wick/words.o")
        wick.command("get", "/words.o", self.scratch / "fetched.o")
        assert filecmp.cmp(self.scratch / "fetched.o", self.scratch / "right.o", shallow=False)
        wick.command("rm", "/words.o")
        (self.scratch / "fetched.o").unlink()
        return took

    def compile(self, system: FileSystem) -> Figures:
        for folder, kind in self.kinds(system):
            with system.mount() as root:
                for state in ("cold", "warm"):
                    yield f"{state} compile, ms{kind}", self.checked_compile(root / folder).whole
            if isinstance(system, Wick):
                system.command("node", "stop", "p0")
                system.command("node", "start", "p0")
                system.command("run", "--", "true")
                yield f"cold job, ms{kind}", self.compile_in_job(system, folder).whole

    def warm(self, system: FileSystem) -> Figures:
        """Each compile beside the local ones just before and after it, since a few percent are at stake."""
        if not isinstance(system, Wick):
            return
        with system.mount() as root:
            compiles = {}
            for folder, kind in self.kinds(system):
                compiles[f"mount{kind}"] = functools.partial(self.checked_compile, root / folder)
                compiles[f"job{kind}"] = functools.partial(self.compile_in_job, system, folder)
            for compile in compiles.values():
                compile()
            before = self.checked_compile(self.scratch / "inputs")
            for label, compile in list(compiles.items()) * 5:
                took, after = compile(), self.checked_compile(self.scratch / "inputs")
                local = Times((before.whole + after.whole) / 2, (before.waits + after.waits) / 2)
                yield f"{label}, %", 100 * (took.whole / local.whole - 1)
                yield f"{label}, waits, %", 100 * (took.waits - local.waits) / local.whole
                before = after

    def delay(self, system: FileSystem) -> Figures:
        """What 2 ms each way adds to a cold compile's reading, in round trips."""
        if not isinstance(system, Wick):
            return
        for folder, kind in self.kinds(system):
            times = []
            for delay in ("0ms", "2ms"):
                system.command("fault", "net", "--delay", delay)
                with system.mount() as root:
                    times.append(self.compile_with(root / folder, "-E", "words.ii"))
            system.command("fault", "heal")
            yield f"round trips{kind}", (times[1] - times[0]) / 4

    def tar(self, system: FileSystem) -> Figures:
        name = f"tree{system.mounts}-{time.monotonic_ns()}"
        with system.mount() as root, system.mount() as other:
            (root / name).mkdir()
            yield "tar, ms", milliseconds("tar", "-C", root / name, "-xf", self.scratch / "tree.tar")
            set_loss(0)
            run("diff", "-r", self.search_path[0], other / name)

    def stream(self, system: FileSystem) -> Figures:
        size = self.options.mebibytes
        folder = f"large{time.monotonic_ns()}"
        if not self.options.untouched:
            touch_memory(5 * size)
        with system.mount() as root:
            (root / folder).mkdir()
            yield "write, MiB/s", size / float(run(self.calls, "write", root / folder / "f", str(size)))
        # Each by a new client.
        copies = {", first": folder, "": folder}
        if isinstance(system, Wick):
            system.command("seal", f"/{folder}", f"/{folder}-sealed")
            copies[", sealed"] = f"{folder}-sealed"
        for kind, copy in copies.items():
            with system.mount() as root:
                seconds = float(run(self.calls, "read", root / copy / "f", str(size)))
                yield f"read, MiB/s{kind}", size / seconds
        with system.mount() as root:
            shutil.rmtree(root / folder)


def main() -> None:
    works = ["small", "compile", "warm", "delay", "tar", "stream"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work", nargs="+", choices=works, default=works)
    parser.add_argument("--systems", nargs="+", choices=list(SYSTEMS), default=list(SYSTEMS))
    parser.add_argument("--loss", type=int, default=2, help="percent of packets, each way")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--mebibytes", type=int, default=2048)
    parser.add_argument("--untouched", action="store_true", help="do not use the memory once before a stream")
    parser.add_argument("--each", action="store_true", help="also print every run's figure as it comes")
    options = parser.parse_args()
    enter_private_network()

    with tempfile.TemporaryDirectory(prefix="wick-bench-") as scratch, contextlib.ExitStack() as running:
        bench = Bench(Path(scratch), options)
        systems = [running.enter_context(SYSTEMS[name](Path(scratch))) for name in options.systems]
        for system in systems:
            system.start()
            if {"small", "compile", "warm", "delay"} & set(options.work):
                bench.load(system)
        for name in options.work:
            work: Callable[[FileSystem], Figures] = getattr(bench, name)
            figures: dict[tuple[str, str], list[float]] = defaultdict(list)
            for system in systems * options.rounds:
                set_loss(0 if name == "delay" else options.loss)
                for label, figure in work(system):
                    figures[label, system.name].append(figure)
                    if options.each:
                        print(f"{label}: {system.name} {figure:.1f}", flush=True)
            for (label, system_name), runs in sorted(figures.items()):
                print(f"{label:26}{system_name:10}{statistics.median(runs):8.1f}",
                      f"({min(runs):.1f} to {max(runs):.1f})")
            print(f"load {os.getloadavg()[0]:.0f}", flush=True)


if __name__ == "__main__":
    main()

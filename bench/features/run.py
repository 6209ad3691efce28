#!/usr/bin/env python3
"""Times each everyday operation through the command, Python and the mount, and checks every answer.

It makes a cluster of its own, with the built-in 2% loss. Every repeat has fresh names and bytes.
"""

import itertools
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, stop_for_good  # noqa: E402

sys.path.insert(0, str(WICK.parent / "python"))
import wick  # noqa: E402

FRESH = (f"n{number}" for number in itertools.count())
STANDARD_HEADERS = ("algorithm", "functional", "iostream", "map", "memory", "regex", "string", "vector")


def command(*words: str | Path, input: bytes = b"") -> bytes:
    return subprocess.run([WICK, *words], input=input, stdout=subprocess.PIPE, check=True).stdout


def milliseconds(work: Callable[[], object], expected: object = None) -> float:
    began = time.perf_counter()
    answer = work()
    took = time.perf_counter() - began
    if expected is not None and answer != expected:
        sys.exit("an answer was wrong")
    return took * 1000


def copy_with_cp(source: Path, copy: Path) -> None:
    subprocess.run(["cp", "-r", source, copy], check=True)


class Features:
    """Each method gives one time for each of the command, Python and the mount."""

    def __init__(self, scratch: Path) -> None:
        self.scratch = scratch
        self.mount = scratch / "mount"
        self.w = wick.connect()
        self.other = wick.connect()

    def save(self, size: int) -> list[float]:
        data, names = os.urandom(size), [next(FRESH) for _ in range(3)]
        local = self.scratch / "local"
        local.write_bytes(data)
        times = [milliseconds(lambda: command("put", local, f"/{names[0]}")),
                 milliseconds(lambda: self.w.save(f"/{names[1]}", data)),
                 milliseconds(lambda: (self.mount / names[2]).write_bytes(data))]
        for name in names:
            milliseconds(lambda: self.other.read(f"/{name}"), data)
        return times

    def read(self, size: int) -> list[float]:
        data, name = os.urandom(size), next(FRESH)
        self.other.save(f"/{name}", data)
        return [milliseconds(lambda: command("cat", f"/{name}"), data),
                milliseconds(lambda: self.w.read(f"/{name}"), data),
                milliseconds((self.mount / name).read_bytes, data)]

    def make_tree(self, files: int) -> str:
        name = next(FRESH)
        for number in range(files):
            folder = self.scratch / name / f"d{number % 16 if files <= 2000 else 0}"
            folder.mkdir(parents=True, exist_ok=True)
            (folder / f"f{number}").write_bytes(os.urandom(number % 9000))
        return name

    def put_tree(self, files: int) -> str:
        name = self.make_tree(files)
        command("put", "-r", self.scratch / name, f"/{name}")
        return name

    def copy_tree(self, files: int) -> list[float | None]:
        name = self.make_tree(files)
        local = self.scratch / name
        times = [milliseconds(lambda: command("put", "-r", local, f"/{name}")), None,
                 milliseconds(lambda: copy_with_cp(local, self.mount / f"{name}b"))]
        for copy in (name, f"{name}b"):
            subprocess.run(["diff", "-r", local, self.mount / copy], check=True)
        return times

    def fetch_tree(self, files: int) -> list[float | None]:
        name = self.put_tree(files)
        copies = [self.scratch / next(FRESH) for _ in range(2)]
        times = [milliseconds(lambda: command("get", "-r", f"/{name}", copies[0])), None,
                 milliseconds(lambda: copy_with_cp(self.mount / name, copies[1]))]
        for copy in copies:
            subprocess.run(["diff", "-r", self.scratch / name, copy], check=True)
        return times

    def listing(self, files: int) -> list[float]:
        folder = f"{self.put_tree(files)}/d0"
        return [milliseconds(lambda: command("ls", f"/{folder}").count(b"\n"), files),
                milliseconds(lambda: sum(1 for _ in self.w.list(f"/{folder}")), files),
                milliseconds(lambda: len(os.listdir(self.mount / folder)), files)]

    def remove_tree(self, files: int) -> list[float]:
        names = [self.put_tree(files) for _ in range(3)]
        times = [milliseconds(lambda: command("rm", "-r", f"/{names[0]}")),
                 milliseconds(lambda: self.w.remove_tree(f"/{names[1]}")),
                 milliseconds(lambda: shutil.rmtree(self.mount / names[2]))]
        milliseconds(lambda: [name for name in names if (self.mount / name).exists()], [])
        return times

    def rename(self) -> list[float]:
        names = [next(FRESH) for _ in range(4)]
        self.other.save(f"/{names[0]}", b"moved")
        times = [milliseconds(lambda: command("mv", f"/{names[0]}", f"/{names[1]}")),
                 milliseconds(lambda: self.w.rename(f"/{names[1]}", f"/{names[2]}")),
                 milliseconds(lambda: (self.mount / names[2]).rename(self.mount / names[3]))]
        milliseconds(lambda: self.other.read(f"/{names[3]}"), b"moved")
        return times

    def run(self) -> list[float | None]:
        word = next(FRESH)
        return [milliseconds(lambda: command("run", "--", "echo", "-n", word), word.encode()),
                milliseconds(lambda: self.w.submit(["echo", "-n", word]).wait().stdout, word.encode()), None]


def compile_in_a_job(scratch: Path) -> None:
    """With the compiler's own headers in the name space, in turns with the same headers on a local disk."""
    said = subprocess.run(["g++", "-xc++", "-E", "-v", "-"], input="", capture_output=True, text=True).stderr
    folders = [os.path.realpath(word) for word in said.split("here:\n")[-1].split("End of")[0].split()]
    for root in {each for each in folders if not any(each.startswith(f"{other}/") for other in folders)}:
        command("mkdir", "-p", f"/sdk{os.path.dirname(root)}")
        command("put", "-r", root, f"/sdk{root}")
    source = "".join(f"#include <{header}>\n" for header in STANDARD_HEADERS).encode()
    command("put", "-", "/main.cc", input=source)
    (scratch / "main.cc").write_bytes(source)

    def words(prefix: str) -> list[str]:
        return ["g++", "-nostdinc", *(f"-isystem{prefix}{folder}" for folder in folders), "-c", "main.cc"]

    pairs = [(milliseconds(lambda: command("run", "--", *words("/wick/sdk"))),
              milliseconds(lambda: subprocess.run(words(""), cwd=scratch).returncode, 0)) for _ in range(16)]
    milliseconds(lambda: command("cat", "/main.o"), (scratch / "main.o").read_bytes())
    pool, local = (statistics.median(times) for times in zip(*pairs[1:]))
    print(f"A compile with the standard headers: {pairs[0][0]:.0f} cold, {pool:.0f} warm, {local:.0f} local")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="wick-features-") as folder:
        scratch = Path(folder)
        os.environ["WICK_DIR"] = str(scratch / "cluster")
        (scratch / "mount").mkdir()
        command("up")
        try:
            command("fault", "net", "--loss", "2")
            command("mount", scratch / "mount")
            each = Features(scratch)
            rows: list[tuple[Any, ...]] = [
                ("Save 3 KB", 15, each.save, 3000),
                ("Save 300 MB", 3, each.save, 300_000_000),
                ("Read 3 KB, cold", 15, each.read, 3000),
                ("Read 300 MB, cold", 3, each.read, 300_000_000),
                ("Copy in 2,000 files", 3, each.copy_tree, 2000),
                ("Copy them out", 3, each.fetch_tree, 2000),
                ("Remove them", 1, each.remove_tree, 2000),
                ("List 30,000 names", 1, each.listing, 30_000),
                ("Rename", 15, each.rename),
                ("Run `echo`", 15, each.run)]
            print("| Milliseconds | Command | Python | Mount |")
            for title, repeats, work, *size in rows:
                columns = zip(*(work(*size) for _ in range(repeats)))
                cells = ["" if None in times else f"{statistics.median(times):,.1f}" for times in columns]
                print("|", " | ".join([title, *cells]), "|", flush=True)
            compile_in_a_job(scratch)
        finally:
            subprocess.run([WICK, "unmount", "--lazy", scratch / "mount"])
            stop_for_good()


if __name__ == "__main__":
    main()

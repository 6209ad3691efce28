#!/usr/bin/env python3
"""Builds the fuzzers with clang-19, runs them side by side, and keeps a minimal corpus of what they find."""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CORPUS = Path(__file__).resolve().parent / "corpus"
SOURCE = CORPUS.parents[2]
BUILD = SOURCE / "build-fuzz"
# That check keeps a second stack for every fiber, and never gives one back.
ASAN_OPTIONS = "detect_stack_use_after_return=0"


def fuzz(target: str, seconds: int) -> bool:
    corpus = CORPUS / f"{target}.hex"
    with tempfile.TemporaryDirectory() as found, tempfile.TemporaryDirectory() as kept:
        for number, line in enumerate(corpus.read_text().split()):
            Path(found, str(number)).write_bytes(bytes.fromhex(line))
        common = [str(BUILD / "fuzzer"), "-max_len=256", "-timeout=60", f"-artifact_prefix={BUILD}/{target}-"]
        search = [f"-max_total_time={seconds}", "-len_control=10", found]
        for step in (search, ["-set_cover_merge=1", "-use_counters=0", kept, found]):
            result = subprocess.run(
                common + step,
                env=os.environ | {"WICK_FUZZ_TARGET": target, "ASAN_OPTIONS": ASAN_OPTIONS},
                capture_output=True,
                errors="replace",
            )
            lines = result.stderr.splitlines()
            shown = 40 if result.returncode else 1
            print(target, *lines[-shown:], sep="\n  ")
            if result.returncode:
                return False
        corpus.write_text("".join(sorted(path.read_bytes().hex() + "\n" for path in Path(kept).iterdir())))
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="*", default=sorted(path.stem for path in CORPUS.glob("*.hex")))
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    options = ["-GNinja", "-DCMAKE_CXX_COMPILER=clang++-19", "-DWICK_SANITIZE=ON", "-DWICK_FUZZ=ON"]
    subprocess.run(["cmake", "-S", SOURCE, "-B", BUILD, *options], check=True)
    subprocess.run(["ninja", "-C", BUILD, f"-j{arguments.jobs}", "fuzzer"], check=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        passed = list(pool.map(lambda target: fuzz(target, arguments.seconds), arguments.targets))
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()

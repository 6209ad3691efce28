#!/usr/bin/env python3
"""Puts this tree's `wick bench studio` into a checkout of the first release, 7bee117, in place of its own.

Built there, it launches the same jobs and reads their outputs with the same code, through that release's
client and servers. Nothing else in the checkout changes.
"""

import argparse
import re
from pathlib import Path

GENERATOR = Path(__file__).resolve().parents[2] / "tools/bench/studio"
REPLACED = ("studio_command", "generators", "loads", "local_runs", "measurements", "report", "stage",
            "workload")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    sources = parser.parse_args().checkout / "src"
    bench = sources / "cli/bench"
    if not bench.is_dir():
        parser.error(f"{sources.parent} is not a checkout of the first release")

    def moved(include: re.Match[str]) -> str:
        """That release has no folders within a layer, and some of the client's headers are the node's."""
        *folders, name = include[1].split("/")
        for layer in ("cli/bench",) if folders[:1] == ["tools"] else (*folders[:1], "node"):
            if layer == "cli/bench" or (len(folders) > 1 and (sources / layer / name).exists()):
                return f'#include "{layer}/{name}"'
        return include[0]

    for old in list(bench.iterdir()):
        if old.stem in REPLACED:
            old.unlink()
    for file in GENERATOR.iterdir():
        (bench / file.name).write_text(re.sub(r'#include "(.+)"', moved, file.read_text()))


if __name__ == "__main__":
    main()

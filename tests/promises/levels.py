"""Shows what levels off: `levels.py FOLDER s0 'p*' mount` prints means for each sixth of a run."""

import fnmatch
import statistics
import sys
from pathlib import Path

from record import load

PARTS = 6


def main(folder: Path, patterns: list[str]) -> None:
    events = [event for event in load(folder, "faults") if event["op"] == "sample"]
    began, length = events[0]["end"], events[-1]["end"] - events[0]["end"]
    for pattern in patterns:
        samples = [event for event in events if fnmatch.fnmatch(event["node"], pattern)]
        print(f"{pattern}: {len({sample['pid'] for sample in samples})} processes in all")
        parts = [[sample for sample in samples if part <= (sample["end"] - began) / length * PARTS < part + 1]
                 for part in range(PARTS)]
        for what, unit in (("memory", 1 << 20), ("descriptors", 1), ("disk", 1 << 20)):
            means = [statistics.fmean(sample[what] for sample in part) / unit for part in parts]
            print(f"{what:>14}", *(f"{mean:7.1f}" for mean in means), "MiB" if unit > 1 else "")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])

#!/usr/bin/env python3
"""Adds up the reports that `wick bench studio --json` gave on several machines for one run.

Percentiles are of all the machines' samples together, rounded up to two digits.
"""

import argparse
import json
import math
from bisect import bisect_left
from collections import Counter
from itertools import accumulate
from pathlib import Path


def percentile_ms(counts: Counter[int], percent: int) -> float:
    times = sorted(counts)
    ranks = list(accumulate(counts[time] for time in times))
    return times[bisect_left(ranks, math.ceil(ranks[-1] * percent / 100))] / 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", nargs="+", type=Path)
    reports = [json.loads(path.read_text()) for path in parser.parse_args().report]
    for name in ("jobs_per_minute", "calls_per_second"):
        achieved, offered, failed = (sum(report[name][key] for report in reports)
                                     for key in ("achieved", "offered", "failed"))
        print(f"{name}: {achieved:.0f} of {offered:.0f}, {failed} failed")
    spreads = [{**report, **report["steps"]} for report in reports]
    for name in ("overhead", "cold_overhead", "warm_overhead", "control", "call_latency",
                 *reports[0]["steps"]):
        counts: Counter[int] = Counter()
        for spread in spreads:
            counts.update({int(time): count for time, count in spread[name]["counts_by_us"].items()})
        if counts:
            print(f"{name} ms:", *(f"{label} {percentile_ms(counts, percent):g}"
                                   for label, percent in (("p50", 50), ("p99", 99), ("max", 100))))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Adds up the reports that `wick bench studio --json` gave on several machines for one run.

Percentiles cannot be added, so each is given as the median machine's and the worst machine's.
"""

import argparse
import json
from pathlib import Path
from statistics import median


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", nargs="+", type=Path)
    reports = [json.loads(path.read_text()) for path in parser.parse_args().report]
    for name in ("jobs_per_minute", "calls_per_second"):
        achieved, offered, failed = (sum(report[name][key] for report in reports)
                                     for key in ("achieved", "offered", "failed"))
        print(f"{name}: {achieved:.0f} of {offered:.0f}, {failed} failed")
    spreads = [{**report, **report["steps"]} for report in reports]
    for name in ("overhead", "compile_overhead", "render_overhead", "control", "call_latency",
                 *reports[0]["steps"]):
        if counted := [spread[name] for spread in spreads if spread[name]["count"] > 0]:
            figures = {key: [each[key] for each in counted] for key in ("p50", "p99", "max")}
            print(f"{name} ms, median and worst of {len(counted)}:",
                  *(f"{key} {median(values):.1f} {max(values):.1f}" for key, values in figures.items()))


if __name__ == "__main__":
    main()

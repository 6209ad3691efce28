#!/usr/bin/env python3
"""Times real jobs whose inputs lie beside other jobs' outputs, at 2% loss and a 1 ms round trip.

Each kind runs twice: with the outputs in the inputs' folder, and then apart from it. The waits are those that
`wick trace` counts for names. Every output must equal a local run's. Missing programs are left out.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run, stop_for_good  # noqa: E402

sys.path.insert(0, str(WICK.with_name("python")))
import wick  # noqa: E402

PATH = "/usr/local/bin:/usr/bin:/bin"
MODULES = "argparse, csv, decimal, email.message, json, logging, pathlib, statistics, tempfile, zipfile"
INPUTS = {
    "report.py": f"import {MODULES}, sys, shots\nopen(sys.argv[1], 'w').write(json.dumps(shots.ALL))\n",
    "shots.py": "ALL = list(range(99))\n",
    "main.c": "".join(f"#include <{name}.h>\n" for name in "math pthread signal stdio stdlib unistd".split())
              + 'int main(void) { return puts("hello"); }\n',
    "main.cc": "#include <map>\n#include <string>\nstd::map<int, std::string> names;\n",
    "Makefile": "%.o: main.c\n\tgcc -I. -c $< -o $@\n",
    "list.pl": "use lib '.'; use File::Temp; use Getopt::Long; use JSON::PP; print encode_json([1 .. 99]);\n",
    "main.js": "console.log(require('./shots').join())\n",
    "shots.js": "module.exports = [1, 2, 3]\n",
    "list.tcl": "lappend auto_path .; package require msgcat; puts [clock format 0 -gmt 1]\n",
    "Hello.java": 'class Hello { public static void main(String[] words) { System.out.println("hi"); } }\n',
    "ball.pov": "light_source { <9, 9, -9> rgb 1 } sphere { 3 * z, 1 pigment { rgb x } }\n",
    "plate.ppm": "P3 64 64 255\n" + "9 99 199\n" * 4096,
}
KINDS = {
    "python": "python3 -B report.py {}.json",
    "gcc": "gcc -I. -c main.c -o {}.o",
    "g++": "g++ -I. -c main.cc -o {}.o",
    "clang": "clang -I. -c main.c -o {}.o",
    "make": "make -s {}.o",
    "link": "gcc -L. main.c -lm -o {}.exe",
    "perl": "perl list.pl > {}.json",
    "node": "node main.js > {}.txt",
    "tcl": "tclsh list.tcl > {}.txt",
    "java": "java -Xshare:auto -XX:TieredStopAtLevel=1 Hello.java > {}.txt",
    "povray": "povray -D -V +WT1 ball.pov +W32 +H24 +FB +O{}.bmp 2> /dev/null",
    "convert": "convert plate.ppm -blur 2 {}.pam",
    "tar": "tar c --mtime=@0 --owner=0 --group=0 --numeric-owner *.c *.py > {}.tar",
    "shell": "cat *.c *.cc *.py *.pl *.js *.pov > {0}.part && mv {0}.part {0}.txt",
}


def local_output(command: str) -> tuple[str, bytes]:
    with tempfile.TemporaryDirectory() as folder:
        for name, text in INPUTS.items():
            Path(folder, name).write_text(text)
        subprocess.run(command.format("out"), shell=True, cwd=folder, env={"PATH": PATH}, check=True)
        [output] = Path(folder).glob("out.*")
        return output.suffix, output.read_bytes()


def measure(client: Any, kind: str, beside: bool, options: argparse.Namespace) -> tuple[float, str]:
    """The median time, and a summary."""
    folder = f"/{kind}-{'beside' if beside else 'apart'}"
    outputs = "" if beside else "out/"
    client.mkdir(f"{folder}/out", parents=True)
    client.change(folder, {name: text.encode() for name, text in INPUTS.items()})
    for first in range(0, options.earlier, 100):
        client.change(f"{folder}/{outputs}", {f"early{first + each:05}.exr": b"x" for each in range(100)})
    suffix, right = local_output(KINDS[kind])

    def one_job(number: int) -> tuple[float, Any]:
        began = time.monotonic()
        name = f"{outputs}frame{number:05}"
        job = client.submit(["sh", "-c", KINDS[kind].format(name)], cwd=folder, env={"PATH": PATH})
        result = job.wait()
        took = 1000 * (time.monotonic() - began)
        if result.status != 0 or client.read(f"{folder}/{name}{suffix}") != right:
            raise SystemExit(f"{kind} went wrong: {result}")
        return took, job

    chance = random.Random(1)
    with ThreadPoolExecutor(2 * options.processors) as pool:
        futures = []
        for number in range(options.jobs):
            futures.append(pool.submit(one_job, number))
            time.sleep(chance.expovariate(options.jobs_per_second))
    # The first jobs make the folder busy, and its profile.
    times, jobs = zip(*(future.result() for future in futures[options.jobs // 3:]))
    waits = [json.loads(run(WICK, "trace", "--json", str(job.capability)))["attempts"][-1]["waits"]
             for job in jobs]
    figures = [statistics.median(times), statistics.quantiles(times, n=10)[-1],
               *(statistics.mean(each["names"][unit] for each in waits) for unit in ("count", "ms"))]
    if options.paths:
        longest: Counter[str] = Counter()
        for wait in (wait for each in waits for wait in each["longest"]):
            longest[f"{wait['for']} {re.sub('[0-9]+', '#', wait['path'])}"] += wait["ms"] / len(waits)
        print("   ", "; ".join(f"{path} {ms:.1f}" for path, ms in longest.most_common(5)))
    return figures[0], "".join(f"{figure:7.1f}" for figure in figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", nargs="+", choices=["all", *KINDS])
    parser.add_argument("--jobs", type=int, default=60, help="of each kind, in each place")
    parser.add_argument("--jobs-per-second", type=float, default=20)
    parser.add_argument("--processors", type=int, default=16)
    parser.add_argument("--earlier", type=int, default=300, help="outputs that the folder has already")
    parser.add_argument("--paths", action="store_true", help="also show the paths that were waited for most")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    kinds = [kind for kind in (KINDS if "all" in options.kind else options.kind)
             if shutil.which(KINDS[kind].split()[0], path=PATH)]
    with tempfile.TemporaryDirectory(prefix="wick-busy-") as scratch:
        os.environ["WICK_DIR"] = scratch
        run(WICK, "up", "--processors", options.processors, "--slots", 2)
        try:
            run(WICK, "fault", "net", "--loss", 2, "--delay", "500us")
            client = wick.connect()
            columns = f"{'p50':>7}{'p90':>7}{'waits':>7}{'ms':>7}"
            print(f"{'':8}{'Beside the inputs':>28} |{'Apart':>28}\n{'':8}{columns} |{columns}")
            extra = []
            for kind in kinds:
                beside, left = measure(client, kind, True, options)
                apart, right = measure(client, kind, False, options)
                extra.append(beside - apart)
                print(f"{kind:8}{left} |{right}", flush=True)
            print(f"A busy folder adds {statistics.mean(extra):.1f} ms")
        finally:
            stop_for_good()


if __name__ == "__main__":
    main()

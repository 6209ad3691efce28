#!/usr/bin/env python3
"""Times short jobs of a studio's kind, each on an input that has just been saved, beside a local disk.

The overhead runs until a mount has read the output, which must equal the local one. It needs Debian's
bison, ffmpeg, flac, groff, jq, lame, libjpeg-turbo-progs, netpbm, optipng, potrace, ruby and xsltproc.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cases import ENVIRONMENT, Case, shell
from run import cluster, restart_processors
from waits import core_ms

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run  # noqa: E402

PLACE = "show/tools/2027.1/linux"
SHOT = "show/seq/sh010"
STILL = "ppmforge -quiet -clouds -width 640 -height 360 -seed $N"
SOUND = "ffmpeg -v error -f lavfi -i anoisesrc=d=3:seed=$N:c=pink -ac 2 -bitexact -f wav -"
TABLE = "seq -f '{\"shot\": %g, \"take\": '$N'}' 9000"


def carried(program: str) -> str:
    """A script that installs the program with its libraries."""
    return (f"mkdir @/{program}; cp /usr/bin/{program} @/{program}; ldd /usr/bin/{program} | "
            f"awk '/=> \\// && !/\\/lib(c|m)\\.so/ {{ print $3 }}' | xargs cp -L -t @/{program}")


# What each installs, what prints its input, and its command. `@` stands for the folder of software.
PROGRAMS = {
    "cp": ("", "echo $N", "cp $IN $OUT"),
    "cjpeg": ("", STILL, "cjpeg -quality 98 -outfile $OUT $IN"),
    "optipng": ("", f"{STILL} | pnmtopng", "optipng -quiet -o1 -out $OUT $IN"),
    "potrace": ("", STILL, "potrace -k 0.7 -s -o $OUT $IN"),
    "lame": ("", SOUND, "lame --quiet -b 320 $IN $OUT"),
    "flac": (carried("flac"), SOUND, "LD_LIBRARY_PATH=@/flac @/flac/flac --totally-silent -o $OUT $IN"),
    "jq": ("", TABLE, "jq . $IN > $OUT"),
    "xsltproc": (carried("xsltproc") + "; echo '<stylesheet version=\"1.0\" "
                 "xmlns=\"http://www.w3.org/1999/XSL/Transform\"/>' > @/text.xsl",
                 "echo '<a>'; seq -f \"<b>%g $N</b>\" 20000; echo '</a>'",
                 "LD_LIBRARY_PATH=@/xsltproc @/xsltproc/xsltproc -o $OUT @/text.xsl $IN"),
    "ffmpeg": (carried("ffmpeg"), SOUND,
               "LD_LIBRARY_PATH=@/ffmpeg @/ffmpeg/ffmpeg -nostdin -v error -i $IN -bitexact -f ac3 $OUT"),
    "pod2man": ("cp -aL /usr/share/perl/5.36 @/perl; cp /usr/bin/pod2man @",
                "cat /usr/share/perl/5.36/Pod/Man.pm; echo \"# $N\"", "perl -I@/perl @/pod2man -d1 $IN $OUT"),
    "ruby": ("cp -a /usr/lib/ruby/3.1.0 @/ruby", "seq -f \"%g,$N\" 2000",
             "ruby -I@/ruby -rcsv -ryaml -rerb -e 'File.write(ARGV[1], CSV.read(ARGV[0]).to_yaml)' $IN $OUT"),
}


def install(folder: Path, names: list[str]) -> None:
    (folder / PLACE).mkdir(parents=True)
    for name in names:
        shell(PROGRAMS[name][0].replace("@", PLACE), folder)
        for part in ("in", "out"):
            (folder / SHOT / name / part).mkdir(parents=True)


def timed(launcher: list[str], name: str, number: int, top: Path) -> tuple[float, bytes]:
    command = PROGRAMS[name][2].replace("@", str(top / PLACE))
    command = command.replace("$IN", f"in/take{number}.dat").replace("$OUT", f"out/take{number}.dat")
    began = time.monotonic()
    subprocess.run([*launcher, "sh", "-c", command], cwd=top / SHOT / name, check=True,
                   env={**ENVIRONMENT, "WICK_DIR": os.environ["WICK_DIR"]}, stdin=subprocess.DEVNULL)
    output = (top / SHOT / name / f"out/take{number}.dat").read_bytes()
    return 1000 * (time.monotonic() - began), output


def measure(name: str, number: int, local: Path, mounted: Path) -> list[float]:
    def requests() -> int:
        counters = json.loads(run(WICK, "status", "--counters", "--json"))["p0"]
        return int(counters.get("mount_requests_total", 0))

    node = next(each["pid"] for each in json.loads(run(WICK, "status", "--json"))["nodes"]
                if each["name"] == "p0")
    path = f"{SHOT}/{name}/in/take{number}.dat"
    shell(f"N={number + 1}; ({PROGRAMS[name][1]}) > {path}", local)
    run(WICK, "put", local / path, f"/case/{path}")
    here, right = timed([], name, number, local)
    asked, used = requests(), core_ms(node)
    there, output = timed([str(WICK.resolve()), "run", "--"], name, number, mounted)
    used = core_ms(node) - used
    if output != right:
        sys.exit(f"{name}: the pool's output differs from the local one")
    return [here, there - here, requests() - asked, used]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", nargs="+", choices=["all", *PROGRAMS])
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--loss", type=float, default=2, help="percent of packets")
    parser.add_argument("--round-trip-us", type=int, default=1000)
    options = parser.parse_args()
    names = list(PROGRAMS) if "all" in options.program else options.program
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    with tempfile.TemporaryDirectory(prefix="wick-programs-") as scratch:
        local = Path(scratch, "local")
        install(local, names)
        with cluster(Case(lambda _: None, ""), Path(scratch)) as mounted:
            run(WICK, "fault", "net", "--loss", options.loss, "--delay", f"{options.round_trip_us // 2}us")
            print(f"{'ms':10}{'local':>8}  Overhead: first    cold    warm  Warm: requests core-ms")
            runs = {name: [measure(name, each, local, mounted) for each in range(3 + options.rounds)]
                    for name in names}
            restart_processors()
            for name, each in runs.items():
                cold = measure(name, len(each), local, mounted)[1]
                here, warm, requests, used = map(statistics.median, zip(*each[3:]))
                print(f"{name:10}{here:8.0f}{each[0][1]:17.0f}{cold:8.0f}{warm:8.0f}"
                      f"{requests:16.0f}{used:8.0f}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Counts what a warm job costs its own processor: requests from Linux, and the node's time on a core.

Counts mean the same on a busy machine. The software is installed in the name space, five folders deep, and
every run has an output of its own. It needs Debian's gcc, git, perl, python3-numpy, flake8, meson, groff,
tcl, sqlite3, jq and zip.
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

from cases import ENVIRONMENT, Case, make_notes, shell
from run import cluster

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run  # noqa: E402

PLACE = "show/tools/2027.1/linux"
PACKAGES = "/usr/lib/python3/dist-packages"
PYTHON = "PYTHONDONTWRITEBYTECODE=1 OPENBLAS_NUM_THREADS=1 PYTHONPATH=@ python3"
SOURCE = r"""printf '#include <%s.h>\n' stdio stdlib string math pthread unistd signal > a.c
             echo 'int main(void) { return puts("a"); }' >> a.c"""
OBJECTS = """mkdir @/o; for n in $(seq 200); do echo "int f$n(void) { return $n; }" > f$n.c; done
             gcc -fPIC -c f*.c; rm f*.c; mv f*.o @/o"""

# What each installs, and its command. `@` stands for its folder of software, and `%` for the run's own name.
PROGRAMS = {
    "true": ("", "true"),
    "gcc": (f"{SOURCE}; mkdir @/include; cd /usr/include; cp -aL *.h linux asm-generic x86_64-linux-gnu/* "
            "$(gcc -print-file-name=include)/std[ad]??.h $OLDPWD/@/include",
            "gcc -nostdinc -I@/include -c a.c -o %"),
    "numpy": (f"cp -aL {PACKAGES}/numpy @", f"{PYTHON} -c 'import numpy; numpy.save(\"%\", numpy.eye(9))'"),
    "numpy-redirected": ("", f"{PYTHON} -c 'import numpy; print(numpy.eye(9))' > %"),
    "libraries": (f"{OBJECTS}; mkdir @/lib; "
                  "for o in @/o/*; do gcc -shared $o -o @/lib/lib$(basename $o .o).so; done; "
                  "echo 'int main(void) { return 0; }' > m.c; "
                  "gcc m.c -L@/lib -Wl,--no-as-needed $(seq -f -lf%g 200) -o @/many",
                  "LD_LIBRARY_PATH=$PWD/@/lib @/many"),
    "link": ("", "gcc -shared @/o/*.o -o %"),
    "ar": ("", "ar rcsD % @/o/*.o"),
    "unpack": ("tar cf notes.tar notes/part*", "mkdir %; tar xf notes.tar -C %"),
    "zip": ("mv notes @", "zip -qr %.zip @/notes/part*"),
    "git": ("", "git --no-optional-locks -c safe.directory='*' -C @/notes status"),
    "grep": ("", "grep -r needle @/include/linux; true"),
    "find": ("", "find @/numpy -name '*.py' -size +9"),
    "perl": ("cp -aL /usr/share/perl/5.36 @/perl",
             "perl -I@/perl -MPod::Man -MTest::More -MJSON::PP -MFile::Temp -MMath::BigFloat -e 'print 1'"),
    "flake8": (f"cd {PACKAGES}; cp -aL flake8* pyflakes* pycodestyle* mccabe* $OLDPWD/@",
               f"{PYTHON} -m flake8 -j1 --exit-zero @/mccabe.py"),
    "meson": (f"cp -aL {PACKAGES}/mesonbuild @", f"{PYTHON} -m mesonbuild.mesonmain --version"),
    "pygments": (f"cp -aL {PACKAGES}/pygments @", f"{PYTHON} -m pygments -o %.html a.c"),
    "cmake": ("echo 'project(a C)\nadd_executable(a a.c)' > CMakeLists.txt",
              "cmake -Wno-dev -B % > /dev/null"),
    "sqlite": ("sqlite3 @/a.db 'create table t as select value from generate_series(1, 99999)'",
               "sqlite3 -readonly @/a.db 'select sum(value) from t'"),
    "cat": ("for n in $(seq 300); do echo $n > part.$n; done", "cat part.* | sort -o %"),
}


def install(folder: Path) -> None:
    (folder / PLACE).mkdir(parents=True)
    make_notes(folder)
    for script, _ in PROGRAMS.values():
        shell(script.replace("@", PLACE), folder)


def core_ms(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(each.read_text().split()[0]) for each in threads) / 1e6


def measure(command: str, folder: Path, node: int) -> list[float]:
    def requests() -> int:
        counters = json.loads(run(WICK, "status", "--counters", "--json"))["p0"]
        return int(counters.get("mount_requests_total", 0))

    asked, used, began = requests(), core_ms(node), time.monotonic()
    subprocess.run([WICK.resolve(), "run", "--", "sh", "-c", command], cwd=folder, check=True,
                   env={**ENVIRONMENT, "WICK_DIR": os.environ["WICK_DIR"]},
                   stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    took = time.monotonic() - began
    used = core_ms(node) - used
    return [requests() - asked, used, took * 1000]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", nargs="+", choices=["all", *PROGRAMS])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--round-trip-us", type=int, default=1000)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster is stopped.
    with tempfile.TemporaryDirectory(prefix="wick-programs-") as scratch:
        install(Path(scratch, "local"))
        with cluster(Case(install, ""), Path(scratch)) as folder:
            run(WICK, "fault", "net", "--delay", f"{options.round_trip_us // 2}us")
            node = next(each["pid"] for each in json.loads(run(WICK, "status", "--json"))["nodes"]
                        if each["name"] == "p0")
            print(f"{'Medians':18}{'requests':>10}{'core-ms':>10}{'ms':>10}")
            for name in PROGRAMS if "all" in options.program else options.program:
                command = PROGRAMS[name][1].replace("@", PLACE)
                runs = [measure(command.replace("%", f"{name}{each}"), folder, node)
                        for each in range(2 + options.rounds)]
                medians = (f"{statistics.median(column):10.1f}" for column in zip(*runs[2:]))
                print(f"{name:18}{''.join(medians)}", flush=True)


if __name__ == "__main__":
    main()

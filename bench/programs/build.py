#!/usr/bin/env python3
"""A build of short compiles with its link: on a local disk, through distcc, and in a mount through Wick.

Only the compiles leave the workstation. distcc builds on the local disk. Both have four machines of eight
slots, on a network that loses packets and delays none. Run it as root, with Debian's distcc and ninja-build.
"""

import argparse
import contextlib
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cases import ENVIRONMENT, project

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import HOSTS, WICK, FileSystem, Wick, enter_private_network, listens, set_loss  # noqa: E402
from rivals import wait_until  # noqa: E402

MACHINES, SLOTS, FIRST_PORT = 4, 8, 3632


def make_project(folder: Path) -> None:
    project("gcc")(folder)
    (folder / "src/main.c").write_text('#include <stdio.h>\nint main(void) { puts("built"); }\n')
    objects = " ".join(f"out/{source.stem}.o" for source in sorted(folder.glob("src/unit*.c")))
    with open(folder / "build.ninja", "a") as rules:
        rules.write("rule ar\n  command = ar rcsD $out $in\n"
                    "rule link\n  command = gcc -Wl,--whole-archive $in -Wl,--no-whole-archive -o $out\n"
                    f"build out/main.o: cc src/main.c\nbuild out/units.a: ar {objects}\n"
                    "build out/tool: link out/main.o out/units.a\n")


def start_distcc(daemons: FileSystem) -> dict[str, str]:
    ports = range(FIRST_PORT, FIRST_PORT + MACHINES)
    for port in ports:
        daemon = daemons.spawn("setsid", "distccd", "--no-detach", "--daemon", "--enable-tcp-insecure",
                               f"--allow={HOSTS[0]}/24", f"--listen={HOSTS[0]}", f"--port={port}",
                               f"--jobs={SLOTS}", "--nice=0", "--log-stderr", "--log-level=error")
        daemons.callback(os.killpg, daemon.pid, 9)
    wait_until(lambda: all(listens(HOSTS[0], port) for port in ports))
    return {"LAUNCH": "distcc", "DISTCC_FALLBACK": "0", "DISTCC_DIR": str(daemons.folder),
            "DISTCC_HOSTS": " ".join(f"{HOSTS[0]}:{port}/{SLOTS}" for port in ports)}


def build(folder: Path, environment: dict[str, str], at_once: int) -> tuple[float, float, bytes]:
    """The seconds of the compiles, those of the archive and the link, and the program."""
    def ninja(*targets: str) -> float:
        began = time.monotonic()
        subprocess.run(["ninja", f"-j{at_once}", *targets], cwd=folder, env={**ENVIRONMENT, **environment},
                       check=True, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        return time.monotonic() - began

    shutil.rmtree(folder / "out", ignore_errors=True)
    compiles = ninja(*(f"out/{source.stem}.o" for source in (folder / "src").iterdir()))
    return compiles, ninja(), (folder / "out/tool").read_bytes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--loss", type=int, default=2, help="percent of packets")
    parser.add_argument("--at-once", type=int, default=16)
    options = parser.parse_args()
    enter_private_network()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="wick-build-", dir="/tmp")))
        disk, wick = stack.enter_context(FileSystem(scratch)), stack.enter_context(Wick(scratch))
        local = disk.folder / "tool"
        local.mkdir()
        make_project(local)
        wick.start()
        wick.command("up", "--processors", str(MACHINES), "--slots", str(SLOTS))
        wick.command("mkdir", "-p", "/show/artist")
        wick.command("put", "-r", local, "/show/artist/tool")
        point = scratch / "desk"
        point.mkdir()
        wick.command("mount", point)
        stack.callback(wick.command, "unmount", "--lazy", point)
        launch = {"LAUNCH": f"{WICK.resolve()} run --", "WICK_DIR": str(wick.folder / "cluster")}
        ways: dict[str, tuple[Path, dict[str, str]]] = {
            "local": (local, {}), "distcc": (local, start_distcc(disk)),
            "Wick": (point / "show/artist/tool", launch)}
        set_loss(options.loss)
        rounds = [{name: build(*way, options.at_once) for name, way in ways.items()}
                  for _ in range(1 + options.rounds)]
    if len({program for each in rounds for _, _, program in each.values()}) != 1:
        sys.exit("the programs differ")
    for name in ways:
        compiles = statistics.median(each[name][0] for each in rounds[1:])
        link = statistics.median(each[name][1] for each in rounds[1:])
        print(f"{name:8}{compiles + link:6.2f} s: compiles {compiles:.2f}, archive and link {link:.2f}")


if __name__ == "__main__":
    main()

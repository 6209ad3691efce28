#!/usr/bin/env python3
"""Heavy frames beside short compiles, on a local disk and then on new, cold pools. Run it as root.

A frame's overhead runs from its launch until its output has been read through a mount, less its local time.
Every output must equal the local one. It needs Debian's python3-openimageio, unless --readers leaves it out.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from frame import READERS
from pools import RIVALS, core_seconds_of, rival_pool, wick_pool
from report import Run, Usage, report_nodes, report_summary, report_times
from shot import TILES, Place, make_shot, steadily, useful_bytes
from texture import FORMATS

from rivals import WICK, enter_private_network, run, touch_memory

ONE_FRAME = dict(frames=1, at_once=1, processors=1, servers=3, compiles=0, threads=16, seconds=0)
SHAPES: dict[str, dict[str, Any]] = {
    "studio": {},
    "pool": dict(frames=54, at_once=18, processors=18, tiles="small", compiles=0),
    "small": dict(frames=16, at_once=8, processors=4, servers=3, cache="64M", texture_mb=200, tile_mb=30,
                  simulation_mb=4, output_mb=2, seconds=0.3),
    "gigabyte": dict(ONE_FRAME, cache="2G", texture_mb=2500, tile_mb=980, readers=["pread"]),
    "images": dict(ONE_FRAME, texture_mb=400, tile_mb=60, simulation_mb=0, output_mb=0, format="tx"),
}


@contextlib.contextmanager
def profiled(name: str, folder: Path | None) -> Iterator[None]:
    if folder is None:
        yield
        return
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    words = ["perf", "record", "-q", "-g", "-F499", "-C", cores, "-o", str(folder / f"{name}.perf"), "cat"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as perf:
        assert perf.stdin and perf.stdout
        os.write(perf.stdin.fileno(), b"\n")
        perf.stdout.readline()  # It starts its command once it is recording.
        yield


def render(name: str, place: Place, control: Place, options: argparse.Namespace) -> Run:
    touch_memory(3 * options.at_once * options.tile_mb)
    with (profiled(name, options.profile), steadily(place.compile, options.compiles) as there,
          steadily(control.compile, options.compiles) as here):
        before = Usage.so_far()
        frames = place.render(options)
        usage = Usage.so_far() - before
    return Run(frames, {"A compile on the pool": [each.result() for each in there],
                        "A local compile, meanwhile": [each.result() for each in here]}, usage)


def check(name: str, pool: Run, local: Run, compiled: int) -> None:
    if [each.checksum for each in pool.frames] != [each.checksum for each in local.frames] or any(
            each.checksum != compiled for each in pool.compiles["A compile on the pool"]):
        sys.exit(f"an output from {name} differs from the local one")


def local_copy(folder: Path, name: str) -> Place:
    """It has outputs of its own, so that no other system starts with them."""
    copy = Path(shutil.copytree(folder, folder.with_name(name), copy_function=os.symlink))
    return Place(copy, [copy])


def measure(scratch: Path, options: argparse.Namespace) -> None:
    folder = scratch / "shot"
    shot = make_shot(folder, options)
    disk, control = local_copy(folder, "local"), local_copy(folder, "control")
    compiled = disk.compile(0).checksum
    for number in range(min(options.frames, len(options.readers))):
        control.frame(number)  # This brings each reader's programs into memory.
    local, runs = render("local", disk, control, options), {}
    with wick_pool(folder, options) as (pool, meter):
        pool.compile(0)
        killer = threading.Timer(options.kill_after, lambda: (meter.read(), run(WICK, "fault", "kill", "s1")))
        before = meter.read()
        if options.kill_after:
            killer.start()
        runs["wick"] = render("wick", pool, control, options)
        killer.cancel()
        spent = meter.read() - before
    if options.kill_after > runs["wick"].usage.seconds:
        sys.exit("the frames ended before the server was to be killed")
    own_seconds = {}
    for name in options.against:
        with rival_pool(name, folder, options) as (pool, pids):
            began = sum(map(core_seconds_of, pids))
            runs[name] = render(name, pool, control, options)
            own_seconds[name] = sum(map(core_seconds_of, pids)) - began
    for name, each in runs.items():
        check(name, each, local, compiled)
        print(f"\n{name}")
        report_times(shot, local.frames, each.frames, options.at_once, each.compiles)
        if name == "wick":
            report_nodes(spent, options)
        else:
            cost = own_seconds[name] / useful_bytes(options) * 1e9
            print(f"{cost:.1f} core-seconds in its servers and mounts for each useful GB")
    report_summary(local, runs, options)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="studio", help="sets the other options' defaults")
    parser.add_argument("--against", nargs="+", choices=RIVALS, default=[],
                        help="these render it next; nothing is delayed then, since their packets cannot be")
    parser.add_argument("--frames", type=int, default=144)
    parser.add_argument("--at-once", type=int, default=48)
    parser.add_argument("--processors", type=int, default=24)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--cache", default="256M", help="each node's file_cache")
    parser.add_argument("--texture-mb", type=int, default=1500, help="all the textures")
    parser.add_argument("--tile-mb", type=int, default=100, help="what a frame reads of them")
    parser.add_argument("--tiles", choices=TILES, default="large")
    parser.add_argument("--format", choices=FORMATS, default="tif",
                        help="tif is not compressed; the others are as OpenImageIO makes them")
    parser.add_argument("--new-percent", type=int, default=20, help="tiles that a frame picks for itself")
    parser.add_argument("--simulation-mb", type=int, default=14)
    parser.add_argument("--output-mb", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=0.6, help="how long a frame computes")
    parser.add_argument("--threads", type=int, default=4, help="that read a frame's tiles")
    parser.add_argument("--readers", nargs="+", choices=READERS, default=list(READERS))
    parser.add_argument("--compiles", type=float, default=5, help="each second")
    parser.add_argument("--loss", type=int, default=2, help="percent of packets")
    parser.add_argument("--round-trip-us", type=int, default=1000)
    parser.add_argument("--server-mb", type=int, default=0, help="limits the MB/s that each server sends")
    parser.add_argument("--offload", action="store_true", help="UDP offload and MTU 9,000, not 1,500")
    parser.add_argument("--clean", action="store_true", help="offload, and no loss or delay")
    parser.add_argument("--no-settling", action="store_true", help="starts as soon as the shot is saved")
    parser.add_argument("--seal", action="store_true", help="puts the textures in a sealed tree")
    parser.add_argument("--kill-after", type=float, default=0, metavar="SECONDS", help="kills a server")
    parser.add_argument("--counters", action="store_true", help="prints how far each of them rose")
    parser.add_argument("--profile", type=Path, metavar="FOLDER", help="records each system there with perf")
    given = parser.parse_args()
    parser.set_defaults(**SHAPES[given.shape])
    if given.clean:
        parser.set_defaults(offload=True, loss=0)
    if given.clean or given.against:
        parser.set_defaults(round_trip_us=0)
    if parser.parse_args().format != "tif":
        parser.set_defaults(readers=["openimageio"])
    options = parser.parse_args()
    if options.format != "tif" and options.readers != ["openimageio"]:
        parser.error("only OpenImageIO can read that format")
    if options.against and options.offload and options.loss:
        parser.error("with offload, a rival would lose whole batches of packets")
    if 2 * options.tile_mb > options.texture_mb:
        parser.error("a frame may read at most half of the textures")
    return options


def main() -> None:
    options = parse_options()
    enter_private_network()
    if options.offload:
        run("ip", "link", "set", "lo", "mtu", 9000)
    with tempfile.TemporaryDirectory(prefix="wick-frames-") as scratch:
        os.environ["WICK_DIR"] = f"{scratch}/cluster"
        measure(Path(scratch), options)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Heavy frames beside short compiles, on a local disk and then on a new, cold pool. Run it as root.

A frame's overhead runs from its launch until its output has been read through a mount, less its local time.
Every output must equal the local one. It needs Debian's python3-openimageio, unless --readers leaves it out.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from frame import READERS, reader_of
from texture import Texture

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import (WICK, enter_private_network, run, set_loss, stop_for_good, touch_memory,  # noqa: E402
                    wait_until)

MB = 1_000_000
SMALL = dict(frames=16, at_once=8, processors=4, servers=3, cache="64M", texture_mb=200, tile_mb=30,
             simulation_mb=4, output_mb=2, seconds=0.3)
# The pixels across a texture and across its tiles, and its channels. The tiles have 12 to 64 KiB.
SHAPES = [(4096, 128, 4), (2048, 128, 4), (2048, 128, 3), (2048, 64, 4), (1024, 128, 4), (1024, 64, 3)]
ON_POOL = [str(WICK.resolve()), "run", "--"]


@dataclasses.dataclass
class Outcome:
    seconds: float
    checksum: int
    steps: list[float]  # The seconds of each, if it is a frame.


def make_shot(folder: Path, options: argparse.Namespace) -> dict[str, Any]:
    for name in ("textures", "simulation", "out", "code"):
        (folder / name).mkdir(parents=True)
    textures: list[Texture] = []
    while sum(texture.size() for texture in textures) < options.texture_mb * MB:
        textures.append(Texture(f"textures/{os.urandom(4).hex()}.tx", *SHAPES[len(textures) % len(SHAPES)]))
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(Texture.write, textures, [folder] * len(textures)))
        list(threads.map(lambda number: (folder / f"simulation/{number}").write_bytes(
            os.urandom(options.simulation_mb * MB)), range(options.frames)))
    for name in ("frame.py", "texture.py"):
        shutil.copy(Path(__file__).with_name(name), folder)
    (folder / "code/short.c").write_text('#include <stdio.h>\nint main(void) { return puts("short"); }\n')
    shot = dict(textures=[dataclasses.asdict(texture) for texture in textures], seed=random.getrandbits(32),
                tile_bytes=options.tile_mb * MB, output_bytes=options.output_mb * MB, seconds=options.seconds,
                new_share=options.new_percent / 100, threads=options.threads, readers=options.readers)
    (folder / "shot.json").write_text(json.dumps(shot))
    return shot


def job(folder: Path, command: list[str], output: str) -> Outcome:
    environment = dict(PATH="/usr/bin:/bin", WICK_DIR=os.environ["WICK_DIR"], PYTHONDONTWRITEBYTECODE="1",
                       OPENBLAS_NUM_THREADS="1", OPENIMAGEIO_THREADS="1")
    began = time.monotonic()
    said = subprocess.run(["env", "-C", folder, *command], env=environment, check=True, text=True,
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, timeout=300).stdout
    checksum = zlib.crc32((folder / output).read_bytes())
    times = [began, *map(float, said.split()), time.monotonic()]
    return Outcome(times[-1] - began, checksum, [after - before for before, after in zip(times, times[1:])])


def render(folder: Path, launcher: list[str], options: argparse.Namespace) -> list[Outcome]:
    def one(number: int) -> Outcome:
        return job(folder, [*launcher, "python3", "frame.py", str(number)], f"out/{number}")

    with ThreadPoolExecutor(options.at_once) as threads:
        return list(threads.map(one, range(options.frames)))


def compile_one(folder: Path, launcher: list[str], number: int) -> Outcome:
    return job(folder, [*launcher, "gcc", "-c", "code/short.c", "-o", f"code/{number}.o"], f"code/{number}.o")


@contextlib.contextmanager
def compiles(folder: Path, launcher: list[str], rate: float) -> Iterator[list["Future[Outcome]"]]:
    """Starts them at a steady rate, whether or not the earlier ones have ended."""
    started: list[Future[Outcome]] = []
    ended = threading.Event()

    def keep_starting() -> None:
        while rate and not ended.wait(1 / rate):
            started.append(threads.submit(compile_one, folder, launcher, len(started) + 1))

    with ThreadPoolExecutor(64) as threads:
        starter = threads.submit(keep_starting)
        try:
            yield started
        finally:
            ended.set()
            starter.result()


class Meter:
    """What the network has carried, and what the nodes have counted and spent. A dead node's figures stay."""

    def __init__(self, mount: int) -> None:
        nodes = json.loads(run(WICK, "status", "--json"))["nodes"]
        self.roles = {node["pid"]: node["role"] for node in nodes if node.get("pid")} | {mount: "workstation"}
        self.sources: dict[object, dict[str, float]] = {}

    def read(self) -> "Counter[str]":
        for pid, role in self.roles.items():
            with contextlib.suppress(OSError):
                ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
                self.sources[pid] = {role: sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")}
        link, = json.loads(run("ip", "-json", "-stats", "link", "show", "lo"))
        self.sources["wire"] = link["stats64"]["tx"]
        said = subprocess.run([WICK, "status", "--json", "--counters"], capture_output=True).stdout
        self.sources.update({node: counters for node, counters in json.loads(said).items() if counters})
        sums: Counter[str] = Counter()
        for source in self.sources.values():
            sums.update(source)
        return sums


@contextlib.contextmanager
def cluster(local: Path, options: argparse.Namespace) -> Iterator[tuple[Path, Meter]]:
    """Gives the shot's folder in a mount."""
    with contextlib.ExitStack() as stack:
        point = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="wick-frames-", dir="/tmp")))
        # The spare slots keep the compiles from queueing behind frames.
        slots = -(-options.at_once // options.processors) + 2
        stack.callback(stop_for_good)
        run(WICK, "up", "--servers", options.servers, "--processors", options.processors, "--slots", slots)
        run(WICK, "down")
        settings = Path(os.environ["WICK_DIR"]) / "wick.toml"
        settings.write_text(f'file_cache = "{options.cache}"\n{settings.read_text()}')
        run(WICK, "up")
        run(WICK, "put", "-r", local, "/shot", "--timeout", "10m")
        if options.seal:
            run(WICK, "mv", "/shot/textures", "/textures")
            run(WICK, "seal", "/textures", "/shot/textures")
        mount = stack.enter_context(
            subprocess.Popen([WICK, "mount", "--foreground", point], stdout=subprocess.DEVNULL))
        stack.callback(mount.terminate)
        wait_until(point.is_mount)
        yield point / "shot", Meter(mount.pid)


def settle(meter: Meter) -> None:
    """Waits until the third copies have been made, and brings the servers' volumes into memory."""
    carried = -MB
    while (latest := meter.read()["bytes"]) - carried >= 4 * MB:
        carried = latest
        time.sleep(1.5)
    for volume in Path(os.environ["WICK_DIR"]).glob("nodes/*/data/volumes/*"):
        subprocess.run(["cat", volume], stdout=subprocess.DEVNULL)


def spoil_network(options: argparse.Namespace) -> None:
    delay = f"{options.round_trip_us // 2}us"
    if options.offload:
        # Here nftables would drop whole batches of packets, so the nodes lose them one by one instead.
        run(WICK, "fault", "net", "--delay", delay, "--loss", options.loss)
    else:
        run(WICK, "fault", "net", "--delay", delay)
        set_loss(options.loss)
        run("ip", "link", "set", "lo", "gso_max_segs", 1)


def spread(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    return "".join(f"{ordered[(len(ordered) * percent - 1) // 100] * 1000:9.0f}" for percent in (50, 99, 100))


def report_times(shot: dict[str, Any], local: list[Outcome], pool: list[Outcome], at_once: int,
                 short: dict[str, list[Outcome]]) -> None:
    overheads = [there.seconds - here.seconds for here, there in zip(local, pool)]
    rows = {"A local frame": [each.seconds for each in local], "A frame's overhead": overheads,
            "  the first frames": overheads[:at_once], "  later frames": overheads[at_once:]}
    for number, overhead in enumerate(overheads):
        rows.setdefault(f"  by {reader_of(shot, number)}", []).append(overhead)
    for place, step in enumerate(("the start", "the simulation", "the tiles", "the output", "the end")):
        rows[f"  for {step}"] = [there.steps[place] - here.steps[place] for here, there in zip(local, pool)]
    rows.update({name: [each.seconds for each in outcomes] for name, outcomes in short.items()})
    print(f"{'Milliseconds':28}{'count':>6}{'p50':>9}{'p99':>9}{'most':>9}")
    for name, seconds in rows.items():
        if seconds:
            print(f"{name:28}{len(seconds):6}{spread(seconds)}")


def useful_bytes(options: argparse.Namespace) -> int:
    return int(options.frames * (options.tile_mb + options.simulation_mb + options.output_mb) * MB)


def report_costs(spent: "Counter[str]", seconds: float, options: argparse.Namespace) -> None:
    useful = useful_bytes(options)
    if options.counters:
        print(*(f"{name} {count}" for name, count in sorted(spent.items()) if name.endswith("_total")),
              sep="\n")
    cores = {role: spent[role] / useful * 1e9 for role in ("server", "processor", "workstation")}
    print(f"{useful / seconds / MB:.0f} useful MB/s")
    served, shared = spent["file_bytes_served_total"] / useful, spent["file_peer_bytes_sent_total"] / useful
    print(f"{spent['bytes'] / useful:.2f} bytes on the wire for each useful one, in packets of "
          f"{spent['bytes'] / spent['packets']:.0f}; servers sent {served:.2f} and peers {shared:.2f}")
    print(f"{sum(cores.values()):.1f} core-seconds for each useful GB:",
          ", ".join(f"{role}s {each:.1f}" for role, each in cores.items()))


def measure(scratch: Path, options: argparse.Namespace) -> None:
    folder = scratch / "local"
    shot = make_shot(folder, options)
    with cluster(folder, options) as (mounted, meter):
        settle(meter)
        local = render(folder, [], options)
        right = compile_one(folder, [], 0).checksum
        compile_one(mounted, ON_POOL, 0)
        touch_memory(3 * options.at_once * options.tile_mb)
        spoil_network(options)
        killer = threading.Timer(options.kill_after, lambda: (meter.read(), run(WICK, "fault", "kill", "s1")))
        before, began = meter.read(), time.monotonic()
        if options.kill_after:
            killer.start()
        with (compiles(mounted, ON_POOL, options.compiles) as pooled,
              compiles(folder, [], options.compiles) as control):
            pool = render(mounted, ON_POOL, options)
            seconds = time.monotonic() - began
        killer.cancel()
        spent = meter.read() - before
    short = {"A compile on the pool": [each.result() for each in pooled],
             "A local compile, meanwhile": [each.result() for each in control]}
    if any(here.checksum != there.checksum for here, there in zip(local, pool)) or any(
            each.result().checksum != right for each in pooled):
        sys.exit("an output from the pool differs from the local one")
    if options.kill_after > seconds:
        sys.exit("the frames ended before the server was to be killed")
    report_times(shot, local, pool, options.at_once, short)
    report_costs(spent, seconds, options)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--small", action="store_true", help="makes the defaults those of a 20 s run")
    parser.add_argument("--frames", type=int, default=144)
    parser.add_argument("--at-once", type=int, default=48)
    parser.add_argument("--processors", type=int, default=24)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--cache", default="256M", help="each node's file_cache")
    parser.add_argument("--texture-mb", type=int, default=1500, help="all the textures")
    parser.add_argument("--tile-mb", type=int, default=100, help="what a frame reads of them")
    parser.add_argument("--new-percent", type=int, default=20, help="tiles that a frame picks for itself")
    parser.add_argument("--simulation-mb", type=int, default=14)
    parser.add_argument("--output-mb", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=0.6, help="how long a frame computes")
    parser.add_argument("--threads", type=int, default=4, help="that read a frame's tiles")
    parser.add_argument("--readers", nargs="+", choices=READERS, default=list(READERS))
    parser.add_argument("--compiles", type=float, default=5, help="each second")
    parser.add_argument("--loss", type=int, default=2, help="percent of packets")
    parser.add_argument("--round-trip-us", type=int, default=1000)
    parser.add_argument("--offload", action="store_true", help="UDP offload and MTU 9,000, not 1,500")
    parser.add_argument("--seal", action="store_true", help="puts the textures in a sealed tree")
    parser.add_argument("--kill-after", type=float, default=0, metavar="SECONDS", help="kills a server")
    parser.add_argument("--counters", action="store_true", help="prints how far each of them rose")
    if parser.parse_args().small:
        parser.set_defaults(**SMALL)
    options = parser.parse_args()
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

#!/usr/bin/env python3
"""The studio's jobs through tuned Slurm on MooseFS, and through Wick, in turns. Run it as root.

Both get the same jobs at the same times, on fresh data, with no background calls. The workstation and each
of Slurm's nodes have a MooseFS mount of their own, at the same path. Both lose the same
packets to nftables. Wick's delay is built in, and the rival's packets pass through the delay line of
`bench_calls`, which must be built. Other options go to `wick bench studio`.
"""

import argparse
import contextlib
import fcntl
import json
import os
import re
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import HOSTS, WICK, MooseFs, Wick, enter_private_network, run, set_loss  # noqa: E402
from slurm import Slurm  # noqa: E402

TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
RIVAL = "Slurm on MooseFS"


def start_rival(stack: contextlib.ExitStack, scratch: Path, nodes: int) -> list[str | Path]:
    """Gives the options with which `wick bench studio` measures it."""
    moose = stack.enter_context(MooseFs(scratch))
    moose.start()
    shared = stack.enter_context(moose.mount())
    mounts = [stack.enter_context(moose.mount()) for _ in range(nodes)]

    def with_its_own_mount() -> list[str]:
        return ["unshare", "--mount", "sh", "-c", f'mount --bind {mounts.pop()} {shared} && exec "$@"', "sh"]

    slurm = stack.enter_context(Slurm(scratch))
    slurm.start_nodes(nodes, with_its_own_mount)
    return ["--folder", shared, "--through", f"env SLURM_CONF={slurm.settings} srun --quiet --input=none"]


@contextlib.contextmanager
def delayed(round_trip_us: int) -> Iterator[None]:
    """Sends the rival's packets out through one device, and back in through another a little later."""
    with contextlib.ExitStack() as stack:
        devices = []
        for name in ("leaving", "returning"):
            devices.append(device := os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            stack.callback(os.close, device)
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_HEADER))
            run("ip", "link", "set", name, "mtu", 1500, "txqueuelen", 16384, "up")
        for scope in ("all", "returning"):
            Path(f"/proc/sys/net/ipv4/conf/{scope}/accept_local").write_text("1")
            Path(f"/proc/sys/net/ipv4/conf/{scope}/rp_filter").write_text("0")
        line = stack.enter_context(subprocess.Popen(
            [WICK.with_name("bench_calls"), "delay", f"--devices={devices[0]},{devices[1]}",
             f"--delay-us={round_trip_us // 2}"], pass_fds=devices, stdout=subprocess.DEVNULL))
        stack.callback(line.kill)
        run("ip", "route", "add", "default", "dev", "leaving", "src", HOSTS[0], "table", 100)
        rule = ("priority", 1, "iif", "lo", "to", f"{HOSTS[0]}/24", "table", 100)
        run("ip", "rule", "add", *rule)
        stack.callback(run, "ip", "rule", "delete", *rule)
        yield


def measure(command: list[str | Path], loss: int, round_trip_us: int) -> dict[str, Any]:
    """The data is put in place over a perfect network, to save time."""
    with tempfile.TemporaryFile() as output, contextlib.ExitStack() as conditions:
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as bench:
            for line in bench.stderr or ():
                if "running the earlier jobs" in line:
                    set_loss(loss)
                    conditions.callback(set_loss, 0)
                    if round_trip_us:
                        conditions.enter_context(delayed(round_trip_us))
                elif "the load has ended" in line:
                    conditions.close()
                elif not re.match("wick: (making|timing|starting|the load)", line):
                    sys.stderr.write(line)
        output.seek(0)
        figures = dict(json.load(output))
    if "error" in figures:
        sys.exit(1)
    return figures


def show(both: dict[str, dict[str, Any]]) -> None:
    print(f"{'Overhead in ms':16}{RIVAL + ', p50':>22}{'p99':>8}{'Wick, p50':>12}{'p99':>8}{'Ratio, p50':>12}"
          f"{'p99':>8}")
    rows = [{**{kind: each["overhead"] for kind, each in figures["kinds"].items()},
             "all": figures["overhead"], "control": figures["control"]} for figures in both.values()]
    for name in rows[0]:
        rival, wick = (row[name] for row in rows)
        if rival["count"] and wick["count"]:
            ratios = [rival[key] / max(wick[key], 0.1) for key in ("p50", "p99")]
            print(f"{name:16}{rival['p50']:22.1f}{rival['p99']:8.0f}{wick['p50']:12.1f}{wick['p99']:8.0f}"
                  + ("" if name == "control" else f"{ratios[0]:12.1f}{ratios[1]:8.1f}"))
    for name, figures in both.items():
        print(f"{name}: {figures['overhead']['count']} jobs were right, and "
              f"{figures['jobs_per_minute']['failed']} failed", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--loss", type=int, default=2, help="percent of packets")
    parser.add_argument("--round-trip-us", type=int, default=1000)
    parser.add_argument("--nodes", type=int, default=8)
    options, more = parser.parse_known_args()
    enter_private_network()
    # The rule that finds this machine's own addresses must come after the one for the delay line.
    run("ip", "rule", "add", "priority", 2, "table", "local")
    run("ip", "rule", "delete", "priority", 0)
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        rival = start_rival(stack, Path(scratch), options.nodes)
        wick = stack.enter_context(Wick(Path(scratch)))
        wick.start()
        wick.command("up", "--processors", str(options.nodes), "--slots", "8")
        for seed in range(1, options.rounds + 1):
            bench: list[str | Path] = [
                WICK, "--dir", wick.folder / "cluster", "bench", "studio", "--json", "--progress",
                f"--seed={seed}", "--jobs-per-minute=480", "--calls-per-second=0", "--held=0", "--loss=0",
                f"--round-trip={options.round_trip_us}us", *more]
            show({RIVAL: measure([*bench, *rival], options.loss, options.round_trip_us),
                  "Wick": measure(bench, options.loss, 0)})


if __name__ == "__main__":
    main()

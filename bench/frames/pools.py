"""The systems that a shot is rendered on, each with cold caches."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from shot import MB, Place

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from ceph_rival import CephFs  # noqa: E402
from rivals import WICK, MooseFs, run, set_loss, stop_for_good, wait_until  # noqa: E402

ON_POOL = [str(WICK.resolve()), "run", "--"]
RIVALS = {system.name: system for system in (MooseFs, CephFs)}


def core_seconds_of(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


class Meter:
    """What the network has carried, and what the nodes have counted and spent. A dead node's figures stay."""

    def __init__(self, mount: int) -> None:
        nodes = json.loads(run(WICK, "status", "--json"))["nodes"]
        self.roles = {node["pid"]: node["role"] for node in nodes if node.get("pid")} | {mount: "workstation"}
        self.sources: dict[object, dict[str, float]] = {}

    def read(self) -> "Counter[str]":
        for pid, role in self.roles.items():
            with contextlib.suppress(OSError):
                self.sources[pid] = {role: core_seconds_of(pid)}
        link, = json.loads(run("ip", "-json", "-stats", "link", "show", "lo"))
        self.sources["wire"] = link["stats64"]["tx"]
        said = subprocess.run([WICK, "status", "--json", "--counters"], capture_output=True).stdout
        self.sources.update({node: counters for node, counters in json.loads(said).items() if counters})
        sums: Counter[str] = Counter()
        for source in self.sources.values():
            sums.update(source)
        return sums


@contextlib.contextmanager
def wick_pool(local: Path, options: argparse.Namespace) -> Iterator[tuple[Place, Meter]]:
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
        meter = Meter(mount.pid)
        if not options.no_settling:
            settle(meter)
        spoil_network(options)
        stack.callback(set_loss, 0)
        if options.server_mb:
            limit_servers(options.server_mb)
            stack.callback(run, "tc", "qdisc", "delete", "dev", "lo", "root")
        yield Place(point / "shot", [point / "shot"], ON_POOL), meter


@contextlib.contextmanager
def rival_pool(name: str, local: Path, options: argparse.Namespace) -> Iterator[tuple[Place, list[int]]]:
    """Each processor is a mount whose cache has no limit. There is no scheduler, cipher or third copy."""
    with RIVALS[name](local.parent) as system:
        system.scatters_reads = True
        system.start()
        desk, *pool = (system.enter_context(system.mount()) / "shot" for _ in range(options.processors + 1))
        shutil.copytree(local, desk)
        set_loss(options.loss)
        if not options.offload:
            run("ip", "link", "set", "lo", "gso_max_segs", 1)
        system.callback(set_loss, 0)
        yield Place(desk, pool), [pid for pid in system.pids if Path(f"/proc/{pid}").exists()]


def limit_servers(megabytes: int) -> None:
    """Gives each server a link of that many MB/s, behind a queue of 500 packets."""
    nodes = json.loads(run(WICK, "status", "--json"))["nodes"]
    run(*"tc qdisc add dev lo root handle 1: htb direct_qlen 100000".split())
    for number, node in enumerate((node for node in nodes if node["role"] == "server"), 1):
        for command in (f"class add dev lo parent 1: classid 1:{number} htb rate {megabytes}mbps burst 64k "
                        "quantum 9000",
                        f"qdisc add dev lo parent 1:{number} pfifo limit 500",
                        f"filter add dev lo parent 1: protocol ip u32 match ip src "
                        f"{node['address'].partition(':')[0]} flowid 1:{number}"):
            run("tc", *command.split())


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

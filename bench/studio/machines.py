#!/usr/bin/env python3
"""The studio on separate machines, which all get the same commands but for their index. Run it as root.

The first machines are the servers. The next are desks, which have the workstations and launch the jobs, so
give them 8 cores. The others hold the processors. Loss and delay are the network's own.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, run, wait_until  # noqa: E402

PACKAGES = ("g++", "make", "clang", "lld", "netpbm", "tachyon-bin-nox", "sqlite3", "python3", "fuse3", "sox",
            "librsvg2-bin", "pngquant", "webp", "assimp-utils", "libimage-exiftool-perl", "glslang-tools",
            "graphviz")
TICKET_PORT, FIRST_PORT = 7446, 7447
JOBS, CALLS, PROCESSORS = 2000, 60_000, 700


def pack(options: argparse.Namespace, _: list[str]) -> None:
    """Downloads the jobs' packages, with all that they depend on, for machines that reach no registry."""
    folder = options.packages.resolve()
    (folder / "partial").mkdir(parents=True, exist_ok=True)
    run("apt-get", "install", "--yes", "--download-only", "--no-install-recommends",
        "-o", "Dir::State::status=/dev/null", "-o", f"Dir::Cache::archives={folder}", *PACKAGES)


def install(packages: Path) -> None:
    listed = run("dpkg-query", "--show", "--showformat", "${db:Status-Status} ${Package}\n").splitlines()
    missing = [file for file in packages.glob("*.deb")
               if f"installed {file.name.split('_')[0]}" not in listed]
    if missing:
        run("dpkg", "--install", "--force-depends", *missing)


def nodes_of(index: int, options: argparse.Namespace) -> list[tuple[str, str]]:
    """The role and name of each node on that machine."""
    if index < options.servers:
        return [("server", f"s{index}")]
    others = options.servers + options.desks
    if index < others:
        numbers = range(index - options.servers, options.workstations, options.desks)
        return [("workstation", f"w{number}") for number in numbers]
    numbers = range(index - others, options.processors, options.count - others)
    return [("processor", f"p{number}") for number in numbers]


def hand_out_tickets(options: argparse.Namespace, folder: Path) -> None:
    """Each machine is answered once, in clear. That suits only a network on which everyone is trusted."""
    waiting = set(range(1, options.count))
    with socket.create_server((options.address, TICKET_PORT), backlog=options.count) as listener:
        listener.settimeout(3600)
        while waiting:
            connection = listener.accept()[0]
            with connection, connection.makefile("rw") as stream:
                waiting.remove(index := int(stream.readline()))
                ticket = run(WICK, "ticket", *nodes_of(index, options)[0], "-")
                json.dump({"login": (folder / "login.toml").read_text(), "ticket": ticket}, stream)


def fetch_first_ticket(options: argparse.Namespace, folder: Path) -> str:
    """It comes with the login, with which this machine makes the others."""
    def connect() -> bool:
        try:
            connections.append(socket.create_connection((options.founder, TICKET_PORT)))
        except ConnectionRefusedError:
            return False
        return True

    connections: list[socket.socket] = []
    wait_until(connect)
    with connections[0] as connection, connection.makefile("rw") as stream:
        print(options.index, file=stream, flush=True)
        given = json.load(stream)
    folder.mkdir(parents=True, mode=0o700, exist_ok=True)
    (folder / "login.toml").touch(mode=0o600)
    (folder / "login.toml").write_text(given["login"])
    return str(given["ticket"])


def start(options: argparse.Namespace, _: list[str]) -> None:
    """Makes this machine its part of a new cluster in $WICK_DIR. `wick down` ends it."""
    folder = Path(os.environ["WICK_DIR"])
    if options.packages:
        install(options.packages)
    if options.index == 0:
        print(run(WICK, "found", "--name", "s0", "--address", options.address), end="")
        hand_out_tickets(options, folder)
        return

    def join(number: int) -> None:
        ticket = run(WICK, "ticket", *nodes[number], "-") if number else fetch_first_ticket(options, folder)
        run(WICK, "join", "-", "--no-start", "--timeout=3m",
            f"--address={options.address}:{FIRST_PORT + number}", input=ticket)

    nodes = nodes_of(options.index, options)
    join(0)
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(join, range(1, len(nodes))))
    settings = folder / "wick.toml"
    cache = f'file_cache = "{options.cache}"\n' if options.cache and nodes[0][0] == "processor" else ""
    settings.write_text(f"slots = {options.slots}\n{cache}{settings.read_text()}")
    run(WICK, "node", "start", "--timeout=3m", *(name for _, name in nodes))
    print(f"{len(nodes)} nodes have started")


def measure(options: argparse.Namespace, more: list[str]) -> None:
    """Runs this machine's share of the load. Other options go to `wick bench studio`; give it --start-at."""
    if options.index < options.servers:
        return
    scale = options.processors / PROCESSORS
    launches = options.index < options.servers + options.desks
    calls = options.times * CALLS * scale / (options.count - options.servers)
    jobs = (options.jobs_per_minute or options.times * JOBS * scale) / options.desks if launches else 0
    printed = subprocess.run([str(WICK), "bench", "studio", *more, f"--jobs-per-minute={jobs:.0f}",
                              f"--calls-per-second={calls:.0f}", f"--seed={options.index}"],
                             stdout=subprocess.PIPE, text=True)
    lines = printed.stdout.splitlines()
    print(*(line for line in lines if launches or "--json" in more or line.startswith("Call")), sep="\n")
    sys.exit(printed.returncode)


def add_layout(command: argparse.ArgumentParser) -> None:
    command.add_argument("--index", type=int, required=True, help="of this machine, from 0")
    command.add_argument("--count", type=int, required=True, help="of all the machines")
    command.add_argument("--servers", type=int, default=3)
    command.add_argument("--desks", type=int, default=1, help="machines that hold the workstations")
    command.add_argument("--workstations", type=int, default=30)
    command.add_argument("--processors", type=int, default=PROCESSORS, help="the rates are in proportion")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    packing, starting, measuring = (commands.add_parser(each.__name__, help=each.__doc__, allow_abbrev=False)
                                    for each in (pack, start, measure))
    for command, function in ((packing, pack), (starting, start), (measuring, measure)):
        command.set_defaults(function=function)
    packing.add_argument("packages", type=Path, help="the folder to fill")
    add_layout(starting)
    add_layout(measuring)
    starting.add_argument("--founder", required=True, help="the first machine's host name")
    starting.add_argument("--address", required=True, help="this machine's host name")
    starting.add_argument("--cache", help="each processor's file_cache")
    starting.add_argument("--slots", type=int, default=1)
    starting.add_argument("--packages", type=Path, help="first install what is missing from this folder")
    measuring.add_argument("--times", type=float, default=1, help="multiplies the rates")
    measuring.add_argument("--jobs-per-minute", type=float)
    options, more = parser.parse_known_args()
    if more and options.function is not measure:
        parser.error(f"unrecognized arguments: {' '.join(more)}")
    if options.function is not pack and options.count <= options.servers + options.desks:
        parser.error("--count must leave a machine for the processors")
    options.function(options, more)


if __name__ == "__main__":
    main()

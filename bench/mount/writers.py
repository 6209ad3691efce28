#!/usr/bin/env python3
"""Has ever more processors write into one directory, and counts each file's packets. Run it as root."""

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, set_loss, stop_for_good  # noqa: E402

FILES_EACH = 20
SPAN = 20  # Seconds, in which all must finish.


def count_packets_of(names: list[str]) -> None:
    """All that they send or are sent, from now on: leases, resends and the ends of their jobs too."""
    nodes = json.loads(run(WICK, "status", "--json"))["nodes"]
    hosts = ", ".join(node["address"].split(":")[0] for node in nodes if node["name"] in names)
    rules = "".join(f"ip {end} {{ {hosts} }} counter name writers\n" for end in ("saddr", "daddr"))
    run("nft", "-f", "-", input="table ip sent {\ncounter writers {}\nchain leaving {\n"
                                f"type filter hook output priority 0\n{rules}}}\n}}\n")


def write_together(scratch: Path, count: int, loss: int, apart: bool) -> None:
    """With `apart` each has a directory of its own, which shows what the load alone costs."""
    folder, names = f"/frames{count}{apart}", [f"p{number}" for number in range(count)]
    run(WICK, "mkdir", folder)
    for name in names if apart else ():
        run(WICK, "mkdir", f"{folder}/{name}")
    file = f"/wick{folder}/{'$0/' if apart else ''}$0.$n"
    set_loss(loss)
    count_packets_of(names)
    start = int(time.time()) + 3 + count // 25
    script = (f"sleep $(({start * 1000} - $(date +%s%3N)))e-3 && for n in $(seq {FILES_EACH}); do "
              f"[ ! -e {file} ] && echo $0.$n > {file} && sleep .2 || exit 1; done")
    jobs = [run(WICK, "spawn", "--on", name, "--", "sh", "-c", script, name).strip() for name in names]
    time.sleep(start - time.time())
    run("nft", "reset", "counter", "ip", "sent", "writers")
    # Not by asking the processors, whose answers would be counted.
    time.sleep(SPAN)
    said = json.loads(run("nft", "--json", "list", "counter", "ip", "sent", "writers"))
    for job in jobs:
        run(WICK, "wait", job)
    run(WICK, "get", "-r", folder, scratch / folder[1:])
    files = list((scratch / folder[1:]).rglob("p*.*"))
    if len(files) != count * FILES_EACH or any(each.read_text() != each.name + "\n" for each in files):
        raise ValueError("a file is missing or wrong")
    seconds = max(each.stat().st_mtime for each in files) - start
    if seconds > SPAN:
        raise ValueError(f"the writers took {seconds:.0f} s, so some packets were not counted")
    packets = said["nftables"][-1]["counter"]["packets"] / len(files)
    print(f"{count} writers{', apart' if apart else ''}: {seconds:.1f} s,",
          f"{packets:.1f} packets for each file", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writers", type=int, nargs="+", default=[7, 70, 700])
    parser.add_argument("--loss", type=int, default=2, help="percent of packets, in each direction")
    options = parser.parse_args()
    enter_private_network()
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["WICK_DIR"] = f"{scratch}/cluster"
        run(WICK, "up", "--processors", max(options.writers), "--slots", "1", "--timeout", "100s")
        try:
            for count in options.writers:
                for apart in (False, True):
                    write_together(Path(scratch), count, options.loss, apart)
        finally:
            stop_for_good()


if __name__ == "__main__":
    main()

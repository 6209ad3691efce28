#!/usr/bin/env python3
"""Has every processor read the same cold file at once, and counts what the servers send. Run it as root."""

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, set_loss, stop_for_good  # noqa: E402


def count_packets_from_servers() -> None:
    nodes = json.loads(run(WICK, "status", "--json"))["nodes"]
    servers = ", ".join(node["address"].split(":")[0] for node in nodes if node["role"] == "server")
    run("nft", "-f", "-", input="table ip sent {\ncounter servers {}\nchain leaving {\n"
                                "type filter hook output priority 0\n"
                                f"ip saddr {{ {servers} }} counter name servers\n}}\n}}\n")


def bytes_from_servers() -> int:
    """Everything that they have sent: headers, resends, referrals and the cluster's other work too."""
    said = json.loads(run("nft", "--json", "list", "counter", "ip", "sent", "servers"))
    return int(said["nftables"][-1]["counter"]["bytes"])


def read_together(scratch: Path, options: argparse.Namespace, name: str, killed: int) -> None:
    local = scratch / "input"
    local.write_bytes(os.urandom(options.megabytes * 1_000_000))
    run(WICK, "put", local, f"/{name}")
    right = run("cksum", local).split()[0]
    before = bytes_from_servers()
    start = int(time.time()) + 3 + options.processors // 50
    script = f"sleep $(({start * 1000} - $(date +%s%3N)))e-3 && cksum /wick/{name} && date +%s.%N"
    readers = [run(WICK, "spawn", "--on", f"p{number}", "--", "sh", "-c", script).strip()
               for number in range(options.processors)]
    if killed:
        time.sleep(start + 1 - time.time())
        run(WICK, "fault", "kill", *(f"p{number}" for number in range(killed)))
    seconds = 0.0
    for reader in readers[killed:]:
        run(WICK, "wait", reader)
        said = run(WICK, "logs", reader).split()
        if said[0] != right:
            raise ValueError("a processor did not read the right bytes")
        seconds = max(seconds, float(said[-1]) - start)
    copies = (bytes_from_servers() - before) / local.stat().st_size
    print(f"{options.processors} readers, {killed} killed: {seconds:.1f} s, {copies:.1f} copies sent")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processors", type=int, default=200)
    parser.add_argument("--megabytes", type=int, default=100)
    parser.add_argument("--loss", type=int, default=2, help="percent of packets, in each direction")
    options = parser.parse_args()
    enter_private_network()
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["WICK_DIR"] = f"{scratch}/cluster"
        run(WICK, "up", "--processors", str(options.processors), "--slots", "1")
        try:
            set_loss(options.loss)
            count_packets_from_servers()
            read_together(Path(scratch), options, "first", 0)
            read_together(Path(scratch), options, "second", options.processors // 10)
        finally:
            stop_for_good()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Has each processor stream a file of its own, and counts the core-seconds at both ends. Run it as root."""

import argparse
import json
import os
import re
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, enter_private_network, run, set_loss, stop_for_good, touch_memory  # noqa: E402


def core_seconds(pids: list[int]) -> float:
    columns = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(each[11]) + int(each[12]) for each in columns) / os.sysconf("SC_CLK_TCK")


def save_files(scratch: Path, options: argparse.Namespace) -> list[str]:
    """Gives their checksums."""
    local, sums = scratch / "input", []
    for number in range(options.processors):
        local.write_bytes(os.urandom(options.megabytes * 1_000_000))
        run(WICK, "put", local, f"/{number}")
        sums.append(run("cksum", local).split()[0])
    return sums


def wait_until_idle(pids: list[int]) -> None:
    before = 0.0
    while (now := core_seconds(pids)) > before + 0.1:
        before = now
        time.sleep(1)


def stream(sums: list[str], turn: int, megabytes: int) -> None:
    nodes = json.loads(run(WICK, "status", "--json"))["nodes"]
    ends = [[node["pid"] for node in nodes if node["role"] == role] for role in ("server", "processor")]
    wait_until_idle(ends[0])
    before, start = [core_seconds(pids) for pids in ends], time.monotonic()
    files = [(number + turn) % len(sums) for number in range(len(sums))]
    readers = [run(WICK, "spawn", "--on", f"p{number}", "--", "cksum", f"/wick/{file}").strip()
               for number, file in enumerate(files)]
    for reader in readers:
        run(WICK, "wait", reader)
    seconds, gigabytes = time.monotonic() - start, len(sums) * megabytes / 1000
    servers, processors = ((core_seconds(pids) - had) / gigabytes for pids, had in zip(ends, before))
    if [run(WICK, "logs", reader).split()[0] for reader in readers] != [sums[file] for file in files]:
        raise ValueError("a processor did not read the right bytes")
    print(f"{gigabytes / seconds:.2f} GB/s; servers {servers:.2f}, processors {processors:.2f}, "
          f"both {servers + processors:.2f} core-s/GB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processors", type=int, default=3, help="in each round they all read another file")
    parser.add_argument("--megabytes", type=int, default=400)
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--loss", type=int, default=0, help="percent of packets; any loss turns offload off")
    parser.add_argument("--server-cores", type=int, default=2)
    options, for_up = parser.parse_known_args()
    enter_private_network()
    run("ip", "link", "set", "lo", "mtu", options.mtu)
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["WICK_DIR"] = f"{scratch}/cluster"
        run(WICK, "up", "--processors", options.processors, "--slots", "1", *for_up)
        try:
            run(WICK, "down")
            settings = Path(scratch) / "cluster/wick.toml"
            others = re.sub(r"(?m)^server_cores.*", "", settings.read_text())
            settings.write_text(f"server_cores = {options.server_cores}\n{others}")
            run(WICK, "up")
            sums = save_files(Path(scratch), options)
            set_loss(options.loss)
            for turn in range(min(options.processors, 3)):
                touch_memory(2 * options.processors * options.megabytes)
                stream(sums, turn, options.megabytes)
        finally:
            stop_for_good()


if __name__ == "__main__":
    main()

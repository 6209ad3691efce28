#!/usr/bin/env python3
"""Times 64-byte calls from the Python client to a Python service, on a cluster of its own."""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rivals import WICK, stop_for_good  # noqa: E402

sys.path.insert(0, str(WICK.parent / "python"))

import wick  # noqa: E402

SECONDS = 2


def serve(folder: str) -> None:
    service = wick.Service(wick.connect(folder), Path(folder, "echo.key"))
    print(service.capability(), flush=True)
    service.serve(lambda _object, _rights, _op, payload: payload)


def keep_calling(connection: wick.Connection, capability: wick.Capability) -> list[float]:
    latencies = []
    end = time.perf_counter() + SECONDS
    while time.perf_counter() < end:
        payload = os.urandom(64)
        start = time.perf_counter()
        reply = connection.call(capability, 1, payload)
        latencies.append(time.perf_counter() - start)
        assert reply == payload
    return latencies


def measure(folder: str, capability: wick.Capability) -> None:
    connection = wick.connect(folder)
    connection.call(capability, 1, b"")
    print("| Threads | p50 us | p99 us | calls/s |\n| --- | --- | --- | --- |")
    for threads in (1, 8):
        with ThreadPoolExecutor(threads) as pool:
            lists = pool.map(keep_calling, [connection] * threads, [capability] * threads)
            latencies = [latency for each in lists for latency in each]
        cuts = statistics.quantiles(latencies, n=100)
        rate = len(latencies) / SECONDS
        print(f"| {threads} | {cuts[49] * 1e6:.0f} | {cuts[98] * 1e6:.0f} | {rate:,.0f} |")


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        folder = f"{scratch}/cluster"
        command = [str(WICK), "--dir", folder]
        subprocess.run([*command, "up", "--processors", "0"], check=True, stdout=subprocess.DEVNULL)
        service = subprocess.Popen([sys.executable, __file__, folder], stdout=subprocess.PIPE, text=True)
        try:
            assert service.stdout
            measure(folder, wick.Capability(service.stdout.readline().strip()))
        finally:
            service.kill()
            stop_for_good(folder)


if __name__ == "__main__":
    serve(sys.argv[1]) if len(sys.argv) > 1 else main()

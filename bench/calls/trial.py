"""One measurement: servers and clients of one system, pinned to cores, on a fresh network."""

import json
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from network import SERVER_IP, Link, Network, read_line, start


@dataclass(frozen=True)
class Trial:
    system: str
    link: Link = Link()
    servers: int = 1
    clients: int = 1
    client_cores: int = 6
    # Lets every process use all four cores of its end, instead of one.
    four_cores: bool = False
    server_waiting: str = "adaptive"
    overload: int = 0  # If set, the server's peak is measured first, and this many times that is offered.
    options: dict[str, object] = field(default_factory=dict)


def percentile(counts: Counter[int], fraction: float) -> float:
    """In microseconds, from counts of nanoseconds."""
    remaining = fraction * counts.total()
    for value in sorted(counts):
        remaining -= counts[value]
        if remaining <= 0:
            return value / 1000
    return 0


def cpu_seconds(pid: int) -> float:
    return (
        sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
    )


def peak_mebibytes(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def summarise(reports: list[dict[str, Any]], server_cpu: float, packets: int,
              octets: int) -> dict[str, float]:
    latencies: Counter[int] = Counter()
    for report in reports:
        latencies.update(dict(report["latencies"]))
    calls, moved = latencies.total(), sum(report["bytes"] for report in reports)
    seconds = max(report["seconds"] for report in reports)
    figures = {"p50 us": percentile(latencies, 0.5), "p99 us": percentile(latencies, 0.99)}
    cpu = server_cpu + sum(report["cpu"] for report in reports)
    if moved:
        rates = [report["bytes"] / report["seconds"] for report in reports]
        fairness = sum(rates) ** 2 / (len(rates) * sum(rate**2 for rate in rates))
        return figures | {"MB/s": moved / seconds / 1e6, "wire/data": octets / moved, "fairness": fairness,
                          "core-s/GB": cpu / moved * 1e9}
    calls = max(calls, 1)
    return figures | {
        "calls/s": calls / seconds,
        "CPU us/call": cpu / calls * 1e6,
        "packets/call": packets / calls,
        "server busy %": 100 * server_cpu / seconds,
    }


def run(trial: Trial, program: Path, cores: list[int]) -> dict[str, float]:
    if not trial.overload:
        return measure(trial, program, cores)
    closed_loop = trial.options | {"connections": 8, "seconds": 2}
    peak = measure(replace(trial, options=closed_loop), program, cores)["calls/s"]
    open_loop = trial.options | {"rate": trial.overload * peak / trial.clients}
    figures = measure(replace(trial, options=open_loop), program, cores)
    return figures | {"peak/s": peak, "% of peak": 100 * figures["calls/s"] / peak}


def measure(trial: Trial, program: Path, cores: list[int]) -> dict[str, float]:
    """Servers take the first four of the cores, clients the next six, and a delay line the last two."""

    def pin(*chosen: int) -> list[str]:
        return ["taskset", "--cpu-list", ",".join(str(cores[index % len(cores)]) for index in chosen)]

    addresses = [f"{SERVER_IP}:{7000 + number}" for number in range(trial.servers)]
    options = [f"--{name}={value}" for name, value in trial.options.items()]
    shared = [option for option in options if option.startswith(("--piece-bytes", "--work-us", "--shards"))]
    with ExitStack() as stack:
        network = Network(stack, trial.link, program, pin(-2, -1))
        servers, clients = [], []
        for number, address in enumerate(addresses):
            command = [
                str(program),
                "serve",
                trial.system,
                f"--servers={address}",
                f"--waiting={trial.server_waiting}",
            ]
            pinned = pin(0, 1, 2, 3) if trial.four_cores else pin(number)
            servers.append(start(stack, network.servers.prefix + pinned + command + shared))
            read_line(servers[-1])
        for number in range(trial.clients):
            first = number % trial.servers
            targets = ",".join(addresses[first:] + addresses[:first])
            command = [str(program), "call", trial.system, f"--servers={targets}"] + options
            pinned = pin(4, 5, 6, 7) if trial.four_cores else pin(4 + number % trial.client_cores)
            clients.append(start(stack, network.clients.prefix + pinned + command))
        for client in clients:
            read_line(client)
        network.start_losing()
        packets, octets = network.sent()
        cpu = -sum(cpu_seconds(server.pid) for server in servers)
        for client in clients:
            print(file=client.stdin, flush=True)
        reports = [json.loads(read_line(client)) for client in clients]
        cpu += sum(cpu_seconds(server.pid) for server in servers)
        packets_after, octets_after = network.sent()
        memory = {"server MiB": peak_mebibytes(servers[0].pid)}
    return summarise(reports, cpu, packets_after - packets, octets_after - octets) | memory

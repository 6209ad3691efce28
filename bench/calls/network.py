"""Two private network namespaces, one for clients and one for servers, and the link between them."""

import fcntl
import json
import os
import struct
import subprocess
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

CLIENT_IP = "192.0.2.1"
SERVER_IP = "192.0.2.2"
DEVICE = "link0"
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


@dataclass(frozen=True)
class Link:
    loss_percent: float = 0
    round_trip_us: int = 0
    mbit: int = 0  # Limits what the clients send.
    server_mbit: int = 0
    # Without this, one drop would take a whole batch of packets, and batches would never be split.
    single_packets: bool = False
    congestion: str = "cubic"
    mtu: int = 1500


def start(stack: ExitStack, command: list[str], keep: tuple[int, ...] = ()) -> "subprocess.Popen[str]":
    """Starts a process that ends with the stack."""
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, pass_fds=keep
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def read_line(process: "subprocess.Popen[str]") -> str:
    assert process.stdout
    line = process.stdout.readline()
    if not line:
        raise RuntimeError(f"ended early: {process.args!r}")
    return line


class Side:
    def __init__(self, stack: ExitStack, ip: str) -> None:
        self.ip = ip
        holder = start(stack, ["unshare", "--net", "sh", "-c", "echo; exec cat"])
        read_line(holder)
        self.pid = holder.pid
        self.prefix = ["nsenter", f"--target={self.pid}", "--net"]

    def run(self, command: str) -> str:
        return subprocess.run(
            self.prefix + command.split(), check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    def sent(self) -> tuple[int, int]:
        """The packets and bytes that have left this side."""
        figures = json.loads(self.run(f"ip -json -stats link show {DEVICE}"))[0]["stats64"]["tx"]
        return figures["packets"], figures["bytes"]


class Network:
    def __init__(self, stack: ExitStack, link: Link, program: Path, relay_cores: list[str]) -> None:
        self.link = link
        self.clients = Side(stack, CLIENT_IP)
        self.servers = Side(stack, SERVER_IP)
        self.sides = (self.clients, self.servers)
        if link.round_trip_us:
            self._join_by_delay_line(stack, relay_cores + [str(program)])
        else:
            self.clients.run(f"ip link add {DEVICE} type veth peer name {DEVICE} netns {self.servers.pid}")
        for side, other in (self.sides, self.sides[::-1]):
            side.run(f"ip address add {side.ip}/24 dev {DEVICE}")
            side.run(f"ip link set {DEVICE} mtu {link.mtu} txqueuelen 16384 up")
            side.run(f"ip route add {other.ip} dev {DEVICE} rto_min 5ms congctl {link.congestion}")
            if link.single_packets and not link.round_trip_us:
                side.run(f"ethtool -K {DEVICE} tso off gso off tx-udp-segmentation off gro off")
        for side, mbit in ((self.clients, link.mbit), (self.servers, link.server_mbit)):
            if mbit:
                side.run(f"tc qdisc add dev {DEVICE} root tbf rate {mbit}mbit burst 32k latency 20ms")

    def _join_by_delay_line(self, stack: ExitStack, relay: list[str]) -> None:
        devices = []
        for side in self.sides:
            device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            stack.callback(os.close, device)
            request = struct.pack("16sH22x", DEVICE.encode(), IFF_TUN_WITHOUT_HEADER)
            # A device is made in the namespace in which its descriptor was opened, so this one is moved.
            fcntl.ioctl(device, TUNSETIFF, request)
            subprocess.run(["ip", "link", "set", DEVICE, "netns", str(side.pid)], check=True)
            devices.append(device)
        options = [f"--devices={devices[0]},{devices[1]}", f"--delay-us={self.link.round_trip_us // 2}"]
        read_line(start(stack, relay + ["delay"] + options, tuple(devices)))

    def start_losing(self) -> None:
        """Drops packets as they arrive, so that their sender is not told."""
        if not self.link.loss_percent:
            return
        hook = "type filter hook prerouting priority 0"
        rule = f"numgen random mod 10000 < {round(self.link.loss_percent * 100)} drop"
        for side in self.sides:
            side.run(f"nft table ip loss {{ chain arriving {{ {hook}; {rule}; }}; }}")

    def sent(self) -> tuple[int, int]:
        packets, octets = zip(*(side.sent() for side in self.sides))
        return sum(packets), sum(octets)

#!/usr/bin/env python3
"""The delay in the network's queues, from small UDP packets that travel beside the load.

It answers other machines, and asks each of the hosts that it is given twice a second, until its input ends.
It then prints each echo's host, when it left, and the seconds there and back. Those include the difference
of the clocks, and are null if the echo was lost. Linux stamps the arrivals, so a wait for a core is left out.
"""

import contextlib
import json
import os
import select
import socket
import struct
import sys
import time
from typing import Any

PORT = 7445
ROUND_SECONDS = 0.5
SO_TIMESTAMPNS = 35
# The echo's number, and when the other machine got it and answered it.
PACKET = struct.Struct("!Qdd")


def receive(port: socket.socket, echoes: list[list[Any]]) -> None:
    packet, [(_, _, stamp)], _, sender = port.recvmsg(PACKET.size, socket.CMSG_SPACE(16))
    seconds, nanoseconds = struct.unpack("qq", stamp)
    now = seconds + nanoseconds / 1e9
    number, arrived, answered = PACKET.unpack(packet)
    if not answered:
        port.sendto(PACKET.pack(number, now, time.time()), sender)
    elif number < len(echoes):
        echoes[number][2:] = round(arrived - echoes[number][1], 5), round(now - answered, 5)


def main() -> None:
    hosts = sys.argv[1:]
    echoes: list[list[Any]] = []
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        port.bind(("", PORT))
        due = time.monotonic()
        while sys.stdin not in (ready := select.select([port, sys.stdin], [], [],
                                                       max(0, due - time.monotonic()))[0]):
            if ready:
                receive(port, echoes)
            if time.monotonic() >= due:
                host = hosts[len(echoes) % len(hosts)]
                echoes.append([host, time.time(), None, None])
                port.sendto(PACKET.pack(len(echoes) - 1, 0, 0), (host, PORT))
                due = time.monotonic() + ROUND_SECONDS / len(hosts)
    json.dump(echoes, sys.stdout)


if __name__ == "__main__":
    main()

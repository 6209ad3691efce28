"""replayer.py PORT SERVER_PORT: relays datagrams on loopback, some of them late, and sends old ones again."""

import heapq
import random
import select
import socket
import sys
import time

Route = tuple[socket.socket, tuple[str, int]]


def relay(port: int, server_port: int) -> None:
    front = socket.socket(type=socket.SOCK_DGRAM)
    front.bind(("127.0.0.1", port))
    backs: dict[tuple[str, int], socket.socket] = {}
    clients: dict[socket.socket, tuple[str, int]] = {}
    held: list[tuple[float, float, bytes, Route]] = []
    while True:
        for ready in select.select([front, *clients], [], [], 0.001)[0]:
            datagram, sender = ready.recvfrom(2000)
            if ready is front and sender not in backs:
                backs[sender] = socket.socket(type=socket.SOCK_DGRAM)
                clients[backs[sender]] = sender
            route = (backs[sender], ("127.0.0.1", server_port)) if ready is front else (front, clients[ready])
            late = random.uniform(0, 0.02) if random.random() < 0.2 else 0
            for delay in (late, random.uniform(0, 3)):
                heapq.heappush(held, (time.monotonic() + delay, random.random(), datagram, route))
        while held and held[0][0] <= time.monotonic():
            _, _, datagram, (way, address) = heapq.heappop(held)
            way.sendto(datagram, address)


if __name__ == "__main__":
    relay(int(sys.argv[1]), int(sys.argv[2]))

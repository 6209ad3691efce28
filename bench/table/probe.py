"""What a machine can do without Wick. Two machines measure the network between them, both at once."""

import json
import mmap
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from meter import totals

from rivals import run, wait_until

PORT = 7445
SECONDS = 2
STREAMS = 4
MIB = 1 << 20
TEXTURE_BYTES = 64 * MIB


def seconds_of(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def connect(partner: str, leads: bool, count: int) -> list[socket.socket]:
    if leads:
        with socket.create_server(("", PORT)) as listener:
            listener.settimeout(90)
            return [listener.accept()[0] for _ in range(count)]

    def one_more() -> bool:
        stream = socket.socket()
        if stream.connect_ex((partner, PORT)) == 0:
            streams.append(stream)
        return len(streams) == count

    streams: list[socket.socket] = []
    wait_until(one_more)
    return streams


def pour(stream: socket.socket) -> None:
    block, end = bytes(MIB), time.monotonic() + SECONDS
    while time.monotonic() < end:
        stream.sendall(block)
    stream.shutdown(socket.SHUT_WR)


def drain(stream: socket.socket) -> int:
    block, total = bytearray(MIB), 0
    while size := stream.recv_into(block):
        total += size
    return total


def received_a_second(streams: list[socket.socket], sends: bool, receives: bool) -> float:
    began = time.monotonic()
    with ThreadPoolExecutor(2 * len(streams)) as threads:
        poured = threads.map(pour, streams if sends else [])
        total = sum(threads.map(drain, streams if receives else []))
        list(poured)
    return total / (time.monotonic() - began)


def network(partner: str, leads: bool) -> dict[str, float]:
    """Plain TCP, first in each direction and then in both."""
    def exchange() -> None:
        if leads:
            talk.sendall(b"?")
        talk.recv(1)
        if not leads:
            talk.sendall(b"!")

    talk, *streams = connect(partner, leads, 1 + 2 * STREAMS)
    figures = {"round trip": statistics.median(seconds_of(exchange) for _ in range(200))}
    figures["bytes in"] = max(received_a_second(streams[:STREAMS], sends, not sends)
                              for sends in (leads, not leads))
    before = totals()
    figures["bytes in, while sending"] = received_a_second(streams[STREAMS:], True, True)
    spent = totals() - before
    figures["cores for that"] = sum(spent[each] for each in ("user", "system", "irq", "softirq")) / SECONDS
    return figures


def disk(folder: Path) -> dict[str, float]:
    """It bypasses Linux's cache."""
    count, block = 256, mmap.mmap(-1, 4 * MIB)
    block.write(os.urandom(len(block)))
    file = os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT)

    def write(count: int, size: int) -> None:
        for index in range(count):
            os.pwrite(file, memoryview(block)[:size], index * size)
        os.fsync(file)

    writing = seconds_of(lambda: write(count, len(block)))
    reading = seconds_of(lambda: [os.preadv(file, [block], index * len(block)) for index in range(count)])
    sync = statistics.median(seconds_of(lambda: write(1, 4096)) for _ in range(50))
    os.close(file)
    size = count * len(block)
    return {"disk writes": size / writing, "disk reads": size / reading, "sync": sync}


def local_frame(folder: Path, program: Path, megabytes: int) -> dict[str, float]:
    """The fastest of three, with the textures in Linux's cache."""
    textures = 2 * megabytes * 1_000_000 // TEXTURE_BYTES + 1
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda key: run("sh", "-c", '"$0" make $1 $2 > "$3/$1.tex"', program, key,
                                             TEXTURE_BYTES, scratch), range(textures)))
        frames = [json.loads(run(program, "render", scratch, textures, 0, number, megabytes,
                                 f"{scratch}/image")) for number in range(3)]
    return {"local frame": min(each["written"] - each["began"] for each in frames),
            "local frame's cores": min(each["threads"]["running"] for each in frames)}

"""Several processes write the same few files at once, in every way that Linux offers.

Each has bytes and lines of its own, so the outcome does not depend on their order. Each also checks that it
can read back at once whatever it has written. The arguments are a seed, a count, and paths to one folder.
"""

import mmap
import multiprocessing
import os
import random
import sys
from pathlib import Path

WORKERS = 5
FILES = ("tiles", "more tiles")
LOGS = ("log", "other log")
SIZE = 3 * 4096


def work(worker, seed, steps, folders):
    chance = random.Random(seed * WORKERS + worker)
    written = {name: {} for name in FILES}
    lines = {name: [] for name in LOGS}
    held = []

    def open_file(name, flags):
        held.append((name, flags, os.open(Path(chance.choice(folders), name), flags)))

    def write(name, flags, file):
        if name in LOGS:
            lines[name].append(f"{worker} {step} {'.' * chance.randrange(300)};")
            os.write(file, f"{lines[name][-1]}\n".encode())
            return
        offset, byte = chance.randrange(worker, SIZE, WORKERS), chance.randrange(1, 256)
        written[name][offset] = byte
        if flags == os.O_RDWR and chance.random() < 0.5:
            with mmap.mmap(file, SIZE) as pages:
                pages[offset] = byte
        else:
            os.pwrite(file, bytes([byte]), offset)

    def check(name):
        data = Path(chance.choice(folders), name).read_bytes()
        if name in FILES:
            assert all(data[offset] == byte for offset, byte in written[name].items()), f"{name} lost a byte"
            return
        assert b"\0" not in data, f"{name} has zeros"
        own = [line for line in data.decode().split("\n") if line.startswith(f"{worker} ")]
        assert own == lines[name], f"{name} lost a line"

    for step in range(steps):
        name = chance.choice(FILES + LOGS)
        match chance.randrange(8):
            case 0 | 1 | 2:
                ways = [os.O_WRONLY, os.O_RDWR] if name in FILES else [os.O_WRONLY | os.O_APPEND]
                open_file(name, chance.choice(ways))
                write(*held[-1])
            case 3:
                open_file(name, os.O_RDONLY)
            case 4 if held and held[0][1] != os.O_RDONLY:
                write(*held[0])
                if chance.random() < 0.3:
                    os.fsync(held[0][2])
            case _:
                check(name)
        while len(held) > chance.choice([0, 0, 0, 2]):
            os.close(held.pop(chance.randrange(len(held)))[2])
    for _, _, file in held:
        os.close(file)


def prepare(folder):
    for name in FILES + LOGS:
        (folder / name).write_bytes(bytes(SIZE if name in FILES else 0))


def outcome(folder):
    """The files' bytes, and each worker's lines in the order in which they stand."""
    logs = [sorted((folder / name).read_text().split("\n"), key=lambda line: line[:1]) for name in LOGS]
    return [(folder / name).read_bytes() for name in FILES] + logs


if __name__ == "__main__":
    plan = (int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
    workers = [multiprocessing.Process(target=work, args=(number, *plan)) for number in range(WORKERS)]
    for each in workers:
        each.start()
    for each in workers:
        each.join()
    sys.exit(any(each.exitcode for each in workers))

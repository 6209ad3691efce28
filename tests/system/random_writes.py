"""Writes a few files at random, keeps some open while their names change, and prints each result."""

import errno
import os
import random
import sys
import time

from random_changes import describe

WAYS = [os.O_TRUNC, os.O_TRUNC, os.O_APPEND, os.O_APPEND, os.O_EXCL, 0]


def main(seed, steps):
    chance = random.Random(seed)
    os.mkdir("own")
    held = []

    def open_file():
        held.append(os.open(one, os.O_WRONLY | os.O_CREAT | way, 0o644))
        if len(held) > 3:
            os.close(held.pop(0))

    def write(file):
        os.write(file, f"{step} ".encode())
        return os.fstat(file).st_size

    def write_whole():
        file = os.open(one, os.O_WRONLY | os.O_CREAT | way, 0o644)
        write(file)
        os.close(file)

    def move_by_link():
        os.link(one, other)
        os.unlink(one)

    for step in range(steps):
        folder = chance.choice([".", "own"])
        one, other = (f"{chance.choice([folder] * 5 + ['own'])}/{chance.choice('abc')}" for _ in range(2))
        way, slot = chance.choice(WAYS), chance.randrange(6)
        name, action = chance.choice([
            *[("whole", write_whole)] * 5,
            *[("open", open_file)] * 2,
            *[("write", lambda: held and write(held[slot % len(held)]))] * 2,
            *[("close", lambda: held and os.close(held.pop(slot % len(held))))] * 3,
            *[("rename", lambda: os.rename(one, other))] * 2,
            *[("unlink", lambda: os.unlink(one))] * 2,
            ("link", move_by_link),
            ("truncate", lambda: os.truncate(one, min(slot, os.stat(one).st_size))),
            ("chmod", lambda: os.chmod(one, 0o600 + slot)),
            ("sync", lambda: held and slot == 0 and os.fsync(held[0])),
            ("look", lambda: describe(".")),
            ("pause", lambda: time.sleep(0.3 if step % 12 == 0 else 0.002)),
        ])
        try:
            result = action()
        except OSError as error:
            result = errno.errorcode[error.errno]
        yield f"{step} {name} {one} {other} {way} {slot}: {result}"


if __name__ == "__main__":
    os.umask(0o022)
    print("\n".join(main(int(sys.argv[1]), int(sys.argv[2]))))

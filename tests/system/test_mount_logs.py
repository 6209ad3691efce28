"""Two machines append to one log at random, and every line is there once and whole."""

import collections
import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import eventually
from mounts import MountTest, shell

Lines = collections.Counter[bytes]


def random_line(chance: random.Random, most_bytes: int) -> bytes:
    """Both machines draw from the same few lines, so their bytes cannot tell them apart."""
    size = chance.choice([size for size in (1, 1, 1, 300, 300, 4095, 1_300_000) if size <= most_bytes])
    return chance.choice([b"x", b"y"]) * size + b"\n"


def summary(lines: Lines) -> list[tuple[bytes, int, int]]:
    return sorted((bytes(sorted(set(line))), len(line), count) for line, count in lines.items())


class SharedLogTest(MountTest):
    def read_lines(self, path: Path) -> Lines:
        return Lines(path.read_bytes().splitlines(keepends=True))

    def test_an_appender_that_never_pauses_does_not_shut_another_out(self) -> None:
        self.cluster.run("fault", "net", "--delay", "10ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        done = self.cluster.scratch / "done"
        script = 'for _ in {1..200}; do [ -e "$1" ] && exit; echo busy >> log; done; echo starved'
        with ThreadPoolExecutor() as threads:
            busy = threads.submit(shell, script, self.a, done)
            eventually((self.b / "log").exists)
            shell('for _ in 1 2 3; do echo other >> log; done; touch "$1"', self.b, done)
        self.assertEqual((busy.result(), self.read_lines(self.a / "log")[b"other\n"]), ("", 3))

    def test_lines_of_any_size_stay_whole_and_reach_a_follower(self) -> None:
        def write(seed: int, log: int) -> Lines:
            chance, written = random.Random(seed), Lines()
            for _ in range(60):
                line = random_line(chance, 2_000_000)
                step = chance.choice([len(line), len(line) // 1000 + 1])
                os.writev(log, [line[at:at + step] for at in range(0, len(line), step)])
                written[line] += 1
                if chance.random() < 0.3:
                    os.fsync(log)
            return written

        (self.a / "log").touch()
        with contextlib.ExitStack() as stack:
            follower = stack.enter_context(open(self.a / "log", "rb", buffering=0))
            logs = [stack.enter_context(open(folder / "log", "ab")).fileno() for folder in (self.a, self.b)]
            followed = bytearray()
            with ThreadPoolExecutor(4) as pool:
                writers = [pool.submit(write, seed, log) for seed, log in enumerate(logs * 2)]
                while not all(writer.done() for writer in writers):
                    followed += follower.read()
                    for folder in (self.a, self.b):
                        (folder / "log").stat()
            written = sum((writer.result() for writer in writers), Lines())
            for log in logs:
                os.fsync(log)
            self.assertEqual(summary(self.read_lines(self.a / "log")), summary(written))
            followed += follower.read()
        self.assertEqual(summary(Lines(bytes(followed).splitlines(keepends=True))), summary(written))

    def test_equal_lines_are_each_added_once_through_cuts(self) -> None:
        def write(seed: int, log: int) -> Lines:
            chance, written = random.Random(seed), Lines()
            while not cuts.done():
                # A write that fails has added nothing, and a save that fails is made later.
                with contextlib.suppress(OSError):
                    line = random_line(chance, 300)
                    os.write(log, line)
                    written[line] += 1
                    chance.choice([os.fsync, lambda file: os.close(os.dup(file))])(log)
                time.sleep(chance.random() * 0.02)
            return written

        def cut() -> None:
            ways = 'for way in w0 "s0,s1,s2,w1 --one-way" "s0,s1,s2,w0 --one-way" w1'
            script = f'{ways}; do sleep 1; "$@" partition $way; sleep 3; "$@" heal; done'
            self.assertEqual(self.cluster.start("fault", wrapper=["sh", "-ec", script, "sh"]).wait(), 0)

        (self.a / "log").touch()
        folders = [self.new_mount(node, "--timeout", "2s")[1] for node in ("w0", "w1")]
        self.addCleanup(self.cluster.run, "fault", "heal")
        with contextlib.ExitStack() as stack:
            logs = [stack.enter_context(open(folder / "log", "ab")).fileno() for folder in folders]
            with ThreadPoolExecutor(3) as pool:
                cuts = pool.submit(cut)
                written = sum(pool.map(write, range(2), logs), Lines())
            cuts.result()
            for folder in folders:
                eventually(lambda: shell("cat log || true", folder))
        self.assertEqual(summary(self.read_lines(self.b / "log")), summary(written))

"""Threads of one process that take locks at once, on each of two mounts.

The orders that go wrong lie inside Linux and the mount, and cannot be staged. So these take many turns.
"""

import subprocess
import sys

from mounts import MountTest

THREADS = 4
PROGRAM = """if True:
    import concurrent.futures, fcntl, os, random, time

    def work(number):
        for _ in range({turns}):
            time.sleep(random.random() * 0.02)
            turn(number)

    {turn}

    with concurrent.futures.ThreadPoolExecutor() as threads:
        list(threads.map(work, range({threads})))
"""


class LockThreads(MountTest):
    def take_turns(self, turns: int, turn: str) -> None:
        program = PROGRAM.format(turns=turns, turn=turn, threads=THREADS)
        processes = [subprocess.Popen([sys.executable, "-c", program], cwd=each) for each in (self.a, self.b)]
        for process in processes:
            self.addCleanup(process.kill)
        self.assertEqual([process.wait() for process in processes], [0, 0])

    def test_each_reads_the_whole_of_the_file_that_it_has_locked(self) -> None:
        for number in range(THREADS):
            (self.a / str(number)).touch()
        self.take_turns(250, """def turn(number):
        file = os.open(str(number), os.O_RDWR)
        fcntl.flock(file, fcntl.LOCK_EX)
        os.read(file, 1 << 20)
        os.write(file, b"+")
        fcntl.flock(file, fcntl.LOCK_UN)
        os.close(file)""")
        sizes = [(self.a / str(number)).stat().st_size for number in range(THREADS)]
        self.assertEqual(sizes, [500] * THREADS)

    def test_nor_does_the_unlock_of_another_range_cut_a_read_short(self) -> None:
        (self.a / "list").write_bytes(b"head")
        self.take_turns(150, """file = os.open("list", os.O_RDWR)

    def turn(number):
        if number > 0:
            for _ in range(5):
                fcntl.lockf(file, fcntl.LOCK_EX, 1, number)
                fcntl.lockf(file, fcntl.LOCK_UN, 1, number)
            return
        fcntl.lockf(file, fcntl.LOCK_EX, 0, 4)
        os.pwrite(file, b"+", len(os.pread(file, 1 << 20, 0)))
        fcntl.lockf(file, fcntl.LOCK_UN, 0, 4)""")
        self.assertEqual((self.a / "list").read_bytes(), b"head" + b"+" * 300)

    def test_an_unlock_leaves_another_threads_range_locked(self) -> None:
        (self.a / "counts").write_bytes(b"%20d" % 0 * THREADS)
        self.take_turns(50, """file = os.open("counts", os.O_RDWR)

    def turn(number):
        fcntl.lockf(file, fcntl.LOCK_EX, 20, number * 20)
        os.pwrite(file, b"%20d" % (int(os.pread(file, 20, number * 20)) + 1), number * 20)
        fcntl.lockf(file, fcntl.LOCK_UN, 20, number * 20)""")
        self.assertEqual((self.a / "counts").read_text().split(), ["100"] * THREADS)

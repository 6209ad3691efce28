"""Readers of a shared log, on a machine whose own writer can read it too."""

import fcntl
import mmap
import os
import subprocess
import threading

from cluster import eventually
from mounts import MountTest, shell


class FollowersTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def open(self, mode):
        return self.enterContext(open(self.a / "log", mode, buffering=0))

    def test_followers_from_before_and_after_the_writer_read_the_saved_order_as_does_its_lock(self):
        (self.b / "log").write_bytes(b"first\n")
        followers = [self.open("rb")]
        own = self.open("a+b")
        followers.append(self.open("rb"))
        own.write(b"second\n")
        followers.append(self.open("rb"))
        seen = [b""] * 3
        for turn in range(3):
            fcntl.flock(own, fcntl.LOCK_EX)
            self.assertEqual(os.pread(own.fileno(), 999, 0), (self.b / "log").read_bytes())
            shell(f"echo other-{turn} >> log", self.b)
            own.write(b"own\n")
            seen = [before + follower.read(999) for before, follower in zip(seen, followers)]
            self.assertEqual(seen, [(self.b / "log").read_bytes()] * 3)
            fcntl.flock(own, fcntl.LOCK_UN)
        self.assertEqual(seen[0], b"first\nsecond\nother-0\nown\nother-1\nown\nother-2\nown\n")
        own.write(b"last\n")
        self.assertEqual(followers[1].seek(0, os.SEEK_END), len(seen[1]) + 5)

    def test_a_follower_sees_its_writer_empty_the_log_or_go_on_after_removing_it(self):
        own = self.open("a+b")
        own.write(b"first lines\n")
        follower = self.open("rb")

        def check(expected):
            self.assertEqual(os.fstat(follower.fileno()).st_size, len(expected))
            self.assertEqual(os.pread(follower.fileno(), 999, 0), expected)

        check(b"first lines\n")
        for change in (lambda: None, (self.a / "log").unlink):
            change()
            for text in (b"short\n", b"a line that is longer than the first\n", b""):
                own.truncate(0)
                own.write(text)
                check(text)
                own.write(b"more\n")
                check(text + b"more\n")
        own.write(b"last\n")
        own.close()
        check(b"more\nlast\n")

    def test_it_does_so_without_asking_for_the_size(self):
        own = self.open("a+b")
        own.write(b"first lines")
        follower = self.open("rb").fileno()
        for text in (b"second", b"third"):
            os.pread(follower, 2, 0)
            own.truncate(0)
            own.write(text)
            self.assertEqual(os.pread(follower, 2, 0), text[:2])
            self.assertEqual(os.lseek(follower, 0, os.SEEK_END), len(text))
        own.truncate(1)
        self.assertEqual(os.lseek(follower, 0, os.SEEK_END), 1)

    def test_a_follower_and_its_writer_see_each_others_chmod(self):
        own = self.open("a+b")
        own.write(b"line")
        files = [own.fileno(), self.open("rb").fileno()]
        for changer, mode in zip(files * 2, (0o600, 0o640, 0o604, 0o660)):
            os.fchmod(changer, mode)
            self.assertEqual([os.fstat(file).st_mode & 0o777 for file in files], [mode] * 2)
            own.write(b"line")

    def test_a_reader_shares_the_memory_of_a_writer_that_has_mapped_it(self):
        (self.a / "log").write_bytes(b"old")
        with mmap.mmap(self.open("a+b").fileno(), 0) as written:
            with mmap.mmap(self.open("rb").fileno(), 0, prot=mmap.PROT_READ) as read:
                written[:] = b"new"
                self.assertEqual(read[:], b"new")

    def test_a_follower_in_a_job_gets_each_line_at_once(self):
        self.job("""python3 -c '
own = open("log", "a+b", buffering=0)
own.write(b"one")
follower = open("log", "rb", buffering=0)
own.write(b"two")
assert follower.read(99) == b"onetwo"
own.write(b"six")
own.close()
assert follower.read(99) == b"six"'""")

    def test_a_seek_to_the_end_of_a_merged_log_does_not_wait_for_its_own_lock(self):
        (self.a / "log").touch()
        log = self.new_mount("w0", "--timeout", "10m")[1] / "log"
        with open(log, "rb", buffering=0) as follower, open(log, "ab", buffering=0) as own:
            for turn in range(1, 6):
                shell("echo other >> log", self.b)
                own.write(b"own\n")
                os.fsync(own.fileno())
                for file in (own, follower):
                    self.assertIn(file.seek(0, os.SEEK_END), (turn * 10 - 6, turn * 10))
                eventually(lambda: os.fstat(follower.fileno()).st_size == turn * 10)

    def check_tail_beside_busy_writers(self, mode, tail_first):
        (self.b / "log").write_text("first\n")
        printed = self.cluster.scratch / f"{self._testMethodName}-{mode}-{tail_first}"

        def start_tail():
            with open(printed, "wb") as output:
                tail = subprocess.Popen(["tail", "-F", "-n+1", "-s", "0.01", self.a / "log"], stdout=output)
            self.addCleanup(tail.wait)
            self.addCleanup(tail.kill)
            eventually(lambda: printed.stat().st_size > 0)
            return tail

        def append_elsewhere():
            for number in range(150):
                with open(self.b / "log", "a") as log:
                    log.write(f"other-{number}-{'x' * number}\n")

        tail = start_tail() if tail_first else None
        with open(self.a / "log", mode, buffering=0) as own:
            own.write(b"second\n")
            tail = tail or start_tail()
            other = threading.Thread(target=append_elsewhere)
            other.start()
            for number in range(150):
                fcntl.flock(own, fcntl.LOCK_EX)
                own.write(b"own-%d\n" % number)
                fcntl.flock(own, fcntl.LOCK_UN)
            other.join()
            own.write(b"last\n")
            os.fsync(own.fileno())
            lines = (self.b / "log").read_text().split()
            eventually(lambda: "\0" in (text := printed.read_text()) or len(text.split()) >= len(lines))
        tail.kill()
        self.assertEqual(len(lines), 303)
        self.assertCountEqual(printed.read_text().split(), lines)

    def test_tail_prints_each_line_once_beside_a_writer_that_locks(self):
        for mode in ("ab", "a+b"):
            for tail_first in (True, False):
                with self.subTest(mode=mode, tail_first=tail_first):
                    (self.a / "log").unlink(missing_ok=True)
                    self.check_tail_beside_busy_writers(mode, tail_first)

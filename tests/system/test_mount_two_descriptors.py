"""A lock's holder has descriptors of one file from before and after another machine's save."""

import fcntl
import os
import random
from concurrent.futures import ThreadPoolExecutor

from mounts import MountTest, shell
from test_mount_locks import Holder


class TwoDescriptors(MountTest):
    def open_both(self, name, *ways):
        (self.b / name).write_bytes(b"first")
        early = self.enterContext(open(self.a / name, ways[0], 0))
        (self.b / name).write_bytes(b"second")
        return early.fileno(), self.enterContext(open(self.a / name, ways[1], 0)).fileno()

    def test_it_reads_its_unsaved_writes_through_the_other(self):
        for way in "rb", "r+b":
            for locked in 0, 1:
                with self.subTest(way=way, locked=locked):
                    name = f"{way}{locked}"
                    reader, writer = both = self.open_both(name, way, "r+b")
                    fcntl.flock(both[locked], fcntl.LOCK_EX)
                    self.assertEqual(os.pread(reader, 99, 0), b"second")
                    os.pwrite(writer, b"the third one", 0)
                    self.assertEqual(os.pread(reader, 99, 0), b"the third one")
                    os.ftruncate(writer, 3)
                    self.assertEqual((os.fstat(reader).st_size, os.pread(reader, 99, 0)), (3, b"the"))
                    self.assertEqual((self.b / name).read_bytes(), b"second")
                    fcntl.flock(both[locked], fcntl.LOCK_UN)
                    self.assertEqual([os.pread(reader, 99, 0), (self.b / name).read_bytes()], [b"the"] * 2)

    def test_it_does_so_if_the_other_only_writes(self):
        for way in "ab", "wb":
            with self.subTest(way):
                (self.b / way).write_bytes(b"first")
                early = os.open(self.a / way, os.O_WRONLY | (os.O_APPEND if way == "ab" else 0))
                self.addCleanup(os.close, early)
                (self.b / way).write_bytes(b"second")
                late = self.enterContext(open(self.a / way, "r+b", 0)).fileno()
                fcntl.flock(late, fcntl.LOCK_EX)
                os.pwrite(late, b"the third", 0)
                self.assertEqual(os.lseek(early, 0, os.SEEK_END), 9)
                os.write(early, b" one")
                self.assertEqual(os.pread(late, 99, 0), b"the third one")
                fcntl.flock(late, fcntl.LOCK_UN)
                self.assertEqual((self.b / way).read_bytes(), b"the third one")

    def test_it_writes_through_three(self):
        three = list(self.open_both("f", "r+b", "r+b"))
        (self.b / "f").write_bytes(b"third")
        three.append(self.enterContext(open(self.a / "f", "r+b", 0)).fileno())
        fcntl.flock(three[1], fcntl.LOCK_EX)
        for count, which in enumerate((0, 1, 2, 0, 2, 1)):
            os.pwrite(three[which], b".", 5 + count)
            self.assertEqual({os.pread(each, 99, 0) for each in three}, {b"third." + b"." * count})
        fcntl.flock(three[1], fcntl.LOCK_UN)
        self.assertEqual((self.b / "f").read_bytes(), b"third......")

    def locked_reader(self):
        (self.b / "f").write_bytes(b"first")
        reader = self.enterContext(open(self.a / "f", "rb", 0)).fileno()
        fcntl.flock(reader, fcntl.LOCK_EX)
        return reader

    def test_it_sees_its_truncation_by_path(self):
        reader = self.locked_reader()
        os.truncate(self.a / "f", 1)
        self.assertEqual(os.pread(reader, 99, 0), b"f")

    def test_it_sees_its_childs_rewrite(self):
        reader = self.locked_reader()
        shell("printf second > f", self.a)
        self.assertEqual(os.pread(reader, 99, 0), b"second")

    def test_it_opens_its_descriptor_again_after_a_rewrite(self):
        reader = self.locked_reader()
        (self.a / "f").write_bytes(b"second")
        shell(f"printf ' third' >> /proc/{os.getpid()}/fd/{reader}", self.a)
        self.assertEqual([os.pread(reader, 99, 0), (self.b / "f").read_bytes()], [b"second third"] * 2)

    def test_it_sees_its_rewrite_after_an_append(self):
        reader = self.locked_reader()
        shell("printf ' more' >> f", self.a)
        (self.a / "f").write_bytes(b"second")
        self.assertEqual(os.pread(reader, 99, 0), b"second")

    def test_it_sees_its_rewrite_although_another_process_has_the_file_open(self):
        reader = self.locked_reader()
        self.assertEqual(Holder(self, self.a)("f = open('f')"), "ok")
        (self.a / "f").write_bytes(b"second")
        self.assertEqual(os.pread(reader, 99, 0), b"second")

    def test_another_machine_may_change_another_range_meanwhile(self):
        here, there = Holder(self, self.a), Holder(self, self.b)
        for descriptor, text in ("locked", "first"), ("other", "second"):
            (self.b / "f").write_text(text)
            self.assertEqual(here(f"{descriptor} = os.open('f', os.O_RDWR)"), "ok")
        self.assertEqual(here("fcntl.lockf(locked, fcntl.LOCK_EX, 1, 0); os.pwrite(other, b'A', 0)"), "ok")
        self.assertEqual(there("f = os.open('f', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX, 1, 1); "
                               "os.pwrite(f, b'B', 1); os.close(f)"), "ok")
        unlocked = here("fcntl.lockf(locked, fcntl.LOCK_UN, 1, 0)")
        self.assertEqual((unlocked, (self.b / "f").read_text()), ("ok", "ABcond"))

    def test_two_threads_append_through_both_at_once(self):
        both = self.open_both("log", "a+b", "a+b")
        fcntl.flock(both[0], fcntl.LOCK_EX)
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda each: [os.write(each, b".") for _ in range(50)], both))
        fcntl.flock(both[0], fcntl.LOCK_UN)
        self.assertEqual((self.b / "log").read_bytes(), b"second" + b"." * 100)

    def test_random_calls_through_both_act_on_one_file(self):
        for seed, ways in enumerate((("r+b", "r+b"), ("a+b", "r+b"), ("r+b", "a+b"), ("a+b", "a+b"))):
            chance, name, model = random.Random(seed), str(seed), bytearray(b"second")
            both = self.open_both(name, *ways)
            for _ in range(10):
                locked = chance.choice(both)
                fcntl.flock(locked, fcntl.LOCK_EX)
                for _ in range(10):
                    which, at, data = chance.randrange(2), chance.randrange(6000), chance.randbytes(99)
                    if chance.random() < 0.2:
                        os.ftruncate(both[which], at)
                        model = model.ljust(at, b"\0")[:at]
                    else:
                        at = len(model) if ways[which] == "a+b" else at
                        os.pwrite(both[which], data, at)
                        model = model.ljust(at, b"\0")
                        model[at:at + len(data)] = data
                    for each in chance.sample(both, chance.randrange(3)):
                        size = chance.choice((1, 1 << 16))
                        self.assertEqual(os.pread(each, size, 0), model[:size])
                fcntl.flock(locked, fcntl.LOCK_UN)
                self.assertEqual((self.b / name).read_bytes(), model)

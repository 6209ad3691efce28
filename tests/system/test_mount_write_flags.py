"""What a write's flags ask for is done or refused, and a refusal changes nothing."""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from mounts import MountTest, failing_with, shell
from test_mount_one_draft import repeating

RWF_NOAPPEND = 0x20
TOO_LARGE = 2 << 40


class WriteFlagsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def open(self, path, flags):
        descriptor = os.open(path, flags)
        self.addCleanup(os.close, descriptor)
        return descriptor

    def test_a_synchronous_write_is_saved_when_it_returns(self):
        ways = [(os.O_SYNC, 0), (os.O_DSYNC, 0), (0, os.RWF_SYNC), (0, os.RWF_DSYNC)]
        accesses = [os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND, os.O_WRONLY,
                    os.O_WRONLY | os.O_APPEND | os.O_DIRECT]
        for access in accesses:
            for opened, called in ways:
                with self.subTest(access=access, opened=opened, called=called):
                    name = f"{access}-{opened}-{called}"
                    journal = self.open(self.a / name, access | opened | os.O_CREAT)
                    for count in range(1, 4):
                        os.pwritev(journal, [b"record"], -1, called)
                        self.assertEqual((self.b / name).read_bytes(), b"record" * count)

    def test_so_is_a_file_that_a_reader_of_its_older_version_syncs(self):
        (self.a / "f").write_text("old")
        reader = self.open(self.a / "f", os.O_RDONLY)
        os.write(self.open(self.a / "f", os.O_WRONLY), b"new")
        os.fsync(reader)
        self.assertEqual((self.b / "f").read_text(), "new")

    def test_so_are_all_of_a_jobs_files_when_it_syncs_their_file_system(self):
        for number, call in enumerate(("assert libc.syncfs(written.fileno()) == 0", "os.sync()")):
            program = f"""if True:
                import ctypes, mmap, os, sys
                libc = ctypes.CDLL(None)
                written = open("written", "wb", buffering=0)
                written.write(b"{number}")
                mapped = open("mapped", "w+b")
                mapped.truncate(1)
                pages = mmap.mmap(mapped.fileno(), 1)
                pages[:] = b"{number}"
                {call}
                print(flush=True)
                sys.stdin.read()"""
            with self.cluster.start("run", "--cwd", self.name, "--", "python3", "-c", program,
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
                job.stdout.readline()
                seen = shell("cat written mapped || true", self.b)
                job.communicate()
            self.assertEqual((seen, job.returncode), (f"{number}{number}", 0))
        self.job("sync -f /tmp")

    def write_at(self, descriptor, data, offset):
        try:
            os.pwritev(descriptor, [data], offset, RWF_NOAPPEND)
        except OSError as error:
            if error.errno != errno.EOPNOTSUPP:
                raise
            self.skipTest("RWF_NOAPPEND needs Linux 6.9")

    def test_a_write_that_is_told_not_to_append_goes_to_its_offset(self):
        def lengthen_elsewhere(file):
            shell("printf 56789 >> f", self.b)
            fcntl.flock(file, fcntl.LOCK_EX)

        def shorten(file):
            os.write(file, b"56789abc")
            os.ftruncate(file, 10)

        def empty_through_another(file):
            self.open(self.a / "f", os.O_WRONLY | os.O_TRUNC)
            os.write(file, b"0123456789")

        starts = [(b"0123456789", 0, lambda file: None),
                  (b"old", os.O_TRUNC, lambda file: os.write(file, b"0123456789")),
                  (b"01234", 0, lengthen_elsewhere),
                  (b"01234", 0, shorten),
                  (b"old", 0, empty_through_another)]
        for access in (os.O_WRONLY, os.O_RDWR):
            for number, (old, flags, prepare) in enumerate(starts):
                with self.subTest(access=access, start=number):
                    (self.a / "f").unlink(missing_ok=True)
                    (self.a / "f").write_bytes(old)
                    with open(os.open(self.a / "f", access | os.O_APPEND | flags), "wb", buffering=0) as file:
                        prepare(file.fileno())
                        self.write_at(file.fileno(), b"AB", 0)
                        self.write_at(file.fileno(), b"Z", 11)
                        file.write(b"end")
                        os.fsync(file.fileno())
                    self.assertEqual((self.b / "f").read_bytes(), b"AB23456789\0Zend")

    def truncate_in_another_thread(self, path):
        with ThreadPoolExecutor() as other:
            return other.submit(self.open, path, os.O_WRONLY | os.O_TRUNC).result()

    def test_so_it_does_while_another_threads_truncating_descriptor_has_not_written(self):
        for flags in (0, os.O_DIRECT):
            file = self.open(self.a / str(flags), os.O_WRONLY | os.O_APPEND | os.O_CREAT | flags)
            self.truncate_in_another_thread(self.a / str(flags))
            os.write(file, b"0123456789")
            self.write_at(file, b"AB", 0)
            self.write_at(file, b"Z", 11)
            os.fsync(file)
            self.assertEqual((self.b / str(flags)).read_bytes(), b"AB23456789\0Z")

    def test_so_it_does_then_if_the_mount_cannot_see_the_call(self):
        _, folder = self.new_mount("w0", wrapper=["unshare", "--pid", "--fork", "--kill-child"])
        file = self.open(folder / "f", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.truncate_in_another_thread(folder / "f")
        os.write(file, b"0123")
        self.write_at(file, b"AB", 0)
        os.fsync(file)
        self.assertEqual((self.b / "f").read_bytes(), b"AB23")

    def test_so_it_does_after_an_interrupted_write(self):
        # The write must fetch the file's end, and is interrupted until it gives up.
        program = """if True:
            import ctypes, os, signal
            signal.signal(signal.SIGTERM, lambda *_: None)
            file = os.open("f", os.O_WRONLY)
            os.lseek(file, 0, os.SEEK_END)
            print(flush=True); input()
            print(ctypes.CDLL(None).write(file, b"end", 3), flush=True); input()"""
        (self.b / "f").write_bytes(b"." * 600_000)
        file = self.open(self.a / "f", os.O_WRONLY | os.O_APPEND)
        servers = ("s0", "s1", "s2")
        with subprocess.Popen([sys.executable, "-c", program], cwd=self.a, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, bufsize=0) as writer:
            writer.stdout.readline()
            self.cluster.run("fault", "pause", *servers)
            try:
                writer.stdin.write(b"\n")
                with repeating(lambda: (writer.send_signal(signal.SIGTERM), threading.Event().wait(0.05))):
                    self.assertEqual(writer.stdout.readline(), b"-1\n")
            finally:
                self.cluster.run("fault", "resume", *servers)
            writer.communicate(b"\n")
        self.write_at(file, b"AB", 0)
        os.fsync(file)
        self.assertEqual((self.b / "f").read_bytes().replace(b"." * 599_998, b"..."), b"AB...end")

    def test_appends_that_race_with_truncations_succeed_and_stay_whole(self):
        self.append_beside_truncations(self.a / "log")

    def test_so_they_do_if_the_mount_cannot_see_their_calls(self):
        _, folder = self.new_mount("w0", wrapper=["unshare", "--pid", "--fork", "--kill-child"])
        self.append_beside_truncations(folder / "log")

    def append_beside_truncations(self, path):
        log = self.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        with ThreadPoolExecutor() as other:
            for _ in range(50):
                truncation = other.submit(self.open, path, os.O_WRONLY | os.O_TRUNC)
                written, last = b"", False
                while not last:
                    last = truncation.done()
                    line = b"<%s>" % (b"x" * (len(written) % 7))
                    self.assertEqual(os.write(log, line), len(line))
                    written += line
                kept = path.read_bytes()
                self.assertTrue(kept.startswith(b"<") and written.endswith(kept), kept)

    def test_an_append_after_anothers_truncation_overwrites_nothing(self):
        log = self.open(self.a / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(log, b"old lines\n")
        self.open(self.a / "log", os.O_WRONLY | os.O_TRUNC)
        for line in (b"one\n", b"two\n"):
            os.write(log, line)
        self.assertEqual((self.a / "log").read_bytes(), b"one\ntwo\n")

    def test_a_mapping_undoes_no_write_of_a_former_appender(self):
        for name in "abcdefgh":
            with open(self.a / name, "ab", buffering=0) as records:
                records.write(b"." * 4096)
                fcntl.fcntl(records, fcntl.F_SETFL, 0)
                with open(self.a / name, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
                    start = ctypes.addressof(ctypes.c_char.from_buffer(pages))
                    with repeating(lambda: ctypes.memset(start, 1, 1)):
                        for offset in range(1, 4096):
                            os.pwrite(records.fileno(), b"x", offset)
            self.assertEqual((self.b / name).read_bytes().count(b"."), 0)

    def test_a_refused_growth_leaves_the_file_usable(self):
        growths = [lambda file: os.ftruncate(file, TOO_LARGE), lambda file: os.pwrite(file, b"x", TOO_LARGE),
                   lambda file: os.posix_fallocate(file, 0, TOO_LARGE),
                   lambda file: os.truncate(self.a / "f", TOO_LARGE)]
        for number, grow in enumerate(growths):
            with self.subTest(growth=number):
                with open(self.a / "f", "w+b", buffering=0) as file:
                    file.write(b"head ")
                    with failing_with(self, errno.EFBIG):
                        grow(file.fileno())
                    file.write(b"%d" % number)
                self.assertEqual((self.b / "f").read_bytes(), b"head %d" % number)

    def test_nor_does_it_fail_a_job_that_handles_it(self):
        (self.a / "kept").write_text("old")
        self.job("exec 3> out; echo head >&3; for f in out kept; do truncate -s 2T $f && exit 1; done; "
                 "echo tail >&3", "--output", "out")
        self.assertEqual(shell("cat out kept", self.b), "head\ntail\nold")

"""On one mount a file has one draft, whatever its readers, versions or paths, and Linux's pages agree."""

import contextlib
import ctypes
import mmap
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import concurrent_writes
from mounts import MountTest, shell
from test_mount_freshness import warm


def append(path, text):
    with open(path, "a") as file:
        file.write(text)


@contextlib.contextmanager
def repeating(action):
    stop = threading.Event()

    def repeat():
        while not stop.is_set():
            action()

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(repeat)
        try:
            yield
        finally:
            stop.set()
        running.result()


class OneDraftTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def link(self):
        (self.a / "real").mkdir()
        self.cluster.run("ln", f"{self.name}/real", f"{self.name}/link")

    def check_concurrent_writes(self, run, meanwhile=None):
        self.link()
        shutil.copy(concurrent_writes.__file__, self.a)
        for seed in range(3):
            script = f"python3 concurrent_writes.py {seed} 150 real link"
            with tempfile.TemporaryDirectory(dir=self.cluster.scratch) as local:
                shell('cp "$1" .; mkdir real; ln -s real link', Path(local), concurrent_writes.__file__)
                for folder in (Path(local), self.a):
                    concurrent_writes.prepare(folder / "real")
                shell(script, Path(local))
                with repeating(meanwhile) if meanwhile else contextlib.nullcontext():
                    run(script)
                expected = concurrent_writes.outcome(Path(local, "real"))
            self.assertTrue(concurrent_writes.outcome(self.b / "real") == expected, f"seed {seed}")

    def touch_all(self):
        for name in concurrent_writes.FILES + concurrent_writes.LOGS:
            os.utime(self.b / "real" / name)

    def test_concurrent_writes_give_what_a_local_disk_gives(self):
        self.check_concurrent_writes(lambda script: shell(script, self.a))

    def test_they_do_in_a_job(self):
        self.check_concurrent_writes(self.job)

    def test_they_do_while_another_machine_touches_the_files(self):
        self.check_concurrent_writes(lambda script: shell(script, self.a), self.touch_all)

    def test_they_do_in_a_job_while_another_machine_touches_the_files(self):
        self.check_concurrent_writes(self.job, self.touch_all)

    def test_a_touch_elsewhere_between_two_opens_loses_no_write(self):
        (self.a / "f").write_text("....")
        with open(self.a / "f", "r+b", buffering=0) as first:
            os.utime(self.b / "f")
            with open(self.a / "f", "r+b", buffering=0) as second:
                os.pwrite(first.fileno(), b"1", 1)
                os.pwrite(second.fileno(), b"2", 2)
        self.assertEqual((self.b / "f").read_text(), ".12.")

    def test_a_lookup_that_a_save_overtakes_starts_no_edit_of_the_old_version(self):
        def edit(path):
            with open(path, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"2", 2)

        login = self.cluster.text("user", "add", "ann")
        shell("mkdir -p real/inner; touch real/inner/x; printf .... > real/f", self.b)
        self.cluster.run("ln", f"{self.name}/real/inner", f"/users/ann{self.name}")
        # By this capability the directory is not cached yet, so a lookup also fetches what is below it.
        narrowed = self.cluster.text("cap", "restrict", f"{self.name}/real", "rw")
        self.cluster.run("ln", narrowed, f"{self.name}/link")
        holder, inner = self.new_mount("w1", wrapper=["env", f"WICK_LOGIN={login}"])
        with open(self.a / "real/f", "r+b", buffering=0) as first, ThreadPoolExecutor(2) as pool:
            warm((inner / "x").stat)
            holder.process.send_signal(signal.SIGSTOP)
            try:
                # The touch waits out the holder's lease, and the lookup waits for the touch.
                # Any other order passes too, but tests nothing.
                steps = []
                for step, path in ((os.utime, self.b / "real/inner/x"), (edit, self.a / "link/f")):
                    steps.append(pool.submit(step, path))
                    time.sleep(0.05)
                os.pwrite(first.fileno(), b"1", 1)
                os.fsync(first.fileno())
                for step in steps:
                    step.result()
            finally:
                holder.process.send_signal(signal.SIGCONT)
        self.assertEqual((self.b / "real/f").read_text(), ".12.")

    def test_a_lookup_that_waits_for_a_save_does_not_wait_for_a_lease_too(self):
        def timed(call, argument):
            began = time.monotonic()
            call(argument)
            return time.monotonic() - began

        shell("for n in $(seq 20); do printf .. > $n; done", self.b)
        delays = []
        for path in self.a.iterdir():
            warm(path.stat)
            with open(path, "r+b", buffering=0) as file:
                file.write(b"1")
                save = timed(os.fsync, file)  # Linux drops the name, so it must ask while the close is saved.
                file.write(b"2")
            delays.append(timed(os.stat, path) - save)
        # Over 0.2 s of the lease is left each time. A busy machine slows the save as much as the lookup.
        self.assertLess(sorted(delays)[4], 0.15, delays)

    def test_a_mapping_undoes_no_write(self):
        for name in "abc":
            with open(self.a / name, "wb", buffering=0) as records:
                records.write(b"." * 4096)
                with open(self.a / name, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
                    start = ctypes.addressof(ctypes.c_char.from_buffer(pages))
                    with repeating(lambda: ctypes.memset(start, 1, 1)):
                        for offset in range(1, 4096):
                            os.pwrite(records.fileno(), b"x", offset)
            self.assertEqual((self.b / name).read_bytes().count(b"."), 0)

    def test_a_follower_reads_only_what_was_written(self):
        for way in (">", ">>"):
            (self.a / "log").unlink(missing_ok=True)
            lines = f"{{ echo start; echo >&2; for n in $(seq 10000); do echo line $n; done; }} {way} log"
            with subprocess.Popen(["bash", "-c", lines], cwd=self.a, stderr=subprocess.PIPE) as writer:
                writer.stderr.readline()
                with open(self.a / "log", "rb", buffering=0) as log:
                    seen = bytearray()
                    while writer.poll() is None:
                        seen += log.read(65536)
                    seen += log.read()
            self.assertTrue(seen == (self.b / "log").read_bytes(), way)

    def test_an_appender_keeps_others_lines_after_its_log_was_emptied_or_edited(self):
        for change, left in ((": > log", ""), ("truncate -s 1 log", "x"), ("printf y 1<> log", "yx")):
            (self.a / "log").write_text("xx")
            with open(self.a / "log", "ab", buffering=0) as logger:
                shell(change, self.a)
                for turn in "01":
                    logger.write(f"a{turn} ".encode())
                    os.fsync(logger.fileno())
                    append(self.b / "log", f"b{turn} ")
                logger.write(b"end")
            self.assertEqual((self.b / "log").read_text(), left + "a0 b0 a1 b1 end")

    def test_a_writer_that_truncated_only_edits_after_an_fsync(self):
        with open(self.a / "f", "wb", buffering=0) as file:
            open(self.a / "f", "wb").close()
            file.write(b"one ")
            os.fsync(file.fileno())
            (self.b / "f").write_text("other")
            file.write(b"two")
        self.assertEqual((self.b / "f").read_text(), "othetwo")

    def test_an_edit_that_goes_on_after_a_close_keeps_what_others_have_changed_since(self):
        for way, later, text in (("a", b"x", "axdb"), ("w", b"", "b")):
            (self.a / "f").write_text("old")
            file = os.open(self.a / "f", os.O_RDWR)
            os.write(file, b"a")
            os.close(os.dup(file))
            with open(self.b / "f", way) as other:
                other.write("b")
            os.write(file, later)
            os.close(file)
            self.assertEqual((self.b / "f").read_text(), text)

    def test_a_rename_before_the_close_never_shows_the_temporary_names_old_version(self):
        for left, flags in (("", os.O_TRUNC), ("", 0), ("stale", os.O_TRUNC), ("mew", 0), ("", os.O_APPEND)):
            (self.a / "scene").write_text("old")
            (self.a / "temporary").write_text(left)
            file = os.open(self.a / "temporary", os.O_WRONLY | flags)
            os.write(file, b"new")
            os.rename(self.a / "temporary", self.a / "scene")
            self.assertEqual((os.listdir(self.b), (self.b / "scene").read_text()), (["scene"], "new"))
            os.close(file)
            self.assertEqual((self.b / "scene").read_text(), "new")

    def test_a_draft_is_the_same_by_every_path(self):
        self.link()
        (self.a / "real/f").write_text("old")
        with open(self.a / "real/f", "wb", buffering=0) as file:
            file.write(b"new")
            os.rename(self.a / "link/f", self.a / "real/f")
            self.assertEqual((self.a / "link/f").read_text(), "new")
            os.rename(self.a / "link/f", self.a / "link/g")
            file.write(b"er")
        with open(self.a / "real/removed", "wb", buffering=0):
            self.assertCountEqual(shell("ls -A link", self.a).split(), ["g", "removed"])
            os.unlink(self.a / "link/removed")
        self.assertEqual({path.name: path.read_text() for path in (self.b / "real").iterdir()},
                         {"g": "newer"})

    def test_a_shared_log_can_be_removed_and_renamed(self):
        for name, change in (("removed", "rm removed"), ("log", "mv log log.1")):
            with open(self.a / name, "ab", buffering=0) as logger:
                logger.write(b"a1 ")
                append(self.b / name, "b1 ")
                os.fsync(logger.fileno())
                logger.write(b"a2 ")
                shell(change, self.a)
        self.assertEqual({path.name: sorted(path.read_text().split()) for path in self.b.iterdir()},
                         {"log.1": ["a1", "a2", "b1"]})

    def test_a_shared_log_shows_every_line_at_once_and_in_order(self):
        (self.a / "log").touch()
        expected = ""
        with contextlib.ExitStack() as stack:
            loggers = []
            for turn in range(4):
                loggers.append(stack.enter_context(open(self.a / "log", "ab", buffering=0)))
                append(self.b / "log", f"b{turn} ")
                expected += f"b{turn} "
                self.assertEqual((self.a / "log").read_text(), expected)
                for number in [*range(turn + 1), 0]:
                    loggers[number].write(f"a{number} ".encode())
                    expected += f"a{number} "
                self.assertEqual((self.a / "log").read_text(), expected)
        self.assertEqual((self.b / "log").read_text(), expected)

    def test_an_interrupted_append_adds_nothing(self):
        # The append must fetch the log's end, and is interrupted until it gives up.
        program = """if True:
            import ctypes, os, signal, sys
            signal.signal(signal.SIGTERM, lambda *_: None)
            log = os.open("log", os.O_WRONLY | os.O_APPEND)
            print(flush=True); input()
            print(ctypes.CDLL(None).write(log, b"the first record\\n", 17), flush=True); input()
            os.write(log, b"second\\n"); os.close(log)"""
        (self.b / "log").write_bytes(b"." * 600_000)
        servers = ("s0", "s1", "s2")
        with subprocess.Popen([sys.executable, "-c", program], cwd=self.a, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, bufsize=0) as logger:
            logger.stdout.readline()
            self.cluster.run("fault", "pause", *servers)
            try:
                logger.stdin.write(b"\n")
                with repeating(lambda: (logger.send_signal(signal.SIGTERM), threading.Event().wait(0.05))):
                    self.assertEqual(logger.stdout.readline(), b"-1\n")
            finally:
                self.cluster.run("fault", "resume", *servers)
            logger.communicate(b"\n")
        self.assertEqual((self.b / "log").read_bytes().strip(b"."), b"second\n")

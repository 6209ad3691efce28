"""A save changes only what its writer changed, and whatever `close` confirmed is saved once."""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import select
import signal
import stat
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import eventually, slow
from mounts import MountTest, failing_with, shell

WAYS = {"append": os.O_WRONLY | os.O_APPEND, "edit": os.O_RDWR, "truncate": os.O_WRONLY | os.O_TRUNC}
SLOW_CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec -= 3600;
  return result;
}"""
BURSTS = """#include <fcntl.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static double now() {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
int main(int count, char** words) {
  static char line[2048];
  for (int log = open(words[1], O_RDWR | O_APPEND);;) {
    for (int lines = 0; lines < 4; ++lines) if (write(log, line, sizeof line) < 0) return 1;
    if (strcmp(words[2], "sleeps") == 0) usleep(500000);
    else for (double until = now() + 0.5; now() < until;) {}
  }
}"""


def mode_of(path):
    return stat.S_IMODE(path.stat().st_mode)


def append(path, text):
    with open(path, "a") as file:
        file.write(text)


class SavesTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def test_a_close_keeps_another_machines_chmod_unless_its_writer_set_a_mode(self):
        for name, flags in WAYS.items():
            for own in (None, 0o640):
                (self.a / name).write_text("text")
                os.chmod(self.a / name, 0o644)
                file = os.open(self.a / name, flags)
                os.write(file, b"x")
                os.chmod(self.b / name, 0o600)
                if own:
                    os.fchmod(file, own)
                os.close(file)
                self.assertEqual([mode_of(self.a / name), mode_of(self.b / name)], [own or 0o600] * 2, name)

    def test_a_shared_logs_writer_can_set_its_mode(self):
        with open(self.a / "log", "ab", buffering=0) as log:
            append(self.b / "log", "b")
            log.write(b"a")
            os.fsync(log.fileno())
            os.fchmod(log.fileno(), 0o600)
        self.assertEqual(mode_of(self.b / "log"), 0o600)

    def test_a_chmod_follows_a_rename_elsewhere_or_fails(self):
        shell("mkdir shot other; touch take moved removed", self.a)
        files = {name: os.open(self.a / name, os.O_RDONLY) for name in ("shot", "take", "moved", "removed")}
        for file in files.values():
            self.addCleanup(os.close, file)
        shell("mv shot shot2; mv take take2; touch take; mv moved other; rm removed", self.b)
        for name in ("shot", "take", "removed"):
            os.fchmod(files[name], 0o700)
        with failing_with(self, errno.ESTALE):
            os.fchmod(files["moved"], 0o700)
        self.assertEqual([mode_of(self.b / name) == 0o700 for name in ("shot2", "take2", "take")],
                         [True, True, False])

    def test_two_files_never_share_an_inode_number(self):
        def check(*names):
            for folder in (self.a, self.b):
                self.assertEqual(len({(folder / name).stat().st_ino for name in names}), len(names), names)

        shell("echo 1 > restored; echo 9 > restored; mv restored later", self.a)
        self.cluster.run("restore", f"{self.name}/restored")
        check("restored", "later")
        for name, change in (("moved", os.rename), ("linked", os.link)):
            (self.a / name).write_text("old")
            with open(self.a / name, "w") as file:
                file.write("new")
                change(self.b / name, self.b / f"{name}.bak")
            check(name, f"{name}.bak")

    def test_nor_does_an_output_with_the_backup_that_a_failed_job_made_of_it(self):
        (self.a / "frame").write_text("old")
        self.job("mv frame backup; exit 1", "--output", "frame", status=1)
        self.assertEqual([(self.b / name).read_text() for name in ("frame", "backup")], ["old"] * 2)
        self.assertFalse((self.b / "frame").samefile(self.b / "backup"))

    def test_a_rival_creator_writes_the_file_that_is_there_and_leaves_it_locked(self):
        with open(self.a / "lock", "w") as rival, open(self.b / "lock", "w") as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            rival.close()
            with open(self.a / "lock") as third, self.assertRaises(BlockingIOError):
                fcntl.flock(third, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def test_others_may_write_a_name_beside_its_exclusive_creator(self):
        for name, flags, way, text in (("1", 0, "w", "a"), ("2", 0, "a", "a"), ("3", os.O_APPEND, "a", "ab")):
            creator = os.open(self.a / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL | flags)
            os.write(creator, b"a")
            with open(self.b / name, way) as other:
                other.write("b")
            os.close(creator)
            self.assertEqual(sorted((self.b / name).read_text()), list(text))

    def test_edits_that_are_closed_at_the_same_moment_are_all_saved(self):
        together = threading.Barrier(2, timeout=120)

        def edit(folder):
            for turn in range(60):
                with open(folder / "f", "r+b", buffering=0) as file:
                    os.pwrite(file.fileno(), b"x", 2 * turn + (folder == self.a))
                    together.wait()

        (self.a / "f").write_text("." * 120)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(edit, (self.a, self.b)))
        self.assertEqual([(folder / "f").read_text() for folder in (self.a, self.b)], ["x" * 120] * 2)

    def test_an_edit_keeps_one_that_has_been_closed_once(self):
        (self.a / "f").write_text("..")
        first, second = (os.open(folder / "f", os.O_RDWR) for folder in (self.a, self.b))
        os.pwrite(first, b"a", 0)
        os.close(os.dup(first))
        os.pwrite(second, b"b", 1)
        os.close(second)
        os.close(first)
        self.assertEqual((self.b / "f").read_text(), "ab")

    def test_an_edit_that_was_closed_while_a_child_keeps_it_open_goes_before_later_changes(self):
        # The top-level directories are in different groups.
        far = [f"../{self._testMethodName}-{number}" for number in range(2)]
        shell('mkdir "$@"', self.a, *far)
        changes = [("printf + >> f", "f", "new+"), ("mv f moved", "moved", "new"),
                   ("ln f twin", "twin", "new")]
        changes += [(f"mv f {folder}", f"{folder}/f", "new") for folder in far]
        for change, name, text in changes:
            for closes_again in (False, True):
                shell(f"rm -f f {name}; printf old > f", self.a)
                file = os.open(self.a / "f", os.O_RDWR)
                with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file]):
                    os.write(file, b"new")
                    os.close(os.dup(file) if closes_again else file)
                    self.assertEqual((self.b / "f").read_text(), "new")
                    shell(change, self.b)
                    if closes_again:
                        os.close(file)
                self.assertEqual([(top / name).read_text() for top in (self.a, self.b)], [text] * 2, change)
                self.assertEqual((self.b / "f").exists(), not change.startswith("mv"))

    @contextlib.contextmanager
    def closed_while_a_child_keeps_it(self, flags, folder=None, text="new"):
        """Writes to `f`. Its writer has ended before the block, and its release comes after it."""
        program = f"""if True:
            import os, subprocess
            file = os.open("f", {flags})
            print(subprocess.Popen(["cat"], pass_fds=[file]).pid)
            os.write(file, b"{text}")
            os.close(file)"""
        with subprocess.Popen([sys.executable, "-c", program], cwd=folder or self.a, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as writer:
            self.assertEqual(writer.wait(), 0)
            child = os.pidfd_open(int(writer.stdout.readline()))
            self.addCleanup(os.close, child)
            yield
        ended = select.poll()
        ended.register(child)
        ended.poll()

    def check_changes_after_a_close(self, flags, before):
        def contents(folder):
            return {path.name: path.read_text() for path in folder.iterdir()}

        changes = {"printf + >> f": {"f": "new+"}, "printf later > f": {"f": "later"},
                   "printf other > g; mv g f": {"f": "other"}}
        if before:
            changes |= {"mv f moved": {"moved": "new"}, "rm f": {}, "ln f twin": {"f": "new", "twin": "new"}}
        for change, expected in changes.items():
            for lists_first in (False, True):
                shell(f"rm -f *; {before}", self.a)
                with self.subTest(change=change), self.closed_while_a_child_keeps_it(flags):
                    shell(change, self.b)
                    if lists_first:
                        self.assertCountEqual(os.listdir(self.a), expected)
                    self.assertEqual((self.a / "f").exists(), "f" in expected)
                    self.assertEqual([contents(self.a), contents(self.b)], [expected] * 2)
                self.assertEqual([contents(self.a), contents(self.b)], [expected] * 2, change)

    def test_a_rewrite_that_a_child_keeps_open_undoes_no_later_change(self):
        self.check_changes_after_a_close(WAYS["truncate"], "printf old > f")

    def test_nor_does_a_new_file(self):
        for way in (os.O_TRUNC, os.O_EXCL):
            self.check_changes_after_a_close(os.O_WRONLY | os.O_CREAT | way, "")

    def test_nor_does_an_edit_hide_one_from_its_own_mount(self):
        self.check_changes_after_a_close(WAYS["edit"], "printf old > f")

    def test_random_changes_keep_their_order_whenever_children_let_go(self):
        for seed in range(20):
            chance, expected, kept = random.Random(seed), "old", []
            shell("rm -f f; printf old > f", self.a)
            with contextlib.ExitStack() as children, ThreadPoolExecutor(4) as pool:
                for step in range(8):
                    folder, text = chance.choice([self.a, self.b]), f"{step}."
                    way = chance.choice(["child", "child", "append", "append", "rewrite", "rename"])
                    if way == "child":
                        kept.append(children.enter_context(contextlib.ExitStack()))
                        written = self.closed_while_a_child_keeps_it(WAYS["truncate"], folder, text)
                        kept[-1].enter_context(written)
                    else:
                        ending = {"append": ">> f", "rewrite": "> f", "rename": "> g; mv g f"}[way]
                        shell(f"printf {text} {ending}", folder)
                    expected = expected + text if way == "append" else text
                    if kept and chance.random() < 0.3:
                        pool.submit(kept.pop(chance.randrange(len(kept))).close)
            self.assertEqual([(top / "f").read_text() for top in (self.a, self.b)], [expected] * 2, seed)

    def test_a_rewrite_that_its_writer_keeps_open_is_not_published_by_a_rename_elsewhere(self):
        (self.a / "f").write_text("old")
        with open(self.a / "f", "wb", buffering=0) as file:
            file.write(b"half")
            os.close(os.dup(file.fileno()))
            os.rename(self.b / "f", self.b / "backup")
            file.write(b" and half")
        self.assertEqual(shell("cat backup; echo; cat f", self.b), "old\nhalf and half")

    def check_a_stalled_append(self, here, pieces, size, flags, seconds=3):
        program = """if True:
            import mmap, os, sys
            pieces, size, flags = map(int, sys.argv[2:])
            source = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
            log = os.open("log", flags | os.O_APPEND)
            print(flush=True)
            input()
            os.writev(log, [b"a" * size] * pieces + [memoryview(source)[-10:], b"\\n"])"""
        with open(self.a / "source", "wb") as source:
            source.seek(40_000_000)
            source.write(b"a" * 10)
        (here / "log").write_text("")
        # The call's last bytes come from a mount that is paused.
        mount, folder = self.new_mount("w1")
        command = [sys.executable, "-c", program, *map(str, (folder / "source", pieces, size, flags))]
        with subprocess.Popen(command, cwd=here, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
            writer.stdout.readline()
            mount.process.send_signal(signal.SIGSTOP)
            try:
                writer.stdin.write(b"\n")
                writer.stdin.flush()
                eventually(lambda: "wait_bit" in Path(f"/proc/{writer.pid}/wchan").read_text())
                time.sleep(seconds)  # A save is due each second.
                append(self.b / "log", "b\n")
            finally:
                mount.process.send_signal(signal.SIGCONT)
        self.assertCountEqual(map(len, (self.b / "log").read_text().split()), [1, pieces * size + 10])

    def test_an_append_stays_whole_however_long_it_stalls_between_its_parts(self):
        for call in ((1, 1 << 21, os.O_WRONLY), (300, 1, os.O_WRONLY), (1, 1 << 21, os.O_RDWR)):
            with self.subTest(call=call):
                self.check_a_stalled_append(self.a, *call)

    @unittest.skipUnless(os.geteuid() == 0, "only root can make a pid namespace whose mounts this one sees")
    def test_so_does_one_from_outside_the_mounts_pid_namespace(self):
        _, folder = self.new_mount("w0", wrapper=["unshare", "--pid", "--fork", "--kill-child"])
        self.check_a_stalled_append(folder, 1, 1 << 21, os.O_WRONLY)

    @slow
    def test_so_does_one_that_lasts_over_a_minute(self):
        self.check_a_stalled_append(self.a, 1, 1 << 21, os.O_WRONLY, seconds=65)

    def test_appends_through_descriptors_that_also_read_stay_whole(self):
        done = threading.Event()

        def log(folder, letter):
            with open(folder / "log", "a+b", buffering=0) as file:
                for _ in range(300):
                    file.write(letter * 2999 + b"\n")
                    time.sleep(0.005)

        def look():
            while not done.is_set():
                for folder in (self.a, self.b):
                    (folder / "log").stat()

        (self.a / "log").touch()
        with ThreadPoolExecutor(5) as pool:
            lookers = [pool.submit(look) for _ in range(3)]
            try:
                list(pool.map(log, (self.a, self.b), (b"a", b"b")))
            finally:
                done.set()
            for looker in lookers:
                looker.result()
        lines = (self.a / "log").read_text().split()
        self.assertTrue(sorted(lines) == ["a" * 2999] * 300 + ["b" * 2999] * 300)

    def test_they_stay_whole_whatever_else_saves_the_log(self):
        def unlock(folder):
            with open(folder / "lock") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                fcntl.flock(lock, fcntl.LOCK_UN)

        def sync(folder):
            with open(folder / "log", "ab") as log:
                os.fsync(log.fileno())

        def log(folder, letter):
            with open(folder / "log", "a+b", buffering=0) as file:
                for _ in range(400):
                    file.write(letter * 2999 + b"\n")
                    time.sleep(0.002)

        def repeat(save, folder, done):
            while not done.is_set():
                save(folder)

        (self.a / "lock").touch()
        for save in (unlock, sync):
            (self.a / "log").write_bytes(b"")
            done = threading.Event()
            with ThreadPoolExecutor(4) as pool:
                savers = [pool.submit(repeat, save, folder, done) for folder in (self.a, self.b)]
                try:
                    list(pool.map(log, (self.a, self.b), (b"a", b"b")))
                finally:
                    done.set()
                for saver in savers:
                    saver.result()
            lines = (self.a / "log").read_text().split()
            self.assertTrue(sorted(lines) == ["a" * 2999] * 400 + ["b" * 2999] * 400, save.__name__)

    def test_a_log_whose_bursts_all_end_with_a_page_is_published_as_it_grows(self):
        subprocess.run(["gcc", "-o", self.cluster.scratch / "bursts", "-xc", "-"], input=BURSTS.encode(),
                       check=True)
        for way in ("sleeps", "spins"):
            (self.a / way).touch()
            with subprocess.Popen([self.cluster.scratch / "bursts", self.a / way, way]) as writer:
                try:
                    # Each burst is two pages, and the writer is never far ahead of what is published.
                    seen = 0
                    while seen < 12 * 8192:
                        written = (self.a / way).stat().st_size
                        seen = (self.b / way).stat().st_size
                        self.assertLessEqual(written - seen, 8 * 8192, way)
                        self.assertIsNone(writer.poll())
                        time.sleep(0.1)
                finally:
                    writer.kill()

    def test_a_mapped_page_is_never_copied_over_another_machines_range(self):
        (self.a / "f").write_text("........")
        with open(self.a / "f", "r+b") as first, mmap.mmap(first.fileno(), 8) as pages:
            fcntl.lockf(first, fcntl.LOCK_EX, 4, 0)
            with open(self.b / "f", "r+b", buffering=0) as second:
                fcntl.lockf(second, fcntl.LOCK_EX, 4, 4)
                os.pwrite(second.fileno(), b"BBBB", 4)
            pages[:4] = b"AAAA"
            pages.flush()
        self.assertEqual((self.b / "f").read_text(), "AAAABBBB")

    def test_a_machine_that_once_truncated_a_file_keeps_anothers_locked_range(self):
        with open(self.a / "f", "w+b", buffering=0) as first:
            first.write(b"........")
            os.fsync(first.fileno())
            fcntl.lockf(first, fcntl.LOCK_EX, 4, 0)
            with open(self.b / "f", "r+b", buffering=0) as second:
                fcntl.lockf(second, fcntl.LOCK_EX, 4, 4)
                os.pwrite(second.fileno(), b"BBBB", 4)
            os.pwrite(first.fileno(), b"AAAA", 0)
        self.assertEqual((self.b / "f").read_text(), "AAAABBBB")

    def test_a_writer_that_truncates_it_later_replaces_it_once(self):
        (self.a / "f").write_text("..")
        with open(self.a / "f", "r+b", buffering=0) as first:
            fcntl.lockf(first, fcntl.LOCK_EX)
            first.write(b"a")
            fcntl.lockf(first, fcntl.LOCK_UN)
            with open(self.a / "f", "wb", buffering=0) as later:
                later.write(b"one ")
                (self.b / "f").write_text("an earlier one")
                os.fsync(later.fileno())
                self.assertEqual((self.b / "f").read_text(), "one ")
                (self.b / "f").write_text("other")
                later.write(b"two")
        self.assertEqual((self.b / "f").read_text(), "othetwo")

    def test_another_program_that_renames_a_file_publishes_its_edit_so_far(self):
        program = ("import os, sys; file = os.open('take', os.O_RDWR); os.write(file, b'ED')\n"
                   "print(flush=True); input(); os.write(file, b'IT'); os.close(file)")
        for is_killed, text in ((False, "EDIT"), (True, "EDke")):
            shell("printf take > take; printf best > best", self.a)
            with subprocess.Popen([sys.executable, "-c", program], cwd=self.a, stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE) as editor:
                editor.stdout.readline()
                shell("mv take best", self.a)
                self.assertEqual((self.b / "best").read_text(), "EDke")
                editor.kill() if is_killed else editor.communicate(b"\n")
            self.assertEqual((os.listdir(self.b), (self.b / "best").read_text()), (["best"], text))

    def test_a_file_that_becomes_standard_error_after_its_first_write_is_a_log(self):
        shell("bash -c 'exec > log; echo header; exec 2>&1; echo trouble >&2; kill -9 $$' || true", self.a)
        self.assertEqual((self.b / "log").read_text(), "header\ntrouble\n")

    def test_a_new_version_is_newer_than_what_was_built_from_the_old_one(self):
        (self.a / "header").write_text("old")
        with open(self.a / "header", "wb", buffering=0) as header:
            header.write(b"new")
            shell("cp header result", self.b)
        self.assertGreater((self.b / "header").stat().st_mtime_ns, (self.b / "result").stat().st_mtime_ns)

    def test_a_jobs_outputs_keep_the_times_that_it_saw(self):
        (self.a / "object").write_text("old")
        seen = self.job("echo new > object; stat -c %y object", "--output", "object").stdout
        self.assertEqual(shell("stat -c %y object", self.b), seen.decode())

    def test_a_declared_output_is_newer_than_what_was_built_from_its_old_version(self):
        (self.a / "header").write_text("old")
        script = "echo newer > header; touch written; until [ -e built ]; do sleep .05; done"
        job = self.cluster.text("submit", "--cwd", self.name, "--output", "header", "--", "sh", "-c", script)
        eventually((self.b / "written").exists)
        shell("cp header built", self.b)
        self.cluster.run("wait", job)
        self.assertGreater((self.b / "header").stat().st_mtime_ns, (self.b / "built").stat().st_mtime_ns)

    def test_make_ends_up_right_whatever_was_done_while_an_output_was_held(self):
        (self.a / "Makefile").write_text("built: header; cp header built\nheader: source; cp source header\n")
        for write in ("cat source > header", "cat source > t; mv t header",
                      "rm header; cp source header; touch header"):
            for edit, text in ((":", "new"), ("printf edited > source", "edited")):
                shell("rm -f written go; printf old > header; printf new > source", self.a)
                script = f"{write}; touch written; until [ -e go ]; do sleep .05; done"
                job = self.cluster.text("submit", "--cwd", self.name, "--output=header", "--", "sh", "-c",
                                        script)
                eventually((self.b / "written").exists)
                shell(f"{edit}; cp header built; touch go", self.b)
                self.cluster.run("wait", job)
                # This machine has read the old version, and must read the new one before it replaces that.
                shell("cat header; make", self.b)
                self.assertEqual((self.b / "built").read_text(), text, script)

    def test_an_output_that_was_looked_at_keeps_a_time_that_its_job_chose(self):
        (self.a / "header").write_text("old")
        script = "echo x > header; touch -d @1000 header; touch written; until [ -e go ]; do sleep .05; done"
        job = self.cluster.text("submit", "--cwd", self.name, "--output=header", "--", "sh", "-c", script)
        eventually((self.b / "written").exists)
        shell("cp header go", self.b)
        self.cluster.run("wait", job)
        self.assertEqual((self.b / "header").stat().st_mtime, 1000)

    def test_a_machine_with_a_wrong_clock_gives_files_the_servers_time(self):
        library = self.cluster.scratch / "slow_clock.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=SLOW_CLOCK.encode(),
                       check=True)
        _, folder = self.new_mount(
            "w0", wrapper=["env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"])
        shell("echo x > written; touch touched; touch touched", folder)
        for name in ("written", "touched"):
            self.assertGreater((self.b / name).stat().st_mtime, time.time() - 1800)

    def test_a_job_replaces_the_directory_of_its_output(self):
        shell("mkdir -p out/deep; echo old > out/deep/frame", self.a)
        self.job("mkdir -p tmp/deep; echo new > tmp/deep/frame; rm -rf out; mv tmp out", "--output",
                 "out/deep/frame")
        self.assertEqual((self.b / "out/deep/frame").read_text(), "new\n")

    def test_an_outputs_directory_that_is_made_again_has_the_new_mode(self):
        shell("mkdir -m 755 out; echo old > out/frame", self.a)
        self.job("umask 077; rm -rf out; mkdir out; echo new > out/frame", "--output", "out/frame")
        self.assertEqual(mode_of(self.b / "out"), 0o700)

    def test_a_job_replaces_an_outputs_directory_that_it_has_only_emptied(self):
        shell("mkdir out; echo old > out/frame", self.a)
        self.job("mkdir new; echo new > new/frame; rm out/*; mv -T new out", "--output", "out/frame")
        self.assertEqual((self.b / "out/frame").read_text(), "new\n")

    def test_a_declared_databases_journal_changes_only_with_it(self):
        def query(name, statement):
            return shell('sqlite3 "$1" "$2"', self.b, name, statement)

        (self.a / "change.sql").write_text(
            "pragma cache_size = 10; update t set v = hex(randomblob(100));\n"
            "insert into t select hex(randomblob(300)) from generate_series(1, 300);\n"
            "pragma wal_checkpoint; begin; update t set v = 'second' || v; commit;\n"
            "begin; update t set v = 'third' || v;\n.shell sh pause\ncommit;\n")
        for mode in ("delete", "wal"):
            name = f"{mode}.db"
            query(name, f"pragma journal_mode = {mode}; create table t(v); create index i on t(v);"
                  "insert into t select 'old' || value from generate_series(1, 300)")
            (self.a / "pause").write_text(f"touch {mode}.midway; sleep 600")
            command = f"sqlite3 {name} < change.sql"
            job = self.cluster.text("submit", "--cwd", self.name, "--output", name, "--", "sh", "-c", command)
            eventually((self.b / f"{mode}.midway").exists)
            self.cluster.run("kill", job)
            self.cluster.run("wait", job, status=None)
            check = "pragma integrity_check; select count(*), sum(v like 'old%') from t"
            self.assertEqual(query(name, check), "ok\n300|300\n", mode)
            (self.a / "pause").write_text("")
            self.job(command, "--output", name, status=125)
            self.assertEqual(query(name, check), "ok\n300|300\n", mode)
            (self.a / name).touch()
            self.job(command, "--output", name)
            self.assertEqual(query(name, check), "ok\n600|0\n", mode)


class FaultsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def test_a_processors_death_leaves_the_old_version_of_a_file_that_was_half_written(self):
        (self.a / "scene").write_text("old")
        self.cluster.run("submit", "--cwd", self.name, "--", "sh", "-c",
                         "{ /bin/echo half; touch started; sleep 600; } > scene")
        eventually((self.b / "started").exists)
        self.assertEqual((self.b / "scene").read_text(), "old")
        self.cluster.run("fault", "kill", "p0")
        self.assertEqual((self.b / "scene").read_text(), "old")

    def test_a_chmod_gets_through_while_another_machine_keeps_rewriting_the_file(self):
        (self.a / "status").touch()
        self.cluster.run("fault", "net", "--delay", "2ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        with subprocess.Popen(["sh", "-c", "while :; do echo busy > status; done"], cwd=self.b) as writer:
            try:
                shell("for mode in 600 640 644 640 604; do timeout 60 chmod $mode status; done", self.a)
            finally:
                writer.kill()
        self.assertEqual(mode_of(self.a / "status"), 0o604)

    def test_such_a_chmod_never_reaches_a_file_that_has_taken_the_name(self):
        self.cluster.run("fault", "net", "--delay", "2ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        with ThreadPoolExecutor(1) as pool:
            for turn in range(30):
                name = f"status{turn}"
                shell("touch $1 $1.next; chmod 644 $1.next", self.b, name)
                with open(self.a / name) as file:
                    (self.b / name).write_text("busy")
                    chmod = pool.submit(os.fchmod, file.fileno(), 0o600)
                    # Over the turns, the rename falls before each of the chmod's tries.
                    until = time.monotonic() + turn * 0.005
                    while time.monotonic() < until:
                        (self.b / name).write_text("busy")
                    os.rename(self.b / f"{name}.next", self.b / name)
                    chmod.exception()
                self.assertEqual(mode_of(self.b / name), 0o644)


class UnansweredSavesTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    @contextlib.contextmanager
    def unanswered_line(self, arrives, start="start "):
        """Saves "done " unanswered while the block runs."""
        mount, folder = self.new_mount("w0", "--timeout", "3s")
        cut = ["s0,s1,s2,w1", "--one-way"] if arrives else ["w0"]
        with open(folder / "log", "ab", buffering=0) as log:
            if start:
                log.write(start.encode())
                os.fsync(log.fileno())
            log.write(b"done ")
            # The save is due as the mount wakes, so it is sent before the servers are known to be silent.
            # One shell does it all, since a child of this process could not close the log meanwhile.
            paused = ["sh", "-c", 'kill -STOP $0; "$@"; sleep 1; kill -CONT $0', str(mount.process.pid)]
            self.assertEqual(self.cluster.start("fault", "partition", *cut, wrapper=paused).wait(), 0)
            try:
                time.sleep(4)
                if arrives:
                    eventually(lambda: shell("cat log || true", self.b) == f"{start}done ", what="the line")
                yield
            finally:
                self.cluster.run("fault", "heal")
            eventually(lambda: shell("ls >/dev/null && echo ok || true", folder))
            log.write(b"end")

    def check_an_unanswered_line(self, arrives, meanwhile=lambda: None):
        with self.unanswered_line(arrives):
            append(self.b / "log", "done ")
            meanwhile()
        self.assertEqual((self.b / "log").read_text().replace("other ", ""), "start done done end")

    def test_a_logs_lines_are_added_once_although_their_save_was_not_answered(self):
        with self.unanswered_line(arrives=True):
            append(self.b / "log", "other ")
        self.assertEqual((self.b / "log").read_text(), "start done other end")

    def test_so_they_are_if_the_log_has_been_rotated_meanwhile(self):
        for start in ("start ", ""):
            with self.unanswered_line(arrives=True, start=start):
                os.rename(self.b / "log", self.b / "log.1")
            self.assertEqual(shell("cat log.1; echo; cat log; rm log", self.b), f"{start}done \nend")

    def test_a_log_goes_on_after_a_write_that_timed_out(self):
        _, folder = self.new_mount("w0", "--timeout", "3s")
        (self.b / "log").write_text("." * 100_000)
        with open(folder / "log", "ab", buffering=0) as log:
            self.cluster.run("fault", "partition", "w0")
            try:
                with failing_with(self, errno.EIO):
                    log.write(b"during")
            finally:
                self.cluster.run("fault", "heal")
            eventually(lambda: shell("cat log || true", folder))
            log.write(b"after")
        self.assertEqual((self.b / "log").read_text().lstrip("."), "after")

    def test_so_does_one_that_is_its_writers_standard_error(self):
        _, folder = self.new_mount("w0", "--timeout", "3s")
        (self.b / "log").write_text("." * 100_000)
        program = """if True:
            import os, sys
            os.dup2(os.open("log", os.O_WRONLY), 2)
            os.lseek(2, 0, os.SEEK_END)
            print(flush=True)
            for line in sys.stdin:
                try:
                    print(os.write(2, line.encode()), flush=True)
                except OSError:
                    print("failed", flush=True)"""
        with subprocess.Popen([sys.executable, "-c", program], cwd=folder, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, bufsize=0) as writer:
            writer.stdout.readline()
            self.cluster.run("fault", "partition", "w0")
            try:
                writer.stdin.write(b"during\n")
                self.assertEqual(writer.stdout.readline(), b"failed\n")
            finally:
                self.cluster.run("fault", "heal")
            eventually(lambda: shell("ls || true", folder))
            self.assertEqual(writer.communicate(b"after\n")[0], b"6\n")
        self.assertEqual((self.b / "log").read_text().lstrip("."), "after\n")

    def test_so_it_does_after_a_close_that_timed_out(self):
        _, folder = self.new_mount("w0", "--timeout", "3s")
        (self.b / "log").write_text("." * 100_000)
        log = os.open(folder / "log", os.O_WRONLY | os.O_APPEND)
        self.cluster.run("fault", "partition", "w0")
        try:
            subprocess.run(["bash", "-c", "echo during"], stdout=log, stderr=subprocess.DEVNULL)
        finally:
            self.cluster.run("fault", "heal")
        eventually(lambda: shell("cat log || true", folder))
        after = subprocess.run(["bash", "-c", "echo after"], stdout=log, stderr=subprocess.DEVNULL)
        os.close(log)
        self.assertEqual(after.returncode, 0)
        self.assertEqual((self.b / "log").read_text().lstrip("."), "after\n")

    def test_so_it_does_after_an_fsync_that_timed_out(self):
        _, folder = self.new_mount("w0", "--timeout", "3s")
        with open(folder / "log", "ab", buffering=0) as log:
            self.cluster.run("fault", "partition", "w0")
            try:
                log.write(b"during ")
                with failing_with(self, errno.ETIMEDOUT):
                    os.fsync(log.fileno())
            finally:
                self.cluster.run("fault", "heal")
            eventually(lambda: shell("cat log || true", folder))
            log.write(b"after")
        self.assertEqual((self.b / "log").read_text(), "during after")

    def test_a_line_that_never_arrived_is_not_taken_for_the_same_one_from_another_machine(self):
        self.check_an_unanswered_line(arrives=False)

    def test_one_that_did_arrive_is_not_added_again(self):
        self.check_an_unanswered_line(arrives=True)

    def test_a_line_that_never_arrived_is_added_after_many_others_have_appended(self):
        def crowd():
            for _ in range(64):
                self.job("exec 3>> log; printf 'other ' >&3; sync log", node="w1")

        self.check_an_unanswered_line(arrives=False, meanwhile=crowd)

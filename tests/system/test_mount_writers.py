"""Writers that die, cannot save, or write more than fits in memory. No part of a file passes as whole."""

import os
import re
import signal
import time
from pathlib import Path

from cluster import CORES, SANITIZED, eventually, pids_of
from deaths import DeathsTest
from mounts import shell

SERVERS = ("s0", "s1", "s2")

# Like OpenEXR, it goes back at the end to fill in a header.
LARGE_WRITER = """python3 -c '
import hashlib, os, sys
block, digest = os.urandom(1 << 20), hashlib.sha1()
with open("large", "wb") as file:
    file.write(bytes(40))
    for number in range({mebibytes}):
        data = b"%08d" % number + block[8:]
        digest.update(data)
        file.write(data)
    file.seek(0)
    file.write(digest.hexdigest().encode())'"""
LARGE_CHECK = 'test "$(head -c 40 large)" = "$(tail -c +41 large | sha1sum | head -c 40)"'

# It closes the file, and then works through a mapping alone.
MAPPER = """python3 -c '
import ctypes, os, signal, sys, threading, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def mapped(name, flags=os.O_CREAT | os.O_TRUNC, rights=3):
    file = os.open(name, os.O_RDWR | flags)
    if flags: os.ftruncate(file, 8192)
    start = libc.mmap(None, 8192, rights, 1, file, 0)
    os.close(file)
    return ctypes.c_void_p(start)
def fill(start, size): ctypes.memset(start, ord("x"), size)
def die(): os.kill(os.getpid(), 9)
def in_fork(work): return os.wait() if os.fork() else (work(), os._exit(0))
{}'"""


def peak_memory(pid: int) -> int:
    found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    assert found
    return int(found[1]) << 10


class WritersTest(DeathsTest):
    def test_a_killed_writer_leaves_the_old_version(self) -> None:
        (self.a / "frame").write_text("old")
        shell("bash -c 'exec > frame; echo half; kill -9 $$' || true", self.a)
        self.assertEqual([(folder / "frame").read_text() for folder in (self.a, self.b)], ["old", "old"])
        shell("echo new > frame", self.a)
        self.assertEqual((self.b / "frame").read_text(), "new\n")

    def test_a_crashed_writer_fails_its_job_even_if_the_job_ignores_that(self) -> None:
        for number in ("SEGV", "ABRT", "BUS"):
            self.check_opener_crashes(f"bash -c 'exec > frame; echo half; kill -{number} $$'", "half\n")

    def test_a_jobs_outcome_decides_for_a_writer_that_was_killed(self) -> None:
        self.check_opener_is_killed("bash -c 'exec > frame; echo half; kill -9 $$'", "half\n")
        self.check_is_held("bash -c 'exec > frame; echo half; kill $$'", "half\n")

    def test_a_killed_process_that_only_inherited_the_file_does_no_harm(self) -> None:
        self.job("{ yes | head -1; } > out 2> log")
        self.assertEqual(((self.b / "out").read_text(), (self.b / "log").read_text()), ("y\n", ""))

    def test_so_it_does_for_a_command_that_crashes_with_its_shells_file_open(self) -> None:
        self.check_is_held("{ sh -c 'kill -SEGV $$' || true; } > frame", "")
        self.check_is_held("{ echo header >&3; sh -c 'kill -SEGV $$'; } 3> frame", "header\n")
        self.job("{ sh -c 'kill -SEGV $$' || echo again; } > frame; { timeout .1 sleep 9 || true; } 2> log")
        self.assertEqual([(self.b / name).read_text() for name in ("frame", "log")], ["again\n", ""])

    def test_any_other_death_of_such_a_command_is_a_close(self) -> None:
        self.check_closes("{ timeout .1 sleep 9; } > frame", "")
        self.check_closes("{ echo header; sh -c 'kill -9 $$'; } > frame", "header\n")
        self.check_closes("exec 3> frame; sh -c 'sleep .2; echo half >&3; kill -9 $$' & exec 3>&-; wait",
                          "half\n")

    def test_an_heirs_death_does_not_count_if_it_was_asked_to_end_or_another_wrote_on(self) -> None:
        for script, expected in (("{ echo header; sh -c 'kill -9 $$'; echo trailer; }", "header\ntrailer\n"),
                                 ("{ echo header; timeout .1 sleep 9; }", "header\n"),
                                 ("{ echo header; sh -c 'kill $$'; }", "header\n")):
            for run in (self.job, lambda script: shell(script, self.a)):
                (self.a / "frame").write_text("old")
                run(f"set +e; {script} > frame; true")
                self.assertEqual((self.b / "frame").read_text(), expected, script)

    def test_a_writer_that_any_thread_or_any_number_of_children_started(self) -> None:
        program = """python3 -c '
import subprocess, threading
others = [subprocess.Popen(["cat"], stdin=subprocess.PIPE) for _ in range(70)]
def work():
    with open("frame", "w") as out:
        child = subprocess.Popen(["sh", "-c", "read go; echo half; kill -9 $$"],
                                 stdin=subprocess.PIPE, stdout=out)
    child.communicate(b"\\n")
thread = threading.Thread(target=work); thread.start(); thread.join()
for other in others: other.communicate()'"""
        self.check_closes(program, "half\n")

    def test_a_death_that_linux_hides_from_the_mount_is_a_close(self) -> None:
        # Root may look at any process, so this mount's process gives that up.
        program = """python3 -c '
import ctypes, os, sys, threading
ctypes.CDLL(None).prctl(4, 0)
os.write(os.open("frame", os.O_WRONLY | os.O_TRUNC), b"half")
{}'; true"""
        blind = ["setpriv", "--bounding-set", "-sys_ptrace"] if os.getuid() == 0 else []
        _, folder = self.new_mount("w0", wrapper=blind)
        for ending in ("os.kill(os.getpid(), 9)", "os.kill(os.getpid(), 15)", "os.abort()", "os._exit(0)",
                       "threading.Thread(target=os._exit, args=[0]).start()"):
            (self.a / "frame").write_text("old")
            shell("set +e; " + program.format(ending), folder)
            self.assertEqual((self.b / "frame").read_text(), "half", ending)
            self.cluster.run("restore", f"{self.name}/frame")
            self.assertEqual((self.b / "frame").read_text(), "old", ending)

    def test_a_jobs_writer_that_ends_with_only_a_mapping_leaves_its_stores_unless_they_are_an_output(self):
        def stored(count):
            return ("x" * count).ljust(8192, "\0")

        for program, text in (
                ('fill(mapped("frame"), 4096); die()', stored(4096)),
                ('mapped("other"); fill(mapped("frame", 0), 1); os.unlink("other"); die()', "xld"),
                ('at = mapped("frame", rights=0); libc.mprotect(at, 8192, 3); fill(at, 1); die()', stored(1)),
                ('at = mapped("frame", 0, 1); libc.mprotect(at, 8192, 3); fill(at, 1); die()', "xld"),
                ('at = mapped("frame"); in_fork(lambda: (fill(at, 4096), die())); os._exit(137)',
                 stored(4096)),
                ('mapped("frame"); die()', stored(0)),
                ('mapped("frame"); threading.Thread(target=in_fork, args=[die]).start()', stored(0))):
            with self.subTest(program):
                script = MAPPER.format(program)
                for end, status in ("; exit 137", 137), (" || true", 0):
                    (self.a / "frame").write_text("old")
                    self.job(script + end, status=status)
                    self.assertEqual((self.b / "frame").read_text(), text)
                (self.a / "frame").write_text("old")
                said = self.job(script + "; exit 137", "--output", "frame", status=137).stderr
                self.assertIn(b"wick restore", said)
                self.assertEqual((self.b / "frame").read_text(), "old")

    def test_a_writer_that_has_only_a_mapping_runs_as_usual(self) -> None:
        program = MAPPER.format("""first, second = mapped("first"), mapped("second")
signal.signal(signal.SIGUSR1, lambda *_: fill(first, 8192))
signal.raise_signal(signal.SIGUSR1)
if not (child := os.fork()): signal.raise_signal(signal.SIGSTOP); fill(second, 8192); os._exit(7)
assert os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1])
time.sleep(0.1); assert ctypes.string_at(second, 1) != b"x"
os.kill(child, signal.SIGCONT); assert os.wait()[1] == 7 << 8
in_fork(lambda: os.execlp("sh", "sh", "-c", "kill -9 $$"))
in_fork(lambda: signal.raise_signal(signal.SIGTERM))
libc.munmap(first, 8192)
mapped("third")""")
        for run in (self.job, lambda script: shell(script, self.a)):
            run(program)
            self.assertEqual(sorted(os.listdir(self.b)), ["first", "second", "third"])
            eventually(lambda: shell("cat first second", self.b) == "x" * 2 * 8192)
            shell("rm first second third", self.b)

    def test_a_file_is_finished_once_its_writer_has_unmapped_it(self) -> None:
        job = self.cluster.text("submit", "--cwd", self.name, "--", "bash", "-c", MAPPER.format(
            'at = mapped("frame"); fill(at, 8192); libc.munmap(at, 8192); time.sleep(600)'))
        self.addCleanup(self.cluster.run, "kill", job)
        eventually((self.b / "frame").exists)
        self.assertEqual(eventually(lambda: (self.b / "frame").read_text().strip("\0")), "x" * 8192)

    def test_helpers_that_a_program_ends_spoil_nothing(self) -> None:
        pool = ("import multiprocessing as m; f = open('pool', 'w'); print(1, file=f, flush=True); "
                "m.Pool(2).terminate()")
        parent = ("import subprocess as s; c = s.Popen(['sleep', '9']); print(1, flush=True); "
                  "c.terminate(); c.wait()")
        self.job(f"""{{ sleep 9 & echo 1; sleep .1; kill $!; wait; }} > script
                     python3 -c "{pool}"; python3 -c "{parent}" > parent
                     {{ echo 1 >&2; sh -c 'kill -9 $$' 2>&2 & wait; }} 2> log
                     {{ sleep 9 & echo 1; }} > leftover""")
        for name in ("script", "pool", "parent", "log", "leftover"):
            self.assertEqual((self.b / name).read_text()[:2], "1\n", name)

    def test_a_killed_job_publishes_nothing_more(self) -> None:
        (self.a / "frame").write_text("old")
        job = self.cluster.text("submit", "--cwd", self.name, "--", "bash", "-c",
                                "exec > frame; echo half; touch started; sleep 600")
        eventually((self.b / "started").exists)
        self.cluster.run("kill", job)
        self.assertEqual((self.b / "frame").read_text(), "old")

    def test_a_close_that_fails_unnoticed_fails_the_job(self) -> None:
        shell("mkdir shot; echo old > shot/frame", self.a)
        careless = "exec 3> shot/frame; echo whole >&3; touch started; while [ -d shot ]; do sleep .05; done"
        job = self.cluster.text("submit", "--cwd", self.name, "--", "bash", "-c", careless)
        eventually((self.b / "started").exists)
        shell("rm -r shot", self.a)
        self.assertIn(b"could not be saved", self.cluster.run("wait", job, status=125).stderr)
        self.cluster.run("restore", f"{self.name}/frame")
        self.assertEqual((self.b / "frame").read_text(), "whole\n")

    def close_while_storage_is_down(self) -> bool:
        """Whether a job's close returned without the servers. They then stay away for 32 s."""
        (self.a / "frame").write_text("old")
        (self.a / "started").unlink(missing_ok=True)
        # The second file makes it claim the directory, and wait for that.
        (self.a / "careless").write_text("""kill -STOP $$; exec 3> frame; echo whole >&3; : > started
                                            kill -STOP $$; exec 3>&-; exit 0""")
        servers = [node["pid"] for name, node in self.cluster.nodes().items() if name in SERVERS]
        command = f"bash careless {os.urandom(8).hex()}"
        job = self.cluster.text("submit", "--cwd", self.name, "--", *command.split())
        [writer] = eventually(lambda: pids_of(command))
        # No command may come between the write and the close, since an idle claim is soon given back.
        for victims in [], servers:
            eventually(lambda: "State:\tT" in Path(f"/proc/{writer}/status").read_text())
            for pid in victims:
                os.kill(pid, signal.SIGKILL)
            os.kill(writer, signal.SIGCONT)
        given_up = time.monotonic() + 29
        eventually(lambda: not pids_of(command) or time.monotonic() > given_up, 90)
        was_behind = not pids_of(command)
        time.sleep(32 if was_behind else 0)
        for server in SERVERS:
            self.cluster.run("node", "start", server)
        self.cluster.run("wait", job)
        self.assertEqual((self.b / "frame").read_text(), "whole\n")
        return was_behind

    def test_an_isolated_jobs_close_returns_in_an_outage_and_is_saved_after_it(self) -> None:
        # A close goes behind the job only while its claim lasts, and a busy machine may miss that.
        self.assertTrue(any(self.close_while_storage_is_down() for _ in range(3)))

    def test_memory_stays_bounded_while_a_job_writes_and_reads_a_large_file(self) -> None:
        self.cluster.write_settings(file_cache="256M")  # Otherwise the cache grows with the machine.
        self.cluster.run("node", "restart", "p0")
        mebibytes = 2048 if CORES >= 8 and not SANITIZED else 512
        self.job(LARGE_WRITER.format(mebibytes=mebibytes) + "; " + LARGE_CHECK, seconds=500)
        mount, folder = self.new_mount("w1", "--cache", "32M")
        shell(LARGE_CHECK, folder)
        self.assertEqual((folder / "large").stat().st_size, 40 + (mebibytes << 20))
        if not SANITIZED:
            # The file cache, the drafts, and the program itself with its messages in flight.
            self.assertLess(peak_memory(self.cluster.nodes()["p0"]["pid"]), (256 + 64 + 96) << 20)
            self.assertLess(peak_memory(mount.process.pid), (32 + 96) << 20)

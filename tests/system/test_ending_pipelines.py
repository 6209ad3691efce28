"""A request to end reaches every stage of a pipeline before any sees the end of its input."""

import signal
import subprocess
import unittest

from cluster import eventually
from mounts import MountTest

# Two readers, each with a writer at the other end of a long row of idle processes. So in whichever order
# Linux signals them, one writer has time to close its pipe before its reader's turn.
STAGES = """
import os, signal, time
signal.signal(signal.SIGINT, signal.SIG_DFL)
waiting, ready = os.pipe()
pipes = [os.pipe(), os.pipe()]
def fork(kept):
    if os.fork() != 0:
        return
    for end in {*pipes[0], *pipes[1]} - {kept}:
        os.close(end)
    if kept in (pipes[0][0], pipes[1][0]):
        os.write(ready, b".")
        os.read(kept, 1)
        os.write(1, b"cut")
    else:
        requests = [signal.SIGTERM, signal.SIGHUP, signal.SIGINT]
        signal.pthread_sigmask(signal.SIG_BLOCK, requests)
        os.write(ready, b".")
        signal.sigwait(requests)
        os.closerange(3, 20)
        time.sleep(0.1)
    os._exit(0)
row = [pipes[0][0], pipes[1][1], *[None] * 400, pipes[0][1], pipes[1][0]]
for kept in row:
    fork(kept)
for _, entrance in pipes:
    os.close(entrance)
for _ in row:
    os.read(waiting, 1)
print(flush=True)
signal.pause()
"""

# Python loses a signal that comes just before a sleep, so it speaks only once its main thread sleeps.
THREADS = """
import os, signal, sys, threading, time
def speak():
    while "nanosleep" not in open("/proc/self/wchan").read():
        time.sleep(0.01)
    print(flush=True)
    if sys.argv[1] == "other":
        signal.sigwait([signal.SIGTERM])
        os._exit(7)
signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM] if sys.argv[1] == "other" else [])
for work in [lambda: time.sleep(600)] * 50 + [speak]:
    threading.Thread(target=work).start()
time.sleep(600)
"""

# Its memory makes each fork slow. A child that outlives it says so.
FORKS = """
import mmap, os, time
memory = mmap.mmap(-1, 256 << 20, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_NOHUGEPAGE)
memory[::4096] = bytes(len(memory) // 4096)
parent = os.getpid()
for count in range(200):
    if count == 3:
        print(flush=True)
    if os.fork() == 0:
        while os.getppid() == parent:
            time.sleep(0.5)
        os.write(1, b"missed")
        os._exit(0)
time.sleep(600)
"""


class EndingPipelines(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def start(self, script, *flags):
        """Returns once the job has said a line."""
        run = self.enterContext(self.cluster.start("run", "--cwd", self.name, "--grace=1m", *flags, "--",
                                                   "bash", "-c", script, stdin=subprocess.DEVNULL,
                                                   stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.assertTrue(run.stdout.readline())
        return run

    def test_no_stage_sees_the_end_of_its_input_first(self):
        (self.a / "stages.py").write_text(STAGES)
        for request in ["signal", "TERM"], ["signal", "HUP"], ["signal", "INT"], ["kill"]:
            run = self.start("exec python3 stages.py")
            [job] = self.cluster.json("jobs", "--unfinished")["jobs"]
            self.cluster.run(request[0], job["id"], *request[1:])
            self.assertEqual(run.stdout.read(), b"", request)
            self.assertNotEqual(run.wait(), 0)

    def test_the_request_goes_to_the_main_thread_unless_that_blocks_it(self):
        (self.a / "threads.py").write_text(THREADS)
        for taker in ["main"] * 10 + ["other"]:
            run = self.start(f"exec python3 threads.py {taker}")
            run.terminate()
            self.assertEqual(run.wait(), 7, taker)

    def test_it_reaches_a_child_that_is_being_forked(self):
        (self.a / "forks.py").write_text(FORKS)
        for _ in range(10):
            run = self.start("exec python3 forks.py")
            run.terminate()
            # One that was missed would live until the end of the grace period.
            self.assertEqual((run.wait(50), run.stdout.read()), (-signal.SIGTERM, b""))

    def test_a_paused_process_acts_on_the_request_only_once_it_is_resumed(self):
        process = self.cluster.text("spawn", "--on", "p0", "--cwd", self.name, "--", "bash", "-c",
                                    "trap 'cat state; exit 0' TERM; sleep 600 & echo; wait")
        eventually(lambda: self.cluster.run("logs", process).stdout)
        self.cluster.run("pause", process)
        self.cluster.run("signal", process, "TERM")
        self.cluster.run("wait", "--timeout=1s", process, status=125)
        (self.a / "state").write_text("resumed")
        self.cluster.run("resume", process)
        self.assertIn("resumed", self.cluster.text("wait", process))

    def test_a_shells_child_has_the_grace_period_after_run_is_told_to_end(self):
        child = 'trap "sleep 1; echo saved > checkpoint; exit" TERM; echo; while :; do sleep .1; done'
        run = self.start(f"bash -c '{child}'; :")
        run.terminate()
        run.wait()
        self.assertEqual((self.a / "checkpoint").read_text(), "saved\n")

    def test_a_stage_that_outlives_the_signal_publishes_no_half_of_a_declared_output(self):
        (self.a / "out").write_text("old")
        run = self.start("(echo a; echo b; sleep 600) | "
                         "(trap '' TERM; { echo half >&3; read line; echo; cat; } 3> out)", "--output=out")
        run.terminate()
        self.assertNotEqual(run.wait(), 0)
        self.assertEqual((self.a / "out").read_text(), "old")
        self.assertIn("unfinished", self.cluster.text("history", f"{self.name}/out"))

    def test_one_that_catches_it_may_finish_its_file(self):
        run = self.start("(echo a; sleep 600) | "
                         "(trap : TERM; { echo a >&3; read line; echo; read line; echo b >&3; } 3> out)")
        run.terminate()
        run.wait()
        self.assertEqual((self.a / "out").read_text(), "a\nb\n")

    def test_nor_if_it_opens_the_file_afterwards(self):
        run = self.start("(echo a; sleep 600) | (trap '' TERM; read a; echo; cat; echo $a > out)",
                         "--output=out")
        run.terminate()
        run.wait()
        self.assertFalse((self.a / "out").exists())

    def test_a_copy_that_such_a_stage_is_making_is_kept(self):
        (self.a / "in").write_text("only")
        run = self.start("(echo; sleep 600) | (trap '' TERM; read; exec 3< in 4> out; echo; cat; "
                         "cat <&3 >&4; rm in)")
        run.terminate()
        run.wait()
        self.assertEqual((self.a / "out").read_text(), "only")

    def test_so_is_a_file_whose_source_it_goes_on_to_remove(self):
        for last in "rm in", "mv in used", "rm lock", "echo $$ > pid; rm pid":
            for name, old in (("in", "only"), ("out", "old"), ("lock", "")):
                (self.a / name).write_text(old)
            run = self.start("(echo; sleep 600) | (trap '' TERM; read; text=$(cat in); "
                             f"{{ echo; cat; printf $text >&4; }} 4> out; {last})")
            run.terminate()
            run.wait()
            self.assertEqual((self.a / "out").read_text(), "only", last)

    def test_even_if_the_job_has_made_that_source(self):
        (self.a / "out").write_text("old")
        run = self.start("printf only > in; (echo; sleep 600) | (trap '' TERM; read; text=$(cat in); "
                         "{ echo; cat; printf $text >&4; } 4> out; rm in)")
        run.terminate()
        run.wait()
        self.assertEqual({each.name: each.read_text() for each in self.a.iterdir()}, {"out": "only"})

    def test_but_not_a_declared_one_that_another_stage_clears_up_beside(self):
        for name in "out", "scratch":
            (self.a / name).write_text("old")
        run = self.start("(echo; sleep 600) | (trap '' TERM; cat; rm scratch) | "
                         "(trap '' TERM; { echo half >&3; read; echo; cat; } 3> out)", "--output=out")
        run.terminate()
        run.wait()
        self.assertEqual([each.read_text() for each in self.a.iterdir()], ["old"])

    def test_what_such_a_stage_syncs_or_commits_is_kept(self):
        (self.a / "stage.py").write_text("""if True:
            import os, signal, sqlite3, sys
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            db, out = sqlite3.connect("db", isolation_level=None), open("out", "wb", 0)
            db.executescript("pragma journal_mode=wal; create table t(x)")
            print(flush=True)
            sys.stdin.read()
            db.execute("insert into t values(7)")
            db.close()
            out.write(b"synced")
            os.fsync(out)""")
        run = self.start("sleep 600 | python3 stage.py")
        run.terminate()
        run.wait()
        self.assertEqual(self.job("sqlite3 db 'select x from t'; cat out").stdout, b"7\nsynced")

    def test_the_end_of_the_input_does_not_overtake_a_signal(self):
        for retries in (0, 1) * 8:
            (self.a / "out").write_text("old")
            with self.cluster.start("run", "--cwd", self.name, "--output=out", f"--retries={retries}", "--",
                                    "sh", "-c", "exec 3> out; echo half >&3; echo >&2; exec cat",
                                    stdin=subprocess.PIPE, stderr=subprocess.PIPE) as run:
                run.stderr.readline()
                run.send_signal(signal.SIGSTOP)
                run.terminate()
                run.stdin.close()
                run.send_signal(signal.SIGCONT)
                run.stderr.read()
            self.assertEqual((run.returncode, (self.b / "out").read_text()), (-signal.SIGTERM, "old"))


if __name__ == "__main__":
    unittest.main()

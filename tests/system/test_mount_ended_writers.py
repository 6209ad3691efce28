"""What a death leaves of a file, when its writer has a lock or is another program's helper."""

import signal
from pathlib import Path

from cluster import eventually
from deaths import DeathsTest
from mounts import shell
from test_mount_locks import Holder

POOL = """python3 -c '
import multiprocessing, os, time
def work():
    print("tick", flush=True); ready.set(); time.sleep(600)
ready = multiprocessing.Event()
worker = multiprocessing.Process(target=work); worker.start(); ready.wait()
worker.terminate(); worker.join()
{}'"""
# It says when it has written, and then waits without starting a program.
TICKER = "exec 5<> <(:) 6<> <(:); {} 'echo tick; echo >&5; read <&6' & read <&5; kill {} $!"


class EndedWriters(DeathsTest):
    def test_a_killed_holders_lock_publishes_only_what_it_has_closed(self):
        program = """python3 -c '
import fcntl, os
lock = open("lock", "a"); fcntl.lockf(lock, fcntl.LOCK_EX)
frame = open("frame", "wb", 0); frame.write(b"half")
{}'"""
        self.check_opener_crashes(program.format("os.abort()"), "half")
        self.check_is_held(program.format("os.kill(os.getpid(), 15)"), "half")
        for before in "pass", "os.close(os.dup(frame.fileno()))":
            self.check_opener_is_killed(program.format(f"{before}; os.kill(os.getpid(), 9)"), "half")
        self.check_closes(program.format("frame.close(); os.kill(os.getpid(), 9)"), "half")
        self.check_closes(program.format("os._exit(0)"), "half")

    def test_it_does_so_although_an_idle_fork_has_the_closed_file(self):
        (self.a / "ledger").write_text("old")
        holder = Holder(self, self.a)
        self.assertEqual(holder("lock = open('lock', 'a'); fcntl.lockf(lock, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(holder("f = open('ledger', 'w'); os.fork() or (os.read(0, 1), os._exit(0)); "
                                "f.write('new'); f.close()"), "ok")
        holder.process.kill()
        holder.process.wait()
        self.assertEqual((self.b / "ledger").read_text(), "new")

    def test_but_not_a_file_that_both_have_open(self):
        (self.a / "frame").write_text("old")
        holder = Holder(self, self.a)
        self.assertEqual(holder("lock = open('lock', 'a'); fcntl.lockf(lock, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(holder("f = open('frame', 'wb', 0); os.fork() or (os.read(0, 1), os._exit(0)); "
                                "f.write(b'half'); os.close(os.dup(f.fileno()))"), "ok")
        holder.process.kill()
        holder.process.wait()
        self.assertEqual((self.b / "frame").read_text(), "old")

    def test_a_holder_that_is_killed_in_a_slow_lock_call_keeps_no_lock(self):
        (self.a / "db").write_text("rows")
        slow, folder = self.new_mount("w1")
        reader, victim, later = (Holder(self, each) for each in (folder, self.a, self.a))
        for each in reader, victim:
            self.assertEqual(each("f = open('db', 'r+'); fcntl.lockf(f, fcntl.LOCK_SH)"), "ok")
        self.assertEqual(reader("fcntl.lockf(f, fcntl.LOCK_UN)"), "ok")
        slow.process.send_signal(signal.SIGSTOP)
        self.addCleanup(slow.process.send_signal, signal.SIGCONT)
        take = "fcntl.lockf(f, fcntl.LOCK_EX | fcntl.LOCK_NB)"
        victim.begin(take)
        place = Path(f"/proc/{victim.process.pid}/wchan")
        eventually(lambda: "request_wait" in place.read_text() or not victim.is_waiting())
        victim.process.kill()
        victim.process.wait()
        slow.process.send_signal(signal.SIGCONT)
        for each in later, reader:
            eventually(lambda: each(f"f = open('db', 'r+'); {take}; f.close()") == "ok")

    def test_a_program_may_end_its_own_forks_although_they_have_written(self):
        self.check_closes(POOL.format('print("result")') + " > frame", "tick\nresult\n")
        self.check_closes(POOL.format("") + " > frame", "tick\n")
        self.check_closes(f"({POOL.format('')}; true) > frame", "tick\n")
        self.check_closes(f"{{ {TICKER.format('eval', '')}; wait; }} > frame", "tick\n")

    def test_it_need_not_wait_for_them(self):
        # A stopped process dies of the signal only once it goes on.
        stopped = "until grep -q '^State:.T' /proc/$!/status; do :; done"
        ticker = TICKER.format("eval", "-STOP")
        self.check_closes(f"{{ {ticker}; {stopped}; kill $!; }} > frame; kill -CONT $!; wait", "tick\n")

    def test_or_any_helper_with_any_signal(self):
        self.check_closes(f"{{ {TICKER.format('bash -c', '')}; wait; }} > frame", "tick\n")
        for helper in TICKER.format("bash -c", ""), TICKER.format("eval", "-9"):
            self.check_closes(f"{{ {helper}; wait; echo result; }} > frame", "tick\nresult\n")

    def test_a_monitor_that_is_ended_keeps_its_figures(self):
        monitor = "exec 5<> <(:) 6<> <(:); bash -c 'echo tick; echo >&5; read <&6' > frame & read <&5"
        self.check_is_held(f"{monitor}; kill $!; wait", "tick\n")

    def test_those_figures_can_be_linked(self):
        self.job(TICKER.format("> stats bash -c", "") + "; wait; ln stats copy || :")
        self.assertEqual(sorted(each.name for each in self.b.iterdir()), ["copy", "stats"])
        self.assertEqual(shell("test copy -ef stats; cat copy", self.b), "tick\n")

    def test_an_openers_exit_is_a_close_whatever_its_status(self):
        for end, text in ("exit 143", "tick\n"), ("echo interrupted; exit 1", "tick\ninterrupted\n"):
            self.check_closes(f"({TICKER.format('eval', '')}; wait; {end}) > frame", text)
        self.check_closes("({ (echo half; kill $BASHPID; echo rest); } > frame || exit 1)", "half\n")

    def test_a_closed_header_stays_if_a_fork_dies_before_it_has_added_to_it(self):
        self.check_closes("""python3 -c '
import os
wait, go = os.pipe()
with open("frame", "wb", 0) as frame:
    frame.write(b"header")
    if not os.fork():
        os.read(wait, 1), os.kill(os.getpid(), 9), frame.write(b"body")
os.write(go, b"."), os.wait()'""", "header")

    def test_so_does_one_that_is_closed_after_that_death(self):
        self.check_closes("{ env echo header; (kill -9 $BASHPID; echo body); } > frame", "header\n")
        self.check_closes("exec 6<> <(:); { echo head; (read <&6; echo body) & } > t; mv t frame; "
                          "kill -9 $!; wait", "head\n")
        self.check_closes("""python3 -c '
import os
frame = os.open("frame", os.O_WRONLY | os.O_TRUNC)
for work in lambda: os.write(frame, b"header"), lambda: os.kill(os.getpid(), 9):
    os.wait() if os.fork() else (work(), os._exit(0))'""", "header")

    def test_a_signal_counts_only_for_the_opener(self):
        program = POOL.format("os.kill(os.getpid(), 15)")
        self.check_is_held(f"{program} > frame", "tick\n")
        self.check_closes(f"({program}; true) > frame", "tick\n")

    def test_an_edit_or_what_follows_a_sync_is_published_however_its_writer_ends(self):
        program = """python3 -c '
import os
frame = open("frame", "{}", 0); frame.write(b"n"); {}; frame.write(b"e")
{}'"""
        for end in "os.abort()", "os.kill(os.getpid(), 9)":
            self.check_closes(program.format("r+b", "pass", end), "ned")
            self.check_closes(program.format("wb", "os.fsync(frame)", end), "ne")

    def test_a_child_that_a_writer_starts_does_not_publish_its_file(self):
        self.check_opener_crashes("""python3 -c '
import os
frame = open("frame", "w"); frame.write("half"); frame.flush(); os.system("true"); os.abort()'""", "half")

    def test_nor_does_closing_a_copy_among_many_other_descriptors(self):
        self.check_opener_crashes("""python3 -c '
import os
others = [open("/dev/null") for _ in range(200)]
frame = open("frame", "wb", 0); frame.write(b"half")
os.close(os.dup(frame.fileno())); os.abort()'""", "half")

    def test_a_shell_that_keeps_its_descriptor_has_not_closed_the_file(self):
        self.check_opener_crashes("bash -c 'exec 3> frame; echo one >&3; echo two >&3; kill -SEGV $$'",
                                  "one\ntwo\n")

"""Which deaths leave a file unfinished, when its writer has a lock or is another program's helper."""

import signal
from pathlib import Path

from cluster import eventually, known_bug
from mounts import MountTest, shell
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


class EndedWriters(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def check(self, script, expected):
        script = f"set +e; {script}; true"
        for in_job in False, True:
            with self.subTest(script, in_job=in_job):
                (self.a / "frame").write_text("old")
                self.job(script, status=125 if expected == "old" else 0) if in_job else shell(script, self.a)
                self.assertEqual((self.b / "frame").read_text(), expected)

    def test_a_killed_holders_lock_publishes_only_what_it_has_closed(self):
        program = """python3 -c '
import fcntl, os
lock = open("lock", "a"); fcntl.lockf(lock, fcntl.LOCK_EX)
frame = open("frame", "wb", 0); frame.write(b"half")
{}'"""
        for number in 9, 15:
            self.check(program.format(f"os.kill(os.getpid(), {number})"), "old")
        self.check(program.format("os.close(os.dup(frame.fileno())); os.kill(os.getpid(), 9)"), "old")
        self.check(program.format("frame.close(); os.kill(os.getpid(), 9)"), "half")
        self.check(program.format("os._exit(0)"), "half")

    def test_it_does_so_although_an_idle_fork_has_the_closed_file(self):
        (self.a / "ledger").write_text("old")
        holder = Holder(self, self.a)
        self.assertEqual(holder("lock = open('lock', 'a'); fcntl.lockf(lock, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(holder("f = open('ledger', 'w'); os.fork() or (os.read(0, 1), os._exit(0)); "
                                "f.write('new'); f.close()"), "ok")
        holder.process.kill()
        holder.process.wait()
        self.assertEqual((self.b / "ledger").read_text(), "new")

    @known_bug("a killed holder's open file passes for closed if a copy has been closed and a child has one")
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
        self.check(POOL.format('print("result")') + " > frame", "tick\nresult\n")
        self.check(POOL.format("") + " > frame", "tick\n")
        self.check(f"({POOL.format('')}; true) > frame", "tick\n")
        self.check(f"{{ {TICKER.format('eval', '')}; wait; }} > frame", "tick\n")

    def test_it_need_not_wait_for_them(self):
        # A stopped process dies of the signal only once it goes on.
        stopped = "until grep -q '^State:.T' /proc/$!/status; do :; done"
        ticker = TICKER.format("eval", "-STOP")
        self.check(f"{{ {ticker}; {stopped}; kill $!; }} > frame; kill -CONT $!; wait", "tick\n")

    @known_bug("a helper that is a program of its own spoils the output of a script that ends it")
    def test_or_any_helper_if_it_then_writes_on(self):
        (self.a / "frame").write_text("old")
        shell(f"{{ {TICKER.format('bash -c', '')}; wait; echo result; }} > frame", self.a)
        self.assertEqual((self.b / "frame").read_text(), "tick\nresult\n")

    def test_a_program_that_fails_after_such_a_death_leaves_the_old_version(self):
        for end in "exit 143", "echo interrupted; exit 1":
            self.check(f"({TICKER.format('eval', '')}; wait; {end}) > frame", "old")

    @known_bug("a fork's SIGTERM from outside is excused if its parent closes the file before it fails")
    def test_so_does_one_that_closes_the_file_before_it_fails(self):
        (self.a / "frame").write_text("old")
        shell("! ({ (echo half; kill $BASHPID; echo rest); } > frame || exit 1)", self.a)
        self.assertEqual((self.b / "frame").read_text(), "old")

    @known_bug("a fork that dies before its first write passes for idle once the writers have closed")
    def test_so_does_a_fork_that_dies_before_it_has_added_to_a_closed_header(self):
        (self.a / "frame").write_text("old")
        shell("""python3 -c '
import os
wait, go = os.pipe()
with open("frame", "wb", 0) as frame:
    frame.write(b"header")
    if not os.fork():
        os.read(wait, 1), os.kill(os.getpid(), 9), frame.write(b"body")
os.write(go, b"."), os.wait()'""", self.a)
        self.assertEqual((self.b / "frame").read_text(), "old")

    def test_so_does_a_fork_that_was_meant_to_write_the_rest(self):
        self.check("{ env echo header; (kill -9 $BASHPID; echo body); } > frame", "old")
        self.check("exec 6<> <(:); { echo head; (read <&6; echo body) & } > t; mv t frame; kill -9 $!; wait",
                   "old")
        self.check("""python3 -c '
import os
frame = os.open("frame", os.O_WRONLY | os.O_TRUNC)
for work in lambda: os.write(frame, b"header"), lambda: os.kill(os.getpid(), 9):
    os.wait() if os.fork() else (work(), os._exit(0))'""", "old")

    def test_other_deaths_leave_the_old_version(self):
        self.check(f"{{ {TICKER.format('bash -c', '')}; wait; }} > frame", "old")
        self.check(f"{{ {TICKER.format('eval', '-9')}; wait; echo result; }} > frame", "old")
        self.check(POOL.format("os.kill(os.getpid(), 15)") + " > frame", "old")
        self.check(f"({POOL.format('os.kill(os.getpid(), 15)')}; true) > frame", "old")

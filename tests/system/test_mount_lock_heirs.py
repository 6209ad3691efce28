"""What a lock does to the files of processes that have inherited it, or them, and to strangers'."""

import fcntl
import signal
import subprocess
import unittest

from cluster import eventually
from mounts import MountTest, shell

# `pause` lets the test act, and `fork` goes on in a child.
PRELUDE = """
import ctypes, fcntl, mmap, os, struct, subprocess, sys, time
from fcntl import LOCK_EX, LOCK_SH, LOCK_UN, flock, lockf
def pause(said=""):
    print(said, flush=True)
    os.read(0, 1)
def fork(meanwhile=lambda: None):
    if os.fork():
        meanwhile()
        os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
def orphan():
    parent = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.01)
def outcome(call):
    try:
        call()
        return "ok"
    except OSError as error:
        return error.strerror
"""
EIO = "Input/output error"


class Heirs(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self):
        super().setUp()
        shell("printf old > table; printf x > lock", self.b)

    def start(self, program, folder):
        """Runs it there, or with None in a job. Gives what it says at its first pause."""
        words = ["/usr/bin/python3", "-c", PRELUDE + program]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        self.program = self.enterContext(subprocess.Popen(words, cwd=folder, **pipes) if folder else
                                         self.cluster.start("run", "--cwd", self.name, "--", *words, **pipes))
        return self.said()

    def said(self):
        line = self.program.stdout.readline()
        self.assertTrue(line, "the program has ended")
        return line.decode().strip()

    def go_on(self):
        self.program.stdin.write(b"\n")
        return self.said()

    def end(self):
        self.program.communicate()
        self.assertEqual(self.program.returncode, 0)

    def under_lock(self, script):
        return shell('flock lock sh -c "$1"', self.b, script)

    def check_next_taker_reads(self, wanted, program):
        for folder in self.a, None:
            with self.subTest(in_job=not folder):
                (self.b / "table").write_text("old")
                self.start(program + "\npause()", folder)
                seen = self.under_lock("cat table")
                self.end()
                self.assertEqual(seen, wanted)

    def test_a_lock_refreshes_an_inherited_descriptor_and_mapping(self):
        for folder in self.a, None:
            shell("printf old | tee table > mapped", self.b)
            self.start("f = open('table', 'r+b', 0); view = mmap.mmap(os.open('mapped', os.O_RDWR), 3)\n"
                       "fork(); pause(view[:]); flock(lock := open('lock'), LOCK_EX)\n"
                       "pause(f.read() + view[:])", folder)
            self.under_lock("printf new | tee table > mapped")
            self.assertEqual(self.go_on(), "b'newnew'")
            self.end()

    def test_and_a_strangers_that_can_write_but_none_that_only_reads(self):
        (self.b / "texture").write_text("old")
        with open(self.a / "table", "r+") as writer, open(self.a / "texture") as reader:
            self.under_lock("printf new | tee table > texture")
            shell("flock lock true", self.a)
            self.assertEqual((writer.read(), reader.read()), ("new", "old"))

    def test_a_lock_refreshes_a_ledger_that_has_an_unsaved_line(self):
        self.start("f = open('table', 'a+b', 0); pause(); f.write(b' note')\n"
                   "flock(lock := open('lock'), LOCK_EX); pause(os.pread(f.fileno(), 99, 0))", self.a)
        self.under_lock("printf ' ticket' >> table")
        self.assertEqual(self.go_on(), "b'old ticket note'")

    def test_an_unlock_publishes_an_inherited_mapping(self):
        self.check_next_taker_reads("new", "view = mmap.mmap(os.open('table', os.O_RDWR), 3); fork()\n"
                                    "flock(f := open('lock'), LOCK_EX); view[:] = b'new'; flock(f, LOCK_UN)")

    def test_and_what_a_command_has_written_through_an_inherited_descriptor(self):
        self.check_next_taker_reads("new", "f = open('table', 'r+')\n"
                                    "subprocess.run(['flock', '-o', 'lock', 'printf', 'new'], stdout=f)")

    def test_a_childs_unlock_publishes_its_files(self):
        self.check_next_taker_reads("new", "flock(lock := open('lock'), LOCK_EX); fork()\n"
                                    "f = open('table', 'wb', 0); f.write(b'new'); flock(lock, LOCK_UN)")

    def test_its_last_close_publishes_its_edit_but_not_its_private_file(self):
        for mode, wanted in ("r+b", "new"), ("wb", "old"):
            self.check_next_taker_reads(
                wanted, "flock(lock := open('lock'), LOCK_EX); r, w = os.pipe()\n"
                "fork(lambda: (lock.close(), os.write(w, b'.'))); os.read(r, 1)\n"
                f"f = open('table', '{mode}', 0); f.write(b'new'); lock.close()")

    def test_a_parents_unlock_publishes_a_childs_edit_but_not_its_private_file(self):
        for mode, wanted in ("r+b", "ned"), ("wb", "old"):
            self.check_next_taker_reads(
                wanted, "flock(lock := open('lock'), LOCK_EX); r, w, done = *os.pipe(), os.pipe()\n"
                "fork(lambda: (os.read(r, 1), flock(lock, LOCK_UN), os.write(done[1], b'.')))\n"
                f"f = open('table', '{mode}', 0); f.write(b'ne'); os.write(w, b'.'); os.read(done[0], 1)")

    def test_nor_does_a_strangers_lock_that_of_an_orphan_with_the_same_lock_file(self):
        self.start("lock = open('lock'); orphan(); pause()\n"
                   "f = open('table', 'wb', 0); f.write(b'ne'); pause()", self.a)
        with subprocess.Popen(["flock", "lock", "sh", "-c", "echo; cat"], cwd=self.a, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as stranger:
            stranger.stdout.readline()
            self.go_on()
        self.assertEqual(self.under_lock("cat table"), "old")

    def test_nor_does_another_orphans(self):
        self.start("lock = open('lock'); orphan(); subprocess.run(['flock', '0'], stdin=lock); pause()",
                   self.a)
        holder = self.program
        self.start("lock = open('lock'); orphan(); f = open('table', 'wb', 0); f.write(b'ne'); pause()",
                   self.a)
        holder.communicate()
        self.assertEqual(self.under_lock("cat table"), "old")

    def test_even_if_that_has_inherited_its_lock(self):
        self.start("flock(lock := open('lock'), LOCK_EX); orphan(); pause()", self.a)
        holder = self.program
        self.start("lock = open('lock'); orphan(); f = open('table', 'wb', 0); f.write(b'ne'); pause()",
                   self.a)
        holder.communicate()
        self.assertEqual(self.under_lock("cat table"), "old")

    def test_a_parents_lock_refreshes_the_files_of_a_child_that_shares_it(self):
        self.start("lock = open('lock'); ask, answer = os.pipe(), os.pipe()\n"
                   "fork(lambda: (os.read(ask[0], 1), flock(lock, LOCK_EX), os.write(answer[1], b'.')))\n"
                   "f = open('table', 'r+'); pause(); os.write(ask[1], b'.'); os.read(answer[0], 1)\n"
                   "pause(f.read())", self.a)
        self.under_lock("printf new > table")
        self.assertEqual(self.go_on(), "new")

    def test_an_inherited_edit_that_is_out_of_date_is_added_to_the_new_version(self):
        edit = open(self.a / "table", "r+b", 0)
        with subprocess.Popen(["sh", "-c", "cat; flock lock true"], cwd=self.a, stdin=subprocess.PIPE,
                              pass_fds=[edit.fileno()]) as child:
            edit.write(b"x")
            (self.b / "table").write_text("new")
        edit.close()
        self.assertEqual((child.returncode, (self.b / "table").read_text()), (0, "xew"))

    def test_unmapping_an_old_view_keeps_a_newer_lock(self):
        self.start("libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p\n"
                   "with open('table') as f:\n"
                   "    lockf(f, LOCK_SH); view = libc.mmap(None, 3, 1, 1, f.fileno(), ctypes.c_long())\n"
                   "lockf(f := open('table', 'r+'), LOCK_EX); libc.munmap(ctypes.c_void_p(view), 3)\n"
                   "pause(); f.close(); pause()", self.a)
        with open(self.b / "table", "r+") as rival:
            self.assertRaises(BlockingIOError, fcntl.lockf, rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.go_on()
            fcntl.lockf(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def lose_lock(self, program, take=fcntl.flock):
        """Another machine takes the lock at the program's first pause."""
        mount, folder = self.new_mount("w0")
        self.start(program, folder)
        mount.process.send_signal(signal.SIGSTOP)
        with open(self.b / "lock", "r+") as lock:
            take(lock, fcntl.LOCK_EX)
        mount.process.send_signal(signal.SIGCONT)
        shell("mkdir neighbours", folder)  # The servers' answer tells the mount of the loss.
        return folder

    def test_a_daemon_is_fenced(self):
        self.lose_lock("flock(lock := open('lock'), LOCK_EX); orphan()\n"
                       "f = open('table', 'r+b', 0); f.write(b'bad'); pause(); pause(outcome(f.close))\n"
                       "orphan(); pause(outcome(lambda: os.unlink('table')))\n"
                       "lock.close(); pause(outcome(lambda: os.mkdir('free')))")
        self.assertEqual([self.go_on() for _ in range(3)], [EIO, EIO, "ok"])
        self.assertEqual((self.b / "table").read_text(), "old")

    def test_so_is_the_child_of_one_that_holds_a_lock_of_a_range(self):
        self.lose_lock("lock = open('lock', 'r+')\n"
                       "fcntl.fcntl(lock, fcntl.F_OFD_SETLK, struct.pack('h30x', fcntl.F_WRLCK)); orphan()\n"
                       "pause(); pause(subprocess.getstatusoutput('rm table')[0] != 0)", fcntl.lockf)
        self.assertEqual((self.go_on(), (self.b / "table").read_text()), ("True", "old"))

    def test_so_is_a_worker_that_a_script_has_left_in_the_background(self):
        script = ("exec 8<&0 2>&-; (while kill -0 $$; do sleep 0.01; done; echo; read x <&8; "
                  "printf bad > table || echo refused; echo) &")
        self.lose_lock(f"os.execlp('flock', 'flock', 'lock', 'sh', '-c', {script!r})")
        self.assertEqual((self.go_on(), (self.b / "table").read_text()), ("refused", "old"))

    def test_so_is_a_daemon_that_has_opened_the_file_twice(self):
        self.lose_lock("flock(lock := open('lock'), LOCK_EX); again = open('lock'); orphan()\n"
                       "pause(); pause(outcome(lambda: os.unlink('table')))")
        self.assertEqual(self.go_on(), EIO)

    def test_or_has_opened_it_again_itself(self):
        self.lose_lock("flock(lock := open('lock'), LOCK_EX); orphan(); again = open('lock')\n"
                       "pause(); pause(outcome(lambda: os.unlink('table')))")
        self.assertEqual((self.go_on(), (self.b / "table").read_text()), (EIO, "old"))

    def test_a_stranger_that_has_had_it_open_all_along_hides_no_daemon_and_is_not_fenced(self):
        stranger = "exec 9< lock 7<&9; kill -STOP $$; (printf new > table; echo done) & wait $!"
        folder = self.lose_lock(
            f"other = subprocess.Popen(['sh', '-c', {stranger!r}]); os.waitpid(other.pid, os.WUNTRACED)\n"
            "fork(lambda: (os.wait(), other.wait(), os._exit(0)))\n"
            "flock(lock := open('lock'), LOCK_EX); orphan()\n"
            "pause(); pause(outcome(lambda: os.unlink('table'))); os.kill(other.pid, 18); os.read(0, 1)")
        self.assertEqual((self.go_on(), self.go_on()), (EIO, "done"))
        self.assertEqual((folder / "table").read_text(), "new")

    def test_a_daemon_stays_fenced_beside_a_stranger_with_any_version_of_the_lock_file(self):
        folder = self.lose_lock("flock(lock := open('lock'), LOCK_EX); orphan()\n"
                                "for _ in range(3): pause(outcome(lambda: os.stat('absent')))")
        for version in "x", "longer":
            if version != "x":
                (self.b / "lock").write_text(version)
                eventually(lambda: (folder / "lock").read_text() == version)
            shell('exec 9< lock; printf "$1" > table', folder, version)
            with open(folder / "lock"):
                self.assertEqual((self.go_on(), (self.b / "table").read_text()), (EIO, version))

    def test_a_daemon_that_has_locked_an_inherited_file_is_fenced_with_its_children(self):
        self.lose_lock("lock = open('lock'); orphan(); flock(lock, LOCK_EX)\n"
                       "f = open('table', 'r+b', 0); f.write(b'bad'); pause(); pause(outcome(f.close))\n"
                       "fork(lock.close); pause(outcome(lambda: os.unlink('table')))\n"
                       "lock.close(); pause(outcome(lambda: os.mkdir('free')))")
        self.assertEqual([self.go_on() for _ in range(3)], [EIO, EIO, "ok"])
        self.assertEqual((self.b / "table").read_text(), "old")

    def test_so_is_the_child_of_one_that_has_locked_a_range_of_it(self):
        self.lose_lock("lock = open('lock', 'r+'); orphan()\n"
                       "fcntl.fcntl(lock, fcntl.F_OFD_SETLK, struct.pack('h30x', fcntl.F_WRLCK))\n"
                       "pause(); pause(subprocess.getstatusoutput('rm table')[0] != 0)", fcntl.lockf)
        self.assertEqual((self.go_on(), (self.b / "table").read_text()), ("True", "old"))

    def test_so_is_the_child_of_an_opener_that_has_had_another_program_lock_it(self):
        self.lose_lock("lock = open('lock'); subprocess.run(['flock', '0'], stdin=lock); fork()\n"
                       "f = open('table', 'wb', 0); f.write(b'bad'); pause(); pause(outcome(f.close))")
        self.assertEqual((self.go_on(), (self.b / "table").read_text()), (EIO, "old"))

    def test_a_lost_holders_edit_through_an_inherited_descriptor_reaches_only_the_history(self):
        self.lose_lock("f = open('table', 'r+b', 0); fork(); flock(lock := open('lock'), LOCK_EX)\n"
                       "f.write(b'bad'); pause(); outcome(f.close)")
        self.end()
        eventually(lambda: "unfinished" in self.cluster.text("history", f"{self.name}/table"))
        self.assertEqual((self.b / "table").read_text(), "old")

    def test_a_process_that_has_opened_the_lock_file_itself_is_not(self):
        folder = self.lose_lock("flock(lock := open('lock'), LOCK_EX); orphan(); pause()")
        shell("exec 9> lock; flock 9; sh -c 'printf new > table'", folder)
        self.assertEqual(self.under_lock("cat table"), "new")

    def check_stores_reach_only_the_history(self, ending):
        self.lose_lock("flock(lock := open('lock'), LOCK_EX); f = open('table', 'r+')\n"
                       f"view = mmap.mmap(f.fileno(), 3); view[:] = b'bad'; pause(); {ending}")
        self.end()
        eventually(lambda: "unfinished" in self.cluster.text("history", f"{self.name}/table"))
        self.assertEqual((self.b / "table").read_text(), "old")

    def test_a_lost_holders_stores_reach_only_the_history(self):
        self.check_stores_reach_only_the_history("view.close(); outcome(f.close)")

    def test_even_if_it_closes_the_lock_first(self):
        self.check_stores_reach_only_the_history("lock.close(); view.close(); outcome(f.close)")


if __name__ == "__main__":
    unittest.main()

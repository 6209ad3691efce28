"""Open bugs of a workstation's mount, which the README describes."""

import fcntl
import os
import signal
import time

from cluster import eventually, known_bug
from mounts import MountTest, shell
from test_mount_locks import Holder


class KnownMountBugs(MountTest):
    @known_bug("syncfs saves no open file on a workstation")
    def test_syncfs_saves_an_open_file(self):
        (self.a / "scene").write_text("old")
        with open(self.a / "scene", "wb", 0) as scene:
            scene.write(b"new")
            shell("sync -f .", self.a)
            self.assertEqual((self.b / "scene").read_text(), "new")

    @known_bug("a file that is renamed onto a free name before its close loses to an append there")
    def test_an_append_follows_a_file_that_was_renamed_onto_a_free_name(self):
        writer = Holder(self, self.a)
        self.assertEqual(writer("f = open('new', 'wb', 0); f.write(b'head '); os.rename('new', 'log')"), "ok")
        shell("printf later >> log", self.b)
        self.assertEqual((writer("f.close()"), (self.b / "log").read_text()), ("ok", "head later"))

    @known_bug("a redirected log overwrites another machine's lines once its own machine has locked it")
    def test_a_locked_standard_error_keeps_another_machines_line(self):
        writer = Holder(self, self.a)
        self.assertEqual(writer("os.dup2(os.open('log', os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 2); "
                                "os.write(2, b'old '); os.fsync(2)"), "ok")
        shell("printf 'new ' >> log", self.b)
        self.assertEqual(writer("fcntl.flock(2, fcntl.LOCK_EX); os.write(2, b'own'); os.fsync(2)"), "ok")
        self.assertEqual((self.b / "log").read_text(), "old new own")

    @known_bug("a closed file waits for workers that were forked while it was open")
    def test_a_closed_file_shows_although_an_idle_fork_has_it(self):
        (self.a / "result").write_text("old")
        self.assertEqual(Holder(self, self.a)("f = open('result', 'w'); r, w = os.pipe(); "
                                              "os.fork() or (os.close(w), os.read(r, 1), os._exit(0)); "
                                              "f.write('new'); f.close()"), "ok")
        self.assertEqual((self.b / "result").read_text(), "new")

    @known_bug("a new file that has been closed waits for an idle program that has opened it for writing")
    def test_a_new_file_shows_although_an_idle_program_has_opened_it(self):
        with open(self.a / "result", "w") as result:
            self.assertEqual(Holder(self, self.a)("f = open('result', 'r+')"), "ok")
            result.write("new")
        self.assertTrue((self.b / "result").exists())

    @known_bug("the standard error of a process that the mount may not trace is no log")
    def test_a_killed_programs_last_words_are_kept_although_it_may_not_be_traced(self):
        (self.a / "log").write_text("old")
        blind = ["setpriv", "--bounding-set", "-sys_ptrace"] if os.getuid() == 0 else []
        program = Holder(self, self.new_mount("w0", wrapper=blind)[1])
        self.assertEqual(program("import ctypes; ctypes.CDLL(None).prctl(4, 0); f = open('log', 'w'); "
                                 "os.dup2(f.fileno(), 2); os.write(2, b'last words')"), "ok")
        program.process.kill()
        program.process.wait()
        self.assertEqual((self.b / "log").read_text(), "last words")

    @known_bug("a holder that has lost its lock reads what another process has brought into Linux's cache")
    def test_a_lost_locks_holder_cannot_read_the_next_holders_draft(self):
        (self.b / "db").write_text("old")
        mount, folder = self.new_mount("w0")
        loser, neighbour = Holder(self, folder), Holder(self, folder)
        for each in loser, neighbour:
            self.assertEqual(each("f = os.open('db', os.O_RDWR)"), "ok")
        self.assertEqual(loser("fcntl.flock(f, fcntl.LOCK_EX)"), "ok")
        mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(mount.process.send_signal, signal.SIGCONT)
        shell("flock db true", self.b)
        mount.process.send_signal(signal.SIGCONT)
        eventually(lambda: loser("os.fsync(f)") == "EIO")
        self.assertEqual(neighbour("fcntl.flock(f, fcntl.LOCK_EX); os.write(f, b'new'); os.pread(f, 9, 0)"),
                         "ok")
        self.assertEqual(loser("os.pread(f, 3, 0)"), "EIO")

    @known_bug("each file that a dead workstation has lately locked and unlocked costs its next taker 2 s")
    def test_a_silent_workstation_is_waited_for_only_once(self):
        shell("touch 1 2 3", self.b)
        mount, folder = self.new_mount("w0")
        lock_each = "for name in 1 2 3; do flock $name true; done"
        shell(lock_each, folder)
        mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(mount.process.send_signal, signal.SIGCONT)
        began = time.monotonic()
        shell(lock_each, self.b)
        self.assertLess(time.monotonic() - began, 4)

    @known_bug("a lock on a directory excludes nobody on other mounts")
    def test_a_directorys_lock_has_one_holder(self):
        here, there = (os.open(folder, os.O_RDONLY) for folder in (self.a, self.b))
        for folder in here, there:
            self.addCleanup(os.close, folder)
        fcntl.flock(here, fcntl.LOCK_EX)
        self.assertRaises(OSError, fcntl.flock, there, fcntl.LOCK_EX | fcntl.LOCK_NB)

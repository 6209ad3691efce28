"""File locks between machines, and the programs that depend on them."""

import errno
import fcntl
import itertools
import mmap
import os
import select
import signal
import sqlite3
import struct
import subprocess
import sys
import time
from pathlib import Path

from cluster import eventually
from mounts import MountTest, failing_with, shell

INSERTER = """
import sqlite3, sys, uuid
database = sqlite3.connect("rows.db", timeout=300, isolation_level=None)
database.execute("create table if not exists rows(name)")
for _ in range(int(sys.argv[1])):
    name = uuid.uuid4().hex
    database.execute("insert into rows values (?)", (name,))
    print(name, flush=True)
"""


class Holder:
    """Another process, which runs each line of Python that it is given."""

    PROGRAM = """
import errno, fcntl, mmap, os, sqlite3, sys
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
    except sqlite3.Error as error:
        print(error, flush=True)
"""

    def __init__(self, test, directory):
        self.process = subprocess.Popen([sys.executable, "-c", self.PROGRAM], cwd=directory, text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        test.addCleanup(self.end)

    def begin(self, line):
        print(line, file=self.process.stdin, flush=True)

    def answer(self):
        return self.process.stdout.readline().strip()

    def is_waiting(self):
        return not select.select([self.process.stdout], [], [], 0.3)[0]

    def __call__(self, line):
        self.begin(line)
        return self.answer()

    def end(self):
        self.process.kill()
        self.process.communicate()


class BetweenWorkstations(MountTest):
    def test_flock_is_shared_or_exclusive_and_ends_with_the_last_close(self):
        (self.a / "f").write_text("x")
        with open(self.a / "f") as here, open(self.b / "f") as there:
            fcntl.flock(here, fcntl.LOCK_SH)
            fcntl.flock(there, fcntl.LOCK_SH)
            with failing_with(self, errno.EAGAIN):
                fcntl.flock(there, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.rename(self.a / "f", self.a / "renamed")
            copy = os.dup(here.fileno())
            here.close()
            with open(self.b / "renamed") as renamed, failing_with(self, errno.EAGAIN):
                fcntl.flock(renamed, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.close(copy)
            fcntl.flock(there, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def test_the_taker_sees_what_the_last_holder_wrote_through_an_earlier_descriptor(self):
        (self.a / "f").write_text("first")
        with open(self.b / "f", "rb", 0) as reader, open(self.a / "f", "r+b", 0) as writer, \
                open(self.a / "beside", "wb", 0) as beside:
            self.assertEqual(reader.read(), b"first")
            for text in (b"a longer second", b"3rd"):
                fcntl.lockf(writer, fcntl.LOCK_EX)
                writer.truncate(0)
                os.pwrite(writer.fileno(), text, 0)
                beside.write(b".")
                fcntl.lockf(writer, fcntl.LOCK_UN)
                fcntl.lockf(reader, fcntl.LOCK_SH)
                self.assertEqual(os.pread(reader.fileno(), 100, 0), text)
                self.assertEqual((self.b / "beside").stat().st_size, beside.tell())
                fcntl.lockf(reader, fcntl.LOCK_UN)

    def test_appends_and_mapped_writes_under_a_lock_are_all_kept(self):
        (self.a / "log").touch()
        (self.a / "count").write_bytes(bytes(8))
        for_both = [(open(at / "log", "ab", 0), open(at / "count", "r+b", 0)) for at in (self.a, self.b)]
        for turn in range(6):
            log, count = for_both[turn % 2]
            fcntl.flock(log, fcntl.LOCK_EX)
            log.write(b"%d" % turn)
            fcntl.flock(log, fcntl.LOCK_UN)
            fcntl.lockf(count, fcntl.LOCK_EX)
            with mmap.mmap(count.fileno(), 8) as memory:
                memory[0] += 1
            fcntl.lockf(count, fcntl.LOCK_UN)
        for file in sum(for_both, ()):
            file.close()
        self.assertEqual((self.a / "log").read_text(), "012345")
        self.assertEqual((self.a / "count").read_bytes()[0], 6)

    def share_memory(self, folder=None):
        """As LMDB does, it sets the memory up under an exclusive lock, and uses it under a shared one."""
        (self.a / "memory").write_text("....")
        holder = Holder(self, folder or self.a)
        self.assertEqual(holder("f = os.open('memory', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX, 1)"), "ok")
        self.assertEqual(holder("memory = mmap.mmap(f, 4); memory[:] = b'init'"), "ok")
        self.assertEqual(holder("fcntl.lockf(f, fcntl.LOCK_SH, 1)"), "ok")
        return holder

    def check_that_the_next_machine_gets_the_memory(self, leave):
        first, second = self.share_memory(), Holder(self, self.b)
        self.assertEqual(second("f = os.open('memory', os.O_RDWR)"), "ok")
        second.begin("fcntl.lockf(f, fcntl.LOCK_SH, 1)")
        self.assertEqual(first("memory[:] = b'last'"), "ok")
        leave(first)
        self.assertEqual(second.answer(), "ok")
        self.assertEqual(second("print(os.pread(f, 4, 0).decode(), end=' ')"), "last ok")

    def test_memory_that_is_written_under_a_shared_lock_is_published_at_the_unlock(self):
        self.check_that_the_next_machine_gets_the_memory(lambda first: first("fcntl.lockf(f, fcntl.LOCK_UN)"))

    def test_so_it_is_at_a_close_that_ends_that_lock(self):
        self.check_that_the_next_machine_gets_the_memory(lambda first: first("os.close(f)"))

    def test_so_it_is_when_its_process_is_killed(self):
        self.check_that_the_next_machine_gets_the_memory(lambda first: first.process.kill())

    def try_to_be_first(self, holder):
        return holder("f = os.open('memory', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)")

    def test_whoever_came_second_to_memory_is_refused_once_its_machine_has_died(self):
        mount, folder = self.new_mount("w0")
        first, waiters = self.share_memory(folder), [Holder(self, self.a), Holder(self, self.b)]
        self.assertEqual([self.try_to_be_first(each) for each in waiters], ["EAGAIN"] * 2)
        self.assertEqual(first("memory[:] = b'last'"), "ok")
        mount.process.kill()
        mount.process.wait()
        for waiter in waiters:
            self.assertEqual(waiter("fcntl.lockf(f, fcntl.LOCK_SH, 1)"), "EIO")
        # The next try sets the memory up afresh, and others may trust that.
        first, second = waiters
        self.assertEqual(self.try_to_be_first(first), "ok")
        self.assertEqual(first("memory = mmap.mmap(f, 4); memory[:] = b'anew'"), "ok")
        self.assertEqual(first("fcntl.lockf(f, fcntl.LOCK_SH, 1)"), "ok")
        self.assertEqual(self.try_to_be_first(second), "EAGAIN")
        second.begin("fcntl.lockf(f, fcntl.LOCK_SH, 1); print(os.pread(f, 4, 0).decode(), end=' ')")
        self.assertEqual(first("fcntl.lockf(f, fcntl.LOCK_UN)"), "ok")
        self.assertEqual(second.answer(), "anew ok")

    def test_two_opens_of_shared_memory_on_one_mount_share_it_whatever_their_versions(self):
        first, older, newer = self.share_memory(), Holder(self, self.b), Holder(self, self.b)
        self.assertEqual(older("f = os.open('memory', os.O_RDWR)"), "ok")
        older.begin("fcntl.lockf(f, fcntl.LOCK_SH, 1)")
        self.assertEqual(first("memory[:] = b'more'; os.fsync(f)"), "ok")
        self.assertEqual(newer("f = os.open('memory', os.O_RDWR)"), "ok")
        lock = "fcntl.lockf(f, fcntl.LOCK_SH | fcntl.LOCK_NB, 1)"
        self.assertEqual(newer(lock), "EAGAIN")
        self.assertEqual(first("memory.close(); os.close(f)"), "ok")
        self.assertEqual(older.answer(), "ok")
        self.assertEqual(older("memory = mmap.mmap(f, 4); memory[:] = b'last'"), "ok")
        self.assertEqual(newer(f"{lock}; print(mmap.mmap(f, 4)[:].decode(), end=' ')"), "last ok")
        self.assertEqual(first(f"f = os.open('memory', os.O_RDWR); {lock}"), "EAGAIN")

    def test_an_unlock_publishes_what_its_holder_wrote_through_a_mapping_of_another_file(self):
        (self.a / "count").write_text("0")
        holders = Holder(self, self.a), Holder(self, self.b)
        for holder in holders:
            self.assertEqual(holder("count = mmap.mmap(os.open('count', os.O_RDWR), 1)"), "ok")
        for holder in holders * 3:
            self.assertEqual(holder("lock = open('lock', 'a'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
            self.assertEqual(holder("count[0] += 1; fcntl.flock(lock, fcntl.LOCK_UN)"), "ok")
        self.assertEqual((self.a / "count").read_text(), "6")

    def test_an_unlock_publishes_what_a_child_has_closed_although_another_has_it_open(self):
        (self.a / "count").write_text("0")
        self.assertEqual(Holder(self, self.a)("idle = open('count', 'r+')"), "ok")
        for folder in (self.a, self.b) * 2:
            shell("flock lock sh -c 'count=$(cat count); echo $((count + 1)) > count'", folder)
        self.assertEqual((self.b / "count").read_text(), "4\n")

    def test_machines_that_lock_different_records_both_keep_their_writes(self):
        (self.a / "f").write_text("....")
        with open(self.a / "f", "r+b", 0) as here, open(self.b / "f", "r+b", 0) as there:
            fcntl.lockf(here, fcntl.LOCK_EX, 2, 0)
            fcntl.lockf(there, fcntl.LOCK_EX, 2, 2)
            asked = struct.pack("hhqqi", fcntl.F_RDLCK, os.SEEK_SET, 1, 0, 0)
            found = struct.unpack("hhqqi", fcntl.fcntl(here, fcntl.F_GETLK, asked))
            self.assertEqual(found[:4], (fcntl.F_WRLCK, os.SEEK_SET, 2, 2))
            os.pwrite(here.fileno(), b"aa", 0)
            os.pwrite(there.fileno(), b"bb", 2)
            fcntl.lockf(here, fcntl.LOCK_UN)
            fcntl.lockf(there, fcntl.LOCK_UN)
            fcntl.lockf(there, fcntl.LOCK_SH)
            self.assertEqual(os.pread(there.fileno(), 4, 0), b"aabb")
        self.assertEqual((self.a / "f").read_text(), "aabb")

    def test_machines_that_create_a_lock_file_at_once_lock_the_same_one(self):
        with open(self.a / "lock", "w") as here, open(self.b / "lock", "w") as there:
            number = os.fstat(there.fileno()).st_ino
            fcntl.flock(here, fcntl.LOCK_EX)
            with failing_with(self, errno.EAGAIN):
                fcntl.flock(there, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.assertEqual((self.b / "lock").stat().st_ino, number)

    def test_a_wait_ends_with_a_signal_or_in_its_turn(self):
        (self.a / "f").touch()
        holder, first, second = Holder(self, self.a), Holder(self, self.b), Holder(self, self.a)
        self.assertEqual(holder("f = open('f'); fcntl.flock(f, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(shell("flock -w 0.2 f true || echo gave up", self.b), "gave up\n")
        for waiter in (first, second):
            self.assertEqual(waiter("f = open('f')"), "ok")
            waiter.begin("fcntl.flock(f, fcntl.LOCK_EX)")
            # A process that has yet to ask is silent too, and would lose its place.
            eventually(lambda: "request" in Path(f"/proc/{waiter.process.pid}/wchan").read_text())
            self.assertTrue(waiter.is_waiting())
        holder.process.kill()
        self.assertEqual(first.answer(), "ok")
        self.assertTrue(second.is_waiting())
        self.assertEqual(first("f.close()"), "ok")
        self.assertEqual(second.answer(), "ok")

    def test_a_process_that_has_lost_its_lock_changes_nothing_and_its_neighbours_carry_on(self):
        (self.a / "f").write_text("old")
        mount, directory = self.new_mount("w0")
        holder = Holder(self, directory)
        self.assertEqual(holder("f = open('f', 'r+b', 0); fcntl.lockf(f, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(holder("f.write(b'bad')"), "ok")
        mount.process.send_signal(signal.SIGSTOP)
        with open(self.b / "f", "r+") as successor:
            fcntl.lockf(successor, fcntl.LOCK_EX)
            (self.b / "journal").write_text("the successor's")
        mount.process.send_signal(signal.SIGCONT)
        for change in ("os.unlink('journal')", "f.write(b'worse')", "os.fsync(f.fileno())"):
            self.assertEqual(holder(change), "EIO")
        holder.end()
        (directory / "other").write_text("fine")
        self.assertEqual([(self.b / name).read_text() for name in ("f", "journal", "other")],
                         ["old", "the successor's", "fine"])

    def test_an_unlock_that_is_under_way_when_its_lock_is_lost_changes_nothing(self):
        (self.a / "f").write_text("old")
        mount, directory = self.new_mount("w0")
        holder, neighbour = Holder(self, directory), Holder(self, directory)
        self.assertEqual(holder("f = open('f', 'r+b', 0); fcntl.lockf(f, fcntl.LOCK_EX)"), "ok")
        # The upload is long, and the neighbour's call makes the mount ask about its lock meanwhile.
        self.cluster.run("fault", "pause", "s0", "s1", "s2")
        holder.begin("f.write(os.urandom(16 << 20)); fcntl.lockf(f, fcntl.LOCK_UN)")
        self.assertTrue(holder.is_waiting())
        mount.process.send_signal(signal.SIGSTOP)
        self.cluster.run("fault", "resume", "s0", "s1", "s2")
        with open(self.b / "f", "r+") as successor:
            fcntl.lockf(successor, fcntl.LOCK_EX)
            successor.write("new")
        neighbour.begin("os.listdir()")
        mount.process.send_signal(signal.SIGCONT)
        self.assertEqual(holder.answer(), "EIO")
        self.assertEqual((self.b / "f").read_bytes()[:9], b"new")

    def test_a_close_that_succeeds_stands_although_its_lock_was_lost_before_the_reply(self):
        names = [f"d{number}/f" for number in range(8)]
        for name in names:
            (self.b / name).parent.mkdir()
            (self.b / name).write_text("old")
        (self.b / "lock").write_text("x")
        _, directory = self.new_mount("w0")
        holder = Holder(self, directory)
        for line in ("lock = open('lock', 'r+'); fcntl.flock(lock, fcntl.LOCK_EX)",
                     f"files = [os.open(name, os.O_WRONLY | os.O_TRUNC) for name in {names}]",
                     "for file in files: os.write(file, b'new')",
                     "import concurrent.futures as futures; pool = futures.ThreadPoolExecutor(8)"):
            self.assertEqual(holder(line), "ok")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.cluster.run("fault", "partition", "s0,s1,s2,w1", "--one-way")
        self.assertEqual(holder("closes = [pool.submit(os.close, file) for file in files]"), "ok")
        with open(self.b / "lock", "r+") as successor:
            fcntl.flock(successor, fcntl.LOCK_EX)
        self.cluster.run("fault", "heal")
        for number, name in enumerate(names):
            outcome = holder(f"closes[{number}].result()"), (self.b / name).read_text()
            self.assertIn(outcome, [("ok", "new"), ("EIO", "old"),
                                    ("ETIMEDOUT", "new"), ("ETIMEDOUT", "old")])

    def test_the_last_close_of_an_empty_lock_file_says_that_its_name_was_lost(self):
        mount, directory = self.new_mount("w0")
        holder = Holder(self, directory)
        self.assertEqual(holder("f = os.open('lock', os.O_WRONLY | os.O_CREAT | os.O_EXCL)"), "ok")
        self.assertEqual(holder("os.close(os.dup(f))"), "ok")
        mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(mount.process.send_signal, signal.SIGCONT)
        with open(self.b / "lock", "x") as successor:
            successor.write("the successor's")
        mount.process.send_signal(signal.SIGCONT)
        self.assertIn(holder("os.close(f)"), ("EEXIST", "ESTALE"))
        self.assertEqual((self.b / "lock").read_text(), "the successor's")

    def test_a_file_whose_close_has_returned_is_named_however_long_the_servers_are_away(self):
        mount, directory = self.new_mount("w0", "--timeout", "1s")
        with open(directory / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            file = os.open(directory / "f", os.O_WRONLY | os.O_CREAT)
            os.write(file, b"kept")
            # Linux releases the file only when this has ended, and it adds nothing to save.
            keeper = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file])
            os.close(file)
            self.cluster.run("fault", "pause", "s0", "s1", "s2")
            keeper.communicate()
            time.sleep(3)
            self.cluster.run("fault", "resume", "s0", "s1", "s2")
        self.assertEqual((self.b / "f").read_text(), "kept")

    def connect_in_wal_mode(self, address="wal.db"):
        if not (self.a / "wal.db").exists():
            shell("sqlite3 wal.db 'pragma journal_mode=wal; create table t(x)'", self.a)
        holder = Holder(self, self.a)
        connect = f"d = sqlite3.connect('file:{address}', uri=True, isolation_level=None)"
        self.assertEqual(holder(connect), "ok")
        return holder

    def test_killing_one_process_of_a_wal_database_loses_no_commit_of_another(self):
        survivor, victim = self.connect_in_wal_mode(), self.connect_in_wal_mode()
        self.assertEqual(survivor("d.execute('pragma synchronous=normal')"), "ok")
        self.assertEqual(survivor("d.execute('insert into t values (1)')"), "ok")
        self.assertEqual(victim("d.execute('begin')"), "ok")
        self.assertEqual(victim("d.execute('insert into t values (zeroblob(5e6))')"), "ok")
        victim.process.terminate()
        victim.process.wait()
        self.assertEqual(survivor("d.execute('insert into t values (2)')"), "ok")
        shell("sqlite3 wal.db 'insert into t values (3)'", self.a)
        self.assertEqual(survivor("d.execute('insert into t values (4)'); d.close()"), "ok")
        found = shell("sqlite3 wal.db 'select x from t; pragma integrity_check'", self.b)
        self.assertEqual(found, "1\n2\n3\n4\nok\n")

    def test_killing_an_idle_connection_fails_no_commit_of_another(self):
        survivor, victim = Holder(self, self.a), Holder(self, self.a)
        shell("sqlite3 rows.db 'create table t(x)'", self.a)
        for each in (survivor, victim):
            self.assertEqual(each("d = sqlite3.connect('rows.db', isolation_level=None)"), "ok")
            self.assertEqual(each("d.execute('pragma synchronous=off')"), "ok")
            self.assertEqual(each("d.execute('insert into t values (1)')"), "ok")
        # The row is too large for SQLite's cache, so a part of it is written before the commit.
        self.assertEqual(survivor("d.execute('begin')"), "ok")
        self.assertEqual(survivor("d.execute('insert into t values (zeroblob(5e6))')"), "ok")
        victim.process.kill()
        victim.process.wait()
        self.assertEqual(survivor("d.execute('commit')"), "ok")
        found = shell("sqlite3 rows.db 'select count(x) from t; pragma integrity_check'", self.b)
        self.assertEqual(found, "3\nok\n")

    def test_the_edit_of_a_process_that_dies_beside_the_holder_is_kept_with_the_holders(self):
        survivor, victim = Holder(self, self.a), Holder(self, self.a)
        (self.a / "f").write_text("old")
        self.assertEqual(survivor("f = os.open('f', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(victim("f = os.open('f', os.O_RDWR); os.write(f, b'ha')"), "ok")
        self.assertEqual(survivor("os.pwrite(f, b'x', 3)"), "ok")
        victim.process.kill()
        victim.process.wait()
        self.assertEqual(survivor("fcntl.lockf(f, fcntl.LOCK_UN)"), "ok")
        self.assertEqual((self.b / "f").read_text(), "hadx")

    def test_a_holders_death_publishes_a_private_file_only_if_it_may_be_a_journal(self):
        takes = {"flock": "fcntl.flock(lock, fcntl.LOCK_EX)", "fcntl": "fcntl.lockf(lock, fcntl.LOCK_EX)"}
        opens = ("lock = open('table', 'r+b', 0)",
                 "log = open('journal', 'w+b', 0); frame = open('frame', 'wb', 0)")
        # Linux closes and releases a dead process's files in the order of their numbers, or against it.
        for (kind, take), order in itertools.product(takes.items(), (opens, opens[::-1])):
            with self.subTest(kind, order=order):
                shell("rm -f journal; printf old | tee table > frame", self.b)
                holder = Holder(self, self.a)
                for line in (*order, take, "log.write(b'undo'); lock.write(b'ne'); frame.write(b'half')"):
                    self.assertEqual(holder(line), "ok")
                holder.end()
                next_taker = Holder(self, self.b)
                self.assertEqual(next_taker(f"lock = open('table', 'r+'); {take}"), "ok")
                self.assertEqual(shell("cat table journal frame", self.b), "nedundoold")
                next_taker.end()

    def test_a_killed_holder_of_a_shared_lock_publishes_no_private_file(self):
        shell("printf old | tee table > frame", self.b)
        holder = Holder(self, self.a)
        self.assertEqual(holder("fcntl.lockf(lock := open('table', 'r+'), fcntl.LOCK_SH); "
                                "frame = open('frame', 'w+b', 0); frame.write(b'half')"), "ok")
        holder.end()
        eventually(lambda: "unfinished" in self.cluster.text("history", f"{self.name}/frame"))
        self.assertEqual((self.b / "frame").read_text(), "old")

    def test_a_killed_transaction_that_was_never_synced_is_rolled_back_on_another_machine(self):
        shell("sqlite3 rows.db 'create table t(x); insert into t values (zeroblob(5e6))'", self.a)
        victim = Holder(self, self.a)
        self.assertEqual(victim("d = sqlite3.connect('rows.db', isolation_level=None)"), "ok")
        # The row is too large for SQLite's cache, so the database is changed before the commit.
        for statement in ("pragma synchronous=off", "begin", "update t set x = randomblob(5e6)"):
            self.assertEqual(victim(f"d.execute('{statement}')"), "ok")
        victim.end()
        found = shell("sqlite3 rows.db 'select x = zeroblob(5e6) from t; pragma integrity_check'", self.b)
        self.assertEqual(found, "1\nok\n")

    def test_an_unlock_publishes_a_strangers_edit_and_stores_but_not_its_private_file(self):
        shell("printf old | tee edited mapped > frame", self.b)
        stranger = Holder(self, self.a)
        self.assertEqual(stranger("f = open('edited', 'r+b', 0); f.write(b'N'); "
                                  "view = mmap.mmap(os.open('mapped', os.O_RDWR), 3); view[:1] = b'M'; "
                                  "frame = open('frame', 'w+b', 0); frame.write(b'half')"), "ok")
        for mode, seen in ("-s", "oldoldold"), ("-x", "NldMldold"):
            shell(f"exec 9> lock; flock {mode} 9; flock -u 9", self.a)
            self.assertEqual(shell("cat edited mapped frame", self.b), seen)

    def count_under_another_files_lock(self, holders):
        for _ in range(2):
            for holder in holders:
                self.assertEqual(holder("lock = open('lock', 'a'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
                self.assertEqual(holder("os.write(f, b'%d' % os.lseek(f, 0, os.SEEK_END))"), "ok")
                self.assertEqual(holder("fcntl.flock(lock, fcntl.LOCK_UN); lock.close()"), "ok")
        return (self.a / "f").read_text()

    def test_a_lock_refreshes_a_file_that_two_machines_have_made_at_once(self):
        holders = Holder(self, self.a), Holder(self, self.b)
        for holder in holders:
            self.assertEqual(holder("f = os.open('f', os.O_RDWR | os.O_CREAT)"), "ok")
        self.assertEqual(self.count_under_another_files_lock(holders), "0123")

    def test_so_it_does_if_the_other_closes_its_empty_one_under_that_lock(self):
        here, there = Holder(self, self.a), Holder(self, self.b)
        for holder in (here, there):
            self.assertEqual(holder("f = os.open('f', os.O_RDWR | os.O_CREAT)"), "ok")
        self.assertEqual(here("lock = open('lock', 'a'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(there("os.close(f)"), "ok")
        self.assertEqual(here("os.write(f, b'kept'); fcntl.flock(lock, fcntl.LOCK_UN)"), "ok")
        self.assertEqual((self.b / "f").read_text(), "kept")

    def test_a_lock_refreshes_a_file_that_is_open_for_appending(self):
        for flags in ("os.O_WRONLY", "os.O_RDWR", "os.O_RDWR | os.O_CREAT"):
            shell("rm -f f" if "O_CREAT" in flags else ": > f", self.a)
            holders = Holder(self, self.a), Holder(self, self.b)
            for holder in holders:
                self.assertEqual(holder(f"f = os.open('f', os.O_APPEND | {flags})"), "ok")
            self.assertEqual(self.count_under_another_files_lock(holders), "0123", flags)
            for holder in holders:
                self.assertEqual(holder("os.close(f)"), "ok")

    def test_a_lock_refreshes_a_new_log_whose_lines_have_been_merged(self):
        holders = Holder(self, self.a), Holder(self, self.b)
        for holder in holders:
            self.assertEqual(holder("f = os.open('f', os.O_RDWR | os.O_APPEND | os.O_CREAT)"), "ok")
        for holder in holders:
            self.assertEqual(holder("os.write(f, b'.'); os.fsync(f)"), "ok")
        self.assertEqual(self.count_under_another_files_lock(holders), "..2345")

    def test_a_read_only_connection_sees_a_checkpoint(self):
        count = "d.execute('select count(x) from t').fetchall()"
        for reads_first, synchronous in ((True, "off"), (False, "normal")):
            shell("rm -f wal.db*", self.a)
            reader = self.connect_in_wal_mode("wal.db?mode=ro")
            if reads_first:
                self.assertEqual(reader(count), "ok")
            writer = self.connect_in_wal_mode()
            self.assertEqual(writer(f"d.execute('pragma synchronous={synchronous}')"), "ok")
            for rows in (1, 2, 3):
                self.assertEqual(writer("d.execute('insert into t values (zeroblob(9000))')"), "ok")
                self.assertEqual(writer("d.execute('pragma wal_checkpoint').fetchall()"), "ok")
                self.assertEqual(reader(f"assert {count} == [({rows},)]"), "ok")

    def test_an_unlock_fails_if_a_file_that_its_holder_wrote_will_not_be_saved(self):
        survivor, victim = Holder(self, self.a), Holder(self, self.a)
        for each in (survivor, victim):
            self.assertEqual(each("f = os.open('f', os.O_WRONLY | os.O_CREAT); os.write(f, b'x')"), "ok")
        victim.process.kill()
        victim.process.wait()
        self.assertEqual(survivor("lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(survivor("os.write(f, b'y'); fcntl.flock(lock, fcntl.LOCK_UN)"), "EIO")

    def test_wal_mode_works_on_one_machine_at_a_time(self):
        here, there = Holder(self, self.a), Holder(self, self.b)
        connect = "d = sqlite3.connect('wal.db', timeout=0.2, isolation_level=None)"
        self.assertEqual(here(f"{connect}; d.execute('pragma journal_mode=wal')"), "ok")
        self.assertEqual(here("d.execute('create table t(x)')"), "ok")
        self.assertEqual(there(connect), "ok")
        refusal = there("d.execute('insert into t values (0)')")
        self.assertIn(refusal, ("database is locked", "locking protocol"))
        self.assertEqual(here("d.execute('insert into t values (1)'); d.close()"), "ok")
        self.assertEqual(there("d.execute('insert into t values (2)'); d.close()"), "ok")
        found = shell("sqlite3 wal.db 'select x from t; pragma integrity_check'", self.a)
        self.assertEqual(found, "1\n2\nok\n")


class InJobs(MountTest):
    shape = {"servers": 5, "processors": 8, "workstations": 2}

    def test_gcov_counts_every_run(self):
        shell("echo 'int main() { return 0; }' > p.c; gcc --coverage -c p.c; gcc --coverage p.o -o p", self.a)
        here = f"GCOV_PREFIX=. GCOV_PREFIX_STRIP={len(self.a.parts) - 1}"
        self.job(f"for i in $(seq 25); do {here} ./p; done", "--frames", "1-8")
        self.assertRegex(shell("gcov -t p.c", self.b), r"\b200: +1:int main")

    def test_sixteen_jobs_insert_into_one_database_while_nodes_fail(self):
        (self.a / "insert.py").write_text(INSERTER)
        jobs = self.cluster.start("run", "--cwd", self.name, "--frames", "1-16", "--retries", "5", "--",
                                  "/usr/bin/python3", "insert.py", "40", stdout=subprocess.PIPE,
                                  stderr=subprocess.DEVNULL)
        self.addCleanup(jobs.kill)
        eventually(lambda: (self.a / "rows.db").exists())
        for victim, harm, cure in [("p0", "pause", "fault resume"), ("s0", "kill", "node start"),
                                   ("p1", "kill", "node start"), ("p2", "pause", "fault resume")]:
            self.cluster.run("fault", harm, victim)
            time.sleep(2.5)
            self.cluster.run(*cure.split(), victim)
        acknowledged = {word for word in jobs.communicate(timeout=400)[0].decode().split() if len(word) == 32}
        self.assertEqual(jobs.returncode, 0)
        database = sqlite3.connect(self.b / "rows.db")
        self.addCleanup(database.close)
        self.assertEqual(database.execute("pragma integrity_check").fetchall(), [("ok",)])
        self.assertLessEqual(acknowledged, {name for name, in database.execute("select name from rows")})
        self.assertGreaterEqual(len(acknowledged), 16 * 40)

    def test_a_shared_lock_follows_an_exclusive_one_that_a_close_has_ended(self):
        # Linux often gives the second open the first one's lock owner, while that is still being released.
        (self.a / "db").touch()
        (self.a / "turns.py").write_text("""if True:
            import fcntl
            for turn in range(20):
                with open("db", "r+") as file:
                    fcntl.flock(file, fcntl.LOCK_EX)
                    file.write(f"{turn:8}")
                with open("db") as file:
                    fcntl.flock(file, fcntl.LOCK_SH)
                    assert int(file.read()) == turn""")
        self.job("python3 turns.py")

"""Lock files as programs use them: made, removed and lost, beside the files that they guard."""

import fcntl
import os
import signal

from cluster import eventually
from mounts import MountTest, shell
from test_mount_locks import Holder


def is_free(file) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


class LockFiles(MountTest):
    def test_appenders_that_create_a_lock_file_at_once_lock_the_same_one(self):
        for name in map(str, range(5)):
            with open(self.a / name, "a") as here, open(self.b / name, "a") as there:
                os.fsync(here.fileno())
                os.fsync(there.fileno())
                self.assertEqual([is_free(here), is_free(there)], [True, False])

    def test_a_taker_can_tell_that_its_lock_file_was_removed(self):
        (self.b / "lock").touch()
        with open(self.a / "lock", "w+") as late:
            (self.b / "lock").unlink()
            with open(self.b / "lock", "w") as newcomer:
                self.assertTrue(is_free(newcomer) and is_free(late))
                self.assertEqual(os.fstat(late.fileno()).st_nlink, 0)
                self.assertEqual((self.a / "lock").stat().st_ino, os.fstat(newcomer.fileno()).st_ino)
                newcomer.write("the newcomer's")
        self.assertEqual((self.a / "lock").read_text(), "the newcomer's")

    def test_a_lock_file_that_was_replaced_is_taken_for_removed(self):
        for name in ("lock", "other"):
            (self.b / name).touch()
        with open(self.a / "lock") as file:
            (self.b / "other").rename(self.b / "lock")
            self.assertTrue(is_free(file))
            self.assertEqual(os.fstat(file.fileno()).st_nlink, 0)

    def test_so_is_one_whose_successor_was_removed_here(self):
        (self.b / "lock").touch()
        with open(self.a / "lock") as file:
            self.assertEqual(os.fstat(file.fileno()).st_nlink, 1)
            (self.b / "lock").unlink()
            (self.a / "lock").touch()
            (self.a / "lock").unlink()
            self.assertTrue(is_free(file))
            self.assertEqual(os.fstat(file.fileno()).st_nlink, 0)

    def test_writes_to_a_file_that_lost_its_name_elsewhere_are_kept(self):
        for moves in ("ln f g; rm f", "echo two >>f; mv f g; touch f", "cp f g; rm f"):
            (self.a / "f").write_text("one\n")
            with open(self.a / "f", "a") as file:
                shell(moves, self.b)
                self.assertTrue(is_free(file))
                file.write("last\n")
            self.assertIn("last", shell("cat *; rm *", self.b))

    def test_every_taker_on_a_machine_sees_the_guarded_file_afresh(self):
        (self.a / "lock").touch()
        (self.a / "count").write_text("0")
        there, looker, adder = workers = [Holder(self, folder) for folder in (self.b, self.a, self.a)]
        for worker in workers:
            self.assertEqual(worker("lock = open('lock')"), "ok")
        for worker in (there, adder):
            self.assertEqual(worker("count = os.open('count', os.O_RDWR)"), "ok")
        add = "os.pwrite(count, b'%d' % (int(os.pread(count, 9, 0)) + 1), 0)"
        for worker, step in [(there, add), (looker, "pass"), (adder, add)] * 3:
            line = f"fcntl.flock(lock, fcntl.LOCK_EX); {step}; fcntl.flock(lock, fcntl.LOCK_UN)"
            self.assertEqual(worker(line), "ok")
        self.assertEqual(self.cluster.text("cat", f"{self.name}/count"), "6")

    def test_a_lock_refreshes_the_takers_other_descriptor_for_the_file(self):
        (self.a / "f").write_text("old")
        with open(self.a / "f", "rb", 0) as reader, open(self.a / "f", "r+b", 0) as writer:
            self.assertEqual(reader.read(), b"old")
            with open(self.b / "f", "r+") as there:
                fcntl.flock(there, fcntl.LOCK_EX)
                there.write("new")
            fcntl.flock(writer, fcntl.LOCK_EX)
            self.assertEqual(os.pread(reader.fileno(), 9, 0), b"new")

    def test_closing_a_lock_file_publishes_no_file_that_is_opened_afterwards(self):
        for name in map(str, range(6)):
            (self.a / name).write_text("good")
            writer = Holder(self, self.a)
            self.assertEqual(writer("lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX); "
                                    "lock.write('pid'); lock.close(); "
                                    f"frame = open('{name}', 'wb', 0); frame.write(b'half')"), "ok")
            with open(self.b / "lock") as next_taker:
                fcntl.flock(next_taker, fcntl.LOCK_EX)
            self.assertEqual((self.b / name).read_text(), "good")
            writer.end()

    def test_a_shells_unlock_publishes_what_the_shell_wrote(self):
        (self.a / "state").write_text("old")
        script = 'exec 9>lock 8<>state; flock 9; printf new >&8; flock -u 9; cat "$1/state"'
        self.assertEqual(shell(script, self.a, self.b), "new")

    def test_an_unlock_fails_for_its_holders_refused_log_but_not_for_a_strangers(self):
        holder = Holder(self, self.a)
        for writer, outcome in (Holder(self, self.a), "ok"), (holder, "ESTALE"):
            shell("mkdir logs; echo one > logs/log", self.b)
            self.assertEqual(holder("lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
            self.assertEqual(writer("log = open('logs/log', 'ab', 0)"), "ok")
            shell("rm -r logs", self.b)
            self.assertEqual(writer("log.write(b'two')"), "ok")
            self.assertEqual(holder("fcntl.flock(lock, fcntl.LOCK_UN)"), outcome)

    def test_nor_for_that_of_a_program_which_it_has_started(self):
        shell("""mkdir logs; echo one > logs/log; exec 9> lock; flock 9
                 coproc { exec 9>&- 3>> logs/log; rm -r "$1/logs"; echo two >&3; echo; read; }
                 read <&${COPROC[0]}; flock -u 9""", self.a, self.b)

    def test_an_idle_exclusive_creator_and_a_plain_one_lock_the_same_file(self):
        for mode in "aw":
            with open(self.a / mode, "x") as creator, open(self.b / mode, mode) as opener:
                fcntl.flock(opener, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self.assertFalse(is_free(creator))
                opener.write("kept")
                opener.close()
                fcntl.flock(creator, fcntl.LOCK_EX)
            self.assertEqual((self.a / mode).read_text(), "kept")

    def test_a_holders_changes_keep_their_order_through_an_old_and_a_new_descriptor(self):
        shell("""exec >> log; echo one; sync log; flock "$1/log" sh -c 'echo two >> "$0/log"' "$1"
                 (flock 9; : > log; echo three; sync /dev/stdout; flock -u 9) 9>> log""", self.a, self.b)
        self.assertEqual((self.b / "log").read_text(), "three\n")

    def test_an_unlock_fails_if_what_was_written_under_the_lock_was_dropped(self):
        (self.a / "f").write_text("old")
        writer, idle = Holder(self, self.a), Holder(self, self.a)
        for process in (writer, idle):
            self.assertEqual(process("f = open('f', 'r+b', 0)"), "ok")
        self.assertEqual(writer("fcntl.lockf(f, fcntl.LOCK_EX); f.write(b'new')"), "ok")
        idle.end()
        unlocked = writer("fcntl.lockf(f, fcntl.LOCK_UN)")
        self.assertIn((unlocked, (self.b / "f").read_text()), [("EIO", "old"), ("ok", "new")])

    def test_several_processes_on_each_machine_write_their_own_ranges(self):
        (self.a / "f").write_bytes(bytes(6))
        writers = [Holder(self, folder) for folder in (self.a, self.b) * 3]
        for writer in writers:
            self.assertEqual(writer("f = os.open('f', os.O_RDWR)"), "ok")
        for at, writer in enumerate(writers):
            writer.begin(f"for _ in range(100): fcntl.lockf(f, fcntl.LOCK_EX, 1, {at}); "
                         f"os.pwrite(f, bytes([os.pread(f, 1, {at})[0] + 1]), {at}); "
                         f"fcntl.lockf(f, fcntl.LOCK_UN, 1, {at})")
        self.assertEqual([writer.answer() for writer in writers], ["ok"] * 6)
        self.assertEqual(self.cluster.run("cat", f"{self.name}/f").stdout, bytes([100] * 6))

    def test_whoever_is_refused_its_name_finds_the_file(self):
        self.assertEqual(Holder(self, self.a)("f = open('swap', 'xb', 0); f.write(b'mine')"), "ok")
        self.assertRaises(FileExistsError, open, self.b / "swap", "x")
        self.assertTrue((self.b / "swap").exists())


class LostLocks(MountTest):
    def hold_lock(self, *options):
        (self.a / "lock").touch()
        mount, directory = self.new_mount("w0", *options)
        # Unmounting would report the changes that these tests make fail.
        self.addCleanup(mount.process.kill)
        holder, bystander = Holder(self, directory), Holder(self, directory)
        self.assertEqual(holder("lock = open('lock'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(bystander("pass"), "ok")
        return holder, bystander

    def take_lock_elsewhere(self):
        fcntl.flock(self.enterContext(open(self.b / "lock")), fcntl.LOCK_EX)

    def test_a_removed_user_keeps_no_lock(self):
        (self.a / "lock").touch()
        ann = f"WICK_LOGIN={self.cluster.text('user', 'add', 'ann')}"
        self.cluster.run("ln", self.name, f"/users/ann{self.name}")
        mount, directory = self.new_mount("w0", wrapper=["env", ann])
        self.addCleanup(mount.process.kill)
        holder = Holder(self, directory)
        self.assertEqual(holder("lock = open('lock'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
        with open(self.b / "lock") as file:
            self.assertFalse(is_free(file))
            self.cluster.run("user", "remove", "ann")
            self.assertTrue(is_free(file))

    def test_a_bystanders_change_is_made_although_the_lock_was_lost(self):
        holder, bystander = self.hold_lock()
        self.assertEqual(bystander("log = open('log', 'ab', 0); os.fsync(log.fileno())"), "ok")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        bystander.begin("log.write(b'line'); os.fsync(log.fileno())")
        self.take_lock_elsewhere()
        self.cluster.run("fault", "heal")
        self.assertEqual(bystander.answer(), "ok")
        self.assertEqual((self.b / "log").read_text(), "line")
        self.assertEqual(holder("os.mkdir('late')"), "EIO")

    def test_only_the_wanted_lock_is_lost_and_the_mount_carries_on(self) -> None:
        # There are more of these than name groups, and most likely one shares the wanted lock's group.
        names = [str(number) for number in range(40)]
        for name in ("lock", *names):
            (self.a / name).touch()
        mount, directory = self.new_mount("w0")
        holder, neighbour = Holder(self, directory), Holder(self, directory)
        # This comes first, since the holders cannot end while a mount that has hung has their calls.
        self.addCleanup(mount.process.kill)
        self.assertEqual(holder("f = open('lock', 'r+b', 0); fcntl.lockf(f, fcntl.LOCK_EX)"), "ok")
        self.assertEqual(neighbour(f"files = [open(name) for name in {names}]"), "ok")
        self.assertEqual(neighbour("for file in files: fcntl.flock(file, fcntl.LOCK_EX)"), "ok")
        # The upload is long, so the mount hears of the loss before it sends the holder's change.
        self.cluster.run("fault", "pause", "s0", "s1", "s2")
        holder.begin("f.write(os.urandom(16 << 20)); os.fsync(f.fileno())")
        self.assertTrue(holder.is_waiting())
        mount.process.send_signal(signal.SIGSTOP)
        self.cluster.run("fault", "resume", "s0", "s1", "s2")
        fcntl.lockf(self.enterContext(open(self.b / "lock", "r+")), fcntl.LOCK_EX)
        neighbour.begin("os.listdir()")
        mount.process.send_signal(signal.SIGCONT)
        eventually(lambda: not holder.is_waiting(), what="the holder's fsync to end")
        self.assertEqual([holder.answer(), neighbour.answer()], ["EIO", "ok"])
        self.assertEqual(neighbour("os.mkdir('d')"), "ok")
        self.assertEqual([name for name in names if is_free(self.enterContext(open(self.b / name)))], [])

    def check_that_a_failed_unlock_spares_a_bystanders_log(self, is_wanted: bool, *options: str) -> None:
        holder, bystander = self.hold_lock(*options)
        self.assertEqual(bystander("log = open('log', 'ab', 0); os.fsync(log.fileno())"), "ok")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(bystander("log.write(b'one ')"), "ok")
        holder.begin("fcntl.flock(lock, fcntl.LOCK_UN)")
        if is_wanted:
            self.take_lock_elsewhere()
            self.cluster.run("fault", "heal")
        self.assertEqual(holder.answer(), "EIO" if is_wanted else "ETIMEDOUT")
        self.cluster.run("fault", "heal")
        eventually(lambda: bystander("os.listdir()") == "ok")
        self.assertEqual(bystander("log.write(b'two'); log.close()"), "ok")
        self.assertEqual((self.b / "log").read_text(), "one two")

    def test_an_unlock_that_times_out_spares_a_bystanders_log(self) -> None:
        self.check_that_a_failed_unlock_spares_a_bystanders_log(False, "--timeout", "3s")

    def test_so_does_one_whose_lock_is_lost_meanwhile(self) -> None:
        self.check_that_a_failed_unlock_spares_a_bystanders_log(True)

    def test_an_append_under_a_lost_lock_goes_only_into_the_history(self):
        (self.a / "ledger").touch()
        holder, _ = self.hold_lock("--timeout", "3s")
        self.assertEqual(holder("ledger = open('ledger', 'ab', 0)"), "ok")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(holder("ledger.write(b'seat 1'); ledger.close()"), "ETIMEDOUT")
        self.take_lock_elsewhere()
        self.cluster.run("fault", "heal")
        self.assertIn("unfinished", eventually(lambda: self.cluster.text("history", f"{self.name}/ledger")))
        self.assertEqual((self.b / "ledger").read_text(), "")

    def truncate_after_waiting_while_the_lock_is_lost(self):
        holder, _ = self.hold_lock()
        (self.b / "f").write_text("first")
        # A copy in a socket puts the release off, and the next open waits for that.
        for line in ("import socket; here, there = socket.socketpair(); f = open('f', 'wb', 0)",
                     "f.write(b'old'); socket.send_fds(here, [b'.'], [f.fileno()])",
                     "path = os.open('f', os.O_PATH); f.close()"):
            self.assertEqual(holder(line), "ok")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        holder.begin("there.close(); os.close(os.open(f'/proc/self/fd/{path}', os.O_WRONLY | os.O_TRUNC))")
        self.take_lock_elsewhere()
        (self.b / "f").write_text("new")
        self.cluster.run("fault", "heal")
        self.assertEqual((holder.answer(), (self.b / "f").read_text()), ("EIO", "new"))

    def test_a_truncation_that_waited_while_the_lock_was_lost_is_refused(self):
        # The wait ends either just before or just after the mount hears of the loss.
        for _ in range(5):
            self.truncate_after_waiting_while_the_lock_is_lost()
            self.doCleanups()

    def test_a_lock_that_nobody_wants_survives_a_change_whose_outcome_is_unknown(self):
        holder, bystander = self.hold_lock("--timeout", "3s")
        self.assertEqual(bystander("os.mkdir('one')"), "ok")
        # The mount's calls arrive, but no answer comes back.
        self.cluster.run("fault", "partition", "s0,s1,s2", "--one-way")
        self.addCleanup(self.cluster.run, "fault", "heal")
        renamed = bystander("os.rename('one', 'two')")
        self.cluster.run("fault", "heal")
        self.assertIn(renamed, ["ETIMEDOUT", "EIO"] if (self.b / "one").exists() else ["ETIMEDOUT"])
        eventually(lambda: bystander("os.listdir()") == "ok")
        self.assertEqual(holder("os.mkdir('result')"), "ok")
        with open(self.b / "lock") as rival:
            self.assertEqual(holder("lock.close()"), "ok")
            fcntl.flock(rival, fcntl.LOCK_EX)

    def test_so_does_one_whose_other_ranges_come_and_go_afterwards(self) -> None:
        holder, bystander = self.hold_lock("--timeout", "3s")
        self.assertEqual(bystander("os.mkdir('one')"), "ok")
        self.assertEqual(holder("f = open('lock', 'r+'); fcntl.lockf(f, fcntl.LOCK_SH, 1)"), "ok")
        self.assertEqual(bystander("d = os.open('one', os.O_RDONLY); os.utime(d)"), "ok")
        # A mount sends no change once it knows that the servers are silent, so one must be under way.
        bystander.begin("while True: os.utime(d)")
        self.assertTrue(bystander.is_waiting())
        self.cluster.run("fault", "partition", "s0,s1,s2", "--one-way")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(bystander.answer(), "ETIMEDOUT")
        self.cluster.run("fault", "heal")
        eventually(lambda: bystander("os.listdir()") == "ok")
        for _ in range(2):
            for how in ("LOCK_EX", "LOCK_UN"):
                self.assertEqual(holder(f"fcntl.lockf(f, fcntl.{how}, 1, 9)"), "ok")
        self.assertEqual(holder("os.mkdir('result')"), "ok")

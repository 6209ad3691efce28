"""Writers whose end no close shows, and drafts that have nowhere to go."""

import os
import shutil
import signal
import unittest
from pathlib import Path

from cluster import eventually, known_bug
from mounts import MountTest, shell
from test_mount_locks import Holder
from test_mount_writers import MAPPER

MS_SYNC = 4


class HiddenEnds(MountTest):
    def setUp(self):
        super().setUp()
        (self.b / "frame").write_text("old")

    def check_spoiled(self):
        self.assertEqual((self.b / "frame").read_text(), "old")
        eventually(lambda: "unfinished" in self.cluster.text("history", f"{self.name}/frame"))

    def check_replaced(self, text):
        self.assertEqual((self.b / "frame").read_text(), text)
        self.cluster.run("restore", f"{self.name}/frame")
        self.assertEqual((self.b / "frame").read_text(), "old")

    def pause(self, mount):
        mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(mount.process.send_signal, signal.SIGCONT)
        os.waitpid(mount.process.pid, os.WUNTRACED)

    def test_a_dying_writer_has_not_closed_its_file(self):
        slow, folder = self.new_mount("w0")
        writer = Holder(self, self.a)
        # Whichever end of its descriptors Linux begins with, the frame's close is not the first.
        self.assertEqual(writer(f"f = [open(name, 'wb', 0) for name in ('{folder}/1', 'frame', '{folder}/2')]"
                                "; print('half', file=open('frame', 'w'))"), "ok")
        self.pause(slow)
        writer.process.kill()
        eventually(lambda: "FDSize:\t0" in Path(f"/proc/{writer.process.pid}/status").read_text())
        (self.b / "frame").rename(self.b / "backup")
        self.assertEqual((self.b / "backup").read_text(), "old")

    def test_the_last_thread_of_a_killed_writer_was_ending_anyway(self):
        slow, folder = self.new_mount("w0")
        writer = Holder(self, self.a)
        # The thread has descriptors of its own, so it closes them as it ends. The paused mount holds it up.
        work = ("ctypes.CDLL(None).unshare(0x400), "
                "[os.write(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b'half') "
                f"for name in ('{folder}/1', 'frame', '{folder}/2')], step.wait(), step.wait()")
        self.assertEqual(writer("import ctypes, threading; step = threading.Barrier(2); "
                                f"threading.Thread(target=lambda: ({work})).start(); step.wait()"), "ok")
        threads = list(Path(f"/proc/{writer.process.pid}/task").iterdir())
        self.pause(slow)
        for ending, end in enumerate((lambda: writer("step.wait()"), writer.process.kill), 1):
            end()
            eventually(lambda: sum("FDSize:\t0" in (one / "status").read_text() for one in threads) == ending)
        slow.process.send_signal(signal.SIGCONT)
        writer.process.wait()
        self.check_spoiled()

    def test_a_threaded_writer_that_may_not_be_inspected_keeps_what_it_wrote(self):
        blind = ["setpriv", "--bounding-set", "-sys_ptrace"] if os.getuid() == 0 else []
        _, folder = self.new_mount("w0", wrapper=blind)
        program = """python3 -c '
import ctypes, os, threading, time
ctypes.CDLL(None).prctl(4, 0)
threading.Thread(target=time.sleep, args=[600]).start()
os.write(os.open("frame", os.O_WRONLY | os.O_TRUNC), b"new")
{}' || true"""
        for end in ("os.abort()", "ctypes.string_at(0)", "os._exit(1)"):
            shell(program.format(end), folder)
            self.check_replaced("new")

    def test_a_writer_is_killed_with_a_mapping_that_has_no_changed_pages(self):
        shell(MAPPER.format('mapped("frame"); die()') + " || true", self.a)
        self.check_replaced("\0" * 8192)

    @unittest.skipUnless(os.geteuid() == 0, "only root can make a pid namespace whose mounts this one sees")
    def test_a_writer_outside_the_mounts_pid_namespace_is_killed(self):
        _, folder = self.new_mount("w0", wrapper=["unshare", "--pid", "--fork", "--kill-child"])
        shell("bash -c 'exec > frame; printf half; kill -9 $$' || true", folder)
        self.check_replaced("half")

    def test_nothing_overtakes_an_msync_and_an_unmapping_is_published_too(self):
        self.cluster.run("fault", "net", "--delay", "20ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        program = f"""for size in (1, 2, 3):
    open("{self.b}/frame").read()
    at = mapped("frame", 0); fill(at, size); libc.msync(at, 8192, {MS_SYNC})
    print(open("{self.b}/frame").read())
    libc.munmap(at, 8192)"""
        self.assertEqual(shell(MAPPER.format(program), self.a).split(), ["xld", "xxd", "xxx"])
        (self.b / "frame").write_text("old")
        shell(MAPPER.format('at = mapped("frame", 0); fill(at, 2); libc.munmap(at, 8192)'), self.a)
        eventually(lambda: (self.b / "frame").read_text() == "xxd")

    @known_bug("a lock's next holder is not told that mapped stores have died with a machine")
    def test_a_workstation_dies_with_stores_under_a_lock(self):
        mount, folder = self.new_mount("w0")
        lock = "f = os.open('frame', os.O_RDWR); fcntl.flock(f, fcntl.LOCK_EX)"
        self.assertEqual(Holder(self, folder)(f"{lock}; pages = mmap.mmap(f, 3); pages[:] = b'new'"), "ok")
        mount.process.kill()
        self.assertEqual(Holder(self, self.b)(lock), "EIO")

    def test_a_draft_is_kept_on_its_machine_if_the_logins_root_is_revoked(self):
        login = self.cluster.text("user", "add", "ann")
        mount, _ = self.new_mount("w0", wrapper=["env", f"WICK_LOGIN={login}"])
        name, work = os.urandom(8).hex(), os.urandom(1 << 20)
        with self.assertRaises(OSError), open(mount.path / name, "wb", 0) as draft:
            draft.write(work)
            self.cluster.run("cap", "revoke", "/users/ann")
        [copy] = eventually(lambda: list(Path("/var/tmp").glob(f"wick-unsaved-*/{name}")))
        self.addCleanup(shutil.rmtree, copy.parent)
        eventually(lambda: copy.read_bytes() == work)

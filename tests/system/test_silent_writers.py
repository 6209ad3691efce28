"""What others find after a writer, or its whole machine, has gone without a word."""

import signal
import subprocess

from cluster import eventually
from mounts import MountTest, shell
from test_mount_locks import Holder
from test_mount_writers import MAPPER


class SilentWriters(MountTest):
    def test_an_empty_file_that_its_opener_has_closed_is_saved_although_a_child_has_it(self):
        for last_close in (False, True):
            (self.b / "frame").write_text("old")
            mount, folder = self.new_mount("w0")
            with open(folder / "frame", "w") as frame:
                child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=frame)
            self.addCleanup(child.wait)
            self.addCleanup(child.stdin.close)
            self.addCleanup(mount.process.send_signal, signal.SIGCONT)
            if last_close:
                self.cluster.run("fault", "net", "--delay", "50ms")
                self.addCleanup(self.cluster.run, "fault", "heal")
                child.communicate()
            mount.process.send_signal(signal.SIGSTOP)
            self.assertEqual((self.b / "frame").read_text(), "")

    def test_a_closed_file_is_kept_if_its_folder_is_revoked_while_a_child_has_it(self):
        (self.b / "frame").write_text("old")
        mount, folder = self.new_mount("w0")
        with open(folder / "frame", "wb", 0) as frame:
            self.enterContext(subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=frame,
                                               stderr=subprocess.DEVNULL))
            frame.write(b"new")
        self.cluster.run("cap", "revoke", self.name)
        mount.process.kill()
        mount.process.wait()
        self.assertEqual(self.cluster.text("cat", f"{self.name}/frame"), "new")

    def test_a_writer_with_only_a_mapping_leaves_its_stores_however_it_ends(self):
        thread = "threading.Thread(target=time.sleep, args=[600]).start(); "
        for ending in ("die()", thread + "die()", thread + "ctypes.string_at(0)", "pass",
                       "libc.munmap(at, 8192); die()"):
            with self.subTest(ending):
                (self.a / "frame").write_text("old")
                shell(MAPPER.format(f'at = mapped("frame"); fill(at, 4096); {ending}') + " || true", self.a)
                eventually(lambda: (self.b / "frame").read_text() == "x" * 4096 + "\0" * 4096)

    def wait_for_dead_holder(self, meanwhile):
        """As LMDB opens a database, whose first user dies before anybody knows that it is memory."""
        (self.a / "memory").write_text("....")
        mount, folder = self.new_mount("w0")
        first, waiter = Holder(self, folder), Holder(self, self.b)
        attempt = "f = os.open('memory', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)"
        self.assertEqual([first(attempt), waiter(attempt)], ["ok", "EAGAIN"])
        self.assertEqual(first("memory = mmap.mmap(f, 4); memory[:] = b'last'"), "ok")
        mount.process.kill()
        mount.process.wait()
        meanwhile()
        return waiter("fcntl.lockf(f, fcntl.LOCK_SH, 1)")

    def test_whoever_came_second_to_memory_is_refused_although_its_holder_had_only_begun(self):
        self.assertEqual(self.wait_for_dead_holder(lambda: None), "EIO")

    def test_and_although_the_servers_have_restarted_since_the_revocation(self):
        def revoke_and_restart():
            self.assertEqual(Holder(self, self.a)("fcntl.lockf(open('memory'), fcntl.LOCK_SH)"), "ok")
            self.cluster.run("fault", "kill", "s0", "s1", "s2")
            for server in ("s0", "s1", "s2"):
                self.cluster.run("node", "start", server)

        self.assertEqual(self.wait_for_dead_holder(revoke_and_restart), "EIO")

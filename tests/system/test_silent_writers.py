"""What others find after a writer, or its whole machine, has gone without a word."""

import os
import platform
import signal
import subprocess
import unittest

from cluster import eventually
from mounts import MountTest, shell
from test_mount_locks import Holder
from test_mount_writers import MAPPER

# Earlier kernels copy a dying process's changed pages, and do not wait for them.
WAITS_FOR_PAGES = tuple(map(int, platform.release().split(".")[:2])) >= (6, 16)


class SilentWriters(MountTest):
    def frame(self):
        return self.cluster.json("stat", f"{self.name}/frame")

    def test_an_empty_file_whose_writer_has_not_begun_replaces_nothing(self):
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
            self.assertEqual((self.b / "frame").read_text(), "" if last_close else "old")

    def test_a_closed_file_is_kept_if_its_folder_is_revoked_before_the_servers_name_it(self):
        (self.b / "frame").write_text("old")
        mount, folder = self.new_mount("w0")
        writer = Holder(self, folder)
        self.assertEqual(writer("f = open('frame', 'wb', 0); f.write(b'new'); os.close(os.dup(f.fileno()))"),
                         "ok")
        self.cluster.run("cap", "revoke", self.name)
        mount.process.kill()
        mount.process.wait()
        self.assertEqual(self.cluster.text("cat", f"{self.name}/frame"), "old")
        past = self.cluster.json("history", f"{self.name}/frame")
        kept = [self.cluster.text("cat", each["capability"]) for each in past if each["unfinished"]]
        self.assertEqual(kept, ["new"])

    @unittest.skipUnless(WAITS_FOR_PAGES, "this kernel does not show the death")
    def test_a_killed_writer_with_only_a_mapping_leaves_the_old_version(self):
        thread = "threading.Thread(target=time.sleep, args=[600]).start(); "
        for ending in ("die()", thread + "die()", thread + "ctypes.string_at(0)"):
            with self.subTest(ending):
                (self.a / "frame").write_text("old")
                before = self.cluster.text("history", f"{self.name}/frame").count("unfinished")
                shell(MAPPER.format(f'fill(mapped("frame"), 4096); {ending}') + " || true", self.a)
                self.assertEqual((self.b / "frame").read_text(), "old")
                eventually(
                    lambda: self.cluster.text("history", f"{self.name}/frame").count("unfinished") > before)

    def test_one_that_ends_well_or_has_unmapped_the_file_does_not(self):
        for ending in ("pass", "libc.munmap(at, 8192); die()"):
            (self.a / "frame").write_text("old")
            shell(MAPPER.format(f'at = mapped("frame"); fill(at, 8192); {ending}') + " || true", self.a)
            self.assertEqual((self.b / "frame").read_text(), "x" * 8192, ending)
            if ending == "pass" and WAITS_FOR_PAGES:
                self.assertNotIn("end_unseen", self.frame())

    @unittest.skipUnless(os.geteuid() == 0, "only root can make a pid namespace whose mounts this one sees")
    def test_a_version_says_so_if_its_writers_end_could_not_be_seen(self):
        (self.a / "frame").write_text("old")
        self.assertNotIn("end_unseen", self.frame())
        _, folder = self.new_mount("w0", wrapper=["unshare", "--pid", "--fork", "--kill-child"])
        shell("bash -c 'exec > frame; printf half; kill -9 $$' || true", folder)
        self.assertTrue(self.frame()["end_unseen"])
        self.cluster.run("restore", f"{self.name}/frame")
        self.assertEqual((self.b / "frame").read_text(), "old")
        self.assertIn("end unseen", self.cluster.text("history", f"{self.name}/frame"))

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

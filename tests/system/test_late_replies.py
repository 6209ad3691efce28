"""No reply gives Linux a name after its change has been acknowledged, however late Linux applies it."""

import os
import signal
import time
from pathlib import Path

from cluster import eventually
from mounts import MountTest
from test_mount_freshness import warm
from test_mount_locks import Holder


class LateReplies(MountTest):
    def setUp(self):
        super().setUp()
        (self.a / "file").write_text("old")
        (self.a / "folder").mkdir()

    def begin_listing(self):
        """Lists the folder into pages of a stopped mount, so Linux has the reply but cannot apply it yet.
        Gives a function that lets it."""
        (self.a / "buffer").write_bytes(bytes(1 << 20))
        slow, folder = self.new_mount("w0")
        lister = Holder(self, self.b)
        self.assertEqual(lister(f"pages = mmap.mmap(os.open('{folder}/buffer', os.O_RDONLY), 0, "
                                "access=mmap.ACCESS_COPY)"), "ok")
        self.assertEqual(lister("import ctypes; folder = os.open('.', os.O_RDONLY)"), "ok")
        eventually(lambda: time.time() > os.stat(self.a / "folder").st_ctime + 0.5)
        warm((self.b / "absent").exists)
        slow.process.send_signal(signal.SIGSTOP)
        self.addCleanup(slow.process.send_signal, signal.SIGCONT)
        buffer = "ctypes.byref(ctypes.c_char.from_buffer(pages))"
        lister.begin(f"ctypes.CDLL(None).getdents64(folder, {buffer}, 4096)")
        eventually(lambda: "State:\tD" in Path(f"/proc/{lister.process.pid}/status").read_text())

        def finish():
            slow.process.send_signal(signal.SIGCONT)
            self.assertEqual(lister.answer(), "ok")
        return finish

    def look_after_a_pause(self, change, look):
        """The mount and the lister are both paused across the change, and the lister wakes first."""
        looker, finish, mount = Holder(self, self.b), self.begin_listing(), self.mounts[1].process
        self.assertEqual(looker("pass"), "ok")
        mount.send_signal(signal.SIGSTOP)
        try:
            change()
            finish()
            looker.begin(look)
            looker.is_waiting()
        finally:
            mount.send_signal(signal.SIGCONT)
        return looker.answer()

    def test_a_late_listing_brings_back_no_old_version(self):
        look = "print(os.stat('file').st_size, end=' ')"
        self.assertEqual(self.look_after_a_pause(lambda: (self.a / "file").write_text("newer"), look), "5 ok")

    def test_nor_the_bytes_of_a_file_that_a_rename_has_replaced(self):
        new = self.a / "folder/new"
        new.write_text("new")
        look = "print(open('file').read(), end=' ')"
        self.assertEqual(self.look_after_a_pause(lambda: new.rename(self.a / "file"), look), "new ok")

    def test_nor_a_name_that_has_been_removed(self):
        self.assertEqual(self.look_after_a_pause((self.a / "file").unlink, "os.stat('file')"), "ENOENT")

    def test_a_listing_that_stays_stuck_holds_no_change_back(self):
        finish = self.begin_listing()
        os.close(os.open(self.b / "folder", os.O_PATH))
        self.cluster.run("mv", f"{self.name}/folder", f"{self.name}/moved", "--timeout", "8s")
        finish()
        self.assertFalse((self.b / "folder").exists())

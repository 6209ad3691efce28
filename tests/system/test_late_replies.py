"""No reply gives Linux a name after its change has been acknowledged, however late Linux applies it."""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from cluster import eventually
from mounts import MountTest
from test_mount_freshness import warm
from test_mount_locks import Holder

# Longer than a lease and a timeout of Linux's together, and well within the longest hold.
PAST_THE_LEASE = 0.6


class LateReplies(MountTest):
    def setUp(self):
        super().setUp()
        (self.a / "file").write_text("old")
        (self.a / "folder").mkdir()
        self.pool = ThreadPoolExecutor()
        self.addCleanup(self.pool.shutdown)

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
        # A mount that loses its lease queues an invalidation behind the listing, and the test's own lookups
        # would wait behind that for good.
        rescue = threading.Timer(30, slow.process.send_signal, [signal.SIGCONT])
        rescue.start()
        self.addCleanup(rescue.cancel)
        buffer = "ctypes.byref(ctypes.c_char.from_buffer(pages))"
        lister.begin(f"ctypes.CDLL(None).getdents64(folder, {buffer}, 4096)")
        eventually(lambda: "State:\tD" in Path(f"/proc/{lister.process.pid}/status").read_text())

        def finish():
            slow.process.send_signal(signal.SIGCONT)
            self.assertEqual(lister.answer(), "ok")
        return finish

    def test_a_late_listing_brings_back_no_old_version(self):
        (self.a.parent / "new").write_text("new")
        finish = self.begin_listing()
        change = self.pool.submit(os.rename, self.a.parent / "new", self.a / "file")
        self.assertFalse(wait([change], PAST_THE_LEASE).done)
        finish()
        change.result()
        self.assertEqual((self.b / "file").read_text(), "new")

    def test_nor_if_the_lease_would_have_run_out_before_the_change(self):
        finish = self.begin_listing()
        time.sleep(PAST_THE_LEASE)
        change = self.pool.submit((self.a / "file").unlink)
        wait([change], PAST_THE_LEASE)
        finish()
        change.result()
        self.assertFalse((self.b / "file").exists())

    def test_a_lookup_does_not_wait_for_the_change_that_the_listing_holds_back(self):
        finish = self.begin_listing()
        change = self.pool.submit(os.rename, self.a / "folder", self.a / "moved")
        while_held = time.monotonic() + PAST_THE_LEASE
        while time.monotonic() < while_held:
            os.close(os.open(self.b / "folder", os.O_PATH))
        self.assertFalse(change.done())
        finish()
        change.result()
        self.assertFalse((self.b / "folder").exists())

    def test_a_listing_that_stays_stuck_does_not_hold_a_change_back_for_good(self):
        finish = self.begin_listing()
        self.cluster.run("mv", f"{self.name}/folder", f"{self.name}/moved", "--timeout", "8s")
        finish()
        eventually(lambda: not (self.b / "folder").exists())

    def test_a_program_that_only_computes_after_a_lookup_holds_nothing_back(self):
        eventually(lambda: time.time() > os.stat(self.a / "folder").st_ctime + 0.5)
        warm((self.b / "absent").exists)
        program = "import os; os.stat('folder'); print(flush=True)\nwhile True: pass"
        with subprocess.Popen([sys.executable, "-c", program], cwd=self.b, stdout=subprocess.PIPE) as busy:
            try:
                busy.stdout.readline()
                self.cluster.run("mv", f"{self.name}/folder", f"{self.name}/moved", "--timeout", "8s")
            finally:
                busy.kill()
        self.assertFalse((self.b / "folder").exists())

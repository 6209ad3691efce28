"""A job is shown no old name, even if Linux applies a reply after the servers have stopped waiting for it."""

import subprocess
import sys
import time

import slow_pages
from job_holder import HolderInAJob
from mounts import MountTest

# The listing crosses from one slow page to the next. So Linux enters the first names only once the first page
# has come, and then keeps the folder locked against any invalidation until the second has.
BEGIN_LISTING = """
import ctypes, time
pages = mmap.mmap(os.open("/opt/slow", os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
if not os.fork():
    buffer = ctypes.byref(ctypes.c_char.from_buffer(pages, 4000))
    ctypes.CDLL(None).getdents64(os.open(".", os.O_RDONLY), buffer, 4000)
    os._exit(0)
"""
LOOK = "pages[0]; time.sleep(0.02); print(os.fstat(os.open('file', os.O_PATH)).st_size, end=' ')"


class LateRepliesInJobs(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def test_a_job_is_shown_no_name_from_a_late_listing(self):
        for name, data in ("file", b"old"), ("later name", b""), ("../new", b"newer"):
            (self.a / name).write_bytes(data)
        slow = self.cluster.start(
            "node", "restart", "p0", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
            bufsize=0, wrapper=["unshare", "--map-root-user", "--mount", sys.executable, slow_pages.__file__])
        self.addCleanup(slow.communicate)
        self.addCleanup(slow.kill)
        self.assertEqual(slow.stdout.readline(), b"0\n")
        job = HolderInAJob(self)
        self.assertEqual(job(f"exec({BEGIN_LISTING!r})"), "ok")
        self.assertEqual(slow.stdout.readline(), b"read\n")

        self.cluster.run("mv", "/new", f"{self.name}/file", "--timeout", "30s")
        job.begin(LOOK)
        # The pauses only give the job the time to look.
        for _ in range(2):
            time.sleep(0.2)
            slow.stdin.write(b"\n")
        self.assertEqual(job.answer(), "5 ok")

"""A job looks like a host of its own, and its calls fail as they do on any other host."""

import json
import os
import subprocess
import unittest

from cluster import WICK
from mounts import MountTest

IDENTITY = """
import ctypes, json, os, socket
name = socket.gethostname()
with socket.create_server(("", 0)) as server:
    socket.create_connection((name, server.getsockname()[1])).close()
assert open("/etc/hostname").read() == name + "\\n" and socket.gethostbyname("localhost") == "127.0.0.1"
print(json.dumps([name, name.split(".")[0][:31], socket.getfqdn(), ctypes.CDLL(None).gethostid(),
                  open("/proc/sys/kernel/random/boot_id").read()]))
"""

# Prints each call's result, for paths and buffers that lie wholly or partly in memory that is not allowed.
BAD_ADDRESSES = """
import ctypes, mmap, os
c = ctypes.CDLL(None, use_errno=True)
c.fopen.restype = c.fopen64.restype = ctypes.c_ssize_t
PAGE, HERE = mmap.PAGESIZE, -100
pages = mmap.mmap(-1, 4 * PAGE)
start = ctypes.addressof(ctypes.c_char.from_buffer(pages))
pages[PAGE - 4:PAGE] = b"link"
pages[2 * PAGE:3 * PAGE] = b"link".rjust(PAGE - 1, b"\\0") + b"\\0"
c.mprotect(ctypes.c_void_p(start + PAGE), PAGE, 0)
c.mprotect(ctypes.c_void_p(start + 2 * PAGE), PAGE, mmap.PROT_READ)
c.mprotect(ctypes.c_void_p(start + 3 * PAGE), PAGE, 0)
def calls(path, out):
    for suffix in ("", "64"):
        yield from [(f"open{suffix}", path, 0), (f"openat{suffix}", HERE, path, 0),
                    (f"__open{suffix}_2", path, 0), (f"__openat{suffix}_2", HERE, path, 0),
                    (f"fopen{suffix}", path, b"r"), (f"stat{suffix}", path, out),
                    (f"lstat{suffix}", path, out), (f"fstatat{suffix}", HERE, path, out, 0)]
    yield from [("statx", HERE, path, 0, 0x7ff, out), ("access", path, 0), ("eaccess", path, 0),
                ("euidaccess", path, 0), ("faccessat", HERE, path, 0, 0), ("readlink", path, out, 99),
                ("readlinkat", HERE, path, out, 99), ("__readlink_chk", path, out, 99, 99),
                ("__readlinkat_chk", HERE, path, out, 99, 99)]
good = ctypes.create_string_buffer(999)
at = ctypes.c_void_p
paths = [None, at(PAGE), at(-1), at(start + PAGE), at(start + PAGE - 4), at(start + 3 * PAGE - 5),
         b"n/" * 3000]
outs = [None, at(PAGE), at(start + 2 * PAGE), at(start + PAGE - 2)]
os.listdir(".")
for path, out in [(path, good) for path in paths] + [(it, out) for it in (b"link", b"no") for out in outs]:
    for name, *arguments in calls(path, out):
        os.stat("link")
        ctypes.set_errno(0)
        failed = getattr(c, name)(*arguments) == (0 if name.startswith("fopen") else -1)
        print(name, failed and ctypes.get_errno())
"""


class OwnHost(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_no_two_jobs_of_a_processor_look_like_one_host(self):
        cluster = self.new_cluster().up(processors=1)
        cluster.configure(jobs_may_use_network=True)
        seen = [json.loads(cluster.text("run", *flags, "--", "python3", "-c", IDENTITY))
                for flags in ([], [], ["--network"], ["--network"])]
        for kind in zip(*seen):
            self.assertEqual(len(set(kind)), len(seen), kind)
        self.assertTrue(all(each[0].startswith("p0-") for each in seen))

    def test_a_job_cannot_change_its_names(self):
        self.job("for f in /etc/hosts /etc/hostname; do if echo >> $f; then exit 1; fi; done")

    @unittest.skipUnless(os.geteuid() == 0 and os.path.isdir("/etc/skel"), "needs root and /etc/skel")
    def test_it_keeps_them_when_a_mount_is_shown_in_etc(self):
        script = """mount --bind "$1" /etc/skel; cd /etc/skel; "$0" run -- sh -c 'pwd; cat /etc/hostname'"""
        said = subprocess.check_output(["unshare", "--mount", "sh", "-ec", script, WICK, self.mounts[0].path],
                                       env=self.cluster.env, stdin=subprocess.DEVNULL)
        self.assertRegex(said, b"^/etc/skel\np0-")

    def test_a_bad_address_gives_the_error_that_linux_gives(self):
        (self.a / "bad.py").write_text(BAD_ADDRESSES)
        (self.a / "link").symlink_to("bad.py")
        local = subprocess.run(["python3", "bad.py"], cwd=self.a, check=True, stdout=subprocess.PIPE).stdout
        self.assertIn(b"open 14\n", local)
        self.assertEqual(self.job("python3 bad.py").stdout.splitlines(), local.splitlines())


if __name__ == "__main__":
    unittest.main()

"""A Python connection, and what it gives, shared with other threads and with children of a fork."""

import os
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest

import wick

TWO_LOGINS = """
import os, sys, wick
os.environ["WICK_LOGIN"] = sys.argv[1]
ann = wick.connect()
os.environ["WICK_LOGIN"] = sys.argv[2]
if os.fork() == 0:
    ann.save("/notes", b"ann's")
    os._exit(0)
sys.exit(os.wait()[1])
"""

# The first process of the namespace forks the connection's maker, whose grandchild gets the maker's id.
REUSED_ID = """
import os, signal, sys, wick
gone, tell = os.pipe()
if maker := os.fork():
    os.waitpid(maker, 0)
    os.close(tell)
    sys.exit(os.wait()[1] != 0)
os.close(tell)
w, maker = wick.connect(), os.getpid()
if os.fork():
    os._exit(0)
os.read(gone, 1)
with open("/proc/sys/kernel/ns_last_pid", "w") as last:
    last.write(str(maker - 1))
if os.fork():
    os._exit(os.wait()[1] != 0)
assert os.getpid() == maker
signal.alarm(60)
w.mkdir("/by the grandchild")
os._exit(0)
"""


class Sharing(ClusterTest):
    def test_a_child_keeps_the_connections_login(self) -> None:
        logins = [self.cluster.scratch / name for name in ("ann", "bob")]
        for login in logins:
            self.cluster.run("user", "add", login.name, "--login", login)
        subprocess.run([sys.executable, "-c", TWO_LOGINS, *logins], env=self.cluster.env, check=True)
        self.assertEqual([self.cluster.text("ls", f"/users/{login.name}") for login in logins], ["notes", ""])

    @unittest.skipUnless(os.geteuid() == 0, "it makes a namespace")
    def test_a_descendant_with_the_same_process_id_connects_again(self) -> None:
        subprocess.run(["unshare", "--pid", "--mount-proc", "--kill-child", sys.executable, "-c", REUSED_ID],
                       env=self.cluster.env, check=True)
        self.cluster.run("stat", "/by the grandchild")

    def test_threads_that_share_a_listing_get_each_name_once(self) -> None:
        w = self.enterContext(wick.connect(self.cluster.dir))
        w.mkdir("/many")
        file = w.create(b"")
        names = [f"{number:05}" for number in range(5000)]
        for first in range(0, len(names), 1000):
            w.change("/many", dict.fromkeys(names[first:first + 1000], file))
        listing = w.list("/many")
        with ThreadPoolExecutor(4) as threads:
            shares = list(threads.map(lambda _: [entry.name for entry in listing], range(4)))
        self.assertEqual(sorted(sum(shares, [])), names)

"""Linux keeps the names inside a sealed tree, and no change to the tree's top goes unseen for that."""

import errno
import os
import signal
import subprocess
import sys
import unittest

from cluster import known_bug
from mounts import MountTest, failing_with, shell

LOOK = """import os, sys
for _ in range(2):
    print(os.stat("deep/file").st_size, os.stat("deep").st_mtime, os.path.exists("deep/absent"), flush=True)
    input()"""


class SealedNames(MountTest):
    def setUp(self):
        super().setUp()
        shell("mkdir -p d/lib/deep; echo one > d/lib/deep/file; touch -d @1000 d/lib/deep", self.a)
        self.wick("seal", "d", "kit")
        self.file = self.a / "kit/lib/deep/file"
        self.assertEqual(self.file.read_text(), "one\n")
        self.assertFalse(self.file.with_name("new").exists())

    def wick(self, command, *names):
        self.cluster.run(*command.split(), *(f"{self.name}/{name}" for name in names))

    def inside(self, path):
        folder = os.open(self.a / path, os.O_PATH)
        self.addCleanup(os.close, folder)
        return folder

    def test_they_need_no_request(self):
        mount = self.mounts[0].process
        with subprocess.Popen([sys.executable, "-I", "-c", LOOK], cwd=self.a / "kit/lib", text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as look:
            first = look.stdout.readline()
            mount.send_signal(signal.SIGSTOP)
            try:
                second = look.communicate("\n\n", timeout=60)[0]
            finally:
                mount.send_signal(signal.SIGCONT)
        self.assertEqual([first, second], ["4 1000.0 False\n"] * 2)

    def test_a_tree_that_is_replaced_while_the_mount_is_stopped_shows_at_once(self):
        shell("echo other > d/lib/deep/file; touch d/lib/deep/new", self.b)
        self.mounts[0].process.send_signal(signal.SIGSTOP)
        try:
            self.wick("rm -r", "kit")
            self.wick("seal", "d", "kit")
        finally:
            self.mounts[0].process.send_signal(signal.SIGCONT)
        self.assertEqual(self.file.stat().st_size, 6)
        self.assertTrue(self.file.with_name("new").exists())

    def test_a_link_to_a_tree_that_has_been_removed_leads_nowhere(self):
        self.wick("ln", "kit", "alias")
        through_link = self.a / "alias/lib/deep/file"
        self.assertEqual(through_link.stat().st_size, 4)
        self.wick("rm -r", "kit")
        self.assertEqual([through_link.exists(), self.file.exists()], [False, False])

    def revoke(self, path):
        """Only the administrator can."""
        owned = self.cluster.text("cap", "recover", self.cluster.text("cap", "show", f"{self.name}/{path}"))
        self.cluster.run("cap", "revoke", owned)

    def test_a_revoked_top_hides_all_below_it(self):
        self.revoke("kit")
        with failing_with(self, errno.EACCES):
            self.file.stat()

    def test_no_file_opens_through_a_revoked_directory(self):
        deep = self.inside("kit/lib/deep")
        self.revoke("kit/lib")
        with failing_with(self, errno.EACCES):
            self.file.read_text()
        os.close(os.open("file", os.O_RDONLY, dir_fd=deep))

    def test_nor_is_a_directory_listed_through_one(self):
        deep = self.inside("kit/lib/deep")
        self.revoke("kit/lib")
        with failing_with(self, errno.EACCES):
            os.listdir(self.file.parent)
        os.close(os.open(".", os.O_RDONLY, dir_fd=deep))

    @known_bug("Linux keeps the names below a revoked inner directory")
    def test_nor_does_stat_see_through_one(self):
        self.revoke("kit/lib")
        self.assertFalse(os.path.lexists(self.file))

    def test_a_process_in_the_top_sees_its_removal(self):
        top = self.inside("kit")
        os.stat("lib/deep/file", dir_fd=top)
        self.wick("rm -r", "kit")
        with failing_with(self, errno.ENOENT):
            os.stat("lib/deep/file", dir_fd=top)

    def test_a_process_deep_in_a_moved_tree_goes_on(self):
        deep = self.inside("kit/lib/deep")
        os.rename(self.b / "kit", self.b / "moved")
        self.assertFalse(self.file.exists())
        with open(os.open("../deep/file", os.O_RDONLY, dir_fd=deep)) as file:
            self.assertEqual(file.read(), "one\n")


if __name__ == "__main__":
    unittest.main()

"""A mount has Linux repeat some calls by answering ESTALE, and no program may see that answer."""

import errno
import os
import signal
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mounts import MountTest

WORKERS, FILES = 8, 20


class Repeats(MountTest):
    def rename_many(self, folder: Path, midway: Callable[[], None] = lambda: None) -> set[str]:
        """The errors that threads get from renaming files of the same names, each in its own directory."""
        errors = set()

        def work(worker: int) -> None:
            for number in range(FILES):
                try:
                    os.rename(folder / f"{worker}/{number}", folder / f"{worker}/{number}.new")
                except OSError as error:
                    errors.add(errno.errorcode[error.errno or 0])
                if worker == 0 and number in (2, 6, 10):
                    midway()

        for worker in range(WORKERS):
            (self.a / str(worker)).mkdir()
            for number in range(FILES):
                (self.a / f"{worker}/{number}").touch()
        with ThreadPoolExecutor(WORKERS) as pool:
            list(pool.map(work, range(WORKERS)))
        return errors

    @unittest.skipUnless(os.geteuid() == 0, "it makes a namespace")
    def test_callers_outside_the_mounts_pid_namespace_do_not_take_each_others_repeats(self) -> None:
        _, folder = self.new_mount("w1", wrapper=["unshare", "--pid", "--kill-child"])
        self.assertEqual(self.rename_many(folder), set())

    def test_a_repeat_that_comes_after_the_timeout_is_not_sent_back_again(self) -> None:
        mount, folder = self.new_mount("w1", "--timeout", "1s")
        # Unmounting would report the renames that time out.
        self.addCleanup(mount.process.kill)

        def stall() -> None:
            mount.process.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            mount.process.send_signal(signal.SIGCONT)

        self.assertLessEqual(self.rename_many(folder, stall), {"EIO", "ETIMEDOUT"})

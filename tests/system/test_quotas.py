"""Quotas, retentions and totals, by the command, in Python, on a mount and in jobs."""

import errno
import os
import shutil
import time
import unittest
from pathlib import Path
from unittest import mock

from cluster import ClusterTest, eventually
from mounts import Mount, failing_with, shell

import wick


class Quotas(ClusterTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self) -> None:
        self.tree = f"/t{os.urandom(4).hex()}"
        self.system = self.enterContext(wick.connect(self.cluster.dir))
        self.system.mkdir(f"{self.tree}/shot", parents=True)

    def fill(self) -> None:
        self.cluster.run("quota", self.tree, "1M")
        self.system.save(f"{self.tree}/shot/big", bytes(2 << 20))
        eventually(lambda: not self.can_write())

    def can_write(self) -> bool:
        return self.cluster.run("put", "-", f"{self.tree}/shot/empty", status=None).returncode == 0

    def await_local_copy(self, file: Path, text: str) -> None:
        def copies() -> list[Path]:
            return list(Path("/var/tmp").glob(f"wick-unsaved-*/{file.name}*"))

        self.addCleanup(lambda: [shutil.rmtree(copy.parent) for copy in copies()])
        eventually(lambda: text in [copy.read_text() for copy in copies()])

    def test_the_error_says_who_can_free_the_space_and_that_works(self) -> None:
        self.fill()
        refusal = self.cluster.error("put", "-", f"{self.tree}/shot/more")
        self.assertRegex(refusal, f"{self.tree}.* over its quota of 1.0 MiB.* lead .*wick forget")
        self.assertIn("OVER QUOTA", self.cluster.text("quota", self.tree))
        with self.assertRaises(wick.Error) as raised:
            self.system.mkdir(f"{self.tree}/shot/d")
        self.assertEqual(raised.exception.code, "over_quota")
        self.cluster.run("put", "-", f"{self.tree}-beside")
        self.cluster.run("rm", f"{self.tree}/shot/big")
        eventually(lambda: self.cluster.json("quota", self.tree)["history_bytes"] == 2 << 20)
        self.cluster.run("forget", "-r", self.tree)
        eventually(self.can_write)

    def test_a_mount_gives_edquot_and_keeps_what_was_saved(self) -> None:
        mount = Mount(self.cluster, "w1")
        self.addCleanup(mount.close)
        shot = mount.path / self.tree[1:] / "shot"
        scene = shot / os.urandom(8).hex()
        scene.write_text("saved")
        self.fill()
        for change in (lambda: scene.with_suffix(".new").write_text("x"), lambda: scene.write_text("later"),
                       (shot / "d").mkdir):
            with failing_with(self, errno.EDQUOT):
                change()
        self.assertEqual(self.cluster.text("cat", f"{self.tree}/shot/{scene.name}"), "saved")
        self.await_local_copy(scene, "later")
        shell("mv big huge; rm huge", shot)
        self.cluster.run("quota", self.tree, "none")
        (shot / "newer").write_text("x")

    def test_a_workstation_keeps_only_the_refused_lines_of_a_log(self) -> None:
        mount = Mount(self.cluster, "w1")
        self.addCleanup(mount.close)
        log = mount.path / self.tree[1:] / "shot" / os.urandom(8).hex()
        log.write_text("saved\n" * 1000)
        self.fill()
        with failing_with(self, errno.EDQUOT), open(log, "a") as appending:
            appending.write("refused\n")
        self.await_local_copy(log, "refused\n")

    def test_a_job_fails_and_says_why(self) -> None:
        self.fill()
        for options in ([], ["--output", "out"]):
            done = self.cluster.run("run", "--cwd", f"{self.tree}/shot", *options, "--", "sh", "-c",
                                    "echo frame > out", status=None)
            self.assertNotEqual(done.returncode, 0)
            self.assertIn(b"quota", done.stderr)
            self.assertNotIn(b"will be in `wick history`", done.stderr)
        self.cluster.run("run", "--cwd", f"{self.tree}/shot", "sh", "-ec", "cksum big; rm big")

    def test_du_counts_a_file_once_in_a_large_tree_too(self) -> None:
        file = self.system.save(f"{self.tree}/f", bytes(7)).capability
        for number in range(210):
            self.system.mkdir(f"{self.tree}/shot/{number}")
            self.system.link(f"{self.tree}/shot/{number}/f", file)
        eventually(lambda: self.system.space(self.tree).files == 211)
        usage = self.cluster.json("du", self.tree)
        self.assertEqual((usage["files"], usage["bytes"]), (1, 7))

    def test_no_tree_is_restored_to_a_time_whose_history_has_expired(self) -> None:
        self.system.save(f"{self.tree}/shot/f", b"old")
        then = time.time()
        self.system.save(f"{self.tree}/shot/f", b"new")
        self.assertEqual(self.cluster.text("retention", self.tree, "1s"), "1 s")
        eventually(lambda: not self.system.history(f"{self.tree}/shot/f"))
        self.cluster.run("retention", self.tree, "none")
        self.assertIn("go back", self.cluster.error("restore", "-r", "--at", f"@{then}", self.tree))
        self.assertEqual(self.system.read(f"{self.tree}/shot/f"), b"new")

    def test_bare_files_and_logs_count_against_their_account(self) -> None:
        user = f"u{os.urandom(4).hex()}"
        login = {"WICK_LOGIN": self.cluster.text("user", "add", user)}
        self.cluster.run("quota", f"/users/{user}", "1M")

        def is_refused() -> bool:
            try:
                own.create(b"")
            except wick.Error as error:
                return error.code == "over_quota"
            return False

        with mock.patch.dict(os.environ, login), wick.connect(self.cluster.dir) as own:
            big = own.create(bytes(2 << 20))
            eventually(is_refused)
            self.system.create(b"the founder's")
            job = own.submit(["head", "-c", "300000", "/dev/zero"])
            self.assertEqual(len(job.wait().stdout), 300000)
            own.destroy(big)
            eventually(lambda: own.space("/").bytes == 300000 and not is_refused())
            self.cluster.run("destroy", str(job.capability))
            eventually(lambda: own.space("/").bytes == 0)

    def test_python(self) -> None:
        self.system.set_quota(self.tree, 100, files=5)
        self.system.set_retention(self.tree, 3600)
        self.system.save(f"{self.tree}/shot/f", bytes(101))
        eventually(lambda: self.system.space(self.tree).over)
        space = self.system.space(self.tree)
        self.assertEqual((space.bytes, space.files, space.most_bytes, space.most_files, space.retention),
                         (101, 1, 100, 5, 3600))


if __name__ == "__main__":
    unittest.main()

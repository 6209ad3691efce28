"""Commands whose standard descriptors are closed, or cannot be written."""

import os
import re
import subprocess

from cluster import ClusterTest, Word

import wick


class Descriptors(ClusterTest):
    shape = {"processors": 1}

    def setUp(self) -> None:
        self.w = self.enterContext(wick.connect(self.cluster.dir))

    def redirected(self, redirection: str, *words: Word, **options) -> tuple[int, str]:
        """The exit status, and what the command said on stderr."""
        with self.cluster.start(*words, wrapper=["sh", "-c", f'exec "$@" {redirection}', "sh"],
                                stderr=subprocess.PIPE, **options) as process:
            try:
                said = process.communicate(timeout=60)[1].decode()
            finally:
                process.kill()
        return process.returncode, said

    def test_a_change_whose_output_fails_is_no_definite_error(self) -> None:
        self.w.save("/a", b"old")
        self.w.save("/a", b"new")
        for words in (["submit", "--", "true"], ["restore", "/a"], ["mv", "--json", "/a", "/b"]):
            self.assertEqual(self.redirected(">/dev/full", *words)[0], 123, words)
        self.assertEqual(self.w.read("/b"), b"old")

    def test_status_1_remains_where_nothing_changed(self) -> None:
        self.w.save("/kept", b"")
        for words in (["ls", "/"], ["mv", "--json", "/missing", "/c"]):
            self.assertEqual(self.redirected(">/dev/full", *words)[0], 1, words)
        self.assertEqual(self.redirected(">&-", "ls", "/")[0], 1)

    def test_a_new_capability_that_cannot_be_printed_is_shown_on_stderr(self) -> None:
        reader, writer = os.pipe()
        os.close(reader)
        self.addCleanup(os.close, writer)
        for redirection in (">/dev/full", ">&-", ""):
            file = self.w.create(b"the only copy")
            status, said = self.redirected(redirection, "cap", "revoke", str(file), stdout=writer)
            self.assertEqual(status, 123)
            self.assertEqual(self.w.read(re.search(r"(\w+:){3}\w+", said)[0]), b"the only copy")

    def test_a_payload_that_cannot_be_read_is_not_sent(self) -> None:
        self.assertIn("standard input", self.redirected("</", "call", str(self.w.create(b"")), 1, "-")[1])

    def test_a_job_with_closed_input_sees_its_end(self) -> None:
        self.assertEqual(self.redirected("<&-", "run", "--", "cat"), (0, ""))

    def test_a_mount_started_with_all_three_closed_works(self) -> None:
        self.w.save("/file", b"hello")
        folder = self.cluster.scratch / "mount"
        folder.mkdir()
        self.assertEqual(self.redirected("<&- >&- 2>&-", "mount", folder)[0], 0)
        self.addCleanup(self.cluster.run, "unmount", folder)
        self.assertEqual((folder / "file").read_bytes(), b"hello")

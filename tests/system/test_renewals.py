"""A scan of names that Linux has had before has them renewed in bulk, and still sees every change."""

import os
import re
import time
from pathlib import Path

from cluster import eventually
from mounts import MountTest

import wick

FOLDERS = [f"d{number}" for number in range(8)]
FILES = [f"f{number:03}" for number in range(200)]


class Renewals(MountTest):
    def setUp(self):
        super().setUp()
        self.w = wick.connect(dir=str(self.cluster.dir), node="w0")
        for folder in FOLDERS:
            self.w.change(self.w.mkdir(f"{self.name}/{folder}"), dict.fromkeys(FILES, b"x"))
        self.sizes = {f"{folder}/{file}": 1 for folder in FOLDERS for file in FILES}

    def scan(self):
        self.assertEqual({path: os.lstat(f"{self.b}/{path}").st_size for path in self.sizes}, self.sizes)

    def replies(self):
        pid = self.mounts[1].process.pid
        return int(re.search(r"syscw: (\d+)", Path(f"/proc/{pid}/task/{pid}/io").read_text())[1])

    def test_a_second_scan_asks_for_few_of_the_names(self):
        def asks_for_few():
            time.sleep(0.4)  # Linux's timeouts end.
            before = self.replies()
            self.scan()
            return 0 < self.replies() - before < len(self.sizes) * 3 / 4

        self.scan()
        eventually(asks_for_few, 60)

    def test_a_look_at_the_end_of_one_folder_renews_no_other(self):
        for number in range(30):
            self.w.change(self.w.mkdir(f"{self.name}/e{number:02}"), dict.fromkeys("abc", b"x"))
        others = [f"{self.b}/e{number:02}/{name}" for number in range(30) for name in "abc"]

        def replies_to_a_look():
            for path in others:
                os.lstat(path)
            time.sleep(0.4)  # Linux's timeouts end.
            before = self.replies()
            for file in FILES[-8:]:
                os.lstat(f"{self.b}/{FOLDERS[-1]}/{file}")
            return self.replies() - before

        replies_to_a_look()
        eventually(lambda: replies_to_a_look() < len(others) / 2, 60)

    def test_every_scan_sees_the_changes_before_it(self):
        for turn, path in enumerate(list(self.sizes)[::53]):
            self.scan()
            self.sizes[path] = self.w.save(f"{self.name}/{path}", bytes(2 + turn)).size
            time.sleep(0.2 if turn % 3 == 0 else 0)
        self.scan()

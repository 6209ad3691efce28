"""A scan of many names sees every change that came before it."""

import os
import time

from mounts import MountTest

import wick

FOLDERS = [f"d{number}" for number in range(8)]
FILES = [f"f{number:03}" for number in range(200)]


class Scans(MountTest):
    def setUp(self):
        super().setUp()
        self.w = wick.connect(dir=str(self.cluster.dir), node="w0")
        for folder in FOLDERS:
            self.w.change(self.w.mkdir(f"{self.name}/{folder}"), dict.fromkeys(FILES, b"x"))
        self.sizes = {f"{folder}/{file}": 1 for folder in FOLDERS for file in FILES}

    def scan(self):
        self.assertEqual({path: os.lstat(f"{self.b}/{path}").st_size for path in self.sizes}, self.sizes)

    def test_every_scan_sees_the_changes_before_it(self):
        for turn, path in enumerate(list(self.sizes)[::53]):
            self.scan()
            self.sizes[path] = self.w.save(f"{self.name}/{path}", bytes(2 + turn)).size
            time.sleep(0.2 if turn % 3 == 0 else 0)
        self.scan()

"""A change that follows a close at once has the same result as on a local disk."""

import os
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mounts import MountTest


def link_and_remove(file, other):
    os.link(file, other)
    file.unlink()


def link_twice_and_remove(file, other):
    os.link(file, other)
    os.link(other, f"{other}.third")
    file.unlink()


def replace(file, other):
    os.rename(file, other)
    file.write_text("second")
    os.rename(file, other)


def stamp_and_rename(file, other):
    os.utime(file, (1000, 1000))
    file.chmod(0o644)
    os.rename(file, other)


def rename_onto_folder(file, _):
    try:
        os.rename(file, file.parent / "folder")
    except IsADirectoryError:
        file.chmod(0o400)


SEQUELS = [os.rename, os.link, link_and_remove, link_twice_and_remove, replace, stamp_and_rename,
           rename_onto_folder, lambda file, _: file.unlink(), lambda file, _: file.chmod(0o751),
           lambda file, _: file.write_text("again"), lambda file, other: other.write_text(file.read_text()),
           lambda file, other: os.rename(file, file.parent / "folder" / other.name)]


def work(root, after_each=lambda number: None):
    (root / "folder").mkdir()
    for number, sequel in enumerate(SEQUELS * 4):
        with open(root / f"{number}", "x" if number < 2 * len(SEQUELS) else "w") as file:
            file.write(str(number))
        sequel(root / f"{number}", root / f"{number}.other")
        after_each(number)


def describe(path):
    if not path.is_file():
        return None
    status = path.stat()
    return path.read_text(), status.st_mode, status.st_nlink, status.st_mtime == 1000


def tree(root):
    return {path.relative_to(root): describe(path) for path in root.rglob("*")}


class SequelsTest(MountTest):
    def setUp(self):
        super().setUp()
        self.local = Path(self.enterContext(tempfile.TemporaryDirectory()))
        work(self.local)

    def test_another_machine_sees_each_result_at_once(self):
        def compare(number):
            for name in (f"{number}", f"{number}.other"):
                for root in (self.b, self.a):
                    self.assertEqual(describe(root / name), describe(self.local / name), root / name)

        work(self.a, compare)

    def test_a_folder_keeps_a_time_that_is_set_just_after_a_close(self):
        open(self.a / "lock", "x").close()
        os.utime(self.a, (1000, 1000))
        self.assertEqual((os.listdir(self.b), self.b.stat().st_mtime), (["lock"], 1000))

    def test_an_unmount_just_after_a_close_keeps_the_file_and_reports_nothing(self):
        mount, folder = self.new_mount("w0")
        with open(folder / "lock", "x"):
            mount.unmount()
        self.assertEqual(os.listdir(self.b), ["lock"])
        self.assertNotIn("fuse:", mount.log.read_text())

    def test_a_machine_that_keeps_listing_the_folder_changes_nothing(self):
        done = threading.Event()

        def watch():
            while not done.wait(0.003):
                os.listdir(self.b)

        with ThreadPoolExecutor() as pool:
            watching = pool.submit(watch)
            try:
                work(self.a)
            finally:
                done.set()
            watching.result()
        for root in (self.a, self.b):
            self.assertEqual(tree(root), tree(self.local))

"""Two machines change the same few names at random, on a lossy network. They must end up agreeing."""

import errno
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mounts import MountTest, shell

# What losing a race with another process or machine may give.
EXPECTED = {errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.ENOTDIR, errno.EISDIR, errno.EINVAL}
LISTING = r"find . -mindepth 1 -printf '%p %y %m %s %T@ %i\n' | sort; find . -type f | sort | xargs -r md5sum"


class RacesTest(MountTest):
    def act(self, folder: Path, choose: random.Random) -> None:
        directory, other = (folder / choose.choice(["", "d", "e", "d/e"]) for _ in range(2))
        file, second = (place / choose.choice("xy") for place in (directory, other))
        subdirectory = folder / choose.choice(["d", "e", "d/e"])
        match choose.randrange(12):
            case 0 | 1:
                draft = directory / f"draft{choose.random()}"
                draft.write_bytes(choose.randbytes(1) * 100_000)
                draft.rename(file)
            case 2:
                with open(directory / "log", "ab") as log:
                    log.write(b"line\n")
            case 3:
                with open(directory / "scratch", choose.choice(["xb", "wb"]), buffering=0) as scratch:
                    scratch.write(b"scratch")
                    os.replace(scratch.name, other / "moved")
            case 4:
                file.rename(second)
            case 5:
                (directory / choose.choice(["x", "y", "log", "moved"])).unlink()
            case 6:
                subdirectory.mkdir()
            case 7:
                subdirectory.rename(folder / choose.choice(["d", "e", "d/e"]))
            case 8:
                subdirectory.rmdir()
            case 9:
                os.utime(choose.choice([file, subdirectory]), (1, choose.randrange(1000)))
            case 10:
                [entry.stat() for entry in list(os.scandir(directory))]
            case 11:
                data = file.read_bytes()
                self.assertTrue(data == data[:1] * 100_000 != b"")

    def churn(self, seed: int) -> int:
        choose, done = random.Random(seed), 0
        until = time.monotonic() + 6
        while time.monotonic() < until:
            try:
                self.act(self.a if seed % 2 else self.b, choose)
                done += 1
            except OSError as error:
                # ESTALE is a close whose directory has been removed by the other machine.
                if error.errno not in EXPECTED | {errno.ESTALE}:
                    raise
        return done

    def test_renaming_a_name_onto_itself_while_another_machine_replaces_it(self) -> None:
        def replace() -> None:
            for number in range(300):
                (self.b / "new").write_text(str(number))
                os.replace(self.b / "new", self.b / "x")

        (self.a / "x").touch()
        with ThreadPoolExecutor(1) as pool:
            replacing = pool.submit(replace)
            while not replacing.done():
                os.rename(self.a / "x", self.a / "x")
            replacing.result()
        self.assertEqual((self.a / "x").read_text(), "299")

    def test_random_changes_from_both_sides(self) -> None:
        self.cluster.run("fault", "net", "--loss", 2)
        with ThreadPoolExecutor(8) as pool:
            self.assertTrue(all(list(pool.map(self.churn, range(8)))))
        _, fresh = self.new_mount("w0")
        self.assertEqual({shell(LISTING, self.a), shell(LISTING, self.b)}, {shell(LISTING, fresh)})

    def test_writers_of_one_name_agree_once_both_have_closed(self) -> None:
        self.cluster.run("fault", "net", "--delay", "2ms", "--jitter", "5ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        together = threading.Barrier(2, timeout=60)

        def write_and_read(folder: Path) -> list[str]:
            seen = []
            for turn in range(60):
                together.wait()
                (folder / "frame").write_text(f"{folder} {turn}")
                together.wait()
                seen.append((folder / "frame").read_text())
            return seen

        with ThreadPoolExecutor(2) as pool:
            on_a, on_b = pool.map(write_and_read, (self.a, self.b))
        self.assertEqual(on_a, on_b)
        self.assertEqual([int(text.split()[-1]) for text in on_a], list(range(60)))

    def test_a_mount_frozen_after_a_close_does_not_undo_later_changes(self) -> None:
        self.freeze_after_closing("first", seen=["first"])

    def test_nor_does_it_after_closing_an_empty_file(self) -> None:
        self.freeze_after_closing("", seen=[""])

    def test_a_file_that_was_published_while_it_was_open_can_be_edited_removed_and_renamed(self) -> None:
        mount, folder = self.new_mount("w0")
        files = {name: os.open(folder / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
                 for name in ("edited", "removed", "renamed")}
        for file in files.values():
            os.write(file, b"first")
            os.fsync(file)
        mount.process.send_signal(signal.SIGSTOP)
        try:
            self.assertEqual([(self.b / name).read_text() for name in files], ["first"] * 3)
        finally:
            mount.process.send_signal(signal.SIGCONT)
        os.write(files["edited"], b" second")
        (folder / "removed").unlink()
        (folder / "renamed").rename(folder / "elsewhere")
        for file in files.values():
            os.close(file)
        self.assertEqual({path.name: path.read_text() for path in self.b.iterdir()},
                         {"edited": "first second", "elsewhere": "first"})

    def freeze_after_closing(self, text: str, seen: list[str]) -> None:
        self.cluster.run("fault", "net", "--delay", "20ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        for name in ("replaced", "removed", "renamed"):
            with self.subTest(name):
                mount, folder = self.new_mount("w0")
                (self.b / name).write_text("old")
                (folder / name).write_text(text)
                mount.process.send_signal(signal.SIGSTOP)
                try:
                    self.assertIn((self.b / name).read_text(), seen)
                    match name:
                        case "replaced":
                            (self.b / name).write_text("second")
                        case "removed":
                            (self.b / name).unlink()
                        case "renamed":
                            (self.b / name).rename(self.b / "elsewhere")
                    expected = shell(LISTING, self.b)
                finally:
                    mount.process.send_signal(signal.SIGCONT)
                (folder / name).exists()  # This waits until the mount has finished with the close.
                self.assertEqual([shell(LISTING, folder), shell(LISTING, self.b)], [expected, expected])

"""put, get and cat on a real cluster, and files through the loss of real disks and processes."""

import hashlib
import os
import pty
import random
import re
import shutil
import subprocess
from pathlib import Path

from cluster import Cluster, ClusterTest, eventually
from third_copies import await_third_copies

MIB = 1 << 20


def picture_of(tree: Path) -> dict[Path, tuple[int, int, bytes | Path | None]]:
    pictures = {}
    for path in [tree, *tree.rglob("*")]:
        status = path.lstat()
        inside = path.readlink() if path.is_symlink() else path.read_bytes() if path.is_file() else None
        pictures[path.relative_to(tree)] = (status.st_mode, status.st_mtime_ns, inside)
    return pictures


def volumes(cluster: Cluster, server: str) -> list[Path]:
    return list((cluster.data(server) / "volumes").glob("[0-9a-f]*"))


def wait_until_whole(cluster: Cluster) -> None:
    eventually(lambda: cluster.json("status")["files_short_of_copies"] == 0, 60, "two copies of everything")


class Commands(ClusterTest):
    def test_streams_round_trip(self) -> None:
        for size in (0, 1, 40_000, MIB, 5 * MIB + 3):
            data = os.urandom(size)
            self.cluster.run("put", "-", "/stream", input=data)
            self.assertEqual(self.cluster.run("cat", "/stream").stdout, data)
            self.assertEqual(self.cluster.run("get", "/stream", "-").stdout, data)
            part = self.cluster.run("cat", "--offset", size // 2, "--length", 300_000, "/stream").stdout
            self.assertEqual(part, data[size // 2:][:300_000])
            self.assertIn(len(set(self.cluster.json("stat", "/stream")["servers"])), (2, 3) if size else (0,))

    def test_a_tree_keeps_its_modes_times_symlinks_and_odd_names(self) -> None:
        tree = self.cluster.scratch / "tree"
        (tree / "a/b/empty").mkdir(parents=True)
        for number, name in enumerate(["plain", "-dash", "new\nline", os.fsdecode(b"\xff\xfe"), "x" * 255]):
            (tree / "a" / name).write_bytes(os.urandom(number * 90_000))
        for number in range(150):
            (tree / "a/b" / str(number)).write_text(str(number))
        (tree / "link").symlink_to("nowhere/at/all")
        (tree / "a/plain").chmod(0o750)
        (tree / "a/b").chmod(0o700)
        for number, path in enumerate([tree, *tree.rglob("*")]):
            os.utime(path, ns=(0, 1_000_000_000_123_456_789 + number), follow_symlinks=False)
        for _ in range(2):
            self.cluster.run("put", "-r", tree, "/tree")
            self.cluster.run("get", "-r", "/tree", "copy")
            self.assertEqual(picture_of(self.cluster.scratch / "copy"), picture_of(tree))

    def test_a_file_goes_into_a_directory_or_folder_under_its_own_name(self) -> None:
        (self.cluster.scratch / "note").write_text("hello")
        (self.cluster.scratch / "folder").mkdir()
        self.cluster.run("mkdir", "/into")
        self.cluster.run("put", "note", "/into")
        self.cluster.run("get", "/into/note", "folder")
        self.assertEqual((self.cluster.scratch / "folder/note").read_text(), "hello")
        self.assertEqual(self.cluster.text("cat", self.cluster.text("cap", "show", "/into/note")), "hello")

    def test_a_tree_is_never_written_through_a_local_symlink_or_round_a_cycle(self) -> None:
        self.cluster.run("mkdir", "-p", "/trap/inner")
        self.cluster.run("put", "-", "/trap/inner/file", input=b"x")
        outside = self.cluster.scratch / "outside"
        outside.mkdir()
        (self.cluster.scratch / "trap").mkdir()
        (self.cluster.scratch / "trap/inner").symlink_to(outside)
        self.assertIn(b"in the way", self.cluster.run("get", "-r", "/trap", "trap", status=1).stderr)
        self.assertEqual(list(outside.iterdir()), [])
        self.cluster.run("ln", "/trap", "/trap/inner/again")
        self.assertIn(b"above it", self.cluster.run("get", "-r", "/trap", "cycle", status=1).stderr)
        self.assertEqual((self.cluster.scratch / "cycle/inner/file").read_text(), "x")

    def test_bad_input_gets_one_line(self) -> None:
        self.cluster.run("put", "-", "/file", input=b"x")
        with open(self.cluster.scratch / "huge", "wb") as huge:
            huge.truncate(2 << 40)
        self.assertIn("1 TiB", self.cluster.error("put", "huge", "/huge"))
        self.assertIn("missing", self.cluster.error("put", "missing", "/x"))
        self.assertIn("-r", self.cluster.error("put", ".", "/x"))
        self.assertIn("/no/such", self.cluster.error("put", "-", "/no/such", input=b"x"))
        self.assertIn("directory", self.cluster.error("cat", "/"))
        self.assertIn("no/folder", self.cluster.error("get", "/file", "no/folder"))
        self.assertIn("space", self.cluster.error("get", "/file", "/dev/full"))
        self.assertIn("right", self.cluster.error("cat", self.cluster.text("cap", "restrict", "/file", "d")))

    def test_progress_shows_on_a_terminal(self) -> None:
        ours, theirs = pty.openpty()
        with self.cluster.start("put", "-", "/slow", stdin=subprocess.PIPE, stderr=theirs) as put:
            self.assertIn(b"/s", os.read(ours, 100))
            put.communicate(b"done")
        os.close(ours)
        os.close(theirs)
        self.assertEqual(self.cluster.text("cat", "/slow"), "done")


class Faults(ClusterTest):
    shape = None

    def test_a_large_put_survives_the_death_of_either_holder_in_bounded_memory(self) -> None:
        mebibytes = int(os.environ.get("WICK_LARGE_MIB", 250))
        cluster = self.new_cluster().up()
        for turn in range(2):
            def stored() -> dict[str, int]:
                return {name: sum(path.stat().st_size for path in volumes(cluster, name))
                        for name in ("s0", "s1", "s2")}

            before = stored()
            digest = hashlib.sha256()
            with cluster.start("put", "-", "/large", stdin=subprocess.PIPE) as put:
                assert put.stdin is not None
                for number in range(mebibytes):
                    block = os.urandom(MIB)
                    digest.update(block)
                    put.stdin.write(block)
                    if number == mebibytes * 3 // 5:
                        victim = sorted(before, key=lambda name: before[name] - stored()[name])[turn]
                        cluster.run("fault", "kill", victim)
                status = Path(f"/proc/{put.pid}/status").read_text()
                sanitized = "libasan" in Path(f"/proc/{put.pid}/maps").read_text()
            self.assertEqual(put.returncode, 0)
            self.assertTrue(sanitized or int(status.split("VmHWM:")[1].split()[0]) < 220_000, status)
            self.assertNotIn(victim, cluster.json("stat", "/large")["servers"])
            self.assertEqual(hashlib.sha256(cluster.run("cat", "/large").stdout).digest(), digest.digest())
            cluster.run("node", "start", victim)
            wait_until_whole(cluster)

    def test_a_wiped_disk_and_flipped_bits_are_mended(self) -> None:
        cluster = self.new_cluster().up()
        data = os.urandom(3 * MIB)
        cluster.run("put", "-", "/file", input=data)
        await_third_copies(cluster)
        first, second, _ = cluster.json("stat", "/file")["servers"]

        def has_every_chunk(server: str) -> bool:
            held = b"".join(map(Path.read_bytes, volumes(cluster, server)))
            return all(data[start:start + MIB // 4] in held for start in range(0, len(data), MIB // 4))

        cluster.run("fault", "kill", first)
        shutil.rmtree(cluster.data(first))
        cluster.run("node", "start", first)
        wait_until_whole(cluster)
        self.assertTrue(has_every_chunk(first))

        cluster.run("fault", "kill", second)
        # A random place may be padding, or a spare copy of a chunk. So every copy of one piece is hit too.
        piece = data[random.randrange(0, len(data), 32):][:32]
        hits = 0
        for volume in volumes(cluster, second):
            places = [found.start() for found in re.finditer(re.escape(piece), volume.read_bytes())]
            hits += len(places)
            with open(volume, "r+b") as file:
                for place in (*places, random.randrange(volume.stat().st_size)):
                    file.seek(place)
                    file.write(b"damage")
        self.assertGreater(hits, 0)
        cluster.run("node", "start", second)
        self.assertEqual(cluster.run("cat", "/file").stdout, data)
        log = cluster.dir / "nodes" / second / "log"
        eventually(lambda: "mended" in log.read_text() or "fetching" in log.read_text(), 60, "mending")
        wait_until_whole(cluster)
        self.assertTrue(has_every_chunk(second))
        cluster.run("fault", "kill", first)
        self.assertEqual(cluster.run("cat", "/file").stdout, data)

"""Export and import of tar streams, checked against Python's own tarfile."""

import io
import os
import subprocess
import tarfile
from pathlib import Path

from cluster import ClusterTest


def tar_with_hard_link(original: str, link: str) -> bytes:
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w") as tar:
        first, second = tarfile.TarInfo(original), tarfile.TarInfo(link)
        first.size, second.type, second.linkname = 3, tarfile.LNKTYPE, original
        tar.addfile(first, io.BytesIO(b"one"))
        tar.addfile(second)
    return stream.getvalue()


def describe(top: Path) -> dict[str, object]:
    def about(path: Path) -> object:
        status = path.lstat()
        if path.is_symlink():
            return os.readlink(path)
        return status.st_mode, status.st_mtime_ns, path.read_bytes() if path.is_file() else None
    return {str(path.relative_to(top)): about(path) for path in top.rglob("*")}


def tar_of(*entries: tuple[str, bytes]) -> bytes:
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w") as tar:
        for name, data in entries:
            header = tarfile.TarInfo(name)
            header.size = len(data)
            tar.addfile(header, io.BytesIO(data))
    return stream.getvalue()


class Backup(ClusterTest):
    def make_tree(self, name: str) -> Path:
        top = self.cluster.scratch / name
        deep = top.joinpath(*["d" * 200] * 3)
        deep.mkdir(parents=True)
        (top / "empty").mkdir(0o700)
        for odd in ("caf\u00e9", "cafe\u0301", os.fsdecode(b"\xff\n"), "-dash", "n" * 255):
            (deep / odd).write_bytes(os.fsencode(odd))
        for number in range(300):
            (top / f"small{number}").write_bytes(os.urandom(number))
        (top / "large").write_bytes(os.urandom(5_000_000))
        (top / "large").chmod(0o751)
        os.utime(top / "large", ns=(0, 1_234_567_890_123_456_789))
        (top / "link").symlink_to("../caf\u00e9" * 30)
        return top

    def test_a_time_before_1970_means_what_it_does_to_others(self) -> None:
        stream = io.BytesIO()
        with tarfile.open(fileobj=stream, mode="w") as tar:
            header = tarfile.TarInfo("scan")
            header.mtime = -86400.25
            tar.addfile(header)
        self.cluster.run("import", "-", "/old", input=stream.getvalue())
        self.assertEqual(self.cluster.json("stat", "/old/scan")["modified"], -86400_250_000_000)
        with tarfile.open(fileobj=io.BytesIO(self.cluster.run("export", "/old").stdout)) as tar:
            self.assertEqual(tar.getmember("./scan").mtime, header.mtime)

    def test_so_does_one_in_the_last_second_of_1969(self) -> None:
        times = {"before": -0.5, "after": 0.5, "named\n14 mtime=-0.5\n\u00e9": 0.25, "early": -1.5}
        # The headers of these lie at many offsets from the end of a pipe's buffer.
        times |= {f"{number}-{'n' * 200}": -0.125 for number in range(300)}
        stream = io.BytesIO()
        with tarfile.open(fileobj=stream, mode="w") as tar:
            for number, (name, time) in enumerate(times.items()):
                header = tarfile.TarInfo(name)
                header.mtime, header.size = time, number * 97
                tar.addfile(header, io.BytesIO(bytes(header.size)))
        self.cluster.run("import", "-", "/eve", input=stream.getvalue())
        listed = self.cluster.json("ls", "/eve")
        self.assertEqual({entry["name"]: entry["modified"] / 1e9 for entry in listed}, times)
        with tarfile.open(fileobj=io.BytesIO(self.cluster.run("export", "/eve").stdout)) as tar:
            self.assertEqual({each.name[2:]: each.mtime for each in tar if each.isfile()}, times)

    def test_such_a_time_in_an_export_of_0_4_0_is_kept(self) -> None:
        stream = io.BytesIO()
        with tarfile.open(fileobj=stream, mode="w") as tar:
            header = tarfile.TarInfo("scan")
            header.mtime, header.pax_headers = -1, {"SCHILY.xattr.user.wick.nanoseconds": "-500000000"}
            tar.addfile(header)
        self.cluster.run("import", "-", "/earlier", input=stream.getvalue())
        self.assertEqual(self.cluster.json("stat", "/earlier/scan")["modified"], -500_000_000)

    def test_a_tree_comes_back_whole_in_another_cluster(self) -> None:
        top = self.make_tree("original")
        self.cluster.run("put", "-r", top, "/original")
        self.cluster.run("export", "/original", "backup.tar")
        self.assertIn("backup.tar", self.cluster.error("export", "/original", "backup.tar"))
        backup = self.cluster.scratch / "backup.tar"

        other = self.new_cluster().up()
        other.run("import", "-", "/restored/here", input=backup.read_bytes())
        other.run("get", "-r", "/restored/here", "copy")
        self.assertEqual(describe(other.scratch / "copy"), describe(top))
        with tarfile.open(backup) as tar:
            self.assertEqual({os.path.normpath(name) for name in tar.getnames()}, {".", *describe(top)})

    def test_it_reads_what_gnu_tar_writes(self) -> None:
        top = self.make_tree("foreign")
        os.link(top / "large", top / "twin")
        stream = subprocess.check_output(["tar", "--format=posix", "-cC", top, "."])
        self.cluster.run("import", "-", "/foreign", input=stream)
        self.cluster.run("get", "-r", "/foreign", "foreign-copy")
        self.assertEqual(describe(self.cluster.scratch / "foreign-copy"), describe(top))

    def test_a_sealed_tree_comes_back_sealed(self) -> None:
        self.cluster.run("import", "-", "/assets", input=tar_of(("draft/sub/a", b"1")))
        self.cluster.run("seal", "/assets/draft", "/assets/v1")
        self.cluster.run("import", "-", "/again", input=self.cluster.run("export", "/assets").stdout)
        self.assertEqual(self.cluster.text("ls", "/again").split(), ["draft", "v1"])
        self.assertEqual(self.cluster.text("cat", "/again/v1/sub/a"), "1")
        self.cluster.error("mkdir", "/again/v1/new")
        self.cluster.run("mkdir", "/again/draft/new")

    def test_an_import_changes_nothing_behind_a_link_below_its_target(self) -> None:
        wick = self.cluster
        wick.run("import", "-", "/show", input=tar_of(("v1/scene", b"one"), ("v1/sub/deep", b"one"),
                                                      ("v1/old/gone", b"one"), ("v2/scene", b"two"),
                                                      ("v2/sub/deep", b"two"), ("ann/notes", b"mine")))
        wick.run("ln", "/show/v1", "/show/ann/current")
        backup = wick.run("export", "/show/ann").stdout
        wick.run("import", "-", "/show/ann", input=backup)

        wick.run("ln", "/show/v2", "/show/ann/current")
        wick.run("rm", "/show/ann/notes")
        before = wick.run("export", "/show/v2").stdout
        report = wick.run("import", "-", "/show/ann", input=backup, status=1).stderr.decode()
        for name in ("scene", "sub/deep", "old"):
            self.assertIn(f"./current/{name}", report)
        self.assertEqual(wick.run("export", "/show/v2").stdout, before)
        self.assertEqual(wick.text("cat", "/show/ann/notes"), "mine")

        wick.run("import", "-", "/show/ann/current", input=tar_of(("sub/deep", b"meant")))
        self.assertEqual(wick.text("cat", "/show/v2/sub/deep"), "meant")

    def test_a_link_to_a_sibling_is_checked_after_the_sibling_is_restored(self) -> None:
        wick = self.cluster
        files = {"gone": b"1", "changed": b"2" * 3_000_000, "sub/deep": b"3", "empty": b""}
        wick.run("import", "-", "/film/v2", input=tar_of(*files.items()))
        wick.run("ln", "/film/v2", "/film/latest")
        backup = wick.run("export", "/film").stdout
        for name in ("gone", "sub", "empty"):
            wick.run("rm", "-r", f"/film/v2/{name}")
        wick.run("put", "-", "/film/v2/changed", input=b"x" * 3_000_000)
        wick.run("import", "-", "/film", input=backup)
        for name, data in files.items():
            self.assertEqual(wick.run("cat", f"/film/latest/{name}").stdout, data)

        at_odds = tar_of(("latest/gone", b"1"), ("v2/gone", b"9"))
        self.assertIn(b"latest/gone", wick.run("import", "-", "/film", input=at_odds, status=1).stderr)

    def test_a_hard_link_whose_first_name_is_behind_a_link_is_restored(self) -> None:
        self.cluster.run("mkdir", "-p", "/paired/v2")
        self.cluster.run("ln", "/paired/v2", "/paired/latest")
        self.cluster.run("import", "-", "/paired", input=tar_with_hard_link("latest/scene", "v2/scene"))
        self.assertEqual(self.cluster.text("cat", "/paired/v2/scene"), "one")

    def test_a_tar_of_a_mount_with_hard_links_is_restored_in_place(self) -> None:
        wick, top = self.cluster, self.cluster.scratch / "mounted"
        (top / "v2").mkdir(parents=True)
        files = {"large": os.urandom(3_000_001), "changed": b"old", "empty": b"", "holes": b"start"}
        for name, data in files.items():
            (top / "v2" / name).write_bytes(data)
        os.truncate(top / "v2/holes", 5_000_000)
        (top / "v2/symlink").symlink_to("large")
        (top / "v2/third").hardlink_to(top / "v2/large")
        subprocess.run(["cp", "-al", "v2", "latest"], cwd=top, check=True)
        subprocess.run(["tar", "--sparse", "--format=pax", "-cf", "../mounted.tar", "latest", "v2"], cwd=top,
                       check=True)
        wick.run("mkdir", "-p", "/mounted/v2")
        wick.run("ln", "/mounted/v2", "/mounted/latest")
        wick.run("put", "-", "/mounted/v2/changed", input=b"new")
        wick.run("import", "mounted.tar", "/mounted")
        wick.run("get", "-r", "/mounted/v2", "restored")
        self.assertEqual(describe(wick.scratch / "restored"), describe(top / "v2"))

    def test_bytes_that_cannot_be_kept_spoil_only_the_hard_link(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/cramped/v2")
        wick.run("ln", "/cramped/v2", "/cramped/latest")
        no_room = {"TMPDIR": "/proc"}
        report = wick.run("import", "-", "/cramped", input=tar_with_hard_link("latest/scene", "v2/scene"),
                          env=no_room, status=1).stderr
        self.assertIn(b"v2/scene", report)
        self.assertEqual(wick.text("ls", "/cramped/v2"), "")
        wick.run("import", "-", "/cramped", input=tar_of(("latest/scene", b"one"), ("v2/scene", b"one")),
                 env=no_room)

    def test_a_hard_link_behind_a_link_is_compared(self) -> None:
        wick = self.cluster
        wick.run("import", "-", "/twins", input=tar_of(("a", b"one"), ("b", b"one"), ("other", b"two")))
        wick.run("mkdir", "/holder")
        wick.run("ln", "/twins", "/holder/link")
        for original, link, status in (("link/a", "link/b", 0), ("own", "link/b", 0), ("link/a", "copy", 0),
                                       ("link/a", "link/other", 1), ("own", "link/other", 1),
                                       ("own", "link/missing", 1), ("link/other", "wrong", 1)):
            wick.run("import", "-", "/holder", input=tar_with_hard_link(original, link), status=status)
        self.assertEqual(wick.text("ls", "/holder").split(), ["copy", "link", "own"])
        self.assertEqual(wick.text("ls", "/twins").split(), ["a", "b", "other"])
        self.assertEqual(wick.text("cat", "/twins/other"), "two")

    def test_the_later_of_two_entries_wins(self) -> None:
        self.cluster.run("import", "-", "/twice", input=tar_of(("a", b"1" * 3_000_000), ("./a", b"2")))
        self.assertEqual(self.cluster.text("cat", "/twice/a"), "2")

    def test_a_stream_that_is_cut_or_climbs_out_is_refused(self) -> None:
        stream = tar_of(("whole", b"w" * 512), ("cut", b"c" * 5000))
        for size in (1024, 3000):
            message = self.cluster.error("import", "-", f"/cut{size}", input=stream[:size])
            self.assertIn("not a whole", message)
            self.assertEqual(self.cluster.text("ls", f"/cut{size}"), "whole")
        self.assertIn("not a whole", self.cluster.error("import", "-", "/junk", input=b"junk" * 1000))
        self.assertIn("outside", self.cluster.error("import", "-", "/in", input=tar_of(("../out", b""))))

    def test_zeros_in_the_middle_of_a_stream_are_not_its_end(self) -> None:
        first, second = tar_of(("first", b"1")), tar_of(("second", b"2"))
        for zeros in (512, 4096, 3 << 20):
            stream = first[:1024] + bytes(zeros) + second
            self.assertIn("more follows", self.cluster.error("import", "-", f"/zeros{zeros}", input=stream))
        self.cluster.run("import", "-", "/padded", input=first + bytes(3 << 20))

    def test_what_a_stream_cannot_hold_is_reported(self) -> None:
        self.cluster.run("mkdir", "-p", "/loop/inner")
        job = self.cluster.text("submit", "--paused", "--", "true")
        self.cluster.run("ln", job, "/loop/inner/job")
        self.cluster.run("ln", "/loop", "/loop/inner/up")
        done = self.cluster.run("export", "/loop", status=1)
        self.assertIn(b"./inner/job is not a file", done.stderr)
        self.assertNotIn(job.split(":")[-1].encode(), done.stdout)
        with tarfile.open(fileobj=io.BytesIO(done.stdout)) as tar:
            self.assertEqual(tar.getnames(), [".", "./inner", "./inner/up"])
            self.assertEqual(tar.getmember("./inner/up").linkname, "..")

    def test_dead_links_do_not_keep_the_rest_of_a_tree_from_being_copied(self) -> None:
        wick = self.cluster
        for folder in ("/dead/z", "/lent/revoked", "/lent/removed", "/lent/drop-box"):
            wick.run("mkdir", "-p", folder)
        sizes = {"/dead/z/kept": 4, "/lent/empty": 0, "/lent/small": 9, "/lent/large": 1 << 20}
        for name, size in sizes.items():
            wick.run("put", "-", name, input=bytes(size))
        for name in ("revoked", "removed", "empty", "small", "large"):
            wick.run("ln", f"/lent/{name}", f"/dead/{name}")
            wick.run(*(["rm"] if name == "removed" else ["cap", "revoke"]), f"/lent/{name}")
        wick.run("ln", wick.text("cap", "restrict", "/lent/drop-box", "w"), "/dead/drop-box")

        exported = wick.run("export", "/dead", status=1)
        self.assertIn(b"6 names", exported.stderr)
        wick.run("import", "-", "/alive", input=exported.stdout)
        self.assertEqual((wick.text("ls", "/alive"), wick.text("ls", "/alive/z")), ("z", "kept"))
        self.assertIn(b"6 names", wick.run("get", "-r", "/dead", "fetched", status=1).stderr)
        self.assertEqual(sorted(describe(wick.scratch / "fetched")), ["z", "z/kept"])

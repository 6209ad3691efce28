"""An export holds each directory and each file's bytes once, and an import shares them again."""

import contextlib
import io
import lzma
import os
import subprocess
import tarfile

from cluster import ClusterTest
from released_data import RELEASED

import wick

MEGABYTE = 1 << 20


def archive_with_link(leads_to: str) -> bytes:
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w", format=tarfile.PAX_FORMAT) as tar:
        link = tarfile.TarInfo("inner/link")
        link.type, link.linkname = tarfile.SYMTYPE, leads_to
        link.pax_headers = {"SCHILY.xattr.user.wick.link": "rwdo"}
        tar.addfile(link)
    return stream.getvalue()


class ExportedLinks(ClusterTest):
    def setUp(self):
        self.w = self.enterContext(contextlib.closing(wick.connect(dir=str(self.cluster.dir))))
        self.top = f"/{self._testMethodName}"
        self.copy = f"{self.top}-copy"
        self.local = self.cluster.scratch / self._testMethodName
        self.local.mkdir()

    def fill(self, **files):
        for path, data in files.items():
            self.w.mkdir(os.path.dirname(f"{self.top}/{path}"), parents=True)
            self.w.save(f"{self.top}/{path}", data)

    def link(self, name, source, rights="rwdo"):
        self.w.mkdir(os.path.dirname(f"{self.top}/{name}"), parents=True)
        self.w.link(f"{self.top}/{name}", self.w.restrict(os.path.join(self.top, source), rights))

    def round_trip(self):
        """Also has GNU tar unpack it. Returns the export."""
        exported = self.cluster.run("export", self.top)
        self.assertEqual(self.cluster.run("import", "-", self.copy, input=exported.stdout).stderr, b"")
        unpacked = subprocess.run(["tar", "-xC", self.local], input=exported.stdout, capture_output=True)
        self.assertEqual((unpacked.returncode, unpacked.stderr), (0, b""))
        return exported

    def assert_shares(self, name, source, rights):
        one, other = (self.w.lookup(f"{self.copy}/{path}").capability for path in (name, source))
        self.assertEqual((str(one).split(":")[:2], one.rights), (str(other).split(":")[:2], rights))

    def test_a_shared_show_is_stored_once_and_comes_back_shared(self):
        plate = os.urandom(MEGABYTE)
        self.fill(**{"show/shot/plate": plate})
        links = {"artists/ann/show": ("show", "rw"), "artists/bob/shot": ("show/shot", "r"),
                 "users/box": ("show", "w"), "show/shot/up": (".", "r"), "show/same": ("show", "rwdo")}
        for name, (source, rights) in links.items():
            self.link(name, source, rights)
        exported = self.round_trip()
        self.assertEqual(exported.stderr, b"")
        self.assertLess(len(exported.stdout), 1.1 * MEGABYTE)
        for name, (source, rights) in links.items():
            self.assert_shares(name, source, rights)
            self.assertFalse(self.cluster.json("stat", f"{self.copy}/{name}")["home"])
            self.assertEqual((self.local / name).resolve(), (self.local / source).resolve())
            for part in str(self.w.lookup(f"{self.top}/{name}").capability).split(":")[::3]:
                self.assertNotIn(part.encode(), exported.stdout)
                self.assertNotIn(bytes.fromhex(part), exported.stdout)
        self.assertEqual(self.w.read(f"{self.copy}/artists/ann/show/shot/plate"), plate)
        self.assertEqual(*(self.w.lookup(f"{top}/artists/ann").modified_ns for top in (self.top, self.copy)))
        self.cluster.run("import", "-", self.copy, input=exported.stdout)
        self.assertEqual(self.cluster.json("fsck", self.copy)["problems"], [])

    def test_a_link_out_of_the_archive_is_copied_once_and_named(self):
        outside = f"{self.top}-outside"
        self.w.mkdir(outside)
        self.w.save(f"{outside}/texture", os.urandom(MEGABYTE))
        self.w.save(f"{outside}-file", b"lent")
        for name in ("a/library", "b/library"):
            self.link(name, outside, "rw" if name[0] == "a" else "r")
        self.link("file", f"{outside}-file", "r")
        exported = self.round_trip()
        self.assertEqual([line.split(": ")[1] for line in exported.stderr.decode().splitlines()],
                         ["./a/library", "./file"])
        self.assertLess(len(exported.stdout), 1.1 * MEGABYTE)
        self.assert_shares("b/library", "a/library", "r")
        self.assertEqual(self.w.read(f"{self.copy}/b/library/texture"), self.w.read(f"{outside}/texture"))
        self.assertEqual(self.w.read(f"{self.copy}/file"), b"lent")

    def test_a_read_only_links_copy_is_shared_with_nobody(self):
        outside = f"{self.top}-outside"
        self.w.mkdir(f"{outside}/inner", parents=True)
        self.w.save(f"{outside}/inner/texture", b"good")
        self.link("a/library", outside, "r")
        self.link("b/library", outside, "rw")
        self.link("c/inner", f"{outside}/inner", "rw")
        self.round_trip()
        self.w.save(f"{self.copy}/a/library/inner/texture", b"bad")
        for path in ("b/library/inner/texture", "c/inner/texture"):
            self.assertEqual(self.w.read(f"{self.copy}/{path}"), b"good")

    def test_nor_is_a_sealed_file_in_it(self):
        outside = f"{self.top}-outside"
        for folder in ("draft", "library"):
            self.w.mkdir(f"{outside}/{folder}", parents=True)
        self.w.save(f"{outside}/draft/model", b"sealed")
        self.w.seal(f"{outside}/draft", f"{outside}/v1")
        self.w.rename(f"{outside}/v1", f"{outside}/library/v1")
        self.w.link(f"{outside}/library/model", self.w.lookup(f"{outside}/library/v1/model").capability)
        links = {"a/library": "r", "b/library": "r", "c/library": "rw"}
        for name, rights in links.items():
            self.link(name, f"{outside}/library", rights)
        self.round_trip()
        for name in links:
            for path in ("model", "v1/model"):
                self.assertEqual(self.w.read(f"{self.copy}/{name}/{path}"), b"sealed")

    def test_a_read_only_link_to_a_folder_that_links_to_itself_ends(self):
        outside = f"{self.top}-outside"
        self.w.mkdir(outside)
        self.w.link(f"{outside}/again", self.w.restrict(outside, "r"))
        self.link("library", outside, "r")
        self.assertIn(b"./library/again", self.cluster.run("export", self.top, status=1).stderr)

    def test_a_link_to_a_file_keeps_its_rights_whichever_comes_first(self):
        self.fill(model=os.urandom(MEGABYTE))
        for name in ("before", "then"):
            self.link(name, "model", "r")
        self.assertLess(len(self.round_trip().stdout), 1.1 * MEGABYTE)
        for name, rights in (("before", "r"), ("model", "rwdo"), ("then", "r")):
            self.assert_shares(name, "model", rights)
        self.assertEqual(self.w.history(f"{self.copy}/before"), [])

    def test_a_revoked_link_does_not_come_back_to_life(self):
        self.fill(**{"show/plate": b"secret"})
        self.link("fired", "show", "rw")
        self.link("lent", "show/plate", "r")
        for name in ("show/plate", "show"):
            self.w.revoke(f"{self.top}/{name}")
        exported = self.cluster.run("export", self.top, status=1)
        self.assertIn(b"2 names", exported.stderr)
        self.cluster.run("import", "-", self.copy, input=exported.stdout)
        self.assertEqual(self.cluster.text("ls", self.copy), "show")

    def test_sealed_copies_share_their_bytes(self):
        model = os.urandom(MEGABYTE)
        self.fill(**{"draft/sub/model": model})
        for name in ("approved", "final"):
            self.w.seal(f"{self.top}/draft", f"{self.top}/{name}")
        self.link("current", "final", "r")
        archive = self.round_trip().stdout
        self.assertLess(len(archive), 1.1 * MEGABYTE)
        for name, rights in (("approved", "r"), ("draft", "rwdo"), ("final", "r"), ("current", "r")):
            self.assert_shares(f"{name}/sub/model", "approved/sub/model", rights)
            self.assertEqual(self.w.lookup(f"{self.copy}/{name}").sealed, name != "draft")

        self.w.remove_tree(f"{self.copy}/draft")
        self.cluster.run("import", "-", self.copy, input=archive)
        again = self.w.lookup(f"{self.copy}/draft/sub/model").capability
        self.assertEqual((self.w.read(again), again.rights), (model, "rwdo"))

    def test_files_with_holes_keep_long_paths_of_any_bytes(self):
        source = os.fsencode(self.cluster.scratch / "long")
        paths = [start + b"_" * 100 + end for end in (b"1", b"2", b"/folder" * 40 + b"/3")
                 for start in (b"plain", "caf\u00e9".encode(), b"caf\xe9", b"\xed\xa0\x80")]
        for path in paths:
            os.makedirs(os.path.dirname(source + b"/" + path), exist_ok=True)
            with open(source + b"/" + path, "wb") as file:
                file.write(path)
                file.truncate(2 * MEGABYTE)
        self.cluster.run("put", "-r", source, self.top)
        self.cluster.run("import", "-", self.copy, input=self.cluster.run("export", self.top).stdout)
        for path in paths:
            read = self.cluster.run("cat", os.fsencode(self.copy) + b"/" + path).stdout
            self.assertTrue(read == path.ljust(2 * MEGABYTE, b"\0"), path)

    def test_holes_stay_holes(self):
        shapes = {"all": [], "ends": [0, 64 * MEGABYTE - 3],
                  "middl\u00e9": [5 * MEGABYTE + 1, 40 * MEGABYTE - 1]}
        source = self.cluster.scratch / "sparse"
        source.mkdir()
        for name, offsets in shapes.items():
            with open(source / name, "wb") as file:
                file.truncate(64 * MEGABYTE)
                for offset in offsets:
                    os.pwrite(file.fileno(), b"abc", offset)
        self.cluster.run("put", "-r", source, self.top)
        self.assertLess(len(self.round_trip().stdout), MEGABYTE)
        for name in shapes:
            data = (source / name).read_bytes()
            self.assertTrue(self.w.read(f"{self.copy}/{name}") == data == (self.local / name).read_bytes())
            self.assertLess((self.local / name).stat().st_blocks * 512, MEGABYTE)

    def test_names_keep_their_bytes_and_only_those_that_are_no_text_are_marked(self):
        texts = ["plain", "caf\u00e9", "cafe\u0301", "\u5b57" * 80, "\U0001f3ac"]
        self.fill(**dict.fromkeys(texts, b""))
        self.round_trip()
        others = [os.fsdecode(name)
                  for name in (b"\xff", b"\xed\xa0\xbc\xed\xbe\xac", b"\xc0\x80", b"\xe5\xad")]
        self.fill(**dict.fromkeys(others, b""))
        self.w.symlink(f"{self.top}/symlink", others[1])
        self.cluster.run("import", "-", self.copy, input=self.cluster.run("export", self.top).stdout)
        self.assertEqual({entry.name for entry in self.w.list(self.copy)}, {*texts, *others, "symlink"})
        self.assertEqual(self.w.lookup(f"{self.copy}/symlink").points_to, others[1])
        self.assertEqual(set(os.listdir(self.local)), set(texts))

    def test_an_archives_link_leads_only_to_what_it_has(self):
        self.w.mkdir(f"{self.copy}/private", parents=True)
        for leads_to in ("../private", "../..", "/", "/inner", f"../..{self.copy}/private"):
            done = self.cluster.run("import", "-", self.copy, input=archive_with_link(leads_to), status=1)
            self.assertIn(b"lacks", done.stderr)
        self.assertEqual(self.cluster.text("ls", f"{self.copy}/inner"), "")

    def test_a_link_that_has_been_pointed_elsewhere_is_left_and_reported(self):
        self.fill(**{"v1/scene": b"1", "v2/scene": b"2"})
        self.link("latest", "v1")
        archive = self.cluster.run("export", self.top).stdout
        self.link("latest", "v2")
        self.assertIn(b"./latest", self.cluster.run("import", "-", self.top, input=archive, status=1).stderr)
        self.assertEqual(self.w.read(f"{self.top}/latest/scene"), b"2")

    def test_an_archive_of_0_4_0_imports_as_it_did(self):
        archive = lzma.decompress((RELEASED / "export-0.4.0.tar.xz").read_bytes())
        self.cluster.run("import", "-", self.copy, input=archive)
        for name in ("show", "link", "sealed"):
            self.assertEqual(self.w.read(f"{self.copy}/{name}/caf\u00e9"), b"plate")
            self.assertEqual(self.w.read(f"{self.copy}/{name}/holes"), bytes(MEGABYTE))
            self.assertEqual(self.w.lookup(f"{self.copy}/{name}/symlink").points_to, "holes")
            self.assertEqual(self.w.lookup(f"{self.copy}/{name}").sealed, name == "sealed")

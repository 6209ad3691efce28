"""A copy that ends with status 0 is whole, although its source may change while it is read."""

import fcntl
import io
import mmap
import os
import signal
import subprocess
import tarfile
import unittest

from cluster import ClusterTest, eventually


class ChangingTrees(ClusterTest):
    shape = {"processors": 0}

    def setUp(self):
        self.top = f"/{self._testMethodName}"
        self.local = self.cluster.scratch / self._testMethodName
        for folder in ("a", "m/deep", "z"):
            (self.local / folder).mkdir(parents=True)
        (self.local / "m/large").write_bytes(os.urandom(4_000_000))
        (self.local / "z/hero").write_text("hero")

    def export_during_a_move(self, path):
        with self.cluster.start("export", path, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as export:
            # It cannot get beyond the large file until more is read.
            start = os.read(export.stdout.fileno(), 1)
            self.cluster.run("mv", f"{self.top}/z/hero", f"{self.top}/a/hero")
            rest, said = export.communicate()
        return export.returncode, said, tarfile.open(fileobj=io.BytesIO(start + rest)).getnames()

    def test_an_export_has_the_tree_as_it_was_at_its_start(self):
        self.cluster.run("put", "-r", self.local, self.top)
        self.assertEqual(self.export_during_a_move(self.top),
                         (0, b"", [".", "./a", "./m", "./m/deep", "./m/large", "./z", "./z/hero"]))

    def test_an_export_that_misses_a_moved_file_behind_a_link_fails(self):
        self.cluster.run("put", "-r", self.local, self.top)
        self.cluster.run("mkdir", f"{self.top}.links")
        self.cluster.run("ln", self.top, f"{self.top}.links/link")
        status, said, names = self.export_during_a_move(f"{self.top}.links")
        self.assertEqual(status, 1)
        self.assertIn(b"./link/a changed", said)
        self.assertIn("./link/m/large", names)
        self.cluster.run("export", f"{self.top}.links")

    def test_so_does_a_get(self):
        self.cluster.run("put", "-r", self.local, self.top)
        self.cluster.run("mkdir", f"{self.top}/m/deep/blocked")
        self.cluster.run("ln", self.top, f"{self.top}/m/deep/blocked/loop")
        # The complaint about the loop holds it up, after it has listed the first levels.
        exit, entrance = os.pipe()
        os.write(entrance, bytes(fcntl.fcntl(entrance, fcntl.F_GETPIPE_SZ)))
        copy = self.cluster.scratch / "copy"
        with self.cluster.start("get", "-r", self.top, copy, stderr=entrance) as get, open(exit) as said:
            os.close(entrance)
            eventually((copy / "m/deep/blocked").exists)
            self.cluster.run("mv", f"{self.top}/z/hero", f"{self.top}/a/hero")
            self.assertIn("copy/a changed", said.read())
        self.assertEqual(get.returncode, 1)

    def test_so_does_a_put(self):
        (self.local / "z/hero").rename(self.local / "m/deep/hero")
        # A lease holds up the opening of the large file, until it is given back.
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with open(self.local / "m/large") as large:
            fcntl.fcntl(large, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            with self.cluster.start("put", "-r", self.local, self.top, stderr=subprocess.PIPE) as put:
                eventually(lambda: fcntl.fcntl(large, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
                (self.local / "m/deep/hero").rename(self.local / "hero")
                fcntl.fcntl(large, fcntl.F_SETLEASE, fcntl.F_UNLCK)
                said = put.communicate()[1]
        self.assertEqual(put.returncode, 1)
        self.assertIn(b"changed while the tree was being read", said)

    def put_while(self, file, change):
        """Makes the change once `put` has read a part of the file, and waits for the servers."""
        self.cluster.run("fault", "pause", "s0", "s1", "s2")
        try:
            file.seek(0)
            put = self.cluster.start("put", "-", self.top, stdin=file, stderr=subprocess.PIPE)
            eventually(lambda: os.lseek(file.fileno(), 0, os.SEEK_CUR) > 1 << 20)
            change()
        finally:
            self.cluster.run("fault", "resume", "s0", "s1", "s2")
        self.assertIn(b"changed while it was read", put.communicate()[1])
        self.assertEqual(put.returncode, 1)
        self.cluster.run("stat", self.top, status=1)

    def test_a_file_that_changes_is_not_saved(self):
        with open(self.local / "cache", "w+b", buffering=0) as file:
            file.truncate(100 << 20)
            self.put_while(file, lambda: os.pwrite(file.fileno(), b"new", 0))
            with mmap.mmap(file.fileno(), 0) as pages:
                pages[0] = 1
                before = os.fstat(file.fileno())

                def change_and_keep_the_time():
                    pages[0] = 2
                    os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))
                self.put_while(file, change_and_keep_the_time)

    def test_an_import_says_what_it_has_not_kept(self):
        stream = io.BytesIO()
        with tarfile.open(fileobj=stream, mode="w", format=tarfile.PAX_FORMAT) as tar:
            owned, marked, linked = map(tarfile.TarInfo, ("owned", "marked", "linked"))
            owned.uid = os.geteuid() + 1
            marked.pax_headers = {"SCHILY.xattr.user.status": "approved"}
            linked.type, linked.linkname = tarfile.LNKTYPE, "marked"
            kit, parted = map(tarfile.TarInfo, ("kit", "kit/parted"))
            kit.type, kit.pax_headers = tarfile.DIRTYPE, {"SCHILY.xattr.user.wick.sealed": "1"}
            parted.type, parted.linkname = tarfile.LNKTYPE, "marked"
            for entry in (owned, marked, linked, kit, parted):
                tar.addfile(entry)
        said = self.cluster.run("import", "-", self.top, input=stream.getvalue()).stderr.decode()
        self.assertRegex(said, "not kept: the owners .* owned; the extended .* marked; "
                               "the hard links of 1 name, such as kit/parted")
        self.cluster.run("seal", self.top, f"{self.top}/sealed")
        own = self.cluster.run("export", self.top).stdout
        self.assertEqual(self.cluster.run("import", "-", f"{self.top}.again", input=own).stderr, b"")


if __name__ == "__main__":
    unittest.main()

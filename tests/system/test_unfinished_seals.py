"""The copy that a seal builds gets in the way of no backup, and no import."""

import io
import signal
import subprocess
import tarfile

from cluster import ClusterTest, eventually

import wick

LEFTOVER = ".sealing-5ea1ed0123456789"


class UnfinishedSeals(ClusterTest):
    def setUp(self):
        self.cluster = self.new_cluster().up()
        self.w = wick.connect(dir=self.cluster.dir)
        self.cluster.run("mkdir", "/kit")
        self.cluster.run("mkdir", "/pub")
        self.w.seal("/kit", "/pub/v1")

    def names(self, path):
        return [each.name for each in self.w.list(path)]

    def test_an_export_and_a_seal_leave_one_out(self):
        self.cluster.run("mkdir", "-p", f"/pub/{LEFTOVER}/d")
        with tarfile.open(fileobj=io.BytesIO(self.cluster.run("export", "/pub").stdout)) as tar:
            self.assertEqual(tar.getnames(), [".", "./v1"])
        self.w.seal("/pub", "/all")
        self.assertEqual(self.names("/all"), ["v1"])

    def test_an_archive_that_has_one_imports_whole(self):
        stream = io.BytesIO()
        with (tarfile.open(fileobj=io.BytesIO(self.cluster.run("export", "/pub").stdout)) as exported,
              tarfile.open(fileobj=stream, mode="w") as tar):
            tar.addfile(tarfile.TarInfo(f"./{LEFTOVER}/first"))
            for member in exported:
                tar.addfile(member)
            tar.addfile(tarfile.TarInfo(f"./{LEFTOVER}/last"))
        self.cluster.run("import", "-", "/back", input=stream.getvalue())
        self.assertEqual(self.names("/back"), ["v1"])

    def test_an_import_looks_for_leftovers_once_in_each_folder(self):
        self.cluster.run("put", "-", "/kit/large", input=b"x" * (4 << 20))
        self.w.seal("/kit", "/pub/v0")
        stream = self.cluster.run("export", "/pub").stdout
        self.cluster.run("mkdir", "/back")
        with self.cluster.start("import", "-", "/back", stdin=subprocess.PIPE) as run:
            run.stdin.write(stream[:2 << 20])
            run.stdin.flush()
            eventually(lambda: self.names("/back"), what="a part of the first tree")
            self.cluster.run("mkdir", f"/back/{LEFTOVER}")
            run.stdin.write(stream[2 << 20:])
        self.assertEqual((run.returncode, self.names("/back")), (0, [LEFTOVER, "v0", "v1"]))

    def test_a_second_sigterm_does_not_stop_the_cleaning_up(self):
        self.cluster.run("mkdir", "-p", "/kit" + "/d" * 100)
        self.cluster.run("fault", "net", "--delay", "20ms")
        with self.cluster.start("seal", "/kit", "/pub/v2", stderr=subprocess.DEVNULL) as run:
            eventually(lambda: len(self.names("/pub")) > 1, what="a part of the copy")
            eventually(lambda: run.terminate() or run.poll() is not None, 120, "its end")
        self.assertEqual([name for name in self.names("/pub") if name != "v2"], ["v1"])

    def test_a_seal_whose_copy_was_swept_starts_again(self):
        self.cluster.run("mkdir", "-p", "/deep" + "/d" * 100)
        self.cluster.run("fault", "net", "--delay", "20ms")
        with self.cluster.start("seal", "/deep", "/pub/v2", stderr=subprocess.PIPE, text=True) as run:
            eventually(lambda: self.names(f"/pub/{self.names('/pub')[0]}"), what="a part of the copy")
            run.send_signal(signal.SIGSTOP)
            try:
                self.w.seal("/kit", "/pub/v3")
                self.assertEqual(self.names("/pub"), ["v1", "v3"])
                self.cluster.run("fault", "net", "--delay", "0ms")
            finally:
                run.send_signal(signal.SIGCONT)
            self.assertEqual((run.communicate()[1], run.returncode), ("", 0))
        self.assertEqual(self.names("/pub"), ["v1", "v2", "v3"])
        self.assertTrue(self.w.lookup("/pub/v2" + "/d" * 100).sealed)

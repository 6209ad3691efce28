"""A server's further disks, through the commands. tests/file/many_disks_test.cc stages their faults."""

import os
import shutil
from unittest import mock

from cluster import ClusterTest, eventually

import wick


class ManyDisks(ClusterTest):
    shape = None

    def begin(self, *options):
        self.own = self.new_cluster()
        self.own.run("up", "--processors", 0, *options)
        self.files = {f"/f{n}": os.urandom(40_000 * (n + 1)) for n in range(12)}
        for name, data in self.files.items():
            self.own.run("put", "-", name, input=data)
        self.await_whole()
        return self.own

    def await_whole(self):
        eventually(lambda: self.own.json("status")["files_short_of_third_copy"] == 0, 120, "three copies")

    def await_disks(self, server, wanted):
        def states():
            return {disk["path"]: disk["state"] for disk in self.own.nodes()[server]["disks"]}
        eventually(lambda: states() == wanted, 120, str(wanted))

    def check_holds_all(self, *folders):
        def holds():
            try:
                stored = b"".join(file.read_bytes() for each in folders for file in each.glob("volumes/*"))
            except FileNotFoundError:
                return False
            return all(data[at:at + 2**18] in stored
                       for data in self.files.values() for at in range(0, len(data), 2**18))
        eventually(holds, 120, "a copy of every file")

    def test_a_missing_or_foreign_disk_is_left_alone_until_one_is_added(self):
        cluster = self.begin("--disks", 2)
        first, second = (cluster.data("s0") / f"disk{n}" for n in range(2))
        second.rename(cluster.scratch / "unmounted")
        second.mkdir(exist_ok=True)
        self.await_disks("s0", {"disk0": "working", "disk1": "missing"})
        self.check_holds_all(first)
        self.assertEqual(list(second.iterdir()), [])

        shutil.copy(cluster.data("s1") / "disk0/DISK", second)
        self.await_disks("s0", {"disk0": "working", "disk1": "foreign"})
        self.assertIn("belongs to another server, s1", cluster.error("disk", "add", "s0", "disk1"))
        (second / "DISK").rename(second / "holiday.jpg")
        self.assertIn("not empty", cluster.error("disk", "add", "s0", "disk1"))
        (second / "holiday.jpg").unlink()
        cluster.run("disk", "add", "s0", second)
        self.await_disks("s0", {"disk0": "working", "disk1": "working"})

        cluster.run("node", "stop", "s0")
        shutil.rmtree(cluster.data("s0"))
        cluster.run("node", "start", "s0")
        self.check_holds_all(first, second)

    def test_an_older_copy_that_takes_a_disks_place_gets_what_it_lacks(self):
        cluster = self.begin("--disks", 1)
        bay, disk, older = cluster.data("s0") / "disk0", cluster.scratch / "disk", cluster.scratch / "older"
        older.mkdir()
        shutil.copy(bay / "DISK", older)
        cluster.run("node", "stop", "s0")
        bay.rename(disk)
        bay.symlink_to(disk)
        cluster.run("node", "start", "s0")
        self.await_whole()
        (cluster.scratch / "link").symlink_to(older)
        (cluster.scratch / "link").rename(bay)
        self.check_holds_all(older)

    def test_a_server_moves_from_its_own_folder_to_a_disk_that_no_copy_of_it_may_use(self):
        cluster = self.begin()
        disk = cluster.scratch / "disk"
        self.assertIn("no folder", cluster.error("disk", "add", "s0", disk))
        self.assertIn("absolute path", cluster.error("disk", "add", "s0", "replica"))
        self.assertIn("last disk", cluster.error("disk", "retire", "s0", "."))
        disk.mkdir()
        with mock.patch.dict(os.environ, PATH=cluster.env["PATH"]):
            wick.add_disks("s0", [disk], dir=cluster.dir)
            wick.retire_disk("s0", ".", dir=cluster.dir, timeout=120)
        self.await_disks("s0", {str(disk): "working"})
        self.check_holds_all(disk)
        self.assertEqual(list(cluster.data("s0").glob("volumes/[0-9a-f]*")), [])

        cluster.run("down")
        self.own = self.new_cluster()
        shutil.copytree(cluster.dir, self.own.dir)
        self.own.run("recover", "s0", "s1", "s2", "--yes")
        self.own.run("up")
        self.await_disks("s0", {str(disk): "foreign"})
        for name, data in self.files.items():
            self.assertEqual(self.own.run("cat", name).stdout, data)

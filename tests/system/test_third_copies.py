"""Files get a third copy, which bears a second failure and gives way when room is short."""

import os
import shutil

from cluster import ClusterTest, eventually
from third_copies import await_third_copies, fill, move_volumes, short_of_third

import wick


class ThirdCopies(ClusterTest):
    shape = None

    def test_two_lost_servers_of_five_lose_no_file(self) -> None:
        cluster = self.new_cluster().up(servers=5)
        files = {f"/file{number}": os.urandom(number * 15_000 + 1) for number in range(40)}
        with wick.connect(cluster.dir) as system:
            for path, data in files.items():
                system.save(path, data)
        await_third_copies(cluster)
        self.assertEqual(len(set(cluster.json("stat", "/file0")["servers"])), 3)
        cluster.run("fault", "kill", "s1", "s3")
        with wick.connect(cluster.dir) as system:
            for path, data in files.items():
                self.assertTrue(system.read(path) == data, path)

    def test_status_says_when_they_have_stopped(self) -> None:
        cluster = self.new_cluster().up()
        filler = fill(move_volumes(self, cluster, ["s0", "s1", "s2"], 100), 81)
        cluster.run("put", "-", "/file", input=os.urandom(100_000))
        eventually(lambda: short_of_third(cluster) == 1)
        self.assertEqual(cluster.full_status()["files_short_of_copies"], 0)
        eventually(lambda: "over 80% full, so it takes no third copies" in cluster.text("status"))
        filler.unlink()
        await_third_copies(cluster)
        self.assertNotIn("full", cluster.text("status"))

    def test_volumes_on_a_disk_of_their_own_leave_its_reserve_free(self) -> None:
        cluster = self.new_cluster().up()
        disk = move_volumes(self, cluster, ["s0", "s1"], 64)
        with wick.connect(cluster.dir) as system, self.assertRaises(wick.Error) as refusal:
            for number in range(64):
                system.save(f"/file{number}", os.urandom(1 << 20))
        self.assertEqual(refusal.exception.code, "no_space")
        self.assertGreater(shutil.disk_usage(disk).free, 4 << 20)
        self.assertEqual(eventually(lambda: cluster.nodes()["s0"]["disk_total"]), 64 << 20)

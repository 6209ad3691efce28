"""What a server makes of its list of disks, and of what happens to them behind its back."""

import contextlib
import os
import shutil

from cluster import ClusterTest, eventually, slow
from third_copies import await_third_copies


class DiskLists(ClusterTest):
    shape = None

    def begin(self, disks):
        cluster = self.new_cluster()
        cluster.run("up", "--processors", 0, "--disks", disks)
        await_third_copies(cluster)
        return cluster

    def test_disks_on_one_file_system_have_its_room_once(self):
        cluster = self.begin(4)
        total = eventually(lambda: cluster.nodes()["s0"]["disk_total"])
        self.assertLessEqual(total, shutil.disk_usage(cluster.dir).total)

    def test_a_server_does_not_start_without_its_list(self):
        cluster = self.begin(1)
        cluster.run("node", "stop", "s0")
        listed = cluster.dir / "nodes/s0/disks.toml"
        away = listed.rename(cluster.scratch / "disks.toml")
        self.assertIn(b"disks.toml is missing", cluster.run("node", "start", "s0", status=1).stderr)
        away.rename(listed)
        cluster.run("node", "start", "s0")

    def test_disk_add_returns_once_the_new_disk_is_in_use(self):
        cluster = self.begin(1)
        bay, indexes = cluster.data("s0") / "disk0", cluster.data("s0") / "indexes-1"
        for swap in range(3):
            old = set(indexes.iterdir())
            bay.rename(cluster.scratch / f"old{swap}")
            cluster.run("disk", "add", "s0", "disk0")
            self.assertTrue(set(indexes.iterdir()) - old)

    def test_a_server_whose_log_is_removed_fetches_it_again(self):
        cluster = self.begin(1)
        shutil.rmtree(log := cluster.data("s0") / "replica/log")
        cluster.run("mkdir", "/before")
        eventually(log.exists, 120, "a new log")
        cluster.run("status", "--wait", "--timeout", "1m")
        cluster.run("fault", "kill", "s1")
        cluster.run("mkdir", "/before/after")

    def test_a_scrub_mends_volumes_that_were_cut_short_while_in_use(self):
        cluster, saved = self.begin(1), []

        def save_more():
            for size in (50_000, 50_000, 700_000, 5 << 20):
                saved.append(os.urandom(size))
                cluster.run("put", "-", f"/{len(saved)}", input=saved[-1])
            await_third_copies(cluster)

        def volumes():
            return list(cluster.data("s0").glob("disk0/volumes/[0-9a-f]*"))

        for share, writes_on in ((0, False), (0.5, False), (0, True), (0.1, True)):
            save_more()
            for volume in volumes():
                with contextlib.suppress(FileNotFoundError):
                    os.truncate(volume, int(volume.stat().st_size * share))
            if writes_on:
                save_more()
            cluster.run("server", "scrub")
            await_third_copies(cluster)
            cluster.run("fault", "kill", "s0")
            stored = b"".join(volume.read_bytes() for volume in volumes())
            self.assertEqual([len(data) for data in saved for end in range(len(data), 0, -200_000)
                              if data[end - 16:end] not in stored], [])
            cluster.run("node", "start", "s0")

    @slow
    def test_a_scrub_mends_more_copies_than_its_list_holds(self):
        cluster = self.begin(1)
        for folder in range(100):
            (cluster.scratch / f"tree/{folder}").mkdir(parents=True)
            for number in range(1000):
                (cluster.scratch / f"tree/{folder}/{number}").write_bytes(os.urandom(100))
        cluster.run("put", "-r", cluster.scratch / "tree", "/tree")
        await_third_copies(cluster, 300)
        for volume in cluster.data("s0").glob("disk0/volumes/*"):
            with volume.open("r+b") as file:
                file.write(bytes(volume.stat().st_size))
        cluster.run("server", "scrub")
        self.assertGreaterEqual(cluster.figures()["s0"]["file_blobs_mended_total"], 100_000)

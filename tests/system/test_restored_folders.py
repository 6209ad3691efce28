"""Every server's whole folder is restored from a backup, on machines that remember nothing."""

import os
import subprocess
import time
import unittest

from cluster import Cluster, ClusterTest, eventually, known_bug
from old_disks import forget_memory
from test_accepting_old_data import FOUNDERS


class RestoredFolders(ClusterTest):
    shape = None

    def restore(self, command: str) -> Cluster:
        """The backup, $0, has /earlier. The cluster, $1, has /later too, and no witness of that is left."""
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "/earlier")
        cluster.run("down")
        subprocess.run(["cp", "-a", cluster.dir, cluster.root / "backup"], check=True)
        cluster.run("up")
        cluster.run("mkdir", "/later")
        cluster.run("down")
        subprocess.run(["sh", "-ec", command, cluster.root / "backup", cluster.dir], check=True)
        forget_memory(cluster)
        return cluster

    def assert_waits(self, cluster: Cluster) -> None:
        cluster.run("node", "start", *FOUNDERS, "--timeout", 1, status=None)
        eventually(lambda: all("wick recover" in cluster.nodes()[name]["waiting_for"] for name in FOUNDERS))
        cluster.error("ls", "/", "--timeout", 1)

    def test_new_files_wait_through_restarts_until_they_are_accepted(self) -> None:
        cluster = self.restore('rm -r "$1"; mkdir "$1"; tar -C "$0" -c . | tar -C "$1" -x')
        self.assert_waits(cluster)
        cluster.run("fault", "kill", *FOUNDERS)
        self.assert_waits(cluster)
        said = cluster.text("recover", *FOUNDERS, "--yes")
        self.assertIn("may be lost", said)
        self.assertIn("a symlink or link that was moved under 0.3.0 or earlier can vanish", said)
        self.assertGreater(cluster.json("submit", "--paused", "--", "true")["id"], 1 << 30)
        # They are now the originals.
        cluster.run("fault", "kill", *FOUNDERS)
        forget_memory(cluster)
        cluster.run("up")
        self.assertEqual(cluster.text("ls", "/"), "earlier")

    def test_so_do_files_that_are_written_in_place(self) -> None:
        for options in ("-a", "-r"):
            cluster = self.restore(f'rm -r "$1"/nodes/s?/data/replica/store; cp {options} "$0"/. "$1"')
            self.assert_waits(cluster)
            cluster.run("down")

    def test_so_do_those_of_a_restore_that_goes_by_content(self) -> None:
        self.assert_waits(self.restore('rm -r "$1"/nodes/s?/data/replica/store; cd "$0"; find -type f | '
                                       'while read f; do cmp -s $f "$1"/$f || cp --parents $f "$1"; done'))

    def test_so_do_those_that_are_restored_while_the_clock_is_behind(self) -> None:
        self.assert_waits(self.restore('rm -r "$1"; cp -a "$0" "$1"; '
                                       'find "$1" -type f -exec touch -m -r {} -d "+1 hour" {} ";"'))

    @known_bug("a backup that 0.3.0 wrote has no stamp, and passes for the original")
    def test_so_do_those_that_an_earlier_release_wrote(self) -> None:
        cluster = self.restore('rm -r "$1"; cp -a "$0" "$1"; rm "$1"/nodes/s?/data/replica/original.stamp')
        cluster.run("node", "start", *FOUNDERS, "--timeout", 30, status=None)
        cluster.error("ls", "/", "--timeout", 10)

    def test_new_modes_and_hard_links_make_no_copy(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "/kept")
        cluster.run("down")
        subprocess.run(["chmod", "-R", "u+r", cluster.dir], check=True)
        subprocess.run(["cp", "-al", cluster.dir, cluster.root / "links"], check=True)
        forget_memory(cluster)
        cluster.run("up")
        self.assertEqual(cluster.text("ls", "/"), "kept")

    @known_bug("where no new stamp can be made, a new mode makes the data pass for a copy")
    def test_nor_do_new_modes_on_a_full_file_system(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("down")
        stamps = [cluster.data(name) / "replica/original.stamp" for name in FOUNDERS]
        # A folder in the next stamp's place refuses it, as a full file system does.
        for stamp in stamps:
            stamp.with_suffix(".next").unlink(missing_ok=True)
            stamp.with_suffix(".next").mkdir()
        cluster.run("up")
        for stamp in stamps:
            eventually(lambda stamp=stamp: (status := stamp.stat()).st_mtime > status.st_ctime)
        cluster.run("down")
        eventually(lambda: all(stamp.stat().st_mtime + 0.1 < time.time() for stamp in stamps))
        subprocess.run(["chmod", "-R", "u+r", cluster.dir], check=True)
        forget_memory(cluster)
        cluster.run("up", "--timeout", 5)

    @unittest.skipUnless(os.geteuid() == 0, "it traces the servers")
    def test_nor_does_a_kill_while_the_data_is_being_stamped(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "/kept")
        for pid in [cluster.nodes()[name]["pid"] for name in FOUNDERS]:
            subprocess.run(["strace", "-f", "-e", "inject=utimensat:error=EIO:signal=KILL", "-e", "utimensat",
                            "-p", str(pid)], check=True, capture_output=True, timeout=120)
        forget_memory(cluster)
        cluster.run("up")
        self.assertEqual(cluster.text("ls", "/"), "kept")

    def test_the_latest_data_may_move_to_another_disk_of_the_same_machine(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "/kept")
        cluster.run("fault", "kill", *FOUNDERS)
        for name in FOUNDERS:
            subprocess.run(["sh", "-ec", 'cp -a "$0" "$0.new"; rm -r "$0"; mv "$0.new" "$0"',
                            cluster.data(name)], check=True)
        cluster.run("up")
        self.assertEqual(cluster.text("ls", "/"), "kept")

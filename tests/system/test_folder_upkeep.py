"""Ordinary commands, interrupted or given by the wrong user, leave a cluster's folder that works."""

import os
import tomllib
import unittest

from cluster import ClusterTest


class FolderUpkeep(ClusterTest):
    shape = None

    def test_up_finishes_what_an_interrupted_one_began(self) -> None:
        for last_made in ("nodes/s0/data", "wick.toml"):
            with self.subTest(last_made):
                cluster = self.new_cluster()
                shape = ("up", "--processors", 1, "--workstations", 2)
                with cluster.start(*shape) as first:
                    while not (cluster.dir / last_made).exists() and first.poll() is None:
                        pass
                    first.kill()
                founded = (cluster.dir / "wick.toml").exists()
                again = cluster.json(*(["up"] if founded else shape))
                self.assertEqual((again["servers"], again["processors"], again["workstations"]), (3, 1, 2))

    def test_slots_are_changed_however_the_settings_are_written(self) -> None:
        cluster = self.new_cluster().up()
        file = cluster.dir / "wick.toml"
        written = file.read_text().replace("slots = 2", "'slots' = 2 # two").replace("\n", "\r\n")
        file.write_bytes(b"\xef\xbb\xbf" + written.encode())
        cluster.run("up", "--slots", 3)
        cluster.run("ls", "/")
        self.assertEqual(tomllib.loads(file.read_text())["slots"], 3)
        self.assertIn("# retention", file.read_text())

    def test_commands_work_once_their_usual_node_has_gone(self) -> None:
        cluster = self.new_cluster().up(servers=4, workstations=0)
        cluster.run("server", "retire", "s0", "--timeout", 120)
        cluster.run("ls", "/")

    @unittest.skipUnless(os.geteuid() == 0, "it needs root")
    def test_root_starts_no_node_in_another_users_folder(self) -> None:
        cluster = self.new_cluster().up()
        before = cluster.nodes()["s0"]["pid"]
        os.chown(cluster.dir / "nodes", 65534, 65534)
        for command in (["node", "restart", "s0"], ["node", "start", "s0"], ["node", "run", "s0"], ["up"],
                        ["user", "add", "ann"]):
            self.assertIn("belongs to user 65534", cluster.error(*command))
        self.assertEqual(cluster.nodes()["s0"]["pid"], before)


if __name__ == "__main__":
    unittest.main()

"""Servers whose wick.toml files have been edited apart."""

import time

from cluster import ClusterTest, known_bug


class SettingsThatDiffer(ClusterTest):
    shape = None

    @known_bug("each server goes by its own retention, in the groups that it leads")
    def test_one_servers_shorter_retention_erases_no_history(self) -> None:
        cluster = self.new_cluster().up()
        cluster.write_settings(retention="1s")
        cluster.run("node", "restart", "s0")
        paths = [f"/d{number}/file" for number in range(24)]
        for path in paths:
            cluster.run("mkdir", path.removesuffix("/file"))
            for text in (b"old", b"new"):
                cluster.run("put", "-", path, input=text)
        until = time.monotonic() + 5
        while time.monotonic() < until:
            for path in paths:
                self.assertEqual(len(cluster.json("history", path)), 1, path)

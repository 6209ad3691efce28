"""Servers whose wick.toml files have been edited apart."""

import time

from cluster import ClusterTest, eventually


class SettingsThatDiffer(ClusterTest):
    shape = None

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

        eventually(lambda: "safer settings" in (cluster.dir / "nodes/s0/log").read_text())
        for server in ("s1", "s2"):
            cluster.run("status", "--wait")
            cluster.run("node", "restart", server)
        eventually(lambda: not any(cluster.run("history", path, status=None).stdout for path in paths))

    def test_nor_do_most_servers_while_the_one_with_a_longer_retention_is_down(self) -> None:
        cluster = self.new_cluster().up()
        cluster.write_settings(retention="1s")
        for server in ("s0", "s1"):
            cluster.run("node", "restart", server)
            cluster.run("status", "--wait")
        cluster.run("node", "stop", "s2")
        paths = [f"/d{number}/file" for number in range(24)]
        for path in paths:
            cluster.run("mkdir", path.removesuffix("/file"))
            for text in (b"old", b"new"):
                cluster.run("put", "-", path, input=text)
        until = time.monotonic() + 5
        while time.monotonic() < until:
            for path in paths:
                self.assertEqual(len(cluster.json("history", path)), 1, path)

    def test_jobs_get_the_network_only_once_every_server_allows_it(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        cluster.write_settings(jobs_may_use_network=True)
        for server in ("s0", "s1", "s2"):
            self.assertIn("does not let jobs", cluster.error("run", "--network", "--", "true", status=125))
            cluster.run("node", "restart", server)
            cluster.run("status", "--wait")
        eventually(lambda: cluster.run("run", "--network", "--", "true", status=None).returncode == 0)

    def test_nor_does_a_shorter_job_memory_forget_jobs(self) -> None:
        cluster = self.new_cluster().up(processors=1)

        def leader() -> str:
            return next(each["leader"] for each in cluster.json("status")["groups"] if each["name"] == "run")

        edited = eventually(leader)
        cluster.write_settings(job_memory="1m")
        cluster.run("node", "restart", edited)
        eventually(lambda: leader() == edited, 60)
        cluster.run("run", "--name", "kept", "--", "true")
        until = time.monotonic() + 90
        while time.monotonic() < until:
            self.assertIn("kept", cluster.text("jobs"))
            time.sleep(1)

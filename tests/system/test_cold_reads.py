"""Large reads go through further loops of a real process, and still bring exactly the saved bytes."""

import hashlib
import os

from cluster import ClusterTest


class ColdReads(ClusterTest):
    shape = {"processors": 1}

    def test_a_job_and_the_benchmark_read_a_large_file_under_loss_with_a_server_dead(self) -> None:
        data = os.urandom(20_000_000)
        self.cluster.run("mkdir", "/cold")
        self.cluster.run("put", "-", "/cold/large", input=data)
        self.cluster.run("put", "-", "/cold/small", input=data[:100_000])
        self.cluster.run("fault", "net", "--loss", 2, "--delay", "500us")
        self.cluster.run("fault", "kill", self.cluster.json("stat", "/cold/large")["servers"][0])
        said = self.cluster.text("run", "--", "sha256sum", "/wick/cold/large")
        self.assertEqual(said.split()[0], hashlib.sha256(data).hexdigest())
        figures = self.cluster.json("bench", "cold", "--cores", 8, "/cold")
        self.assertEqual((figures["files"], figures["megabytes"]), (2, 20.1))

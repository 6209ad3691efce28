"""Declared outputs in a folder that has two names."""

from cluster import ClusterTest, known_bug


class LinkedOutputs(ClusterTest):
    shape = {"processors": 1}

    def setUp(self):
        self.cluster.run("mkdir", "/out")
        self.cluster.run("put", "-", "/out/frame", input=b"good")
        self.cluster.run("ln", "/out", "/link")

    @known_bug("an output is recognised only by the path that declared it")
    def test_a_failed_job_leaves_an_output_that_it_wrote_through_a_link(self):
        script = "printf half > link/frame; exit 1"
        self.cluster.run("run", "--output", "/out/frame", "--", "sh", "-c", script, status=None)
        self.assertEqual(self.cluster.text("cat", "/out/frame"), "good")

"""A job whose login's root is revoked while it writes."""

import os
import shutil
from pathlib import Path

from cluster import ClusterTest, eventually


class RevokedJobs(ClusterTest):
    shape = {"processors": 1}

    def test_its_draft_is_kept_on_its_processor(self):
        env = {"WICK_LOGIN": self.cluster.text("user", "add", "ann")}
        name = os.urandom(8).hex()
        script = f"exec 3> {name}; echo work >&3; trap exit USR1; echo ready; while :; do sleep .1; done"
        job = self.cluster.text("submit", "--", "sh", "-c", script, env=env)
        eventually(lambda: self.cluster.text("logs", job) == "ready")
        self.cluster.run("cap", "revoke", "/users/ann")
        self.cluster.run("signal", job, "USR1")
        done = self.cluster.run("wait", job, status=None)
        [copy] = eventually(lambda: list(Path("/var/tmp").glob(f"wick-unsaved-*/{name}")))
        self.addCleanup(shutil.rmtree, copy.parent)
        eventually(lambda: copy.read_bytes() == b"work\n")
        self.assertNotEqual(done.returncode, 0)

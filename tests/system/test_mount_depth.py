"""A user decides how deep a tree is, and no depth harms a mount or a processor."""

import os

from cluster import eventually
from mounts import MountTest, shell

NEST = """python3 -c '
import os
for _ in range({}):
    os.mkdir("d"); os.chdir("d")
open("file", "w").write("deep")
assert open("file").read() == "deep"
{}'"""


class DepthTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def test_a_job_nests_directories_deeply_and_crashes_while_it_writes_there(self):
        ending = 'os.write(os.open("half", os.O_CREAT | os.O_WRONLY), b"half"); os.abort()'
        self.job(NEST.format(8000, ending) + " || true", status=125, seconds=300)
        self.job("true")

    def test_a_mount_ends_with_a_deep_tree_in_its_cache(self):
        (self.a / "d").mkdir()
        self.cluster.run("ln", self.name, f"{self.name}/d/d")
        mount, folder = self.new_mount("w0")
        shell("python3 -c 'import os\nfor _ in range(8000): os.chdir(\"d\")'", folder)
        mount.unmount()
        self.assertEqual(mount.process.wait(120), 0)

    def test_a_job_moves_a_directory_into_the_one_that_had_its_name(self):
        (self.a / "out").mkdir()
        script = "touch ready; until [ -e go ]; do sleep .05; done; mv $0/out latest; touch latest/f"
        job = self.cluster.text("submit", "--cwd", f"{self.name}/out", "--", "sh", "-ec", script,
                                f"/wick{self.name}")
        eventually((self.a / "out/ready").exists)
        shell("mv out out.old; mkdir out; touch out.old/go", self.a)
        self.cluster.run("wait", job)
        self.assertEqual(os.listdir(self.b / "out.old/latest"), ["f"])

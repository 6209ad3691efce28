"""`wick restore -r` names whatever else the user may have meant."""

import subprocess

from cluster import WICK
from mounts import MountTest, shell


class RestoringTrees(MountTest):
    def restore_after(self, script, target, folder="."):
        shell(f"mkdir -p shot/renders; echo good > shot/renders/frame; {script}", self.a)
        return subprocess.run([WICK, "restore", "-r", target], cwd=self.a / folder, env=self.cluster.env,
                              capture_output=True, text=True)

    def test_a_removed_folder_above_the_target_is_named(self):
        done = self.restore_after("rm -r shot; mkdir -p shot/renders", "shot/renders")
        self.assertEqual(done.returncode, 1)
        self.assertIn("nothing was restored", done.stderr)
        self.assertIn("shot: this directory above the target has taken the name of a removed", done.stderr)

    def test_one_that_was_only_renamed_is_not(self):
        done = self.restore_after("mv shot old; mkdir -p shot/renders", "shot/renders")
        self.assertEqual((done.returncode, done.stderr), (1, "wick: nothing was restored\n"))

    def test_a_dot_counts_as_the_folders_name(self):
        done = self.restore_after("rm -r shot; mkdir shot", ".", "shot")
        self.assertEqual(done.returncode, 1)
        self.assertIn("shot has taken the name of a removed directory", done.stderr)

    def test_a_link_that_is_not_entered_is_named(self):
        for name in ("assets", "mine"):
            (self.a / name).mkdir()
        self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/mine/link")
        done = self.restore_after("echo x > assets/f; rm mine/link/f", "mine")
        self.assertEqual(done.returncode, 1)
        self.assertIn("nothing was restored", done.stderr)
        self.assertIn("link: it is a link, and was not entered", done.stderr)

    def test_names_come_back_in_batches_and_past_one_that_cannot(self):
        local = self.cluster.scratch / "frames"
        local.mkdir()
        for number in range(600):
            (local / f"{number:03}").write_text(str(number))
        self.cluster.run("put", "-r", local, f"{self.name}/frames")
        self.cluster.run("cap", "revoke", self.cluster.text("cap", "show", f"{self.name}/frames/599"))
        self.cluster.run("rm", "-r", f"{self.name}/frames")
        self.assertIn(b"599", self.cluster.run("restore", "-r", f"{self.name}/frames", status=1).stderr)
        back = self.cluster.json("ls", f"{self.name}/frames")
        self.assertEqual([entry["name"] for entry in back], [f"{number:03}" for number in range(599)])
        # The names of one commit share a version.
        self.assertEqual(len({entry["version"] for entry in back[:512]}), 2)

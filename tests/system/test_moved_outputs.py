"""Declared outputs whose paths the job itself changes."""

import os

from cluster import eventually, known_bug
from mounts import MountTest, shell


class MovedOutputs(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_an_output_is_held_behind_symlinks_that_its_job_changes(self):
        shell("mkdir v1 v2; echo good | tee v1/f > v2/f", self.a)
        for before in (":", "ln -s v1 latest"):
            for change in ("ln -sfn v2 latest", "ln -sfn $PWD/v2 latest", "ln -sfn /wick/$TOP/v2 latest",
                           "rm -f latest; mkdir latest"):
                for status, text in ((1, "good\n"), (0, "new\n")):
                    shell(f"rm -rf latest; echo good > v2/f; {before}", self.a)
                    self.job(f"{change}; echo new > latest/f; exit {status}", "--output=latest/f",
                             f"--env=TOP={self.name}", status=status)
                    if "mkdir" in change:
                        self.assertEqual(os.listdir(self.b / "latest"), [] if status else ["f"])
                    else:
                        self.assertEqual((self.b / "v2/f").read_text(), text, (before, change))
        self.assertEqual((self.b / "v1/f").read_text(), "good\n")

    def test_a_file_may_take_the_name_of_a_removed_output_whose_folder_has_moved(self):
        shell("mkdir out; echo old > out/f", self.a)
        self.job("rm out/f; mv out draft; echo keep > draft/f; mkdir out; echo new > out/f", "--output=out/f")
        self.assertEqual(shell("cat draft/f out/f", self.b), "keep\nnew\n")
        self.job("rm out/f; mv out work; echo newer > work/f; cat work/f; mv work out", "--output=out/f")
        self.assertEqual((self.b / "out/f").read_text(), "newer\n")

    def test_a_linked_output_that_a_failed_job_moved_aside_keeps_its_count(self):
        shell("echo one > o; ln o snapshot", self.a)
        self.job("mv o o.bak; echo half > o; exit 1", "--output=o", status=1)
        self.assertFalse(os.path.samefile(self.b / "o", self.b / "o.bak"))
        self.assertEqual(shell("stat -c %h o snapshot o.bak; cat o.bak", self.b), "2\n2\n1\none\n")

    def hold_output(self, script, meanwhile):
        """Runs a job that writes `out`, and does something on a workstation before it ends."""
        script += "; touch written; until [ -e go ]; do sleep .05; done; rm written go"
        job = self.cluster.text("submit", "--cwd", self.name, "--output=out", "--", "sh", "-ec", script)
        eventually((self.b / "written").exists)
        shell(f"cp out built; {meanwhile}; touch go", self.b)
        self.cluster.run("wait", job)

    def test_an_output_stays_older_than_a_source_that_was_changed_in_any_way(self):
        for source, script, edit in (("in/f", "cat 0<> in/f > out", "echo 2 > in/f"),
                                     ("in/f", "chmod +x in/f; cat in/f > out", "echo 2 > in/f"),
                                     ("in/f", "ln in/f own; cat own > out", "rm in/f; echo 2 > in/f"),
                                     ("in/f", "cat in/f > out", "mv in old; mkdir in; echo 2 > in/f"),
                                     ("link", "cat link > out", "echo 2 > new; ln -sfn new link")):
            with self.subTest(script + edit):
                shell("rm -rf ./*; mkdir in; echo 0 > out; echo 1 > in/f; ln -s in/f link", self.a)
                self.hold_output(script, edit)
                self.assertLess((self.b / "out").stat().st_mtime_ns, (self.b / source).stat().st_mtime_ns)

    @known_bug("an output whose time its job has set looks older than what was built from its old version")
    def test_an_output_that_is_moved_in_from_tmp_is_newer_than_what_was_built_meanwhile(self):
        shell("echo old > out", self.a)
        self.hold_output("echo new > /tmp/t; mv /tmp/t out", ":")
        self.assertGreater((self.b / "out").stat().st_mtime_ns, (self.b / "built").stat().st_mtime_ns)

    @known_bug("a job cannot put a symlink where it has removed its outputs' folder")
    def test_a_symlink_may_take_the_place_of_a_removed_folder_of_outputs(self):
        shell("mkdir out; echo old > out/f", self.a)
        self.job("mkdir v2; echo new > v2/f; rm -rf out; ln -s v2 out", "--output=out/f")

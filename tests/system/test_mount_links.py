"""Removing a link to a directory through a mount does not leave that directory emptied."""

import os
import shutil
import unittest

from mounts import MountTest, shell

LOOK = "find assets -printf '%p %m %s %l\\n' | sort; cat assets/a assets/1/2/z"
REMOVERS = ["cp /bin/rm /dev/shm/$$; trap 'rm /dev/shm/$$' EXIT; ! /dev/shm/$$ -rf shot/assets",
            "! find shot/assets -delete",
            "python3 -c 'import shutil; shutil.rmtree(\"shot/assets\", ignore_errors=True)'",
            "mkdir -p empty; rsync -r --delete empty/ shot || :"]


class Links(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        shell("""mkdir -p assets/1/2/3 shot; ln -s a assets/s; echo old | tee assets/a > assets/gone
                 for d in assets assets/1 assets/1/2; do echo $d | tee $d/a > $d/z; done
                 rm assets/gone""", self.a)
        self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/shot/assets")

    def expect_no_harm(self):
        before = shell(LOOK, self.b)
        for remover in REMOVERS:
            for run in (lambda script: shell(script, self.a), self.job):
                with self.subTest(remover):
                    self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/shot/assets")
                    # The view through the link comes from the caches that saw the removals.
                    run(f"({remover}); (test ! -e shot/assets || cd shot; {LOOK}) > seen")
                    self.assertEqual(shell(LOOK, self.b), before)
                    self.assertEqual((self.b / "seen").read_text(), before)

    def test_whatever_program_removes_it_as_a_tree(self):
        self.expect_no_harm()
        shell("rmdir shot/assets", self.a)

    def test_even_if_the_program_is_refused_a_part_and_never_gets_to_the_link(self):
        shell("mkdir -p other/d; touch other/d/f", self.a)
        self.cluster.run("seal", f"{self.name}/other", f"{self.name}/assets/1/sealed")
        self.expect_no_harm()

    def test_or_that_directory_has_a_link_of_its_own(self):
        shell("mkdir -p other/d; touch other/d/f", self.a)
        self.cluster.run("ln", f"{self.name}/other", f"{self.name}/assets/1/other")
        self.expect_no_harm()

    def test_or_another_machine_adds_a_name_meanwhile(self):
        link = self.a / "shot/assets"
        for name in os.listdir(link):
            shutil.rmtree(link / name) if name == "1" else os.unlink(link / name)
        (self.b / "assets/new").touch()
        self.assertRaises(PermissionError, link.rmdir)
        self.assertEqual(sorted(os.listdir(self.b / "assets")), ["1", "a", "new", "s", "z"])
        link.rmdir()

    def test_a_refusal_does_not_undo_a_program_that_is_only_tidying(self):
        shell("mkdir other; touch other/f; rm assets/[asz]", self.a)
        self.cluster.run("seal", f"{self.name}/other", f"{self.name}/assets/1/sealed")
        shell("! find shot/assets -name '[fz]' -delete", self.a)
        self.assertEqual(shell("find assets -name z", self.b), "")

    def test_what_was_removed_on_purpose_stays_removed(self):
        link = self.a / "shot/assets"
        shell("find shot/assets -name z -delete", self.a)
        os.listdir(link)
        (link / "a").unlink()
        link.rmdir()
        self.assertEqual(shell("find assets | sort", self.b).split(),
                         ["assets", "assets/1", "assets/1/2", "assets/1/2/3", "assets/1/2/a", "assets/1/a",
                          "assets/s"])
        self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/shot/assets")
        shell("find shot/assets -mindepth 1 -delete; rmdir shot/assets", self.a)
        self.assertEqual(os.listdir(self.b / "assets"), [])


if __name__ == "__main__":
    unittest.main()

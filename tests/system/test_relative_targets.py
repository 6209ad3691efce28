"""A target means the same as the path that it looks like, or is refused."""

import os
import subprocess
import sys

from cluster import WICK
from mounts import MountTest, shell

import wick


class Targets(MountTest):
    shape = {"workstations": 2, "processors": 0}

    def typed(self, folder, *words, status=0):
        done = subprocess.run(list(map(str, words)), env=self.cluster.env, cwd=folder, text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=120)
        self.assertEqual(done.returncode, status, done.stderr)
        return (done.stderr if status else done.stdout).strip()

    def test_in_a_mount_it_goes_from_the_present_folder(self):
        self.cluster.run("mkdir", "/cache")
        self.cluster.run("put", "-", "/gone", input=b"restorable")
        self.cluster.run("rm", "/gone")
        shell("mkdir -p shot/cache; echo new > notes", self.a)
        here = self.a / "shot"
        self.typed(here, WICK, "rm", "-r", "cache")
        self.typed(here, WICK, "put", "../notes", ".")
        self.typed(here, WICK, "mv", "notes", "../moved")
        self.typed(here, WICK, "forget", "-r", ".")
        self.typed(here, sys.executable, "-c", "import wick; wick.connect().save('saved', b'x')")
        self.assertEqual(shell("find . -type f | sort; ls shot", self.b),
                         "./moved\n./notes\n./shot/saved\nsaved\n")
        self.cluster.run("stat", "/cache")
        self.cluster.run("restore", "/gone")
        self.assertEqual(self.typed(here, WICK, "cap", "restrict", ".", "r"),
                         self.cluster.text("cap", "restrict", f"{self.name}/shot", "r").strip())
        self.typed(here, WICK, "cap", "revoke", ".", status=1)
        self.assertEqual(self.typed(self.cluster.scratch, WICK, "cat", "gone"), "restorable")

    def test_a_full_path_in_the_mount_means_what_it_does_to_other_programs(self):
        top = self.mounts[0].path
        (self.cluster.scratch / "way").symlink_to(self.a)
        for number, here in enumerate((self.a, self.cluster.scratch / "way")):
            script = f"""cd {here}; "$0" mkdir -p "$PWD/{number}/new"; echo x | "$0" put - "$PWD/{number}/f"
                         "$0" mv "$PWD/{number}/f" "$PWD/{number}/new/../g"
                         {sys.executable} -c 'import sys, wick; wick.connect().save(sys.argv[1], b"y")' \\
                             "$PWD/{number}/new/h" """
            self.typed(self.a, "bash", "-ec", script, WICK)
            self.assertEqual(shell(f"cd {number}; find . | sort", self.b).split(),
                             [".", "./g", "./new", "./new/h"])
        self.assertNotIn(top.parts[1], os.listdir(top))
        self.assertEqual(self.typed(self.a, WICK, "ls", top).split(), sorted(os.listdir(top)))

    def test_it_is_refused_if_the_name_space_has_the_mounts_folder_too(self):
        top = self.mounts[0].path
        self.cluster.run("mkdir", "-p", f"{self.a}/stored")
        self.addCleanup(self.cluster.run, "rm", "-r", f"/{top.parts[1]}")
        (self.a / "mounted").mkdir()
        self.assertIn(f"/.{self.name} for", self.typed(self.a, WICK, "rm", "-r", self.a, status=1))
        self.assertEqual(self.typed(self.a, WICK, "ls", f"/.{self.a}"), "stored")
        self.assertEqual(self.typed(self.a, WICK, "ls", f"/.{self.name}"), "mounted")

    def test_dots_lead_to_a_folder_but_are_no_name_to_change(self):
        shell("mkdir -p shot/empty take deep/er; touch f deep/v shot/v; ln -s ../deep/er shot/l", self.a)
        before = shell("find . | sort", self.b)
        for words in (["mv", "../../take", "."], ["ln", "../../f", "."], ["rm", "-r", ".."], ["rm", "."],
                      ["rm", "-r", "../."], ["rm", "../l/../v"], ["cap", "revoke", ".."]):
            self.typed(self.a / "shot/empty", WICK, *words, status=1)
        self.assertEqual(shell("find . | sort", self.b), before)
        self.assertEqual(self.typed(self.a / "shot/empty", WICK, "ls", "..").split(), ["empty", "l", "v"])

    def test_ls_and_du_show_the_folder_that_relative_targets_start_from(self):
        shell("mkdir shot; echo x > shot/plate", self.a)
        self.assertEqual(self.typed(self.a / "shot", WICK, "ls"), "plate")
        self.assertIn("plate", self.typed(self.a / "shot", WICK, "du"))
        for command in ("ls", "du"):
            self.assertIn(self.name.strip("/"), self.typed(self.cluster.scratch, WICK, command).split())

    def test_it_is_refused_in_a_folder_that_has_lost_its_path(self):
        shell("mkdir shot", self.a)
        script = 'cd shot; mv "$1/shot" "$1/old"; mkdir -p "$1/shot/cache"; "$2" rm -r cache'
        self.assertIn("present folder", self.typed(self.a, "sh", "-c", script, "sh", self.b, WICK, status=1))
        self.assertEqual(os.listdir(self.b / "shot"), ["cache"])

    def test_python_gives_no_file_a_name_that_ends_in_a_slash(self):
        shell("mkdir folder; echo a > a", self.a)
        with wick.connect(dir=self.cluster.dir) as w:
            a, done = f"{self.name}/a", f"{self.name}/done/"
            for call in (lambda: w.rename(a, done), lambda: w.save(done, b"x"), lambda: w.symlink(done, "a"),
                         lambda: w.link(done, w.lookup(a).capability)):
                with self.assertRaisesRegex(wick.Error, "slash"):
                    call()
            self.cluster.run("ln", "-s", "a", done, status=1)
            self.assertEqual(sorted(os.listdir(self.b)), ["a", "folder"])
            w.rename(f"{self.name}/folder", done)
            w.link(f"{self.name}/link/", w.lookup(done).capability)
        self.assertEqual(sorted(os.listdir(self.b)), ["a", "done", "link"])

    def test_dots_and_a_final_slash_follow_only_a_directory(self):
        shell("mkdir -p shot/v3; echo all > notes; echo shot > shot/notes; ln -s shot/v3 latest", self.a)
        before = shell("find . | sort", self.b)
        with wick.connect(dir=self.cluster.dir) as w:
            for ending in ("latest/../notes", "notes/../notes", "missing/../notes", "latest/", "notes/."):
                path = f"{self.name}/{ending}"
                for words in (["rm", path], ["cat", path], ["put", "-", path], ["get", "-r", path, "copy"],
                              ["du", path], ["restore", "-r", path], ["mv", path, f"{self.name}/moved"]):
                    self.cluster.error(*words)
                for call in (w.read, w.lookup, w.destroy, lambda path: w.rename(path, f"{self.name}/moved")):
                    self.assertRaises(wick.Error, call, path)
            self.assertRaisesRegex(wick.Error, "slash", w.rename, f"{self.name}/notes/", f"{self.name}/moved")
        for option in ("--cwd", "--root"):
            self.assertIn("symlink", self.cluster.error("submit", option, f"{self.name}/latest/..", "true"))
        self.assertEqual(shell("find . | sort", self.b), before)
        self.assertEqual(self.cluster.text("cat", f"{self.name}/shot/v3/.././../shot/notes"), "shot")


class Jobs(MountTest):
    shape = {"workstations": 2, "processors": 1}
    typed = Targets.typed

    def test_a_full_path_in_the_mount_is_a_folder_to_start_in_and_a_root(self):
        shell("mkdir -p shot/take other; echo here > shot/take/f", self.a)
        take, shot = self.a / "shot/take", self.a / "shot"
        for flags in (["--cwd", take], ["--root", shot, "--cwd", take], ["--root", shot, "--cwd", "/take"]):
            self.assertEqual(self.typed(self.a, WICK, "run", *flags, "--", "cat", "f"), "here")
        said = self.typed(self.a, WICK, "run", "--root", self.a / "other", "--cwd", take, "--", "true",
                          status=125)
        self.assertIn("outside the job's root", said)
        program = f"import wick; print(wick.connect().submit(['cat', 'f'], cwd='{take}').wait().stdout)"
        self.assertIn("here", self.typed(self.a, sys.executable, "-c", program))

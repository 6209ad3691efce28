"""Removing a link to a directory through a mount does not leave that directory emptied."""

import os
import shutil
import time
import unittest

from cluster import eventually, known_bug
from mounts import MountTest, shell
from test_mount_locks import Holder

LOOK = "find assets -printf '%p %m %s %l\\n' | sort; cat assets/a assets/1/2/z"
REMOVERS = ["cp /bin/rm /dev/shm/$$; trap 'rm /dev/shm/$$' EXIT; ! /dev/shm/$$ -rf shot/assets",
            "! find shot/assets -delete",
            "python3 -c 'import shutil; shutil.rmtree(\"shot/assets\", ignore_errors=True)'",
            "mkdir -p empty; rsync -r --delete empty/ shot || :",
            "! rm -rf shot", "cd shot/assets/1; ! rm -rf ../../../shot", "cd shot/assets; ! rm -rf $PWD",
            "find shot -depth -exec rm -d {} ';'", "! find shot/assets -type f -exec rm {} +",
            "! find shot/assets -type f | xargs rm", "git init -q shot; ! git -C shot clean -fdxq",
            "perl -MFile::Path -e 'rmtree \"shot/assets\"'",
            # These two stop at their first error, and the second waits after its scan.
            "! python3 -c 'import os; [os.remove(d + os.sep + f) for d, _, files in "
            "os.walk(\"shot/assets\", False) for f in files]'",
            "! python3 -c 'import pathlib, time; found = list(pathlib.Path(\"shot\").rglob(\"a\")); "
            "time.sleep(4); found[0].unlink()'"]


class Links(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        shell("""mkdir -p assets/1/2/3 shot; ln -s a assets/s; echo old | tee assets/a > assets/gone
                 for d in assets assets/1 assets/1/2; do echo $d | tee $d/a > $d/z; done
                 rm assets/gone""", self.a)
        self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/shot/assets")

    def expect_no_harm(self, removers=REMOVERS[:4]):
        before = shell(LOOK, self.b)
        for remover in removers:
            for run in (lambda script: shell(script, self.a), self.job):
                with self.subTest(remover):
                    (self.a / "shot").mkdir(exist_ok=True)
                    self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/shot/assets")
                    # The view through the link comes from the caches that saw the removals.
                    run(f"({remover}); (test ! -e shot/assets || cd shot; {LOOK}) > seen")
                    self.assertEqual(shell(LOOK, self.b), before)
                    self.assertEqual((self.b / "seen").read_text(), before)

    def test_whatever_program_removes_it_as_a_tree(self):
        self.expect_no_harm(REMOVERS)
        shell("rmdir shot/assets", self.a)

    def test_even_if_the_program_is_refused_a_part_and_never_gets_to_the_link(self):
        shell("mkdir -p other/d; touch other/d/f", self.a)
        self.cluster.run("seal", f"{self.name}/other", f"{self.name}/assets/1/sealed")
        self.expect_no_harm()

    def test_or_that_directory_has_a_link_of_its_own(self):
        shell("mkdir -p other/d; touch other/d/f", self.a)
        self.cluster.run("ln", f"{self.name}/other", f"{self.name}/assets/1/other")
        self.expect_no_harm()

    @known_bug("names that a walk has found behind a link are removed if they are given as arguments")
    def test_or_a_shell_passes_the_names_on(self):
        before = shell(LOOK, self.b)
        shell("rm $(find shot/assets -name a -path '*/1/*') || :", self.a)
        self.assertEqual(shell(LOOK, self.b), before)

    @known_bug("names that a walk has found behind a link are removed if they pass a filter")
    def test_or_a_filter_does(self):
        before = shell("find assets", self.b)
        shell("find shot | sort -r | xargs rm -d || :", self.a)
        self.assertEqual(shell("find assets", self.b), before)

    @known_bug("a walk may rename the files behind a link away")
    def test_or_the_program_removes_by_renaming(self):
        before = shell("find assets", self.b)
        shell("mkdir empty; rsync -r --delete --backup --backup-dir=../old empty/ shot || :", self.a)
        self.assertEqual(shell("find assets", self.b), before)

    @known_bug("a hand-written remover that is given a link takes its top folder's files")
    def test_or_it_has_only_glanced_at_the_link(self):
        Holder(self, self.a)("for name in sorted(os.listdir('shot/assets'))[::-1]: "
                             "os.remove('shot/assets/' + name)")
        self.assertEqual(sorted(os.listdir(self.b / "assets")), ["1", "a", "s", "z"])

    @known_bug("only a walk that opens with O_NOFOLLOW binds the commands that it starts")
    def test_or_a_shells_pattern_finds_the_names(self):
        before = shell("find assets", self.b)
        shell("shopt -s globstar; rm shot/**/2/z* || :", self.a)
        self.assertEqual(shell("find assets", self.b), before)

    def test_or_a_command_of_its_own_makes_files_there(self):
        script = """export LC_ALL=C; touch assets/1/2/log
                    find shot -depth -name log -exec gzip {} ';' -o -name 2 -delete 2> said || :
                    grep -q 'not permitted' said; test ! -e assets/1/2/log; rm assets/1/2/log.gz"""
        shell(script, self.a)
        self.job(script)

    def test_or_another_machine_adds_a_name_meanwhile(self):
        link = self.a / "shot/assets"
        for name in sorted(os.listdir(link)):
            self.assertRaises(PermissionError, shutil.rmtree if name == "1" else os.unlink, link / name)
            (self.b / "assets/new").touch()
        link.rmdir()
        self.assertEqual(sorted(os.listdir(self.b / "assets")), ["1", "a", "new", "s", "z"])

    def test_ordinary_work_there_may_remove(self):
        script = """cp -r assets/1 shot/assets/copy; ls -lR shot > /dev/null; touch shot/assets/{x,y}.o
                    rm shot/assets/*.o; rm -r shot/assets/copy; gzip -rq shot/assets || :
                    gunzip -rq shot/assets || :; test -e assets/1/2/z -a ! -e assets/1/2/z.gz
                    rm -rf first; cp -a assets first; cd shot/assets; cp -r 1 sub; rm -r sub
                    printf 'clean:\\n\\trm *.o; find . -name "*.tmp" -delete\\n' > Makefile
                    touch b.o 1/c.tmp; make -s clean; test ! -e b.o -a ! -e 1/c.tmp
                    echo 'import glob, os; [os.remove(f) for f in glob.glob(os.getcwd() + "/*.py")]' > tidy.py
                    python3 tidy.py; tar cf ../all.tar .; tar xf ../all.tar --no-same-owner
                    g="git -c user.name=a -c user.email=a@b"; $g init -q; $g add a; $g commit -qm one
                    $g add .; $g commit -qm two; $g checkout -q HEAD~; test ! -e z -a ! -e 1/a
                    touch junk; cd ../..; git -C shot/assets clean -fq; test ! -e assets/junk
                    rsync -a --delete first/ shot/assets/; diff -r first assets"""
        shell(script, self.a)
        self.job(script)

    def test_a_program_that_lists_under_a_lock_file_may_remove_that(self):
        program = Holder(self, self.a)
        for take, end in ("os.mkdir", "os.rmdir"), ("os.mknod", "os.remove"):
            self.assertEqual(program(f"lock = 'shot/assets/lock'; {take}(lock); os.listdir('shot/assets'); "
                                     f"{end}(lock)"), "ok")
        self.assertEqual(program("import shutil; os.makedirs(lock + '/inner'); shutil.rmtree(lock)"), "ok")

    def test_even_if_it_has_made_that_under_another_name(self):
        program = Holder(self, self.a)
        self.assertEqual(program("lock = 'shot/assets/lock'; os.mkdir(lock + '.new'); "
                                 "os.mknod(lock + '.new/me'); os.rename(lock + '.new', lock)"), "ok")
        self.assertEqual(program("list(os.walk('shot/assets')); os.remove(lock + '/me'); os.rmdir(lock)"),
                         "ok")
        self.assertEqual(program("os.remove('shot/assets/a')"), "EPERM")

    def test_what_was_removed_on_purpose_stays_removed(self):
        before = set(shell("find assets", self.b).split())
        self.assertEqual(Holder(self, self.a)("link = 'shot/assets'; os.listdir(link); "
                                              "os.unlink(link + '/a'); os.rmdir(link)"), "ok")
        self.assertEqual(before ^ set(shell("find assets", self.b).split()), {"assets/a"})

    @known_bug("a program that has only glanced at a link may not remove an older folder there as a tree")
    def test_a_script_there_may_remove_a_tree_that_it_is_given(self):
        (self.a / "assets/tool.py").write_text("import shutil, sys; shutil.rmtree(sys.argv[1])")
        shell("python3 shot/assets/tool.py shot/assets/1", self.a)

    def test_make_may_remove_a_failed_target_and_a_script_there_a_name_that_it_is_given(self):
        (self.a / "shot/Makefile").write_text(".DELETE_ON_ERROR:\n%.exr: %\n\techo half > $@; false\n")
        (self.a / "assets/tool.py").write_text("import colorsys, os, sys; os.remove(sys.argv[1])")
        script = """cd shot; make -k assets/{,1/}a.exr || :; touch assets/old
                    python3 assets/tool.py assets/old; test -z "$(find assets -name '*.exr')" """
        shell(script, self.a)
        self.job(script)

    def test_so_may_a_program_that_has_shown_a_listing_to_its_user(self):
        browser = Holder(self, self.a)

        def removes_after_a_rest():
            browser("os.listdir('shot'); os.listdir('shot/assets')")
            time.sleep(4)
            return browser("os.remove('shot/assets/a')") == "ok"

        eventually(removes_after_a_rest)
        self.assertNotIn("a", os.listdir(self.b / "assets"))


if __name__ == "__main__":
    unittest.main()

"""A writable link to a directory is a symlink on a mount, so no remover of trees empties that directory."""

import errno
import os
import shutil
import sys
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import WICK, known_bug
from mounts import MountTest, failing_with, shell

FILL = """mkdir -p assets/1/2/3 shot; ln -s a assets/s
          for d in assets assets/1 assets/1/2; do echo $d | tee $d/a > $d/z; done"""
LOOK = """find assets shot -printf '%p %y\\n' 2> /dev/null | sort || :; grep -r . assets | sort || :
          test ! -e shot/assets || find shot/assets/ | sort"""
REMOVERS = ["cp /bin/rm /dev/shm/$$; trap 'rm /dev/shm/$$' EXIT; /dev/shm/$$ -rf shot/assets",
            "find shot/assets -delete",
            "python3 -c 'import shutil; shutil.rmtree(\"shot/assets\", ignore_errors=True)'",
            "mkdir -p empty; rsync -r --delete empty/ shot",
            "rm -rf shot", "cd shot/assets/1; rm -rf ${PWD%/*/*}", "cd shot/assets; rm -rf $PWD",
            "find shot -depth -exec rm -d {} ';'", "find shot/assets -type f -exec rm {} +",
            "find shot/assets -type f | xargs rm",
            "git init -q shot; git -C shot clean -fdxq; rm -rf shot/.git",
            "perl -MFile::Path -e 'rmtree \"shot/assets\"'",
            "python3 -c 'import os; [os.remove(d + os.sep + f) for d, _, files in os.walk(\"shot\", False) "
            "for f in files]'",
            "python3 -c 'import pathlib; [f.unlink() for f in pathlib.Path(\"shot\").rglob(\"a\")]'",
            "rm $(find shot/assets -name a -path '*/1/*')", "rm $(find shot -type f)",
            "find shot | sort -r | xargs rm -d",
            "mkdir -p empty; rsync -r --delete --backup --backup-dir=../old empty/ shot; rm -rf old",
            "shopt -s globstar; rm shot/**/2/z*",
            "touch assets/1/2/log; find shot -depth -name log -exec gzip {} ';' -o -name 2 -delete; "
            "rm assets/1/2/log"]
LONGEST = "n" * 255


class Links(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        shell(FILL, self.a)
        self.link()
        # The control has the same folders on a local disk, with a symlink for the link.
        self.local = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shell(FILL + "; ln -s ../assets shot/assets", self.local)

    def link(self, name="assets", to="assets"):
        self.cluster.run("ln", f"{self.name}/{to}", f"{self.name}/shot/{name}")

    def typed(self, script, folder):
        exports = "".join(f"export {name}='{value}'; " for name, value in self.cluster.env.items()
                          if name.startswith("WICK_") or name == "PYTHONPATH")
        return shell(f'{exports}wick() {{ "{WICK}" "$@"; }}; cd "$1"; {script}', self.a, folder)

    def expect_no_harm(self, removers=REMOVERS[:4]):
        library = "find assets -printf '%p %m %s %l\\n'; grep -r . assets"
        before = shell(library, self.b)
        for remover in removers:
            # The view afterwards comes from the caches that saw the removals.
            script = f"({remover}) 2> /dev/null || :; ({LOOK}) > seen"
            shell(f"mkdir -p shot; ln -sfn ../assets shot/assets; {script}", self.local)
            for run in (lambda script: shell(script, self.a), self.job):
                with self.subTest(remover):
                    (self.a / "shot").mkdir(exist_ok=True)
                    self.link()
                    run(script)
                    self.assertEqual(shell(library, self.b), before)
                    self.assertEqual((self.b / "seen").read_text(), (self.local / "seen").read_text())

    def expect_as_on_a_local_disk(self, script):
        """In a mount and then in a job, so the script must be one that can be repeated."""
        for run in (lambda script: shell(script, self.a), lambda script: self.job(script).stdout.decode()):
            self.assertEqual(run(script), shell(script, self.local))
            self.assertEqual(shell(LOOK, self.b), shell(LOOK, self.local))

    def test_whatever_program_removes_it_as_a_tree(self):
        self.expect_no_harm(REMOVERS)

    def test_even_if_that_directory_has_a_sealed_part(self):
        shell("mkdir -p other/d; touch other/d/f", self.a)
        self.cluster.run("seal", f"{self.name}/other", f"{self.name}/assets/1/sealed")
        shell("mkdir -p assets/1/sealed/d; touch assets/1/sealed/d/f", self.local)
        self.expect_no_harm()

    def test_or_a_link_of_its_own(self):
        for top in (self.a, self.local):
            shell("mkdir -p other/d; touch other/d/f", top)
        self.cluster.run("ln", f"{self.name}/other", f"{self.name}/assets/1/other")
        (self.local / "assets/1/other").symlink_to("../../other")
        self.expect_no_harm()
        self.assertTrue((self.b / "other/d/f").exists())

    def test_a_program_that_follows_it_removes_what_it_names_while_others_add_names(self):
        for top, other in ((self.a, self.b), (self.local, self.local)):
            os.listdir(top), os.listdir(top / "shot")
            link = top / "shot/assets"
            for name in sorted(os.listdir(link)):
                (shutil.rmtree if name == "1" else os.unlink)(link / name)
                (other / "assets/new").touch()
            with failing_with(self, errno.ENOTDIR):
                link.rmdir()
            link.unlink()
            self.assertEqual((os.listdir(other / "assets"), os.listdir(other / "shot")), (["new"], []))

    def test_ordinary_work_there_may_remove(self):
        script = """cp -r assets/1 shot/assets/copy; ls -lR shot/assets/ > /dev/null
                    touch shot/assets/{x,y}.o; rm shot/assets/*.o; rm -r shot/assets/copy
                    gzip -rq shot/assets/ || :; test -e assets/1/2/z.gz
                    gunzip -rq shot/assets/ || :; test -e assets/1/2/z -a ! -e assets/1/2/z.gz
                    rm -rf first; cp -a assets first; cd shot/assets; cp -r 1 sub; rm -r sub
                    printf 'clean:\\n\\trm *.o; find . -name "*.tmp" -delete\\n' > Makefile
                    touch b.o 1/c.tmp; make -s clean; test ! -e b.o -a ! -e 1/c.tmp
                    echo 'import glob, os; [os.remove(f) for f in glob.glob(os.getcwd() + "/*.py")]' > tidy.py
                    python3 tidy.py; tar cf ../../all.tar .; tar xf ../../all.tar --no-same-owner
                    g="git -c user.name=a -c user.email=a@b"; $g init -q; $g add a; $g commit -qm one
                    $g add .; $g commit -qm two; $g checkout -q HEAD~; test ! -e z -a ! -e 1/a
                    touch junk; cd ../..; git -C shot/assets clean -fq; test ! -e assets/junk
                    rsync -a --delete first/ shot/assets/; diff -r first assets"""
        self.expect_as_on_a_local_disk(script)

    def test_a_program_that_lists_there_may_remove_its_lock_and_anything_else(self):
        self.expect_as_on_a_local_disk("""echo old > assets/old; python3 -c "if 1:
            import os, shutil
            lock = 'shot/assets/lock'
            for take, end in (os.mkdir, os.rmdir), (os.mknod, os.remove):
                take(lock); os.listdir('shot/assets'); end(lock)
            os.makedirs(lock + '/inner'); shutil.rmtree(lock)
            os.mkdir(lock + '.new'); os.mknod(lock + '.new/me'); os.rename(lock + '.new', lock)
            list(os.walk('shot/assets')); os.remove(lock + '/me'); os.rmdir(lock)
            os.remove('shot/assets/old')" """)

    def test_make_may_remove_a_failed_target_and_a_script_there_what_it_is_given(self):
        for top in (self.a, self.local):
            (top / "shot/Makefile").write_text(".DELETE_ON_ERROR:\n%.exr: %\n\techo half > $@; false\n")
            (top / "assets/tool.py").write_text(
                "import colorsys, os, shutil, sys; os.remove(sys.argv[1]); shutil.rmtree(sys.argv[2])")
        self.expect_as_on_a_local_disk("""cd shot; make -sk assets/{,1/}a.exr 2> /dev/null || :
            touch assets/old; cp -r assets/1 assets/tree; python3 assets/tool.py assets/{old,tree}
            test -z "$(find assets/ -name '*.exr')" """)

    def test_it_can_be_moved_replaced_and_linked_as_a_symlink_can(self):
        self.expect_as_on_a_local_disk("""cd shot; exec 3> assets/open; echo half >&3
            mv assets moved; cat moved/a; ln moved second; cat second/z; mv -T second third
            rm moved; echo whole >&3; exec 3>&-; cat third/open; ln third assets
            ln -sfn ../assets/1 third; readlink third; cat third/a; rm third
            ln assets fourth; echo file > new; mv -T new fourth; cat fourth; rm fourth
            find . -printf '%p %y\\n' | sort""")

    def test_it_is_replaced_in_one_step(self):
        link, replaced = self.b / "shot/assets", threading.Event()

        def is_always_there():
            while link.is_symlink():
                if replaced.is_set():
                    return True
            return False

        with ThreadPoolExecutor() as pool:
            watch = pool.submit(is_always_there)
            try:
                shell("ln -s ../assets new; mv -T new shot/assets", self.a)
            finally:
                replaced.set()
        self.assertTrue(watch.result())

    def test_it_outlasts_being_unpacked_over_itself(self):
        shell("tar cf shot.tar shot; tar xf shot.tar --no-same-owner", self.a)
        self.assertTrue((self.b / "shot/assets/a").exists())

    def test_a_symlink_to_its_hidden_name_is_the_link_however_it_is_put_back(self):
        for script in ("tar cf t shot; tar xf t --no-same-owner",
                       "cp -a shot copy; rm shot/assets; cp -a copy/. shot",
                       "cp -a shot copy; rm shot/assets; rsync -rl copy/ shot",
                       "cp -a shot copy; ln -sfn elsewhere shot/assets; rsync -rl copy/ shot",
                       "ln -sfn .wick-link.assets shot/assets",
                       "cp -a shot copy; mv copy/assets shot/new; mv -T shot/new shot/assets"):
            for run in (lambda script: shell(script, self.a), self.job):
                with self.subTest(script):
                    run(f"{script}; echo $$ > shot/assets/new; cmp {{shot/,}}assets/new; rm -rf copy")
                    self.assertEqual(shell("ls -A shot; rm shot/assets/new", self.b), "assets\n")

    def test_it_leads_nowhere_if_its_name_has_had_no_link(self):
        shell("cp -a shot copy; ln -s .wick-link.assets shot/other; test -L copy/assets -a ! -e copy/assets; "
              "test shot/other -ef assets; rm shot/assets; test ! -e shot/other", self.a)

    def test_it_can_be_renamed_onto_a_file_or_symlink(self):
        self.expect_as_on_a_local_disk("""cd shot; echo old > f; ln -s f s; exec 3< f
            mv -T assets s; cat s/a; mv -T s f; cat f/a - <&3; mv f assets
            find . -printf '%p %y\n' | sort""")

    @known_bug("inside a link that has been renamed, the working directory's path leads nowhere")
    def test_the_working_directory_follows_its_rename(self):
        path = shell('mv "$1/assets" "$1/props"; env pwd -P', self.a / "shot/assets", self.a / "shot").strip()
        self.assertTrue(os.path.isdir(path))

    def test_its_hidden_name_is_the_directory_but_is_never_listed_or_changed(self):
        self.link(LONGEST)
        script = f"""cd shot; for round in 1 2; do for name in assets {LONGEST}; do
                       test "$(readlink $name)" = .wick-link.$name; test "$(stat -c %h $name)" = 1
                       test "$(realpath $name/1/a)" = "$(pwd -P)/.wick-link.$name/1/a"
                       test $name -ef ../assets; test $name/.. -ef .; cat .wick-link.$name/a > /dev/null
                       test "$(cd $name; cat "$(pwd -P)/a")" = assets
                     done; done; test ! -e .wick-link.none; test ! -e ../.wick-link.assets; ls -A"""
        self.assertEqual(shell(script, self.b).split(), ["assets", LONGEST])
        for _ in range(2):  # The second job finds the names in the shared index.
            self.assertEqual(self.job(script).stdout.decode().split(), ["assets", LONGEST])
        with os.scandir(self.b / "shot") as entries:
            for entry in entries:
                self.assertEqual((entry.is_symlink(), entry.inode()), (True, os.lstat(entry.path).st_ino))
        hidden, other = self.b / "shot/.wick-link.assets", self.b / "other"
        other.mkdir()
        for change in (hidden.rmdir, lambda: hidden.rename(other), lambda: other.rename(hidden)):
            with failing_with(self, errno.EBUSY):
                change()
        with failing_with(self, errno.ENAMETOOLONG):
            os.stat(self.b / f".wick-link.{LONGEST}")

    def test_a_job_sees_it_come_go_and_lead_elsewhere(self):
        look = "for n in {new,.wick-link.new}{,,}; do stat -c %s shot/$n/a 2> /dev/null || echo -; done"
        for change, seen in ((lambda: None, b"-"), (lambda: self.link("new"), b"7"),
                             (lambda: self.link("new", "assets/1"), b"9")):
            change()
            self.assertEqual(self.job(look).stdout.split(), [seen] * 6)
        self.assertEqual(self.job(f"{look}; rm shot/new; {look}").stdout.split(), [b"9"] * 6 + [b"-"] * 6)

    def test_a_stored_name_of_that_form_wins(self):
        self.job("for _ in 1 2; do test -d shot/.wick-link.assets; done")
        (self.a / "stored").write_text("stored")
        self.cluster.run("rm", f"{self.name}/shot/assets")
        self.cluster.run("mv", f"{self.name}/stored", f"{self.name}/shot/.wick-link.assets")
        self.link()
        script = "for _ in 1 2; do test -f shot/.wick-link.assets; done; cat shot/.wick-link.assets"
        self.assertEqual((shell(script, self.b), self.job(script).stdout), ("stored", b"stored"))
        self.assertEqual(self.cluster.text("cat", f"{self.name}/shot/.wick-link.assets"), "stored")
        self.assertEqual(shell("ls -A shot; rm shot/.wick-link.assets; cat shot/assets/a", self.b).split(),
                         [".wick-link.assets", "assets", "assets"])

    def test_a_link_that_only_reads_is_a_directory(self):
        reading = self.cluster.text("cap", "restrict", f"{self.name}/assets", "r").strip()
        self.cluster.run("ln", reading, f"{self.name}/shot/library")
        shell("test -d shot/library -a ! -L shot/library -a ! -e shot/.wick-link.library; rmdir shot/library",
              self.a)

    def test_commands_python_and_jobs_work_inside_it(self):
        self.link(LONGEST)
        for name in ("assets", LONGEST):
            said = self.typed(f"""
                echo put | wick put - put; wick cat ../../{name}/1/put; wick cat "$(pwd -P)/put"
                {sys.executable} -c 'import wick; print(wick.connect().read("put").decode(), end="")'
                wick run --output out -- sh -c 'cat a > out; test "$PWD" = "$0"' "$PWD"; cat out
                wick run --cwd "$(pwd -P)/2" -- cat a; wick run --root . -- cat a
                wick run --output "$(pwd -P)/out" -- sh -c 'echo half > out; false' 2> /dev/null || cat out
                wick run --output "$(pwd -P)/out" -- sh -c 'echo whole > "$0"' "$(pwd -P)/out"; cat out
                wick wait $(wick submit --output out -- sh -c 'echo later > out') > /dev/null; cat out
                ln -sf "$(pwd -P)/out" alias
                wick run --output alias -- sh -c 'echo half > alias; false' 2> /dev/null || cat out""",
                              self.a / "shot" / name / "1")
            self.assertEqual(said.split(), ["put", "put", "put", "assets/1", "assets/1/2", "assets/1",
                                            "assets/1", "whole", "later", "later"])


if __name__ == "__main__":
    unittest.main()

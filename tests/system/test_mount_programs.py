"""Unmodified programs on a mount, with their results checked from another machine."""

import shutil

from cluster import SOURCE, WICK, eventually
from mounts import MountTest, shell

PROJECT = r"""
    printf '#include <string>\nstd::string greeting();\n' > greet.h
    printf '#include "greet.h"\nstd::string greeting() { return "hello"; }\n' > greet.cc
    printf '#include <cstdio>\n#include "greet.h"\nint main() { puts(greeting().c_str()); }\n' > main.cc
"""
LISTING = r"find . -mindepth 1 -printf '%p %y %m %T@ %l\n' | sort; find . -type f | sort | xargs cat | md5sum"
SCENE = "camera{location -3*z} light_source{<3,3,-3> 1} sphere{0,1 pigment{rgb x}}"


class ProgramsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def local_tree(self) -> str:
        tree = self.cluster.scratch / self._testMethodName
        shutil.copytree(SOURCE / "include", tree)
        shell("ln -s wick/time.h link; chmod 600 wick/bytes.h; mkdir -m 700 empty", tree)
        # rsync leaves a time alone if it is right to the second, as in a copy of a new tree.
        shell("find . -exec touch -h -d @1234567890.123456789 {} +", tree)
        return str(tree)

    def test_make_builds_and_the_program_runs_from_the_mount(self) -> None:
        shell(PROJECT + r"printf 'main: main.o greet.o\n\tg++ -o $@ $^\n' > Makefile; make -j2", self.a)
        self.assertEqual(shell("make -q && ./main", self.b), "hello\n")
        shell("sed -i s/hello/again/ greet.cc", self.b)
        self.assertNotIn(b"main.cc", self.job("make").stdout)
        self.assertEqual(shell("./main", self.a), "again\n")

    def test_ninja_with_an_archive_and_linkers_that_map_their_output(self) -> None:
        shell(PROJECT + """cat > build.ninja <<'END'
rule compile
  command = g++ -MD -MF $out.d -c $in -o $out
  deps = gcc
  depfile = $out.d
rule run
  command = $line
build main.o: compile main.cc
build greet.o: compile greet.cc
build greet.a: run greet.o
  line = ar rcs greet.a greet.o
build gold: run main.o greet.a
  line = g++ -fuse-ld=gold main.o greet.a -o gold
build mold: run main.o greet.a
  line = g++ -fuse-ld=mold -Wl,--no-fork main.o greet.a -o mold
build lld: run main.o greet.a
  line = g++ -fuse-ld=lld main.o greet.a -o lld
END
            ninja""", self.a)
        self.assertEqual(shell("ninja; ./gold; ./mold; ./lld", self.b),
                         "ninja: no work to do.\n" + "hello\n" * 3)

    def test_python_mmap_and_sqlite(self) -> None:
        self.job("""python3 -c "if 1:
                        import mmap
                        with open('mapped', 'w+b') as file:
                            file.truncate(5); view = mmap.mmap(file.fileno(), 5)
                        view[:] = b'whole'"
                    sqlite3 -vfs unix-dotfile db 'pragma mmap_size = 1000000; create table t(x);
                                                  insert into t values (7); select * from t'""")
        said = shell("cat mapped; sqlite3 -vfs unix-dotfile db 'select x from t'", self.b)
        self.assertEqual(said, "whole7\n")

    def test_git(self) -> None:
        git = 'git() { command git -c user.name=test -c user.email=test@localhost "$@"; }; '
        origin = self.local_tree()
        shell(git + 'git -C "$1" init -q; git -C "$1" add .; git -C "$1" commit -qm one;'
              'git clone -q "$1" work;'
              "cd work; echo more >> wick/time.h; git commit -qam two; git gc -q", self.a, origin)
        check = "git fsck --full --strict; git status -s; git log --format=%s"
        self.assertEqual(shell(check, self.b / "work"), "two\none\n")
        self.assertEqual(self.job(f"git clone -q work copy; cd copy; {check}").stdout, b"two\none\n")

    def test_tar_rsync_and_cp_keep_everything_and_a_second_run_does_nothing(self) -> None:
        tree = self.local_tree()
        shell('mkdir tar; tar -C "$1" --format=posix -c . | tar -C tar -x;'
              'rsync -a "$1/" rsync; cp -pPR "$1" cp', self.a, tree)
        for copy in ("tar", "rsync", "cp"):
            self.assertEqual(shell(LISTING, self.b / copy), shell(f'cd "$1"; {LISTING}', self.a, tree), copy)
            self.assertEqual(shell('rsync -ai "$1/" "$2"; cp -pRuv "$1/wick" "$2"', self.b, tree, copy), "")

    def test_python_imports_and_sees_an_edit(self) -> None:
        shell("mkdir package; touch package/__init__.py; echo 'value = 1' > package/part.py", self.a)
        show = "env -u PYTHONDONTWRITEBYTECODE python3 -c 'from package.part import value; print(value)'"
        self.assertEqual(shell(show, self.b), "1\n")
        self.assertTrue(list((self.a / "package/__pycache__").glob("part.*.pyc")))
        shell("echo 'value = 22' > package/part.py", self.a)
        self.assertEqual((shell(show, self.b), self.job(show).stdout), ("22\n", b"22\n"))

    def test_povray_renders_the_same_picture_as_on_a_local_disk(self) -> None:
        render = "povray -D +W64 +H48 +FP +Iscene.pov +O{} 2>/dev/null"
        for folder in (self.a, self.cluster.scratch):
            (folder / "scene.pov").write_text(SCENE)
            shell(render.format("here.ppm"), folder)
        self.job(render.format("pool.ppm"))
        pixels = {path.read_bytes()[-64 * 48 * 3:]
                  for path in (self.cluster.scratch / "here.ppm", self.b / "here.ppm", self.b / "pool.ppm")}
        self.assertEqual(len(pixels), 1)

    def test_modes_bind_a_job(self) -> None:
        self.job("""refused() { if "$@" 2>/dev/null; then echo "allowed: $*" >&2; exit 1; fi; }
            mkdir d; echo true > f; refused ./f; refused test -x f; chmod 700 f; ./f
            chmod 400 f; refused truncate -s0 f; refused test -w f; chmod 200 f; refused cat f
            chmod 500 d; refused touch d/f; refused mv f d; ls d; chmod 300 d; touch d/f; refused ls d
            chmod 600 d; refused cd d; chmod 700 d; cd d; rm f""")

    def test_a_directorys_search_bit_binds_names_that_linux_has_cached(self) -> None:
        shell("mkdir -p d/e; touch d/e/f; mkdir signs", self.a)
        sitter = """python3 - <<'END'
import os
def reaches(path):
    try: return bool(os.stat(path))
    except PermissionError: return False
for _ in range(5):
    assert reaches("d/e/f") and reaches("d/e/f")
    os.chmod("d", 0o600)
    assert not reaches("d/e/f") and not reaches("d/e")
    os.chmod("d", 0o700)
os.chdir("d/e")
for turn in range(5):
    while not reaches("f"): pass
    os.mkdir(os.getcwd().replace("d/e", f"signs/ready{turn}"))
    while not os.path.exists(os.getcwd().replace("d/e", f"signs/closed{turn}")): reaches("f")
    assert not reaches("f")
    os.mkdir(os.getcwd().replace("d/e", f"signs/seen{turn}"))
END"""
        job = self.cluster.text("submit", "--cwd", self.name, "--", "bash", "-c", sitter)
        for turn in range(5):
            eventually((self.a / f"signs/ready{turn}").exists)
            (self.a / "d/e").chmod(0o600)
            (self.a / f"signs/closed{turn}").mkdir()
            eventually((self.a / f"signs/seen{turn}").exists)
            (self.a / "d/e").chmod(0o700)
        self.cluster.run("wait", job)

    def test_a_job_started_inside_a_mount_starts_in_that_directory(self) -> None:
        self.assertEqual(shell('WICK_DIR="$1" "$2" run -- pwd', self.a, self.cluster.dir, WICK),
                         f"{self.a}\n")

"""Real programs leave the same files in a job as on a local disk.

Each script runs twice at the same path: first in a plain folder, and then in a job, with the name space
mounted on that folder. So even the absolute paths that programs record must agree. A script removes
only what also differs between two local runs.
"""

import os
import shutil
import stat
import subprocess
import unittest

from cluster import WICK, ClusterTest

INSTALLED = "/usr/local/bin:/usr/bin:/bin"

C_PROJECT = r"""
mkdir src vendor; echo '#define ANSWER 42' > vendor/answer.h
printf '#include <answer.h>\nint answer(void) { return ANSWER; }\n' > src/answer.c
printf '#include <stdio.h>\nint answer(void);\nint main(void) { printf("%s %d\\n", __FILE__, answer()); }\n' \
  > src/main.c
"""
TREE = r"""
mkdir -p tree/empty 'tree/a b/é'; seq 20000 > 'tree/a b/é/long'; : > tree/nothing; ln -s nothing tree/link
ln -s /nowhere tree/dangling; echo 'echo hi' > tree/tool; chmod 751 tree/tool; echo x > tree/fixed
chmod 444 tree/fixed; truncate -s 1M tree/hole; find tree -exec touch -h -d @1000000000 {} +
"""


def contents(top):
    """Each name's type and mode, with its bytes or the text of its link."""
    found = {}
    for path in top.rglob("*"):
        mode = path.lstat().st_mode
        inside = os.readlink(path) if path.is_symlink() else path.read_bytes() if path.is_file() else None
        found[str(path.relative_to(top))] = (stat.filemode(mode), inside)
    return found


class Programs(ClusterTest):
    shape = {"processors": 1}
    maxDiff = 3000

    def compare(self, programs, script):
        for program in programs.split():
            if not shutil.which(program, path=INSTALLED):
                self.skipTest(f"{program} is not installed")
        place = self.cluster.root.resolve() / self._testMethodName
        folder = place / self._testMethodName
        home = self.cluster.scratch / self._testMethodName
        home.mkdir()
        env = {**self.cluster.env, "HOME": str(home), "PWD": str(folder), "SOURCE_DATE_EPOCH": "1000000000",
               "LC_ALL": "C.UTF-8", "PATH": INSTALLED}

        def outcome(*prefix):
            folder.mkdir(parents=True)
            done = subprocess.run([*prefix, "bash", "-euo", "pipefail", "-c", script], cwd=folder, env=env,
                                  umask=0o027, stdin=subprocess.DEVNULL, capture_output=True, timeout=300)
            self.assertEqual(done.returncode, 0, (prefix, done.stdout[-1500:], done.stderr[-1500:]))
            return done.stdout.decode(), contents(folder)

        said_here, left_here = outcome()
        shutil.rmtree(folder)
        self.cluster.run("mount", place)
        self.addCleanup(self.cluster.run, "unmount", "--lazy", place)
        said, left = outcome(WICK, "run", "--")
        self.assertTrue(left_here)
        self.assertEqual(said, said_here)
        differences = [(name, str(left_here.get(name))[:60], str(left.get(name))[:60])
                       for name in sorted({*left, *left_here}) if left.get(name) != left_here.get(name)]
        self.assertFalse(differences[:8])

    def test_make_and_gcc(self):
        self.compare("make gcc", C_PROJECT + r"""
            printf '%s\n' 'CFLAGS = -g -O2 -MD -isystem $(CURDIR)/vendor' '-include src/*.d' \
              'src/main: src/main.o lib.a; $(CC) src/main.o lib.a -o $@' \
              'lib.a: src/answer.o; ar rcsD $@ $^' > Makefile
            make -s -j4 src/main; src/main; make -q src/main""")

    def test_cmake_and_ninja(self):
        self.compare("cmake ninja gcc", C_PROJECT + r"""
            printf '%s\n' 'cmake_minimum_required(VERSION 3.16)' 'project(p C)' \
              'add_library(answer SHARED src/answer.c)' \
              'set_target_properties(answer PROPERTIES VERSION 1.2)' \
              'target_include_directories(answer SYSTEM PRIVATE vendor)' 'add_executable(main src/main.c)' \
              'target_link_libraries(main answer)' 'install(TARGETS main answer)' > CMakeLists.txt
            cmake -GNinja -B b -DCMAKE_BUILD_TYPE=Debug -DCMAKE_INSTALL_PREFIX=$PWD/out > /dev/null
            ninja -j1 -C b install; b/main; ninja -C b; rm -f b/.ninja_* b/CMakeFiles/CMake*.{log,yaml}""")

    def test_meson(self):
        self.compare("meson ninja gcc", C_PROJECT + """
            echo "project('p', 'c')" > meson.build
            echo "executable('main', 'src/main.c', 'src/answer.c'," >> meson.build
            echo "  include_directories: 'vendor')" >> meson.build
            meson setup b > /dev/null; ninja -j1 -C b; b/main; ninja -C b
            rm -r b/.ninja_* b/meson-{logs,private}""")

    def test_clang(self):
        self.compare("clang", C_PROJECT + """
            clang -g -MD -I$PWD/vendor -c $PWD/src/*.c; clang *.o -o main; ./main
            clang -x c-header vendor/answer.h -Xclang -fno-pch-timestamp -o answer.pch""")

    def test_coverage_counts_of_parallel_runs(self):
        self.compare("gcc gcov", C_PROJECT + """
            gcc --coverage -frandom-seed=1 -Ivendor src/*.c -o main
            seq 20 | xargs -P4 -n1 ./main > /dev/null; gcov main-answer""")

    def test_cargo(self):
        self.compare("cargo", r"""
            mkdir src; echo 'fn main() { println!("{}", env!("CARGO_MANIFEST_DIR")); }' > src/main.rs
            printf '[package]\nname = "p"\nversion = "0.1.0"\n' > Cargo.toml
            cargo run -q --offline --release; cp target/release/p .; rm -r target""")

    def test_go(self):
        self.compare("go", r"""
            echo 'module p' > go.mod; echo 'package main; func main() { print("hello") }' > main.go
            GOCACHE=$PWD/cache go build; ./p 2>&1; rm -r cache""")

    def test_git_with_lfs(self):
        self.compare("git git-lfs", TREE + """
            export GIT_{AUTHOR,COMMITTER}_{NAME=ann,EMAIL=ann@example.invalid,DATE='@1000000000 +0000'}
            cd tree; git init -q -b main; git lfs track long; git add .; git commit -qm first
            echo more >> tool; git commit -qam second; git checkout -q HEAD~; git checkout -q main
            git -c pack.threads=1 gc -q; git fsck; git log --oneline; cd ..; git clone -q tree copy
            git -C copy status --short; cmp {tree,copy}/a\\ b/é/long
            rm -rf */.git/{index,lfs/tmp,lfs/logs}""")

    def test_venv_and_pip(self):
        self.compare("python3 zip", r"""
            python3 -m venv --without-pip --system-site-packages env
            mkdir -p wheel/p-1.dist-info; cd wheel; echo 'def main(): print(__file__)' > p.py
            (cd p-1.dist-info; printf 'Metadata-Version: 2.1\nName: p\nVersion: 1\n' > METADATA; : > RECORD
             printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\n' > WHEEL
             printf '[console_scripts]\np = p:main\n' > entry_points.txt)
            find . -exec touch -d @1000000000 {} +
            zip -qX ../p-1-py3-none-any.whl p.py */*; cd ..
            . env/bin/activate; python3 -m pip -q install --no-index p-1*.whl; p
            find env -name '*.pyc' -delete""")

    def test_multiprocessing_and_mapped_arrays(self):
        self.compare("python3", """python3 - <<'END'
import mmap, multiprocessing, os, pathlib, shutil, tempfile
from multiprocessing import shared_memory
def fill(number):
    with open("array", "r+b") as file, mmap.mmap(file.fileno(), 0) as array:
        array[number * 4096:(number + 1) * 4096] = bytes([number]) * 4096
    with tempfile.NamedTemporaryFile(dir=".", delete=False) as part:
        part.write(b"%d" % number)
    os.replace(part.name, f"part{number}")
pathlib.Path("array").write_bytes(bytes(8 * 4096))
with multiprocessing.get_context("fork").Pool(4) as pool:
    pool.map(fill, range(8))
shared_memory.SharedMemory(create=True, size=10).unlink()
with tempfile.TemporaryFile(dir=".") as unnamed:
    print(unnamed.write(b"gone"), os.openpty() > (0, 0))
shutil.copy2("array", "copy")
END""")

    def test_sqlite(self):
        self.compare("sqlite3", """
            sqlite3 db 'create table t(n)'
            for n in 1 2 3; do sqlite3 db "insert into t select $n * value from generate_series(1, 999)"; done
            sqlite3 db 'delete from t where n % 2; vacuum; select count(*) from t; pragma integrity_check'""")

    def test_r(self):
        self.compare("Rscript", """
            Rscript -e 'set.seed(1); x <- data.frame(a = rnorm(50)); write.csv(x, "x.csv")
            saveRDS(x, "x.rds"); png("x.png"); plot(x$a); invisible(dev.off()); cat(normalizePath("."))'""")

    def test_perl(self):
        self.compare("perl", TREE + """
            perl -pi.bak -e 's/1/one/' tree/*/*/long; perl -MCwd=abs_path -e 'print abs_path("tree/link")'
            perl -MFile::Copy -MFile::Path=rmtree -e 'copy "tree/tool", "copy" or die; rmtree "tree/empty"'
            """)

    def test_java(self):
        self.compare("javac", """
            echo 'import java.nio.file.*; class A { public static void main(String[] a) throws Exception {
              Path made = Files.writeString(Path.of("part"), Path.of(".").toRealPath().toString());
              Files.move(made, Path.of("whole"), StandardCopyOption.ATOMIC_MOVE); } }' > A.java
            javac -g A.java; jar --date=2020-01-01T00:00:00Z -c -f a.jar -e A A.class; java -jar a.jar""")

    def test_ffmpeg(self):
        self.compare("ffmpeg", """
            ffmpeg -v error -f lavfi -i testsrc=d=0.4:s=64x48 f%03d.png
            ffmpeg -v error -i f%03d.png -threads 1 -movflags +faststart movie.mp4
            ffmpeg -v error -i movie.mp4 -vf drawtext=text=slate -frames:v 1 slate.png""")

    def test_image_tools(self):
        self.compare("oiiotool convert", """
            oiiotool --pattern checker 64x64 3 --attrib DateTime '2020:01:01 00:00:00' -o a.exr -o a.tif
            oiiotool a.exr --colorconvert linear sRGB -o b.ppm
            convert b.ppm -annotate +5+20 note -strip c.png; mogrify -resize 50% -strip c.png""")

    def test_blender(self):
        self.compare("blender", """
            blender -b --factory-startup --python-exit-code 1 --python-expr 'import bpy, os
scene = bpy.context.scene; scene.render.engine = "CYCLES"; scene.cycles.samples = 1
scene.cycles.use_denoising = False; scene.render.resolution_x = scene.render.resolution_y = 16
scene.render.image_settings.file_format = "BMP"; scene.render.filepath = "//frames/"
for _ in range(2): bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath("s.blend"))' > /dev/null
            blender -b s.blend -f 1 | grep Saved; rm s.blend s.blend1""")

    def test_povray(self):
        self.compare("povray", """
            echo 'sphere { z * 3, 1 pigment { rgb x } } light_source { y * 9 rgb 1 }' > s.pov
            povray s.pov -D +W32 +H24 +FB +KFF2 +WT1 2> /dev/null""")

    def test_archives_and_copies(self):
        self.compare("tar zip unzip rsync", TREE + """
            mkdir tar zip; tar --sort=name --owner=0 --group=0 --numeric-owner -czf t.tgz tree
            tar -C tar --no-same-owner --no-same-permissions -xf t.tgz
            find tree | sort | zip -qXy t.zip -@; unzip -qd zip t.zip; cp -a tree cp; rsync -a tree/ rsync
            echo more >> tree/tool; rm tree/hole; rsync -ai --no-t -c --delete --inplace tree/ rsync
            install -D -m 755 tree/tool installed/bin/tool; sed -i s/hi/ho/ cp/tool; gzip -n cp/hole
            find tar -printf '%p %T@\\n' | grep tree | sort""")

    def test_shell_idioms(self):
        self.compare("flock script", """
            exec 3> held; echo one >&3; mv held moved; echo two >&3; exec 3>&-; diff <(cat moved) moved
            for n in 1 2 3 4; do flock lock sh -c 'echo line >> log' & done; wait
            seq 9 | split -l 4; sort -r -o xaa xaa; dd if=xab of=xaa bs=1 seek=3 conv=notrunc status=none
            (set -C; ! echo again 2> /dev/null > xaa); fallocate -l 4096 room
            script -qec 'test -t 1' /dev/null
            echo 'BEGIN { print "awk" > "/dev/stdout" }' > p.awk; awk -f p.awk
            df . > /dev/null; whoami > /dev/null
            test $(hostname) = $(cat /etc/hostname); lscpu > /dev/null; date -d @0 +%Z""")


if __name__ == "__main__":
    unittest.main()

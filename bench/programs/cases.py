"""The jobs. Each makes its inputs in a folder, and has a shell command that writes in `out`."""

import os
import random
import struct
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

ENVIRONMENT = {"PATH": "/usr/bin:/bin", "HOME": "/tmp"}


@dataclass
class Case:
    make: Callable[[Path], None]
    command: str
    outputs: str = "*"  # A pattern under `out`. These files must equal those of the local run.
    tasks: int = 1  # They run together, and each has its number in $WICK_FRAME.
    processors: int = 1
    # The command runs on the workstation, in the mount, and puts $LAUNCH before what should run on the pool.
    drives_the_pool: bool = False
    # For a case whose tasks each write a number to `figures`: what their sum is, shown in place of the time.
    figure: str = ""
    software: str = ""  # The folder that `--seal` seals.


def shell(script: str, folder: Path) -> None:
    subprocess.run(["sh", "-ec", script], cwd=folder, env=ENVIRONMENT, check=True, stdout=subprocess.DEVNULL)


SHOT = """
import bpy, glob, os
bpy.ops.wm.read_factory_settings(use_empty=True)
for index, path in enumerate(sorted(glob.glob("textures/*"))):
    bpy.ops.mesh.primitive_uv_sphere_add(segments=96, ring_count=48, radius=0.45,
                                         location=(index % 8 - 3.5, 0, index // 8 - 1))
    material = bpy.data.materials.new(path)
    material.use_nodes = True
    tree = material.node_tree
    texture = tree.nodes.new("ShaderNodeTexImage")
    texture.image = bpy.data.images.load(os.path.abspath(path))
    texture.image.filepath_raw = "//" + path
    tree.links.new(texture.outputs["Color"], tree.nodes["Principled BSDF"].inputs["Base Color"])
    bpy.context.object.data.materials.append(material)
bpy.ops.object.light_add(type="SUN", rotation=(1, 0, 0.3))
bpy.ops.object.camera_add(location=(0, -12, 0), rotation=(1.5708, 0, 0))
scene = bpy.context.scene
scene.camera = bpy.context.object
scene.render.engine = "CYCLES"
scene.cycles.samples = 8
scene.cycles.use_denoising = False
scene.render.resolution_x, scene.render.resolution_y = 480, 270
scene.render.image_settings.file_format = "BMP"  # It holds no date.
scene.render.filepath = "//out/frame"
bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath("shot.blend"), relative_remap=False)
"""
RENDER = "-b shot.blend -t 4 -f 1"


def make_shot(folder: Path) -> None:
    """24 uncompressed Targa textures of 12.6 MB each."""
    (folder / "textures").mkdir()
    heading = struct.pack("<3B9x2H2B", 0, 0, 2, 2048, 2048, 24, 0)
    for index in range(24):
        (folder / f"textures/map{index:02}.tga").write_bytes(heading + os.urandom(2048 * 2048 * 3))
    (folder / "make.py").write_text(SHOT)
    shell("blender -b --python-exit-code 1 -P make.py", folder)


def install_blender(folder: Path) -> None:
    make_shot(folder)
    shell(r"""
        mkdir -p app/bin app/lib
        cp /usr/bin/blender app/bin
        cp -a /usr/share/blender app/share
        find app/share -type l | while read -r link; do
          real=$(realpath -e "/usr/share/blender/${link#app/share/}") && rm "$link" && cp -a "$real" "$link"
        done
        cp -a "$(python3 -c 'import os; print(os.path.dirname(os.__file__))')" app/lib
        python3 -m compileall -q app/share/scripts
        ldd /usr/bin/blender | awk '/=> \// && !/\/lib(c|m|mvec|dl|rt|pthread|resolv)\.so/ { print $3 }' |
          xargs cp -L -t app/lib""", folder)


IMPORTS = """
import numpy, pandas, scipy.interpolate, scipy.signal, scipy.stats
assert not any(each.__file__.startswith("/usr/") for each in (numpy, pandas, scipy))
print(pandas.DataFrame(numpy.random.default_rng(1).random((99, 3))).describe(), scipy.stats.norm.cdf(1))
"""


def install_packages(folder: Path) -> None:
    (folder / "tool.py").write_text(IMPORTS)
    shell("""
        mkdir packages
        for name in numpy scipy pandas dateutil pytz six.py; do
          cp -a /usr/lib/python3/dist-packages/$name packages
        done
        python3 -m compileall -q packages""", folder)


def project(compiler: str) -> Callable[[Path], None]:
    """220 C files, each with the standard headers and 20 of the project's 100."""
    def make(folder: Path) -> None:
        chance = random.Random(1)
        for name in ("src", "include"):
            (folder / name).mkdir()
        for index in range(100):
            (folder / f"include/part{index}.h").write_text("".join(
                f"static inline int part{index}_{each}(int x) {{ return x * {chance.randrange(999)} + 1; }}\n"
                for each in range(20)))
        rules = [f"rule cc\n  command = $$LAUNCH {compiler} -O2 -Iinclude -MD -MF $out.d -c $in -o $out\n"
                 "  depfile = $out.d\n  deps = gcc\nbuilddir = out\n"]
        for index in range(220):
            parts = chance.sample(range(100), 20)
            (folder / f"src/unit{index}.c").write_text(
                "".join(f"#include <{name}.h>\n" for name in ("stdio", "stdlib", "string", "math"))
                + "".join(f"#include <part{part}.h>\n" for part in parts)
                + "".join(f"void unit{index}_{part}(int *v, int n) {{ for (int i = 1; i < n; ++i) "
                          f'if (v[i] > v[i - 1]) printf("%d", v[i] = part{part}_3(v[i - 1])); }}\n'
                          for part in parts))
            rules.append(f"build out/unit{index}.o: cc src/unit{index}.c\n")
        (folder / "build.ninja").write_text("".join(rules))

    return make


def build(compiler: str) -> Case:
    return Case(project(compiler), "ninja -j8", "*.o", processors=4, drives_the_pool=True)


def script(text: str) -> Callable[[Path], None]:
    def make(folder: Path) -> None:
        (folder / "task.py").write_text(text)

    return make


WRITE = """
import os, random
block = bytearray(random.Random(1).randbytes(1_000_000))
with open("out/cache", "wb", buffering=0) as cache:
    for step in range(1000):
        block[::4000] = step.to_bytes(2, "big") * 125
        cache.write(block)
    os.fsync(cache.fileno())
"""

STAT = """
import os, random, sys, time
folders, count, end = int(sys.argv[1]), 0, time.monotonic() + 4
while time.monotonic() < end:
    number = random.randrange(1000)
    assert os.stat(f"tree/{random.randrange(folders)}/{number}").st_size == 1 + number % 7
    count += 1
print(count / 4)
"""


def stats(folders: int) -> Case:
    def make(folder: Path) -> None:
        script(STAT)(folder)
        for index in range(folders):
            (folder / f"tree/{index}").mkdir(parents=True)
            for number in range(1000):
                (folder / f"tree/{index}/{number}").write_bytes(bytes(1 + number % 7))

    return Case(make, f"python3 task.py {folders} > figures/$WICK_FRAME && echo right > out/$WICK_FRAME",
                tasks=62, figure="stats a second")


# A task's share of a page that several map is in proportion, so the shares add up to the memory in use.
MAP = """
import mmap, os, re, time, zlib
frame = os.environ["WICK_FRAME"]
def wait_for_all(stage):
    os.mkdir(f"out/{stage}{frame}")
    while sum(name.startswith(stage) for name in os.listdir("out")) < 16:
        time.sleep(0.1)
pages = mmap.mmap(os.open("texture", os.O_RDONLY), 0, prot=mmap.PROT_READ)
with open(f"out/{frame}.sum", "w") as output:
    print(zlib.crc32(pages), file=output)
wait_for_all("mapped")
zlib.crc32(pages)
print(int(re.search(r"/texture\\n.*?\\nPss: +(\\d+)", open("/proc/self/smaps").read(), re.S)[1]) / 1024)
wait_for_all("measured")
"""


def make_mapped(folder: Path) -> None:
    script(MAP)(folder)
    shell("head -c 200M /dev/urandom > texture", folder)


def make_notes(folder: Path) -> None:
    """A Git repository of 144 small files in 12 folders."""
    shell("""
        for part in $(seq 12); do
          mkdir -p notes/part$part
          for note in $(seq 12); do head -c 2000 /dev/urandom | base64 > notes/part$part/$note.txt; done
        done
        cd notes; git init -q; git add .; git -c user.name=a -c user.email=a@example.org commit -qm notes
        git gc -q""", folder)


def make_frames(folder: Path) -> None:
    (folder / "frames").mkdir()
    for frame in range(1001, 1025):
        (folder / f"frames/beauty.{frame}.ppm").write_bytes(b"P6 640 480 255\n" + os.urandom(640 * 480 * 3))


def make_program(folder: Path) -> None:
    (folder / "CMakeLists.txt").write_text("project(tool C)\nadd_executable(tool tool.c)\n")
    (folder / "tool.c").write_text('#include <stdio.h>\nint main(void) { puts("built"); }\n')


CASES = {
    "archive": Case(make_notes, "tar --sort=name --owner=0 --group=0 -cf out/a.tar notes/part*"),
    "copy": Case(make_notes, "cp -a notes/part* out", "*/*.txt"),
    "clone": Case(make_notes, "git clone -q --no-hardlinks notes out/notes", "notes/*/*.txt"),
    "encode": Case(make_frames, "ffmpeg -v error -threads 1 -start_number 1001 -i frames/beauty.%04d.ppm "
                                "-s 160x120 -threads 1 out/review.mp4"),
    "cmake": Case(make_program, "cmake -Wno-dev -B out && make -C out && out/tool > out/said", "said"),
    "blender": Case(install_blender,
                    "LD_LIBRARY_PATH=$PWD/app/lib PYTHONHOME=$PWD/app "
                    "BLENDER_SYSTEM_SCRIPTS=$PWD/app/share/scripts "
                    "BLENDER_SYSTEM_DATAFILES=$PWD/app/share/datafiles "
                    f"app/bin/blender --python-use-system-env {RENDER}", software="app"),
    "textures": Case(make_shot, f"blender {RENDER}"),
    "imports": Case(install_packages,
                    "PYTHONPATH=packages OPENBLAS_NUM_THREADS=1 python3 tool.py > out/table",
                    software="packages"),
    "venv": Case(lambda _: None, "python3 -m venv out/venv", "venv/lib/**/*.py"),
    "ninja-gcc": build("gcc"),
    "ninja-clang": build("clang"),
    "ninja-ccache": build("env CCACHE_DIR=ccache ccache gcc"),
    "write": Case(script(WRITE), "python3 task.py"),
    "read": Case(lambda folder: shell("head -c 1200M /dev/urandom > cache", folder),
                 "cksum cache > out/$WICK_FRAME", tasks=8, processors=4),
    "stat-2000": stats(2),
    "stat-300000": stats(300),
    "map": Case(make_mapped, "python3 task.py > figures/$WICK_FRAME", "*.sum", tasks=16, figure="MiB mapped"),
}

"""Jobs' path calls, answered from shared memory, say what the mount would and show no more."""

import subprocess
import time
from pathlib import Path

from cluster import WICK, ClusterTest
from mounts import MountTest

HEADERS = 40

# Prints the start time of the last look that gave the first answer, once one gives another.
WATCH = """
import os, sys, time
def look():
    return os.path.exists(sys.argv[1]) and os.stat(sys.argv[1]).st_mtime_ns
began, first = 0, look()
print(bool(first), flush=True)
while True:
    now = time.clock_gettime(time.CLOCK_BOOTTIME)
    if look() != first:
        break
    began = now
print(began)
"""

TREE = """
mkdir -p d/e/f shut/in blind empty
for name in file d/file d/e/f/file shut/file blind/file secret tool old linked; do echo $name > $name; done
ln linked d/twin
chmod 4755 tool; chmod 0 secret; chmod 600 shut; chmod 100 blind
touch -d '1960-01-01 00:00:00.25' old d/e
ln -s file link; ln -s link chain; ln -s d/e folder; ln -s d/ slashed; ln -s ../../file d/e/up; ln -s . self
ln -s none dangling; ln -s loop loop; ln -s /usr outside; ln -s /wick root; ln -s /wick$0/folder absolute
ln -s $(printf './%.0s' $(seq 300))file long
"""
NAMES = """file d d/file d/e d/e/f/file d/twin shut shut/file shut/in blind blind/file empty secret tool old
linked link chain folder slashed d/e/up self self/self/d dangling loop outside root absolute absolute/f
absolute/up long none d/none folder/../file . ..""".split() + ["n" * 255, "n" * 256]
ENDINGS = ["", "/", "/.", "/..", "//none"]
# Each is made by the job between two comparisons.
OWN_CHANGES = ["echo more >> file", "echo new > none", "mv none d/none", "rm link", "ln -s d link",
               "chmod 700 old", "touch d", "ln file none", "chmod 600 none", "rm none", "rmdir empty",
               "mkdir empty", "chmod 700 shut", "rm tool", "echo held > tool", "echo held > output",
               "mv d/e d/g", "mv d/g d/e", "chmod 0 d", "chmod 700 d", "chmod 0 /wick", "chmod 700 /wick"]

# Prints how many names each way of listing gives, and whether the library knew the end without asking.
LIST = """
import ctypes, os, sys
c = ctypes.CDLL(None, use_errno=True)
c.opendir.restype = c.readdir.restype = c.readdir64.restype = c.telldir.restype = ctypes.c_void_p
def rest(read):
    return [c.telldir(listing) for _ in iter(lambda: read(listing), None)]
listing = ctypes.c_void_p(c.opendir(sys.argv[1].encode()))
offsets = rest(c.readdir)
c.seekdir(listing, ctypes.c_void_p(offsets[0]))
after_first = rest(c.readdir64)
c.seekdir(listing, ctypes.c_void_p(offsets[-1]))
unasked = c.getdents64(c.dirfd(listing), ctypes.create_string_buffer(999), 999)
c.rewinddir(listing)
again = rest(c.readdir)
os.close(c.dirfd(listing))
ctypes.set_errno(0)
print(len(offsets), len(after_first), unasked, len(again), c.readdir(listing), ctypes.get_errno())
"""

# Looks at each name twice, and prints how often it had to wait the second time.
GROW = """
import os, resource
paths = [f"links/{number // 200}/{number:0250}" for number in range(6400)]
for folder in range(32):
    os.listdir(f"links/{folder}")
for _ in range(2):
    before = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
    assert not any(os.path.lexists(path + "x") for path in paths)
    assert all(os.access(path, os.F_OK, follow_symlinks=False) for path in paths)
print(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before)
"""


class SharedIndex(ClusterTest):
    shape = {"processors": 1}

    def put(self, path, text):
        self.cluster.run("put", "-", path, input=text.encode())

    def sh(self, folder, script, **options):
        return self.cluster.text("run", "--cwd", folder, "--", "sh", "-c", script, **options)

    def make_project(self, folder):
        source = self.cluster.scratch / folder[1:]
        for part in ("a", "b", "lent"):
            (source / part).mkdir(parents=True)
        for number in range(HEADERS):
            (source / f"b/h{number}.h").write_text(f"#pragma once\nvalue_of_{folder[1:]}_{number}\n")
        (source / f"b/name_in_{folder[1:]}").touch()
        (source / f"lent/lent_by_{folder[1:]}").touch()
        (source / "main.c").write_text("".join(f"#include <h{number}.h>\n" * 2 for number in range(HEADERS)))
        self.cluster.run("put", "-r", source, folder)

    def preprocess(self, folder):
        return self.sh(folder, "gcc -E -P -Ia -Ib main.c").split()

    def in_index(self, text, **options):
        # Not as an argument, which the processor would look up, and so put in the index.
        done = self.cluster.run("run", "--", "grep", "-qaf", "-", "/etc/wick-index", input=text.encode(),
                                status=None, **options)
        self.assertIn(done.returncode, (0, 1))
        return done.returncode == 0

    def warm(self, folder):
        self.make_project(folder)
        for _ in range(3):
            self.assertEqual(self.preprocess(folder), [f"value_of_{folder[1:]}_{n}" for n in range(HEADERS)])
        self.sh(folder, "test ! -e b/none")
        self.assertTrue(self.in_index(f"name_in_{folder[1:]}"))

    def test_the_library_asks_for_no_version_of_the_c_library(self):
        listing = self.sh("/", "readelf -d /etc/wick-preload.so")
        self.assertEqual((listing.count("(NEEDED)"), listing.count("libc.so.6")), (1, 1))
        self.assertNotIn("VERNEED", listing)

    def test_the_library_passes_calls_on_to_what_the_program_would_have_got(self):
        self.cluster.run("mkdir", "/wrapped")
        self.put("/wrapped/own.c", 'int stat() { return 3; } int open64() { return 4; }\n'
                                   'int old() { return 50; } int new() { return 5; }\n'
                                   '__asm__(".symver old,access@A; .symver new,access@@B");\n')
        self.put("/wrapped/versions", "A { global: access; }; B { global: stat; open64; } A;")
        self.put("/wrapped/main.c", 'int stat(), open64(), access();\n'
                                    'int main() { __builtin_printf("%d %d %d", stat("/", 0), open64("/", 0), '
                                    'access("/", 0)); }\n')
        for style in ("gnu", "sysv"):
            script = (f"gcc -shared -fPIC own.c -o own.so -Wl,--version-script=versions,--hash-style={style}"
                      " && gcc main.c ./own.so -o main && ./main")
            self.assertEqual(self.sh("/wrapped", script), "3 4 5")

    def test_a_compile_sees_every_change_at_once(self):
        self.warm("/fresh")
        self.put("/fresh/b/h0.h", "#pragma once\nreplaced\n")
        self.put("/fresh/a/h1.h", "#pragma once\nearlier_on_the_path\n")
        self.assertEqual(self.preprocess("/fresh")[:3],
                         ["replaced", "earlier_on_the_path", "value_of_fresh_2"])
        self.cluster.run("rm", "/fresh/a/h1.h")
        self.assertEqual(self.preprocess("/fresh")[1], "value_of_fresh_1")
        self.cluster.run("mv", "/fresh/b", "/fresh/c")
        self.assertIn("h0.h: No such file", self.sh("/fresh", "gcc -E -Ib main.c 2>&1", status=1))

    def test_a_compiler_tells_its_folders_apart(self):
        self.warm("/folders")
        said = self.sh("/folders",
                       "ln -s b link; gcc -v -E -Ia -Ib -I./b -Ilink -Imain.c main.c 2>&1 >/dev/null")
        self.assertEqual([line.split()[-1] for line in said.splitlines() if "duplicate" in line],
                         ['"./b"', '"link"'])
        self.assertIn("main.c: not a directory", said)

    def test_a_job_sees_its_own_unsaved_files(self):
        self.warm("/own")
        script = """test -e a/h0.h && exit 1
                    exec 3> a/h0.h 4> b/h1.h
                    echo '#pragma once' >&3; echo drafted >&3; echo '#pragma once' >&4; echo rewritten >&4
                    gcc -E -P -Ia -Ib main.c"""
        self.assertEqual(self.sh("/own", script).split()[:3], ["drafted", "rewritten", "value_of_own_2"])

    def test_modes_symlinks_and_errors_are_the_mounts(self):
        self.warm("/modes")
        script = """ln -s b link; chmod 0 b/h0.h; mkdir shut; chmod 0 shut
                    for path in link/h1.h b/h1.h/x b/../a/none shut/none b/h1.h/
                    do stat -c ok $path 2>&1; done
                    gcc -E -Ib main.c 2>&1 | grep -c 'h0.h: Permission denied'
                    python3 -c 'import ctypes; c = ctypes.CDLL(None); c.realpath.restype = ctypes.c_char_p
for path in b"a/../b//./h1.h", b"link/h1.h", b"..", b"../..":
    print(c.realpath(b"/wick/modes/" + path, None))'"""
        said = [line.split(": ")[-1] for line in self.sh("/modes", script).splitlines()]
        self.assertEqual(said, ["ok", "Not a directory", "No such file or directory", "Permission denied",
                                "Not a directory", "1", "b'/wick/modes/b/h1.h'", "b'/wick/modes/b/h1.h'",
                                "b'/wick'", "b'/'"])

    def test_it_holds_only_what_the_root_still_reaches(self):
        self.warm("/secret")
        other = {"WICK_LOGIN": self.cluster.text("user", "add", "other")}
        self.assertFalse(self.in_index("name_in_secret", env=other))
        self.assertFalse(self.in_index("value_of_secret"))
        self.cluster.run("cap", "revoke", self.cluster.text("cap", "show", "/secret/b/h7.h"))
        self.assertIn("h7.h: Permission denied", self.sh("/secret", "gcc -E -Ib main.c 2>&1", status=1))
        self.sh("/secret", "test ! -e lent/none")
        self.assertTrue(self.in_index("lent_by_secret"))
        self.cluster.run("cap", "revoke", self.cluster.text("cap", "show", "/secret/lent"))
        self.assertFalse(self.in_index("lent_by_secret"))
        self.assertTrue(self.in_index("name_in_secret"))
        time.sleep(1)  # The processor's leases lapse, so it hears of the next change only as a job starts.
        self.cluster.run("mv", "/secret/b", self.cluster.text("cap", "show", "/users/other") + "/gift")
        self.assertFalse(self.in_index("name_in_secret"))
        self.assertNotEqual(self.sh("/", "echo x >> /etc/wick-index 2>/dev/null; echo $?"), "0")

    def test_no_answer_outlasts_a_change_even_if_the_node_is_frozen(self):
        self.cluster.run("mkdir", "/watched")
        # A name that is absent, a file that is replaced, and a directory's time.
        cases = [("running", "running", False), ("frozen", "frozen", True)] * 2
        for number, (watched, name, frozen) in enumerate([*cases, ("", "one", False), ("", "two", True)]):
            with self.cluster.start("run", "--", "/usr/bin/python3", "-c", WATCH, f"/wick/watched/{watched}",
                                    stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as job:
                self.assertEqual(job.stdout.readline(), b"False\n" if number < 2 else b"True\n")
                if frozen:
                    self.cluster.run("fault", "pause", "p0")
                self.put(f"/watched/{name}", "here")
                acknowledged = time.clock_gettime(time.CLOCK_BOOTTIME)
                time.sleep(0.3)
                self.cluster.run("fault", "resume", "p0")
                self.assertLess(float(job.stdout.readline()), acknowledged)

    def test_asking_whether_a_file_is_a_terminal_takes_no_trip(self):
        self.put("/terminal", """import os, resource
file = os.open("terminal", os.O_RDONLY)
assert not any(os.isatty(file) for _ in range(5000)) and os.isatty(os.openpty()[1])
print(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw)""")
        self.assertLess(int(self.sh("/", "python3 terminal")), 1000)

    def test_a_program_built_with_a_sanitizer_still_runs(self):
        script = """cd /tmp; echo 'int main() {}' > m.c; gcc -fsanitize=address m.c
                    ASAN_OPTIONS=detect_leaks=0 ./a.out && echo ran"""
        self.assertEqual(self.sh("/", script), "ran")

    def test_a_sanitized_program_may_have_options_of_its_own_and_throw(self):
        script = """cd /tmp; echo 'extern "C" auto __asan_default_options() { return "detect_leaks=0"; }
                    int main() { try { throw 0; } catch (int status) { return status; } }' > m.cc
                    g++ -fsanitize=address m.cc; ./a.out && echo ran"""
        self.assertEqual(self.sh("/", script), "ran")


class PathCalls(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        source = Path(__file__).with_name("path_calls.c")
        subprocess.run(["gcc", "-O1", source, "-o", self.a / "path_calls"], check=True)

    def make_tree(self):
        subprocess.run(["bash", "-euc", TREE, self.name], cwd=self.a, check=True)

    def compare(self, lines, *flags):
        said = self.job("./path_calls compare /", *flags, input=("\n".join(lines) + "\n").encode())
        self.assertEqual(said.stdout.decode().splitlines(), ["compared"])

    def test_every_answer_is_the_one_that_linux_gives(self):
        self.make_tree()
        paths = [name + ending for name in NAMES for ending in ENDINGS]
        self.compare(["", "/wick", "/wick/", "/wickx", *paths,
                      *(f"/wick{self.name}/{path}" for path in paths), ">d/e",
                      *(f"../../{name}" for name in NAMES), "up", "f/../../file", "../../../../etc"])

    def test_so_it_is_under_a_mount_of_the_submitters(self):
        self.make_tree()
        _, folder = self.new_mount("w0")
        lines = "".join(f"{folder}/{name}\n{name}\n" for name in NAMES)
        said = subprocess.run([WICK, "run", "./path_calls", "compare", "/"], cwd=folder, input=lines,
                              text=True, env=self.cluster.env, check=True, stdout=subprocess.PIPE)
        self.assertEqual(said.stdout, "compared\n")

    def test_a_jobs_own_changes_show_at_once(self):
        self.make_tree()
        paths = [f"/wick{self.name}", "file", "none", "d", "d/none", "link", "old", "empty",
                 "shut/file", "tool", "output", "d/e/f", "d/g"]
        lines = [line for change in OWN_CHANGES for line in (*paths, f"!{change}")]
        self.compare([*lines, *paths], "--output", "output", "--output", "tool")

    def test_another_machines_changes_show_at_once(self):
        self.make_tree()
        names = [f"d/{kind}{number}" for kind in ("new", "gone", "mode", "text") for number in range(8)]
        for name in names[8:]:
            (self.a / name).write_text("first")
        with self.cluster.start("run", "--cwd", self.name, "--", "./path_calls", "compare", "stop",
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
            job.stdin.write("".join(f"{name}\n" for name in (*names, "d", "absolute", "folder/f/file")))
            job.stdin.close()
            self.assertEqual(job.stdout.readline(), "compared\n")
            for number in range(8):
                (self.b / f"d/new{number}").symlink_to("file")
                (self.b / f"d/gone{number}").unlink()
                (self.b / f"d/mode{number}").chmod(0o300)
                (self.b / f"d/text{number}").write_text("the second")
            (self.b / "d/e").rename(self.b / "d/moved")
            (self.b / "stop").touch()
            self.assertEqual(job.stdout.read(), "")
        self.assertEqual(job.returncode, 0)

    def test_a_listing_ends_without_a_further_trip_and_can_be_read_again(self):
        (self.a / "list.py").write_text(LIST)
        for size in (0, 5, 1024, 1500):
            source = self.cluster.scratch / f"list{size}"
            source.mkdir()
            for number in range(size):
                (source / str(number)).touch()
            self.cluster.run("put", "-r", source, f"{self.name}/{size}")
            said = self.job(f"exec 3> {size}/zz_draft; /usr/bin/python3 list.py {size}").stdout.decode()
            self.assertEqual(said, f"{size + 3} {size + 2} 0 {size + 3} None 0\n")

    def test_a_running_program_follows_the_index_as_it_grows(self):
        source = self.cluster.scratch / "links"
        for number in range(6400):
            (source / str(number // 200)).mkdir(parents=True, exist_ok=True)
            (source / f"{number // 200}/{number:0250}").symlink_to("x" * 500)
        self.cluster.run("put", "-r", source, f"{self.name}/links")
        (self.a / "grow.py").write_text(GROW)
        self.assertLess(int(self.job("/usr/bin/python3 grow.py").stdout), 200)
        self.assertGreater(int(self.job("stat -c %s /etc/wick-index").stdout), 8 << 20)

    def test_every_spelling_is_answered_without_the_mount(self):
        rounds, answered_if_present = 100, 27
        wanted = self.cluster.scratch / "wanted"
        wanted.mkdir()
        for number in range(rounds * (answered_if_present + 1)):
            (wanted / f"file{number % rounds}-{number // rounds}").touch()
        (wanted / "link").symlink_to(".")
        self.cluster.run("put", "-r", wanted, f"{self.name}/wanted")

        def waits(stem):
            names = "".join(f"{stem}{number}-\n" for number in range(rounds))
            return list(map(int, self.job("./path_calls count", input=names.encode()).stdout.split()))

        for stem in ("wanted/file", f"/wick{self.name}/wanted/link/file"):
            counts = waits(stem)
            self.assertLess(max(counts[:answered_if_present]), rounds / 2, counts)
            self.assertGreater(counts[answered_if_present], rounds / 2, counts)
        self.assertLess(max(waits("wanted/none")), rounds / 2)

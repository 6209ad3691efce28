"""Jobs' path calls, answered from shared memory, say what the mount would and show no more."""

import subprocess
import time

from cluster import ClusterTest

HEADERS = 40

# Prints the start time of the last look that found nothing, once one finds the name.
WATCH = """
import os, sys, time
began = 0
print(os.path.exists(sys.argv[1]), flush=True)
while True:
    now = time.clock_gettime(time.CLOCK_BOOTTIME)
    if os.path.exists(sys.argv[1]):
        break
    began = now
print(began)
"""


class SharedIndex(ClusterTest):
    shape = {"processors": 1}

    def put(self, path, text):
        self.cluster.run("put", "-", path, input=text.encode())

    def sh(self, folder, script, **options):
        return self.cluster.text("run", "--cwd", folder, "--", "sh", "-c", script, **options)

    def make_project(self, folder):
        for part in ("a", "b"):
            self.cluster.run("mkdir", "-p", f"{folder}/{part}")
        for number in range(HEADERS):
            self.put(f"{folder}/b/h{number}.h", f"#pragma once\nvalue_of_{folder[1:]}_{number}\n")
        self.put(f"{folder}/main.c", "".join(f"#include <h{number}.h>\n" * 2 for number in range(HEADERS)))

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
        self.assertTrue(self.in_index(f"value_of_{folder[1:]}_7"))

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
        self.assertFalse(self.in_index("value_of_secret", env=other))
        self.cluster.run("cap", "revoke", self.cluster.text("cap", "show", "/secret/b/h7.h"))
        self.assertFalse(self.in_index("value_of_secret_7"))
        self.assertTrue(self.in_index("value_of_secret_8"))
        time.sleep(1)  # The processor's leases lapse, so it hears of the next change only as a job starts.
        self.cluster.run("mv", "/secret/b", self.cluster.text("cap", "show", "/users/other") + "/gift")
        self.assertFalse(self.in_index("value_of_secret_8"))
        self.assertNotEqual(self.sh("/", "echo x >> /etc/wick-index 2>/dev/null; echo $?"), "0")

    def test_no_absence_outlasts_a_change_even_if_the_node_is_frozen(self):
        self.cluster.run("mkdir", "/watched")
        for name, frozen in (("running", False), ("frozen", True)):
            with self.cluster.start("run", "--", "python3", "-c", WATCH, f"/wick/watched/{name}",
                                    stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as job:
                self.assertEqual(job.stdout.readline(), b"False\n")
                if frozen:
                    self.cluster.run("fault", "pause", "p0")
                self.put(f"/watched/{name}", "here")
                acknowledged = time.clock_gettime(time.CLOCK_BOOTTIME)
                time.sleep(0.3)
                self.cluster.run("fault", "resume", "p0")
                self.assertLess(float(job.stdout.readline()), acknowledged)

    def test_a_program_built_with_a_sanitizer_still_runs(self):
        script = """cd /tmp; echo 'int main() {}' > m.c; gcc -fsanitize=address m.c
                    ASAN_OPTIONS=detect_leaks=0 ./a.out && echo ran"""
        self.assertEqual(self.sh("/", script), "ran")

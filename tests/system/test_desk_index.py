"""A workstation's programs that preload wick-desk.so get the mount's answers, mostly without asking it."""

import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from cluster import BUILD, eventually
from mounts import MountTest, shell
from test_shared_index import ENDINGS, NAMES, OWN_CHANGES, TREE

# For each line, prints the file's size or the error, and whether most of 20 looks needed no request.
LOOKER = """import os, resource, sys
def look(path):
    try:
        return os.stat(path).st_size
    except OSError as error:
        return type(error).__name__
def switches():
    usage = resource.getrusage(resource.RUSAGE_THREAD)
    return usage.ru_nvcsw + usage.ru_nivcsw
for line in sys.stdin:
    before = switches()
    sizes = [look(line.strip()) for _ in range(20)]
    print(*set(sizes), "index" if switches() - before < 10 else "mount", flush=True)"""


class DeskIndex(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def preloaded(self, folder=None):
        return {"LD_PRELOAD": str(BUILD / "wick-desk.so"), "WICK_INDEX": str(folder or self.mounts[0].path)}

    def start(self, *command, folder=None):
        process = self.enterContext(subprocess.Popen(
            command, cwd=self.a, env={**os.environ, **self.preloaded(folder)}, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, text=True, bufsize=1))
        self.addCleanup(process.kill)
        return process

    def looker(self, *wrapper, folder=None):
        process = self.start(*wrapper, "/usr/bin/python3", "-c", LOOKER, folder=folder)

        def look(path):
            process.stdin.write(f"{path}\n")
            return process.stdout.readline().strip()

        return look

    def until_indexed(self, look, path, answer):
        def is_indexed():
            said, source = look(path).rsplit(" ", 1)
            self.assertEqual(said, answer)
            return source == "index"
        eventually(is_indexed, what=f"an answer from the index for {path}")

    def compare(self, lines, folder=None):
        program = self.cluster.scratch / "path_calls"
        subprocess.run(["gcc", "-O1", Path(__file__).with_name("path_calls.c"), "-o", program], check=True)
        shell(TREE.replace("/wick$0", '"$PWD"'), self.a)
        said = self.start(program, "compare", "/", folder=folder).communicate("\n".join(lines) + "\n")[0]
        self.assertEqual(said, "compared\n")

    def test_every_answer_is_the_one_that_linux_gives(self):
        paths = [name + ending for name in NAMES for ending in ENDINGS]
        top = self.mounts[0].path
        self.compare(["", f"{top}", f"{top}/", f"{top}x", "/wick/", *paths,
                      *(f"{self.a}/{path}" for path in paths), ">d/e",
                      *(f"../../{name}" for name in NAMES), "up", "f/../../file"])

    def test_so_it_is_if_a_symlink_names_the_folder(self):
        link = self.cluster.scratch / "studio"
        link.symlink_to(self.mounts[0].path)
        paths = [f"{link}{self.name}/{name}" for name in NAMES]
        self.compare([*paths, f"{link}", f"{link}/", f"{link}/.."], folder=f"{link}/")
        self.until_indexed(self.looker(folder=f"{link}/"), paths[0], "5")

    def test_its_own_machines_changes_show_at_once(self):
        paths = [f"{self.a}", "file", "none", "d", "d/none", "link", "old", "empty", "shut/file", "tool",
                 "output", "d/e/f", "d/g"]
        changes = [change for change in OWN_CHANGES if "/wick" not in change]
        self.compare([*(line for change in changes for line in (*paths, f"!{change}")), *paths])

    def test_a_name_returns_to_the_index_after_a_change_unless_it_is_a_draft(self):
        look = self.looker()
        (self.b / "old").write_text("old")
        self.until_indexed(look, "new", "FileNotFoundError")
        with open(self.a / "new", "wb", 0) as new, open(self.a / "old", "r+b", 0) as old:
            new.write(b"draft")
            old.write(b"rewritten")
            (self.a / "saved").write_text("12")
            self.until_indexed(look, "saved", "2")
            self.assertEqual([look("new"), look("old")], ["5 mount", "9 mount"])
        self.until_indexed(look, "new", "5")

    def look_past_a_stopped_mount(self, look):
        mount = self.mounts[0].process
        mount.send_signal(signal.SIGSTOP)
        try:
            (self.b / "file").write_text("longer")
            # It goes on only once the looker has had time to take the index's old answer.
            waker = subprocess.Popen([sys.executable, "-c", "import os, signal, time; time.sleep(0.5);"
                                      f"os.kill({mount.pid}, signal.SIGCONT)"])
            self.addCleanup(waker.wait)
            return look("file").split()[:-1]
        finally:
            mount.send_signal(signal.SIGCONT)

    def test_a_change_that_a_stopped_mount_has_missed_shows(self):
        look = self.looker()
        (self.b / "file").write_text("old")
        self.until_indexed(look, "file", "3")
        self.assertEqual(self.look_past_a_stopped_mount(look), ["6"])
        self.until_indexed(look, "file", "6")

    def test_a_program_whose_boot_clock_is_behind_takes_no_old_answer(self):
        behind = ["unshare", "--time", "--fork", "--kill-child", "--boottime=-5"]
        if subprocess.run([*behind, "true"], capture_output=True).returncode != 0:
            self.skipTest("no time namespace can be made here")
        usual, shifted = self.looker(), self.looker(*behind)
        (self.b / "file").write_text("old")
        self.assertEqual(shifted("file").split()[0], "3")
        self.until_indexed(usual, "file", "3")
        self.assertEqual(self.look_past_a_stopped_mount(shifted), ["6"])

    def test_a_look_shows_an_open_reader_what_another_machine_has_added(self):
        look = self.looker()
        shell("echo one > log; touch other", self.b)
        self.until_indexed(look, "log", "4")
        with open(self.a / "log", "rb", 0) as log:
            self.assertEqual(log.read(), b"one\n")
            shell("echo two >> log", self.b)
            # This copies the whole folder again.
            (self.a / "other").touch()
            self.until_indexed(look, "other", "0")
            self.assertEqual((look("log"), log.read()), ("8 mount", b"two\n"))

    def test_dots_do_not_lead_to_the_old_parent_of_a_moved_folder(self):
        shell("mkdir -p old/here new; echo old > old/file", self.b)
        look = self.looker("env", "-C", "old/here")
        look("absent")
        self.until_indexed(look, "../file", "4")
        self.until_indexed(look, "../../old/file", "4")
        os.rename(self.b / "old/here", self.b / "new/here")
        self.until_indexed(look, self.a / "old/file", "4")
        self.assertEqual(look("../file"), "OSError mount")

    @unittest.skipUnless(os.geteuid() == 0, "it mounts a file system")
    def test_a_file_system_inside_the_mount_is_not_hidden(self):
        shell("mkdir cover; echo under > cover/file", self.b)
        self.until_indexed(self.looker(), "cover/file", "6")
        script = 'mount -t tmpfs none cover; echo on > cover/file; exec "$@"'
        look = self.looker("unshare", "--mount", "sh", "-ec", script, "sh")
        self.assertEqual(look("cover/file"), "3 mount")

    def test_a_jobs_look_shows_its_open_reader_what_was_added_though_a_neighbour_has_looked(self):
        def start(first):
            job = self.enterContext(self.cluster.start(
                "run", "--cwd", self.name, "--", "/usr/bin/python3", "-c", f"{first}\n{LOOKER}",
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1))
            return lambda line: print(line, file=job.stdin) or job.stdout.readline().strip()

        shell("echo one > log", self.b)
        neighbour = start("")
        follower = start("import os; os.dup2(os.open('log', os.O_RDONLY), 9); os.read(9, 99)")
        self.assertEqual(follower("log").split()[0], "4")
        shell("echo two >> log", self.b)
        self.until_indexed(neighbour, "log", "8")
        self.assertEqual(follower("log"), "8 mount")
        self.assertEqual(follower("/proc/self/fd/9").split()[0], "8")

    def test_a_job_is_not_given_the_library(self):
        def seen(before):
            # A sanitized `wick` would refuse to start after another library.
            env = {**self.preloaded(), "ASAN_OPTIONS": "verify_asan_link_order=0"}
            env["LD_PRELOAD"] += before
            return self.job('echo "${LD_PRELOAD-unset}"', env=env).stdout

        self.assertEqual([seen(""), seen(" libm.so.6")], [b"unset\n", b"libm.so.6\n"])


if __name__ == "__main__":
    unittest.main()

"""A job starts in the folder that its submitter meant, inside its sandbox, or not at all."""

import os
import subprocess
import sys

from cluster import WICK
from mounts import Mount, MountTest

import wick


class Folders(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def typed(self, at, *words, status=0):
        """What `wick WORDS` prints when it is typed in a folder, which may be given by a descriptor."""
        enter = (lambda: os.fchdir(at)) if isinstance(at, int) else (lambda: os.chdir(at))
        done = subprocess.run([WICK, *map(str, words)], env=self.cluster.env, preexec_fn=enter, text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=120)
        self.assertEqual(done.returncode, status, done.stderr)
        return (done.stderr if status else done.stdout).strip()

    def held(self, folder):
        descriptor = os.open(folder, os.O_PATH)
        self.addCleanup(os.close, descriptor)
        return descriptor

    def make_shot(self, top, file):
        (top / "shot/sub").mkdir(parents=True)
        (top / "shot" / file).write_text(file)

    def replace_shot(self):
        (self.b / "shot").rename(self.b / "archived")
        self.make_shot(self.b, "new")

    def test_no_path_leads_through_a_descriptor_of_the_node(self):
        connection = wick.connect(dir=self.cluster.dir)
        for number in range(3, 32):
            (self.a / str(number)).symlink_to(f"/proc/self/fd/{number}")
            (self.a / f"up{number}").symlink_to(f"/proc/1/fd/{number}")
            for link in (number, f"up{number}"):
                result = connection.spawn("p0", ["true"], cwd=f"{self.name}/{link}").wait()
                self.assertEqual(result.ending, "refused", link)
            through = f"/proc/self/fd/{number}/1/root/bin/true"
            self.assertIn(connection.spawn("p0", [through]).wait().status, (126, 127), through)

    def test_no_path_leads_to_the_nodes_program(self):
        done = self.cluster.run("run", "--", "/proc/self/exe", "--version", status=None)
        self.assertIn(done.returncode, (126, 127))

    def test_a_folder_that_was_replaced_under_the_shell_is_refused(self):
        self.make_shot(self.a, "old")
        shell = self.held(self.a / "shot")
        self.assertEqual(self.typed(shell, "run", "--", "ls"), "old\nsub")
        self.replace_shot()
        for _ in ("before this mount has looked the name up again", "and afterwards"):
            for options in ((), ("--cwd", "sub"), ("--cwd", ".."), ("--root", "."), ("--root", self.name)):
                self.assertIn("present folder", self.typed(shell, "run", *options, "--", "ls", status=125))
            self.assertIn("present folder", self.typed(shell, "submit", "--", "ls", status=1))
            self.assertIn("present folder", self.typed(shell, "spawn", "--on", "p0", "--", "ls", status=1))
            self.assertEqual(self.typed(shell, "run", "--cwd", f"{self.name}/shot", "--", "ls"), "new\nsub")
            self.assertTrue((self.a / "shot/new").exists())

    def test_a_folder_that_is_replaced_while_the_job_waits_is_refused(self):
        self.make_shot(self.a, "old")
        jobs = [self.typed(self.a / "shot", "submit", "--paused", *options, "--", "touch", "made")
                for options in ((), ("--cwd", "sub"))]
        self.replace_shot()
        for job in jobs:
            self.cluster.run("resume", job)
            self.assertIn("moved or replaced", self.cluster.error("wait", job, status=125))

    def test_a_mount_of_another_login_is_refused(self):
        login = self.cluster.text("user", "add", "ann")
        theirs = Mount(self.cluster, "w1", wrapper=["env", f"WICK_LOGIN={login}"])
        self.addCleanup(theirs.close)
        for options in ((), ("--cwd", self.name[1:]), ("--root", ".")):
            self.assertIn("another login", self.typed(theirs.path, "run", *options, "--", "ls", status=125))
        self.typed(theirs.path, "run", "--cwd", "/", "--", "true")
        program = "import wick; exit(wick.connect().submit(['true']).wait().status)"
        subprocess.run([sys.executable, "-c", program], env=self.cluster.env, cwd=theirs.path, check=True)

    def test_a_folder_of_a_mount_that_has_ended_is_refused(self):
        mount, folder = self.new_mount("w0")
        shell = self.held(folder)
        mount.unmount()
        self.assertIn("unmounted", self.typed(shell, "run", "--", "ls", status=125))

    def test_a_root_goes_from_the_present_folder(self):
        self.make_shot(self.a, "only")
        where = ("--", "sh", "-c", "/bin/pwd; echo /wick/*")
        shot = self.a / "shot"
        self.assertEqual(self.typed(shot, "run", "--root", ".", *where), "/wick\n/wick/only /wick/sub")
        self.assertEqual(self.typed(shot, "run", "--root", "sub", *where), "/wick\n/wick/*")
        for root in ("..", self.name):
            self.assertEqual(self.typed(shot, "run", "--root", root, *where), "/wick/shot\n/wick/shot")
        self.assertIn("whole name space", self.typed("/", "run", "--root", ".", *where, status=125))

    def test_a_revoked_root_or_folder_is_refused(self):
        connection = wick.connect(dir=self.cluster.dir)
        folder = connection.mkdir(f"{self.name}/revoked")
        jobs = [self.cluster.text("submit", "--paused", *options, "--", "true")
                for options in (("--root", str(folder)), ("--cwd", f"{self.name}/revoked"))]
        connection.revoke(folder)
        for job in jobs:
            self.cluster.run("resume", job)
            self.assertIn("cannot start in", self.cluster.error("wait", job, status=125))

    def test_outputs_are_found_through_symlinks_and_change_only_on_success(self):
        (self.a / "takes/v3").mkdir(parents=True)
        (self.a / "latest").symlink_to("takes/v3")
        (self.a / "whole").symlink_to(self.a / "takes/v3")
        (self.a / "final").symlink_to("latest/final")
        for cwd, output, real in (("latest", "a", "v3/a"), (".", "latest/b", "v3/b"), ("latest", "../c", "c"),
                                  (".", "whole/d", "v3/d"), (".", "final", "v3/final")):
            for text, status in (("good", 0), ("bad", 1)):
                self.typed(self.a, "run", "--cwd", cwd, "--output", output, "--",
                           "sh", "-c", f"echo {text} > {output}; exit {status}", status=status)
                self.assertEqual((self.b / "takes" / real).read_text(), "good\n", output)
        self.job("mkdir v4; ln -s v4 next; echo made > next/e", "--output", "next/e")
        (self.a / "loop").symlink_to("loop")
        for output, why in (("latest/none", "not written"), ("loop", "too many symlinks")):
            self.assertIn(why, self.job("true", "--output", output, status=125).stderr.decode())

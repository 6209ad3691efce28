"""A job claims the names that the last of its kind wrote, and a wrong guess changes no result."""

import os
import random
import string
import subprocess
import tempfile
import time

from cluster import eventually
from mounts import MountTest, shell
from test_mount_claimed_names import Job


class Habits(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self):
        super().setUp()
        # No job can claim the directory while another machine is creating a file in it.
        self.addCleanup(os.close, os.open(self.a / "open", os.O_WRONLY | os.O_CREAT | os.O_EXCL))

    def guesses(self):
        nodes = self.cluster.figures().values()
        return sum(node.get("mount_names_guessed_total", 0) for node in nodes)

    def job_that_expects_to_write_out(self, steps):
        """It has made that guess, and waits to be resumed."""
        kind = "".join(random.choices(string.ascii_letters, k=16))

        def start(teaches):
            return Job(self, f"if {teaches:d}: write('out', '{kind}')\nelse: {steps}")

        def start_with_guess():
            self.assertEqual(start(True).finish(), (0, ""))
            (self.a / "out").unlink()
            before = self.guesses()
            job = start(False)
            for _ in range(20):
                if self.guesses() > before:
                    return job
                time.sleep(0.1)
            # The first job's habits are stored in the background, and a new leader may lack them.
            job.process.terminate()
            job.process.wait()
            return None

        return eventually(start_with_guess, 120)

    def test_a_name_that_is_not_written_after_all_is_left_alone(self):
        self.assertEqual(self.job_that_expects_to_write_out("write('other', 'x')").finish(), (0, ""))
        self.assertEqual(shell("ls", self.b), "other\n")

    def test_the_job_sees_what_another_machine_puts_there_meanwhile(self):
        job = self.job_that_expects_to_write_out("print(open('out').read(), end=''); write('out', 'own')")
        shell("set -C; echo theirs > out", self.b)
        self.assertEqual(job.finish(), (0, "theirs\n"))
        self.assertEqual((self.b / "out").read_text(), "own")

    def test_it_sees_whatever_it_puts_there_itself(self):
        (self.a / "in").write_text("x")
        for steps in ("os.mkdir('out')", "os.symlink('in', 'out')", "os.link('in', 'out')",
                      "open('out', 'x').close()", "write('t', 'x'); os.rename('t', 'out')"):
            with self.subTest(steps):
                job = self.job_that_expects_to_write_out(
                    f"{steps}; os.symlink('in', 'next'); print(os.path.exists('out'))")
                self.assertEqual(job.finish(), (0, "True\n"))
                shell("rm -r out next", self.a)

    def test_runs_that_follow_habits_leave_what_a_local_disk_would(self):
        script = """mkdir -p $0.d/in; echo 1 > $0.d/in/f; gzip -n $0.txt
test -e $0.txt || echo gone > $0.d/note
rm $0.old; (set -C; echo new > $0.old); t=$(mktemp stXXXXXX); echo 2 > $t; cat $t > $0.copy; rm $t
mkdir $0.e $0.f; ls $0.* > $0.d/list; mv $0.e $0.g; rmdir $0.f; ls -d $0.*"""
        with tempfile.TemporaryDirectory() as local:
            shell("mkdir -p deep/shared", self.a)
            shared = self.a / "deep/shared"
            self.addCleanup(os.close, os.open(shared / ".open", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
            for stem in ("shot1", "shot2", "shot3", "shot4"):
                for folder in (local, shared):
                    shell(f"echo {stem} | tee {stem}.txt {stem}.old", folder)
                command = ["sh", "-ec", script, stem]
                said = self.cluster.text("run", "--cwd", f"{self.name}/deep/shared", "--", *command)
                self.assertEqual(said.split(), subprocess.check_output(command, cwd=local, text=True).split())
                shell(f"diff -r -x .open {local} deep/shared", self.b)

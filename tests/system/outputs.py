"""The fixture for tests of declared outputs.

A *story* is a task's script, and what others do at each of its waits. It is told on a local disk first. Left
undeclared, the output must give the same files. Declared, it must act as a conditional move: the same files
again, or a failure that leaves the output as the others alone would have.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from mounts import MountTest, shell

WAIT = "echo >&9; read _ <&7"
PRELUDE = "exec 9>&1 7<&0 > /dev/null < /dev/null; t=$(mktemp -u); trap 'rm -f $t' EXIT"
MISSING, EMPTY, OLD = ":", ": > list", "printf old > list"
THEIRS = "printf theirs > list"

# Each is what makes it ready, takes it and gives it up.
LOCKS = ((":", "mkdir turn", "rmdir turn"),
         (":", "mkdir -m 700 tmp.0123456789", "rmdir tmp.0123456789"),
         (":", "(set -C; : > turn)", "rm turn"),
         (":", "set -C; exec 8> turn; set +C", "rm turn; exec 8>&-"),
         (":", "ln -s me turn", "rm turn"),
         (":", ": > me; ln me turn", "mv turn gone; rm gone me"),
         (":", "mkdir mine; : > mine/pid; mv -T mine turn", "rm -r turn"),
         (": > token", "mv token mine", "mv mine token"),
         ("mkdir token", "mv token mine", "mv mine token"),
         (": > token", "rm token", "touch token"),
         ("mkdir token", "rmdir token", "mkdir token"),
         ("echo a > token", "mv token mine", "sed -i s/a/b/ mine; mv mine token"),
         (":", "[ -e used ] || mkdir used token; rmdir token", "mkdir token"),
         (": > turn", "rm -f turn; mkdir turn", "rmdir turn"),
         (":", "exec 8> turn; flock 8", "exec 8>&-"),
         (":", "exec 8> turn; flock 8", "rm turn; exec 8>&-"),
         ("mkdir d", "mkdir -p d; mkdir d/turn", "rmdir d/turn d"),
         (":", ":", "touch stamp; sync ."))


def python(program):
    return f"python3 -Ic 'import fcntl, mmap, os, tempfile\n{program}'"


def files_in(top):
    """Each file's bytes, and each symlink's target."""
    return {str(path.relative_to(top)): os.readlink(path) if path.is_symlink() else path.read_bytes()
            for path in top.rglob("*") if path.is_symlink() or path.is_file()}


def bytes_at(path):
    return path.read_bytes() if path.exists() else None


class OutputTest(MountTest):
    shape = {"workstations": 2, "processors": 2}

    def start(self, script, *flags, folder=None):
        """Starts the script as a task, or in a local folder. Returns at its first wait, or its last."""
        words = ["sh", "-ec", f"{PRELUDE}; {script}; {WAIT}"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        task = (subprocess.Popen(words, cwd=folder, **pipes) if folder else
                self.cluster.start("run", "--cwd", self.name, *flags, "--", *words, **pipes))
        self.enterContext(task)
        self.addCleanup(task.kill)
        self.await_line(task)
        return task

    def await_line(self, task):
        if task.stdout.readline() != b"\n":
            self.fail(f"{task.args[-1]} has ended: {task.stderr.read().decode()}")

    def go_on(self, task):
        task.stdin.write(b"\n")
        task.stdin.flush()
        self.await_line(task)

    def end(self, task, status=0):
        """Lets it pass its last wait, and gives its report."""
        said = task.communicate(b"\n")[1].decode()
        self.assertEqual(task.returncode, status, said)
        return said

    def clear(self, before=":"):
        shell(f"find . -mindepth 1 -delete; {before}", self.a)

    def tell(self, script, steps, take_step, *flags, folder=None, status=0):
        task = self.start(script, *flags, folder=folder)
        for number in range(script.count(WAIT) + 1):
            if number > 0:
                self.go_on(task)
            if number < len(steps):
                take_step(steps[number])
        return self.end(task, status)

    def story(self, before, script, *steps, fails=False, output="list", by_task=False):
        """The steps are a workstation's, or with `by_task` those of tasks that declare the output too."""
        with self.subTest(before=before, script=script, steps=steps), tempfile.TemporaryDirectory() as top:
            both, alone = Path(top, "both"), Path(top, "alone")
            for folder in both, alone:
                folder.mkdir()
                shell(before, folder)
            self.tell(script, steps, lambda step: shell(step, both), folder=both)
            for flags in [], [f"--output={output}"]:
                def take_step(step, flags=flags):
                    self.job(step, *flags) if by_task else shell(step, self.a)

                self.clear(before)
                if not (flags and fails):
                    self.tell(script, steps, take_step, *flags)
                    self.assertEqual(files_in(self.b), files_in(both), flags)
                    continue
                said = self.tell(script, steps, take_step, *flags, status=125)
                self.assertIn("changed elsewhere after this task had looked at it", said)
                for step in steps:
                    shell(step, alone)
                self.assertEqual(bytes_at(self.b / output), bytes_at(alone / output))

"""Declared outputs that are symlinks, lie behind them, or are very many."""

import os
import subprocess

from mounts import shell
from outputs import OutputTest


class OutputPaths(OutputTest):
    def check(self, before, script, output):
        """The script changes the output from `old` to `new`, but only if it succeeds."""
        with self.subTest(before=before, script=script):
            shell(f"rm -rf ./*; {before}", self.a)
            for status, text in ((7, "old\n"), (0, "new\n")):
                self.job(f"{script}; exit {status}", f"--output={output}", status=status)
                self.assertEqual((self.b / output).read_text(), text)

    def test_each_symlink_of_a_chain_changes_only_on_success(self):
        for change in ("echo new > t; mv t $F", "rm $F; echo new > $F", "mv $F bak; echo new > $F",
                       "sed -i s/old/new/ $F", "echo new > other; ln -sfn other $F",
                       "echo new > other; rm $F; ln -s other $F; grep -q new out"):
            for name in ("out", "latest", "take"):
                self.check("echo old > take; ln -s take latest; ln -s latest out", f"F={name}; {change}",
                           "out")

    def test_so_does_what_a_symlink_has_come_to_lead_to(self):
        folders = "mkdir v1 v2; echo old | tee v1/f > v2/f; ln -s v1 now"
        for name in ("out", "now/f", "v2/f"):
            self.check(f"{folders}; ln -s now/f out", f"ln -sfn v2 now; echo new > {name}", "out")
        self.check(f"{folders}; mv v2/f g; ln -s ../g v2/f", "ln -sfn v2 now; echo new > now/f", "now/f")

    def test_a_middle_symlink_that_a_failed_task_replaced_is_outdated(self):
        shell("echo old > take; ln -s take latest; ln -s latest out", self.a)
        self.job("[ -e stamp ] || { echo new > t; mv t latest; touch stamp; exit 1; }", "--output=out",
                 "--retries=1", status=125)

    def test_a_folder_behind_a_symlink_can_be_made_again(self):
        before = "mkdir -p v1/frames; echo old > v1/frames/f; ln -s v1 now; ln -s now/frames/f out"
        for clear in ("rm -r now/frames; mkdir now/frames", "rm -r v1; mkdir -p v1/frames"):
            for output in ("now/frames/f", "out"):
                self.check(before, f"{clear}; echo new > {output}", output)

    def test_one_file_may_be_declared_by_two_paths(self):
        (self.a / "out").mkdir()
        self.cluster.run("ln", f"{self.name}/out", f"{self.name}/link")
        self.job("echo new > out/f", "--output=out/f", "--output=link/f")
        self.assertEqual((self.b / "link/f").read_text(), "new\n")

    def test_the_most_outputs_change_in_one_step_with_their_journals(self):
        for log in ("d/log", "log"):
            for refused in (True, False):
                with self.subTest(log=log, refused=refused):
                    top = self.a / f"{len(log)}-{refused}"
                    (top / "d").mkdir(parents=True)
                    script = ("for n in $(seq 999); do for end in '' -journal -wal; do echo new > d/$n$end; "
                              f"done; done; echo done > {log}; echo; read go")
                    outputs = [f"--output=d/{n}" for n in range(1, 1000)]
                    with self.cluster.start("run", "--cwd", f"{self.name}/{top.name}", f"--output={log}",
                                            *outputs, "--", "sh", "-ec", script,
                                            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                            stderr=subprocess.PIPE) as task:
                        task.stdout.readline()
                        if refused:
                            (top / log).mkdir()
                        said = task.communicate(b"\n")[1]
                    saved = sum(name[0].isdigit() for name in os.listdir(top / "d"))
                    self.assertEqual((task.returncode, saved), (125, 0) if refused else (0, 2997), said)

"""What each kind of death leaves of `frame`, on a workstation and in a job, beside a local disk.

Each check takes a script, and the text that it leaves on a local disk, where `frame` began as "old".
"""

import tempfile
from pathlib import Path

from cluster import eventually
from mounts import MountTest, shell


class DeathsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def check_closes(self, script, text):
        """The death is only a close, or comes after the file has stopped being private."""
        self.check_ends(script, text, on_workstation=text, after_success=text, after_failure=text)

    def check_is_held(self, script, text):
        """Its opener has got a signal such as SIGTERM, or another process that has it open has crashed."""
        self.check_ends(script, text, on_workstation=text, after_success=text, after_failure="old")

    def check_opener_is_killed(self, script, text):
        self.check_ends(script, text, on_workstation="old", after_success=text, after_failure="old")

    def check_opener_crashes(self, script, text):
        self.check_ends(script, text, on_workstation="old", after_success="old", after_failure="old")

    def check_ends(self, script, text, on_workstation, after_success, after_failure):
        script = f"ulimit -c 0; set +e; {script}; exit "
        with self.subTest(script), tempfile.TemporaryDirectory() as local:
            Path(local, "frame").write_text("old")
            shell(script + "0", Path(local))
            self.assertEqual(Path(local, "frame").read_text(), text, "on a local disk")
        with self.subTest(script, where="on a workstation"):
            self.begin_again()
            shell(script + "0", self.a)
            self.check_left(on_workstation, text)
        for status, left in (0, after_success), (3, after_failure):
            with self.subTest(script, where=f"in a job that exits with {status}"):
                self.begin_again()
                said = self.job(script + str(status), status=status or (125 if left == "old" else 0)).stderr
                self.check_left(left, text)
                if after_failure == "old":
                    self.assertIn(f"{self.name}/frame".encode(), said)

    def begin_again(self):
        (self.a / "frame").write_text("old")
        self.earlier = len(self.unfinished("frame"))

    def check_left(self, left, written):
        self.assertEqual((self.b / "frame").read_text(), left)
        if left == "old":
            self.assertEqual(eventually(lambda: self.unfinished("frame")[self.earlier:]), [written.encode()])
        self.assertEqual([(folder / "frame").read_text() for folder in (self.a, self.b)], [left] * 2)

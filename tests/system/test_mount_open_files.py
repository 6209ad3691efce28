"""Names that change while a workstation has their files open."""

import subprocess
import sys

import open_files


class OnAWorkstation(open_files.OpenFilesCases):
    def start_driver(self):
        return subprocess.Popen([sys.executable, "-c", open_files.DRIVER], cwd=self.a, stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE)

"""Names that change while a job has their files open."""

import subprocess

import open_files


class InAJob(open_files.OpenFilesCases):
    shape = {"workstations": 2, "processors": 1, "slots": 4}

    def start_driver(self):
        return self.cluster.start("run", "--cwd", self.name, "--", "python3", "-c", open_files.DRIVER,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

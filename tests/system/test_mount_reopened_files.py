"""A job opens a file again while its last version still waits for a commit."""

from mounts import MountTest

# The pause lets the saves of growing files come round, between an open and its truncation.
PROGRAM = """
import os, time
os.mkdir("own")
files = []
for number in range(8):
    with open(f"own/{number}", "w") as file:
        file.write("first")
    files.append(os.open(f"own/{number}", os.O_WRONLY))
time.sleep(2.5)
for file in files:
    os.ftruncate(file, 0)
    os.write(file, b"second")
    os.close(file)
"""


class ReopenedFiles(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_that_version_is_saved_only_once(self):
        self.cluster.run("run", "--cwd", self.name, "--", "/usr/bin/python3", "-c", PROGRAM)
        for number in range(8):
            name = f"{self.name}/own/{number}"
            past = [each["capability"] for each in self.cluster.json("history", name)]
            self.assertEqual([self.cluster.text("cat", each) for each in (name, *past)], ["second", "first"])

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

# The barrier must save the log, of which one copy has been closed. It first waits for the other file's slow
# commit, and meanwhile the log is closed for good, opened again, and left as it was found.
APPENDER = """
import os, threading, time
os.mkdir("own")
folder = os.open("own", os.O_RDONLY)

def append(number):
    log = os.open("own/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(log, b"%d " % number)
    os.close(os.dup(log))
    return log

for number in range(0, 6, 2):
    open(f"own/{number}", "w").close()
    log = append(number)
    barrier = threading.Thread(target=os.fsync, args=(folder,))
    barrier.start()
    time.sleep(0.06)
    os.close(log)
    log = append(number + 1)
    barrier.join()
    os.close(log)
    os.fsync(folder)
"""


class ReopenedFiles(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_that_version_is_saved_only_once(self):
        self.cluster.run("run", "--cwd", self.name, "--", "/usr/bin/python3", "-c", PROGRAM)
        for number in range(8):
            name = f"{self.name}/own/{number}"
            past = [each["capability"] for each in self.cluster.json("history", name)]
            self.assertEqual([self.cluster.text("cat", each) for each in (name, *past)], ["second", "first"])

    def test_that_version_does_not_undo_a_later_save(self):
        self.cluster.run("fault", "net", "--delay", "40ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.cluster.run("run", "--cwd", self.name, "--", "/usr/bin/python3", "-c", APPENDER)
        self.assertEqual((self.b / "own/log").read_text().split(), [str(number) for number in range(6)])

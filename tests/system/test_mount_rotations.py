"""Two machines append, rename and change modes at random. No confirmed record may be lost or doubled."""

import collections
import subprocess
import sys

from mounts import MountTest

# A file leaves a shared name only for one of its own, so every record must still be in some file.
PROGRAM = """
import contextlib, ctypes, errno, os, random, sys
me, chance, files = sys.argv[1], random.Random(sys.argv[1]), []
def rename_if_free(old, new):
    ctypes.CDLL(None).renameat2(-100, old.encode(), -100, new.encode(), 1)
def confirm(file, records, how):
    how(file)
    os.write(1, b"".join(records))
    records.clear()
for step in range(400):
    name, own = chance.choice("xy"), f"{me}-{step}"
    way = chance.choice(["open", "write", "write", "sync", "close", "rotate", "swap", "new", "chmod", "look"])
    if way == "open":
        files.append((os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT), []))
    elif way == "new":
        files.append((os.open(own, os.O_WRONLY | os.O_APPEND | os.O_CREAT), []))
        rename_if_free(own, name)
    elif way == "write" and files:
        file, records = chance.choice(files)
        records.append(f"{own}\\n".encode())
        os.write(file, records[-1])
    elif way == "sync" and files:
        confirm(*chance.choice(files), os.fsync)
    elif way == "close" and files:
        confirm(*files.pop(chance.randrange(len(files))), os.close)
    elif way == "swap":
        rename_if_free(name, "xy".replace(name, ""))
    with contextlib.suppress(FileNotFoundError):
        if way == "rotate":
            os.rename(name, own)
        elif way == "look":
            os.stat(name)
        elif way == "chmod":
            with contextlib.suppress(OSError):
                os.chmod(name, chance.choice([0o600, 0o644]))
for each in files:
    confirm(*each, os.close)
"""


class Rotations(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def check(self, programs):
        said = [program.communicate(timeout=500)[0] for program in programs]
        self.assertEqual([program.returncode for program in programs], [0] * len(programs))
        confirmed = collections.Counter(b"".join(said).split())
        stored = collections.Counter(word for path in self.b.iterdir() for word in path.read_bytes().split())
        self.assertEqual((confirmed - stored, stored - confirmed), ({}, {}))

    def start(self, name, folder):
        return subprocess.Popen([sys.executable, "-c", PROGRAM, name], cwd=folder, stdout=subprocess.PIPE)

    def test_between_workstations(self):
        self.check([self.start(name, folder) for name, folder in zip("pqrs", [self.a, self.b] * 2)])

    def test_between_jobs_and_a_workstation(self):
        jobs = [self.cluster.start("run", "--cwd", self.name, "--", "python3", "-c", PROGRAM, name,
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) for name in "pq"]
        self.check([*jobs, self.start("r", self.b)])

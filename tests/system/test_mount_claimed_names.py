"""In a directory that it shares, a job claims single names, and nobody outside can tell."""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from cluster import eventually
from mounts import MountTest, shell
from test_mount_behind import PROGRAM, described, name_file_of

# A job tells how far it has come by changing its own name, which passes no barrier.
PRELUDE = """if True:
    import ctypes, os, pathlib
    def pause(name):
        ctypes.CDLL(None).prctl(15, name.encode())
        os.read(0, 1)
    def write(name, text):
        pathlib.Path(name).write_text(text)
"""


class Job:
    def __init__(self, test, program):
        mark = str(int.from_bytes(os.urandom(6), "big"))  # A number, so that its runs are of one kind.
        self.process = test.cluster.start(
            "run", "--cwd", test.name, "--retries", "0", "--", "/usr/bin/python3", "-c",
            f"{PRELUDE}\npause('{mark}')\n{program}",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        test.addCleanup(self.process.communicate)
        test.addCleanup(self.process.terminate)
        self.name = eventually(lambda: name_file_of(mark))

    def resume(self):
        os.write(self.process.stdin.fileno(), b"\n")

    def run_until(self, name):
        self.resume()
        while self.name.read_text() != f"{name}\n":
            time.sleep(0.001)

    def finish(self):
        self.resume()
        return self.process.wait(60), self.process.stdout.read().decode()


class ClaimedNamesTest(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self):
        super().setUp()
        # No job can claim the directory while another machine is creating a file in it.
        self.addCleanup(os.close, os.open(self.a / "open", os.O_WRONLY | os.O_CREAT | os.O_EXCL))

    def test_a_put_beside_a_jobs_exclusive_file_fails_neither(self) -> None:
        job = Job(self, "file = open('f', 'xb', 0); file.write(b'mine'); pause('opened'); file.close()")
        job.run_until("opened")
        self.cluster.run("put", "-", f"{self.name}/f", input=b"theirs")
        self.assertEqual((self.b / "f").read_text(), "theirs")
        self.assertRaises(FileExistsError, open, self.b / "f", "x")
        self.assertEqual(job.finish(), (0, ""))
        self.assertEqual((self.b / "f").read_text(), "mine")
        past = self.cluster.json("history", f"{self.name}/f")
        self.assertIn(len("theirs"), [version["size"] for version in past])

    def test_another_machine_sees_each_close_and_rename_at_once(self):
        (self.a / "old").write_text("0")
        job = Job(self, """write("new", "1"); pause("a"); write("old", "2"); pause("b")
write("tmp", "3"); os.rename("tmp", "old"); pause("c"); write("new", "4"); write("new", "5"); pause("d")
write("gone", "6"); write("gone", "7"); os.unlink("gone"); pause("e")""")
        for step, new, old in ("a10", "b12", "c13", "d53", "e53"):
            job.run_until(step)
            seen = {path.name: path.read_text() for path in self.b.iterdir()}
            self.assertEqual(seen, {"new": new, "old": old})
        self.assertEqual(job.finish(), (0, ""))

    def test_another_job_on_the_same_processor_sees_a_close_that_follows_a_save(self):
        writer = Job(self, """os.listdir(); file = os.open("f", os.O_WRONLY | os.O_CREAT)
os.write(file, b"1"); os.fsync(file); pause("synced")
os.write(file, b"2"); os.close(file); pause("closed")""")
        reader = Job(self, """first = open("f").read(); pause("read"); print(first, open("f").read())""")
        writer.run_until("synced")
        reader.run_until("read")
        writer.run_until("closed")
        self.assertEqual(reader.finish(), (0, "1 12\n"))
        self.assertEqual(writer.finish(), (0, ""))

    def test_another_machines_change_comes_after_the_close_before_it(self):
        job = Job(self, """write("f", "job"); pause("closed"); print(open("f").read())""")
        job.run_until("closed")
        self.cluster.run("put", "-", f"{self.name}/f", input=b"workstation")
        self.assertEqual(job.finish(), (0, "workstation\n"))
        self.assertEqual((self.b / "f").read_text(), "workstation")

    def test_a_file_that_is_being_written_again_shows_its_last_closed_version(self):
        job = Job(self, """write("f", "whole"); file = os.open("f", os.O_WRONLY | os.O_TRUNC)
os.write(file, b"half"); pause("writing"); os.kill(os.getpid(), 9)""")
        job.run_until("writing")
        self.assertEqual((self.b / "f").read_text(), "whole")
        self.assertNotEqual(job.finish()[0], 0)
        self.assertEqual((self.b / "f").read_text(), "whole")

    def test_every_version_that_is_renamed_into_place_is_in_the_history(self):
        job = Job(self, """for number in range(20):
    write(f"{number}.tmp", "x"); os.rename(f"{number}.tmp", "f")""")
        self.assertEqual(job.finish(), (0, ""))
        self.assertEqual(os.listdir(self.b), ["f"])
        self.assertEqual(len(self.cluster.json("history", f"{self.name}/f")), 19)

    def test_jobs_that_rename_onto_each_others_names_do_not_deadlock(self):
        jobs = [Job(self, f"""for _ in range(30):
    write("{own}", "whole")
    try: os.rename("{own}", "{other}")
    except FileNotFoundError: pass""") for own, other in ("xy", "yx")]
        for job in jobs:
            job.resume()
        self.assertEqual([job.process.wait(60) for job in jobs], [0, 0])
        self.assertEqual({path.read_text() for path in self.b.iterdir()}, {"whole"})

    def test_random_changes_give_what_a_local_disk_gives(self):
        shutil.copy(PROGRAM, self.a.parent)
        for seed in range(2):
            (self.a / str(seed)).mkdir()
            # It has no name on the other machines, so the job cannot remove it.
            keeper = os.open(self.a / f"{seed}/open", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            printed = self.job(f"cd {seed}; /usr/bin/python3 ../../{PROGRAM.name} {seed} 600").stdout.decode()
            os.unlink(self.a / f"{seed}/open")
            os.close(keeper)
            with tempfile.TemporaryDirectory() as local:
                self.assertEqual(printed, shell(f"/usr/bin/python3 {PROGRAM} {seed} 600", Path(local)))
                self.assertEqual(described(self.b / str(seed)), described(local))

    def test_a_close_shows_in_its_directorys_time_and_the_commit_does_not(self):
        job = Job(self, """write("first", "x"); pause("first"); write("f", "x"); pause("closed")""")
        job.run_until("first")
        os.listdir(self.b)
        before = self.b.stat().st_mtime_ns
        job.run_until("closed")
        after = self.b.stat().st_mtime_ns
        self.assertEqual(job.finish(), (0, ""))
        self.assertGreater(after, before)
        self.assertEqual(self.b.stat().st_mtime_ns, after)

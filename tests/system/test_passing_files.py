"""A file that a job closes and then removes or empties goes into the history, with no wait for that."""

import os

from mounts import MountTest
from test_mount_claimed_names import Job


class PassingFiles(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self):
        super().setUp()
        # No job can claim the directory while another machine is creating a file in it.
        self.addCleanup(os.close, os.open(self.a / "open", os.O_WRONLY | os.O_CREAT | os.O_EXCL))

    def sizes_in_history(self, name):
        past = self.cluster.json("history", f"{self.name}/{name}")
        return [each["size"] for each in sorted(past, key=lambda each: each["version"])]

    def test_every_closed_version_is_kept_in_a_shared_folder_and_in_the_jobs_own(self):
        job = Job(self, """os.mkdir("own")
for folder in (".", "own"):
    os.chdir(folder)
    write("f", "1"); write("f", "22"); os.unlink("f"); write("f", "333"); write("f", "4444")
    with open("x", "x") as file: file.write("1")
    os.unlink("x")
    write("g", "1"); write("g", "22"); os.rename("g", "h")
    print(os.path.exists("x"), os.path.exists("g"), *sorted(os.listdir()))""")
        self.assertEqual(job.finish(), (0, "False False f h own\nFalse False f h\n"))
        for folder in ("", "own/"):
            files = {path.name: path.read_text() for path in (self.b / folder).iterdir() if path.is_file()}
            self.assertEqual(files, {"f": "4444", "h": "22"})
            self.assertEqual([self.sizes_in_history(folder + name) for name in "fxg"], [[1, 2, 3], [1], [1]])

    def test_so_is_each_that_a_rename_replaces(self):
        job = Job(self, """os.mkdir("own")
for folder in (".", "own"):
    os.chdir(folder)
    for name in "fgx":
        write(name, "1")
        for text in ("22", "333"): write("new", text); os.rename("new", name)
        print(open(name).read(), end=" ")
    os.unlink("x"); os.rename("g", "h")""")
        self.assertEqual(job.finish(), (0, "333 " * 6))
        for folder in ("", "own/"):
            files = {path.name: path.read_text() for path in (self.b / folder).iterdir() if path.is_file()}
            self.assertEqual(files, {"f": "333", "h": "333"})
            self.assertEqual([self.sizes_in_history(folder + name) for name in "fgx"],
                             [[1, 2], [1, 2], [1, 2, 3]])

    def test_a_removal_takes_what_another_machine_has_saved_at_the_name(self):
        job = Job(self, """file = open("f", "x"); file.write("1"); pause("opened"); file.close()
os.unlink("f"); print(os.path.exists("f"))""")
        job.run_until("opened")
        self.cluster.run("put", "-", f"{self.name}/f", input=b"theirs")
        self.assertEqual(job.finish(), (0, "False\n"))
        self.assertEqual(os.listdir(self.b), [])
        self.assertEqual(self.sizes_in_history("f"), [6, 1])

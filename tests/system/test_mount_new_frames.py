"""`make` ends up right although a frame appears long after it was written."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from mounts import MountTest, shell


class NewFrames(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        (self.a / "Makefile").write_text("movie: $(wildcard *.fr); cat $^ > $@\n")
        shell("touch -d @1000 movie; echo 1 > 1.fr", self.a)

    def check_movie(self):
        self.assertEqual(shell("make -s; cat movie", self.b), "1\n2\n")

    def beside_task(self, output, script, meanwhile):
        with self.cluster.start("run", "--cwd", self.name, "--output", output, "--", "sh", "-c",
                                f"{script}; echo; cat", stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE) as task:
            task.stdout.readline()
            shell(meanwhile, self.b)
            task.communicate()
        self.assertEqual(task.returncode, 0)

    def test_a_new_declared_output(self):
        self.beside_task("2.fr", "echo 2 > 2.fr", "make")
        self.check_movie()

    def test_a_new_file_that_is_closed_late(self):
        with open(self.a / "2.fr", "wb", 0) as frame:
            frame.write(b"2\n")
            time.sleep(0.6)
            shell("make", self.b)
        self.check_movie()

    def test_a_new_file_whose_close_is_only_slow_keeps_a_time_from_before_its_save(self):
        def resume():
            time.sleep(1.5)
            now = time.time_ns()
            self.cluster.run("fault", "resume", "s0", "s1", "s2")
            return now

        with ThreadPoolExecutor() as threads, open(self.a / "2.fr", "wb", 0) as frame:
            self.cluster.run("fault", "pause", "s0", "s1", "s2")
            resumed = threads.submit(resume)
            frame.write(b"2\n")
        self.assertLess((self.b / "2.fr").stat().st_mtime_ns, resumed.result())

    def test_a_frame_that_is_added_after_a_task_has_built_the_movie(self):
        self.beside_task("movie", "make -s", "ls -l; echo 2 > 2.fr")
        self.check_movie()

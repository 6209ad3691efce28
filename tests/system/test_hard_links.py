"""A file has one link count and one inode number, whoever makes, moves and removes its names."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from job_holder import HolderInAJob
from mounts import MountTest, failing_with, shell


class HardLinks(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self):
        super().setUp()
        (self.a / "f").write_text("old")
        self.addCleanup(self.cluster.run, "rm", "-r", self.name)

    def folders(self, count=6):
        """Those on the second level are spread over the groups."""
        names = [f"d{number}" for number in range(count)]
        for name in names:
            (self.a / name).mkdir()
        return names

    def assert_count(self, name, count):
        self.assertEqual([(mount / name).stat().st_nlink for mount in (self.a, self.b)], [count] * 2)

    def assert_is_ordinary(self, name):
        self.assert_count(name, 1)
        shell(f"chmod 600 {name}; echo more >> {name}", self.b)
        self.assertEqual((self.a / name).read_text()[-5:], "more\n")

    def test_of_two_machines_that_link_to_one_name_only_the_winner_counts_two(self):
        def take(own, lock):
            try:
                os.link(own, lock)
            except FileExistsError:
                return own.stat().st_nlink == 2
            return True

        with ThreadPoolExecutor() as pool:
            for folder in self.folders():
                files = [self.a / f"a-{folder}", self.b / f"b-{folder}"]
                for file in files:
                    file.touch()
                held = list(pool.map(take, files, [mount / folder / "lock" for mount in (self.a, self.b)]))
                self.assertEqual(sorted(held), [False, True])
                self.assert_is_ordinary(files[held.index(False)].name)

    def test_the_count_falls_however_a_name_ends(self):
        endings = [
            lambda name: (self.b / name).unlink(),
            lambda name: shell(f"echo > new; mv new {name}", self.b),
            lambda name: self.cluster.run("rm", f"{self.name}/{name}"),
            lambda name: self.cluster.run("put", "-", f"{self.name}/{name}", input=b"other"),
            lambda name: self.job(f"rm {name}"),
            lambda name: self.job(f"mv {name} output", "--output", "output"),
        ]
        names = [f"{folder}/link" for folder in self.folders(len(endings))]
        for count, name in enumerate(names, 2):
            os.link(self.a / "f", self.a / "new")
            os.rename(self.b / "new", self.b / name)
            self.assert_count("f", count)
        for index, (name, end) in enumerate(zip(names, endings)):
            with failing_with(self, errno.EPERM):
                open(self.b / "f", "a")
            end(name)
            self.assert_count("f", len(names) - index)
        self.assert_is_ordinary("f")
        self.assertEqual((self.a / "output").read_text(), "old")
        self.assertNotEqual((self.a / "output").stat().st_ino, (self.a / "f").stat().st_ino)

    def test_any_number_of_names_can_come_and_go(self):
        for number in range(260):
            os.link(self.a / "f", self.a / f"f{number}")
        self.assert_count("f7", 261)
        shell("rm f?*", self.b)
        self.assert_is_ordinary("f")

    def test_an_open_file_shows_the_count(self):
        os.link(self.a / "f", self.a / "g")
        with open(self.b / "f") as file:
            os.link(self.a / "g", self.a / "h")
            self.assertEqual(os.fstat(file.fileno()).st_nlink, 3)
            (self.a / "f").unlink()
            self.assertEqual(os.fstat(file.fileno()).st_nlink, 2)

    def test_links_that_a_job_made_before_their_file_was_committed_are_counted(self):
        self.job("mkdir made; cd made; echo new > g; ln g h")
        self.assert_count("made/g", 2)
        self.cluster.run("rm", f"{self.name}/made/h")
        self.assert_is_ordinary("made/g")

    def assert_one_file(self, *names):
        for mount in (self.a, self.b):
            seen = {(each.st_ino, each.st_nlink) for each in (os.stat(mount / name) for name in names)}
            self.assertEqual([count for _, count in seen], [len(names)])

    def test_a_restored_name_is_a_hard_link_again(self):
        os.link(self.a / "f", self.a / "g")
        (self.a / "g").unlink()
        self.assert_count("f", 1)
        self.cluster.run("restore", f"{self.name}/g")
        self.assert_one_file("f", "g")
        (self.b / "f").unlink()
        self.assert_is_ordinary("g")

    def test_a_restored_tree_has_its_hard_links(self):
        shell("mkdir -p lib/d; mv f lib; ln lib/f lib/g; ln lib/f lib/d/h", self.a)
        self.cluster.run("rm", "-r", f"{self.name}/lib")
        self.cluster.run("restore", "-r", f"{self.name}/lib")
        self.assert_one_file("lib/f", "lib/g", "lib/d/h")
        self.cluster.run("ln", f"{self.name}/lib", f"{self.name}/link")
        shell("rm -r link", self.a)
        self.assert_one_file("lib/f", "lib/g", "lib/d/h")

    def test_a_mount_does_not_count_a_name_that_its_draft_has_replaced(self):
        os.link(self.a / "f", self.a / "g")
        with open(self.a / "new", "wb", buffering=0) as draft:
            draft.write(b"new")
            os.rename(self.a / "new", self.a / "g")
            self.assertEqual((self.a / "f").stat().st_nlink, 1)
            self.assertEqual(((self.b / "g").read_text(), (self.b / "f").stat().st_nlink), ("new", 1))
        self.assert_count("f", 1)

    def test_nor_a_task_an_output_that_it_has_replaced(self):
        os.link(self.a / "f", self.a / "g")
        for change in ("rm g", "echo > new; mv new g"):
            done = self.job(f"{change}; stat -c %h f; exit 7", "--output", "g", status=None)
            self.assertEqual(done.stdout, b"1\n")
            self.assert_one_file("f", "g")

    def test_the_count_is_right_after_servers_have_died_among_the_changes(self):
        folders = self.folders()
        stop = False

        def churn(mount, prefix):
            while not stop:
                for folder in folders:
                    try:
                        os.link(mount / "f", mount / folder / prefix)
                        os.rename(mount / folder / prefix, mount / folders[0] / f"{prefix}-moved")
                        os.unlink(mount / folders[0] / f"{prefix}-moved")
                    except OSError as error:
                        self.assertIn(error.errno, (errno.EIO, errno.ETIMEDOUT, errno.EEXIST))

        with ThreadPoolExecutor() as pool:
            churners = [pool.submit(churn, self.a, "a"), pool.submit(churn, self.b, "b")]
            try:
                for server in ("s0", "s1", "s2"):
                    self.cluster.run("fault", "kill", server)
                    self.cluster.run("node", "start", server)
                    self.cluster.run("status", "--wait")
            finally:
                stop = True
            for churner in churners:
                churner.result()
        names = 1 + sum(len(os.listdir(self.a / folder)) for folder in folders)
        eventually(lambda: (self.b / "f").stat().st_nlink == names)

    def test_a_locked_file_that_is_renamed_keeps_one_inode_number(self):
        job = HolderInAJob(self)
        self.assertEqual(job("f = os.open('lock', os.O_RDWR | os.O_CREAT)"), "ok")
        (self.a / "lock").write_text("theirs")
        self.assertEqual(job("fcntl.flock(f, fcntl.LOCK_SH)"), "ok")
        os.rename(self.a / "lock", self.a / "g")
        job.begin("print({os.stat('g').st_ino == os.fstat(f).st_ino for _ in range(1000)})")
        self.assertEqual(job.answer(), "{True}")

"""Declared outputs in a folder that has two names."""

from cluster import ClusterTest, eventually
from mounts import shell
from outputs import OutputTest

CHANGES = {
    "write": "printf new > $F",
    "empty and append": ": > $F; printf new >> $F",
    "edit": "printf new 1<> $F",
    "rename": "printf new > temporary; mv temporary $F",
    "remove": "rm $F",
    "move away": "mv $F elsewhere",
    "chmod": "chmod 600 $F",
}


class LinkedOutputs(ClusterTest):
    shape = {"processors": 1}

    def setUp(self):
        self.top = f"/{self._testMethodName}"
        self.cluster.run("mkdir", "-p", f"{self.top}/out")
        self.cluster.run("put", "-", f"{self.top}/out/frame", input=b"good")
        self.cluster.run("ln", f"{self.top}/out", f"{self.top}/link")

    def job(self, script, *outputs):
        declared = [word for output in outputs for word in ("--output", output)]
        return self.cluster.run("run", "--cwd", self.top, *declared, "--", "sh", "-ec", script, status=None)

    def text(self, path):
        return self.cluster.text("cat", f"{self.top}/{path}")

    def test_a_failed_job_leaves_an_output_that_it_wrote_through_a_link(self):
        # The list of holders grows until the file has its third copy.
        eventually(lambda: len(self.cluster.json("stat", f"{self.top}/out/frame")["servers"]) == 3)
        before = self.cluster.text("stat", f"{self.top}/out/frame")
        for declared, used in (("out", "link"), ("link", "out")):
            for name, change in CHANGES.items():
                done = self.job(f"F={used}/frame; {change}; exit 7", f"{declared}/frame")
                self.assertEqual(done.returncode, 7, done.stderr)
                self.assertEqual(self.cluster.text("stat", f"{self.top}/out/frame"), before, (name, declared))

    def test_but_not_one_that_it_only_appended_to(self):
        for declared, used in (("out", "link"), ("link", "out")):
            self.assertEqual(self.job(f"printf + >> {used}/frame; exit 7", f"{declared}/frame").returncode, 7)
        self.assertEqual(self.text("out/frame"), "good++")

    def test_a_failed_job_leaves_no_output_in_a_folder_that_it_has_made(self):
        self.job("mkdir link/new; printf half > link/new/frame; exit 1", "out/new/frame")
        self.assertEqual(self.cluster.text("ls", f"{self.top}/out/new"), "")

    def test_a_job_that_succeeds_publishes_outputs_by_either_path(self):
        script = "mkdir link/new; printf 1 > link/frame; printf 2 > link/new/frame; printf 3 > out/other"
        done = self.job(script, "out/frame", "out/new/frame", "link/other")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual([self.text(f"out/{name}") for name in ("frame", "new/frame", "other")], list("123"))

    def test_an_output_that_was_removed_or_emptied_through_a_link_fails_the_job(self):
        for script, why in (("rm link/frame", b"was removed"), (": > link/frame", b"is empty")):
            self.assertIn(why, self.job(script, "out/frame").stderr)
            self.assertEqual(self.text("out/frame"), "good")

    def test_a_namesake_in_another_folder_is_no_output(self):
        self.job("mkdir other; printf kept > other/frame; exit 1", "out/frame")
        self.assertEqual(self.text("other/frame"), "kept")


class ReadByAnotherPath(OutputTest):
    def test_a_read_binds_an_output_by_whatever_path(self):
        for declared, script in (
                ("out/list", "cat link/list > /tmp/t; cat /tmp/t > link/list"),
                ("link/list", "cat out/list > /tmp/t; cat /tmp/t > link/list"),
                ("new/list", "ln -s out new; cat new/list > /tmp/t; cat /tmp/t > new/list"),
                ("new/list", "cat out/list > /tmp/t; ln -s out new; cat /tmp/t > new/list"),
                ("out/list", "flock lock sh -c 'cat link/list > /tmp/t; cat /tmp/t > link/list'")):
            with self.subTest(declared=declared, script=script):
                shell("rm -f new; mkdir -p out; printf old > out/list", self.a)
                if not (self.a / "link").exists():
                    self.cluster.run("ln", f"{self.name}/out", f"{self.name}/link")
                task = self.start(script, f"--output={declared}")
                shell("printf theirs > out/list", self.a)
                self.end(task, 125)
                self.assertEqual((self.b / "out/list").read_text(), "theirs")

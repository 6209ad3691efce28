"""A job that has rewritten a file, and still has a descriptor from before that."""

from mounts import MountTest, shell

REWRITE = "exec 3< out; echo new > out; "


class OldVersionsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def setUp(self) -> None:
        super().setUp()
        (self.a / "out").write_text("old\n")

    def test_a_mode_that_is_set_through_it_goes_to_the_new_output(self) -> None:
        done = self.job(REWRITE + "chmod 600 /proc/self/fd/3; stat -c %a out", "--output=out")
        self.assertEqual(shell("cat out; stat -c %a out", self.b), "new\n600\n")
        self.assertEqual(done.stdout, b"600\n")

    def test_so_does_a_time(self) -> None:
        self.job(REWRITE + "touch -d @1000 /proc/self/fd/3", "--output=out")
        self.assertEqual(shell("cat out; stat -c %Y out", self.b), "new\n1000\n")

    def test_so_do_bytes(self) -> None:
        done = self.job(REWRITE + "echo other > /proc/self/fd/3; cat out - <&3", "--output=out")
        self.assertEqual((done.stdout, (self.b / "out").read_text()), (b"other\nother\n", "other\n"))

    def test_a_line_that_is_appended_through_it_follows_the_new_bytes(self) -> None:
        self.job(REWRITE + "echo more >> /proc/self/fd/3")
        self.assertEqual((self.b / "out").read_text(), "new\nmore\n")

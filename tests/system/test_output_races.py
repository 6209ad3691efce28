"""Declared outputs that several processes or machines work on at once."""

from mounts import MountTest, shell


class OutputRacesTest(MountTest):
    shape = {"workstations": 2, "processors": 2}

    def test_an_output_can_be_opened_while_it_is_being_renamed_away(self) -> None:
        # Over the turns, the open falls into each round trip of the rename.
        (self.a / "rotate.py").write_text("""if True:
            import os, threading, time
            for turn in range(12):
                with open("out", "w") as out:
                    out.write("first ")
                found = os.open("out", os.O_PATH)
                os.fsync(os.open(".", os.O_RDONLY))
                rename = threading.Thread(target=os.rename, args=("out", f"out.{turn}"))
                rename.start()
                time.sleep(turn * 0.02)
                with open(f"/proc/self/fd/{found}", "a") as out:
                    rename.join()
                    out.write("second ")""")
        self.cluster.run("fault", "net", "--delay", "10ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.job("python3 rotate.py; echo last > out", "--output", "out")
        self.assertEqual(shell("cat out.*", self.b), "first second " * 12)

    def test_a_symlink_at_one_of_several_outputs_only_fails_the_task(self) -> None:
        # The top-level directories are in different groups.
        far = [f"{self.name}-{number}" for number in range(2)]
        for folder in far:
            self.cluster.run("mkdir", folder)
        (self.a / "latest").write_text("old")
        outputs = [word for folder in far for word in ("--output", f"{folder}/f")]
        script = "".join(f"echo new > /wick{folder}/f; " for folder in far) + f"ln -sf ..{far[0]}/f latest"
        done = self.job(script, "--output", "latest", *outputs, status=None)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn(b"symlink", done.stderr)
        self.assertEqual((self.b / "latest").read_text(), "old")
        self.assertTrue(all(node["up"] for node in self.cluster.nodes().values()))

"""When files are published, as docs/guide/mount.md says. test_mount_writers.py has the deaths."""

import contextlib
import errno
import os
import re
import shlex
import subprocess

from cluster import WICK, eventually
from mounts import MountTest, failing_with, shell


class RulesTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def start(self, script: str, *flags: str) -> str:
        """Submits a job, and waits until it has run the script. It ends once the name `go` exists."""
        job = self.cluster.text("submit", "--cwd", self.name, *flags, "--", "bash", "-euc",
                                script + "\ntouch ready; until [ -e go ]; do sleep .02; done")
        eventually((self.b / "ready").exists)
        return job

    def finish(self, job: str) -> None:
        (self.a / "go").touch()
        self.cluster.run("wait", job)
        shell("rm go ready", self.a)

    def test_an_unfinished_file_is_reported_and_can_be_restored(self) -> None:
        (self.a / "frame").write_text("old")
        said = self.job("bash -c 'exec > frame; printf half; kill -SEGV $$' || true", status=125).stderr
        self.assertIn("(unfinished ", self.cluster.text("history", f"{self.name}/frame"))
        self.python("import sys, wick; assert wick.connect().history(sys.argv[1])[-1].unfinished",
                    f"{self.name}/frame")
        advice = re.search(r"`wick (restore .*?)`", said.decode())
        assert advice, said
        self.cluster.run(*shlex.split(advice[1]))
        self.assertEqual((self.b / "frame").read_text(), "half")

    def test_a_workstation_keeps_what_it_does_not_publish(self) -> None:
        shell("(echo one; sh -c 'echo two'; echo three; kill -9 $BASHPID) > killed || true", self.a)
        (self.a / "edited").write_bytes(b"0000")
        file = os.open(self.a / "edited", os.O_RDWR)
        os.write(file, b"a")
        (self.b / "new").write_bytes(b"bbbb")
        (self.b / "new").rename(self.b / "edited")
        with failing_with(self, errno.ESTALE):
            os.close(file)
        eventually(lambda: (self.unfinished("killed"), self.unfinished("edited"))
                   == ([b"one\ntwo\nthree\n"], [b"a000"]))
        self.assertEqual(os.listdir(self.b), ["edited"])

    def test_a_killed_job_keeps_its_logs_closed_files_and_drafts(self) -> None:
        script = """echo 7 > resume; exec 3> frame 4>> appended 2> log
                    echo half >&3; echo line >&4; echo why >&2"""
        for count, grace in enumerate(("0s", "10s"), 1):
            job = self.start(script, "--grace", grace)
            self.cluster.run("kill", job)
            self.assertIn(b"wick restore", self.cluster.run("wait", job, status=137).stderr)
            self.assertEqual(shell("cat resume appended log; rm ready resume appended log; ls", self.b),
                             "7\nline\nwhy\n")
            self.assertEqual(self.unfinished("frame"), [b"half\n"] * count)

    CHANGES = ("echo new > out/f", ": > out/f; echo new >> out/f", "echo new > out/f; sync out/f",
               "rm out/f; echo new > out/f", "echo new > t; mv t out/f",
               "mv out/f out/g; sed s/old/new/ out/g > out/f; rm out/g",
               "rm -r out; test ! -e out; mkdir out; test -z \"$(ls out)\"; set -C; echo new > out/f",
               "echo new > out/f; mv out/f t; test ! -e out/f; mv t out/f",
               "sed -i s/old/new/ out/f; chmod 600 out/f")

    def test_a_declared_output_changes_only_once_the_job_has_succeeded(self) -> None:
        for change in self.CHANGES:
            with self.subTest(change):
                shell("rm -rf out; mkdir out; echo old > out/f", self.a)
                before = (self.b / "out/f").stat()
                job = self.start(change + "; grep -q new out/f; test $(ls out) = f", "--output", "out/f")
                self.assertEqual((self.b / "out/f").read_text(), "old\n")
                self.assertEqual((self.b / "out/f").stat(), before)
                self.finish(job)
                self.assertEqual(shell("tail -1 out/f; find .", self.b), "new\n.\n./out\n./out/f\n")

    def test_any_failure_leaves_the_old_version_of_a_declared_output(self) -> None:
        for change in self.CHANGES:
            with self.subTest(change):
                shell("rm -rf out; mkdir out; echo old > out/f", self.a)
                self.assertIn(b"out/f", self.job(change + "; exit 1", "--output", "out/f", status=1).stderr)
                self.assertEqual((self.b / "out/f").read_text(), "old\n")
                self.assertEqual(self.unfinished("out/f")[-1][-4:], b"new\n")
        for script in ("rm out/f", "rm -r out", ": > out/f", "chmod 0 out/f; rm out/g",
                       "echo new > out/f; rm out/g"):
            (self.a / "out/g").write_text("old")
            self.job(script, "--output", "out/f", "--output", "out/g", status=125)
            self.assertEqual(shell("cat out/f out/g; find out -perm 0", self.b), "old\nold", script)

    def test_declared_outputs_in_many_directories_change_together_or_not_at_all(self) -> None:
        root = self.b.parent
        paths = [f"together{number}/frame" for number in range(4)] + [f"together1/{n}" for n in range(100)]
        shell('mkdir together{0..3}; for path; do echo old > $path; done', root, *paths)
        flags = [word for path in paths for word in ("--output", f"/{path}")]
        script = f"""for path in {" ".join(paths[1:])}; do echo new > ../$path; done
            echo new > saved; sync saved; mv saved ../{paths[0]}"""
        job = self.start(script, *flags, "--retries", "0")
        shell("rm together2/frame; mkdir together2/frame", root)
        (self.a / "go").touch()
        self.cluster.run("wait", job, status=125)
        shell("rmdir together2/frame; echo old > together2/frame", root)
        self.assertEqual(shell('cat "$@" | uniq', root, *paths), "old\n")
        self.job(script, *flags)
        self.assertEqual(shell('cat "$@" | uniq', root, *paths), "new\n")

    def test_a_clean_exit_when_told_to_end_leaves_the_old_version_of_a_declared_output(self) -> None:
        (self.a / "frame").write_text("old")
        script = "trap 'echo half > frame; echo 7 > resume; exit 0' TERM"
        job = self.start(script, "--output", "frame")
        self.cluster.run("kill", job)
        self.cluster.run("wait", job, status=137)
        self.assertEqual(shell("cat frame resume", self.b), "old7\n")
        self.assertEqual(self.unfinished("frame"), [b"half\n"])

    def test_a_log_stays_when_its_writer_crashes_before_it_has_written(self) -> None:
        for run in (self.job, lambda script: shell(script, self.a)):
            (self.a / "log").write_text("the last run's")
            run("python3 -c 'import os, time; time.sleep(.2); os.abort()' > log 2>&1 || true")
            self.assertEqual((self.b / "log").read_text(), "")

    def test_a_log_is_published_as_it_grows_and_leaves_one_version(self) -> None:
        for redirection in (">> log", "> log 2>&1", "2> log >&2"):
            script = "for n in 1 2 3; do echo $n; until [ $n = 3 -o -e go$n ]; do sleep .02; done; done "
            script += redirection
            for command in (["bash"], [WICK, "run", "--cwd", self.name, "--", "bash"]):
                with subprocess.Popen([*command, "-c", script], cwd=self.a, env=self.cluster.env,
                                      stdin=subprocess.DEVNULL) as writer:
                    try:
                        for number, lines in enumerate(("1\n", "1\n2\n"), 1):
                            eventually(lambda: shell("cat log || true", self.b) == lines)
                            (self.b / f"go{number}").touch()
                    finally:
                        shell("touch go1 go2", self.b)
                self.assertEqual((writer.returncode, (self.b / "log").read_text()), (0, "1\n2\n3\n"))
                self.assertEqual(self.cluster.json("history", f"{self.name}/log"), [])
                shell("rm log go1 go2", self.b)
                self.cluster.run("forget", f"{self.name}/log")

    def test_a_log_stays_when_its_writer_crashes(self) -> None:
        crash = "python3 -c 'import os; print(\"loading\", flush=True); os.abort()'"
        for run in (self.job, lambda script: shell(script, self.a)):
            run(f"{crash} > log 2>&1 || true; {crash} >> appended || true")
            self.assertEqual(shell("cat log appended; rm log appended", self.b), "loading\n" * 2)

    def test_a_log_whose_save_timed_out_is_named_later_unless_it_has_been_replaced(self) -> None:
        mount, folder = self.new_mount("w0", "--timeout", "1s")
        self.addCleanup(mount.process.kill)  # It would exit with "outcome unknown".
        (self.a / "errors").write_text("old")
        writer = subprocess.Popen(["bash", "-c", "exec 2> errors 3>> log 4>> replaced 5>> rewritten; echo; "
                                   "read; for file in 2 3 4 5; do echo logged >& $file; done; kill -9 $$"],
                                  cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout
        writer.stdout.readline()
        self.cluster.run("fault", "partition", "w0")
        try:
            writer.communicate(b"\n")
            shell("printf later > new; mv new replaced; printf later > rewritten", self.b)
        finally:
            self.cluster.run("fault", "heal")
        eventually(lambda: shell("cat errors log || true", self.b) == "logged\nlogged\n")
        eventually(lambda: self.unfinished("replaced") == [b"logged\n"])
        self.assertEqual((self.b / "replaced").read_text(), "later")
        eventually(lambda: ((self.b / "rewritten").read_text(), self.unfinished("rewritten"))
                   in [("later", [b"logged\n"]), ("laterlogged\n", [])])

    def test_a_jobs_output_and_later_changes_wait_for_its_closes(self) -> None:
        script = "for n in {1..30}; do head -c 3M /dev/zero > f$n; mkdir d$n; echo $n > g$n; echo $n; done"
        command = ["run", "--cwd", self.name, "--", "bash", "-c", script]
        with self.cluster.start(*command, stdout=subprocess.PIPE) as job:
            for line in job.stdout:
                self.assertEqual((self.b / f"g{int(line)}").read_bytes(), line)
                names = os.listdir(self.b)
                self.assertLessEqual({"f" + name[1:] for name in names if name[0] == "d"}, set(names))
        self.assertEqual(job.returncode, 0)

    def test_nothing_overtakes_a_close_from_outside_the_mounts_pid_namespace(self) -> None:
        namespace = ["unshare", "--pid", "--fork", "--kill-child"]
        if os.getuid() != 0:
            self.skipTest("only root can make a pid namespace whose mounts this one sees")
        _, folder = self.new_mount("w0", wrapper=namespace)
        for number in range(100):
            (folder / "f").write_text(str(number))
            self.assertEqual((self.b / "f").read_text(), str(number))

    def test_a_closed_file_outlives_its_workstation(self) -> None:
        mount, folder = self.new_mount("w0")
        names = ("closed", "empty", "open")
        for name in names:
            (self.a / name).write_text("old")
        closed, empty, kept = files = [os.open(folder / name, os.O_WRONLY | os.O_TRUNC) for name in names]
        # The child's copies stand for releases that the mount has not read yet.
        self.enterContext(subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=files))
        for file in closed, kept:
            os.write(file, b"new")
        for file in closed, empty:
            os.close(file)
        mount.process.kill()
        self.assertEqual([(self.b / name).read_text() for name in names], ["new", "", "old"])
        with contextlib.suppress(OSError):
            os.close(kept)

    def test_a_revoked_file_cannot_be_read_through_a_draft_of_it(self) -> None:
        for change in (lambda file: os.ftruncate(file, 5), lambda file: os.ftruncate(file, 1 << 20),
                       lambda file: os.pwrite(file, b"x", 1 << 20),
                       lambda file: os.posix_fallocate(file, 0, 99)):
            (self.b / "f").write_text("secret")
            self.assertEqual((self.a / "f").read_text(), "secret")
            self.cluster.run("cap", "revoke", self.cluster.json("stat", f"{self.name}/f")["capability"])
            with failing_with(self, errno.EACCES):
                with open(os.open(self.a / "f", os.O_WRONLY), "wb", buffering=0) as file:
                    change(file.fileno())
                    self.fail((self.a / "f").read_bytes()[:6])
            (self.b / "f").unlink()


class HardLinksTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def test_links_are_counted_as_on_a_local_disk(self) -> None:
        script = """show() { stat -c '%n %h %a %Y %s' "$@"; stat -c %i "$@" | uniq | wc -l; }
            mkdir d; echo x > a; touch -d @5 a; ln a b; show a b; ln b d/c; show a b d/c
            chmod 600 b; touch -d @9 d/c; show a b d/c; ! ln a b 2> /dev/null
            python3 -c 'import os; os.rename("a", "b")'; show a b
            mv d e; mv a z; rm b; show z e/c; echo y > new; touch -d @7 new; mv new z; show z e/c
            echo more >> e/c; cat z e/c; ln -s z s; ln -P s t; stat -c %h s t; readlink t
            cp -al e f; tar c e f | (mkdir g; tar x -C g); stat -c %h e/c f/c g/e/c g/f/c"""
        local = self.cluster.scratch / "local"
        local.mkdir()
        expected = shell(script, local)
        self.assertEqual(shell(script, self.a), expected)
        shell("rm -r *", self.b)
        self.assertEqual(self.job(script).stdout.decode(), expected)

    def test_a_writer_goes_on_once_the_name_that_it_opened_has_left_only_one_other(self) -> None:
        script = """exec 3> new; echo one >&3; ln new final; cat final; rm new; echo two >&3; cat final
            exec 3>&-; cat final; stat -c %h final; rm final"""
        expected = "one\n" + "one\ntwo\n" * 2 + "1\n"
        self.assertEqual([shell(script, self.a), self.job(script).stdout.decode()], [expected, expected])
        shell("exec 3> new; ln new final; rm new; echo late >&3", self.a)
        self.assertEqual((self.b / "final").read_text(), "late\n")

    def test_two_names_never_come_to_differ(self) -> None:
        with open(self.a / "a", "wb", buffering=0) as file:
            file.write(b"x")
            os.link(self.a / "a", self.a / "b")
            with failing_with(self, errno.EACCES):
                file.write(b"y")
        for change in (lambda path: open(path, "w"), lambda path: open(path, "a"),
                       lambda path: os.truncate(path, 0)):
            with failing_with(self, errno.EPERM):
                change(self.b / "a")
        # This mount has not seen the other name.
        with failing_with(self, errno.EPERM):
            (self.b / "a").chmod(0o600)
        os.link(self.b / "a", self.b / "c")
        shell("stat a b; rm a", self.a)
        with failing_with(self, errno.EPERM):
            open(self.a / "b", "w")
        self.assertEqual(shell("cat b c; test b -ef c", self.b), "xx")

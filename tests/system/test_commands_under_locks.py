"""The `wick` command, in a script that holds a lock on a mount."""

import fcntl
import os
import select
import signal
import subprocess
import sys
import unittest

from cluster import WICK
from mounts import MountTest, shell

import wick

# The leak check stops every thread at exit, and Linux cannot stop one that waits for a stopped mount.
UNCHECKED = "env ASAN_OPTIONS=detect_leaks=0"


class Commands(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def start(self, script, *options):
        """Runs it under the lock, until it prints a line."""
        (self.b / "count").write_text("first")
        self.mount, folder = self.new_mount("w0")
        self.script = subprocess.Popen(["flock", *options, "lock", "bash", "-c", script, WICK], cwd=folder,
                                       env=self.cluster.env, text=True, stdin=subprocess.PIPE,
                                       stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.addCleanup(lambda: self.script.returncode is None and self.script.communicate(timeout=60))
        self.assertEqual(self.script.stdout.readline(), "\n")

    def take_the_lock_away(self):
        self.mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(self.wake)
        shell("flock lock sh -c 'printf second > count'", self.b)

    def wake(self):
        self.mount.process.send_signal(signal.SIGCONT)

    def finish(self):
        self.said = self.script.communicate("\n", timeout=120)[1]
        return self.script.returncode, (self.b / "count").read_text()

    def test_a_holder_may_use_them(self):
        self.start("echo; read; printf a | $0 put - count && $0 run -- sh -c 'printf b >> count'")
        self.assertEqual(self.finish(), (0, "ab"))

    def test_a_holder_may_forget_and_revoke(self):
        self.start("echo; read; printf a | $0 put - count && $0 forget count && $0 cap revoke count")
        self.assertEqual(self.finish(), (0, "a"))
        self.assertEqual(wick.connect(dir=self.cluster.dir).history(f"{self.name}/count"), [])

    def test_one_that_has_lost_its_lock_may_not(self):
        for command, status in ("put - count", 1), ("rm count", 1), ("run -- rm count", 125):
            with self.subTest(command):
                self.start(f"echo; read; $0 {command}")
                self.take_the_lock_away()
                self.wake()
                self.assertEqual(self.finish(), (status, "second"))
                self.assertIn("has lost a lock", self.said)

    def test_others_on_its_mount_may(self):
        self.start("echo; read; $0 rm count; echo $?; read")
        self.take_the_lock_away()
        self.wake()
        print(file=self.script.stdin, flush=True)
        self.assertEqual(self.script.stdout.readline(), "1\n")
        subprocess.run(["bash", "-c", "$0 put - copy < count 3< lock", WICK], env=self.cluster.env,
                       cwd=self.mount.path / self.a.name, check=True)
        self.assertEqual((self.b / "copy").read_text(), "second")

    def test_a_job_changes_nothing_after_the_loss_and_its_bytes_are_kept(self):
        self.start("$0 run -- bash -c 'echo; read; printf late > count'")
        self.take_the_lock_away()
        self.wake()
        self.assertEqual(self.finish(), (123, "second"))
        self.assertIn("lost a lock", self.said)
        late = [each for each in self.cluster.json("history", f"{self.name}/count") if each["unfinished"]]
        self.cluster.run("restore", f"{self.name}/count", late[0]["version"])
        self.assertEqual((self.b / "count").read_text(), "late")

    def test_the_loss_of_a_shared_lock_during_a_command_is_reported_and_the_bytes_are_kept(self):
        self.start("$0 run -- bash -c 'echo; read; printf late > count'", "--shared")
        self.take_the_lock_away()
        self.wake()
        self.assertEqual(self.finish()[0], 123)
        self.assertIn("lost a lock", self.said)
        self.cluster.run("restore", f"{self.name}/count")
        self.assertEqual((self.b / "count").read_text(), "second")

    def submit_under_the_lock(self):
        self.start("$0 submit -- sh -c 'until test -e go; do sleep 0.1; done; printf late > count' > job; "
                   "echo; read")
        return (self.b / "job").read_text().strip()

    def test_nor_does_a_job_that_was_submitted(self):
        job = self.submit_under_the_lock()
        self.take_the_lock_away()
        (self.b / "go").touch()
        self.assertNotEqual(self.cluster.run("wait", job, status=None).returncode, 0)
        self.wake()
        self.assertEqual(self.finish()[1], "second")

    def test_but_it_outlives_a_lock_that_was_given_up_even_if_the_next_one_is_lost(self):
        job = self.submit_under_the_lock()
        self.finish()
        # The mount would otherwise keep its claim for this holder.
        with open(self.mount.path / self.a.name / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self.take_the_lock_away()
            self.wake()
        (self.b / "go").touch()
        self.cluster.run("wait", job)
        self.assertEqual((self.b / "count").read_text(), "late")

    def test_nor_does_a_command_that_has_not_inherited_the_lock(self):
        self.start(f"cd /; echo; read; $0 put - {self.name}/count", "--close")
        self.take_the_lock_away()
        self.wake()
        self.assertEqual(self.finish()[1], "second")

    def test_nor_does_a_library_call(self):
        save = f'import wick; wick.connect().save("{self.name}/count", b"late")'
        self.start(f"echo; read; {sys.executable} -c '{save}'")
        self.take_the_lock_away()
        self.wake()
        self.assertEqual(self.finish()[1], "second")

    def test_nor_one_whose_mount_is_still_stopped(self):
        # A new file counts as written, so its heirs could not exit while the mount is stopped.
        (self.b / "lock").touch()
        self.start(f"cd /; echo; read; {UNCHECKED} $0 put - {self.name}/count < /dev/null; echo")
        self.take_the_lock_away()
        print(file=self.script.stdin, flush=True)
        self.assertTrue(select.select([self.script.stdout], [], [], 60)[0])
        self.assertEqual((self.b / "count").read_text(), "second")

    def test_nor_one_whose_mount_has_died(self):
        self.start(f"cd /; echo; read; printf late | $0 put - {self.name}/count")
        self.mount.process.kill()
        shell("flock lock sh -c 'printf second > count'", self.b)
        self.assertEqual(self.finish()[1], "second")
        self.assertIn("has lost a lock", self.said)

    def test_nor_does_it_forget_or_revoke(self):
        for command in "forget", "cap revoke":
            with self.subTest(command):
                count = f"{self.name}/count"
                self.start(f"cd /; echo; read; $0 {command} {count}")
                self.mount.process.kill()
                shell("flock lock sh -c 'printf second > count'", self.b)
                before = self.cluster.json("history", count), self.cluster.text("cap", "show", count)
                self.assertEqual(self.finish(), (1, "second"))
                self.assertIn("has lost a lock", self.said)
                after = self.cluster.json("history", count), self.cluster.text("cap", "show", count)
                self.assertEqual(after, before)

    def test_nor_after_a_mount_has_started_in_another_pid_namespace(self):
        self.start(f"cd /; echo; read; printf late | $0 put - {self.name}/count")
        other = self.cluster.root / "other"
        other.mkdir()
        apart = ["unshare", *([] if os.getuid() == 0 else ["--map-current-user", "--keep-caps"]), "--pid",
                 "--kill-child", "--mount-proc"]
        subprocess.run([*apart, "sh", "-ec", "$0 mount $1; $0 unmount $1", WICK, other], env=self.cluster.env,
                       check=True, timeout=120, stdout=subprocess.DEVNULL)
        self.mount.process.kill()
        shell("flock lock sh -c 'printf second > count'", self.b)
        self.assertEqual(self.finish()[1], "second")
        self.assertIn("has lost a lock", self.said)

    def test_a_connection_works_under_each_lock_that_its_program_has_open(self):
        (self.b / "lock").touch()
        self.mount, folder = self.new_mount("w0")
        names = wick.connect(dir=self.cluster.dir)
        with open(folder / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            names.save(f"{self.name}/count", b"first")
            self.take_the_lock_away()
            with self.assertRaisesRegex(wick.Error, "has lost a lock"):
                names.save(f"{self.name}/count", b"late")
        self.assertEqual((self.b / "count").read_text(), "second")
        names.save(f"{self.name}/count", b"free")
        self.assertEqual((self.b / "count").read_text(), "free")

    def test_a_stopped_mount_fails_no_command_that_has_no_lock(self):
        (self.b / "f").touch()
        mount, folder = self.new_mount("w0")
        script = (f"exec 3< {folder}/f; kill -STOP {mount.process.pid}; "
                  f"exec {UNCHECKED} $0 mkdir {self.name}/made")
        subprocess.run(["bash", "-c", script, WICK], env=self.cluster.env, check=True, timeout=60,
                       capture_output=True)
        self.assertTrue((self.b / "made").is_dir())


if __name__ == "__main__":
    unittest.main()

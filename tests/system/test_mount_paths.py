"""Directories that a mount reaches through a link, or that change while a program is inside."""

import contextlib
import errno
import os
import shutil
import signal
import subprocess
import unittest
from pathlib import Path
from typing import Any

from cluster import Word, children, eventually, known_bug
from mounts import MountTest, shell
from test_mount_locks import Holder


class PathsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def link_assets(self):
        shell("mkdir -p assets/1/2/3/4/5/6/7 shot; find assets -type d -exec touch {}/a {}/z ';'", self.a)
        self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/shot/assets")
        return shell("find assets", self.b)

    def test_removing_a_tree_leaves_the_directories_that_it_links_to(self):
        before = self.link_assets()
        for remove in (lambda: shell("rm -rf shot", self.a), lambda: shell("find shot -delete", self.a),
                       lambda: shutil.rmtree(self.a / "shot", ignore_errors=True),
                       lambda: self.job("rm -r shot")):
            remove()
            self.assertEqual(shell("find assets", self.b), before)
            self.assertFalse((self.b / "shot").exists())
            self.link_assets()
        shell("rm shot/assets/a; rm -r shot/assets/1; rm shot/assets; rmdir shot", self.a)
        self.assertEqual(os.listdir(self.b / "assets"), ["z"])

    def test_also_if_those_have_links_of_their_own(self):
        self.link_assets()
        shell("mkdir -p deep/1/2/3/4/5/6/7/8; touch deep/1/2/3/4/5/6/7/8/f", self.a)
        for name in ("m", "1/m"):
            self.cluster.run("ln", f"{self.name}/deep", f"{self.name}/assets/{name}")
        before = shell("find assets deep", self.b)
        shell("rm -rf shot", self.a)
        self.assertEqual(shell("find assets deep", self.b), before)

    def test_a_walk_that_starts_inside_a_link_may_remove(self):
        self.link_assets()
        shell("cd assets; find . -name a -delete", self.a / "shot")
        self.assertEqual(shell("find assets -name a; find assets -name z | wc -l", self.b), "8\n")

    def test_rm_leaves_the_directory_behind_a_link_that_it_is_given(self):
        before = self.link_assets()
        for command in ("rm -rf shot/assets", "rm -rf shot/*", "cd shot; rm -r assets"):
            for run in (lambda script: shell(script, self.a), self.job):
                run(command)
                self.assertEqual((shell("find assets", self.b), os.listdir(self.b / "shot")), (before, []))
                self.link_assets()
        # As with any symlink, a slash means the directory.
        for command in ("rm -r shot/assets/*", "cd shot; ! rm -r assets/"):
            self.link_assets()
            shell(command, self.a)
            self.assertEqual(os.listdir(self.b / "assets"), [])

    def test_so_do_other_programs(self):
        before = self.link_assets()
        shutil.rmtree(self.a / "shot/assets", ignore_errors=True)
        self.assertEqual(shell("find assets", self.b), before)

    def test_so_does_one_that_starts_a_process_for_each_name(self):
        before = self.link_assets()
        shell("find shot/assets -depth -exec rm -d {} ';' || true", self.a)
        self.assertEqual(shell("find assets", self.b), before)

    def test_files_that_are_being_written_there_go_on(self):
        shell("mkdir lib; echo a > lib/log; echo kept > lib/other", self.a)
        self.cluster.run("ln", f"{self.name}/lib", f"{self.name}/link")
        shell("""exec 3> link/new 4>> link/log; echo x >&3; echo y >&4
                 rm -r link 3>&- 4>&-
                 echo x >&3; echo y >&4""", self.a)
        self.assertEqual(shell("cat new log other", self.b / "lib").split(), [*"xxayy", "kept"])

    def test_a_new_directory_has_its_parents_set_group_id_bit(self):
        script = """umask 22; mkdir $0 $0/plain; chmod g+s $0; mkdir -p $0/a/b; touch $0/file
                    test "$(stat -c %a $0/{plain,a,a/b,file} | xargs)" = "755 2755 2755 644" """
        shell(script.replace("$0", "here"), self.a)
        self.job(script.replace("$0", "there"))
        self.cluster.run("mkdir", f"{self.name}/here/c")
        self.cluster.run("mkdir", "-p", f"{self.name}/here/d/e")
        self.cluster.start("mkdir", "f", cwd=self.a / "here").wait()
        self.assertEqual(shell("stat -c %a */a/b here/{c,d,d/e,f}", self.b).split(), ["2755"] * 6)

    def test_dots_never_lead_to_the_old_parent_of_a_directory_that_was_moved_elsewhere(self):
        shell("mkdir -p old/shot/in new; echo old | tee old/grade > old/shot/own", self.a)
        said = shell('''cat ../../grade; mv "$1/old/shot" "$1/old/take"; cat ../../grade
                        mv "$1/old/take" "$1/new"; cat ../own "$2/old/grade"
                        for call in "cat ../../grade" "ls ../.." "touch ../../made" "mv ../own ../../own"; do
                          (! LC_ALL=C $call 2>&1) | grep -o Stale | uniq
                        done''', self.a / "old/shot/in", self.b, self.a)
        self.assertEqual(said.split(), ["old"] * 4 + ["Stale"] * 4)
        self.assertEqual(os.listdir(self.b / "old"), ["grade"])

    def test_nor_to_a_parent_that_it_was_given_after_it_had_been_entered(self):
        shell("mkdir -p first/shot/in second third; echo old > second/grade", self.a)
        said = shell('''mv "$2/first/shot" "$2/second"; cat ../../grade; mv "$1/second/shot" "$1/third"
                        (! LC_ALL=C cat ../../grade 2>&1) | grep -o Stale''',
                     self.a / "first/shot/in", self.b, self.a)
        self.assertEqual(said.split(), ["old", "Stale"])

    @known_bug("after another machine moves a directory, `..` inside it does not lead to the new parent")
    def test_dots_lead_to_the_new_parent_of_a_directory_that_was_moved_elsewhere(self):
        shell("mkdir -p old/shot new; echo old > old/grade; echo new > new/grade", self.a)
        self.assertEqual(shell('mv "$1/old/shot" "$1/new"; cat ../grade || :', self.a / "old/shot", self.b),
                         "new\n")

    @known_bug("`..` leads through a directory that may not be searched")
    def test_dots_do_not_lead_through_a_directory_of_mode_0(self):
        self.job("mkdir shut; chmod 0 shut; touch f; ! cat shut/../f")

    def test_a_change_that_never_reached_the_servers_gives_eio(self):
        _, folder = self.new_mount("w0", "--timeout", "3s")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        # Once the leases have ended, the call fails in its lookup, and no change is sent.
        look = 'LC_ALL=C stat "$1" 2>&1 || true'
        eventually(lambda: os.strerror(errno.ENOENT) not in shell(look, Path("/"), folder / "d"))
        made = subprocess.run(["mkdir", folder / "d"], capture_output=True, text=True)
        self.assertIn(os.strerror(errno.EIO), made.stderr)

    def test_one_whose_answer_is_lost_gives_etimedout(self):
        (self.b / "f").write_text("text")
        mount, folder = self.new_mount("w0", "--timeout", "3s")
        mount.statuses.append(123)
        changer = Holder(self, folder)
        self.assertEqual(changer("f = os.open('f', os.O_RDONLY); os.fchmod(f, 0o640)"), "ok")
        # A mount sends no change once it knows that the servers are silent, so one must be under way.
        changer.begin("while True: os.fchmod(f, 0o600); os.fchmod(f, 0o640)")
        self.assertTrue(changer.is_waiting())
        self.cluster.run("fault", "partition", "s0,s1,s2,w1,p0", "--one-way")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(changer.answer(), "ETIMEDOUT")

    def start_until(self, command: list[Word], cwd: Path | str, state: str) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(list(map(str, command)), cwd=cwd, stderr=subprocess.DEVNULL)
        self.addCleanup(process.kill)
        folder = Path(f"/proc/{process.pid}")
        eventually(lambda: state in (folder / "wchan").read_text() + (folder / "status").read_text())
        return process

    def test_killing_a_process_that_waits_for_one_mount_fails_no_call_on_another(self) -> None:
        patient, hasty = (self.new_mount("w1", "--timeout", timeout)[0] for timeout in ("10m", "5s"))
        hasty.statuses.append(123)  # Its holders time out, perhaps after their calls have left.
        here, there = patient.path, hasty.path
        self.cluster.run("fault", "partition", "w1")
        self.addCleanup(self.cluster.run, "fault", "heal")
        bystander = self.start_until(["mkdir", here / "bystander"], "/", "request_wait")
        # Each victim names the other mount by a whole path, and the second does so from inside this one.
        for cwd in ("/", here):
            self.start_until(["mkdir", there / "holder"], "/", "request_wait")
            victim = self.start_until(["mkdir", there / "victim"], cwd, "State:\tD")
            victim.kill()
            victim.wait(60)
        self.cluster.run("fault", "heal")
        self.assertEqual(bystander.wait(60), 0)

    def stall_a_mount_in_linux(self) -> "subprocess.Popen[Any]":
        def waits_for_a_page(process: "subprocess.Popen[Any]") -> bool:
            places = [path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/wchan")]
            return any("wait_bit" in place for place in places)

        (self.a / "f").write_bytes(os.urandom(40_000_000))
        mount, folder = self.new_mount("w1", "--timeout", "10m")
        holder = Holder(self, folder)
        self.addCleanup(subprocess.run, ["umount", "--force", "--lazy", "--no-canonicalize", mount.path])
        mount.unmounted = True
        holder("import threading; f = os.open('f', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX)")
        self.cluster.run("fault", "pause", "s0", "s1", "s2")
        self.addCleanup(self.cluster.run, "fault", "resume", "s0", "s1", "s2")
        holder("threading.Thread(target=os.pread, args=(f, 1, 39_000_000)).start()")
        eventually(lambda: waits_for_a_page(holder.process))
        holder.begin("fcntl.lockf(f, fcntl.LOCK_UN)")
        eventually(lambda: waits_for_a_page(mount.process))
        return mount.process

    @unittest.skipUnless(os.geteuid() == 0, "only root can force an unmount")
    def test_a_mount_that_is_killed_in_an_outage_ends(self) -> None:
        mount = self.stall_a_mount_in_linux()
        mount.kill()
        eventually(lambda: mount.poll() is not None, 3, "the mount's end")

    @unittest.skipUnless(os.geteuid() == 0, "only root can force an unmount")
    @known_bug("a mount that is killed with its second process while Linux drops pages never ends")
    def test_even_if_its_second_process_is_killed_too(self) -> None:
        mount = self.stall_a_mount_in_linux()
        for process in *children(mount.pid), mount.pid:
            os.kill(process, signal.SIGKILL)
        eventually(lambda: mount.poll() is not None, 3, "the mount's end")

    def test_killing_one_process_in_an_outage_fails_no_other(self):
        _, folder = self.new_mount("w1", "--timeout", "10m")
        inside = os.open(folder, os.O_PATH)
        self.addCleanup(os.close, inside)
        self.cluster.run("fault", "partition", "w1")
        try:
            holder = subprocess.Popen(["mkdir", "d"], cwd=f"/proc/{os.getpid()}/fd/{inside}")
            eventually(lambda: "request_wait" in Path(f"/proc/{holder.pid}/wchan").read_text())
            victim = subprocess.Popen(["mkdir", "e"], cwd=f"/proc/{os.getpid()}/fd/{inside}")
            eventually(lambda: "State:\tD" in Path(f"/proc/{victim.pid}/status").read_text())
            victim.kill()
            self.assertRaises(subprocess.TimeoutExpired, holder.wait, 5)
        finally:
            self.cluster.run("fault", "heal")
        self.assertEqual([holder.wait(60), victim.wait(60)], [0, -signal.SIGKILL])

    @known_bug("in an outage, a killed process that Linux has queued behind another's call waits for that")
    def test_and_the_killed_one_ends_during_the_outage(self):
        _, folder = self.new_mount("w1", "--timeout", "10m")
        inside = os.open(folder, os.O_PATH)
        self.addCleanup(os.close, inside)
        cwd = f"/proc/{os.getpid()}/fd/{inside}"
        self.cluster.run("fault", "partition", "w1")
        try:
            holder = self.start_until(["mkdir", "d"], cwd, "request_wait")
            victim = self.start_until(["mkdir", "e"], cwd, "State:\tD")
            victim.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                victim.wait(20)
            in_outage = victim.poll()
        finally:
            self.cluster.run("fault", "heal")
        self.assertEqual(holder.wait(60), 0)
        self.assertEqual(in_outage, -signal.SIGKILL)

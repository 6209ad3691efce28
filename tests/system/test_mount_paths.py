"""Directories that a mount reaches through a link, or that change while a program is inside."""

import errno
import os
import shutil
import subprocess
from pathlib import Path

from cluster import eventually, known_bug
from mounts import MountTest, shell


class PathsTest(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def link_assets(self):
        shell("mkdir -p assets/1/2/3/4/5/6/7 shot; find assets -type d -exec touch {}/a {}/z ';'", self.a)
        self.cluster.run("ln", f"{self.name}/assets", f"{self.name}/shot/assets")
        return shell("find assets", self.b)

    def test_removing_a_tree_leaves_the_directories_that_it_links_to(self):
        before = self.link_assets()
        for remove in (lambda: shell("! rm -rf shot", self.a), lambda: shell("! find shot -delete", self.a),
                       lambda: shutil.rmtree(self.a / "shot", ignore_errors=True),
                       lambda: self.job("! rm -r shot")):
            remove()
            self.assertEqual(shell("find assets", self.b), before)
            if not (self.a / "shot/assets").exists():
                self.link_assets()
        shell("rm shot/assets/a; rm -r shot/assets/1; rmdir shot/assets shot", self.a)
        self.assertEqual(os.listdir(self.b / "assets"), ["z"])

    def test_also_if_those_have_links_of_their_own(self):
        self.link_assets()
        shell("mkdir -p deep/1/2/3/4/5/6/7/8; touch deep/1/2/3/4/5/6/7/8/f", self.a)
        for name in ("m", "1/m"):
            self.cluster.run("ln", f"{self.name}/deep", f"{self.name}/assets/{name}")
        before = shell("find assets", self.b)
        shell("! rm -rf shot", self.a)
        self.assertEqual(shell("find assets", self.b), before)

    def test_a_walk_that_starts_at_a_link_in_the_present_directory_may_remove(self):
        self.link_assets()
        shell("find assets -name a -delete", self.a / "shot")
        self.assertEqual(shell("find assets -name a; find assets -name z | wc -l", self.b), "8\n")

    @known_bug("rm -r of a link itself, on a mount, empties the directory that it links to")
    def test_so_does_removing_the_link_itself(self):
        before = self.link_assets()
        shell("rm -rf shot/assets || true", self.a)
        self.assertEqual(shell("find assets", self.b), before)

    @known_bug("after another machine moves a directory, `..` inside it stays the old parent")
    def test_dots_lead_to_the_new_parent_of_a_directory_that_was_moved_elsewhere(self):
        shell("mkdir -p old/shot new; echo old > old/grade; echo new > new/grade", self.a)
        self.assertEqual(shell('mv "$1/old/shot" "$1/new"; cat ../grade', self.a / "old/shot", self.b),
                         "new\n")

    @known_bug("`..` leads through a directory that may not be searched")
    def test_dots_do_not_lead_through_a_directory_of_mode_0(self):
        self.job("mkdir shut; chmod 0 shut; touch f; ! cat shut/../f")

    @known_bug("a change that certainly was not made gives EIO, as does one that may have been")
    def test_a_change_that_never_reached_the_servers_does_not_give_eio(self):
        _, folder = self.new_mount("w0", "--timeout", "3s")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        # Once the leases have ended, the call fails in its lookup, and no change is sent.
        look = 'LC_ALL=C stat "$1" 2>&1 || true'
        eventually(lambda: os.strerror(errno.ENOENT) not in shell(look, Path("/"), folder / "d"))
        made = subprocess.run(["mkdir", folder / "d"], capture_output=True, text=True)
        self.assertNotIn(os.strerror(errno.EIO), made.stderr)

    @known_bug("in an outage, killing a process that Linux has queued behind another's call fails that call")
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
            victim.wait(60)
        finally:
            self.cluster.run("fault", "heal")
        self.assertEqual(holder.wait(60), 0)

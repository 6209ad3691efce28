"""A save whose answer is lost takes effect once, whoever sends it again."""

import os
import signal

from cluster import eventually
from mounts import MountTest, shell
from test_mount_locks import Holder

import wick


class UnheardSaves(MountTest):
    def setUp(self):
        super().setUp()
        self.mount, self.folder = self.new_mount("w0", "--timeout", "3s")
        self.mount.statuses.append(123)
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.writer = Holder(self, self.folder)

    def heal(self):
        self.cluster.run("fault", "heal")
        eventually(lambda: self.writer("os.mkdir('probe'); os.rmdir('probe')") in ("ok", "EEXIST"))

    def save_unheard(self, before, steps, text):
        """Gives a log to which the steps have given this text, although the mount has heard nothing."""
        # A mount sends nothing once it knows that the servers are silent, so this may need several tries.
        for log in (self.b / f"log{turn}" for turn in range(20)):
            if before:
                log.write_text(before)
            self.assertEqual(self.writer(f"f = open('{log.name}', 'ab', 0)"), "ok")
            self.mount.process.send_signal(signal.SIGSTOP)
            self.cluster.run("fault", "partition", "s0,s1,s2,w1", "--one-way")
            self.mount.process.send_signal(signal.SIGCONT)
            self.assertNotEqual(self.writer(steps), "ok")
            if log.exists() and log.read_text() == text:
                return log
            self.heal()
        self.fail("no save took effect")

    def wait_for_late_saves(self):
        self.writer("os.chdir('/')")
        self.mount.unmount()
        self.mount.process.wait(120)

    def test_a_truncation_is_not_made_again(self):
        log = self.save_unheard("old", "f.truncate(0); f.write(b'head '); os.fsync(f)", "head ")
        shell('printf "later " >> "$1"', self.b, log)
        self.heal()
        self.assertEqual(self.writer("f.write(b'end'); f.close()"), "ok")
        self.assertEqual(log.read_text(), "head later end")

    def test_a_second_truncation_is_not_taken_for_the_first(self):
        log = self.save_unheard("old", "f.truncate(0); f.write(b'one'); os.fsync(f)", "one")
        self.assertEqual(self.writer("f.truncate(0); f.write(b'two')"), "ok")
        self.heal()
        self.assertEqual(self.writer("f.close()"), "ok")
        self.assertEqual(log.read_text(), "two")

    def test_a_closed_log_that_has_been_taken_away_is_not_made_again(self):
        log = self.save_unheard("", "f.write(b'order'); f.close()", "order")
        os.rename(log, self.b / "taken")
        self.heal()
        self.wait_for_late_saves()
        self.assertFalse(log.exists())

    def test_a_shared_log_gets_its_last_lines_after_an_outage(self):
        self.assertEqual(self.writer("f = open('log', 'ab', 0); f.write(b'a1 '); os.fsync(f)"), "ok")
        shell("printf 'b1 ' >> log", self.b)
        self.assertEqual(self.writer("f.write(b'a2 '); os.fsync(f)"), "ok")
        self.cluster.run("fault", "partition", "w0")
        self.assertNotEqual(self.writer("f.write(b'a3'); f.close()"), "ok")
        shell("printf 'b2 ' >> log", self.b)
        self.heal()
        eventually(lambda: (self.b / "log").read_text() == "a1 b1 a2 b2 a3", what="the last line")

    def test_a_logs_last_lines_are_kept_although_the_version_that_they_followed_has_gone(self):
        (self.b / "log").write_bytes(bytes(1 << 20))
        self.assertEqual(self.writer("f = open('log', 'ab', 0)"), "ok")
        self.cluster.run("fault", "partition", "w0")
        self.assertEqual([self.writer("f.write(b'last')"), self.writer("f.close()")], ["ok", "ETIMEDOUT"])
        with wick.connect(self.cluster.dir, node="w1") as system:
            system.destroy(system.lookup(f"{self.name}/log").capability)
        shell("rm log; touch log", self.b)
        self.heal()
        kept = eventually(lambda: [each for each in self.cluster.json("history", f"{self.name}/log")
                                   if each["unfinished"]])
        self.assertEqual(self.cluster.text("cat", kept[0]["capability"]), "last")

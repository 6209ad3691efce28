"""Processes that wait for each other's locks, and locks on folders."""

import fcntl
import select
import subprocess
from pathlib import Path

from cluster import eventually
from job_holder import HolderInAJob
from mounts import MountTest, shell
from test_mount_locks import Holder


class Deadlocks(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def chain(self, *folders):
        """Each process holds its own file's lock, and all but the last wait for the next one's."""
        holders = [Holder(self, folder) for folder in folders]
        shell(f"touch {{0..{len(folders)}}}", self.a)
        for number, holder in enumerate(holders):
            holder("lock = lambda number: fcntl.lockf(os.open(str(number), os.O_RDWR), fcntl.LOCK_EX)")
            self.assertEqual(holder(f"lock({number})"), "ok")
        for number, holder in enumerate(holders[:-1]):
            holder.begin(f"lock({number + 1})")
            eventually(lambda: "request_wait" in Path(f"/proc/{holder.process.pid}/wchan").read_text())
        return holders

    def answers(self, holders):
        """Ends each process once it has answered."""
        waiting, answers = {holder.process.stdout: holder for holder in holders}, []
        while waiting and (ready := select.select(list(waiting), [], [], 60)[0]):
            holder = waiting.pop(ready[0])
            answers.append(holder.answer())
            holder.end()
        return answers

    def check_cycle(self, *folders):
        holders = self.chain(*folders)
        holders[-1].begin("lock(0)")
        self.assertEqual(self.answers(holders), ["EDEADLOCK"] + ["ok"] * (len(folders) - 1))

    def test_one_process_of_a_cycle_is_refused(self):
        self.check_cycle(self.a, self.a)

    def test_also_across_machines(self):
        self.check_cycle(self.a, self.b, self.b)

    def test_a_chain_is_no_cycle(self):
        holders = self.chain(self.a, self.b, self.a, self.a)
        self.assertEqual(select.select([holder.process.stdout for holder in holders], [], [], 7)[0], [])
        holders[-1].begin("pass")
        self.assertEqual(self.answers(holders), ["ok"] * 4)

    def test_a_folders_lock_has_one_holder_among_jobs(self):
        holder = HolderInAJob(self)
        self.assertEqual(holder("d = os.open('.', os.O_RDONLY); fcntl.flock(d, fcntl.LOCK_SH)"), "ok")
        self.job("flock -ns . true; mkdir own; flock own touch own/f; ! flock -n . true")
        self.assertEqual(holder("fcntl.flock(d, fcntl.LOCK_UN)"), "ok")
        self.job("flock -n . true")
        self.assertEqual(holder("fcntl.flock(d, fcntl.LOCK_EX)"), "ok")
        self.job("! flock -w .2 -s . true")
        self.assertEqual(holder("os.close(d)"), "ok")
        self.job("flock -n . true")

    def test_a_static_program_is_refused_a_folders_lock_which_would_exclude_nobody(self):
        program = r"""
            #include <errno.h>
            #include <fcntl.h>
            #include <stdio.h>
            #include <sys/file.h>
            int main(int count, char** paths) {
              for (int at = 1; at < count; ++at) {
                const int refused = flock(open(paths[at], O_RDONLY), LOCK_EX | LOCK_NB);
                puts(!refused ? "locked" : errno == ENOLCK ? "ENOLCK" : errno == EAGAIN ? "taken" : "other");
              }
            }"""
        subprocess.run(["gcc", "-static", "-o", self.a / "static", "-xc", "-"], input=program, text=True,
                       check=True)
        shell("touch free held", self.a)
        with open(self.b / "held") as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            self.job("./static . /wick /tmp free held > said")
        self.assertEqual((self.b / "said").read_text().split(),
                         ["ENOLCK", "ENOLCK", "locked", "locked", "taken"])

    def test_frames_that_count_under_a_folders_lock_lose_nothing(self):
        (self.a / "count").write_text("0")
        self.job("for _ in {1..20}; do flock . bash -c 'echo $(($(< count) + 1)) > count'; done",
                 "--frames", "1-4")
        self.assertEqual((self.b / "count").read_text(), "80\n")

    def test_a_jobs_root_is_locked_as_the_folder_that_it_is(self):
        shell("mkdir held other", self.a)
        holder = HolderInAJob(self)
        for folder in "held", "/wick":
            self.assertEqual(holder(f"fcntl.flock(os.open('{folder}', os.O_RDONLY), fcntl.LOCK_EX)"), "ok")
        for root, status in ("held", 1), ("other", 0):
            self.cluster.run("run", "--root", f"{self.name}/{root}", "--", "flock", "-n", ".", "true",
                             status=status)

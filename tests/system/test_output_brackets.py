"""Declared outputs appear as if their task still held its locks, whatever those are."""

import fcntl
import subprocess

from cluster import eventually
from mounts import shell
from test_output_races import RaceTest

# Each is what makes it ready, takes it and gives it up.
LOCKS = ((":", "mkdir turn", "rmdir turn"),
         (":", "mkdir -m 700 tmp.0123456789", "rmdir tmp.0123456789"),
         (":", "(set -C; : > turn)", "rm turn"),
         (":", "set -C; exec 8> turn; set +C", "rm turn; exec 8>&-"),
         (":", "ln -s me turn", "rm turn"),
         (":", "mkdir mine; : > mine/pid; mv -T mine turn", "rm -r turn"),
         (": > token", "mv token mine", "mv mine token"),
         ("mkdir token", "mv token mine", "mv mine token"),
         (": > token", "rm token", "touch token"),
         ("mkdir token", "rmdir token", "mkdir token"),
         ("echo a > token", "mv token mine", "sed -i s/a/b/ mine; mv mine token"),
         (":", "[ -e used ] || mkdir used token; rmdir token", "mkdir token"),
         (": > turn", "rm -f turn; mkdir turn", "rmdir turn"),
         (":", "exec 8> turn; flock 8", "exec 8>&-"),
         (":", "exec 8> turn; flock 8", "rm turn; exec 8>&-"),
         ("mkdir d", "mkdir -p d; mkdir d/turn", "rmdir d/turn d"))
LATER = "echo; until [ -e later ]; do sleep 0.05; done"


class BracketsTest(RaceTest):
    def outcome(self, task):
        return task.wait(), (self.b / "list").read_text()

    def start_holder(self, take, then):
        """Returns once a workstation has the lock and has read the output. It goes on at a line of input."""
        script = f"{take}; t=$(cat list || :); echo; read _; {then}"
        holder = subprocess.Popen(["sh", "-ec", script], cwd=self.a, stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.enterContext(holder)
        self.addCleanup(holder.kill)
        self.assertEqual(holder.stdout.readline(), b"\n")
        return holder

    def test_a_look_binds_only_if_another_takes_the_lock(self):
        for ready, take, release in LOCKS:
            with self.subTest(take=take, release=release):
                shell(f"rm -rf ./*; {ready}", self.a)
                script = f"{take}; [ -s list ] || printf ours > list; {release}"
                task = self.start_task(script, "list")
                shell(f"{take}; printf theirs > list; {release}; touch go", self.a)
                self.assertEqual(self.outcome(task), (125, "theirs"))
                # Nothing tells who else has locked a file at a name that has gone.
                if "flock" not in take or "rm" not in release:
                    self.assertEqual(self.replace_by_earlier_task(ready, script), (0, "ours"))

    def test_a_blind_write_waits_for_a_holder_that_has_looked(self):
        for ready, take, release in LOCKS:
            with self.subTest(take=take, release=release):
                shell(f"rm -rf ./*; printf old > list; {ready}", self.a)
                task = self.start_task(f"{take}; printf + >> list; {release}", "list")
                holder = self.start_holder(take, f"printf $t- > list; {release}")
                (self.a / "go").touch()
                with self.assertRaises(subprocess.TimeoutExpired):
                    task.wait(0.7)
                holder.communicate(b"\n")
                self.assertEqual(self.outcome(task), (0, "old-+"))

    def test_it_does_not_wait_for_one_that_has_not(self):
        for ready, take, release in LOCKS:
            with self.subTest(take=take, release=release):
                shell(f"rm -rf ./*; {ready}", self.a)
                task = self.start_task(f"{take}; [ -e list ] || printf ours > list; {release}", "list")
                shell(f"{take}; stat .; : > other", self.a)
                self.job(":")
                (self.a / "go").touch()
                self.assertEqual(self.outcome(task), (0, "ours"))

    def test_a_task_that_ends_first_makes_the_lock_shared_for_the_next(self):
        script = "mkdir turn; [ -s list ] || printf head >> list; printf + >> list; rmdir turn"
        first = self.start_task(script, "list")
        second = self.start_task(f"{script}; {LATER}", "list")
        (self.a / "go").touch()
        self.assertEqual(first.wait(), 0)
        (self.a / "later").touch()
        self.assertEqual(self.outcome(second), (125, "head+"))

    def test_lines_from_before_the_lock_do_not_hide_its_last_holders(self):
        for take, release in (("mkdir turn", "rmdir turn"), ("exec 8> turn; flock 8", "exec 8>&-")):
            shell("rm -f ./*; touch go", self.a)
            count = f"{take}; n=$(wc -l < list); echo $n >> list; {release}"
            task = self.start_task(f"echo start >> list; {LATER}; {count}", "list")
            shell(f"{take}; echo theirs >> list; {release}; touch later", self.a)
            self.assertEqual(self.outcome(task), (0, "theirs\nstart\n2\n"))

    def test_a_descriptor_that_only_appends_shows_the_size_that_the_last_holder_left(self):
        for size in ("os.fstat(3).st_size", "os.lseek(3, 0, os.SEEK_END)"):
            for old, own in (("old ", ""), ("old ", "own "), ("", ""), ("", "own ")):
                with self.subTest(size=size, old=old, own=own):
                    shell('rm -f ./*; touch go; [ -z "$1" ] || printf "$1" > list', self.a, old)
                    count = f"mkdir turn; python3 -Ic 'import os; os.write(3, b\"%d\" % {size})'; rmdir turn"
                    script = f"exec 3>> list; printf '{own}' >&3; {LATER}; {count}; cp list copy"
                    task = self.start_task(script, "list")
                    shell("mkdir turn; printf 'theirs ' >> list; rmdir turn; touch later", self.a)
                    text = f"{old}theirs {own}"
                    self.assertEqual(self.outcome(task), (0, f"{text}{len(text)}"))
                    shell("cmp list copy", self.b)

    def test_a_log_can_be_looked_at_beside_a_scratch_folder_after_anothers_lines(self):
        shell("touch go", self.a)
        script = f"echo start >> list; {LATER}; mkdir work; [ -s list ]; echo end >> list; rmdir work"
        task = self.start_task(script, "list")
        shell("echo theirs >> list; touch later", self.a)
        self.assertEqual(self.outcome(task), (0, "theirs\nstart\nend\n"))

    def test_nor_does_a_descriptor_from_before_it(self):
        shell("touch go list", self.a)
        count = "mkdir turn; n=$(wc -l <&3); echo $n >> list; rmdir turn"
        task = self.start_task(f"exec 3< list; {LATER}; {count}", "list")
        shell("mkdir turn; echo theirs >> list; rmdir turn; touch later", self.a)
        self.assertIn(self.outcome(task), [(125, "theirs\n"), (0, "theirs\n1\n")])

    def test_a_look_before_the_lock_does_not_bind_a_blind_append_under_it(self):
        shell("touch go; printf old > list", self.a)
        script = f"[ -s list ]; {LATER}; mkdir turn; printf + >> list; rmdir turn; rm go"
        task = self.start_task(script, "list")
        shell("printf theirs > list; touch later", self.a)
        self.assertEqual(task.stdout.readline(), b"\n")
        shell("mkdir turn; printf - >> list; rmdir turn; touch go", self.a)
        self.assertEqual(self.outcome(task), (0, "theirs-+"))

    def test_frames_that_only_append_under_one_lock_all_succeed(self):
        for take, release in (("until mkdir turn 2> /dev/null; do sleep 0.01; done", "rmdir turn"),
                              ("exec 8> turn; flock 8", ":")):
            shell("rm -f ./*", self.a)
            # Unlike bash, dash writes without a look at the file's size.
            self.job(f"{take}; dash -c 'echo {{frame}} >> list'; {release}", "--frames=1-40", "--output=list")
            self.assertCountEqual(map(int, (self.b / "list").read_text().split()), range(1, 41))

    def test_a_stream_examines_a_log_under_a_lock_file_to_no_effect_unless_it_is_empty(self):
        script = "mkdir turn; bash -c 'printf + >> list'; rmdir turn"
        self.assertEqual(self.replace_after("printf old > list", script, "turn"), (0, "theirs+"))
        self.assertEqual(self.replace_after(": > list", script, "turn"), (125, "theirs"))

    def test_frames_that_write_a_header_once_do_so(self):
        script = ("until mkdir turn 2> /dev/null; do sleep 0.01; done; [ -s d/list ] || "
                  "{ mkdir -p d; echo 0 >> d/list; }; echo {frame} >> d/list; rmdir turn")
        self.job(script, "--frames=1-12", "--retries=100", "--output=d/list")
        self.assertCountEqual(map(int, (self.b / "d/list").read_text().split()), range(13))

    def test_tasks_and_a_workstation_lose_no_update_while_another_keeps_listing(self):
        viewer = subprocess.Popen(["sh", "-c", "while sleep 0.02; do ls -l; done"], cwd=self.b,
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.enterContext(viewer)
        self.addCleanup(viewer.kill)
        for take, release in (("until (set -C; : > turn) 2> /dev/null; do sleep 0.02; done", "rm turn"),
                              ("exec 8>> turn; flock 8", "exec 8>&-")):
            shell("rm -f ./*", self.a)
            rewrite = f"{take}; t=$(cat list || :); echo $t $1 > list; {release}"
            append = f"{take}; echo $1 >> list; {release}"
            jobs = [self.cluster.text("submit", "--cwd", self.name, f"--frames={frames}", "--retries=100",
                                      "--output=list", "--", "sh", "-c", script, "sh", "{frame}")
                    for frames, script in (("1-6", rewrite), ("7-24", append))]
            for number in range(25, 37):
                shell(rewrite, self.a, str(number))
            for job in jobs:
                self.cluster.run("wait", job)
            self.assertCountEqual(map(int, (self.b / "list").read_text().split()), range(1, 37))

    def test_the_time_limit_ends_the_wait(self):
        script = "flock turn sh -c 'printf ours > list'; touch ready; until [ -e go ]; do sleep 0.05; done"
        (self.a / "list").write_text("old")
        job = self.cluster.text("submit", "--cwd", self.name, "--output=list", "--time-limit=5s",
                                "--", "sh", "-ec", script)
        eventually((self.a / "ready").exists)
        with open(self.a / "turn") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            shell("cat list; touch go", self.a)
            self.cluster.run("wait", job, status=137)
        self.assertEqual((self.b / "list").read_text(), "old")

    def test_a_large_scratch_tree_binds_nothing(self):
        script = ("mkdir work; (set -C; for n in $(seq 1500); do : > work/$n; done); grep -q old list; "
                  "printf + >> list; rm -r work")
        self.assertEqual(self.replace_after("printf old > list", script), (0, "theirs+"))

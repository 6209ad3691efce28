"""A declared output is private until its task ends, whatever locks or stamps the task uses."""

import fcntl

from mounts import shell
from outputs import EMPTY, LOCKS, MISSING, OLD, THEIRS, WAIT, OutputTest, python

FLOCK = ("exec 8> turn; flock 8", "exec 8>&-")
MKDIR = ("until mkdir turn 2> /dev/null; do sleep 0.01; done", "rmdir turn")
UPDATE = "text=$(cat list || :); printf $text%s > list"


class OneWriter(OutputTest):
    def test_the_locks_next_holder_is_not_undone(self):
        for ready, take, release in LOCKS:
            for ours, theirs in (("printf ours > list", THEIRS), (UPDATE % "+", UPDATE % "-"),
                                 ("[ -s list ] || printf ours > list", THEIRS)):
                self.story(ready, f"{take}; {ours}; {release}", f"{take}; {theirs}; {release}", fails=True)

    def test_nor_is_another_task(self):
        for before in MISSING, EMPTY, OLD:
            for take, release in FLOCK, MKDIR, (":", "touch stamp"):
                for ours, theirs in (("printf ours > list", THEIRS), (UPDATE % "+", UPDATE % "-"),
                                     ("printf first > list", "grep -qs first list || printf default > list")):
                    self.story(before, f"{take}; {ours}; {release}", f"{take}; {theirs}; {release}",
                               fails=True, by_task=True)

    def test_however_the_output_is_updated(self):
        read = "text=$(cat list || :)"
        in_place = ('with open("list", "%s") as f, open("%s", "a") as lock:\n'
                    '  fcntl.%s(lock, fcntl.LOCK_EX); f.seek(0); text = f.read()\n'
                    '  f.seek(0); f.truncate(); f.write(text + "+"); f.flush()')
        for update in (f"mkdir lock; {read}; printf $text+ > lock/new; mv lock/new list; rmdir lock",
                       f"ln -s me lock; {read}; rm -f list; printf $text+ > list; rm lock",
                       f"(set -C; : > list.lock); {read}; printf $text+ > list.lock; mv list.lock list",
                       "flock lock sh -c '(cat list || :; echo +) > new; cat new > list'",
                       python(in_place % ("a+", "lock", "flock")),
                       python(in_place % ("a+", "list", "flock"))):
            for before in MISSING, OLD:
                self.story(before, update, update, fails=True, by_task=True)
        for call in "flock", "lockf":
            update = python(in_place % ("r+", "list", call))
            self.story(OLD, update, update, fails=True, by_task=True)

    def test_or_written(self):
        for before in MISSING, EMPTY:
            for write in ("printf ours > list; cat list", "rm -f list; printf ours > list",
                          "printf ours > $t; cp $t list", "printf ours > t; mv t list",
                          "printf ours > $t; mv $t list", "printf ours > t; install t list",
                          "printf ours > t; ([ -s list ] || exec cp t list)",
                          "ls | grep -q list || :; printf ours > list; printf + >> list",
                          "printf ours > t; " + python('os.replace("t", "list")'),
                          python('open("list", "w+").write("ours")')):
                script = f"ls -l; mkdir lock; {write}; rmdir lock"
                self.story(before, script, f"mkdir lock; {THEIRS}; rmdir lock", fails=True)
                self.story(before, script, "mkdir lock; rmdir lock")

    def test_or_if_its_folder_was_missing_or_is_a_symlink(self):
        script = "mkdir lock; [ -e d/list ] || { mkdir -p d; printf ours > d/list; }; rmdir lock"
        for before in ":", "mkdir real; ln -s real d":
            self.story(before, script, "mkdir -p d lock; printf theirs > d/list; rmdir lock", fails=True,
                       output="d/list")

    def test_of_two_tasks_the_first_to_end_stays(self):
        # Top-level folders are in different groups.
        far = [f"{self.name}-{number}/f" for number in range(2)]
        for path in far:
            self.cluster.run("mkdir", path.removesuffix("/f"))
        for outputs in [f"{self.name}/list"], far:
            for winner, loser in "ab", "ba":
                with self.subTest(outputs=outputs, winner=winner):
                    writes = "".join(f"printf ${{own}}{winner} > /wick{path}; " for path in outputs)
                    tasks = {name: self.start(f"own={name}; {writes}flock turn touch stamp",
                                              *(f"--output={path}" for path in outputs)) for name in "ab"}
                    self.end(tasks[winner])
                    self.assertIn("wick restore", self.end(tasks[loser], 125))
                    for path in outputs:
                        self.assertEqual(self.cluster.text("cat", path), winner * 2)
                    self.cluster.run("restore", outputs[0])
                    self.assertEqual(self.cluster.text("cat", outputs[0]), loser + winner)


class NothingWaits(OutputTest):
    def test_a_task_ends_while_another_holds_its_lock_and_has_read_the_old_version(self):
        for ready, take, release in LOCKS:
            with self.subTest(take=take, release=release):
                self.clear(f"{OLD}; {ready}")
                task = self.start(f"{take}; sed -i s/old/new/ list; {release}", "--output=list")
                undo = "if printf undone > list; then exit 1; fi"
                holder = self.start(f"{take}; grep -q old list; {WAIT}; {undo}", folder=self.a)
                self.end(task)
                self.go_on(holder)
                self.end(holder)
                self.assertEqual((self.b / "list").read_text(), "new")

    def test_so_it_does_while_the_output_itself_is_locked(self):
        self.clear(OLD)
        task = self.start("flock list sh -c 'printf new > list'", "--output=list")
        with open(self.a / "list") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self.end(task)
            self.assertEqual(lock.read(), "old")
        self.assertEqual((self.b / "list").read_text(), "new")

    def test_the_locks_next_holder_sees_the_old_version_unless_it_is_undeclared(self):
        for ready, take, release in LOCKS:
            for declared, seen in ((False, "1\n2\n"), (True, "1\n1\n")):
                with self.subTest(take=take, release=release, declared=declared):
                    self.clear(f"echo 0 > a; echo 0 > b; {ready}")
                    tasks = [self.start(f"{take}; n=$(cat {other}); echo $((n + 1)) > {own}; {release}",
                                        *[f"--output={own}"] * declared) for own, other in ("ab", "ba")]
                    self.assertEqual(shell("cat a b", self.b), "0\n0\n" if declared else seen)
                    for task in tasks:
                        self.end(task)
                    self.assertEqual(shell("cat a b", self.b), seen)

    def test_tasks_can_list_and_read_each_others_outputs_under_a_lock(self):
        for before, old in ((":", ""), ("printf old | tee v/a v/b", "old")):
            for declared in False, True:
                self.clear(f"mkdir v; {before}")
                tasks = [self.start(f"flock l sh -c 'printf {name} > v/{name}'; {WAIT}; "
                                    f"flock l sh -c 'ls -l v; cat v/* > seen.{name}'",
                                    *[f"--output=v/{name}"] * declared) for name in "ab"]
                for step in self.go_on, self.end:
                    for task in tasks:
                        step(task)
                self.assertEqual(shell("cat v/* seen.*", self.b), f"aba{old}{old}b" if declared else "ababab")

    def test_a_lock_or_scratch_folder_that_nobody_else_uses_changes_nothing(self):
        for last in "mkdir d/lock", "touch d/lock", "rmdir d", "mkdir d/lock; rmdir d/lock":
            for made in "mkdir d", ":":
                self.story(f"{OLD}; {made}",
                           f"mkdir -p d; mkdir d/lock; sed -i s/old/new/ list; rmdir d/lock; {last}")
        self.story(OLD, "mkdir work; (set -C; for n in $(seq 1500); do : > work/$n; done); "
                        "sed -i s/old/new/ list; rm -r work")


class TakingTurns(OutputTest):
    def numbers(self, path):
        return sorted(map(int, shell(f"cat {path}", self.b).split()))

    def test_frames_that_share_an_undeclared_file_under_a_lock_lose_no_update(self):
        for take, release in (FLOCK, MKDIR,
                              ("until ln -s me turn 2> /dev/null; do sleep 0.01; done", "rm turn"),
                              ("until (set -C; : > turn) 2> /dev/null; do sleep 0.01; done", "rm turn")):
            self.clear()
            rewrite = f"{take}; t=$(cat list || :); echo $t $1 > list; {release}; echo > frame.$1"
            append = f"{take}; echo $1 >> list; {release}; echo > frame.$1"
            jobs = [self.cluster.text("submit", "--cwd", self.name, f"--frames={frames}",
                                      "--output=frame.{frame}", "--", "sh", "-c", script, "sh", "{frame}")
                    for frames, script in (("1-6", rewrite), ("7-24", append))]
            for number in range(25, 37):
                shell(f"{rewrite}; ls -l || :", self.a, str(number))
            for job in jobs:
                self.cluster.run("wait", job)
            self.assertEqual(self.numbers("list"), list(range(1, 37)), take)

    def test_nor_do_jobs_that_declare_it_and_are_retried(self):
        for take, release in FLOCK, MKDIR:
            self.clear()
            jobs = [self.cluster.text("submit", "--cwd", self.name, "--retries=100", "--output=list", "--",
                                      "sh", "-c", f"{take}; t=$(cat list); echo $t {n} > list; {release}")
                    for n in range(6)]
            for job in jobs:
                self.cluster.run("wait", job)
            self.assertEqual(self.numbers("list"), list(range(6)), take)

    def test_frames_that_count_each_others_undeclared_files_get_each_number_once(self):
        for take, release in FLOCK, MKDIR:
            self.clear("mkdir v")
            self.job(f"{take}; n=$(ls v | wc -l); echo $n > v/{{frame}}; {release}", "--frames=1-12")
            self.assertEqual(self.numbers("v/*"), list(range(12)))

    def test_frames_write_the_header_of_their_log_once(self):
        take, release = MKDIR
        self.job(f"{take}; [ -s d/list ] || {{ mkdir -p d; echo 0 >> d/list; }}; echo {{frame}} >> d/list; "
                 f"{release}", "--frames=1-40")
        self.assertEqual(self.numbers("d/list"), list(range(41)))

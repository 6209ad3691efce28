"""What the servers undo or remember for an attempt that cannot do so itself."""

import os

from cluster import eventually, known_bug
from mounts import MountTest, shell

STOP = "; printenv WICK_NODE > node; exec sleep 600"


class LostAttempts(MountTest):
    shape = {"processors": 2, "workstations": 2}

    def submit(self, script, *flags):
        return self.cluster.text("submit", "--cwd", self.name, *flags, "--", "bash", "-ec", script)

    def lose(self, script, *flags, meanwhile=lambda: None):
        """Runs the script in a job, and kills its processor."""
        job = self.submit(script + STOP, *flags)
        node = eventually(lambda: shell("cat node 2> /dev/null || true", self.b)).strip()
        meanwhile()
        self.cluster.run("fault", "kill", node)
        self.cluster.run("wait", job, status=123)
        self.cluster.run("node", "start", node)
        (self.b / "node").unlink()

    def test_moved_files_are_back_once_the_loss_is_known(self):
        describe = "stat -c '%n %a %y %i %h' in link top/in/f; stat -c %a top top/in; cat in top/in/f; ls -A"
        shell("echo only > in; chmod 640 in; ln -s in link; mkdir -m 750 top top/in; echo deep > top/in/f",
              self.a)
        before = shell(describe, self.b)
        self.lose("mv in a; echo more >> a; mv link b; mv top/in/f c; rm -r top", "--output=a", "--output=b",
                  "--output=c", meanwhile=lambda: self.cluster.run("forget", f"{self.name}/in"))
        self.assertEqual(shell(describe, self.b), before)

    def test_one_whose_name_has_been_taken_stays_in_the_history(self):
        shell("echo first > in", self.a)
        self.lose("mv in out", "--output=out", meanwhile=lambda: shell("echo second > in", self.a))
        self.assertEqual(shell("grep -H . *", self.b), "in:second\n")
        self.cluster.run("restore", f"{self.name}/in")
        self.assertEqual(shell("cat in", self.b), "first\n")

    def test_no_later_failure_brings_back_a_file_that_has_arrived(self):
        # Folders this near the top are spread over the groups.
        folders = [f"d{number}" for number in range(6)]
        shell(f"mkdir {' '.join(folders)}", self.a)
        for script, outputs in (("mv d0/in d0/out", ["d0/out"]), ("mv d0/in d1/out", ["d1/out"]),
                                ("mv d0/in d2/out; echo own > d3/out", ["d2/out", "d3/out"]),
                                ("mv d0/in d4/out; rm d4/out; echo own > d4/out", ["d4/out"]),
                                ("mv d0/in d5/out; mv d5/out d5/on; echo own > d5/out", ["d5/out"])):
            with self.subTest(script):
                shell("echo only > d0/in", self.a)
                self.job(script, *(f"--output={path}" for path in outputs))
                self.job("touch stamp; exit 1", "--frames=1-64", status=1)
                self.assertIn("nothing was restored", self.cluster.error("restore", "-r", f"{self.name}/d0"))
                self.assertFalse((self.b / "d0/in").exists())

    def test_each_file_of_a_queue_is_taken_by_one_task(self):
        shell("mkdir queue; for n in $(seq 24); do echo $n > queue/$n; done", self.a)
        self.job("for file in queue/*; do mv $file out.{frame} 2> /dev/null && break; done", "--frames=1-24",
                 "--output=out.{frame}")
        self.assertEqual(shell("sort -n out.*", self.b).split(), [str(n) for n in range(1, 25)])

    def test_restoring_a_tree_brings_back_no_name_that_was_only_renamed(self):
        for before in (":", "for n in 1 2 3 4 5; do touch $n; done"):
            self.job(f"{before}; echo a > t; sync t; mv t a; echo b > u; sync u; echo c >> u; mv u b",
                     "--output=a", "--output=b")
        shell("t=$(mktemp -p .); exec 3> $t; echo c >&3; mv $t c; rm 1", self.a)
        self.cluster.run("restore", "-r", self.name)
        self.assertEqual(sorted(os.listdir(self.b)), list("12345abc"))

    def test_others_appends_leave_the_mark_of_a_lost_attempt(self):
        shell("mkdir logs; echo old > logs/log", self.a)
        self.lose("echo ours > logs/log; touch stamp", "--output=logs/log")
        self.job("echo theirs >> logs/log; touch other")
        shell("echo desk >> logs/log", self.a)
        self.assertIn(b"an attempt that failed",
                      self.job("cat logs/log", "--output=logs/log", status=125).stderr)
        shell("touch logs/log", self.a)
        self.assertEqual(self.job("cat logs/log", "--output=logs/log").stdout, b"old\ntheirs\ndesk\n")

    def test_a_lost_attempts_log_has_its_lines_and_no_mark(self):
        for before, old in (("mkdir logs; echo old > logs/log", b"old\n"), ("mkdir logs", b""), (":", b"")):
            shell(f"rm -rf ./*; {before}", self.a)
            self.lose("mkdir -p logs; echo ours >> logs/log; touch stamp", "--output=logs/log")
            self.assertEqual(self.job("cat logs/log", "--output=logs/log").stdout, old + b"ours\n")

    def test_an_outdated_file_stays_so_wherever_it_goes(self):
        for change, name in (("mv out x; mv x out", "out"), ("mv out final", "final"),
                             ("echo more >> out; mv out x; mv x out", "out"),
                             ("mv out final; echo more >> final", "final"), ("rm out", "out"),
                             ("ln out x; rm out; mv x out", "out"), ("ln out final; rm out", "final")):
            with self.subTest(change):
                shell("rm -f ./*; echo old > out", self.a)
                self.job("echo new > out; touch stamp; exit 1", "--output=out", status=1)
                shell(change, self.a)
                if not (self.a / name).exists():
                    self.cluster.run("restore", f"{self.name}/out")
                self.assertIn(b"an attempt that failed", self.job(":", f"--output={name}", status=125).stderr)
                shell(f"touch {name}", self.a)
                self.job(f"cat {name}", f"--output={name}")

    def test_so_it_does_if_a_retry_moves_it_aside_and_back(self):
        step = "mv out bak; if [ -e stamp ]; then mv bak out; else echo new > out; touch stamp; exit 1; fi"
        for size in (4, 1 << 20):
            shell(f"rm -f ./*; head -c {size} /dev/urandom > out", self.a)
            self.job("mv out bak; mv bak out", "--output=out")
            said = self.job(step, "--output=out", "--retries=1", status=125).stderr
            self.assertIn(b"an attempt that failed", said)
            shell("touch out", self.a)
            self.job(step, "--output=out")

    def test_and_if_that_is_a_symlink(self):
        shell("echo old > v0; ln -s v0 out", self.a)
        self.job("mv out bak; mv bak out", "--output=out")
        said = self.job("mv out bak; if [ -e stamp ]; then mv bak out; else ln -s v1 out; touch v1 stamp; "
                        "exit 1; fi", "--output=out", "--retries=1", status=125).stderr
        self.assertIn(b"an attempt that failed", said)

    def test_but_not_if_it_has_made_that_symlink_again(self):
        for step, status in (("ln -s v0 out", 0), ("ln -sf v0 new; mv new out", 0),
                             ("ln -s v0 out; mv -T bak out", 125)):
            shell("rm -f ./*; echo old > v0; ln -s v0 out", self.a)
            self.job(f"mv out bak; {step}; [ $WICK_ATTEMPT = 2 ]", "--output=out", "--retries=1",
                     status=status)

    def test_nor_if_another_symlink_has_the_old_ones_time(self):
        shell("echo 0 > v0; echo 1 > v1; ln -s v0 out; ln -s v1 other; touch -hd @5 out other", self.a)
        self.job("mv out bak; cp -a other new; mv new out; [ $WICK_ATTEMPT = 2 ]", "--output=out",
                 "--retries=1")
        self.assertEqual(os.readlink(self.a / "out"), "v1")

    def test_so_it_does_if_the_retry_has_only_begun_another_version(self):
        shell("echo old > out", self.a)
        step = "mv out bak; { echo head; [ ! -e stamp ] && echo new && touch stamp; } > out || mv bak out"
        done = self.job(f"{step}; [ $WICK_ATTEMPT = 2 ]", "--output=out", "--retries=1", status=None)
        self.assertEqual(done.returncode, 125)

    @known_bug("an attempt that moves an output aside and back leaves it marked as outdated")
    def test_not_if_no_attempt_has_made_another_version(self):
        shell("echo same > out", self.a)
        step = "mv out bak; echo same > new; cmp new bak; mv bak out; [ $WICK_ATTEMPT = 2 ]"
        done = self.job(step, "--output=out", "--retries=1", status=None)
        self.assertEqual(done.returncode, 0)

    def test_nor_if_it_has_renamed_a_copy_of_the_symlink_into_place(self):
        shell("echo old > v0; ln -s v0 out", self.a)
        done = self.job("mv out bak; cp -a bak new; mv new out; [ $WICK_ATTEMPT = 2 ]", "--output=out",
                        "--retries=1", status=None)
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_even_if_it_has_made_the_same_again_meanwhile(self):
        shell("echo same > out", self.a)
        said = self.job("mv out bak; echo same > out; cmp out bak; mv bak out; [ $WICK_ATTEMPT = 2 ]",
                        "--output=out", "--retries=1", status=125).stderr
        self.assertIn(b"an attempt that failed", said)

    def test_nor_does_an_older_hard_link_make_an_outdated_output_good(self):
        for change in ("rm out; mv d/x out", "mv out y; ln d/x out",
                       "rm out; ln d/x out; rm out; mv d/x out"):
            for where, run in (("desk", lambda script: shell(script, self.a)), ("job", self.job)):
                with self.subTest(change, where=where):
                    shell("rm -rf ./*; mkdir d; echo old > out; ln out d/x", self.a)
                    self.job("rm out; echo new > out; touch stamp; exit 1", "--output=out", status=1)
                    run(change)
                    self.assertIn(b"an attempt that failed", self.job(":", "--output=out", status=125).stderr)
                    shell("echo new > y2; ln y2 z; mv z out", self.a)
                    self.job("cat out", "--output=out")

    def spawn(self, script, then=""):
        self.python("import sys, wick\n"
                    "wick.connect().spawn('p0', ['sh', '-c', sys.argv[2]], cwd=sys.argv[1],"
                    f" outputs=['out']){then}",
                    self.name, script)

    def test_a_spawned_process_that_fails_has_its_file_put_back(self):
        shell("echo only > in", self.a)
        self.spawn("mv in out; exit 1", ".wait()")
        self.assertEqual(shell("grep -H . *", self.b), "in:only\n")

    def test_so_does_one_that_loses_its_processor_but_not_one_that_has_succeeded(self):
        shell("echo first > done; echo second > in", self.a)
        self.spawn("mv done out", ".wait()")
        self.spawn("mv in out" + STOP)
        eventually(lambda: shell("cat node 2> /dev/null || true", self.b))
        self.cluster.run("fault", "kill", "p0")
        self.cluster.run("node", "start", "p0")
        eventually((self.b / "in").exists)
        self.assertEqual(shell("grep -H . *", self.b), "in:second\nnode:p0\nout:first\n")

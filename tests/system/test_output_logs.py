"""A declared output that its task only appends to is a log, as if it were undeclared."""

import subprocess
import tempfile
from pathlib import Path

from cluster import eventually, known_bug
from mounts import shell
from outputs import EMPTY, LOCKS, MISSING, OLD, THEIRS, WAIT, OutputTest, files_in, python

FIRST = "echo first >> log"
MANY = "mkdir -p tiles; touch $(seq -f tiles/%0200g 60)"


class DeclaredLogs(OutputTest):
    def test_the_locks_next_holder_gets_its_lines(self):
        for ready, take, release in LOCKS:
            self.story(f"{OLD}; {ready}", f"{take}; printf + >> list; {release}",
                       f"{take}; text=$(cat list); printf $text- > list; {release}")

    def test_so_does_another_task(self):
        for before in MISSING, EMPTY, OLD:
            for add in ("[ -s list ] || printf head >> list; printf + >> list",
                        "touch list; n=$(wc -c < list); printf $n >> list",
                        "touch list; wc -l < list >> list; chmod +x list",
                        "bash -c 'printf + >> list'; cat list",
                        ": 2>> list | : 2>> list | : 2>> list | printf + >> list",
                        python('f = open("list", "a"); print(f.tell(), file=f)'),
                        python('f = open("list", "a+"); f.seek(0); print(len(f.read()), file=f)'),
                        python('os.write(3, b"%d" % os.fstat(3).st_size)') + " 3>> list"):
                self.story(before, f"mkdir lock; {add}; rmdir lock", f"flock turn true; {add}", by_task=True)

    def test_and_it_gets_theirs(self):
        for before in MISSING, OLD:
            for take, release in (("mkdir turn", "rmdir turn"), ("exec 8> turn; flock 8", "exec 8>&-")):
                count = f"{take}; n=$(wc -c < list); echo $n >> list; {release}"
                for first in ("echo start >> list", "touch list; exec 3< list", "touch list; chmod +x list",
                              "ls"):
                    self.story(before, f"{first}; {WAIT}; {count}", f"{take}; echo theirs >> list; {release}")

    def test_a_scratch_folder_changes_nothing(self):
        update = "grep -q old list; printf + >> list"
        for script in (f"d=$(mktemp -d -p .); mkdir $d/sub; cp list $d/sub; {update}; rm -r $d",
                       f"d=$(mktemp -p .); {update}; rm $d",
                       "mkdir own; exec 3>> list; stat list; printf + >&3; exec 3>&-; rmdir own",
                       python(f'with tempfile.TemporaryDirectory(dir="."): os.system("{update}")')):
            for step in THEIRS, "printf - >> list":
                self.story(OLD, script, step)

    def test_one_that_is_open_can_be_opened_again_after_another_has_appended(self):
        for then in ("echo one >> list; echo two >&2; echo three >> list",
                     "cat list; echo one >> list; echo two >&2", ": >> list; grep -q theirs list"):
            self.story(OLD, f"exec 2>> list; {WAIT}; {then}", "echo theirs >> list")

    @known_bug("a lock publishes the empty log")
    def test_a_failed_rewrite_of_a_locked_and_empty_one_leaves_nothing(self):
        self.job("exec 3>> list; flock 3; echo half > list; exit 1", "--output=list", status=None)
        self.assertEqual(files_in(self.b), {})

    def test_one_that_was_rotated_starts_again(self):
        self.story(OLD, f"echo one >> list; {WAIT}; echo two >> list", "mv list list.1")

    def test_one_that_stays_open_is_published_as_it_grows(self):
        task = self.start("exec 3>> list; printf line >&3", "--output=list")
        eventually(lambda: files_in(self.b) == {"list": b"line"})
        self.end(task)

    def test_a_task_may_go_on_to_rewrite_its_log_unless_anybody_else_has_changed_it(self):
        for before in MISSING, EMPTY, OLD:
            for rewrite in ("sort -o list list", "sed -i s/r/R/ list; echo more >> list",
                            "mv list t; mv t list",
                            "(rm list; cat > list) < list", "printf X 1<> list", "printf ours > list"):
                self.story(before, f"echo ours >> list; {rewrite}")
                self.story(before, f"echo ours >> list; {rewrite}", THEIRS, fails=True)
                self.story(before, f"echo ours >> list; {WAIT}; {rewrite}", THEIRS, fails=True)

    def test_even_to_as_many_bytes(self):
        self.story(OLD, f"text=$(cat list); printf + >> list; {WAIT}; printf $text > list",
                   "printf new+ > list", fails=True)

    def test_it_is_private_from_then_on_but_its_lines_stay(self):
        for rewrite in ": > list; printf new >> list", "rm list; printf new >> list", "printf X 1<> list":
            self.clear(OLD)
            self.job(f"exec 3>> list; printf + >&3; {rewrite}; exit 1", "--output=list", status=1)
            self.assertEqual(files_in(self.b), {"list": b"old+"}, rewrite)

    def test_jobs_that_append_to_logs_in_two_folders_lose_no_line(self):
        (self.a / "other").mkdir()
        jobs = [self.cluster.text("submit", "--cwd", self.name, "--output=log", "--output=other/log", "--",
                                  "sh", "-ec", f"echo {n} >> log; echo {n} $(seq {n * 997 % 5000}) "
                                  f">> other/log; exit {n % 3}") for n in range(60)]
        statuses = [self.cluster.run("wait", job, status=None).returncode for job in jobs]
        self.assertEqual(statuses, [0, 1, 2] * 20)
        self.assertCountEqual((self.b / "log").read_text().split(), map(str, range(60)))
        self.assertCountEqual([line.split() for line in (self.b / "other/log").read_text().splitlines()],
                              [[str(n), *map(str, range(1, n * 997 % 5000 + 1))] for n in range(60)])


class RetriedLogs(OutputTest):
    def retried(self, step, before=":"):
        """The first attempt fails. The files must be those that two runs leave on a local disk."""
        script = f"{step}; [ $WICK_ATTEMPT = 2 ] || exit 1; echo second >> log"
        with self.subTest(step), tempfile.TemporaryDirectory() as local:
            shell(before, Path(local))
            statuses = [subprocess.run(["env", f"WICK_ATTEMPT={attempt}", "bash", "-euc", script], cwd=local,
                                       capture_output=True).returncode for attempt in (1, 2)]
            self.assertEqual(statuses, [1, 0])
            for flags in [], ["--output=log"]:
                self.clear(before)
                self.job(script, "--retries=1", *flags)
                self.assertEqual(files_in(self.b), files_in(Path(local)), flags)

    def test_a_retry_that_trusts_a_stamp_has_the_first_attempts_lines(self):
        for old in ":", "echo old > log":
            before = f"{old}; mkdir todo; touch todo/a; echo 0 > state; touch -d 2000-01-01 state"
            for step in (f"[ -e new ] || {{ {FIRST}; touch new; }}",
                         f"[ -e new ] || {{ echo x > new; {FIRST}; }}",
                         f"[ -d new ] || {{ {FIRST}; mkdir new; }}",
                         f"grep -q done state || {{ {FIRST}; echo done >> state; }}",
                         f"grep -q done state || {FIRST}; echo done > state",
                         f"[ state -nt todo/a ] || {{ {FIRST}; touch -d 2100-01-01 state; }}",
                         f"for f in $(ls todo); do {FIRST}; rm todo/$f; done",
                         f"[ -e new ] || {FIRST}; : > new",
                         f"[ -d new ] || {FIRST}; mkdir -p new; : > new/a",
                         f"! mkdir new || {FIRST}",
                         f"mv state t; grep -q 1 t || {FIRST}; echo 1 > state; rm t",
                         f"[ $(stat -c %a state) = 444 ] || {{ {FIRST}; chmod 444 state; }}",
                         "while read line; do echo $line >> log; done < state; : > state"):
                self.retried(step, before)

    def test_however_many_other_names_it_changes(self):
        for step in (f"[ -e new ] || {{ {FIRST}; touch new; }}; touch a b c",
                     f"[ ! -e todo ] || {{ {FIRST}; rm tiles/* todo; }}",
                     f"ls stamps | grep -q new || {{ {FIRST}; touch stamps/new; }}"):
            self.retried(f"echo head >> log; {MANY}; {step}", "mkdir stamps; touch todo")

    def test_one_that_does_everything_again_has_both_attempts_lines(self):
        for step in ("mkdir -p out; echo x > out/frame", "rm -rf scratch; mkdir scratch; echo x > scratch/a",
                     "ls; t=$(mktemp ./XXXXXX); echo x > $t; mv $t frame",
                     "flock lock true; mkdir turn; rmdir turn", "chmod +x tool; ./tool"):
            self.retried(f"echo $WICK_ATTEMPT >> log; {step}", "echo : > tool")

"""Declared outputs that tasks change under a lock file, or beside a scratch folder."""

import contextlib
import fcntl
import signal
import subprocess

from cluster import known_bug
from mounts import shell
from test_output_races import RaceTest

MISSING, EMPTY = ":", ": > list"


def python(program: str) -> str:
    return f"python3 -c 'import os\n{program}'"


class LockFilesTest(RaceTest):
    def test_finding_an_output_missing_or_empty_under_a_lock_binds_it(self) -> None:
        for old in (MISSING, EMPTY):
            for update in ("[ -s list ] || printf ours > list",
                           "[ -s list ] || printf head >> list; printf ours >> list",
                           "printf ours > t; ([ -s list ] || exec cp t list)",
                           "ls | grep -q list || printf ours > list; printf + >> list",
                           python('f = open("list", "a"); print(f.tell(), file=f)'),
                           "touch list; wc -l < list >> list",
                           python('os.path.exists("list"); open("list", "w").write("ours")'),
                           python('f = open("list", "a+"); f.seek(0); print(len(f.read()), file=f)')):
                with self.subTest(old=old, update=update):
                    # The listing and the first look fill the caches.
                    script = f"ls -l > /dev/null; [ ! -s list ]; mkdir .Lock; {update}; rmdir .Lock"
                    self.assertEqual(self.replace_after(old, script, ".Lock"), (125, "theirs"))

    def test_so_does_having_it_open_for_reading_and_appending_before_the_lock(self) -> None:
        script = python('with open("list", "a+") as f:\n'
                        '  os.mkdir("lock"); f.seek(0); print(len(f.read()), file=f, flush=True)\n'
                        '  os.rmdir("lock")')
        for old in (MISSING, EMPTY):
            self.assertEqual(self.replace_after(old, script, "lock"), (125, "theirs"), old)

    def test_even_if_anothers_version_appears_before_the_write(self) -> None:
        task = self.start_task("mkdir lock; [ ! -e list ]; echo; until [ -e later ]; do sleep 0.05; done; "
                               "ls -l > /dev/null; printf ours > list; rmdir lock", "list")
        shell("printf theirs > list; touch later; until mkdir lock; do sleep 0.01; done; "
              "rmdir lock; touch go", self.a)
        self.assertEqual((task.wait(), (self.b / "list").read_text()), (125, "theirs"))

    def test_or_if_it_is_declared_through_a_symlink(self) -> None:
        shell("mkdir real; ln -s real link", self.a)
        script = "mkdir lock; [ -e link/list ] || printf ours > link/list; rmdir lock"
        task = self.start_task(script, "link/list")
        shell("mkdir lock; printf theirs > real/list; rmdir lock; touch go", self.a)
        self.assertEqual((task.wait(), (self.b / "real/list").read_text()), (125, "theirs"))

    def test_so_it_does_whatever_the_lock_is_called(self) -> None:
        script = "mkdir busy; [ -s list ] || printf ours > list; rmdir busy"
        self.assertEqual(self.replace_after(MISSING, script, "busy"), (125, "theirs"))

    def test_or_if_its_folder_is_missing_too(self) -> None:
        script = "mkdir lock; [ -e d/list ] || { mkdir -p d; printf ours > d/list; }; rmdir lock"
        task = self.start_task(script, "d/list")
        shell("mkdir lock; printf theirs > d/list; rmdir lock; touch go", self.a)
        self.assertEqual(task.wait(), 125)

    def test_writing_it_without_a_look_does_not(self) -> None:
        for old in (MISSING, EMPTY):
            for write, text in (("printf ours > list; cat list > /dev/null", "ours"),
                                ("rm -f list; printf ours > list", "ours"),
                                ("printf ours > /tmp/t; cp /tmp/t list", "ours"),
                                ("printf ours > t; mv t list", "ours"),
                                ("printf ours > /tmp/t; mv /tmp/t list", "ours"),
                                ("printf ours > t; install t list", "ours"),
                                (": 2>> list | : 2>> list | : 2>> list | printf + >> list", "theirs+"),
                                ("printf ours > t; " + python('os.replace("t", "list")'), "ours"),
                                (python('open("list", "w+").write("ours")'), "ours"),
                                ("touch list; printf + >> list; printf + >> list", "theirs++")):
                with self.subTest(old=old, write=write):
                    script = f"[ ! -s list ]; mkdir lock; {write}; rmdir lock"
                    self.assertEqual(self.replace_by_earlier_task(old, script), (0, text))

    def test_nor_does_a_look_beside_a_scratch_folder(self) -> None:
        for folder in ("work", "blocks", "wall-clock"):
            script = f"mkdir {folder}; [ -s list ] || printf ours > list; rmdir {folder}"
            self.assertEqual(self.replace_by_earlier_task(MISSING, script), (0, "ours"), folder)

    def test_a_read_binds_an_output_that_the_task_has_changed_already(self) -> None:
        for old in (MISSING, EMPTY, "echo old > list"):
            for script in ("echo ours >> list; sort -o list list",
                           "touch list; flock lk sh -c '(cat list; echo ours) > /tmp/t; cat /tmp/t > list'",
                           "touch list; chmod u+w list; sed -i '$a ours' list; echo ours >> list",
                           "echo ours >> list; mv list t; mv t list",
                           "echo ours >> list; (rm list; cat > list) < list",
                           "echo ours >> list; mkdir lock; n=$(wc -l < list); echo $n >> list; rmdir lock"):
                with self.subTest(old=old, script=script):
                    self.assertEqual(self.replace_after(old, script, "lock"), (125, "theirs"))
                    shell(f"rm list; {old}", self.a)
                    self.job(script, "--output=list")

    def test_but_not_lines_that_it_adds_or_a_version_of_its_own(self) -> None:
        for old in (MISSING, "echo old > list"):
            for script, text in (
                    ("mkdir d; printf + >> list; cat list > t; printf + >> list; rmdir d", "theirs++"),
                    ("mkdir lock; printf + >> list; cat list > /dev/null; rmdir lock", "theirs+"),
                    ("printf + >> list; printf ours > list; sed -i s/r/R/ list", "ouRs")):
                self.assertEqual(self.replace_by_earlier_task(old, script), (0, text), (old, script))

    def rewrite_from_the_first_of_two_reads(self) -> tuple[int, str]:
        (self.a / "list").write_text("old")
        task = self.start_task("cat list > /tmp/t; echo; until [ -e later ]; do sleep 0.05; done; "
                               "cp list backup; cat /tmp/t > list", "list")
        shell("printf theirs > list; touch later go", self.a)
        return task.wait(), shell("cat list backup", self.b)

    @known_bug("only a task's last read of an output binds it, although that was only for a backup")
    def test_a_second_read_does_not_free_a_task_from_the_first(self) -> None:
        outcome, refused, as_on_a_local_disk = (self.rewrite_from_the_first_of_two_reads(),
                                                (125, "theirstheirs"), (0, "oldtheirs"))
        self.assertIn(outcome, [refused, as_on_a_local_disk])
        self.assertEqual(outcome, refused)

    def update_beside_a_holder(self, lock: str, old: str, then: str) -> tuple[int, str]:
        """A workstation takes the lock after the task, and still has it when the task's command ends."""
        shell(f"rm -rf ./*; {old}", self.a)
        script = f"mkdir {lock}; t=$(cat list || true); printf $t+ > list; rmdir {lock}"
        task = self.start_task(script, "list")
        text = shell(f"mkdir {lock}; cat list || true; touch go", self.a)
        with contextlib.suppress(subprocess.TimeoutExpired):
            task.wait(2)
        shell(f"{then}; rmdir {lock}", self.a, text)
        return task.wait(), (self.b / "list").read_text()

    def test_an_output_waits_for_the_locks_next_holder(self) -> None:
        for old, text in ((MISSING, ""), (EMPTY, ""), ("printf old > list", "old")):
            self.assertEqual(self.update_beside_a_holder("lock", old, "printf $1- > list"), (125, text + "-"))
            self.assertEqual(self.update_beside_a_holder("lock", old, ":"), (0, text + "+"))
            shell("mkdir lock", self.a)

    def test_a_kill_ends_that_wait(self) -> None:
        (self.a / "list").write_text("old")
        task = self.start_task("mkdir lock; sed -i s/old/new/ list; rmdir lock", "list")
        job = self.cluster.json("jobs", "--unfinished")["jobs"][0]["id"]
        shell("mkdir lock; cat list; touch go", self.a)
        with self.assertRaises(subprocess.TimeoutExpired):
            task.wait(2)
        # Left alone, it would fail only after 30 s.
        self.cluster.run("kill", job, "--timeout", "20s")
        self.assertEqual(task.wait(), -signal.SIGKILL)
        self.assertEqual((self.b / "list").read_text(), "old")

    def test_and_the_wait_for_an_flock(self) -> None:
        (self.a / "list").write_text("old")
        task = self.start_task("flock lk sed -i s/old/new/ list", "list")
        job = self.cluster.json("jobs", "--unfinished")["jobs"][0]["id"]
        with open(self.a / "lk") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            shell("cat list; touch go", self.a)
            with self.assertRaises(subprocess.TimeoutExpired):
                task.wait(2)
            self.cluster.run("kill", job, "--timeout", "20s")
            self.assertEqual(task.wait(), -signal.SIGKILL)
        self.assertEqual((self.b / "list").read_text(), "old")

    def test_it_keeps_no_other_lock_while_it_waits(self) -> None:
        for inner in ("flock lk sh -c '%s'", "until mkdir a.lock; do sleep 0.01; done; %s; rmdir a.lock"):
            shell("rm -f go; printf old > list", self.a)
            edit = inner % "sed -i s/old/new/ list"
            task = self.start_task(f"mkdir b.lock; {edit}; rmdir b.lock", "list")
            shell("mkdir b.lock; cat list; touch go", self.a)
            with self.assertRaises(subprocess.TimeoutExpired):
                task.wait(2)
            shell(f"{inner % ':'}; rmdir b.lock", self.a)
            self.assertEqual((task.wait(), (self.b / "list").read_text()), (0, "new"), inner)

    def test_so_it_does_whatever_that_lock_is_called(self) -> None:
        found = self.update_beside_a_holder("busy", "printf old > list", "printf $1- > list")
        self.assertEqual(found, (125, "old-"))

    def test_a_task_does_not_wait_for_a_lock_that_it_has_itself_or_that_has_no_folder(self) -> None:
        for last in ("mkdir d/lock", "touch d/lock", "rmdir d", "mkdir d/lock; rmdir d/lock"):
            for made in ("mkdir d", ":"):
                shell(f"rm -rf ./*; printf old > list; {made}", self.a)
                script = f"mkdir -p d; mkdir d/lock; sed -i s/old/new/ list; rmdir d/lock; {last}"
                self.job(script, "--output=list")
                self.assertEqual((self.b / "list").read_text(), "new")

    def test_tasks_and_a_workstation_that_take_turns_lose_no_update(self) -> None:
        for take, release in (("mkdir lock", "rmdir lock"), ("(set -C; : > lock)", "rm lock"),
                              ("ln -s me lock", "rm lock")):
            update = (f"until {take} 2> /dev/null; do sleep 0.01; done; "
                      f"text=$(cat list || true); echo $text $1 > list; {release}")
            shell("rm -f list", self.a)
            job = self.cluster.text("submit", "--cwd", self.name, "--frames=1-4", "--retries=100",
                                    "--output=list", "--", "sh", "-ec", update, "sh", "{frame}")
            for number in range(5, 25):
                shell(update, self.a, str(number))
            self.cluster.run("wait", job)
            self.assertCountEqual(map(int, (self.b / "list").read_text().split()), range(1, 25), take)

    def test_a_log_can_be_read_and_added_to_beside_a_temporary_folder(self) -> None:
        update = "grep -q old list; printf + >> list"
        for script in (f"t=$(mktemp -d -p .); mkdir $t/sub; cp list $t/sub; {update}; rm -r $t",
                       f"t=$(mktemp -p .); {update}; rm $t",
                       python(f'import tempfile\nwith tempfile.TemporaryDirectory(dir="."): '
                              f'os.system("{update}")')):
            self.assertEqual(self.replace_after("printf old > list", script), (0, "theirs+"), script)
        for lock in ("tmp", "tmp.guard", "tmp.table.lock"):
            script = f"mkdir -m 700 {lock}; {update}; rmdir {lock}"
            self.assertEqual(self.replace_after("printf old > list", script, lock), (125, "theirs"), lock)

    def test_or_beside_any_other_scratch_folder(self) -> None:
        script = "mkdir work.$$; grep -q old list; printf + >> list; rmdir work.$$"
        self.assertEqual(self.replace_after("printf old > list", script), (0, "theirs+"))

    def test_or_if_the_task_examines_the_log_under_a_lock_of_its_own(self) -> None:
        script = "mkdir own.lock; exec 3>> list; stat list > /dev/null; printf + >&3; rmdir own.lock"
        self.assertEqual(self.replace_after(MISSING, script), (0, "theirs+"))

    def test_a_task_that_meets_no_other_succeeds(self) -> None:
        for old in (MISSING, EMPTY):
            shell(f"rm -f list; {old}", self.a)
            script = "mkdir lock; [ -s list ] || printf a > list; printf b >> list; rmdir lock"
            self.job(script, "--output=list")
            self.assertEqual((self.b / "list").read_text(), "ab")

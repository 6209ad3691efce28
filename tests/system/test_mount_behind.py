"""A job's changes are committed behind it, and nobody outside can tell."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import random_changes
from cluster import eventually
from dashboard import Dashboard
from mounts import MountTest, shell

PROGRAM = Path(random_changes.__file__)
WRITING_PROGRAM = PROGRAM.with_name("random_writes.py")

# A rename publishes a closed file, unless that has been a standard output.
AS_STANDARD_OUTPUT = "out = os.dup(1); os.dup2(file, 1); os.close(os.dup(file)); os.dup2(out, 1)"


def described(directory):
    with contextlib.chdir(directory):
        return random_changes.describe(".")


def name_file_of(process_name):
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if path.read_bytes() == f"{process_name}\n".encode():
                return path
    return None


class BehindTest(MountTest):
    shape = {"processors": 2, "workstations": 2}

    def start_job(self, script, *flags):
        job = self.cluster.start("run", "--cwd", self.name, *flags, "--", "bash", "-euc", script,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.addCleanup(job.communicate)
        self.addCleanup(job.terminate)
        return job

    def compare_with_a_local_disk(self, seed, program=PROGRAM, steps=1500):
        (self.a / f"{seed}/work").mkdir(parents=True)
        for each in (PROGRAM, WRITING_PROGRAM):
            shutil.copy(each, self.a)
        command = f"/usr/bin/python3 -B ../../{program.name} {seed} {steps}"
        printed = self.job(f"cd {seed}/work; {command}").stdout.decode()
        with tempfile.TemporaryDirectory() as local:
            expected = shell(f"/usr/bin/python3 -B {program} {seed} {steps}", Path(local))
            for line, expected_line in zip(printed.splitlines(), expected.splitlines(), strict=True):
                self.assertEqual(line, expected_line)
            self.assertEqual(described(self.b / f"{seed}/work"), described(local))

    def test_random_changes_give_what_a_local_disk_gives(self):
        for seed in range(4):
            with self.subTest(seed):
                self.compare_with_a_local_disk(seed)

    def test_so_do_random_writes_to_files_that_stay_open(self):
        for seed in range(2):
            with self.subTest(seed=seed):
                self.compare_with_a_local_disk(seed, WRITING_PROGRAM, 500)

    def test_they_do_while_another_machine_keeps_looking(self):
        done = threading.Event()

        def look():
            while not done.wait(0.4):
                subprocess.run(["find", self.b], capture_output=True)

        looker = threading.Thread(target=look)
        looker.start()
        self.addCleanup(looker.join)
        self.addCleanup(done.set)
        for seed in range(4, 6):
            with self.subTest(seed):
                self.compare_with_a_local_disk(seed)

    def test_a_tree_takes_a_few_commits_and_a_temporary_file_none(self):
        self.job("""mkdir t; cd t; /usr/bin/python3 -c 'if True:
            import os, pathlib
            for number in range(200):
                pathlib.Path("tmp").write_text("x")
                os.rename("tmp", str(number))
            os.mkdir("old"); pathlib.Path("old/f").touch(); os.utime("old", (5, 5))'""")
        # The names of one commit share a version.
        versions = [entry["version"] for entry in self.cluster.json("ls", f"{self.name}/t")]
        self.assertEqual(len(versions), 201)
        self.assertLess(len(set(versions)), 50)
        self.assertEqual((self.b / "t/old").stat().st_mtime, 5)

    def test_nothing_that_stat_shows_changes_with_the_commit(self):
        show = "find t -printf '%p %i %m %s %T@ %C@\\n' | sort"
        printed = self.job(f"""mkdir -p t/a/b; echo x > t/a/f; ln -s f t/a/l; mv t/a/b t/a/c; chmod 700 t/a
                               before=$({show}); sleep 3; [ "$before" = "$({show})" ]; echo "$before" """)
        self.assertEqual(printed.stdout.decode(), shell(show, self.b))

    def test_a_file_that_was_pending_when_its_directory_was_claimed_is_seen_at_its_new_version(self):
        (self.a / "f").touch()
        self.job("""/usr/bin/python3 -c 'if True:
            import os, time
            file = os.open("f", os.O_WRONLY | os.O_TRUNC)
            os.write(file, b"143 ")
            os.close(os.dup(file))
            for name in "abc":
                os.symlink("x", name)
            os.close(file)
            time.sleep(0.3)
            os.truncate("f", 2)'""")
        self.assertEqual((self.b / "f").read_text(), "14")

    def test_an_exclusive_create_succeeds_while_its_directory_is_being_given_back(self):
        done = threading.Event()

        def look():
            while not done.is_set():
                for name in sorted(os.listdir(self.b))[-2:]:
                    os.listdir(self.b / name)

        looker = threading.Thread(target=look)
        looker.start()
        self.addCleanup(looker.join)
        self.addCleanup(done.set)
        self.job("set -C; for i in $(seq 100 399); do mkdir $i; : > $i/f; done")
        self.assertEqual(shell("ls */f | wc -l", self.a), "300\n")

    def test_output_comes_after_the_changes_before_it(self):
        job = self.start_job("mkdir d; for i in $(seq 20); do echo $i > d/$i; done; echo made; sleep 100")
        self.assertEqual(job.stdout.readline(), b"made\n")
        self.cluster.run("fault", "kill", "p0", "p1")
        self.addCleanup(self.cluster.run, "node", "start", "p0", "p1")
        self.assertEqual(len(os.listdir(self.b / "d")), 20)

    def test_nothing_is_seen_of_what_follows_a_close_that_could_not_be_saved(self):
        # This keeps the job from claiming the directory, so that its close rests on a reservation.
        self.addCleanup(os.close, os.open(self.a / "open", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
        job = self.start_job("""exec /usr/bin/python3 -c 'if True:
            import os
            file = os.open("f", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            os.write(file, b"mine")
            os.write(1, b"opened\\n")
            os.read(0, 1)
            os.close(file)
            os.write(1, b"closed\\n")
            os.mkdir("done")'""", "--retries", "0")
        self.assertEqual(job.stdout.readline(), b"opened\n")
        # A file cannot take a directory's place.
        self.cluster.run("mkdir", f"{self.name}/theirs")
        self.cluster.run("mv", f"{self.name}/theirs", f"{self.name}/f")
        os.write(job.stdin.fileno(), b"\n")
        self.assertEqual(job.stdout.read(), b"")
        self.assertNotEqual(job.wait(), 0)
        self.assertRegex(job.stderr.read(), b'"f" could not be saved.* is not shown')
        self.assertEqual(os.listdir(self.b), ["f"])

    def check_that_the_last_close_is_not_overtaken(self, first_name):
        # A child holds the release back. It tells of its close by changing its name, which passes no barrier.
        mark = os.urandom(6).hex()
        job = self.start_job(f"""mkdir -p d; exec /usr/bin/python3 -c 'if True:
            import ctypes, functools, os, time
            file = os.open("{first_name}", os.O_WRONLY | os.O_CREAT)
            {AS_STANDARD_OUTPUT}
            os.write(file, b"who")
            if os.fork() == 0:
                set_name = functools.partial(ctypes.CDLL(None).prctl, 15)
                set_name(b"{mark}")
                os.read(0, 1)
                os.write(file, b"le")
                os.close(file)
                set_name(b"closed")
            else:
                os.close(file)
                os.rename("{first_name}", "d/f")
                os.write(1, b"closed\\n")
            time.sleep(100)'""")
        self.assertEqual(job.stdout.readline(), b"closed\n")
        name = eventually(lambda: name_file_of(mark))
        self.cluster.run("fault", "net", "--delay", "60ms")
        self.addCleanup(self.cluster.run, "fault", "net")
        self.assertEqual((self.b / "d/f").read_text(), "who")
        job.stdin.write(b"\n")
        job.stdin.flush()
        while name.read_text() != "closed\n":
            time.sleep(0.001)
        self.assertEqual((self.b / "d/f").read_text(), "whole")

    def test_a_close_is_not_overtaken_when_its_directory_is_recalled_before_the_release(self):
        self.check_that_the_last_close_is_not_overtaken("d/f")

    def test_a_close_is_not_overtaken_when_its_file_is_renamed_before_the_release(self):
        (self.a / "d").mkdir()
        self.check_that_the_last_close_is_not_overtaken("temporary")

    def test_jobs_that_release_files_in_each_others_directories_do_not_deadlock(self):
        script = """/usr/bin/python3 -c 'if True:
            import os
            def meet():
                os.write(1, b"\\n")
                os.read(0, 1)
            file = os.open("{own}/temporary", os.O_WRONLY | os.O_CREAT)
            {prepare}
            os.write(file, b"{own}")
            if os.fork() != 0:
                os.close(file)
                os.rename("{own}/temporary", "{other}/f")
                os.write(1, b"\\n")
                os._exit(os.wait()[1] != 0)
            os.read(0, 1)
            os.listdir("{own}")
            for name in "1234":
                os.symlink("x", "{own}/" + name)
            meet()
            os.close(file)
            os.symlink("x", "{own}/last")'"""
        jobs = []
        for name in "xy":
            (self.a / name).mkdir()
        for own, other in ("xy", "yx"):
            filled = script.format(own=own, other=other, prepare=AS_STANDARD_OUTPUT)
            jobs.append(self.start_job(filled, "--retries", "0"))
            self.assertEqual(jobs[-1].stdout.readline(), b"\n")
        self.cluster.run("fault", "net", "--delay", "20ms")
        self.addCleanup(self.cluster.run, "fault", "net")
        for answer in (b"\n", b""):
            for job in jobs:
                os.write(job.stdin.fileno(), b"\n")
            self.assertEqual([job.stdout.readline() for job in jobs], [answer, answer])
        self.assertEqual([job.wait() for job in jobs], [0, 0])
        self.assertEqual(shell("cat x/f y/f", self.b), "yx")

    def test_a_reservation_outlives_the_claim_that_it_was_made_under(self):
        self.start_job("mkdir d; set -C; exec 3> d/lock; : > ready; sleep 100")
        eventually((self.b / "ready").exists)
        with self.assertRaises(FileExistsError):
            os.open(self.b / "d/lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)

    def test_a_run_of_exclusive_creates_needs_few_calls_yet_excludes_others(self):
        web = Dashboard(self.cluster)
        self.addCleanup(web.close)

        def changes():
            return sum(count for name, count in web.metrics().items() if "directory_changes_total" in name)

        def create(name):
            os.close(os.open(self.b / "d" / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL))

        before = eventually(changes)
        job = self.start_job("""mkdir d; set -C; for i in $(seq 300); do : > d/$i; done
            exec 3> d/held; exec 4> d/dropped; rm d/dropped; mkdir d/own
            for taken in 15 held; do if : > d/$taken; then exit; fi; done; echo made; sleep 100""")
        self.assertEqual(job.stdout.readline(), b"made\n")
        self.assertLess(eventually(lambda: changes() - before), 100)
        self.assertRaises(FileExistsError, create, "15")
        self.assertRaises(FileExistsError, create, "held")
        create("dropped")
        self.assertRaises(FileExistsError, (self.b / "d/held").mkdir)

    def test_a_log_is_saved_by_any_close_and_not_again_for_each_child(self):
        web = Dashboard(self.cluster)
        self.addCleanup(web.close)

        def changes():
            return sum(count for name, count in web.metrics().items() if "directory_changes_total" in name)

        lines = "".join(f"{number}\n" for number in range(200))
        before = eventually(changes)
        with open(self.a / "log", "a", buffering=1) as log:
            for line in lines.splitlines(keepends=True):
                log.write(line)
            for _ in range(200):
                subprocess.run(["true"], check=True)
                self.assertEqual((self.b / "log").read_text(), lines)
            subprocess.run(["echo", "child"], stdout=log, check=True)
            self.assertEqual((self.b / "log").read_text(), lines + "child\n")
            writer = threading.Thread(target=log.write, args=["thread\n"])
            writer.start()
            writer.join()
            os.close(os.dup(log.fileno()))
            self.assertEqual((self.b / "log").read_text(), lines + "child\nthread\n")
        self.assertLess(eventually(lambda: changes() - before), 100)

    def test_a_log_that_is_closed_while_its_periodic_save_waits_is_saved_once(self):
        self.cluster.run("fault", "net", "--delay", "30ms", "--jitter", "60ms")
        self.addCleanup(self.cluster.run, "fault", "net")
        self.job("""mkdir d; exec /usr/bin/python3 -c 'if True:
            import os, time
            for number in range(40):
                with open(f"d/{number}.log", "a", buffering=1) as log:
                    log.write("line\\n")
                    os.symlink("x", f"d/{number}")
                    time.sleep(0.05)
                os.write(1, b".")'""", "--retries", "0")
        self.cluster.run("fault", "net")
        self.assertEqual(shell("cat d/*.log", self.b), "line\n" * 40)

    def test_of_jobs_that_each_make_a_name_and_look_for_the_others_one_sees_it(self):
        script = """mkdir {frame}; : > {frame}.ready; until [ -e 1.ready ] && [ -e 2.ready ]; do :; done
            for i in $(seq 30); do mkdir {frame}/$i; [ -e $((3 - {frame}))/$i ] || echo missed $i; done"""
        printed = self.job(script, "--frames", "1-2").stdout.decode().splitlines()
        missed = [line.split()[-1] for line in printed if "missed" in line]
        self.assertEqual(len(missed), len(set(missed)))

    def freeze_a_busy_job(self, folder):
        """Says whether the job had made a change that the servers lacked."""
        # The job counts its files in its process's name, which passes no barrier.
        mark = os.urandom(6).hex()
        job = self.start_job(f"""exec /usr/bin/python3 -c 'if True:
            import ctypes, functools, itertools, os, subprocess
            set_name = functools.partial(ctypes.CDLL(None).prctl, 15)
            set_name(b"{mark}")
            os.read(0, 1)
            set_name(b"0")
            os.mkdir("{folder}")
            os.write(1, b"busy\\n")
            for i in itertools.count(1):
                os.close(os.open("{folder}/%d" % i, os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
                set_name(b"%d" % i)
                subprocess.run(["rm", "-f", "{folder}/%d" % (i - 1)], check=True)'""", "--retries", "0")
        count = eventually(lambda: name_file_of(mark))
        job.stdin.write(b"\n")
        job.stdin.flush()
        self.assertEqual(job.stdout.readline(), b"busy\n")
        self.cluster.run("fault", "pause", "p0", "p1")
        try:
            seen = os.listdir(self.b / folder)
            made = int(count.read_text())
        finally:
            self.cluster.run("fault", "resume", "p0", "p1")
        self.assertLessEqual(len(seen), 2)
        if made <= max(map(int, seen), default=0):
            job.terminate()
            job.wait(60)
            return False
        self.assertNotEqual(job.wait(60), 0)
        self.assertEqual(os.listdir(self.b / folder), seen)
        return True

    def test_a_frozen_job_loses_its_directory_and_its_late_changes_are_refused(self):
        # A job that is frozen while it waits for its only batch has no late change, and may go on.
        self.assertTrue(any(self.freeze_a_busy_job(f"d{number}") for number in range(20)))

    def test_a_link_shows_its_count_whether_or_not_its_first_name_is_removed(self):
        printed = self.job("""mkdir d; cd d; echo a > t; ln t a; stat -c %h t a; rm t; stat -c %h a
                              echo b > b; ln b c; echo more >> a; sync b; rm b; stat -c %h c
                              echo e > e; ln e f""").stdout
        self.assertEqual(printed.split(), [b"2", b"2", b"1", b"1"])
        self.assertEqual(shell("stat -c '%n %h' *; cat *; [ e -ef f ]", self.b / "d"),
                         "a 1\nc 1\ne 2\nf 2\na\nmore\nb\ne\ne\n")

    def test_a_log_that_was_reopened_behind_the_job_keeps_another_machines_lines(self):
        job = self.start_job("""mkdir d; for i in 1 2 3; do echo $i >> d/log; done; exec 3>> d/log
                                echo ready; read; echo 5 >&3""")
        self.assertEqual(job.stdout.readline(), b"ready\n")
        shell("echo 4 >> d/log", self.b)
        job.communicate(b"\n")
        self.assertEqual((self.a / "d/log").read_text().split(), list("12345"))

    def test_removing_a_tree_takes_a_few_commits(self):
        web = Dashboard(self.cluster)
        self.addCleanup(web.close)

        def changes():
            return sum(count for name, count in web.metrics().items() if "directory_changes_total" in name)

        self.job("mkdir -p t/{1..30}/sub; touch t/{1..30}/{a,b,sub/c,sub/d}")
        before = eventually(changes)
        self.job("rm -r t")
        self.assertEqual(os.listdir(self.b), [])
        self.assertLess(eventually(lambda: changes() - before), 90)

    def test_a_tree_that_is_removed_as_soon_as_it_is_made_can_be_restored(self):
        shell("mkdir -p source/{sub,empty}; echo a > source/a; seq 50000 > source/sub/b; : > source/c;"
              "ln -s a source/link", self.a)
        self.job("for i in 1 2 3; do cp -r source $i; rm -r $i; done; mkdir -p d/e; ln -s x d/l; rm -r d")
        for name in "123d":
            self.cluster.run("restore", "-r", f"{self.name}/{name}")
        shell("for i in 1 2 3; do diff -r --no-dereference source $i; done", self.b)
        self.assertEqual(sorted(os.listdir(self.b / "d")), ["e", "l"])

    def test_a_file_that_is_replaced_as_soon_as_it_is_made_can_be_restored(self):
        self.job("""mkdir d; cd d; echo good > rewritten; echo bad > rewritten
                    echo good > renamed; echo bad > new; mv new renamed
                    echo old > removed; sync removed; echo good > removed; rm removed""")
        for name in ("rewritten", "renamed", "removed"):
            self.cluster.run("restore", f"{self.name}/d/{name}")
            self.assertEqual((self.b / "d" / name).read_text(), "good\n", name)

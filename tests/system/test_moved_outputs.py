"""Declared outputs whose paths the job itself changes."""

import os
import signal
import time
import unittest

from cluster import SANITIZED, eventually, known_bug, pids_of
from mounts import MountTest, shell

MANY_LINKS = "mkdir many; seq 66000 | xargs ln -s -t many"


class MovedOutputs(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_an_output_is_held_behind_symlinks_that_its_job_changes(self):
        shell("mkdir v1 v2; echo good | tee v1/f > v2/f", self.a)
        for before in (":", "ln -s v1 latest"):
            for change in ("ln -sfn v2 latest", "ln -sfn $PWD/v2 latest", "ln -sfn /wick/$TOP/v2 latest",
                           "rm -f latest; mkdir latest"):
                for status, text in ((1, "good\n"), (0, "new\n")):
                    shell(f"rm -rf latest; echo good > v2/f; {before}", self.a)
                    self.job(f"{change}; echo new > latest/f; exit {status}", "--output=latest/f",
                             f"--env=TOP={self.name}", status=status)
                    if "mkdir" in change:
                        self.assertEqual(os.listdir(self.b / "latest"), [] if status else ["f"])
                    else:
                        self.assertEqual((self.b / "v2/f").read_text(), text, (before, change))
        self.assertEqual((self.b / "v1/f").read_text(), "good\n")

    def test_a_file_may_take_the_name_of_a_removed_output_whose_folder_has_moved(self):
        shell("mkdir out; echo old > out/f", self.a)
        self.job("rm out/f; mv out draft; echo keep > draft/f; mkdir out; echo new > out/f", "--output=out/f")
        self.assertEqual(shell("cat draft/f out/f", self.b), "keep\nnew\n")
        self.job("rm out/f; mv out work; echo newer > work/f; cat work/f; mv work out", "--output=out/f")
        self.assertEqual((self.b / "out/f").read_text(), "newer\n")

    def test_a_linked_output_that_a_failed_job_moved_aside_keeps_its_count(self):
        shell("echo one > o; ln o snapshot", self.a)
        self.job("mv o o.bak; echo half > o; exit 1", "--output=o", status=1)
        self.assertFalse(os.path.samefile(self.b / "o", self.b / "o.bak"))
        self.assertEqual(shell("stat -c %h o snapshot o.bak; cat o.bak", self.b), "2\n2\n1\none\n")

    def hold_output(self, script, meanwhile, *flags, seconds=30):
        """Runs a job that writes `out`, and does something on a workstation before it ends."""
        script += "; touch written; until [ -e go ]; do sleep .05; done; rm written go"
        job = self.cluster.text("submit", "--cwd", self.name, "--output=out", *flags, "--", "sh", "-ec",
                                script)
        eventually((self.b / "written").exists, seconds)
        shell(f"cp out built; {meanwhile}; touch go", self.b)
        self.cluster.run("wait", job)

    def test_an_output_stays_older_than_a_source_that_was_changed_in_any_way(self):
        for source, script, edit in (("in/f", "cat 0<> in/f > out", "echo 2 > in/f"),
                                     ("in/f", "chmod +x in/f; cat in/f > out", "echo 2 > in/f"),
                                     ("in/f", "ln in/f own; cat own > out", "rm in/f; echo 2 > in/f"),
                                     ("in/f", "cat in/f > out", "mv in old; mkdir in; echo 2 > in/f"),
                                     ("link", "cat link > out", "echo 2 > new; ln -sfn new link")):
            with self.subTest(script + edit):
                shell("rm -rf ./*; mkdir in; echo 0 > out; echo 1 > in/f; ln -s in/f link", self.a)
                self.hold_output(script, edit)
                self.assertLess((self.b / "out").stat().st_mtime_ns, (self.b / source).stat().st_mtime_ns)

    def test_an_output_that_is_moved_in_from_tmp_is_newer_than_what_was_built_meanwhile(self):
        shell("echo old > out", self.a)
        self.hold_output("echo new > /tmp/t; mv /tmp/t out", ":")
        self.assertGreater((self.b / "out").stat().st_mtime_ns, (self.b / "built").stat().st_mtime_ns)

    @known_bug("an output that is given an older file's time looks older than what was built meanwhile")
    def test_one_that_is_copied_with_its_time_keeps_that_and_misleads_no_build(self):
        shell("echo old > out; echo new > in; touch -d '2 hours ago' out; touch -d '1 hour ago' in", self.a)
        self.hold_output("cp -p in out", ":")
        self.assertEqual((self.b / "out").stat().st_mtime_ns, (self.b / "in").stat().st_mtime_ns)
        self.assertGreater((self.b / "out").stat().st_mtime_ns, (self.b / "built").stat().st_mtime_ns)

    def test_so_is_that_of_a_job_that_changes_very_many_names(self):
        shell("echo old > out", self.a)
        self.hold_output(f"{MANY_LINKS}; echo newer > out", ":", seconds=600)
        self.assertGreater((self.b / "out").stat().st_mtime_ns, (self.b / "built").stat().st_mtime_ns)

    @unittest.skipIf(SANITIZED, "it takes minutes")
    def test_so_is_that_of_a_job_that_reads_very_many(self):
        shell("echo old > out", self.a)
        self.job(MANY_LINKS)
        self.hold_output("find many -type l | xargs cat 2> /dev/null || echo new > out", ":", seconds=600)
        self.assertGreater((self.b / "out").stat().st_mtime_ns, (self.b / "built").stat().st_mtime_ns)

    def test_a_removed_output_whose_folder_has_moved_spares_anothers_later_save(self):
        for meanwhile, left in (("echo theirs > old/f", ["f"]), ("touch old/f", [])):
            shell("rm -rf ./*; mkdir d; echo old | tee out > d/f", self.a)
            self.hold_output("[ -e out ]; rm d/f; mv d old; mkdir d; echo new > d/f", meanwhile,
                             "--output=d/f")
            self.assertEqual(os.listdir(self.b / "old"), left)

    def test_a_file_that_a_failed_job_moved_onto_its_output_comes_back(self):
        describe = "stat -c '%a %y %i %h' in; cat in"
        for before in (":", "echo old > out", "ln in twin"):
            for script in ("mv in out", "mv in out; echo more >> out", "mv in out; rm out"):
                with self.subTest(before=before, script=script):
                    shell(f"rm -f ./*; echo only > in; chmod 640 in; {before}", self.a)
                    names, described = sorted(os.listdir(self.b)), shell(describe, self.b)
                    self.job(f"{script}; exit 1", "--output=out", status=1)
                    self.assertEqual(sorted(os.listdir(self.b)), names)
                    self.assertEqual(shell(describe, self.b), described)
        self.job("[ -e in ]; mv in out; [ $WICK_ATTEMPT != 1 ]", "--output=out", "--retries=1")
        self.assertEqual(shell("ls; cat out", self.b), "out\ntwin\nonly\n")

    def test_so_it_does_if_the_job_is_killed(self):
        for verb, *rest in (("kill",), ("signal", "KILL")):
            shell("rm -f ./*; echo only > in", self.a)
            job = self.cluster.text("submit", "--cwd", self.name, "--output=out", "--", "sh", "-ec",
                                    "mv in out; touch moved; exec sleep 600")
            eventually((self.b / "moved").exists)
            self.cluster.run(verb, job, *rest)
            self.cluster.run("wait", job, status=None)
            eventually((self.b / "in").exists)
            self.assertEqual(shell("ls; cat in", self.b), "in\nmoved\nonly\n")

    def test_so_it_does_if_its_folders_have_been_removed(self):
        describe = "stat -c '%n %a' top top/in top/in/*; cat top/in/*"
        for removal in ("rmdir top/in", "rm -r top", "rm -r top; mkdir -m 700 top"):
            with self.subTest(removal):
                shell("rm -rf ./*; mkdir -m 700 top; mkdir -m 750 top/in; seq 2 | split -l1 - top/in/",
                      self.a)
                described = shell(describe, self.b)
                self.job(f"mv top/in/aa one; mv top/in/ab two; {removal}; exit 1", "--output=one",
                         "--output=two", status=1)
                self.assertEqual(shell(describe, self.b), described)

    def test_a_name_that_held_only_the_jobs_own_work_or_its_output_stays_away(self):
        for before, script in ((":", "mv out bak; mv bak out"),
                               ("echo stale > t", "echo half > t; mv t out"),
                               ("echo stale > t", "echo half > t; sync t; mv t out"),
                               (":", "rm out; echo half > out; mv out t; mv t out")):
            with self.subTest(script):
                shell(f"rm -f ./*; echo old > out; {before}", self.a)
                self.job(f"{script}; exit 1", "--output=out", status=1)
                self.assertEqual(shell("grep -H . *", self.b), "out:old\n")

    def test_it_does_not_if_the_job_made_it_or_moved_it_on_or_used_its_name(self):
        for script, left in (("echo own > t; sync t; mv t out", "in:only\n"),
                             ("mv in out; mv out other", "other:only\n"),
                             ("mv in out; mv out other; mv other out", "other:only\n"),
                             ("mv in out; echo next > in", "in:next\n")):
            shell("rm -f ./*; echo only > in", self.a)
            self.job(f"{script}; exit 1", "--output=out", status=1)
            self.assertEqual(shell("grep -H . *", self.b), left)

    def test_a_symlink_may_take_the_place_of_a_removed_folder_of_outputs(self):
        for script in ("echo new > v2/f; rm -rf out; ln -s v2 out",
                       "rm -rf out; ln -s v2 out; echo new > out/f",
                       "echo new > v2/f; ln -s v2 t; rm -rf out; mv t out",
                       "rm -rf out; ln -s v2 out; rm out; mkdir out; echo new > out/f"):
            for status, text in ((1, "old\n"), (0, "new\n")):
                with self.subTest(script, status=status):
                    shell("rm -rf ./*; mkdir out; echo old > out/f", self.a)
                    self.job(f"mkdir v2; {script}; exit {status}", "--output=out/f", status=status)
                    self.assertEqual((self.b / "out/f").read_text(), text)


class OutageAtTheEnd(MountTest):
    shape = {"processors": 2, "workstations": 2}

    def test_it_costs_neither_an_output_nor_a_moved_input(self):
        shell("echo old > list; echo only > in", self.a)
        sleep = f"sleep 600.{os.getpid()}"
        jobs = []
        for output, script, status in (("new", "echo frame > new", 0),
                                       ("list", "text=$(cat list); echo $text+ > list", 0),
                                       ("out", "mv in out", 1)):
            # A line on standard error would wait for the servers, and so hold the end back.
            script += f"; exec 2> /dev/null; {sleep} || exit {status}"
            jobs.append(self.cluster.text("submit", "--cwd", self.name, "--output", output, "--", "sh", "-c",
                                          script))
        eventually(lambda: len(pids_of(sleep)) == len(jobs))
        time.sleep(3)  # A task does not end until a server has been heard from since its last read.
        self.cluster.run("fault", "pause", "s0", "s1", "s2")
        try:
            time.sleep(5)  # The leases end, so nothing is answered from a cache or sent ahead.
            for pid in pids_of(sleep):
                os.kill(pid, signal.SIGTERM)
            time.sleep(45)  # An ordinary call gives up after 30 s.
        finally:
            self.cluster.run("fault", "resume", "s0", "s1", "s2")
        statuses = [self.cluster.run("wait", job, status=None).returncode for job in jobs]
        self.assertEqual(shell("grep -H . *", self.b), "in:only\nlist:old+\nnew:frame\n")
        self.assertEqual(statuses, [0, 0, 1])

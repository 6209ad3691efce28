"""A command's leftover is waited for if it reads a pipe or writes a file, and is named if it is killed."""

import re
import subprocess
import unittest

from cluster import known_bug
from mounts import MountTest

LATE = "read line; sleep 1; echo $line"
OUTLIVE = "while kill -0 $$ 2> /dev/null; do sleep .01; done"
HELPER = 'import subprocess; subprocess.Popen(["tail", "-f", "/dev/null"])'
MONITOR = "while :; do cat /proc/loadavg > /dev/null; sleep 1; done"
SLEEPY = "{ echo half; sleep 1000; echo rest; }"
KILLED = rb"wick: it exited with status 0\. killed what the command left behind: (.*)\n"

# With arguments it gives them a pipe. Without, it reads one, and waits for a child.
STATIC = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  char line[99];
  int ends[2];
  if (count == 1) return !fgets(line, sizeof line, stdin) || system("sleep 1") || fputs(line, stdout) < 0;
  if (pipe(ends) == 0 && fork() == 0) dup2(ends[0], 0), close(ends[1]), execvp(words[1], words + 1);
  return write(ends[1], "whole\n", 6) != 6;
}
"""

# It reads through stdio. The letters of its argument make it first leave the rest to a child, and open its
# input by name.
STDIO = r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char** words) {
  char line[99];
  if (strchr(words[1], 'f') && fork() != 0) return 0;
  if (!fgets(line, sizeof line, strchr(words[1], 'n') ? fopen("/dev/stdin", "r") : stdin)) return 1;
  usleep(500000);
  return fputs(line, stdout) < 0;
}
"""


class LeftoversTest(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def expect(self, output, *scripts):
        """Each prints that, and nothing is killed."""
        for script in scripts:
            with self.subTest(script):
                done = self.job(script)
                self.assertEqual((done.stdout, done.stderr), (output, b""))

    def killed_by(self, script, *flags, output=b""):
        """The list in the report of a job that succeeds."""
        done = self.job(script, *flags)
        self.assertEqual(done.stdout, output)
        report = re.fullmatch(KILLED, done.stderr)
        self.assertTrue(report, done.stderr)
        return report[1].decode()


class Awaited(LeftoversTest):
    def test_a_filter_finishes_what_the_command_wrote_to_it(self):
        # Sorting can start only once the command has exited.
        done = self.job("exec > >(sort -n | tee log); seq 300000 -1 1", "--output", "log")
        expected = b"".join(b"%d\n" % number for number in range(1, 300001))
        self.assertTrue(done.stdout == expected)
        self.assertTrue((self.b / "log").read_bytes() == expected)

    def test_signals_sessions_and_names_do_not_matter(self):
        self.expect(b"whole\n", f"trap '' INT QUIT; exec > >({LATE}); echo whole",
                    f"exec > >(exec setsid sh -c '{LATE}'); echo whole",
                    f"cp /bin/sh /dev/shm/sleep; exec > >(exec /dev/shm/sleep -c '{LATE}'); echo whole",
                    f"echo whole | ({LATE}) & :",
                    "setsid -w bash -c 'exec > >(read line; sleep 5; echo $line); echo whole' & wait")

    def test_nor_does_the_kind_of_filter(self):
        undumpable = ("python3 -c 'import ctypes, sys, time; ctypes.CDLL(None).prctl(4, 0); "
                      "text = sys.stdin.read(); time.sleep(1); print(text, end=\"\")'")
        starts = ("exec > >(sleep 5; cat)", "exec > >(cat | (sleep 1; cat))", f"exec > >(exec {undumpable})",
                  "mkfifo /tmp/f; (sleep 1; cat) < /tmp/f & exec > /tmp/f",
                  "exec > >(all=$(cat); while read x; do sleep 1; echo $x; done <<< $all)",
                  "exec > >(xargs sh -c 'sleep 1; echo $0')")
        self.expect(b"whole\n", *(f"{start}; echo whole" for start in starts))

    def test_nor_does_the_way_in_which_it_got_the_pipe(self):
        subprocess.run(["gcc", "-static", "-o", self.a / "static", "-xc", "-"], input=STATIC.encode(),
                       check=True)
        (self.a / "spawn.py").write_text(f"""if True:
            import os, socket, sys
            ends = os.pipe() if sys.argv[1] == "pipe" else [each.detach() for each in socket.socketpair()]
            os.posix_spawnp("sh", ["sh", "-c", "{LATE}"], os.environ, setsid=True,
                            file_actions=[(os.POSIX_SPAWN_DUP2, ends[0], 0)])
            os.write(ends[1], b"whole\\n")""")
        self.expect(b"whole\n", "python3 spawn.py pipe", "python3 spawn.py socket",
                    f"./static sh -c '{LATE}' & wait", "./static ./static & wait")

    def test_a_launcher_may_leave_its_pipe_to_a_child(self):
        launcher = "python3 -c 'import subprocess, sys; subprocess.Popen(sys.argv[1:])'"
        self.expect(b"whole\n", "echo whole | perl -e 'fork and exit; $line = <STDIN>; sleep 1; print $line'",
                    f"echo whole | {launcher} sh -c '{LATE}'", f"echo whole | setsid -f sh -c '{LATE}'",
                    f"echo whole | {launcher} sh -c 'all=$(cat); sleep 1; echo $all'")

    def test_however_that_child_reads(self):
        for name, options in (("stdio", []), ("unseen", ["-static"])):
            subprocess.run(["gcc", *options, "-o", self.a / name, "-xc", "-"], input=STDIO.encode(),
                           check=True)
        children = ("./stdio f", "./unseen f", "setsid -f ./stdio -", "setsid -f ./stdio n",
                    "setsid -f ./unseen -", "setsid -f sh -c './stdio -; :'",
                    "setsid -f sh -c 'all=$(sort); sleep .5; echo $all'",
                    """{ (sort > /dev/shm/all; exec sh -c 'sleep .5; cat /dev/shm/all') <&0 & }""")
        self.expect(b"whole\n", *(f"echo whole | {child}" for child in children))

    def test_one_that_has_no_file_open_yet_is_waited_for(self):
        self.job("exec > /dev/null 2>&1; seq 3 > >(while read x; do sleep .5; echo $x >> loop; done)")
        self.job("exec > /dev/null 2>&1; echo 1 > >(exec sh -c 'read x; sleep 2; echo $x >> program')")
        self.job("exec > >(exec &> /dev/null; sleep 1; cat > late); echo whole")
        self.assertEqual([(self.b / name).read_text() for name in ("loop", "program", "late")],
                         ["1\n2\n3\n", "1\n", "whole\n"])

    def test_so_is_one_that_is_writing_a_file(self):
        self.expect(b"", "exec 3> out; { echo half; sleep 1; echo rest; } >&3 &")
        self.assertEqual((self.b / "out").read_text(), "half\nrest\n")

    def test_one_that_works_may_outlast_the_grace_period(self):
        spin = "end=$((${EPOCHREALTIME/./} + 300000)); while ((${EPOCHREALTIME/./} < end)); do :; done"
        work = "while ((SECONDS < 6)); do :; done"
        for steps in f"{work}; cat", f"{work}; cat; exec <&- >&- 2>&-; {spin}", \
                "for n in {1..20}; do sleep .25; done; cat":
            done = self.job(f"exec > >({steps}); echo whole", "--grace=2s")
            self.assertEqual((done.stdout, done.stderr), (b"whole\n", b""))

    def test_but_not_the_time_limit_too(self):
        (self.a / "out").write_text("old")
        done = self.job("exec > >(while :; do :; done); echo new > out", "--output=out", "--grace=1s",
                        "--time-limit=3s", status=137)
        self.assertIn(b"time limit", done.stderr)
        self.assertEqual((self.b / "out").read_text(), "old")

    def test_a_monitor_that_keeps_its_input_open_is_killed_first(self):
        for monitor in f"({MONITOR}) &", "(sleep 600; :) & trap \"kill $!\" EXIT; sleep .5;":
            script = f"exec > >(sort | tee log) 2> >(sort >&2); {monitor} echo whole"
            self.assertIn('"sleep"', self.killed_by(script, "--grace=10m", output=b"whole\n"))
            self.assertEqual((self.b / "log").read_text(), "whole\n")

    def test_whatever_the_filter_writes_and_wherever_the_monitors_errors_go(self):
        for then, errors in ("", "2> /tmp/errors"), ("", "2>> errors"), ("; cp log copy", ""):
            with self.subTest(then + errors):
                script = f"exec > >(cat > log{then}) 2>&1; ({MONITOR}) {errors} & echo whole"
                self.killed_by(script, "--grace=10m")
                self.assertEqual((self.b / "log").read_text(), "whole\n")

    def test_a_monitor_that_has_inherited_a_declared_log_fails_no_task(self):
        for number, way in enumerate((">> log 2>&1", "> log 2>&1", "> >(cat > log)", "> >(sort -o log)")):
            with self.subTest(way):
                (self.a / "log").write_text("")
                self.killed_by(f"exec {way}; ({MONITOR}) & echo {number}", "--output=log", "--grace=1s")
                self.assertEqual((self.b / "log").read_text(), f"{number}\n")

    def test_nor_if_a_launcher_has_opened_that_for_its_script(self):
        (self.a / "start.py").write_text(f"""if True:
            import subprocess
            subprocess.run(["bash", "-c", "({MONITOR}) & echo whole"], stdout=open("log", "a"))""")
        for script in "python3 start.py", f"exec 3>> log; exec >&3; ({MONITOR}) & echo whole":
            with self.subTest(script):
                (self.a / "log").write_text("")
                self.killed_by(script, "--output=log", "--grace=1s")
                self.assertEqual((self.b / "log").read_text(), "whole\n")

    def test_nor_if_its_parent_has_then_made_another_output(self):
        for way in ">>", ">":
            with self.subTest(way):
                (self.a / "frame").write_text(way)
                script = f"exec {way} log 2>&1; echo start; ({MONITOR}) & exec cp frame out"
                self.killed_by(script, "--output=log", "--output=out", "--grace=1s")
                self.assertEqual((self.b / "out").read_text(), way)

    def test_nor_if_a_filter_gets_its_undeclared_log_in_another_way(self):
        for way in "mkfifo /tmp/f; cat < /tmp/f > log & exec 3> /tmp/f", "exec 3> >(cat > log)":
            with self.subTest(way):
                self.killed_by(f"{way}; ({MONITOR}) & echo whole >&3", "--grace=1s")
                self.assertEqual((self.b / "log").read_text(), "whole\n")

    def test_nor_does_one_with_a_log_or_a_pipeline_of_its_own(self):
        for number, way in enumerate((">> logs/out 2>&1", "| cut -c1 > figures")):
            with self.subTest(way):
                script = f"mkdir -p logs; ({MONITOR}) {way} & echo {number} > out"
                self.killed_by(script, "--output=out", "--grace=1s")
                self.assertEqual((self.b / "out").read_text(), f"{number}\n")

    def test_even_if_that_pipeline_never_wakes(self):
        for number, first in enumerate(("touch /tmp/log; tail -f /tmp/log", "sleep 1000")):
            with self.subTest(first):
                script = f"{first} | cat > figures & echo {number} > out"
                self.killed_by(script, "--output=out", "--grace=1s")
                self.assertEqual((self.b / "out").read_text(), f"{number}\n")

    def test_nor_does_the_wait_for_it_fail_the_time_limit(self):
        self.killed_by("exec > >(cat > log; sleep 1); sleep 600 & echo whole", "--output=log",
                       "--grace=8s", "--time-limit=5s")

    def test_a_step_that_has_inherited_a_declared_log_gets_the_grace_period(self):
        for way in "> log 2>&1", "> >(cat > log)":
            with self.subTest(way):
                self.job(f"exec {way}; {{ echo half; sleep 1; echo rest; }} &", "--output=log", "--grace=10m")
                self.assertEqual((self.b / "log").read_text(), "half\nrest\n")

    def test_a_first_stage_that_sleeps_is_waited_for_if_the_last_writes_a_file(self):
        self.job("{ echo half; sleep 1; echo rest; } | cat | sort > out &", "--grace=10m")
        self.assertEqual((self.b / "out").read_text(), "half\nrest\n")

    def test_beside_declared_outputs_it_may_sleep_through_the_grace_period(self):
        script = "{ echo half; sleep 5; echo rest; } | cat > list & echo whole > out"
        self.job(script, "--grace=2s", "--output=out")
        self.assertEqual((self.b / "list").read_text(), "half\nrest\n")

    def test_so_is_a_filter_that_has_closed_its_input_and_appends_to_an_output(self):
        (self.a / "filter.py").write_text("import time; lines = open(0).read()\n"
                                          "with open('log', 'a') as log: time.sleep(1); log.write(lines)")
        self.job("exec > >(exec python3 filter.py); echo whole", "--output=log", "--grace=10m")
        self.assertEqual((self.b / "log").read_text(), "whole\n")

    def test_so_it_is_while_the_filter_works(self):
        script = f"exec > >(while ((SECONDS < 6)); do :; done; cat); ({MONITOR}) & echo whole"
        self.assertIn('"bash"', self.killed_by(script, "--grace=1s", output=b"whole\n"))

    def test_one_that_is_told_to_end_fails_the_task(self):
        for manner in ":", "trap exit TERM":
            script = f"exec > >({manner}; {OUTLIVE}; echo part; while :; do sleep .1 || :; done)"
            with self.cluster.start("run", "--grace=1m", "--", "bash", "-c", script, stdin=subprocess.DEVNULL,
                                    stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as run:
                self.assertTrue(run.stdout.readline())
                run.terminate()
                self.assertNotEqual(run.wait(), 0)

    def test_so_does_one_that_crashes(self):
        for death in "SEGV", "KILL":
            done = self.job(f"exec > >({OUTLIVE}; sleep 3; kill -{death} $BASHPID)", status=125)
            self.assertIn(b'"bash" died of signal', done.stderr)

    def test_but_not_one_that_the_command_kills(self):
        for _ in range(10):
            self.expect(b"", "exec 3> >(exec sleep 600); kill -KILL $!")


class Killed(LeftoversTest):
    def test_a_step_that_was_not_waited_for_is_named(self):
        self.assertEqual(self.killed_by("(sleep 600; echo pixels > frame) & sleep 600 &"),
                         '"bash", "sleep" (2 times)')

    def test_every_one_is_named(self):
        script = "cd /dev/shm; for n in {1..100}; do ln -s /bin/sleep sleeper-$n; ./sleeper-$n 600 & done"
        self.assertEqual(sorted(self.killed_by(script).split(", ")),
                         sorted(f'"sleeper-{number}"' for number in range(1, 101)))

    def test_a_frame_that_succeeds_has_its_report_in_the_listing(self):
        job = self.cluster.text("submit", "--frames=1-2", "--", "sh", "-c", "test {frame} = 2 || sleep 600 &")
        self.cluster.run("wait", job)
        self.assertEqual(self.cluster.text("jobs", job).count('"sleep"'), 1)

    def test_idle_ones_do_not_keep_the_job_going(self):
        for other in ("sleep 1000", "sleep 1000 | cat", "while :; do sleep 1; done",
                      "mkfifo /tmp/f; cat /tmp/f", "x=$(sleep 1000)", "while :; do echo | sleep 1; done",
                      "exec sleep 1000 <&-", "exec sleep 1000 >> log", "exec sleep 1000 > log 2>&1",
                      "exec sleep 1000 > /dev/shm/scratch",
                      "exec perl -e 'select undef, undef, undef, .02 while 1'"):
            with self.subTest(other):
                self.killed_by(f"({other}) & echo done", "--grace=10m", output=b"done\n")

    def test_nor_does_the_jobs_own_input_count_as_a_pipe(self):
        self.assertEqual(self.killed_by("sleep 1000 <&0 &", "--grace=10m"), '"sleep"')
        self.killed_by("echo word | (read word; exec sleep 999 < /dev/null) & sleep 1", "--grace=10m")

    def test_one_that_only_holds_a_pipe_is_killed_after_the_grace_period(self):
        # Each has started, with input still to come, by the time that the loop reads on.
        loop = "seq 2 | while read n; do %s <&0 & until grep -qs %s /proc/$!/wchan; do sleep .02; done; done"
        for script in ("echo word | perl -e '<STDIN>; select undef, undef, undef, undef' &> /dev/null &",
                       ": | sleep 600 &> /dev/null &", loop % ("sleep 600", "sleep"),
                       loop % ("sh -c 'sleep 600; :'", "do_wait"),
                       "echo word | { sort > /dev/null; perl -e 'fork or sleep 600'; :; }",
                       f"python3 - <<EOF\n{HELPER}\nEOF", f"echo '{HELPER}' | python3; :",
                       ": | setsid -f tail -f /dev/null", "python3 - <<< 'import time; time.sleep(600)' & :",
                       "seq 2 | while read f; do (sleep 600; :) & sleep .5; kill $!; done",
                       "while read -u3 x; do tail -f /dev/null & break; done 3< <(seq 5)",
                       "exec > >(sleep 1000; cat); echo lost"):
            with self.subTest(script):
                self.killed_by(script, "--grace=1s")

    def test_that_wait_does_not_fail_the_time_limit(self):
        self.killed_by(": | setsid -f sleep 600", "--grace=8s", "--time-limit=5s")

    def test_one_that_has_closed_its_pipe_is_named(self):
        closes = "import os, sys, time; text = sys.stdin.read(); os.close(0); time.sleep(600); print(text)"
        for name, step in (("python3", f"exec python3 -c '{closes}'"),
                           ("sleep", "read line; exec <&-; sleep 600; echo $line")):
            self.assertIn(name, self.killed_by(f"exec > >({step}); echo lost", "--grace=10m"))

    def test_one_that_is_working_fails_the_task(self):
        (self.a / "out").write_text("old")
        for work in "while :; do :; done", "yes | (sleep 600; :)":
            done = self.job(f"{work} & echo new > out", "--grace=1s", "--output=out", status=125)
            self.assertRegex(done.stderr, rb'output may be missing.*"(bash|yes)" was still working; killed')
            self.assertEqual((self.b / "out").read_text(), "old")

    def test_the_stage_after_it_is_not_left_to_finish_half_a_file(self):
        (self.a / "out").write_text("old")
        script = "{ echo half; while :; do :; done; } | (exec cat > out) & until grep -q half out; do :; done"
        self.job(script, "--grace=1s", "--output=out", status=125)
        self.assertEqual((self.b / "out").read_text(), "old")

    def test_one_that_is_writing_a_file_fails_it_too(self):
        (self.a / "out").write_text("old")
        done = self.job("{ echo half; sleep 600; echo rest; } > out &", "--grace=1s", status=125)
        self.assertRegex(done.stderr, rb'"bash" was writing "[^"]*/out"')
        self.assertEqual((self.b / "out").read_text(), "old")

    def test_so_does_an_idle_stage_whose_pipe_leads_to_a_declared_output(self):
        (self.a / "pair.py").write_text("import os, socket, time; ends = socket.socketpair()\n"
                                        "if os.fork(): ends[0].close(); time.sleep(1000)\n"
                                        "os.dup2(ends[0].fileno(), 0); os.execlp('sh', 'sh', '-c', "
                                        "'exec cat > out')")
        (self.a / "aside.py").write_text("import os, socket, time; near, far = socket.socketpair()\n"
                                         "if os.fork(): far.close(); time.sleep(1000)\n"
                                         "near.close(); open('out', 'wb').write(far.recv(9))")
        for script in (f"{SLEEPY} | cat > out", f"{SLEEPY} | cat | tee out", f"cat <({SLEEPY}) > out",
                       f"mkfifo /tmp/f; cat /tmp/f > out & {SLEEPY} > /tmp/f", "python3 pair.py",
                       "python3 aside.py"):
            with self.subTest(script):
                done = self.job(f"{script} &", "--grace=1s", "--output=out", status=125)
                self.assertIn(b"output may be missing", done.stderr)

    def test_or_does_so_by_way_of_a_log(self):
        for script in (f"{SLEEPY} 2>&1 | cat > out", f"{SLEEPY} | cat >> out", f"{SLEEPY} > out 2>&1",
                       f"{SLEEPY} >> out", f"{{ {SLEEPY} 2>&1 | cat & }} > out 2>&1"):
            with self.subTest(script):
                done = self.job(f"{script} &", "--grace=1s", "--output=out", status=125)
                self.assertIn(b"output may be missing", done.stderr)

    def test_or_to_a_stage_that_opens_its_file_only_at_the_end(self):
        (self.a / "out").write_text("old")
        done = self.job(f"{SLEEPY} | (all=$(cat); echo $all > out) &", "--output=out", status=125)
        self.assertIn(b"after one of its stages had been killed", done.stderr)
        self.assertEqual((self.b / "out").read_text(), "old")

    def test_or_that_renames_its_file_into_place(self):
        (self.a / "out").write_text("old")
        for way in "2>&1 | (cat > part", "| (cat > part 2>&1", "| (cat >> part":
            with self.subTest(way):
                self.job(f"{SLEEPY} {way} && mv part out) &", "--grace=1s", "--output=out", status=125)
                self.assertEqual((self.b / "out").read_text(), "old")

    def test_so_does_a_step_whose_parent_opened_the_output_for_it(self):
        (self.a / "start.py").write_text(f"""if True:
            import os, subprocess, sys
            file = open("out", sys.argv[1])
            subprocess.Popen(["bash", "-c", "{SLEEPY}"], stdout=file, stderr=file)
            exec(sys.argv[2])""")
        for script in ("python3 start.py w 'file.close()'", "python3 start.py a pass",
                       "python3 start.py w 'os._exit(0)'", f"exec 3>> out; {SLEEPY} >&3 &"):
            with self.subTest(script):
                done = self.job(script, "--grace=1s", "--output=out", status=125)
                self.assertIn(b"output may be missing", done.stderr)

    def test_an_undeclared_file_is_not_saved_short_either(self):
        (self.a / "out").write_text("old")
        for last in "cat > out", "(all=$(cat); echo $all > other)":
            with self.subTest(last):
                done = self.job(f"{SLEEPY} | {last} &", "--grace=1s", status=125)
                self.assertIn(b"output may be missing", done.stderr)
        self.assertEqual((self.b / "out").read_text(), "old")

    @known_bug("beside declared outputs, a stage that keeps pausing leaves an undeclared file short")
    def test_nor_is_it_beside_declared_outputs(self):
        """Its first stage does just what a monitor with a pipeline of its own does."""
        self.job("for n in {1..1000}; do echo $n; sleep 1; done | cat > list & echo whole > out",
                 "--grace=1s", "--output=out", status=125)

    @known_bug("a step that has inherited the command's own output leaves it short, though that is declared")
    def test_nor_is_the_commands_own_output(self):
        self.job(f"exec > out 2>&1; echo first; {SLEEPY} &", "--grace=1s", "--output=out", status=125)

    def launch(self, code, *flags):
        """Expects a Python launcher to fail that starts `step` by that code."""
        (self.a / "start.py").write_text(f"import os; from subprocess import *; step = '{SLEEPY}'; {code}")
        self.job("python3 start.py", "--grace=1s", *flags, status=125)

    @known_bug("a step that a launcher's child has put in the background leaves its declared output short")
    def test_nor_is_one_that_a_launcher_has_handed_to_its_grandchild(self):
        self.launch("run(step + ' &', shell=True, stdout=open('out', 'w'), stderr=STDOUT)", "--output=out")

    @known_bug("a step leaves its file short if a launcher renames that to a declared output")
    def test_nor_one_that_it_has_handed_on_under_another_name(self):
        self.launch("Popen(step, shell=True, stdout=open('part', 'w'), stderr=STDOUT); "
                    "os.rename('part', 'out')", "--output=out")

    @known_bug("a step that was started after its pipe's reader leaves an undeclared file short")
    def test_nor_the_file_of_a_reader_that_it_has_started_first(self):
        self.launch("reader = Popen('cat', stdin=PIPE, stdout=open('list', 'w')); "
                    "Popen(step, shell=True, stdout=reader.stdin)")

    def test_the_commands_own_failure_keeps_its_status(self):
        done = self.job("while :; do :; done & exit 3", "--grace=0s", status=3)
        self.assertRegex(done.stderr, rb'status 3.*"bash" was still working')


if __name__ == "__main__":
    unittest.main()

"""A filter is the process that was given a pipe, whatever it is called and however it was started."""

import signal
import subprocess
import unittest

from cluster import known_bug
from mounts import MountTest

LATE = "read line; sleep 1; echo $line"
OUTLIVE = "while kill -0 $$ 2> /dev/null; do sleep .01; done"
HELPER = 'import subprocess; subprocess.Popen(["tail", "-f", "/dev/null"])'

# With arguments it gives them a pipe. Without, it is a filter whose child is the first to record that pipe.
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

# It reads through stdio. The letters of its argument make it first leave the rest to a child, open its input
# by name, and close it.
STDIO = r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char** words) {
  char line[99];
  if (strchr(words[1], 'f') && fork() != 0) return 0;
  if (!fgets(line, sizeof line, strchr(words[1], 'n') ? fopen("/dev/stdin", "r") : stdin)) return 1;
  if (strchr(words[1], 'c')) fclose(stdin);
  usleep(500000);
  return fputs(line, stdout) < 0;
}
"""


class Filters(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def expect(self, output, *scripts):
        for script in scripts:
            with self.subTest(script):
                done = self.job(script, "--time-limit=25s")
                self.assertEqual((done.stdout, done.stderr), (output, b""))

    def test_signals_sessions_and_names_do_not_matter(self):
        self.expect(b"whole\n", f"trap '' INT QUIT; exec > >({LATE}); echo whole",
                    f"exec > >(exec setsid sh -c '{LATE}'); echo whole",
                    f"cp /bin/sh /dev/shm/sleep; exec > >(exec /dev/shm/sleep -c '{LATE}'); echo whole",
                    f"echo whole | ({LATE}) & :")

    def test_nor_does_what_it_later_does_with_its_input(self):
        self.expect(b"whole\n",
                    "trap '' INT QUIT; exec > >(read line; exec <&-; sleep 1; echo $line); echo whole",
                    "exec > >(all=$(cat); while read x; do sleep 1; echo $x; done <<< $all); echo whole")

    def test_nor_which_file_gets_the_number_of_its_input(self):
        (self.a / "filter.py").write_text("import sys, time\nlines = open(0).read()\n"
                                          "with open(*sys.argv[1:]): time.sleep(1); print(lines, end='')")
        files = "log a", "filter.py r", "/etc/passwd r", "/dev/shm/scratch w+", "/dev/null r"
        self.expect(b"whole\n", *(f"exec > >(exec python3 filter.py {file}); echo whole" for file in files))

    def test_a_loop_that_opens_its_file_for_each_line_is_waited_for(self):
        self.job("exec > /dev/null 2>&1; seq 3 > >(while read x; do sleep .5; echo $x >> log; done)")
        self.assertEqual((self.a / "log").read_text(), "1\n2\n3\n")

    @known_bug("a program that has read all its input and has no file open cannot be told from a server")
    def test_so_is_a_program_that_does(self):
        self.job("exec > /dev/null 2>&1; echo 1 > >(exec sh -c 'read x; sleep 2; echo $x >> log')")
        self.assertTrue((self.a / "log").exists())

    def test_a_server_that_was_given_a_word_is_not_waited_for(self):
        self.expect(b"", "echo word | perl -e '<STDIN>; select undef, undef, undef, undef' &> /dev/null &")

    def test_nor_is_a_helper_that_has_never_read_its_pipe(self):
        self.expect(b"", ": | sleep 600 &> /dev/null &")

    def test_a_helper_that_turns_to_dev_null_is_not_waited_for(self):
        self.expect(b"", "echo word | (read word; exec sleep 99 < /dev/null) & sleep 1")

    def start(self, script):
        """Returns once the job has said a line."""
        run = self.enterContext(self.cluster.start("run", "--cwd", self.name, "--grace=1m", "--", "bash",
                                                   "-c", script, stdin=subprocess.DEVNULL,
                                                   stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.assertTrue(run.stdout.readline())
        return run

    def test_one_that_is_told_to_end_fails_the_task(self):
        for manner in ":", "trap exit TERM":
            run = self.start(f"exec > >({manner}; {OUTLIVE}; echo part; while :; do sleep .1 || :; done)")
            run.terminate()
            self.assertNotEqual(run.wait(), 0)

    def test_so_does_one_that_crashes(self):
        for death in "SEGV", "KILL":
            done = self.job(f"exec > >({OUTLIVE}; sleep 3; kill -{death} $BASHPID)", status=125)
            self.assertIn(b"did not finish", done.stderr)

    def test_a_shells_child_has_the_grace_period_after_run_is_told_to_end(self):
        child = 'trap "sleep 1; echo saved > checkpoint; exit" TERM; echo; while :; do sleep .1; done'
        run = self.start(f"bash -c '{child}'; :")
        run.terminate()
        run.wait()
        self.assertEqual((self.a / "checkpoint").read_text(), "saved\n")

    def test_a_stage_that_outlives_the_signal_publishes_no_half_file(self):
        (self.a / "out").write_text("old")
        run = self.start("(echo a; echo b; sleep 600) | "
                         "(trap '' TERM; { echo half >&3; read line; echo; cat; } 3> out)")
        run.terminate()
        self.assertNotEqual(run.wait(), 0)
        self.assertEqual((self.a / "out").read_text(), "old")
        self.assertIn("unfinished", self.cluster.text("history", f"{self.name}/out"))

    def test_one_that_catches_it_may_finish_its_file(self):
        run = self.start("(echo a; sleep 600) | "
                         "(trap : TERM; { echo a >&3; read line; echo; read line; echo b >&3; } 3> out)")
        run.terminate()
        run.wait()
        self.assertEqual((self.a / "out").read_text(), "a\nb\n")

    @known_bug("a file that a stage opens after the signal cannot be told from a checkpoint")
    def test_nor_if_it_opens_the_file_afterwards(self):
        run = self.start("(echo a; sleep 600) | (trap '' TERM; read a; echo; cat; echo $a > out)")
        run.terminate()
        run.wait()
        self.assertFalse((self.a / "out").exists())

    def test_a_copy_that_such_a_stage_is_making_is_kept(self):
        (self.a / "in").write_text("only")
        run = self.start("(echo; sleep 600) | (trap '' TERM; read; exec 3< in 4> out; echo; cat; "
                         "cat <&3 >&4; rm in)")
        run.terminate()
        run.wait()
        self.assertEqual((self.a / "out").read_text(), "only")

    def test_so_is_a_file_whose_source_it_goes_on_to_remove(self):
        for last, text in (("rm in", "only"), ("mv in used", "only"), ("rm lock", "old"),
                           ("echo $$ > pid; rm pid", "old")):
            for name, old in (("in", "only"), ("out", "old"), ("lock", "")):
                (self.a / name).write_text(old)
            run = self.start("(echo; sleep 600) | (trap '' TERM; read; text=$(cat in); "
                             f"{{ echo; cat; printf $text >&4; }} 4> out; {last})")
            run.terminate()
            run.wait()
            self.assertEqual((self.a / "out").read_text(), text, last)

    @known_bug("a source that the job has made cannot be told from its scratch file")
    def test_even_if_the_job_has_made_that_source(self):
        (self.a / "out").write_text("old")
        run = self.start("printf only > in; (echo; sleep 600) | (trap '' TERM; read; text=$(cat in); "
                         "{ echo; cat; printf $text >&4; } 4> out; rm in)")
        run.terminate()
        run.wait()
        self.assertEqual({each.name: each.read_text() for each in self.a.iterdir()}, {"out": "only"})

    def test_but_not_one_that_another_stage_clears_up_beside(self):
        for name in "out", "scratch":
            (self.a / name).write_text("old")
        run = self.start("(echo; sleep 600) | (trap '' TERM; cat; rm scratch) | "
                         "(trap '' TERM; { echo half >&3; read; echo; cat; } 3> out)")
        run.terminate()
        run.wait()
        self.assertEqual([each.read_text() for each in self.a.iterdir()], ["old"])

    def test_what_such_a_stage_syncs_or_commits_is_kept(self):
        (self.a / "stage.py").write_text("""if True:
            import os, signal, sqlite3, sys
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            db, out = sqlite3.connect("db", isolation_level=None), open("out", "wb", 0)
            db.executescript("pragma journal_mode=wal; create table t(x)")
            print(flush=True)
            sys.stdin.read()
            db.execute("insert into t values(7)")
            db.close()
            out.write(b"synced")
            os.fsync(out)""")
        run = self.start("sleep 600 | python3 stage.py")
        run.terminate()
        run.wait()
        self.assertEqual(self.job("sqlite3 db 'select x from t'; cat out").stdout, b"7\nsynced")

    def test_the_end_of_the_input_does_not_overtake_a_signal(self):
        for retries in (0, 1) * 8:
            (self.a / "out").write_text("old")
            with self.cluster.start("run", "--cwd", self.name, "--output=out", f"--retries={retries}", "--",
                                    "sh", "-c", "exec 3> out; echo half >&3; echo >&2; exec cat",
                                    stdin=subprocess.PIPE, stderr=subprocess.PIPE) as run:
                run.stderr.readline()
                run.send_signal(signal.SIGSTOP)
                run.terminate()
                run.stdin.close()
                run.send_signal(signal.SIGCONT)
                run.stderr.read()
            self.assertEqual((run.returncode, (self.b / "out").read_text()), (-signal.SIGTERM, "old"))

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
                    f"./static sh -c '{LATE}' & wait", "./static ./static & wait",
                    "./static sh -c 'read line; exec <&-; sleep 1; echo $line' & wait")

    def test_a_launcher_may_leave_its_pipe_to_a_child(self):
        launcher = "python3 -c 'import subprocess, sys; subprocess.Popen(sys.argv[1:])'"
        self.expect(b"whole\n", "echo whole | perl -e 'fork and exit; $line = <STDIN>; sleep 1; print $line'",
                    f"echo whole | {launcher} sh -c '{LATE}'", f"echo whole | setsid -f sh -c '{LATE}'",
                    f"echo whole | {launcher} sh -c 'all=$(cat); sleep 1; echo $all'")

    def test_however_that_child_reads(self):
        for name, options in (("stdio", []), ("unseen", ["-static"])):
            subprocess.run(["gcc", *options, "-o", self.a / name, "-xc", "-"], input=STDIO.encode(),
                           check=True)
        children = ("./stdio f", "./stdio fc", "./unseen f", "setsid -f ./stdio -", "setsid -f ./stdio n",
                    "setsid -f ./stdio c", "setsid -f ./unseen -", "setsid -f sh -c './stdio -; :'",
                    "setsid -f sh -c 'all=$(sort); sleep .5; echo $all'",
                    """{ (sort > /dev/shm/all; exec sh -c 'sleep .5; cat /dev/shm/all') <&0 & }""")
        self.expect(b"whole\n", *(f"echo whole | {child}" for child in children))

    def test_a_watchdog_that_has_read_nothing_is_not_waited_for(self):
        # Each has started, with input still to come, by the time that the loop reads on.
        loop = "seq 2 | while read n; do %s <&0 & until grep -qs %s /proc/$!/wchan; do sleep .02; done; done"
        self.expect(b"", "export LC_ALL=C.UTF-8; " + loop % ("sleep 600", "sleep"),
                    loop % ("sh -c 'sleep 600; :'", "do_wait"))

    def test_nor_is_a_daemon_whose_parent_started_with_a_spent_pipe(self):
        self.expect(b"", "echo word | { sort > /dev/null; perl -e 'fork or sleep 600'; :; }")

    def test_a_helper_that_has_inherited_a_spent_pipe_is_not_waited_for(self):
        self.expect(b"", f"python3 - <<EOF\n{HELPER}\nEOF", f"echo '{HELPER}' | python3; :",
                    f"sh -c 'python3 -; :' <<< '{HELPER}'",
                    "cp /bin/sleep /dev/shm/nap; : | { /dev/shm/nap 600 <&0 & }", "sleep 600 <&- & :")

    def test_a_filter_is_waited_for_when_there_is_no_room_to_record_it(self):
        fill = "(cd /etc/wick-inputs; seq 40000 | xargs touch 2> /dev/null || :)"
        self.expect(b"whole\n", f"{fill}; exec > >({LATE}); echo whole",
                    f"{fill}; exec > >(read line; exec <&-; sleep 1; echo $line); echo whole")


if __name__ == "__main__":
    unittest.main()

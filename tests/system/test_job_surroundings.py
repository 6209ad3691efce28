"""A job has its submitter's paths, environment and umask, from the command and from Python alike."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from cluster import WICK, ClusterTest, eventually

import wick

FROM_PYTHON = """import json, sys, wick
result = wick.connect().submit(["sh", "-ec", sys.argv[1]], **json.loads(sys.argv[2])).wait()
sys.stdout.buffer.write(result.stdout)
sys.exit(result.status and (result.stderr.decode() + result.reason))"""


class Surroundings(ClusterTest):
    shape = {"processors": 1}

    def mount(self, parent=None, cluster=None):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(dir=parent, prefix="a mount "))).resolve()
        (cluster or self.cluster).run("mount", folder)
        self.addCleanup(self.cluster.run, "unmount", "--lazy", folder)
        return folder

    def both(self, script, at="/", variables=None, umask=0o22, **keywords):
        """What the script prints in a job, which must not depend on how that was submitted."""
        options = [word for name, value in keywords.items()
                   for word in (f"--{name.replace('_', '-')}", value) if word is not True]
        said = [subprocess.run(command, cwd=at, env={**self.cluster.env, **(variables or {})}, umask=umask,
                               stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, check=True, text=True).stdout
                for command in ([WICK, "run", *options, "--", "sh", "-ec", script],
                                [sys.executable, "-c", FROM_PYTHON, script, json.dumps(keywords)])]
        self.assertEqual(*said)
        return said[0].splitlines()

    def test_every_mount_is_a_real_folder_wherever_it_is(self):
        self.cluster.run("mkdir", "-p", "/shots/a")
        parents = [each for each in ("/tmp", "/var/tmp", "/dev/shm", "/var/lib", "/usr/local", "/opt", "/")
                   if os.access(each, os.W_OK)]
        mounts = [self.mount(parent) for parent in (*parents, Path.home())]
        script = "".join(f"(cd '{mount}/shots/a'; realpath .; /bin/pwd -P > from; cat /wick/shots/a/from); "
                         for mount in mounts)
        script += "touch /made /usr/local/made 2> /dev/null || ls -d /made /usr/local/made /usr/local/bin"
        self.assertEqual(self.both(script + " 2> /dev/null || true"),
                         [f"{mount}/shots/a" for mount in mounts for _ in range(2)] + ["/usr/local/bin"])

    def test_it_starts_in_the_mount_that_holds_the_caller_or_else_the_newest(self):
        self.cluster.run("mkdir", "-p", "/start/here")
        where = "/bin/pwd -P; printenv PWD"
        self.assertEqual(self.both(where, cwd="/start"), ["/wick/start"] * 2)
        older, newer = self.mount(), self.mount()
        self.assertEqual(self.both(where, cwd="/start"), [f"{newer}/start"] * 2)
        self.assertEqual(self.both(where, at=older, cwd="/start"), [f"{older}/start"] * 2)
        self.assertEqual(self.both(where, at=older / "start", cwd="here"), [f"{older}/start/here"] * 2)
        self.cluster.run("run", "--output", older / "start/out", "--", "cp", "/bin/true", older / "start/out")

    def test_the_symlink_by_which_the_shell_came_into_a_mount_leads_there_too(self):
        self.cluster.run("mkdir", "-p", "/linked/inside")
        self.cluster.run("put", "-", "/linked/inside/file", input=b"found\n")
        mount, link = self.mount(), self.cluster.scratch / "shortcut"
        link.symlink_to(mount / "linked")
        said = self.both(f"cat {link}/inside/file; echo $PWD; /bin/pwd -P", at=link / "inside",
                         variables={"PWD": f"{link}/inside"}, cwd=".")
        self.assertEqual(said, ["found", f"{link}/inside", f"{mount}/linked/inside"])

    def test_only_mounts_of_its_own_root_are_shown(self):
        self.cluster.run("mkdir", "/narrow")
        ours, foreign = self.mount(), self.mount(cluster=self.new_cluster().up())
        script = f"for each in '{ours}' '{foreign}'; do test ! -e \"$each\" || echo \"$each\"; done"
        self.assertEqual(self.both(script, at=foreign, cwd="/"), [str(ours)])
        self.assertEqual(self.both(f"{script}; pwd", at=ours, root="/narrow"), ["/wick"])

    def test_the_environment_and_umask_are_passed_on_less_what_is_local(self):
        variables = {"OCIO": "a b=c", "HOME": "/home/ann", "TMPDIR": "/scratch", "DISPLAY": ":0",
                     "SSH_AUTH_SOCK": "/run/agent", "MAKEFLAGS": "-j4 --jobserver-auth=3,4"}
        script = 'echo "$OCIO|$HOME|$TMPDIR$DISPLAY$SSH_AUTH_SOCK$WICK_DIR|$MAKEFLAGS"; umask'
        self.assertEqual(self.both(script, variables=variables, umask=0o27), ["a b=c|/tmp||", "0027"])
        self.assertEqual(self.both(script, variables=variables, env="OCIO=other")[0], "other|/tmp||")
        self.assertEqual(self.both(script, variables=variables, umask=0o27, clean_env=True, env="DISPLAY"),
                         ["|/tmp|:0|", "0022"])
        self.assertEqual(sorted(line.split("=")[0] for line in
                                self.cluster.text("run", "--clean-env", "--", "env").splitlines()),
                         ["HOME", "PATH", "WICK_ATTEMPT", "WICK_CORES", "WICK_NODE"])

    def test_a_job_says_if_it_cannot_run_the_program_that_the_submitter_would(self):
        (self.cluster.scratch / "uname").touch(0o755)
        path = {"PATH": f"{self.cluster.scratch}:/usr/bin"}
        said = self.cluster.run("run", "--", "uname", env=path)
        self.assertEqual(said.stdout, b"Linux\n")
        self.assertIn(f"jobs cannot see {self.cluster.scratch}/uname", said.stderr.decode())
        self.assertEqual(self.cluster.run("run", "--", "true", env=path).stderr, b"")

    def test_the_environment_shows_in_no_listing_trace_or_log(self):
        job = self.cluster.text("submit", "--env", "B=hunter2", "--", "missing", env={"A": "hunter2"})
        for words in (["wait", job], ["jobs"], ["jobs", job], ["trace", job], ["logs", job],
                      ["run", "--env", "=hunter2", "--", "true"]):
            for form in ([], ["--json"]):
                said = self.cluster.run(*form, *words, status=None)
                self.assertNotIn(b"hunter2", said.stdout + said.stderr)
        for log in self.cluster.dir.glob("nodes/*/log"):
            self.assertNotIn(b"hunter2", log.read_bytes())

    def test_values_are_read_as_typed_and_refused_alike(self):
        self.assertEqual(sorted(self.both("echo {FRAME:02d}", frames="1 - 1, 1\r\n", memory="1g",
                                          time_limit="1h30m")), ["01"])
        job = self.cluster.text("submit", "--", "true")
        self.cluster.run("wait", f" {job}\r")
        with wick.connect(self.cluster.dir) as w:
            self.assertEqual(w.submit(["true"], after=[w.job(f" {job} ").id]).wait().status, 0)
            for keywords, cause in (({"memory": "8"}, "give a unit"), ({"chunk": "2"}, "needs --frames"),
                                    ({"time_limit": "1:30"}, "hours or minutes"),
                                    ({"frames": "1-4", "chunk": "2"}, "first frame of each chunk")):
                self.assertRaisesRegex(wick.Error, cause, w.submit, ["echo", "{frame}"], **keywords)
                options = [f"--{name.replace('_', '-')}={value}" for name, value in keywords.items()]
                self.assertIn(cause, self.cluster.error("run", *options, "--", "echo", "{frame}", status=2))

    def test_no_two_jobs_of_a_processor_have_the_same_process_id(self):
        said = self.cluster.text("run", "--frames", "1-40", "--", "sh", "-c", "echo $$")
        ids = sorted(map(int, said.split()))
        self.assertEqual(len(ids), 40)
        self.assertGreater(min(later - earlier for earlier, later in zip(ids, ids[1:])), 100)

    def test_input_that_the_command_does_not_read_is_left_for_the_next_reader(self):
        listing = self.cluster.scratch / "list"
        for lines in (4, 40_000):
            listing.write_text("".join(f"{number}\n" for number in range(lines)))
            readers = ("read a; wick run -- true; wick run -- sh -c 'read b; echo $b; sleep 0.1';"
                       "read c; echo $c")
            for script in (f"exec < list; {readers}", f"cat list | {{ {readers}; }}",
                           f"{{ echo 0; sleep 0.05; tail -n +2 list; }} | {{ {readers}; }}"):
                said = subprocess.check_output(["sh", "-c", script], cwd=listing.parent, env=self.cluster.env)
                self.assertEqual(said, b"1\n2\n", script)
        script = "exec < list; wick run -- head -c 100000; cat"
        said = subprocess.check_output(["sh", "-c", script], cwd=listing.parent, env=self.cluster.env)
        self.assertTrue(said == listing.read_bytes())

    def test_a_job_that_saves_nothing_but_in_tmp_is_told_so(self):
        def warning(script):
            return self.cluster.run("run", "--", "sh", "-c", script).stderr.decode()
        self.assertIn("/tmp/render/0001.png", warning("mkdir /tmp/render; echo x > /tmp/render/0001.png"))
        self.assertEqual(warning("echo x > /tmp/scratch; echo x > saved"), "")
        self.assertEqual(warning("mkdir ~/.cache; echo x > ~/.cache/x"), "")

    def test_a_time_limit_and_a_kill_leave_time_for_a_checkpoint(self):
        self.cluster.run("mkdir", "/grace")
        # The outer shell dies of the signal at once.
        simulation = ("--cwd", "/grace", "--", "sh", "-c", 'sh -c "$0" $1; true',
                      'trap "sleep 0.3; echo saved > $0; exit 0" TERM; echo > $0.began; sleep 600 & wait')
        ended = self.cluster.json("run", "--time-limit", "2s", *simulation, "limit", status=137)
        self.assertEqual((ended["ending"], self.cluster.text("cat", "/grace/limit")), ("time_limit", "saved"))
        for start in (["submit"], ["spawn", "--on", "p0"]):
            job = self.cluster.text(*start, *simulation, start[0])
            eventually(lambda: f"{start[0]}.began" in self.cluster.text("ls", "/grace"))
            self.cluster.run("kill", job)
            self.assertEqual(self.cluster.json("wait", job, status=137)["ending"], "killed")
            self.assertEqual(self.cluster.text("cat", f"/grace/{start[0]}"), "saved")

    def test_the_grace_ends_in_time_or_with_its_owner(self):
        stubborn = ("--", "sh", "-c", "trap '' TERM; echo began; sleep 600")
        self.cluster.run("run", "--time-limit", "1s", "--grace", "200ms", *stubborn, status=137, seconds=60)
        login = {"WICK_LOGIN": self.cluster.text("user", "add", "ann")}
        job = self.cluster.text("submit", "--grace", "10m", *stubborn, env=login)
        eventually(lambda: self.cluster.text("logs", job))
        self.cluster.run("user", "remove", "ann")
        eventually(lambda: not self.cluster.json("jobs", "--all", "--unfinished")["jobs"])


if __name__ == "__main__":
    unittest.main()

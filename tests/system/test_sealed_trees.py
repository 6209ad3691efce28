"""Isolated jobs share one connection for sealed trees, and see what their own mounts would show."""

import os
import subprocess
import unittest

from cluster import eventually
from mounts import MountTest, shell

# A binding that is slow to come lets the job go on without it.
ENTER = ("! mkdir {0}/absent 2> /dev/null;"
         "until grep -q '/{0} .*wick-sealed' /proc/self/mountinfo; do"
         " sleep .01; test $SECONDS -lt 60; done")
BOUND = ENTER.format("kit")
SURVEY = ("find . -printf '%p %y %m %s %T@ %i %n %l\\n' | sort; ls -ai lib | grep -v '[.][.]$';"
          "cat lib/* link | cksum; ./tool; ! cat secret 2>&1; ! ls shut 2>&1; ! touch new lib/small 2>&1")
IS_CACHED = """import ctypes, mmap, os, sys
page = (ctypes.c_char * 1).from_buffer(mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE))
state = ctypes.create_string_buffer(1)
exit(ctypes.CDLL(None).mincore(page, 1, state) == 0 and not state.value)"""

# Each `mkdir` makes Linux look the name up again.
READS_BESIDE_LOOKUPS = """import os, sys
def works(call):
    try:
        return call() or True
    except OSError:
        return False
rival = os.fork()
while not rival:
    works(lambda: os.mkdir(sys.argv[1]))
print(sum(works(lambda: os.close(os.open(sys.argv[1], os.O_RDONLY))) for _ in range(3000)))
os.kill(rival, 9)
os.wait()"""


class SealedTrees(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self):
        super().setUp()
        shell("""mkdir -p d/lib d/shut; cd d; echo one > lib/small; echo two > lib/other; : > lib/empty
            head -c 3000000 /dev/urandom > lib/large; ln -s lib/small link; echo x > secret
            cp /bin/echo tool; chmod 200 secret; chmod 300 shut""", self.a)
        self.seal("d", "kit")

    def seal(self, original, copy):
        self.cluster.run("seal", f"{self.name}/{original}", f"{self.name}/{copy}")

    def start_shell(self):
        """Gives a function that runs a line in one job, which has the tree bound."""
        run = self.cluster.start("run", "--cwd", self.name, "--", "bash", stdin=subprocess.PIPE,
                                 stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
        self.enterContext(run)

        def ask(line):
            run.stdin.write(f"{{ {line}; }} &> /dev/shm/said; echo $(< /dev/shm/said)\n".encode())
            return run.stdout.readline().decode().strip()

        self.assertEqual(ask(BOUND), "")
        return ask

    def test_a_bound_tree_looks_as_it_does_to_a_job_that_starts_in_it(self):
        script = f"{SURVEY}; ! grep /kit /proc/self/mountinfo"
        unbound = self.cluster.run("run", "--cwd", f"{self.name}/kit", "--", "bash", "-ec", script).stdout
        for _ in range(2):
            self.assertEqual(self.job(f"{BOUND}; cd kit; {SURVEY}").stdout, unbound)

    def test_a_second_job_finds_the_pages_of_the_first_by_any_path(self):
        is_cached = f"python3 -c '{IS_CACHED}' kit/lib/large"
        self.job(f"{BOUND}; {is_cached}", status=1)
        self.job(f"{BOUND}; cksum kit/lib/large")
        with self.cluster.start("run", "--", "bash", "-ec", f"{BOUND}; {is_cached}", cwd=self.a,
                                stdin=subprocess.DEVNULL) as run:
            self.assertEqual(run.wait(), 0)

    def test_it_seems_to_be_on_the_device_of_the_name_space(self):
        same = "import os; assert os.fstat(os.open('kit/tool', 0)).st_dev == os.stat('.').st_dev"
        done = self.job(f'{BOUND}; python3 -c "{same}"; stat -c %d . kit/tool | uniq | wc -l;'
                        "find . -xdev -path ./d -prune -o -name shut -prune -o -name small -print")
        self.assertEqual(done.stdout, b"1\n./kit/lib/small\n")

    def test_a_long_listing_is_whole(self):
        self.python("import sys, wick; w = wick.connect(); d = w.mkdir(sys.argv[1])\n"
                    "for k in range(3): w.change(d, {f'{k}{n:03}': b'' for n in range(1000)})",
                    f"{self.name}/many")
        self.seal("many", "long")
        sums = "ls long | cksum & ls long | cksum; wait; seq -w 0 2999 | cksum"
        done = self.job(f"{ENTER.format('long')}; {sums}")
        self.assertEqual(len(set(done.stdout.splitlines())), 1, done.stdout)

    def test_its_name_can_change_under_a_job(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small; exec 3< kit/lib/other"), "one")
        shell("echo new > d/lib/small", self.a)
        self.seal("d", "next")
        shell("mv kit old; mv next kit", self.b)
        self.assertEqual(ask("cat kit/lib/small old/lib/small - <&3"), "new one two")
        self.assertEqual(ask(BOUND), "")
        self.cluster.run("rm", "-r", f"{self.name}/kit")
        self.assertIn("No such file", ask("cat kit/lib/small"))

    def test_but_nothing_leaves_one_that_is_inside_it_then(self):
        ask = self.start_shell()
        self.assertEqual(ask("cd kit/lib; cat small"), "one")
        shell("echo outer > link; mv kit old", self.b)
        self.assertEqual(ask(f"mkdir /wick{self.name}/kit/d; cat ../../link"), "")

    def test_so_can_its_mode(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small"), "one")
        os.chmod(self.a / "kit", 0)
        self.assertIn("Permission denied", ask("cat kit/lib/small"))

    def test_the_job_itself_can_rename_it_or_remove_a_link_to_it(self):
        self.cluster.run("ln", f"{self.name}/kit", f"{self.name}/alias")
        done = self.job(f"{BOUND}; {ENTER.format('alias')}; (cd kit; mv ../kit ../no || :);"
                        "rmdir alias; mv kit moved; cat moved/lib/small")
        self.assertEqual((done.stdout, sorted(os.listdir(self.b))), (b"one\n", ["d", "moved"]))

    def test_a_revocation_reaches_a_running_job_and_a_later_one(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small kit/lib/other"), "one two")
        self.cluster.run("cap", "revoke", f"{self.name}/d/lib/small")
        # If the processor was starved until its lease ran out, the job is lost and says nothing.
        self.assertIn(ask("cat kit/lib/small"), ("cat: kit/lib/small: Permission denied", ""))
        self.doCleanups()
        self.cluster.run("cap", "revoke", f"{self.name}/d/lib/other")
        done = self.job(f"{BOUND}; cat kit/lib/small kit/lib/other || kit/tool works")
        self.assertEqual((done.stdout, done.stderr.count(b"Permission denied")), (b"works\n", 2))

    def test_no_lookup_gives_a_revoked_file_its_permissions_back(self):
        self.job(f"{BOUND}; cat kit/lib/small")
        self.cluster.run("cap", "revoke", f"{self.name}/d/lib/small")
        done = self.job(f"{BOUND}; python3 -c '{READS_BESIDE_LOOKUPS}' kit/lib/small")
        self.assertEqual(done.stdout, b"0\n")

    def test_nothing_leaves_a_job_whose_frozen_processor_has_missed_one(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small"), "one")
        self.cluster.run("fault", "pause", "p0")
        try:
            self.cluster.run("cap", "revoke", f"{self.name}/d/lib/small")
        finally:
            self.cluster.run("fault", "resume", "p0")
        self.assertEqual(ask("echo anything | tee made"), "")
        self.assertFalse((self.a / "made").exists())

    def test_a_job_reaches_no_other_tree(self):
        self.job(f"{BOUND}; cat kit/lib/small")
        shell("mkdir -p home/d/lib; echo own > home/d/lib/small", self.a)
        self.seal("home/d", "home/kit")
        script = f"{BOUND}; cat kit/lib/small; ls kit/..; ls /segments; ls /proc/1/fd/*/ 2> /dev/null || :"
        done = self.cluster.run("run", "--root", f"{self.name}/home", "--", "bash", "-ec", script)
        self.assertEqual(done.stdout, b"own\nd\nkit\n")

    def test_no_job_can_shut_another_out_of_a_sealed_file(self):
        lease = "import fcntl; fcntl.fcntl(open('kit/lib/small'), fcntl.F_SETLEASE, fcntl.F_WRLCK)"
        self.job(f'{BOUND}; ! python3 -c "{lease}"')

    def test_a_lock_in_it_holds_across_the_cluster_until_its_own_last_close(self):
        ask = self.start_shell()
        self.assertEqual(ask("exec 8< kit/tool 9< kit/tool; flock kit/tool echo one; flock 9 && echo two"),
                         "one two")
        self.assertEqual(ask("flock -n 8 || echo held"), "held")
        self.assertEqual(shell("flock -sn kit/tool true || echo held", self.a), "held\n")
        self.assertEqual(self.job(f"{BOUND}; flock -nE 7 kit/tool true || echo $?").stdout, b"7\n")
        ask("exec 9<&-")
        shell("flock kit/tool true", self.a)

    def test_warm_jobs_leave_a_profile_for_a_cold_processor(self):
        cluster = self.new_cluster().up(processors=1)
        shell("mkdir d; for n in $(seq 20); do head -c 100000 /dev/urandom > d/$n; done", cluster.scratch)
        cluster.run("put", "-r", "d", "/d")
        cluster.run("seal", "/d", "/kit")
        for _ in range(12):
            cluster.run("run", "--", "bash", input=f"{BOUND}; cksum kit/*".encode())
        cluster.run("node", "restart", "p0")
        with cluster.start("run", "--", "bash", stdin=subprocess.PIPE):
            eventually(lambda: cluster.figures("--memory")["p0"].get("file_cache_bytes", 0) > 1e6)

    def test_linux_forgets_what_is_unused_once_it_knows_too_much(self):
        cluster = self.new_cluster().up(processors=1)
        cluster.configure(file_cache="16M")
        shell("mkdir many; cd many; echo x > 0; seq 4500 | xargs touch", cluster.scratch)
        cluster.run("put", "-r", "many", "/many")
        cluster.run("seal", "/many", "/kit")
        script = (f"{BOUND}; cd kit; cat 0; exec 3< 1; while python3 -c '{IS_CACHED}' 0; do"
                  " cat $(seq 4500); done; /bin/pwd; readlink /proc/self/fd/3")
        self.assertEqual(cluster.text("run", "--", "bash", "-ec", script).split(),
                         ["x", "/wick/kit", "/wick/kit/1"])


if __name__ == "__main__":
    unittest.main()

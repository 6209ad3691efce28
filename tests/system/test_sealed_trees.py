"""In a job, a sealed tree follows the same rules as the rest of the name space."""

import fcntl
import os
import struct
import subprocess
import unittest

from cluster import eventually
from mounts import MountTest, shell

SURVEY = ("find . -printf '%p %y %m %s %T@ %i %n %l\\n' | sort; ls -ai lib | grep -v '[.][.]$';"
          "cat lib/* link | cksum; ./tool; ! cat secret 2>&1; ! ls shut 2>&1; ! touch new lib/small 2>&1")
# The C library's own walkers, told to stay on one file system.
WALKS = """from ctypes import *
libc = CDLL(None)
libc.fts_open.restype = libc.fts_read.restype = c_void_p
for _ in range(2):
    walk = c_void_p(libc.fts_open((c_char_p * 2)(b"shot", None), 0x54, None))
    visits = sum(1 for _ in iter(lambda: libc.fts_read(walk), None))
    names = []
    libc.nftw(b"shot", CFUNCTYPE(c_int, c_char_p)(lambda path: names.append(path) or 0), 20, 3)
    print(len(names), visits, open("shot/lib/small").read().strip())"""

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

    def start_shell(self, *flags):
        """Gives a function that runs a line in one job."""
        run = self.cluster.start("run", "--cwd", self.name, *flags, "--", "bash", stdin=subprocess.PIPE,
                                 stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
        self.running = self.enterContext(run)

        def ask(line):
            run.stdin.write(f"{{ {line}; }} &> /dev/shm/said; echo $(< /dev/shm/said)\n".encode())
            return run.stdout.readline().decode().strip()

        return ask

    def test_it_looks_the_same_to_a_job_that_starts_in_it(self):
        inside = self.cluster.run("run", "--cwd", f"{self.name}/kit", "--", "bash", "-ec", SURVEY).stdout
        for _ in range(2):
            self.assertEqual(self.job(f"cd kit; {SURVEY}").stdout, inside)

    def test_its_files_have_inode_numbers_of_their_own(self):
        names = [f"{folder}/{file:03}" for folder in range(30) for file in range(10)]
        local = self.cluster.scratch / "tiles"
        for name in names:
            (local / name).parent.mkdir(parents=True, exist_ok=True)
            (local / name).write_text(name)
        self.cluster.run("put", "-r", local, f"{self.name}/tiles")
        self.seal("tiles", "sealed")
        self.assertEqual(len({(self.a / "sealed" / name).stat().st_ino for name in names}), len(names))

    def test_walks_that_stay_on_one_file_system_enter_it(self):
        (self.a / "shot").mkdir()
        self.seal("d/lib", "shot/lib")
        done = self.job(f"! mkdir shot/lib/absent; python3 -c '{WALKS}'")
        self.assertEqual(done.stdout, b"6 8 one\n" * 2)

    def test_a_file_can_be_made_through_a_symlink_in_it(self):
        shell("mkdir e scratch; ln -s ../scratch e/cache", self.a)
        self.seal("e", "published")
        self.job("mktemp -p published/cache")
        self.assertEqual(len(os.listdir(self.b / "scratch")), 1)

    def test_an_output_that_was_read_in_it_replaces_no_later_save(self):
        (self.a / "list").symlink_to("kit/lib/small")
        ask = self.start_shell("--output", "list")
        self.assertEqual(ask("cat kit/lib/other list"), "two one")
        shell("echo artist > new; mv new list", self.b)
        self.running.communicate(b"echo task > tmp; mv tmp list\n")
        self.assertEqual((self.running.returncode, (self.a / "list").read_text()), (125, "artist\n"))

    def test_it_is_on_the_device_of_the_name_space(self):
        same = "import os; assert os.fstat(os.open('kit/tool', 0)).st_dev == os.stat('.').st_dev"
        done = self.job(f'python3 -c "{same}"; stat -c %d . kit/tool | uniq | wc -l;'
                        "find . -xdev -path ./d -prune -o -name shut -prune -o -name small -print")
        self.assertEqual(done.stdout, b"1\n./kit/lib/small\n")

    def test_a_long_listing_is_whole(self):
        self.python("import sys, wick; w = wick.connect(); d = w.mkdir(sys.argv[1])\n"
                    "for k in range(3): w.change(d, {f'{k}{n:03}': b'' for n in range(1000)})",
                    f"{self.name}/many")
        self.seal("many", "long")
        sums = "ls long | cksum & ls long | cksum; wait; seq -w 0 2999 | cksum"
        done = self.job(sums)
        self.assertEqual(len(set(done.stdout.splitlines())), 1, done.stdout)

    def test_its_name_can_change_under_a_job(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small; exec 3< kit/lib/other"), "one")
        shell("echo new > d/lib/small", self.a)
        self.seal("d", "next")
        shell("mv kit old; mv next kit", self.b)
        self.assertEqual(ask("cat kit/lib/small old/lib/small - <&3"), "new one two")
        self.cluster.run("rm", "-r", f"{self.name}/kit")
        self.assertIn("No such file", ask("cat kit/lib/small"))

    def test_a_job_goes_on_inside_it_then(self):
        ask = self.start_shell()
        self.assertEqual(ask("cd kit/lib; cat small"), "one")
        shell("mv kit old", self.b)
        self.seal("d", "kit")
        said = ask(f"ls /wick{self.name}; cat /wick{self.name}/kit/link other")
        self.assertEqual(said, "d kit old one two")

    def test_so_can_its_mode(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small"), "one")
        os.chmod(self.a / "kit", 0)
        self.assertIn("Permission denied", ask("cat kit/lib/small"))

    def test_the_job_itself_can_rename_it_or_remove_a_link_to_it(self):
        self.cluster.run("ln", f"{self.name}/kit", f"{self.name}/alias")
        done = self.job("cmp alias/link kit/link; rmdir alias; cd kit; mv ../kit ../moved; cat lib/small")
        self.assertEqual((done.stdout, sorted(os.listdir(self.b))), (b"one\n", ["d", "moved"]))

    def test_a_move_out_of_it_leaves_no_copy(self):
        before = sorted(os.listdir(self.b))
        for source in ("kit/lib/small", "kit/lib", "kit/link"):
            self.job(f"mv {source} taken", status=1)
        self.assertEqual(sorted(os.listdir(self.b)), before)

    def test_a_revocation_reaches_a_running_job_and_a_later_one(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small kit/lib/other"), "one two")
        self.cluster.run("cap", "revoke", f"{self.name}/d/lib/small")
        # If the processor was starved until its lease ran out, the job is lost and says nothing.
        self.assertIn(ask("cat kit/lib/small"), ("cat: kit/lib/small: Permission denied", ""))
        self.doCleanups()
        self.cluster.run("cap", "revoke", f"{self.name}/d/lib/other")
        done = self.job("cat kit/lib/small kit/lib/other || kit/tool works")
        self.assertEqual((done.stdout, done.stderr.count(b"Permission denied")), (b"works\n", 2))

    def test_no_lookup_gives_a_revoked_file_its_permissions_back(self):
        self.job("cat kit/lib/small")
        self.cluster.run("cap", "revoke", f"{self.name}/d/lib/small")
        done = self.job(f"python3 -c '{READS_BESIDE_LOOKUPS}' kit/lib/small")
        self.assertEqual(done.stdout, b"0\n")

    def test_a_job_whose_frozen_processor_has_missed_one_gives_none_of_the_bytes(self):
        ask = self.start_shell()
        self.assertEqual(ask("cat kit/lib/small"), "one")
        self.cluster.run("fault", "pause", "p0")
        try:
            self.cluster.run("cap", "revoke", f"{self.name}/d/lib/small")
        finally:
            self.cluster.run("fault", "resume", "p0")
        self.assertIn(ask("cp kit/lib/small made 2> /dev/null || echo refused"), ("refused", ""))
        self.assertFalse((self.a / "made").exists())

    def test_a_job_reaches_no_other_tree(self):
        self.job("cat kit/lib/small")
        shell("mkdir -p home/d/lib; echo own > home/d/lib/small", self.a)
        self.seal("home/d", "home/kit")
        script = "cat kit/lib/small; ls kit/..; ls /segments; ls /proc/1/fd/*/ 2> /dev/null || :"
        done = self.cluster.run("run", "--root", f"{self.name}/home", "--", "bash", "-ec", script)
        self.assertEqual(done.stdout, b"own\nd\nkit\n")

    def test_no_job_can_shut_another_out_of_a_sealed_file(self):
        lease = "import fcntl; fcntl.fcntl(open('kit/lib/small'), fcntl.F_SETLEASE, fcntl.F_WRLCK)"
        self.job(f'! python3 -c "{lease}"')

    def test_a_lock_in_it_holds_across_the_cluster_until_its_own_last_close(self):
        ask = self.start_shell()
        self.assertEqual(ask("exec 8< kit/tool 9< kit/tool; flock kit/tool echo one; flock 9 && echo two"),
                         "one two")
        self.assertEqual(ask("flock -n 8 || echo held"), "held")
        self.assertEqual(shell("flock -sn kit/tool true || echo held", self.a), "held\n")
        self.assertEqual(self.job("flock -nE 7 kit/tool true || echo $?").stdout, b"7\n")
        ask("exec 9<&-")
        shell("flock kit/tool true", self.a)

    def test_a_lock_is_on_the_file_by_whichever_name_the_tree_is_reached(self):
        self.cluster.run("ln", f"{self.name}/kit", f"{self.name}/alias")
        done = self.job("cmp kit/link alias/link; flock kit/tool true; flock alias/tool echo locked")
        self.assertEqual(done.stdout, b"locked\n")

    def test_other_machines_see_a_lock_of_a_range_in_it(self):
        hold = "import fcntl; fcntl.lockf(file := open('kit/tool'), fcntl.LOCK_SH); input('held\\n')"
        with self.cluster.start("run", "--cwd", self.name, "--", "python3", "-c", hold, stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE) as run, open(self.a / "kit/tool") as file:
            self.assertEqual(run.stdout.readline(), b"held\n")
            answer = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
            self.assertEqual(struct.unpack_from("h", answer), (fcntl.F_RDLCK,))
            run.communicate(b"\n")

    def test_warm_jobs_leave_a_profile_for_a_cold_processor(self):
        cluster = self.new_cluster().up(processors=1)
        shell("mkdir d; for n in $(seq 20); do head -c 100000 /dev/urandom > d/$n; done", cluster.scratch)
        cluster.run("put", "-r", "d", "/d")
        cluster.run("seal", "/d", "/kit")
        for _ in range(12):
            cluster.run("run", "--", "bash", input="cksum kit/*".encode())
        cluster.run("node", "restart", "p0")
        with cluster.start("run", "--", "bash", stdin=subprocess.PIPE):
            eventually(lambda: cluster.figures("--memory")["p0"].get("file_cache_bytes", 0) > 1e6)


if __name__ == "__main__":
    unittest.main()

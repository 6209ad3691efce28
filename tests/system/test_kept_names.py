"""Linux keeps an isolated job's names until something leaves the job, and nothing stale ever does."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from cluster import eventually
from mounts import MountTest, shell

# A busy machine can make a node miss a lease, and it then takes the names back. That is right too, so a test
# that needs them kept tries again.
TRIES = 20

# It talks to the test through its own /tmp, since anything else would end the keeping. The look is one that
# neither the preloaded library nor the mount hears of. A second run finds the new file, and does not wait.
LOOKER = """
import os, sys, time
def look():
    try:
        return os.fstat(os.open(PATH, os.O_PATH)).st_size
    except OSError:
        return 0
if os.path.exists(PATH):
    open(PATH).close()
if look() == 3:
    open("/tmp/ready", "w").close()
    while not os.path.exists("/tmp/go"):
        time.sleep(0.002)
size = look()
open("/tmp/looked", "w").close()
"""

OPENER = """
import os, resource
def sleeps():
    before = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
    for number in range(100):
        os.close(os.open(f"link/b/c/d/{number}", os.O_RDONLY))
    return (resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before) / 100
sleeps()
print(sleeps())
"""

MAKERS = """
import os, threading
barrier = threading.Barrier(16)
for number in range(16):
    threading.Thread(target=lambda own=number: (barrier.wait(), os.mkdir(f"a/b/{own}"))).start()
"""

SILENT_CHILD = """
import os
heard, tell = os.pipe()
if (child := os.fork()) == 0:
    os.open("deep/er", os.O_PATH)
    os.write(tell, b"x")
    {then}
os.read(heard, 1)
os.mkdir("made{number}")
os.kill(child, 9)
"""


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


@contextlib.contextmanager
def stopped(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


class Looker:
    """A job that has looked at a file of 3 bytes, looks again when it is told to, and then does `then`."""

    def __init__(self, test, then, path="deep/er/file", cwd="", flags=(), first=""):
        word = os.urandom(8).hex()
        program = f"PATH = {path!r}\n{first}{LOOKER}{then}"
        self.run = test.cluster.start("run", "--cwd", f"{test.name}/{cwd}", *flags, "--env", f"WORD={word}",
                                      "--", "/usr/bin/python3", "-c", program, stdin=subprocess.DEVNULL,
                                      text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        test.addCleanup(self.run.communicate)
        test.addCleanup(self.run.terminate)

        def find():
            for process in Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(OSError):
                    if (f"WORD={word}".encode() in (process / "environ").read_bytes()
                            and (process / "root/tmp/ready").exists()):
                        return int(process.name)
        self.pid = eventually(find, what="the job's first look")
        self.tmp = Path(f"/proc/{self.pid}/root/tmp")

    def go(self):
        # The job's user namespace may not know the test's user, who can then make no file there.
        # A first run that has turned out to be stale has gone, and the second does not wait.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.rename(self.tmp / "ready", self.tmp / "go")

    def give_time_to_look(self):
        """It cannot look while its node is stopped, unless Linux has the names."""
        def has_looked():
            return (self.tmp / "looked").exists() or not self.tmp.exists()
        with contextlib.suppress(AssertionError, OSError):
            eventually(has_looked, seconds=1)

    def result(self):
        out, err = self.run.communicate(timeout=120)
        return self.run.returncode, out + err


class KeptNames(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def reset(self):
        shell("rm -rf ./*; mkdir -p deep/er other; printf old > deep/er/file; printf newer > new", self.a)

    def replace(self):
        os.rename(self.a / "new", self.a / "deep/er/file")

    def count(self, name):
        return self.cluster.figures()["p0"].get(name, 0)

    def until_it_runs_again(self, once):
        for _ in range(TRIES):
            self.reset()
            before = self.count("processes_run_again_total")
            once()
            if self.count("processes_run_again_total") > before:
                return
        self.fail("no job had to run again")

    def behind_a_stopped_node(self, job, change=None):
        with stopped(self.node):
            (change or self.replace)()
            job.go()
            job.give_time_to_look()
        return job.result()

    def setUp(self):
        super().setUp()
        self.node = self.cluster.nodes()["p0"]["pid"]

    def test_an_open_waits_once_however_deep_its_file_is(self):
        shell("mkdir -p a/b/c/d; ln -s a link; for n in $(seq 0 99); do echo $n > a/b/c/d/$n; done", self.a)
        self.assertTrue(any(float(self.job(f"python3 -c '{OPENER}'").stdout) <= 1.2 for _ in range(TRIES)))

    def test_an_open_waits_once_after_the_job_has_opened_its_usual_output(self):
        shell("mkdir -p out link/b/c/d; for n in $(seq 0 99); do echo $n > link/b/c/d/$n; done", self.a)

        def sleeps():
            self.job(f"python3 -c '{OPENER}' > out/figure")
            return float(self.cluster.text("cat", f"{self.name}/out/figure"))
        self.assertTrue(any(sleeps() <= 1.2 for _ in range(TRIES)))

    def test_threads_that_queue_for_a_folders_lock_do_not_hold_the_names_up(self):
        before = self.count("processes_run_again_total")
        for number in range(TRIES):
            (self.a / f"{number}/a/b").mkdir(parents=True)
            self.job(f"cd {number}; python3 -c '{MAKERS}'")
        self.assertEqual(self.count("processes_run_again_total"), before)

    def test_nor_does_a_child_that_makes_no_more_requests(self):
        self.reset()
        before = self.count("processes_run_again_total")
        copy = "zero, null = os.open('/dev/zero', 0), os.open('/dev/null', 1)\n    while True: "
        for number, then in enumerate(["os._exit(0)", "while True: pass",
                                       copy + "os.sendfile(null, zero, None, 1 << 24)"]):
            self.cluster.run("run", "--cwd", self.name, "--", "/usr/bin/python3", "-c",
                             SILENT_CHILD.format(then=then, number=number))
        self.assertEqual(self.count("processes_run_again_total"), before)

    def test_a_job_with_the_network_has_no_names_kept(self):
        cluster = self.new_cluster().up(processors=1)
        cluster.configure(jobs_may_use_network=True)
        cluster.run("mkdir", "/folder")
        cluster.run("run", "--network", "--", "ls", "/wick/folder")
        self.assertEqual(cluster.figures()["p0"].get("kept_names_total", 0), 0)

    def test_a_change_is_seen_at_once(self):
        changes = {"replace": (self.replace, "5"),
                   "remove": ((self.a / "deep/er/file").unlink, "0"),
                   "move its folder": (lambda: os.rename(self.a / "deep/er", self.a / "other/er"), "0"),
                   "lock its folder": (lambda: (self.a / "deep").chmod(0o600), "0")}
        for name, (change, size) in changes.items():
            with self.subTest(name):
                self.reset()
                job = Looker(self, "print(size, end='')")
                change()
                job.go()
                self.assertEqual(job.result(), (0, size))
        (self.a / "deep").chmod(0o700)

    def test_dots_do_not_lead_from_a_moved_folder_to_its_old_parent(self):
        self.reset()
        (self.a / "deep/er/here").mkdir()
        job = Looker(self, "print(size, end='')", path="../file", cwd="deep/er/here")
        os.rename(self.a / "deep/er/here", self.a / "other/here")
        job.go()
        status, said = job.result()
        # A second run finds that its folder has gone.
        self.assertTrue((status, said) == (0, "0") or "cannot start in" in said, said)

    def test_no_line_or_status_leaves_from_behind_a_stopped_node(self):
        def once():
            job = Looker(self, "print(size, end='', flush=True); sys.exit(size)")
            self.assertEqual(self.behind_a_stopped_node(job), (5, "5"))
        self.until_it_runs_again(once)

    def test_nor_does_a_name_or_a_file(self):
        changes = ("os.mkdir(f'made{size}')", "open(f'made{size}', 'x').close()",
                   "open(f'made{size}', 'w').write('x')", "os.rename('other', f'made{size}')")
        for change in changes:
            def once():
                self.assertEqual(self.behind_a_stopped_node(Looker(self, change)), (0, ""))
                self.assertEqual([each.name for each in self.a.glob("made*")], ["made5"])
            with self.subTest(change):
                self.until_it_runs_again(once)

    def test_nor_does_a_file_that_was_opened_first(self):
        for _ in range(4):
            self.reset()
            job = Looker(self, "print(size, file=out)", first="out = open('out', 'w')")
            self.assertEqual(self.behind_a_stopped_node(job), (0, ""))
            self.assertEqual((self.a / "out").read_text(), "5\n")
            self.assertEqual(self.unfinished("out"), [])

    def test_a_job_sees_its_own_changes_to_kept_names_by_another_path(self):
        self.reset()
        self.cluster.run("ln", f"{self.name}/deep", f"{self.name}/link")
        for change, size in (("echo more >> {0}", "8"), ("rm {0}; echo new > {0}", "4"), ("mv new {0}", "5")):
            script = f"cat {{deep,link,deep,link}}/er/file > /tmp/seen; {change.format('link/er/file')}; "
            self.assertEqual(self.job(script + "wc -c < deep/er/file").stdout.decode().strip(), size)

    def test_nor_does_a_declared_output(self):
        def once():
            job = Looker(self, "print(size, file=open('out', 'w'))", flags=["--output", "out"])
            self.assertEqual(self.behind_a_stopped_node(job), (0, ""))
            self.assertEqual((self.a / "out").read_text(), "5\n")
            self.assertEqual(self.unfinished("out"), [])
        self.until_it_runs_again(once)

    def test_a_lock_is_taken_only_once_the_names_are_back(self):
        def once():
            self.reset()
            before = self.count("kept_names_returns_total")
            program = "import fcntl; file = open('new'); fcntl.flock(file, fcntl.LOCK_EX)"
            self.job(f'python3 -c "{program}"')
            return self.count("kept_names_returns_total") > before
        self.assertTrue(any(once() for _ in range(TRIES)))

    def test_a_stopped_keeper_holds_up_no_change_and_lets_nothing_stale_leave(self):
        def once():
            job = Looker(self, "print(size, end='')")
            with stopped(parent_of(job.pid)):
                self.replace()
                job.go()
                job.give_time_to_look()
            self.assertEqual(job.result(), (0, "5"))
        self.until_it_runs_again(once)

    def test_a_stopped_job_gives_its_names_back(self):
        self.reset()
        job = Looker(self, "print(size, end='')")
        with stopped(job.pid):
            self.replace()
            job.go()
        self.assertEqual(job.result(), (0, "5"))

    def test_a_stopped_node_alone_repeats_nothing(self):
        self.reset()
        before = self.count("processes_run_again_total")
        job = Looker(self, "print(size, end='')")
        self.assertEqual(self.behind_a_stopped_node(job, (self.a / "deep/er/another").touch), (0, "3"))
        self.assertEqual(self.count("processes_run_again_total"), before)

    def test_a_job_that_has_shown_something_is_never_run_again(self):
        self.reset()
        before = self.count("processes_run_again_total")
        # The file's name is taken back while the `mkdir` has its folder locked.
        first = "import os; open(PATH).close(); open(PATH).close(); os.mkdir('deep/er/made')"
        job = Looker(self, "print(size, end='')", first=first)
        self.assertEqual(self.behind_a_stopped_node(job), (0, "5"))
        self.assertEqual(self.count("processes_run_again_total"), before)

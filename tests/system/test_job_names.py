"""A job is shown no stale name, and starts only once, whatever stands still meanwhile."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from cluster import eventually
from mounts import MountTest, shell

# It talks to the test through its own /tmp, so that it can do so while its node is stopped. The look is one
# that the preloaded library leaves to Linux. It is told to go on only once, so a second start never ends.
LOOKER = """
import os, sys, time
def look():
    try:
        return os.fstat(os.open(PATH, os.O_PATH)).st_size
    except OSError:
        return 0
if os.path.exists(PATH):
    open(PATH).close()
look()
open("/tmp/ready", "w").close()
while not os.path.exists("/tmp/go"):
    time.sleep(0.002)
size = look()
open("/tmp/looked", "w").close()
"""

MOVERS = """
import os, tempfile, threading
barrier = threading.Barrier(8)
def move(number):
    barrier.wait()
    os.rename(f"in{number}/frame", f"out/{number}")
    tempfile.mkstemp(dir="out")
for number in range(8):
    threading.Thread(target=move, args=[number]).start()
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
        os.rename(self.tmp / "ready", self.tmp / "go")

    def give_time_to_look(self):
        """It could look while its node is stopped, if Linux had kept the names."""
        def has_looked():
            return (self.tmp / "looked").exists() or not self.tmp.exists()
        with contextlib.suppress(AssertionError, OSError):
            eventually(has_looked, seconds=1)

    def result(self):
        out, err = self.run.communicate(timeout=120)
        return self.run.returncode, out + err


class JobNames(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def reset(self):
        shell("rm -rf ./*; mkdir -p deep/er other; printf old > deep/er/file; printf newer > new", self.a)

    def replace(self):
        os.rename(self.a / "new", self.a / "deep/er/file")

    def behind_a_stopped_node(self, job):
        with stopped(self.node):
            self.replace()
            job.go()
            job.give_time_to_look()
        return job.result()

    def setUp(self):
        super().setUp()
        self.node = self.cluster.nodes()["p0"]["pid"]

    def test_threads_that_change_names_side_by_side_do_not_start_it_twice(self):
        for number in range(5):
            folder = self.a / str(number)
            folder.mkdir()
            shell("mkdir out; for n in $(seq 0 7); do mkdir in$n; touch in$n/frame; done", folder)
            job = Looker(self, MOVERS, path="in0/frame", cwd=number)
            job.go()
            self.assertEqual(job.result(), (0, ""))
            self.assertEqual(len(os.listdir(folder / "out")), 16)

    def test_a_signal_that_has_been_handled_does_not_come_again(self):
        self.reset()
        first = "import signal; signal.signal(signal.SIGUSR1, lambda *_: open('/tmp/heard', 'w'))"
        job = Looker(self, "print(size, end='')", first=first)
        [listed] = self.cluster.json("jobs", "--unfinished")["jobs"]
        self.cluster.run("signal", listed["id"], "USR1")
        eventually((job.tmp / "heard").exists)
        self.assertEqual(self.behind_a_stopped_node(job), (0, "5"))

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
        self.assertEqual(job.result(), (0, "0"))

    def test_no_line_or_status_is_stale_behind_a_stopped_node(self):
        self.reset()
        job = Looker(self, "print(size, end='', flush=True); sys.exit(size)")
        self.assertEqual(self.behind_a_stopped_node(job), (5, "5"))

    def test_nor_is_a_name_or_a_file(self):
        for change in "os.mkdir(f'made{size}')", "open(f'made{size}', 'w').write('x')":
            with self.subTest(change):
                self.reset()
                self.assertEqual(self.behind_a_stopped_node(Looker(self, change)), (0, ""))
                self.assertEqual([each.name for each in self.a.glob("made*")], ["made5"])

    def test_nor_is_a_file_that_was_opened_first(self):
        self.reset()
        job = Looker(self, "print(size, file=out)", first="out = open('out', 'w')")
        self.assertEqual(self.behind_a_stopped_node(job), (0, ""))
        self.assertEqual((self.a / "out").read_text(), "5\n")
        self.assertEqual(self.unfinished("out"), [])

    def test_nor_is_a_declared_output(self):
        self.reset()
        job = Looker(self, "print(size, file=open('out', 'w'))", flags=["--output", "out"])
        self.assertEqual(self.behind_a_stopped_node(job), (0, ""))
        self.assertEqual((self.a / "out").read_text(), "5\n")
        self.assertEqual(self.unfinished("out"), [])

    def test_a_job_sees_its_own_changes_by_another_path(self):
        self.reset()
        self.cluster.run("ln", f"{self.name}/deep", f"{self.name}/link")
        for change, size in (("echo more >> {0}", "8"), ("rm {0}; echo new > {0}", "4"), ("mv new {0}", "5")):
            script = f"cat {{deep,link,deep,link}}/er/file > /tmp/seen; {change.format('link/er/file')}; "
            self.assertEqual(self.job(script + "wc -c < deep/er/file").stdout.decode().strip(), size)

    def test_a_stopped_keeper_or_job_holds_up_no_change(self):
        for victim in parent_of, int:
            self.reset()
            job = Looker(self, "print(size, end='')")
            with stopped(victim(job.pid)):
                self.replace()
                job.go()
            self.assertEqual(job.result(), (0, "5"))

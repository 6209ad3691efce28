"""A new or emptied file is private until its opener has closed it. Any other change shows at a close."""

import errno
import mmap
import os
import subprocess
import sys

from cluster import eventually
from mounts import MountTest, failing_with, shell
from test_mount_locks import Holder

# It counts in words of its own, which share their pages with another machine's.
COUNTER = """import mmap, os, random, sys, time
file = os.open("f", os.O_RDWR)
words = memoryview(mmap.mmap(file, 0)).cast("I")
for count in range(1, 40_001):
    words[random.randrange(int(sys.argv[1]), len(words), 64)] += 1
    count % 20 or time.sleep(.001)
    count % 100 or os.fsync(file)"""


class PrivateFiles(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def test_an_append_follows_a_file_that_was_renamed_onto_a_free_name(self):
        writer = Holder(self, self.a)
        self.assertEqual(writer("f = open('new', 'wb', 0); f.write(b'head '); os.rename('new', 'log')"), "ok")
        shell("printf later >> log", self.b)
        self.assertEqual((writer("f.close()"), (self.b / "log").read_text()), ("ok", "head later"))

    def test_a_closed_file_shows_although_an_idle_fork_has_it(self):
        (self.a / "result").write_text("old")
        self.assertEqual(Holder(self, self.a)("f = open('result', 'w'); r, w = os.pipe(); "
                                              "os.fork() or (os.close(w), os.read(r, 1), os._exit(0)); "
                                              "f.write('new'); f.close()"), "ok")
        self.assertEqual((self.b / "result").read_text(), "new")

    def test_a_new_file_shows_although_an_idle_program_has_opened_it(self):
        with open(self.a / "result", "w") as result:
            self.assertEqual(Holder(self, self.a)("f = open('result', 'r+')"), "ok")
            result.write("new")
        self.assertTrue((self.b / "result").exists())

    def test_a_killed_programs_last_words_are_kept_although_it_may_not_be_traced(self):
        (self.a / "log").write_text("old")
        blind = ["setpriv", "--bounding-set", "-sys_ptrace"] if os.getuid() == 0 else []
        program = Holder(self, self.new_mount("w0", wrapper=blind)[1])
        self.assertEqual(program("import ctypes; ctypes.CDLL(None).prctl(4, 0); f = open('log', 'w'); "
                                 "os.dup2(f.fileno(), 2); os.write(2, b'last words')"), "ok")
        program.process.kill()
        program.process.wait()
        self.assertEqual((self.b / "log").read_text(), "last words")

    def test_each_way_of_ending_its_privacy_publishes_it(self):
        for step, name in (("os.fsync(f)", "f"), ("os.rename('f', 'g')", "g"), ("os.link('f', 'g')", "g"),
                           ("fcntl.flock(f, fcntl.LOCK_SH)", "f"), ("f.close()", "f")):
            with self.subTest(step):
                shell("rm -f *; printf old > f", self.b)
                writer = Holder(self, self.a)
                self.assertEqual(writer("f = open('f', 'w+b', 0); f.write(b'new'); os.system('true')"), "ok")
                self.assertEqual((self.b / "f").read_text(), "old")
                self.assertEqual(writer(step), "ok")
                self.assertEqual((self.b / name).read_text(), "new")
                writer.end()

    def test_it_stays_private_while_logs_and_growing_files_are_published(self):
        shell("printf old > private; printf old > grown", self.b)
        writer = Holder(self, self.a)
        self.assertEqual(writer("p, g, s = open('private', 'wb', 0), open('grown', 'r+b', 0), "
                                "open('synced', 'wb', 0); os.fsync(s); g.seek(3)"), "ok")
        for count in 1, 2:
            self.assertEqual(writer("[each.write(b'+') for each in (p, g, s)]"), "ok")
            eventually(lambda: shell("cat grown synced", self.b) == "old" + "+" * 2 * count)
        self.assertEqual((self.b / "private").read_text(), "old")

    def test_an_edit_shows_at_any_close(self):
        (self.b / "f").write_text("old")
        writer = Holder(self, self.a)
        self.assertEqual(writer("f = open('f', 'r+b', 0)"), "ok")
        for letter, close, text in (("n", "os.close(os.dup(f.fileno()))", "nld"),
                                    ("e", "os.system('true')", "ned"),
                                    ("w", "open('f', 'r+').close()", "new")):
            self.assertEqual(writer(f"f.write(b'{letter}'); {close}"), "ok")
            self.assertEqual((self.b / "f").read_text(), text)

    def test_an_emptiers_last_close_publishes_it_even_if_that_is_of_an_older_descriptor(self):
        (self.a / "f").write_text("old")
        emptier, other = Holder(self, self.a), Holder(self, self.a)
        self.assertEqual(emptier("f = open('f', 'r+b', 0); open('f', 'wb').close(); f.write(b'new')"), "ok")
        self.assertEqual(other("f = open('f', 'r+b')"), "ok")
        self.assertEqual(emptier("f.close()"), "ok")
        self.assertEqual((self.b / "f").read_text(), "new")

    def test_an_exclusive_file_shows_once_another_machine_has_been_refused_its_name(self):
        creator = Holder(self, self.a)
        self.assertEqual(creator("f = open('lock', 'xb', 0); f.write(b'half')"), "ok")
        with failing_with(self, errno.EEXIST):
            open(self.b / "lock", "x")
        self.assertEqual((os.listdir(self.b), (self.b / "lock").read_text()), (["lock"], ""))
        self.assertEqual(creator("f.write(b' and half'); f.close()"), "ok")
        self.assertEqual((self.b / "lock").read_text(), "half and half")

    def test_so_does_a_jobs_although_no_lookup_shows_it(self):
        for start, name in ("", "lock"), ("mkdir own; cd own; ", "own/lock"):
            job = self.enterContext(self.cluster.start(
                "run", "--cwd", self.name, "--", "bash", "-c",
                start + "set -C; exec 3> lock; printf half >&3; echo; read; printf ' and half' >&3",
                stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            job.stdout.readline()
            self.assertFalse((self.b / name).exists())
            with failing_with(self, errno.EEXIST):
                open(self.b / name, "x")
            self.assertEqual((self.b / name).read_text(), "")
            job.communicate(b"\n")
            self.assertEqual((job.returncode, (self.b / name).read_text()), (0, "half and half"))

    def test_the_loser_of_a_race_for_a_name_finds_the_file_too(self):
        racers = [Holder(self, folder) for folder in (self.a, self.b)]
        for name in range(30):
            for racer in racers:
                racer.begin(f"f{name} = open('{name}', 'x')")
            self.assertCountEqual([racer.answer() for racer in racers], ["ok", "EEXIST"])
            self.assertEqual([(folder / str(name)).exists() for folder in (self.a, self.b)], [True, True])

    def test_an_edit_shows_on_its_machine_under_the_name_that_another_has_given_its_file(self):
        (self.b / "f").write_text("old")
        writer = Holder(self, self.a)
        self.assertEqual(writer("f = open('f', 'r+b', 0); f.write(b'X')"), "ok")
        os.rename(self.b / "f", self.b / "g")
        self.assertEqual([(folder / "g").read_text() for folder in (self.a, self.b)], ["Xld", "old"])
        self.assertEqual((writer("f.close()"), shell("ls; cat g", self.b)), ("ok", "g\nXld"))

    def test_two_machines_mappings_keep_each_others_bytes_in_one_page(self):
        (self.a / "f").write_bytes(b"." * 10_000)
        writers = [Holder(self, folder) for folder in (self.a, self.b)]
        for writer in writers:
            self.assertEqual(writer("import mmap; f = open('f', 'r+b'); m = mmap.mmap(f.fileno(), 0)"), "ok")
        for own, writer in enumerate(writers):
            writer.begin(f"[(m.__setitem__(at, 65 + {own}), at % 7 or os.stat('f'), at % 13 or m.flush()) "
                         f"for at in range({own}, 10_000, 10)]; m.close(); f.close()")
        self.assertEqual([writer.answer() for writer in writers], ["ok", "ok"])
        self.assertTrue((self.b / "f").read_bytes() == b"AB........" * 1000)

    def test_they_lose_no_store_while_lookups_bring_them_up_to_date(self):
        (self.a / "f").write_bytes(bytes(1 << 16))
        counters = [subprocess.Popen([sys.executable, "-c", COUNTER, str(own)], cwd=folder)
                    for own, folder in enumerate((self.a, self.b))]
        while None in [counter.poll() for counter in counters]:
            os.stat(self.a / "f"), os.stat(self.b / "f")
        self.assertEqual([counter.returncode for counter in counters], [0, 0])
        words = memoryview((self.a / "f").read_bytes()).cast("I")
        self.assertEqual([sum(words[own::64]) for own in (0, 1)], [40_000] * 2)

    def test_the_version_before_a_file_that_grew_while_it_was_open_is_the_one_to_restore(self):
        for script in "{ sync f; printf ne; sync f; printf w; } > f", "sh -c 'printf new >&2' 2> f":
            (self.b / "f").write_text("old")
            shell(script, self.a)
            self.assertEqual((self.b / "f").read_text(), "new")
            self.cluster.run("restore", f"{self.name}/f")
            self.assertEqual((self.b / "f").read_text(), "old")

    def test_a_rename_or_a_link_publishes_a_mappings_stores(self):
        for change in os.rename, os.link:
            with open(self.a / "t", "w+b", 0) as file:
                file.truncate(5)
                with mmap.mmap(file.fileno(), 5) as pages:
                    pages[:] = b"whole"
                    change(self.a / "t", self.a / change.__name__)
                    self.assertEqual((self.b / change.__name__).read_text(), "whole")

    def test_a_store_after_a_link_is_refused_and_kept(self):
        with failing_with(self, errno.EACCES), open(self.a / "t", "w+b", 0) as file:
            file.write(b"first")
            with mmap.mmap(file.fileno(), 5) as pages:
                os.link(self.a / "t", self.a / "f")
                pages[:] = b"later"
        self.assertEqual((self.b / "f").read_text(), "first")
        self.assertEqual(eventually(lambda: self.unfinished("t")), [b"later"])

    def test_a_truncation_cuts_what_another_machine_has_added_before_it_but_not_after(self):
        for is_before, text in (True, "newe"), (False, "newer and longer"):
            (self.a / "f").write_text("old")
            with open(self.a / "f", "r+b", 0) as file:
                steps = [lambda: (self.b / "f").write_text("later and longer"), lambda: file.truncate(4)]
                file.write(b"new")
                for step in steps if is_before else reversed(steps):
                    step()
            self.assertEqual((self.b / "f").read_text(), text)

    def test_a_crashed_file_is_dropped_at_once_although_a_helper_has_it(self):
        (self.b / "f").write_text("old")
        shell("""ulimit -c 0; exec 5<> <(:)
                 bash -c 'exec > f; read <&5 2> /dev/null & echo half; kill -SEGV $$' || mv f f.bad
                 echo >&5""", self.a)
        self.assertEqual(shell("ls; cat f.bad", self.b), "f.bad\nold")
        self.assertEqual(eventually(lambda: self.unfinished("f")), [b"half\n"])

    def test_an_earlier_openers_end_says_nothing_of_a_file_that_has_been_emptied_since(self):
        for way, is_killed in ("w", True), ("r+", True), ("w", False):
            (self.b / "f").write_text("old")
            first, second = Holder(self, self.a), Holder(self, self.a)
            self.assertEqual(first(f"f = open('f', '{way}')"), "ok")
            self.assertEqual(second("f = open('f', 'wb', 0); f.write(b'ne')"), "ok")
            first.process.kill() if is_killed else first.begin("os._exit(0)")
            first.process.wait()
            self.assertEqual((self.b / "f").read_text(), "old")
            self.assertEqual((second("f.write(b'w'); f.close()"), (self.b / "f").read_text()), ("ok", "new"))

    def test_a_file_is_private_again_once_its_appender_has_gone(self):
        (self.b / "f").write_text("ol")
        self.assertEqual(Holder(self, self.a)("f = open('f', 'r+')"), "ok")
        shell("printf d >> f; bash -c 'exec > f; echo half; kill -9 $$' || true", self.a)
        self.assertEqual((self.b / "f").read_text(), "old")

    def hold(self):
        """Starts a job that has ended a monitor, and waits for a line of input."""
        (self.b / "f").write_text("old")
        script = "sh -c 'printf held; kill $$' > f || true; touch stamp; echo; read"
        job = self.enterContext(self.cluster.start(
            "run", "--cwd", self.name, "--retries", "0", "--", "bash", "-c", script, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        job.stdout.readline()
        self.assertEqual(shell("ls; cat f", self.b), "f\nstamp\nold")
        return job

    def test_a_held_file_appears_when_its_task_succeeds(self):
        job = self.hold()
        said = job.communicate(b"\n")[1]
        self.assertEqual((job.returncode, (self.b / "f").read_text()), (0, "held"))
        self.assertIn(f"{self.name}/f".encode(), said)

    def test_it_is_still_held_after_a_rename(self):
        for status, left in (3, "old"), (0, "held"):
            (self.b / "f").write_text("old")
            self.job(f"sh -c 'exec > t; printf held; kill $$' || true; mv t f; exit {status}", status=status)
            self.assertEqual(shell("ls; cat f", self.b), f"f\n{left}")

    def test_the_task_fails_if_another_machine_has_replaced_it(self):
        job = self.hold()
        (self.b / "f").write_text("later")
        job.communicate(b"\n")
        self.assertEqual((job.returncode, (self.b / "f").read_text()), (125, "later"))
        self.assertEqual(self.unfinished("f"), [b"held"])

"""What must hold when a name changes while its file is open, on a workstation and in a job alike."""

import fcntl
import os
import select
import stat
import subprocess

from cluster import eventually
from mounts import MountTest, shell
from test_mount_locks import Holder

# It is a stranger to the files of its child, the writer, to which it passes the lines that start with "|".
DRIVER = f"""
import subprocess, sys
writer = subprocess.Popen([sys.executable, "-c", {Holder.PROGRAM!r}], text=True, stdin=-1, stdout=-1)
def own_lines(lines):
    for line in lines:
        if line[0] != "|":
            yield line
            continue
        print(line[1:], end="", file=writer.stdin, flush=True)
        print(writer.stdout.readline(), end="", flush=True)
def sh(script):
    subprocess.run(script, shell=True, check=True, stdin=subprocess.DEVNULL)
sys.stdin = own_lines(sys.stdin)
{Holder.PROGRAM}"""
KILL = "writer.kill(); writer.wait()"


class OpenFilesCases(MountTest):
    """`do` acts on the machine under test, and `self.b` is the other."""

    def start_driver(self) -> "subprocess.Popen[bytes]":
        raise NotImplementedError

    def setUp(self):
        super().setUp()
        self.new_driver()

    def new_driver(self):
        self.driver = self.start_driver()
        self.addCleanup(self.driver.__exit__, None, None, None)

    def ask(self, line):
        self.driver.stdin.write(line.encode() + b"\n")
        self.driver.stdin.flush()
        self.assertTrue(select.select([self.driver.stdout], [], [], 120)[0], line)
        return self.driver.stdout.readline().decode().strip()

    def do(self, *lines):
        for line in lines:
            self.assertEqual(self.ask(line), "ok", line)

    def check_refused(self, line, error="ESTALE"):
        """A job that is told of a close before its save fails instead, and says no more."""
        said = self.driver.communicate(line.encode() + b"\n", timeout=120)[0]
        self.assertTrue(said.decode().strip() == error or self.driver.returncode == 125, said)
        self.new_driver()

    def sees(self, expression):
        return self.ask(f"print({expression}, end=' ')").removesuffix(" ok")

    def check(self, **expected):
        self.assertEqual({path.name: path.read_text() for path in self.b.iterdir()}, expected)

    def check_kept(self, name, text):
        def unfinished():
            past = self.cluster.json("history", f"{self.name}/{name}", status=None)
            past = past if isinstance(past, list) else []
            return [self.cluster.text("cat", each["capability"]) for each in past if each["unfinished"]]

        self.assertEqual(eventually(unfinished), [text])

    def past(self, name):
        versions = self.cluster.json("history", f"{self.name}/{name}")
        return [self.cluster.text("cat", each["capability"]) for each in versions if each.get("capability")]

    def check_locked(self, name):
        with open(self.b / name) as file, self.assertRaises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def test_a_rotated_logs_lines_are_kept_when_its_successor_is_replaced_or_removed(self):
        for change, start in (("printf 'new ' > t; mv t log", "new "), ("touch log; rm log", "")):
            shell("rm -f *; printf old > log", self.b)
            self.do("|f = open('log', 'ab', 0)")
            shell("mv log older", self.b)
            self.do(f"sh({change!r})", "|f.write(b'line'); os.fsync(f); f.close()")
            self.check(log=start + "line", older="old")

    def test_an_open_file_can_be_renamed_onto_a_name_that_another_machine_has_reserved(self):
        for name, before, after in (("closed", "pass", "pass"), ("synced", "pass", "os.fsync(f)"),
                                    ("copied", "os.close(os.dup(f.fileno()))", "pass")):
            with self.subTest(name), open(self.b / name, "xb", 0):
                self.do(f"|f = open('tmp', 'wb', 0); f.write(b'new'); {before}; os.rename('tmp', '{name}')",
                        f"|number = os.fstat(f.fileno()).st_ino; {after}; f.close()",
                        f"|assert os.stat('{name}').st_ino == number")
                self.assertEqual(self.cluster.text("cat", f"{self.name}/{name}"), "new")

    def test_an_edit_follows_its_file_within_its_folder(self):
        shell("printf old > f", self.b)
        self.do("|f = open('f', 'r+b', 0)")
        shell("mv f older", self.b)
        self.do("sh('printf new > t; mv t f')", "|f.write(b'O')", "|f.close()")
        self.check(f="new", older="Old")

    def test_it_is_refused_and_kept_if_its_file_has_left_the_folder(self):
        shell("mkdir d; printf old > f", self.b)
        self.do("|f = open('f', 'r+b', 0)")
        shell("mv f d/older", self.b)
        self.do("sh('printf new > t; mv t f')", "|f.write(b'O')")
        self.check_refused("|f.close()")
        self.assertEqual(shell("cat f d/older", self.b), "newold")
        self.check_kept("f", "Old")

    def test_a_removed_files_writer_does_not_follow_its_names_next_file(self):
        self.do("|f = open('tmp', 'wb', 0); f.write(b'slow'); os.fsync(f)")
        shell("rm tmp", self.b)
        self.do("sh('printf good > tmp; mv tmp final')")
        self.check_refused("|f.write(b'er'); f.close()")
        self.check(final="good")
        self.check_kept("tmp", "slower")

    def test_nor_does_a_private_file_which_goes_to_its_old_name(self):
        shell("printf old > tmp", self.b)
        self.do("|f = open('tmp', 'wb', 0); f.write(b'slow')")
        shell("rm tmp; printf good > tmp; mv tmp final", self.b)
        self.do("|f.write(b'er'); f.close()")
        self.check(final="good", tmp="slower")

    def test_a_writer_does_not_replace_the_file_that_has_taken_its_name(self):
        for last, moved in (("f.truncate(0)", ""), ("f.write(b'er')", "older")):
            self.do("|f = open('f', 'wb', 0); f.write(b'old'); os.fsync(f)")
            shell("mv f moved; printf new > f", self.b)
            self.do(f"|{last}; f.close()")
            self.check(f="new", moved=moved)

    def start_standard_error(self, flag, text):
        self.driver.communicate(timeout=120)
        self.new_driver()
        shell("rm -f *", self.b)
        self.do(f"|os.dup2(os.open('log', os.O_WRONLY | os.O_CREAT | os.{flag}), 2)",
                f"|os.write(2, {text!r}); os.fsync(2)")

    def test_standard_error_goes_on_after_the_lines_of_its_successor_only_if_it_appends(self):
        for flag, left in (("O_APPEND", {"log": "new one two", "older": "old"}),
                           ("O_TRUNC", {"log": "new ", "older": "oldone two"})):
            self.start_standard_error(flag, b"old")
            shell("mv log older; printf 'new ' > log", self.b)
            self.do("|os.write(2, b'one '); os.fsync(2)", "|os.write(2, b'two'); os.fsync(2)")
            self.check(**left)

    def test_it_undoes_no_rotation_and_otherwise_writes_as_on_a_local_disk(self):
        for flag, change, left in (("O_APPEND", "mv log older", {"log": "one two", "older": "old "}),
                                   ("O_APPEND", "truncate -s 0 log", {"log": "one two"}),
                                   ("O_APPEND", "printf 'new ' >> log", {"log": "old new one two"}),
                                   ("O_TRUNC", "mv log older", {"older": "old one two"}),
                                   ("O_TRUNC", "truncate -s 0 log", {"log": "\0\0\0\0one two"}),
                                   ("O_TRUNC", "printf 'new ' >> log", {"log": "old one two"})):
            with self.subTest(flag=flag, change=change):
                self.start_standard_error(flag, b"old ")
                shell(change, self.b)
                self.do("|os.write(2, b'one '); os.fsync(2)", "|os.write(2, b'two'); os.fsync(2)")
                self.check(**left)
                for name, text in left.items():
                    self.assertEqual(self.sees(f"repr(open('{name}').read())"), repr(text))

    def test_so_it_does_if_it_is_being_read_or_its_writer_takes_a_lock(self):
        lock = "|lock = open('lock', 'a'); fcntl.flock(lock, fcntl.LOCK_EX); lock.close()"
        for step in "reader = open('log'); reader.read(); reader.read()", lock, "|fcntl.flock(2, 2)":
            for flag, change, left in (("O_APPEND", "printf 'new ' >> log", "old new "),
                                       ("O_APPEND", "truncate -s 0 log", ""),
                                       ("O_TRUNC", "printf 'new ' >> log", "old "),
                                       ("O_TRUNC", "truncate -s 0 log", "\0" * 4)):
                with self.subTest(step=step, flag=flag, change=change):
                    self.start_standard_error(flag, b"old ")
                    self.do(step)
                    shell(change, self.b)
                    for word in "one ", "two ", "three":
                        self.do(step.replace("open('log')", "reader"),
                                f"|os.write(2, b'{word}'); os.fsync(2)")
                    self.assertEqual((self.b / "log").read_text(), left + "one two three")
                    self.do("|os.close(2)")

    def test_truncating_an_open_log_erases_no_later_line(self):
        for unsaved in (b"", b"unsaved"):
            shell("printf old > log", self.b)
            self.do(f"|f = open('log', 'ab', 0); f.write({unsaved!r})", "os.truncate('log', 0)")
            self.check(log="")
            shell("printf later >> log", self.b)
            self.do("|f.close()")
            self.check(log="later")

    def test_a_truncation_outlives_whoever_has_the_file_open(self):
        for edit, cut in ((b"", "os.truncate('f', 2)"), (b"", "sh('truncate -s 2 f')"),
                          (b"X", "os.truncate('f', 2)")):
            shell("printf good > f", self.b)
            self.do(f"|f = open('f', 'r+b', 0); f.write({edit!r})", cut)
            self.check(f="Xo" if edit else "go")
            self.do(KILL)
            self.check(f="Xo" if edit else "go")
            self.new_driver()

    def test_so_does_emptying_it_by_an_open(self):
        for edit in (b"", b"X"):
            for empty in ("sh(': > f')", "sh('cp /dev/null f')", "sh('truncate -s 0 f')",
                          "open('f', 'w').close()"):
                shell("printf good > f", self.b)
                self.do(f"|f = open('f', 'r+b', 0); f.write({edit!r})", empty)
                self.check(f="")
                self.do("|os.pwrite(f.fileno(), b'later', 0); f.close()")
                self.check(f="later")

    def test_so_does_any_change_that_has_been_closed(self):
        for change in ("printf news > f", "printf news | dd of=f bs=4096 conv=notrunc status=none"):
            shell("printf good > f", self.b)
            self.do("|idle = open('f', 'r+b')", f"sh({change!r})")
            self.check(f="news")
            self.do(KILL)
            self.check(f="news")
            self.new_driver()

    def test_a_close_publishes_another_programs_part_of_the_same_edit_too(self):
        shell("printf good > f", self.b)
        self.do("|f = open('f', 'r+b', 0); f.write(b'ne')",
                "os.pwrite(f := os.open('f', os.O_RDWR), b's', 3); os.close(f)")
        self.check(f="neos")
        self.do("|f.write(b'w'); f.close()")
        self.check(f="news")

    def test_a_file_is_emptied_even_by_the_program_that_has_opened_it_for_a_child(self):
        shell("printf good > f", self.b)
        self.do("f = open('f', 'r+b'); child = subprocess.Popen('cat', stdin=-1, stdout=f); f.close()",
                "open('f', 'w').close()")
        self.check(f="")
        self.do("child.communicate()")

    def test_an_edit_goes_on_after_a_truncation(self):
        shell("printf good > f", self.b)
        self.do("|f = open('f', 'r+b', 0); f.write(b'n')", "os.truncate('f', 2)", "|f.close()")
        self.check(f="no")

    def test_renaming_a_new_log_erases_no_later_line(self):
        for before in ("printf old > log", "rm log"):
            shell(before, self.b)
            self.do("|f = open('new', 'ab', 0); f.write(b'head '); os.rename('new', 'log')")
            self.check(log="head ")
            shell("printf later >> log", self.b)
            self.do("|f.close()")
            self.check(log="head later")

    def test_nor_does_renaming_a_file_that_is_not_known_to_be_a_log(self):
        for before in ("printf old > log", "printf old >> log"):
            for move in ("os.rename('new', 'log')", "os.close(os.dup(f.fileno())); os.system('mv new log')"):
                shell(f"rm -f log; {before}", self.b)
                self.do(f"|f = open('new', 'wb', 0); f.write(b'head '); {move}")
                shell("printf 'later ' >> log", self.b)
                self.do("|f.close()")
                self.check(log="head later ")

    def test_such_a_file_goes_on_as_a_shared_log_only_if_it_appends(self):
        for way, text in (("ab", "head one two tail"), ("wb", "head tailtwo ")):
            shell("printf old > log", self.b)
            self.do(f"|f = open('new', '{way}', 0); f.write(b'head '); os.rename('new', 'log')")
            shell("printf 'one ' >> log", self.b)
            self.do("|os.fsync(f)")
            shell("printf 'two ' >> log", self.b)
            self.do("|f.write(b'tail'); f.close()")
            self.check(log=text)

    def test_it_does_not_get_what_its_own_machine_adds_to_the_replaced_file(self):
        shell("printf old > log", self.b)
        self.do("old = open('log', 'ab', 0)",
                "|f = open('new', 'wb', 0); f.write(b'new'); os.rename('new', 'log')",
                "old.write(b'er'); old.close()", "|f.close()")
        self.check(log="new")

    def test_but_it_gets_what_others_add_between_those_lines(self):
        for end in ("old.write(b'3'); old.close()", "old.write(b'3')"):
            shell("printf old > log", self.b)
            self.do("old = open('log', 'ab', 0); old.write(b'1')",
                    "|f = open('new', 'wb', 0); f.write(b'head '); os.rename('new', 'log')", "os.fsync(old)")
            shell("printf 'one ' >> log", self.b)
            self.do("old.write(b'2'); os.fsync(old)")
            shell("printf two >> log", self.b)
            self.do(end, "|f.close()", "old.close()")
            self.check(log="head one two")

    def test_its_close_does_not_undo_a_log_that_has_begun_since(self):
        for name, begin, text in (("1", "printf theirs >> 1", "ourstheirs"),
                                  ("2", "env printf theirs > 2 2>&1", "theirs"),
                                  ("3", "printf theirs >> t; mv t 3", "theirs")):
            shell("printf old > 3", self.b)
            self.do(f"|f = open('new', 'wb', 0); f.write(b'ours'); os.rename('new', '{name}')")
            self.assertEqual((self.b / name).read_text(), "ours")
            shell(begin, self.b)
            self.do("|f.close()")
            self.assertEqual((self.b / name).read_text(), text)

    def test_nor_any_other_version(self):
        for end in ("f.close()", "os.fsync(f); f.close()"):
            self.do("|f = open('new', 'wb', 0); f.write(b'ours'); os.rename('new', 'f')")
            shell("printf 'ours or theirs' > f", self.b)
            self.do(f"|{end}")
            self.check(f="ours or theirs")

    def test_a_rename_during_a_rewrite_publishes_it_and_leaves_the_good_version_in_the_history(self):
        shell("printf good > frame; printf older > backup", self.b)
        self.do("|f = open('frame', 'wb', 0); f.write(b'half'); os.close(os.dup(f.fileno()))")
        self.check(frame="good", backup="older")
        self.do("os.rename('frame', 'backup')")
        self.check(backup="half")
        self.do(KILL)
        self.check(backup="half")
        self.assertIn("good", self.past("frame"))

    def test_so_does_a_hard_link_after_which_the_writer_is_refused(self):
        for way, text in (("wb", "ne"), ("r+b", "neod")):
            for end in ("|f.close()", KILL):
                shell("rm -f *; printf good > frame", self.b)
                self.do(f"|f = open('frame', '{way}', 0); f.write(b'ne')", "os.link('frame', 'backup')")
                self.check(frame=text, backup=text)
                self.assertEqual(self.ask("|f.write(b'w')"), "EACCES")
                self.do(end)
                self.check(frame=text, backup=text)
                self.assertIn("good", self.past("frame"))
                self.new_driver()

    def test_a_link_has_a_finished_change_although_the_file_has_an_idle_opener(self):
        for way in ("r+b", "wb"):
            shell("rm -f *; printf old > f", self.b)
            self.do("|idle = open('f', 'r+b')",
                    f"""sh("python3 -c \\"open('f', '{way}').write(b'new')\\"")""",
                    "os.link('f', 'g')", "|idle.close()")
            self.check(f="new", g="new")

    def test_a_rewrite_follows_its_file_if_a_link_and_a_removal_move_that(self):
        for away, left in (("rm f", {}), ("printf next > t; mv t f", {"f": "next"})):
            for end, text in (("|f.write(b'er'); f.close()", "newer"), (KILL, "new")):
                shell("rm -f *; printf old > f", self.b)
                self.do("|f = open('f', 'wb', 0); f.write(b'new'); os.close(os.dup(f.fileno()))",
                        f"sh('ln f g; {away}')")
                self.assertEqual(self.sees("open('g').read()"), "new")
                self.check(g="new", **left)
                self.do(end)
                self.check(g=text, **left)
                self.new_driver()

    def test_so_does_a_writer_that_has_nothing_unsaved(self):
        for away, left in (("rm f", {}), ("printf next > t; mv t f", {"f": "next"})):
            for mode, text in (("ab", "oldN"), ("r+b", "Nld"), ("wb", "N")):
                shell("rm -f *; printf old > f", self.b)
                self.do(f"|f = open('f', '{mode}', 0); os.fsync(f)", f"sh('ln f g; {away}')",
                        "|f.write(b'N'); f.close()")
                self.assertEqual(self.sees("sorted(os.listdir())"), str(sorted(["g", *left])))
                self.check(g=text, **left)

    def test_it_is_kept_if_the_file_has_two_names_left(self):
        shell("printf old > f", self.b)
        self.do("|f = open('f', 'wb', 0); f.write(b'new')", "sh('ln f g; ln f h; rm f')", "|f.close()")
        self.check(g="new", h="new")

    def test_a_draft_hides_no_change_of_its_name(self):
        for way, change, seen, left in (("r+b", "mv f g; printf new > f", "new", {"f": "new", "g": "Xld"}),
                                        ("wb", "mv f g; printf new > f", "new", {"f": "X", "g": "old"}),
                                        ("r+b", "printf new > f", "Xew", {"f": "Xew"}),
                                        ("r+b", "rm f", "ENOENT", {})):
            with self.subTest(way=way, change=change):
                shell("rm -f *; printf old > f", self.b)
                self.do(f"|f = open('f', '{way}', 0); f.write(b'X')")
                shell(change, self.b)
                self.assertEqual(self.sees("sorted(os.listdir())"), str(sorted(os.listdir(self.b))))
                self.assertEqual(self.sees("open('f').read()"), seen)
                (self.do if left else self.check_refused)("|f.close()")
                self.check(**left)

    def test_a_rewrite_whose_name_was_freed_undoes_no_later_change(self):
        for change, left in (("printf later >> f", {"f": "new later"}), ("rm f", {}),
                             ("printf later > t; mv t f", {"f": "later"}), ("mv f h", {"h": "new "})):
            shell("rm -f *; printf old > f", self.b)
            self.do("|f = open('f', 'wb', 0); f.write(b'new ')")
            shell("mv f g", self.b)
            self.do(f"sh({change!r})", "|f.close()")
            self.check(g="old", **left)

    def test_nor_does_one_that_has_been_closed_while_a_child_keeps_it(self):
        shell("printf old > f", self.b)
        self.do("|f = open('f', 'wb', 0); f.write(b'new ')",
                "|import subprocess; child = subprocess.Popen('cat', stdin=-1, pass_fds=[f.fileno()])")
        shell("printf theirs > t; mv t f", self.b)
        self.do("|f.close()", "sh('printf later >> f')", "|child.communicate()")
        self.check(f="new later")

    def test_a_closed_file_outlives_a_worker_that_was_forked_while_it_was_open(self):
        for name in ("tmp", "f"):
            shell("printf old > f", self.b)
            self.do(f"|f = open('{name}', 'w'); r, w = os.pipe()",
                    "|worker = os.fork() or (os.close(w), os.read(r, 1), os._exit(0))",
                    "|f.write('new'); f.close()")
            if name == "tmp":
                self.do("|os.rename('tmp', 'f')")
                self.check(f="new")
            self.do("|os.kill(worker, 9); os.wait()")
            self.check(f="new")

    def test_a_rename_before_the_close_leaves_the_good_version_in_the_history(self):
        for left, before, rename in (("stale", "pass", "|os.system('mv tmp f; true')"),
                                     ("", "pass", "os.rename('tmp', 'f')"),
                                     ("", "idle = open('f', 'r+')", "|os.rename('tmp', 'f')")):
            with self.subTest(rename):
                self.new_driver()
                shell(f"printf good > f; printf '{left}' > tmp", self.b)
                self.do(before, "|f = open('tmp', 'wb', 0); f.write(b'half')", rename, KILL)
                self.check(f="half")
                self.assertEqual(self.past("f")[-1], "good")

    def test_the_writer_of_a_file_that_is_replaced_in_that_way_closes_as_usual(self):
        for way in ("r+b", "wb"):
            shell("printf old > f", self.b)
            self.do(f"old = open('f', '{way}', 0); old.write(b'X')",
                    "|f = open('tmp', 'wb', 0); f.write(b'new'); os.rename('tmp', 'f'); f.close()")
            self.check(f="new")
            self.do("old.close()")
            self.check(f="new")

    def test_an_idle_opener_does_not_make_a_killed_writers_truncation_count(self):
        shell("printf good > f", self.b)
        self.do("idle = open('f', 'r+')",
                "|f = open('f', 'r+b', 0); f.truncate(0); os.close(os.dup(f.fileno())); f.write(b'x')", KILL)
        self.check(f="good")

    def test_nor_does_its_own_second_open(self):
        for empty in ("open('f', 'wb').close()", "g = open('f', 'r+b'); g.truncate(0); g.close()"):
            shell("printf good > f", self.b)
            self.do(f"|f = open('f', 'r+b', 0); {empty}")
            self.check(f="good")
            self.do("|f.write(b'x')", KILL)
            self.check(f="good")
            self.new_driver()

    def test_an_emptied_file_is_published_once_one_opener_has_closed_all_its_copies(self):
        for who, text in (("|", "good"), ("", "")):
            shell("printf good > f", self.b)
            self.do(f"{who}first = open('f', 'wb')", "|f = open('f', 'r+b', 0)", f"{who}first.close()")
            self.check(f=text)
            self.do("|f.write(b'new'); f.close()")
            self.check(f="new")

    def test_a_draft_shows_again_once_its_file_is_back(self):
        shell("printf old > f", self.b)
        self.do("|f = open('f', 'r+b', 0); f.write(b'X')")
        for change, seen in (("mv f g", "ENOENT"), ("mv g f", "Xld")):
            shell(change, self.b)
            self.assertEqual(self.sees("open('f').read()"), seen)
        self.do("|f.close()")
        self.check(f="Xld")

    def test_a_mode_and_a_time_are_published_with_an_edit_however_that_ends(self):
        for end in ("|f.close()", KILL):
            shell("printf good > f; chmod 644 f", self.b)
            self.do("|f = open('f', 'r+b', 0); f.write(b'X')", "os.chmod('f', 0o600); os.utime('f', (5, 5))",
                    end)
            seen = (self.b / "f").stat()
            self.assertEqual((stat.S_IMODE(seen.st_mode), seen.st_mtime), (0o600, 5))
            self.check(f="Xood")

    def test_a_killed_copier_leaves_the_old_version_its_time(self):
        shell("printf good > f; touch -d @5 f", self.b)
        self.do("|f = open('f', 'wb', 0); f.write(b'copy'); os.utime(f.fileno(), (9, 9))", KILL)
        self.assertEqual((self.b / "f").stat().st_mtime, 5)

    def test_a_name_goes_although_another_machine_has_made_it_since_it_was_opened(self):
        for change, left in (("os.unlink('f')", {}), ("|os.rename('f', 'g')", {"g": "ours"}),
                             ("os.rename('f', 'g')", {"g": "ours"})):
            for way in ("wb", "xb"):
                self.do(f"|f = open('f', '{way}', 0); f.write(b'ours')")
                shell("printf theirs > f", self.b)
                self.do(change)
                self.assertNotIn("f", os.listdir(self.b))
                self.do("|f.close()")
                self.check(**left)

    def test_renaming_an_edit_of_an_empty_file_keeps_the_rest_of_anothers_save(self):
        shell("touch f", self.b)
        self.do("|f = open('f', 'r+b', 0)")
        shell("printf saved > f", self.b)
        self.do("|f.write(b'edit'); os.rename('f', 'g')", "|f.close()")
        self.check(g="editd")

    def test_a_folder_is_empty_although_a_file_is_being_written_in_the_last_of_its_name(self):
        self.do("os.mkdir('d')", "|f = open('d/f', 'wb', 0); f.write(b'text')")
        shell("mv d e; mkdir d", self.b)
        self.do("os.rmdir('d')", "|f.close()")
        self.assertEqual(shell("ls; cat e/f", self.b), "e\ntext")

    def test_so_is_one_from_which_another_machine_has_removed_a_file_that_is_being_edited(self):
        shell("mkdir d; printf old > d/f", self.b)
        self.do("|f = open('d/f', 'r+b', 0); f.write(b'O')")
        shell("rm d/f", self.b)
        self.do("sh('rm -r d')")
        self.check_refused("|f.close()")
        self.check_kept("f", "Old")

    def test_a_draft_is_kept_above_a_folder_that_has_been_revoked(self):
        shell("mkdir d", self.b)
        self.do("|f = open('d/f', 'wb', 0); f.write(b'work')")
        self.cluster.run("cap", "revoke", self.cluster.text("cap", "show", f"{self.name}/d"))
        self.check_refused("|f.close()", "EACCES")
        self.check_kept("f", "work")

    def revoke_by_name(self):
        for folder in ("d", "d/e"):
            self.cluster.run("cap", "revoke", f"{self.name}/{folder}")

    def test_open_files_outlast_a_revocation_by_a_name_in_reach(self):
        shell("mkdir -p d/e; cd d/e; printf old > log; printf old > edit; printf old > again", self.b)
        for name, mode, text in (("new", "wb", "N"), ("log", "ab", "oldN"), ("edit", "r+b", "Nld"),
                                 ("again", "wb", "N")):
            self.do(f"|f = open('d/e/{name}', '{mode}', 0); f.write(b'N')")
            self.revoke_by_name()
            self.do("|f.close()")
            self.assertEqual(self.cluster.text("cat", f"{self.name}/d/e/{name}"), text)

    def test_so_do_files_that_are_only_mapped_or_have_been_closed_once(self):
        shell("mkdir -p d/e", self.b)
        closed_once = "f.write(b'new'); os.close(os.dup(f.fileno()))"
        mapped = "f.truncate(3); m = mmap.mmap(f.fileno(), 3); f.close()"
        for name, before, after in (
                ("mapped", mapped, "m[:] = b'new'; m.close()"),
                ("closed", closed_once, "f.close()"),
                ("written", closed_once, "os.pwrite(f.fileno(), b'n', 0); f.close()"),
                ("synced", closed_once, "os.pwrite(f.fileno(), b'n', 0); os.fsync(f); f.close()")):
            with self.subTest(name):
                self.do(f"|f = open('d/e/{name}', 'w+b', 0); {before}")
                # After this look, the mount must ask whether the servers have named the file.
                shell(f"stat d/e/{name} || true", self.b)
                self.revoke_by_name()
                self.do(f"|{after}")
                self.assertEqual(self.cluster.text("cat", f"{self.name}/d/e/{name}"), "new")

    def test_a_lock_after_such_a_revocation_gives_the_latest_version(self):
        shell("mkdir -p d/e; printf old > d/e/f", self.b)
        self.do("import fcntl; f = open('d/e/f', 'r+b', 0)")
        self.revoke_by_name()
        shell("printf new 1<> d/e/f", self.b)
        self.do("fcntl.lockf(f, fcntl.LOCK_EX)", "assert f.read() == b'new'", "f.close()")

    def test_so_does_the_present_folder(self):
        shell("mkdir -p d/e; printf old > d/e/f", self.b)
        self.do("os.chdir('d/e'); here = os.getcwd()")
        for line in ("assert os.listdir() == ['f']", "assert open('f').read() == 'old'", "os.mkdir('made')",
                     "os.rename('f', 'made/f')", "sh('echo new > g')", "os.stat(here); os.getcwd()"):
            self.revoke_by_name()
            self.do(line)
        self.assertEqual(self.cluster.text("ls", f"{self.name}/d/e").split(), ["g", "made"])

    def test_an_edit_is_kept_if_its_file_lives_on_under_a_name_from_another_machine(self):
        shell("printf old > f", self.b)
        self.do("|f = open('f', 'r+b', 0); f.write(b'O')")
        shell("ln f g", self.b)
        self.do("os.unlink('f')")
        self.check_refused("|f.close()")
        self.check_kept("f", "Old")

    def test_a_log_adds_nothing_to_the_file_that_has_replaced_it_on_its_own_machine(self):
        shell("printf 'old ' > log", self.b)
        self.do("log = open('log', 'ab', 0)", "|f = open('new', 'wb', 0); f.write(b'half')",
                "os.rename('new', 'log')", KILL, "log.write(b'line'); log.close()")
        self.check(log="half")

    def test_a_new_file_that_an_unlock_has_published_is_locked_as_the_stored_one(self):
        self.do("|one, two = open('one', 'w'), open('two', 'w')")
        shell(": > two", self.b)
        self.do("|fcntl.flock(one, fcntl.LOCK_EX); fcntl.flock(one, fcntl.LOCK_UN)",
                "|fcntl.flock(two, fcntl.LOCK_EX)")
        self.check_locked("two")

    def test_a_file_that_is_renamed_over_another_is_locked_at_its_new_name(self):
        steps = ["|fcntl.flock(f, fcntl.LOCK_EX)", "|f.write(b'new'); os.rename('tmp', 'state')"]
        for order in (steps, steps[::-1]):
            shell("printf old > state", self.b)
            self.do("|f = open('tmp', 'xb', 0)", *order)
            self.check_locked("state")
            self.check(state="new")
            self.do("|f.close()")

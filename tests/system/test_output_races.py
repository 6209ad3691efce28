"""Declared outputs that several processes or machines work on at once."""

import subprocess

from mounts import MountTest, shell
from test_mount_locks import Holder


class RaceTest(MountTest):
    shape = {"workstations": 2, "processors": 2}

    def start_task(self, script: str, output: str, *flags: str) -> "subprocess.Popen[bytes]":
        """Starts a task that runs the script and then waits for `go`. Returns once it waits."""
        task = self.cluster.start("run", "--cwd", self.name, "--output", output, *flags, "--", "sh", "-ec",
                                  f"{script}; echo; until [ -e go ]; do sleep 0.05; done",
                                  stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.enterContext(task)
        self.addCleanup(task.kill)
        assert task.stdout
        self.assertEqual(task.stdout.readline(), b"\n")
        return task

    def replace_after(self, old: str, script: str, lock: str = "") -> tuple[int, str]:
        """The task's status and the output's text, if a workstation saves it before the task ends.

        With `lock`, the workstation makes that folder first, and removes it afterwards.
        """
        shell(f"rm -rf ./*; {old}", self.a)
        task = self.start_task(script, "list")
        save = f"mkdir {lock}; printf theirs > list; rmdir {lock}" if lock else "printf theirs > list"
        shell(f"{save}; touch go", self.a)
        return task.wait(), (self.b / "list").read_text()

    def replace_by_earlier_task(self, old: str, script: str) -> tuple[int, str]:
        """The same if that version is another task's, which wrote it before this one began."""
        shell(f"rm -rf ./*; {old}", self.a)
        earlier = self.start_task("printf theirs > list; touch stamp; echo; "
                                  "until [ -e now ]; do sleep 0.05; done; exit", "list")
        task = self.start_task(script, "list")
        (self.a / "now").touch()
        self.assertEqual((earlier.wait(), shell("cat list; touch go", self.a)), (0, "theirs"))
        return task.wait(), (self.b / "list").read_text()


class OutputRacesTest(RaceTest):
    def test_an_output_can_be_opened_while_it_is_being_renamed_away(self) -> None:
        # Over the turns, the open falls into each round trip of the rename.
        (self.a / "rotate.py").write_text("""if True:
            import os, threading, time
            for turn in range(12):
                with open("out", "w") as out:
                    out.write("first ")
                found = os.open("out", os.O_PATH)
                os.fsync(os.open(".", os.O_RDONLY))
                rename = threading.Thread(target=os.rename, args=("out", f"out.{turn}"))
                rename.start()
                time.sleep(turn * 0.02)
                with open(f"/proc/self/fd/{found}", "a") as out:
                    rename.join()
                    out.write("second ")""")
        self.cluster.run("fault", "net", "--delay", "10ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.job("python3 rotate.py; echo last > out", "--output", "out")
        self.assertEqual(shell("cat out.*", self.b), "first second " * 12)

    def test_a_symlink_at_one_of_several_outputs_only_fails_the_task(self) -> None:
        # The top-level directories are in different groups.
        far = [f"{self.name}-{number}" for number in range(2)]
        for folder in far:
            self.cluster.run("mkdir", folder)
        (self.a / "latest").write_text("old")
        outputs = [word for folder in far for word in ("--output", f"{folder}/f")]
        script = "".join(f"echo new > /wick{folder}/f; " for folder in far) + f"ln -sf ..{far[0]}/f latest"
        done = self.job(script, "--output", "latest", *outputs, status=None)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn(b"symlink", done.stderr)
        self.assertEqual((self.b / "latest").read_text(), "old")
        self.assertTrue(all(node["up"] for node in self.cluster.nodes().values()))

    def test_a_declared_database_waits_for_anothers_transaction(self) -> None:
        for statement, rows in (("insert into t values ('theirs')", "theirs"), ("select * from t", "task")):
            shell("rm -f go db; sqlite3 db 'create table t(x)'", self.a)
            task = self.start_task("sqlite3 db \"insert into t values ('task')\"", "db")
            other = Holder(self, self.a)
            self.assertEqual(other("d = sqlite3.connect('db', isolation_level=None)"), "ok")
            self.assertEqual(other(f"d.execute('begin'); d.execute({statement!r}).fetchall()"), "ok")
            (self.a / "go").touch()
            with self.assertRaises(subprocess.TimeoutExpired):
                task.wait(2)
            self.assertEqual(other("d.execute('commit'); d.close()"), "ok")
            self.assertEqual(task.wait(), 0 if rows == "task" else 125)
            found = shell("sqlite3 db 'select * from t; pragma integrity_check'", self.b)
            self.assertEqual(found, f"{rows}\nok\n")

    def test_a_write_ahead_log_is_not_left_beside_anothers_database(self) -> None:
        # A process that exits without closing leaves its commit in the log alone.
        (self.a / "add.py").write_text("""if True:
            import os, sqlite3, sys
            database = sqlite3.connect("db", isolation_level=None)
            database.execute("insert into t values (?)", sys.argv[1:2])
            if sys.argv[2] == "closes":
                database.close()
            os._exit(0)""")
        for slow, quick in (("exits", "closes"), ("closes", "exits"), ("exits", "exits")):
            with self.subTest(slow=slow, quick=quick):
                shell("rm -f go db*; sqlite3 db 'pragma journal_mode = wal; create table t(x)'", self.a)
                task = self.start_task(f"python3 add.py slow {slow}", "db")
                self.job(f"python3 add.py quick {quick}", "--output=db")
                (self.a / "go").touch()
                self.assertEqual(task.wait(), 125)
                self.job(f"python3 add.py slow {slow}", "--output=db")
                found = shell("sqlite3 db 'select * from t; pragma integrity_check'", self.b)
                self.assertEqual(found, "quick\nslow\nok\n")

    def test_of_two_tasks_that_rewrite_an_output_under_a_lock_one_fails(self) -> None:
        for start in ("echo old > list", ""):
            for ending in ("cat new.$0 > list", "mv new.$0 list"):
                shell(f"rm -f go list; {start}", self.a)
                update = f"flock lock sh -c '(cat list || true; echo $0) > new.$0; {ending}'"
                tasks = {name: self.start_task(f"{update} {name}", "list") for name in ("one", "two")}
                (self.a / "go").touch()
                succeeded = [name for name, task in tasks.items() if task.wait() == 0]
                self.assertEqual(len(succeeded), 1, (start, ending))
                self.assertEqual((self.b / "list").read_text().split(), ["old"] * bool(start) + succeeded)

    def test_a_frame_that_was_only_written_under_a_lock_does_not_wait_for_its_next_holder(self) -> None:
        (self.a / "frame").write_text("old")
        task = self.start_task("flock gpu sh -c 'echo new > frame; cat frame > /tmp/copy'", "frame")
        other = Holder(self, self.a)
        self.assertEqual(other("lock = open('gpu'); fcntl.flock(lock, fcntl.LOCK_EX)"), "ok")
        (self.a / "go").touch()
        self.assertEqual(task.wait(), 0)
        self.assertEqual((self.b / "frame").read_text(), "new\n")

    def test_of_two_tasks_that_open_an_output_and_then_lock_it_one_fails(self) -> None:
        (self.a / "add.py").write_text("""if True:
            import fcntl, sys
            with open("list", sys.argv[1]) as file, open(sys.argv[3], "a") as lock:
                getattr(fcntl, sys.argv[2])(lock, fcntl.LOCK_EX)
                file.seek(0)
                text = file.read()
                file.seek(0)
                file.truncate()
                file.write(text + "+")
                file.flush()""")
        for old, way in (("old", "r+ flock list"), ("old", "r+ lockf list"), ("old", "a+ flock lock"),
                         ("", "a+ flock list")):
            shell("rm -f go list; [ -z $1 ] || printf $1 > list", self.a, old)
            tasks = [self.start_task(f"python3 add.py {way}", "list") for _ in range(2)]
            (self.a / "go").touch()
            self.assertCountEqual([task.wait() for task in tasks], [0, 125], way)
            self.assertEqual((self.b / "list").read_text(), old + "+")

    def update_under_lock_files(self, old: str) -> None:
        read = "text=$(cat list || true)"
        updates = [f"{take}; {read}; {write}; {release}" for take, write, release in (
            ("(set -C; : > lock)", "printf $text+ > list", "rm lock"),
            ("mkdir lock", "printf $text+ > lock/new; mv lock/new list", "rmdir lock"),
            ("ln -s me lock", "rm -f list; printf $text+ > list", "rm lock"),
            (": > me; ln me lock", "printf $text+ > list", "mv lock gone; rm gone me"),
            ("(set -C; : > list.lock)", "printf $text+ > list.lock", "mv list.lock list"))]
        for update in updates:
            shell("rm -f go list; [ -z $1 ] || printf $1 > list", self.a, old)
            tasks = [self.start_task(update, "list") for _ in range(2)]
            (self.a / "go").touch()
            self.assertCountEqual([task.wait() for task in tasks], [0, 125], update)
            self.assertEqual((self.b / "list").read_text(), old + "+", update)

    def test_so_does_one_of_two_that_make_a_lock_file(self) -> None:
        self.update_under_lock_files("old")

    def test_so_it_does_if_the_output_is_new(self) -> None:
        self.update_under_lock_files("")

    def append_a_count_under_a_lock_file(self, update: str) -> None:
        shell("rm -f go; : > list", self.a)
        tasks = [self.start_task(f"mkdir lock; {update}; rmdir lock", "list") for _ in range(2)]
        (self.a / "go").touch()
        self.assertCountEqual([task.wait() for task in tasks], [0, 125])
        self.assertEqual((self.b / "list").read_text(), "0\n")

    def test_so_it_does_if_they_read_an_empty_output_and_append(self) -> None:
        self.append_a_count_under_a_lock_file("count=$(wc -l < list); echo $count >> list")

    def test_so_it_does_if_they_use_one_descriptor_for_both(self) -> None:
        self.append_a_count_under_a_lock_file(
            """python3 -c 'f = open("list", "a+"); f.seek(0); print(len(f.readlines()), file=f)'""")

    def test_a_tasks_reader_sees_what_it_commits_to_a_declared_database(self) -> None:
        shell("sqlite3 db 'create table t(x)'", self.a)
        (self.a / "both.py").write_text("""if True:
            import sqlite3
            reader = sqlite3.connect("file:db?mode=ro", uri=True)
            reader.execute("select * from t").fetchall()
            with sqlite3.connect("db") as writer:
                writer.execute("insert into t values (1)")
            print(len(reader.execute("select * from t").fetchall()))""")
        self.assertEqual(self.job("python3 both.py", "--output", "db").stdout, b"1\n")

    def test_so_it_does_as_the_database_grows_and_shrinks(self) -> None:
        (self.a / "both.py").write_text("""if True:
            import sqlite3, sys
            reader = sqlite3.connect("file:db?mode=ro", uri=True)
            reader.execute(f"pragma mmap_size = {sys.argv[1]}")
            for turn in range(1, 9):
                writer = sqlite3.connect("db", isolation_level=None)
                writer.execute("insert into t values (randomblob(100000))")
                if turn % 3 == 0:
                    writer.executescript("update t set x = 1; vacuum")
                writer.close()
                assert reader.execute("select count(*) from t").fetchall() == [(turn,)]
                assert reader.execute("pragma integrity_check").fetchall() == [("ok",)]""")
        for journal, mapped in (("delete", 0), ("delete", 1 << 24), ("wal", 0)):
            shell(f"rm -f db*; sqlite3 db 'pragma journal_mode = {journal}; create table t(x)'", self.a)
            self.job(f"python3 both.py {mapped}", "--output", "db")
            found = shell("sqlite3 db 'select count(*) from t; pragma integrity_check'", self.b)
            self.assertEqual(found, "8\nok\n")

    def test_an_empty_output_can_be_mapped_once_it_has_grown(self) -> None:
        (self.a / "list").touch()
        (self.a / "map.py").write_text("""if True:
            import mmap
            reader = open("list", "rb")
            with open("list", "a") as writer:
                writer.write("grown")
            print(mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ)[:].decode())""")
        self.assertEqual(self.job("python3 map.py", "--output", "list").stdout, b"grown\n")

    def test_only_an_open_that_reads_binds_an_output(self) -> None:
        for old in ("printf old > list", ": > list", "head -c 5M /dev/urandom > list"):
            with self.subTest(old):
                # POV-Ray tests for its output like this.
                for unread in (": < list; rm list; printf ours > list",
                               ": < list; printf ours > list; cat list > /dev/null"):
                    self.assertEqual(self.replace_after(old, unread), (0, "ours"), unread)
                for read in ("cat list > /dev/null", "cp list /tmp/t", "cat 0<> list > /dev/null",
                             "exec 3< list; rm list; cat <&3 > /dev/null"):
                    script = f": < list; {read}; printf ours > list"
                    self.assertEqual(self.replace_after(old, script), (125, "theirs"), read)

    def test_so_does_reading_through_a_symlink_that_is_then_replaced(self) -> None:
        for script, status, text in (("sed -i s/old/ours/ list", 125, "theirs"),
                                     ("rm list; printf ours > list", 0, "ours")):
            shell("rm -rf ./*; printf old > first; ln -s first list", self.a)
            task = self.start_task(script, "list")
            shell("printf theirs > t; mv t list; touch go", self.a)
            self.assertEqual((task.wait(), (self.b / "list").read_text()), (status, text))
        shell("ln -sf first list", self.a)
        self.job("sed -i s/old/ours/ list", "--output=list")
        self.assertEqual(shell("cat first list", self.b), "oldours")

    def test_or_through_two_symlinks(self) -> None:
        shell("printf old > first; ln -s first second; ln -s second list", self.a)
        task = self.start_task("sed -i s/old/ours/ list", "list")
        shell("printf theirs > t; mv t list; touch go", self.a)
        self.assertEqual((task.wait(), (self.b / "list").read_text()), (125, "theirs"))

    def test_nor_may_it_hide_what_was_written_through_the_symlink(self) -> None:
        found = self.replace_after("printf old > first; ln -s first list", "sed -i s/old/ours/ list")
        self.assertEqual(found, (125, "theirs"))

    def test_but_reading_its_target_by_name_does_not(self) -> None:
        shell("printf old > first; ln -s first list", self.a)
        task = self.start_task("cat first > /tmp/t; rm list; printf ours > list", "list")
        shell("printf theirs > t; mv t list; touch go", self.a)
        self.assertEqual((task.wait(), (self.b / "list").read_text()), (0, "ours"))

    def test_a_symlink_that_a_failed_task_replaced_is_outdated(self) -> None:
        for write in ("printf new > t; mv t list", "rm list; printf new > list"):
            shell("rm -rf ./*; printf old > first; ln -s first list", self.a)
            script = f"[ -e stamp ] || {{ {write}; touch stamp; exit 1; }}"
            self.job(script, "--output=list", status=1)
            self.job(script, "--output=list", status=125)
            shell("touch -h list", self.a)
            self.job(script, "--output=list")

    def test_so_does_reading_through_a_mapping(self) -> None:
        read = "import mmap, os; mmap.mmap(os.open('list', os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]"
        script = f'python3 -c "{read}"; printf ours > list'
        self.assertEqual(self.replace_after("printf old > list", script), (125, "theirs"))

    def test_a_scratch_folder_binds_no_output_that_was_not_read(self) -> None:
        append = """python3 -c 'with open("list", "a+") as log: log.write("+")'"""
        for old in (":", ": > list", "printf old > list"):
            for write, text in (("printf ours > list", "ours"), (append, "theirs+")):
                script = f"t=$(mktemp -d -p .); {write}; rmdir $t"
                self.assertEqual(self.replace_by_earlier_task(old, script), (0, text), (old, write))

    def test_a_workstation_that_holds_the_lock_file_does_not_undo_a_tasks_update(self) -> None:
        (self.a / "list").write_text("old")
        task = self.start_task("mkdir lock; text=$(cat list); printf $text+ > list; rmdir lock", "list")
        text = shell("mkdir lock; cat list; touch go", self.a)
        succeeded = task.wait() == 0
        shell("printf $1- > list; rmdir lock", self.a, text)
        self.assertEqual((self.b / "list").read_text(), "old+-" if succeeded else "old-")

    def test_a_task_fails_if_what_it_read_was_replaced_before_it_wrote(self) -> None:
        wait = "echo; until [ -e later ]; do sleep 0.05; done"
        for script in (f"cat list > /tmp/t; {wait}; cat /tmp/t > list",
                       f"cat list > /tmp/t; {wait}; dd if=/tmp/t of=list conv=notrunc",
                       f"mv list aside; {wait}; cat aside > list",
                       f"mkdir lock; cat list > /tmp/t; {wait}; cat list; cp /tmp/t list; rmdir lock",
                       f"mkdir lock; cat list > /tmp/t; cat /tmp/t >> list; rmdir lock; {wait}"):
            with self.subTest(script):
                shell("rm -f later; touch go; printf old > list", self.a)
                task = self.start_task(script, "list")
                # A lock counts once another has taken it too.
                shell("printf theirs > list; rm go; touch later; until mkdir lock; do sleep 0.01; done; "
                      "rmdir lock; touch go", self.a)
                self.assertEqual(task.wait(), 125)
                self.assertEqual((self.b / "list").read_text(), "theirs")

    def test_so_it_does_if_it_has_claimed_the_folder_by_then(self) -> None:
        ending = "echo; until [ -e later ]; do sleep 0.05; done; for n in $(seq 50); do echo > own/$n; done"
        for lock in ("flock lock", ""):
            shell("rm -rf later own; mkdir own; touch go; printf old > own/list", self.a)
            task = self.start_task(f"{lock} sh -c 'cat own/list > t; mv t own/list'; {ending}", "own/list")
            shell("printf theirs > own/list; touch later", self.a)
            self.assertEqual(task.wait(), 125, lock)
            self.assertEqual((self.b / "own/list").read_text(), "theirs")

    def test_a_task_succeeds_if_it_undoes_nothing_that_it_built_on(self) -> None:
        wait = "echo; until [ -e later ]; do sleep 0.05; done"
        theirs = "printf theirs > list"
        for old, script, meanwhile, text in (
                ("old", f"grep -q old list; printf ours > list; {wait}", "touch list; chmod +x list", "ours"),
                ("old", f"mkdir d; grep -q old list; {wait}; grep -q theirs list; printf ours > list",
                 theirs, "ours"),
                ("old", f"grep -q old list; printf + >> list; {wait}", "printf - >> list", "old-+"),
                ("old", f"mkdir lock; printf ours > list; {wait}; rmdir lock", theirs, "ours"),
                ("", f"mkdir lock; printf + >> list; rmdir lock; {wait}", theirs, "theirs+"),
                ("", f"mkdir d; rmdir d; printf ours > list; {wait}", theirs, "ours"),
                ("", f"t=$(mktemp -p .); {wait}; printf ours > $t; mv $t list", theirs, "ours")):
            with self.subTest(script):
                shell("rm -rf ./*; touch go; [ -z $1 ] || printf $1 > list", self.a, old)
                task = self.start_task(script, "list")
                shell(f"{meanwhile}; touch later", self.a)
                self.assertEqual(task.wait(), 0)
                self.assertEqual((self.b / "list").read_text(), text)

    def test_a_task_fails_if_another_machine_moves_its_outputs_folder(self) -> None:
        for move in ("mv top/out kept; mkdir top/out", "mv top/out kept",
                     "mv top moved; ln -s moved/out kept"):
            with self.subTest(move):
                shell("rm -rf ./*; mkdir -p top/out; printf old > top/out/f", self.a)
                task = self.start_task("printf new > top/out/f", "top/out/f")
                shell(f"{move}; touch go", self.a)
                self.assertEqual(task.wait(), 125)
                self.assertEqual((self.b / "kept/f").read_text(), "old")

    def test_it_succeeds_if_the_path_still_leads_there(self) -> None:
        for move in ("mv out away; mv away out", "mv out away; ln -s away out"):
            shell("rm -rf ./*; mkdir out", self.a)
            task = self.start_task("printf new > out/f", "out/f")
            shell(f"{move}; touch go", self.a)
            self.assertEqual(task.wait(), 0, move)
            self.assertEqual((self.b / "out/f").read_text(), "new")

    def test_lines_for_a_log_that_was_rotated_start_a_new_one(self) -> None:
        shell("echo old > log", self.a)
        tasks = [self.start_task(f"echo {line} >> log", "log") for line in ("one", "two")]
        shell("mv log log.1; touch go", self.a)
        self.assertEqual([task.wait() for task in tasks], [0, 0])
        self.assertEqual(shell("cat log.1; sort log", self.b), "old\none\ntwo\n")
        self.assertFalse((self.b / "log").samefile(self.b / "log.1"))

    def test_a_log_can_be_opened_again_after_another_has_appended(self) -> None:
        for then, text in (("echo one >> log; echo two >&2; echo three >> log", "one\ntwo\nthree\n"),
                           ("cat log > /dev/null; echo one >> log; echo two >&2", "one\ntwo\n"),
                           (": >> log; grep -q theirs log", "")):
            shell("rm -f go later; echo old > log", self.a)
            script = f"exec 2>> log; echo; until [ -e later ]; do sleep 0.05; done; {then}"
            task = self.start_task(script, "log")
            shell("echo theirs >> log; touch later go", self.a)
            self.assertEqual(task.wait(), 0, then)
            self.assertEqual((self.b / "log").read_text(), "old\ntheirs\n" + text)

    def test_a_new_output_that_was_copied_in_keeps_nobody_from_its_name(self) -> None:
        shell("printf first > first; printf other > other", self.a)
        for copy in ("cp", "cp -p", "install -m644"):
            shell("rm -f go f", self.a)
            task = self.start_task(f"{copy} first f", "f")
            self.job(f"{copy} other f", "--output=f")
            shell(f"rm f; {copy} other f; touch go", self.a)
            self.assertEqual(task.wait(), 0, copy)
            self.assertEqual((self.b / "f").read_text(), "first")

    def test_one_that_must_be_new_does(self) -> None:
        shell("printf first > first", self.a)
        for make in ("cp -pn first f", "cp --no-clobber first f", "set -C; cat first > f"):
            shell("rm -f go f", self.a)
            task = self.start_task(make, "f")
            shell("if (set -C; : > f); then exit 1; fi; touch go", self.a)
            self.assertEqual(task.wait(), 0, make)

    def test_others_can_still_replace_it(self) -> None:
        for copy in ("cp", "mv", "install", "cp other f; rm f; mv"):
            shell("rm -f ./*; printf other > other", self.a)
            task = self.start_task("printf first > t; sync t; mv t f", "f")
            shell(f"{copy} other f; touch go", self.a)
            self.assertIn((task.wait(), (self.b / "f").read_text()), [(125, "other"), (0, "first")])

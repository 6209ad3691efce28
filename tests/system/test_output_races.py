"""Declared outputs that several processes or machines work on at once."""

from mounts import shell
from outputs import EMPTY, MISSING, OLD, THEIRS, WAIT, OutputTest, python
from test_mount_locks import Holder


class OutputRacesTest(OutputTest):
    def test_an_output_can_be_opened_while_it_is_being_renamed_away(self):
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

    def test_a_symlink_at_one_of_several_outputs_only_fails_the_task(self):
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

    def test_anothers_open_transaction_and_a_declared_database_are_never_mixed(self):
        for statement, rows in (("insert into t values ('theirs')", "theirs"), ("select * from t", "task")):
            self.clear("sqlite3 db 'create table t(x)'")
            task = self.start("sqlite3 db \"insert into t values ('task')\"", "--output=db")
            other = Holder(self, self.a)
            self.assertEqual(other("d = sqlite3.connect('db', isolation_level=None)"), "ok")
            self.assertEqual(other(f"d.execute('begin'); d.execute({statement!r}).fetchall()"), "ok")
            self.end(task, 0 if rows == "task" else 125)
            self.assertEqual(other("d.execute('commit'); d.close()"), "ok")
            self.assertEqual(shell("sqlite3 db 'select * from t; pragma integrity_check'", self.b),
                             f"{rows}\nok\n")

    def clear_database(self, journal):
        for name in "db", "db-wal", "db-shm":
            self.cluster.run("rm", f"{self.name}/{name}", status=None)
        shell(f"sqlite3 db 'pragma journal_mode = {journal}; create table t(x)'", self.a)

    def test_a_write_ahead_log_is_not_left_beside_anothers_database(self):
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
                self.clear_database("wal")
                task = self.start(f"python3 add.py slow {slow}", "--output=db")
                self.job(f"python3 add.py quick {quick}")
                self.end(task, 125)
                self.job("touch db")
                task = self.start(f"python3 add.py slow {slow}", "--output=db")
                self.job(f"python3 add.py third {quick}", "--output=db", status=125)
                self.end(task)
                found = shell("sqlite3 db 'select * from t; pragma integrity_check'", self.b)
                self.assertEqual(found, "quick\nslow\nok\n")

    def test_a_tasks_reader_sees_what_it_commits_to_a_declared_database(self):
        shell("sqlite3 db 'create table t(x)'", self.a)
        (self.a / "both.py").write_text("""if True:
            import sqlite3
            reader = sqlite3.connect("file:db?mode=ro", uri=True)
            reader.execute("select * from t").fetchall()
            with sqlite3.connect("db") as writer:
                writer.execute("insert into t values (1)")
            print(len(reader.execute("select * from t").fetchall()))""")
        self.assertEqual(self.job("python3 both.py", "--output", "db").stdout, b"1\n")

    def test_so_it_does_as_the_database_grows_and_shrinks(self):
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

    def test_an_empty_output_can_be_mapped_once_it_has_grown(self):
        (self.a / "list").touch()
        (self.a / "map.py").write_text("""if True:
            import mmap
            reader = open("list", "rb")
            with open("list", "a") as writer:
                writer.write("grown")
            print(mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ)[:].decode())""")
        self.assertEqual(self.job("python3 map.py", "--output", "list").stdout, b"grown\n")

    def test_a_symlink_that_a_failed_task_replaced_is_outdated(self):
        for write in ("printf new > t; mv t list", "rm list; printf new > list"):
            shell("rm -rf ./*; printf old > first; ln -s first list", self.a)
            script = f"[ -e list -a -e stamp ] || {{ {write}; touch stamp; exit 1; }}"
            self.job(script, "--output=list", status=1)
            self.job(script, "--output=list", status=125)
            shell("touch -h list", self.a)
            self.job(script, "--output=list")

    def test_any_look_binds_an_output(self):
        for before in OLD, EMPTY, "seq 700000 > list":
            # POV-Ray tests for its output by opening it.
            for look in ("[ -e list ]", ": < list; rm list", "cat list", "cp list $t", "cat 0<> list",
                         "exec 3< list; rm list; cat <&3"):
                self.story(before, f"{look}; printf ours > list", THEIRS, fails=True)
        self.story(OLD, python('mmap.mmap(os.open("list", os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]') +
                   "; printf ours > list", THEIRS, fails=True)

    def test_against_any_change(self):
        for change in "printf + >> d/list", "rm d/list", "printf new > t; mv t d/list", "printf X 1<> d/list":
            # The stamps make the task claim the folder.
            for first in ":", "for n in $(seq 30); do touch d/$n; done":
                self.story("mkdir d; printf old > d/list", f"{first}; printf ours > d/list; touch d/stamp",
                           change, fails=True, output="d/list")

    def test_even_one_before_its_write_or_between_two(self):
        for script in (f"cat list > $t; {WAIT}; cat $t > list",
                       f"cat list > $t; {WAIT}; dd if=$t of=list conv=notrunc",
                       f"cat list > $t; {WAIT}; cp list backup; cat $t > list",
                       f"mv list aside; {WAIT}; cat aside > list",
                       f"printf early > list; touch stamp; {WAIT}; printf last > list",
                       f"grep -q old list; {WAIT}; grep -q theirs list",
                       f"cat list > $t; {WAIT}; cp $t list; for n in $(seq 50); do echo > $n; done"):
            self.story(OLD, script, THEIRS, fails=True)
        self.story(MISSING, f"[ ! -e list ]; {WAIT}; ls -l; printf ours > list", THEIRS, fails=True)

    def test_or_through_symlinks(self):
        one, two = "printf old > first; ln -s first list", "printf old > first; ln -s first l; ln -s l list"
        for before in one, two:
            for change in THEIRS, "printf theirs > t; mv t list":
                self.story(before, "sed -i s/old/ours/ list", change, fails=True)
            self.story(before, "sed -i s/old/ours/ list")
        self.story(one, "rm list; printf ours > list", "printf theirs > t; mv t list", fails=True)

    def test_a_new_mode_or_time_is_no_change(self):
        for script in "printf ours > list; touch stamp", "printf X 1<> list", "grep -q old list":
            self.story(OLD, script, "touch list; chmod +x list")

    def test_nor_is_one_before_its_first_look(self):
        for before in MISSING, OLD:
            for script in (f"ls; mkdir d; {WAIT}; grep -q theirs list; printf ours > list",
                           f"f=$(mktemp -p .); {WAIT}; printf ours > $f; mv $f list"):
                self.story(before, script, THEIRS)

    def test_nor_are_its_own_to_a_name_that_was_no_output_then(self):
        for before in ":", "mkdir work; printf old > work/list":
            self.story(before,
                       "mkdir -p work; printf a > work/list; printf b > t; mv t work/list; mv work d; "
                       "printf c 1<> d/list", output="d/list")

    def test_a_task_fails_if_another_machine_moves_its_outputs_folder(self):
        for move in ("mv top/out kept; mkdir top/out", "mv top/out kept",
                     "mv top moved; ln -s moved/out kept"):
            with self.subTest(move):
                self.clear("mkdir -p top/out; printf old > top/out/f")
                task = self.start("printf new > top/out/f", "--output=top/out/f")
                shell(move, self.a)
                self.end(task, 125)
                self.assertEqual((self.b / "kept/f").read_text(), "old")

    def test_it_succeeds_if_the_path_still_leads_there(self):
        for move in "mv out away; mv away out", "mv out away; ln -s away out":
            self.story("mkdir out", "printf new > out/f", move, output="out/f")

    def test_a_new_output_keeps_nobody_from_its_name(self):
        for make in ("cp first list", "cp -p first list", "install -m644 first list", "cp -pn first list",
                     "set -C; cat first > list", "cp first t; sync t; mv t list", "cp first t; mv -n t list",
                     python('open("list", "x")') + "; cat first >> list"):
            for other in ("cp other list", "mv other list", "install other list",
                          "rm -f list; set -C; : > list"):
                self.story("printf first > first; printf other > other", make, other, fails=True)
            self.story("printf first > first", make)

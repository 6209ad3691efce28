"""Declared outputs take effect in the order of their writes, and not in that of their tasks' ends."""

import json
import subprocess

from cluster import eventually, known_bug
from mounts import shell
from test_output_brackets import LOCKS
from test_output_races import RaceTest

FLOCK = (":", "exec 8> turn; flock 8", "exec 8>&-")
MKDIR = (":", "until mkdir turn 2> /dev/null; do sleep 0.01; done", "rmdir turn")
# A stamp tells of a write as well as any lock does.
STAMP = (":", ":", "touch stamp.$0; sync .")


class OrderTest(RaceTest):
    def launch(self, name, script, *outputs):
        """Starts a task that runs the script, prints a line, and waits for `end.NAME`."""
        task = self.cluster.start("run", "--cwd", self.name, *(f"--output={each}" for each in outputs), "--",
                                  "sh", "-ec", f"{script}; echo; until [ -e end.$0 ]; do sleep 0.05; done",
                                  name, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                  stderr=subprocess.PIPE)
        self.enterContext(task)
        self.addCleanup(task.kill)
        return task

    def ready(self, name, script, *outputs):
        task = self.launch(name, script, *outputs)
        self.assertEqual(task.stdout.readline(), b"\n")
        return task

    def end(self, task, status=0):
        (self.a / f"end.{task.args[-1]}").touch()
        said = task.communicate()[1]
        self.assertEqual(task.returncode, status, said)
        return said

    def launch_waiter(self, name, script, *outputs):
        """Returns once the task has begun to wait for another's output."""
        def waits():
            nodes = self.cluster.figures().values()
            return sum(node.get("mount_outputs_awaited_total", 0) for node in nodes)

        before = waits()
        task = self.launch(name, script, *outputs)
        eventually(lambda: waits() > before, what="the wait")
        return task

    def test_a_workstations_later_write_is_not_replaced(self):
        for ready, take, release in (*LOCKS, STAMP):
            with self.subTest(take=take, release=release):
                shell(f"rm -rf ./*; {ready}", self.a)
                task = self.ready("a", f"{take}; printf ours > list; {release}", "list")
                shell(f"{take}; printf theirs > list; {release}", self.a)
                self.assertIn(b"wick restore", self.end(task, 125))
                self.assertEqual((self.b / "list").read_text(), "theirs")

    def test_nor_is_any_other_later_change_undone(self):
        for change, text in (("printf + >> d/list", "old+"), ("rm d/list", ""),
                             ("printf new > t; mv t d/list", "new")):
            # The stamps make the task claim the folder.
            for first in (":", "for n in $(seq 30); do touch d/$n; done"):
                with self.subTest(change=change, first=first):
                    shell("rm -rf ./*; mkdir d; printf old > d/list", self.a)
                    task = self.ready("a", f"{first}; printf ours > d/list; touch d/stamp", "d/list")
                    shell(change, self.a)
                    self.end(task, 125)
                    self.assertEqual(shell("cat d/list 2> /dev/null || :", self.b), text)

    def test_a_new_mode_or_time_is_no_later_write(self):
        (self.a / "list").write_text("old")
        task = self.ready("a", "printf ours > list; touch stamp", "list")
        shell("touch list; chmod +x list", self.a)
        self.end(task)
        self.assertEqual((self.b / "list").read_text(), "ours")

    def test_of_two_tasks_the_later_write_stays_whichever_ends_first(self):
        # Top-level folders are in different groups.
        far = [f"{self.name}-{number}/f" for number in range(2)]
        for path in far:
            self.cluster.run("mkdir", path.removesuffix("/f"))
        for _, take, release in (FLOCK, MKDIR, STAMP):
            for outputs in ([f"{self.name}/list"], far):
                for step in (1, -1):
                    with self.subTest(take=take, outputs=outputs, step=step):
                        shell("rm -rf ./*", self.a)
                        writes = "".join(f"printf $0 > /wick{path}; " for path in outputs)
                        tasks = [self.ready(name, f"{take}; {writes}{release}", *outputs)
                                 for name in ("a", "later")]
                        for task in tasks[::step]:
                            self.end(task)
                        for path in outputs:
                            self.assertEqual(self.cluster.text("cat", path), "later")
                        # No processor has cached the other version, and no mark is left.
                        self.job(f"grep -q later /wick{outputs[0]}", "--frames=1-4", f"--output={outputs[0]}")
        self.assertIn('"size": 1,', json.dumps(self.cluster.json("history", far[0])))

    def test_a_task_that_writes_again_afterwards_is_the_later(self):
        for then in (":", "touch again"):
            shell("rm -rf ./*", self.a)
            first = self.ready("a", "printf early > list; touch stamp; echo; "
                               f"until [ -e go ]; do sleep 0.05; done; printf last > list; {then}", "list")
            self.job("printf between > list", "--output=list")
            (self.a / "go").touch()
            self.end(first)
            self.assertEqual((self.b / "list").read_text(), "last")

    def test_a_write_does_not_give_way_to_one_that_has_missed_it(self):
        for _, take, release in (FLOCK, MKDIR):
            shell("rm -rf ./*", self.a)
            first = self.ready("a", f"{take}; printf first > list; {release}", "list")
            self.job(f"{take}; [ -s list ] || printf default > list; {release}", "--output=list")
            self.end(first, 125)

    def test_a_look_under_a_lock_waits_for_what_was_written_under_it(self):
        shared = (":", "exec 8> turn; [ $0 = a ] && flock 8 || flock -s 8", "exec 8>&-")
        for ready, take, release in (*LOCKS, shared):
            with self.subTest(take=take, release=release):
                shell(f"rm -rf ./*; echo 0 > a; echo 0 > b; {ready}", self.a)
                first = self.ready("a", f"{take}; echo $(($(cat b) + 1)) > a; {release}", "a")
                second = self.launch_waiter("b", f"{take}; echo $(($(cat a) + 1)) > b; {release}", "b")
                self.assertEqual(shell("cat a b", self.b), "0\n0\n")
                self.end(first)
                self.end(second)
                self.assertEqual(shell("cat a b", self.b), "1\n2\n")

    def test_so_do_several_readers_that_share_the_lock(self):
        (self.a / "a").write_text("old")
        first = self.ready("a", "flock a sh -c 'printf new > a'", "a")
        readers = [self.launch_waiter(name, "exec 8< a; flock -s 8; cat <&8 > $0; exec 8<&-", name)
                   for name in "bc"]
        for task in (first, *readers):
            self.end(task)
        self.assertEqual(shell("cat b c", self.b), "newnew")

    def test_frames_that_count_each_others_outputs_under_a_lock_get_each_number_once(self):
        for _, take, release in (FLOCK, MKDIR):
            shell("rm -rf ./*; mkdir v", self.a)
            self.job(f"{take}; n=$(ls v | wc -l); echo $n > v/{{frame}}; {release}; sleep 0.1",
                     "--frames=1-12", "--output=v/{frame}")
            self.assertCountEqual(map(int, shell("cat v/*", self.b).split()), range(12))

    def test_they_need_not_wait_for_that(self):
        for _, take, release in (FLOCK, MKDIR):
            for count in ("ls v", "find v -type f -size 2c"):
                shell("rm -rf ./*; mkdir v; echo 0 > v/m", self.a)
                script = f"{take}; n=$({count} | wc -l); echo $n > v/$0; {release}"
                for task in [self.ready(name, script, f"v/{name}") for name in "azb"]:
                    self.end(task)
                self.assertEqual(shell("cd v; cat m a z b", self.b), "0\n1\n2\n3\n")

    def test_a_read_of_a_name_from_such_a_listing_waits(self):
        (self.a / "v").mkdir()
        first = self.ready("a", "flock l sh -c 'printf new > v/a'", "v/a")
        second = self.launch_waiter("b", "flock l sh -c 'cat v/* > b'", "b")
        self.end(first)
        self.end(second)
        self.assertEqual((self.b / "b").read_text(), "new")

    @known_bug("only a task with declared outputs lists those that others wrote under its lock")
    def test_a_workstation_counts_them_too(self):
        (self.a / "v").mkdir()
        task = self.ready("a", "flock l sh -c 'echo 0 > v/a'", "v/a")
        listed = shell("flock l ls v", self.a)
        self.end(task)
        self.assertEqual(listed, "a\n")

    def test_frames_that_list_each_others_outputs_at_length_under_a_lock_all_succeed(self):
        (self.a / "v").mkdir()
        self.job("flock l sh -c 'echo x > v/{frame}'; sleep 1; flock l ls -l v", "--frames=1-3",
                 "--output=v/{frame}")

    def test_so_do_frames_that_read_all_that_they_list(self):
        (self.a / "v").mkdir()
        self.job("flock l sh -c 'echo x > v/{frame}'; sleep 1; flock l sh -c 'cat v/*'", "--frames=1-3",
                 "--output=v/{frame}")

    def test_a_read_or_move_of_a_rewritten_name_waits_after_a_listing(self):
        for use in ("cat v/a > copy", "mv v/a copy"):
            shell("rm -rf ./*; mkdir v; printf 0 | tee v/a v/b", self.a)
            first = self.ready("a", "flock l sh -c 'printf new > v/a'", "v/a")
            second = self.launch_waiter("b", f"flock l sh -c 'ls v > v/b; {use}'", "v/b")
            self.end(first)
            self.end(second)
            self.assertEqual((self.b / "copy").read_text(), "new")

    def test_tasks_that_take_two_numbers_each_get_them_once(self):
        (self.a / "v").mkdir()
        self.job("for f in {frame} {frame_end}; do flock l sh -c 'n=$(ls v | wc -l); echo $n > v/$0' $f; "
                 "sleep 0.2; done", "--frames=1-6", "--chunk=2", "--output=v/{frame_each}")
        self.assertCountEqual(map(int, shell("cat v/*", self.b).split()), range(6))

    def test_frames_whose_imports_list_their_folder_under_a_lock_neither_wait_nor_fail(self):
        for _, take, release in (FLOCK, MKDIR):
            shell("rm -rf ./*", self.a)
            (self.a / "render.py").write_text("import json, sys\nopen(sys.argv[1], 'w').write('x')")
            tasks = [self.ready(name, f"{take}; python3 render.py $0; {release}", name) for name in "abc"]
            for task in reversed(tasks):
                self.end(task)
            self.assertEqual(shell("cat a b c", self.b), "xxx")

    def test_the_look_goes_on_if_the_other_task_fails(self):
        (self.a / "a").write_text("old")
        first = self.ready("a", "trap 'exit 9' EXIT; flock turn sh -c 'printf new > a'", "a")
        second = self.launch_waiter("b", "flock turn cp a b", "b")
        self.end(first, 9)
        self.end(second)
        self.assertEqual(shell("cat a b", self.b), "oldold")

    def test_its_own_task_fails_if_the_other_does_not_end(self):
        (self.a / "a").write_text("old")
        first = self.ready("a", "mkdir turn; printf new > a; rmdir turn", "a")
        second = self.ready("b", "mkdir turn; cp a b; rmdir turn", "b")
        self.assertIn(b"still running", self.end(second, 125))
        self.end(first)
        self.assertEqual(shell("cat a; [ ! -e b ]", self.b), "new")

    def test_frames_that_list_their_folder_under_no_common_lock_neither_wait_nor_fail(self):
        script = "t=$(mktemp -d -p .); ls > $t/f; cp $t/f $0; cp $0 latest; rm -r $t; touch $0.done"
        tasks = [self.ready(name, script, name, "latest") for name in "abc"]
        for task in reversed(tasks):
            self.end(task)
        shell("cmp c latest", self.b)

"""The short form of the outside check in tests/promises, and proof that its judge can fail."""

import os
import subprocess
import sys
import unittest
from collections.abc import Callable, Iterator
from typing import Any, ClassVar

from cluster import CORES, SANITIZED, SOURCE, Cluster
from doctored import DoctoredTest

CHECK = SOURCE / "tests" / "promises"
sys.path.append(str(CHECK))

import clocks  # noqa: E402
import judge  # noqa: E402
import witness  # noqa: E402
from record import Event, load  # noqa: E402


@unittest.skipUnless(os.access("/dev/loop-control", os.W_OK) and os.geteuid() == 0, "it mounts small disks")
@unittest.skipIf(SANITIZED, "its clients start programs, into which the sanitizers' runtime must not pass")
class Promises(unittest.TestCase):
    events: ClassVar[list[Event]]
    check: ClassVar["subprocess.CompletedProcess[str]"]

    @classmethod
    def setUpClass(cls) -> None:
        rule = "add table t; add chain t c; add rule t c numgen random mod 2 < 1 dup to ip daddr"
        if subprocess.run(["unshare", "--net", "nft", rule], capture_output=True).returncode != 0:
            raise unittest.SkipTest("this machine lacks network namespaces, or a rule of nftables")
        place = Cluster()
        cls.check = subprocess.run([sys.executable, CHECK / "check.py", place.dir, "--hold", "2",
                                    "--crews", "2" if CORES >= 16 else "1"],
                                   env=place.env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        cls.events = load(place.dir)
        if cls.check.returncode == 0:
            place.delete()

    def test_they_hold_under_every_fault(self) -> None:
        # The breaches come first, since a report may be cut short.
        lines = sorted(self.check.stdout.splitlines(), key=lambda line: not line.startswith("First of"))
        self.assertEqual(self.check.returncode, 0, "\n".join([f"kept in {self.check.args[2]}", *lines]))

    def good(self, op: str, **facts: Any) -> list[Event]:
        """The successful calls of that kind, in order of time."""
        found = [event for event in self.events
                 if event.get("outcome", "ok") == "ok" and {"op": op, **facts}.items() <= event.items()]
        return sorted(found, key=lambda event: event["end"])

    def caught(self, rule: Callable[[list[Event]], Iterator[str]], words: str, *false: Event) -> None:
        self.assertTrue([line for line in rule([*self.events, *false]) if words in line], words)

    def test_the_judge_catches_a_call_that_ran_twice_or_despite_an_error(self) -> None:
        call = self.good("call")[0]
        self.caught(judge.calls, "ran 2 times", *self.good("executed", id=call["id"]))
        self.caught(judge.calls, "ran 1 times", {**call, "outcome": "timeout"})
        self.caught(judge.calls, "ran 0 times", {**call, "id": "never"})
        self.caught(judge.calls, "outlived", {**call, "end": call["end"] + 60})

    def test_the_judge_catches_a_missing_or_misplaced_change(self) -> None:
        look = {**self.good("authors")[0], "heard_after": 1}
        self.caught(judge.changes, "was not listed", {**look, "heard": look["done"][1:]})
        self.caught(judge.changes, "out of order", {**look, "heard": look["done"][::-1]})

    def test_the_judge_catches_a_backup_that_differs(self) -> None:
        (look,) = self.good("backup")
        self.caught(judge.backups, "did not give back", {**look, "restored": "other"})
        self.caught(judge.backups, "a backup failed", {**look, "failures": ["verify"]})

    def test_the_judge_catches_a_snapshot_of_no_instant(self) -> None:
        look = self.good("snapshot")[0]
        self.caught(judge.snapshots, "no instant", {**look, "shown": {**look["shown"], "0/hero0": "hero"}})
        self.caught(judge.snapshots, "no instant", {**look, "earliest": 99, "latest": 100})

    def test_the_judge_catches_a_wrong_or_lost_file(self) -> None:
        read = self.good("read", last=True)[0]
        self.caught(judge.files, "other bytes", {**read, "value": "wrong"})
        self.caught(judge.files, "lost", {**read, "outcome": "unavailable"})
        self.caught(judge.files, "two disks", {"op": "copies", "servers": ["s0"]})

    def test_the_judge_catches_a_lost_or_altered_entry(self) -> None:
        page = next(page for page in self.good("page") if page["entries"])
        self.caught(judge.ledgers, "has lost {", {**page, "entries": {}})
        self.caught(judge.ledgers, "gained {('0', 'wrong')}", {**page, "entries": {"0": "wrong"}})
        self.caught(judge.ledgers, "cannot be read", {**page, "outcome": "unavailable", "last": True})
        self.caught(judge.segments, "other bytes", {**self.good("segment")[0], "reads": ["wrong"]})

    def test_the_judge_catches_names_out_of_order(self) -> None:
        def at(start: float, op: str, value: str, **facts: Any) -> Event:
            return {"op": op, "name": "/n", "value": value, "start": start, "end": start + 1, "outcome": "ok",
                    **facts}

        puts = [at(0, "put", "old", version=1), at(2, "put", "new", version=2)]
        self.assertEqual(list(judge.names([*puts, at(2.5, "get", "old"), at(4, "get", "new")])), [])
        self.caught(judge.names, "stale", *puts, at(4, "get", "old"))
        self.caught(judge.names, "stale", *puts, at(4, "remove", ""), at(6, "get", "new"))
        self.caught(judge.names, "stale", puts[0], at(2, "put", "new", outcome="unknown"),
                    at(4, "get", "new"), at(6, "get", "old"))
        self.caught(judge.names, "missing", *puts, at(4, "get", "", outcome="not_found"))
        self.caught(judge.names, "refused", at(0, "put", "old", outcome="timeout"), at(2, "get", "old"))
        self.caught(judge.names, "did not rise", *puts, at(4, "put", "newer", version=2))
        self.caught(judge.names, "made twice", *puts, at(4, "get", "new", version=3))
        self.caught(judge.names, "condition", *puts, at(4, "put", "newer", version=3, if_version=1))
        self.caught(judge.names, "left its source", at(0, "rename", "moved"), at(2, "remove_source", "moved"))
        self.caught(judge.names, "cut off", {**self.good("tree")[0], "found": ["0"]})
        self.caught(judge.names, "then its old", at(0, "get_source", "moved"))
        self.caught(judge.names, "was removed though", {**self.good("fill_folder")[0], "op": "remove_folder"})

    def test_the_judge_catches_a_call_that_a_planned_restart_failed(self) -> None:
        restart = self.good("fault", fault="restart")[0]
        moment = (restart["start"] + restart["end"]) / 2
        self.caught(judge.unnoticed, "during restart",
                    {"op": "put", "start": moment, "end": moment, "outcome": "unknown"})
        self.caught(judge.unnoticed, "no space", {"op": "put", "start": 0, "end": 1, "outcome": "no_space"})

    def test_the_judge_catches_an_accepted_forgery(self) -> None:
        self.caught(judge.capabilities, "accepted", {"op": "forbidden", "outcome": "ok"})

    def test_the_judge_catches_a_slow_or_misdirected_move(self) -> None:
        newest = self.good("instance")[-1]
        call = self.good("call", service=newest["service"])[-1]
        run = self.good("executed", id=call["id"])[0]
        self.caught(judge.moves, "it took", {**newest, "end": newest["end"] - 5})
        self.caught(judge.moves, "wrong object", {**run, "object": 9})
        oldest = self.good("instance", service=run["service"])[0]
        self.caught(judge.moves, "replaced", {**run, "who": oldest["who"]})

    def test_the_judge_catches_a_job_that_ran_twice_or_late(self) -> None:
        job = self.good("job", status=0)[-1]
        look = {"op": "job_left", "job": job["job"], "outcome": "ok", "attempts": ["1"],
                "output": job["stdout"]}
        self.caught(judge.jobs, "too often", {**look, "attempts": ["1", "1"]})
        self.caught(judge.jobs, "its output is", {**look, "output": None})
        self.caught(judge.jobs, "after its end", look, {**look, "output": "late"})
        self.caught(judge.jobs, "ran before", {"op": "child", "job": job["job"], "status": 0, "stdout": ""})

    def test_the_judge_catches_a_lost_line_a_second_claim_or_a_missing_frame(self) -> None:
        append = self.good("append")[0]
        self.caught(judge.sharing, "lacks {'lost'}", {**append, "line": "lost"})
        alone = {**self.good("claim")[0], "path": "/alone", "outcome": "unknown"}
        empty = {**alone, "op": "lines", "outcome": "ok", "lines": []}
        self.caught(judge.sharing, "/alone", alone, alone, empty)
        self.caught(judge.sharing, "two exclusive", self.good("claim")[0])
        self.caught(judge.sharing, "a frame", {**self.good("crowd", status=0)[0], "frames": 7})


@unittest.skipUnless(os.geteuid() == 0, "it makes namespaces")
@unittest.skipIf(SANITIZED, "as above")
class SeveralRecorders(unittest.TestCase):
    SCRIPT = """
        ip link set lo up; wick up --workstations 2; cd $WICK_DIR
        record="$0 $1/deployed.py --hosts 127.0.0.2 127.0.0.3 --host"
        $record 127.0.0.2 --node w0 a & first=$!
        unshare --time --fork --monotonic 5000 $record 127.0.0.3 --node w1 b & second=$!
        until [ -e a/go ] && [ -e b/go ]; do sleep 0.2; done; sleep 2
        wick fault kill s0; sleep 2; wick node start s0; sleep 2
        touch a/stop b/stop; wait $first; wait $second"""

    def test_records_from_two_clocks_hold_only_once_they_are_merged(self) -> None:
        place = Cluster()
        self.addCleanup(place.delete)
        subprocess.run(["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-ec",
                        self.SCRIPT, sys.executable, CHECK], env=place.env, check=True, timeout=300)
        folders = [place.dir / "a", place.dir / "b"]
        self.assertEqual(judge.main(folders), 0)
        self.assertTrue(any(judge.names([event for folder in folders for event in load(folder)])))


class Doctored(DoctoredTest):
    def test_locks(self) -> None:
        turn = {"op": "turn", "way": "flock"}
        self.check(judge.locks,
                   [{"op": "locked_file", "way": "flock", "lines": ["0", "a", "b"]},
                    {**turn, "line": "a", "place": 1, "last": "0", "besides": [0, 0]},
                    {**turn, "line": "b", "place": 2, "last": "a", "besides": [1, 1]},
                    {**turn, "line": None, "place": 3, "last": "b", "besides": [2, 2]},
                    {"op": "row", "row": "r"}, {"op": "database", "integrity": "ok", "rows": ["r", "s"]}],
                   ("twice", 0, {"lines": ["0", "a", "b", "a"]}), ("was lost", 0, {"lines": ["0", "a"]}),
                   ("two held", 2, {"place": 1, "last": "0"}), ("never kept", 2, {"last": "x"}),
                   ("while another held", 2, {"besides": [1, 0]}), ("missed", 2, {"besides": [0, 0]}),
                   ("an old version", 3, {"place": 1, "last": "0"}),
                   ("corrupt", 5, {"integrity": "malformed"}), ("has lost 1", 5, {"rows": ["s"]}))

    def test_changes_behind_a_job(self) -> None:
        look = {"op": "stepped", "job": "j", "first": 0, "told": 0, "ended": False}
        whole = {"found": [{"1": 1, "2": None}, {"3": 3}], "start": 9, "ended": True}
        self.check(judge.steps,
                   [{"op": "fault"}, {"op": "stepper", "job": "j", "times": {"1": 1, "2": 2}},
                    {**look, "start": 1.5, "told": 1, "found": [{"1": 1}, {"3": 3}]},
                    {**look, **whole}, {**look, **whole, "first": 1, "found": whole["found"][::-1]}],
                   ("output overtook", 2, {"told": 2}), ("later change", 2, {"found": [{"3": 3}, {"1": 1}]}),
                   ("was missed", 2, {"start": 2.5}), ("part of a file", 2, {"found": [{"1": 0}, {}]}),
                   ("output overtook", 3, {"found": [{"1": 1}, {}]}),
                   ("after its end", 3, {"found": [{"1": 1, "2": None}, {}]}))

    def test_a_job_and_its_local_disk(self) -> None:
        self.check(judge.shuffles, [{"op": "shuffler", "made": {"a": [0, "x"]}, "found": {"a": [0, "x"]}}],
                   ("otherwise", 0, {"differs": []}), ("another tree", 0, {"found": {}}))
        self.check(judge.shuffles, [{"op": "shuffler", "said": "p1 was expelled", "differs": [0, "EACCES"]}],
                   ("otherwise", 0, {"said": "p1 went silent"}), ("otherwise", 0, {"differs": [0, "ENOENT"]}))

    def test_declared_outputs_and_killed_writers(self) -> None:
        look = {"op": "outputs", "job": "j", "ended": True, "found": ["new", "new"], "listings": 1}
        self.check(judge.drafts,
                   [{"op": "declarer", "job": "j", "fate": "exit 0", "status": 0},
                    {**look, "ended": False, "found": ["old", "old"]}, look, look,
                    {"op": "dier", "frame": "old\n", "kept": ["logs", "unfinished"]}],
                   ("one step", 1, {"found": ["old", "new"]}), ("one step", 1, {"found": ["spoilt"] * 2}),
                   ("one step", 1, {"found": ["new", "old"], "listings": 2}),
                   ("that failed", 0, {"fate": "exit 1"}), ("that failed", 0, {"status": 125}),
                   ("without its", 1, {"ended": True}), ("after its end", 2, {"found": ["old", "old"]}),
                   ("replaced", 4, {"frame": "half"}), ("thrown away", 4, {"kept": ["logs"]}),
                   ("thrown away", 4, {"kept": ["unfinished"]}), ("not named", 4, {"named": False}))

    def test_only_a_job_that_could_not_save_may_leave_its_log_in_the_history(self) -> None:
        self.check(judge.drafts,
                   [{"op": "fault", "start": 1, "undone": 2, "harmed": ["space", "s0", "s1"],
                     "groups": [["s0", "s1", "s2"]]},
                    {"op": "dier", "who": "pool-deaths", "start": 0, "end": 3, "named": False}],
                   ("not named", 0, {"harmed": ["s0"]}), ("not named", 0, {"start": 4}),
                   ("not named", 1, {"who": "deaths"}))

    def test_users(self) -> None:
        self.check(judge.users,
                   [{"op": "shut_out", "outcome": "denied"}, {"op": "leavers_job", "ended": True},
                    {"op": "custody", "intact": True}, {"op": "stale_condition", "outcome": "timeout"},
                    {"op": "tenant", "expected": ["a"], "shown": ["a"]}, {"op": "borrower", "bytes": 0}],
                   ("could still act", 0, {"outcome": "ok"}), ("went on", 1, {"ended": False}),
                   ("an owner lost", 2, {"intact": False}), ("still held", 3, {"outcome": "ok"}),
                   ("its own user's", 4, {"shown": ["a", "b"]}), ("revoked", 5, {"bytes": 1}))

    def test_authors(self) -> None:
        ada, task = ["ada", "w0", None], ["ada", "p1", 7]
        lines = [["replaced", ada, task], ["moved", task, ada]]
        self.check(judge.authors,
                   [{"op": "authors", "expected": lines, "shown": lines, "seconds": 1},
                    {"op": "authors", "expected": lines, "seconds": 30,
                     "shown": [["moved", task, ["#4", "10.0.0.1", None]]]}],
                   *(("wrong author", 0, {"shown": [["replaced", ada, wrong], lines[1]]})
                     for wrong in (["bob", "p1", 7], ["ada", "p0", 7], ["ada", "p1", None], [None] * 3)),
                   ("lacks a change", 1, {"seconds": 1}))

    def test_steering(self) -> None:
        self.check(judge.steering,
                   [{"op": "seats", "held": 2, "units": 2}, {"op": "dependants", "runs": 0, "expected": 0},
                    {"op": "count", "number": 7, "attempt": 2}, {"op": "count", "number": 9, "attempt": 3}],
                   ("exceeded", 0, {"held": 3}), ("ran 1 times", 1, {"runs": 1}),
                   ("ran 0 times", 1, {"expected": 1}), ("doubled", 3, {"number": 7}),
                   ("doubled", 3, {"attempt": 1}))

    def test_membership(self) -> None:
        self.check(judge.membership,
                   [{"op": "foreign", "started": False, "changed": False},
                    {"op": "expelled", "node": "p1", "end": 5},
                    {"op": "job", "status": 0, "node": "p1", "start": 4}],
                   ("foreign", 0, {"started": True}), ("foreign", 0, {"changed": True}),
                   ("expelled", 2, {"start": 6}))


class Excuses(unittest.TestCase):
    """The fault holds from 10 to 20 s. There is one group of five servers, and a sixth server."""

    def excused(self, harmed: str, op: str, start: float = 12, end: float = 19, **facts: Any) -> bool:
        """The nodes after a bar are cut off."""
        harmed, _, cut = harmed.partition("|")
        fault = {"op": "fault", "start": 10, "undone": 20, "harmed": harmed.split(), "cut": cut.split(),
                 "groups": [["s0", "s1", "s2", "s3", "s4"]]}
        call = {"op": op, "who": "python", "outcome": "timeout", "start": start, "end": end, "nodes": ["w0"]}
        return not any(judge.excuses([fault, {**call, **facts}]))

    def test_a_name_needs_a_majority_a_file_one_of_two_servers_and_a_job_its_processor(self) -> None:
        for op, borne, too_much in [("rename", "s0 s1 s5 p0", "s0 s1 s2"), ("read", "s0 p0", "s0 s5"),
                                    ("job", "s0", "p0"), ("peak_call", "| w1", "| w0")]:
            self.assertFalse(self.excused(borne, op), op)
            self.assertTrue(self.excused(too_much, op), op)

    def test_a_job_needs_only_its_own_processors(self) -> None:
        for harmed, excused in [("p0", False), ("| p0", False), ("s0 s1", False), ("p1", True),
                                ("| p1", True), ("s0 s1 s2", True)]:
            self.assertEqual(self.excused(harmed, "job", processors=["p1"]), excused, harmed)
        self.assertFalse(self.excused("p0 p1", "steer", processors=[]))
        self.assertTrue(self.excused("s0 s1", "crowd", processors=["p1"]))

    def test_the_side_that_has_the_majority_must_go_on(self) -> None:
        for harmed, excused in [("| w0 s0 s1 s2", False), ("| w1 s0 s1", False), ("| w0 s0 s1", True),
                                ("| w1 s0 s1 s2", True), ("s0 | w0 s0 s1 s2", True), ("s2 | s0 s1", True)]:
            self.assertEqual(self.excused(harmed, "rename"), excused, harmed)

    def test_a_bad_network_takes_only_time_and_leases(self) -> None:
        for op in ("read", "put", "rename", "create"):
            self.assertFalse(self.excused("network", op, end=14, outcome="unavailable"), op)
            self.assertTrue(self.excused("network", op), op)
        self.assertTrue(self.excused("network", "locker", end=14))

    def test_a_small_new_file_and_a_destruction_need_only_a_majority(self) -> None:
        for op, facts in [("create", {"sent_at_once": True}), ("destroy", {})]:
            self.assertFalse(self.excused("s0 s1", op, **facts), op)
            self.assertTrue(self.excused("s0 s1 s2", op, **facts), op)

    def test_so_do_small_saves_and_operations_on_trees(self) -> None:
        for op in ("put", "put_source", "enter", "fill_folder", "claim", "seal", "tidy"):
            self.assertFalse(self.excused("s0 s1", op), op)
            self.assertTrue(self.excused("s0 s1 s2", op), op)

    def test_a_read_needs_one_of_its_own_files_holders(self) -> None:
        for harmed, excused in [("s0 s1", False), ("s0 s4", False), ("s4 s5", True), ("s0 s1 s2", True)]:
            self.assertEqual(self.excused(harmed, "read", holders=["s4", "s5"]), excused, harmed)

    def test_full_disks_stop_only_what_needs_room_and_only_if_they_are_a_majority(self) -> None:
        for outcome in ("no_space", "timeout"):
            self.assertFalse(self.excused("space s0 s1", "put", outcome=outcome), outcome)
            self.assertTrue(self.excused("space s0 s1 s2", "put", outcome=outcome), outcome)
            for op in ("read", "get", "remove", "destroy"):
                self.assertFalse(self.excused("space s0 s1 s2", op, outcome=outcome), op)
        self.assertFalse(self.excused("s0 s1 s2", "put", outcome="no_space"))

    def test_an_exclusive_create_loses_its_name_only_if_its_mount_was_cut_off_or_frozen(self) -> None:
        for harmed, excused in [("| w0", True), ("python", True), ("s0 s1 s2 space", False)]:
            self.assertEqual(self.excused(harmed, "claim", outcome="stale"), excused, harmed)

    def test_a_fault_excuses_nothing_before_it_or_long_after(self) -> None:
        self.assertFalse(self.excused("network", "read", start=1, end=9))
        self.assertTrue(self.excused("network", "read", end=24))
        self.assertFalse(self.excused("network", "read", end=26))

    def test_silences_are_one_fault_unless_there_was_time_to_recover(self) -> None:
        silences = [{"start": start, "undone": undone, "harmed": [node]}
                    for start, undone, node in [(3, 4, "s1"), (1, 9, "s0"), (13, 14, "s2"), (20, 21, "s3")]]
        self.assertEqual(list(witness.faults_of(silences)),
                         [{"start": 1, "undone": 14, "harmed": ["s0", "s1", "s2"]}, silences[-1]])

    def test_a_peak_must_list_each_failure_and_give_no_wrong_answer(self) -> None:
        self.assertTrue(any(judge.peaks([{"op": "peak", "failed": 1}])))
        self.assertTrue(any(judge.peaks([{"op": "peak", "said": "it crashed"}])))
        self.assertTrue(any(judge.calls([{"op": "peak_job", "outcome": "corrupt"}])))


class Levels(unittest.TestCase):
    def breaches(self, memory: Callable[[int], int], cores: float = 1) -> list[str]:
        samples = [{"op": "sample", "node": node, "pid": pid, "end": second, "memory": memory(second) << 20,
                    "descriptors": 9, "disk": 0, "cpu": second * cores}
                   for pid, node in enumerate(["s0", "p0", "w0", "mount"]) for second in range(0, 3600, 10)]
        return list(judge.levels([{"op": "loaded", "start": 0, "end": 3600}, *samples]))

    def test_a_cache_may_fill_but_nothing_may_keep_growing(self) -> None:
        self.assertEqual(self.breaches(lambda second: min(second, 1200)), [])
        self.assertEqual(len(self.breaches(lambda second: 40 + second // 180)), 4)

    def test_an_idle_processor_proves_nothing(self) -> None:
        self.assertRegex(*self.breaches(lambda _: 40, cores=0), "no busy processor")


class Clocks(unittest.TestCase):
    """The other clock is 100 s behind. One exchange took 2 ms, and one a second later took 400 ms."""

    exchanges = [{"start": 109.999, "read": 10, "end": 110.001}, {"start": 110.9, "read": 11, "end": 111.3}]

    def test_a_call_is_stretched_by_the_quickest_exchange_and_the_drift_since(self) -> None:
        call = clocks.OtherClock(self.exchanges).stretched({"start": 11, "end": 20})
        self.assertAlmostEqual(call["start"], 111 - 0.001 - clocks.DRIFT)
        self.assertAlmostEqual(call["end"], 120 + 0.001 + 10 * clocks.DRIFT)

    def test_a_clock_that_jumped_is_refused(self) -> None:
        with self.assertRaisesRegex(RuntimeError, "drifted"):
            clocks.OtherClock([*self.exchanges, {"start": 117, "read": 12, "end": 117.001}])

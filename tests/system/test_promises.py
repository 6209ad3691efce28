"""The short form of the outside check in tests/promises, and proof that its judge can fail."""

import os
import shutil
import subprocess
import sys
import unittest
from collections.abc import Callable, Iterator
from typing import Any, ClassVar

from cluster import CORES, SANITIZED, SOURCE, Cluster

CHECK = SOURCE / "tests" / "promises"
sys.path.append(str(CHECK))

import clocks  # noqa: E402
import judge  # noqa: E402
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
        cls.addClassCleanup(shutil.rmtree, place.root)
        cls.check = subprocess.run([sys.executable, CHECK / "check.py", place.dir, "--hold", "2",
                                    "--crews", "2" if CORES >= 16 else "1"],
                                   env=place.env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        cls.events = load(place.dir)

    def test_they_hold_under_every_fault(self) -> None:
        self.assertEqual(self.check.returncode, 0, self.check.stdout)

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
        until [ -s b/record/crowd* ]; do sleep 0.2; done 2> /dev/null
        wick fault kill s0; sleep 2; wick node start s0; sleep 2
        touch a/stop b/stop; wait $first; wait $second"""

    def test_records_from_two_clocks_hold_only_once_they_are_merged(self) -> None:
        place = Cluster()
        self.addCleanup(shutil.rmtree, place.root)
        subprocess.run(["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-ec",
                        self.SCRIPT, sys.executable, CHECK], env=place.env, check=True, timeout=300)
        folders = [place.dir / "a", place.dir / "b"]
        self.assertEqual(judge.main(folders), 0)
        self.assertTrue(any(judge.names([event for folder in folders for event in load(folder)])))


class Excuses(unittest.TestCase):
    """The fault holds from 10 to 20 s. There is one group of five servers, and a sixth server."""

    def excused(self, harmed: str, op: str, start: float = 12, end: float = 19, **facts: Any) -> bool:
        fault = {"op": "fault", "start": 10, "undone": 20, "harmed": harmed.split(),
                 "groups": [["s0", "s1", "s2", "s3", "s4"]]}
        call = {"op": op, "who": "python", "outcome": "timeout", "start": start, "end": end, "nodes": ["w0"]}
        return not any(judge.excuses([fault, {**call, **facts}]))

    def test_a_name_needs_a_majority_a_file_one_of_two_servers_and_a_job_its_processor(self) -> None:
        for op, borne, too_much in [("rename", "s0 s1 s5 p0", "s0 s1 s2"), ("read", "s0 p0", "s0 s5"),
                                    ("job", "s0", "p0"), ("peak_call", "addresses w1", "addresses w0")]:
            self.assertFalse(self.excused(borne, op), op)
            self.assertTrue(self.excused(too_much, op), op)

    def test_a_fault_excuses_nothing_before_it_or_long_after(self) -> None:
        self.assertFalse(self.excused("network", "read", start=1, end=9))
        self.assertTrue(self.excused("network", "read", end=24))
        self.assertFalse(self.excused("network", "read", end=26))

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

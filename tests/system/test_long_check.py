"""The rules that only `tests/promises/check.py --long` gives work to can fail too."""

import sys

from cluster import SOURCE
from doctored import DoctoredTest

sys.path.append(str(SOURCE / "tests" / "promises"))

import judge  # noqa: E402

THREE = ["s0", "s1", "s2"]


class Storage(DoctoredTest):
    def test_third_copies(self):
        saved = {"op": "create", "end": 1}
        self.check(judge.copies,
                   [{**saved, "file": "/archive/a", "value": "a"},
                    {**saved, "file": "/archive/b", "value": "b"},
                    {"op": "fault", "start": 2, "end": 15, "harmed": ["s2"]},
                    {"op": "holders", "file": "/archive/a", "servers": THREE[:2], "end": 20},
                    {"op": "three_copies", "servers": THREE},
                    {"op": "destroy", "file": "/archive/b", "start": 25},
                    {"op": "survivors", "folder": "/archive", "values": ["a"], "said": "", "end": 30}],
                   ("overdue", 3, {"end": 26}), ("overdue", 2, {"harmed": []}), ("overdue", 2, {"start": 21}),
                   ("not on its disk", 4, {"servers": THREE[:2]}), ("took 1", 6, {"values": ["damaged"]}),
                   ("took 1", 5, {"start": 31}))

    def test_a_read_needs_only_one_of_the_holders_that_it_knew(self):
        self.check(judge.excuses,
                   [{"op": "fault", "start": 1, "undone": 9, "harmed": THREE[:2], "servers": THREE[:2],
                     "groups": [[*THREE, "s3", "s4"]]},
                    {"op": "read", "outcome": "timeout", "start": 2, "end": 8, "holders_before": THREE}],
                   ("no fault hindered", 0, {"servers": THREE}))

    def test_disks(self):
        self.check(judge.disks, [{"op": "disk", "state": "missing", "expected": ["failed", "missing"]}],
                   ("did not come", 0, {"state": "working"}), ("did not come", 0, {"state": None}))

    def test_tiles_and_sealed_trees(self):
        tree = {"a": "1", "b": "refused"}
        self.check(judge.readers,
                   [{"op": "tiles", "found": "a", "expected": "a"},
                    {"op": "sealed", "found": tree, "expected": tree}],
                   ("parts of a file", 0, {"found": "b"}), ("sealed", 1, {"found": {**tree, "b": "2"}}),
                   ("sealed", 1, {"found": {**tree, "new": "3"}}))

    def test_a_load_must_meet_its_shortcut(self):
        counts = {"mount_names_guessed_total": 1, "file_peer_bytes_sent_total": 0}
        self.check(judge.exercised, [{"op": "burster"}, {"op": "shortcuts", "counts": counts}],
                   ("file_peer_bytes_sent_total", 0, {"op": "tiles"}))


class Desks(DoctoredTest):
    def test_a_dead_mount(self):
        self.check(judge.desks,
                   [{"op": "desk", "job": "j", "possible": [{"t": [1]}, {"f": [1]}]},
                    {"op": "desk_left", "job": "j", "found": {"f": [1]}}],
                   *(("dead mount", 1, {"found": found}) for found in ({}, {"f": [2]}, {"t": [1], "f": [1]})))

    def test_duels(self):
        def call(start, end, way, file, value="", outcome="ok"):
            return {"op": "duel", "folder": "d", "start": start, "end": end, "way": way, "file": file,
                    "other": "g", "value": value, "outcome": outcome}

        lies = [(2, {"value": "b"}), (2, {"value": "abb"}), (2, {"outcome": "not_found"}),
                (0, {"start": 3.5}), (3, {"outcome": "ok"}), (3, {"outcome": "not_found"}),
                (6, {"outcome": "ok"}), (1, {"way": "edit"}), (1, {"way": "link"})]
        self.check(judge.duels,
                   [call(1, 4, "write", "f", "a"), call(2, 3, "append", "f", "b"),
                    call(5, 6, "read", "f", "ab"), call(7, 8, "rename", "f", outcome="unknown"),
                    call(9, 10, "read", "f", "ab"), call(11, 12, "unlink", "g"),
                    call(13, 14, "read", "f", "ab", "not_found")],
                   *(("no order", at, facts) for at, facts in lies))


class Operations(DoctoredTest):
    def test_upgrades(self):
        self.check(judge.upgrades, [{"op": "protocol", "cluster": 4, "servers": [5, 5, 4]}],
                   ("oldest", 0, {"cluster": 5}), ("oldest", 0, {"servers": [5, 5, 5]}))
        self.check(judge.unnoticed,
                   [{"op": "fault", "fault": "crash", "start": 1, "undone": 8, "end": 9},
                    {"op": "get", "outcome": "timeout", "start": 2, "end": 7}],
                   *((name, 0, {"fault": name})
                     for name in ("upgrade_some_servers", "upgrade_all_servers", "retire_disk")))

    def test_servers_must_agree(self):
        self.check(judge.survival, [{"op": "sample"}], ("differed", 0, {"op": "differed"}))

    def test_fleets(self):
        self.check(judge.fleets, [{"op": "fleet", "what": "a boot", "worked": True, "expected": True}],
                   ("a boot failed", 0, {"worked": False}), ("a boot worked", 0, {"expected": False}))

    def test_a_rekey(self):
        record = [{"op": "inscribe", "path": "f", "value": "a", "start": 1, "numbers": ["1"]},
                  {"op": "rekeyed", "end": 2}, {"op": "reread", "path": "f", "by": "path", "value": "a"},
                  {"op": "reread", "path": "f", "by": "capability", "outcome": "unavailable"},
                  {"op": "jobs_left", "count": 0}]
        self.check(judge.rekeying, [{**event, "who": "rekey"} for event in record],
                   ("connection outlived", 0, {"start": 3}), ("lost a file", 2, {"value": "b"}),
                   ("lost a file", 3, {"by": "path"}), ("still works", 3, {"outcome": "ok"}),
                   ("jobs outlived", 4, {"count": 1}))

    def test_going_back(self):
        lost = {"op": "reread", "path": "lost", "outcome": "not_found"}
        record = [{"op": "backups_began", "end": 1},
                  {"op": "inscribe", "path": "lost", "value": "a", "start": 2, "end": 3, "numbers": ["1"]},
                  {"op": "went_back", "end": 4},
                  {"op": "recover", "start": 7, "report": {"groups": [{"may_lose_after": 1}]}},
                  {"op": "inscribe", "path": "new", "value": "b", "start": 5, "end": 8, "numbers": ["2"]},
                  {**lost, "by": "path"}, {**lost, "by": "capability"}, {**lost, "by": "mount"}]
        self.check(judge.recovery, [{**event, "who": "going_back"} for event in record],
                   ("before the backups", 0, {"end": 3.5}), ("after itself", 5, {"path": "new"}),
                   ("nothing was missing", 3, {"report": {"groups": [{"may_lose_after": None}]}}),
                   ("served unasked", 4, {"end": 6}), ("given out twice", 4, {"numbers": ["1"]}),
                   ("another file", 6, {"value": "b"}), ("disagree", 7, {"value": "a"}))

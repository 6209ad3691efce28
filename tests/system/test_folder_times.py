"""Programs cache listings by their folder's time, so every change of a name must change it."""

import itertools
import os

from cluster import ClusterTest, eventually
from mounts import MountTest, shell

import wick

# Each step keeps its file open, so none is saved. The new time must be the present.
STEPS = """
    changes() { before=$(stat -c %.9Y .); eval "$1"; after=$(stat -c %.9Y .)
                [[ $after > $before && $after > 1700000000 ]] || { echo "$1: $before, $after" >&2; false; }; }
    touch -d @1000000000 .
    changes 'exec 3> new'
    changes 'exec 4> other'
    changes 'mv new moved'
    changes 'rm moved'
    touch -d @1000000000 .
    [ $(stat -c %Y .) = 1000000000 ]
"""


class FolderTimes(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def test_the_names_of_open_files_change_it(self):
        shell(STEPS, self.a)

    def test_another_machine_sees_the_time_that_an_unsaved_file_has_left(self):
        shell("mkdir folder", self.a)
        for leaving in ("rm folder/new", "mv folder/new ."):
            shell(f"touch -d @5 folder; exec 3> folder/new; {leaving}", self.a)
            ours, theirs = ((root / "folder").stat().st_mtime for root in (self.a, self.b))
            self.assertGreater(ours, 5)
            self.assertEqual(ours, theirs)

    def test_so_they_do_in_a_job(self):
        self.job(STEPS)

    def test_and_for_a_declared_output(self):
        self.job(STEPS + "exec 5> new; touch -d @1000000000 .; changes 'rm new'; changes 'echo > new'",
                 "--output", "new")

    def test_a_time_that_another_machine_sets_later_is_shown(self):
        (self.a / "new").write_text("closed")
        self.assertEqual(os.listdir(self.b), ["new"])
        os.utime(self.b, (5, 5))
        self.assertEqual(self.a.stat().st_mtime, 5)

    def test_listings_and_lookups_give_the_time_that_a_mount_gives(self):
        shell("mkdir busy idle gone; touch -d @5 *; touch busy/new", self.a)
        self.cluster.run("ln", f"{self.name}/gone", f"{self.name}/link")
        shell("rmdir gone", self.a)
        with wick.connect(self.cluster.dir) as system:
            listed = {entry.name: entry.modified_ns for entry in system.list(self.name)}
            shown = {entry["name"]: entry["modified"] for entry in self.cluster.json("ls", self.name)}
            for name in ("busy", "idle"):
                found = system.lookup(f"{self.name}/{name}").modified_ns
                self.assertEqual([listed[name], shown[name], found],
                                 [(self.b / name).stat().st_mtime_ns] * 3)
        self.assertNotRegex(self.cluster.text("ls", "-l", self.name), r" 19\d\d-.*busy")


class BesideALostGroup(ClusterTest):
    shape = {"servers": 7}

    def test_a_listing_gives_no_time_for_a_folder_that_cannot_be_reached(self):
        with wick.connect(self.cluster.dir) as system:
            for number in range(60):
                system.mkdir(f"/d{number}")
        groups = {each["name"]: set(each["members"]) for each in self.cluster.full_status()["groups"]}

        def spares_only_the_root(down):
            lost = {name for name, members in groups.items() if 2 * len(members - set(down)) <= len(members)}
            return any(name.startswith("names") for name in lost) and not {"locate", "names-0"} & lost

        choices = itertools.combinations([f"s{number}" for number in range(7)], 3)
        self.cluster.run("node", "stop", *next(filter(spares_only_the_root, choices)))
        eventually(lambda: {entry["modified"] is None for entry in self.cluster.json("ls", "/")} == {0, 1})
        self.assertIn(" ? ", self.cluster.text("ls", "-l", "/"))

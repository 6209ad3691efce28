"""Open bugs of `wick changes`, which the README describes."""

import time

from cluster import ClusterTest, known_bug

import wick


class KnownChangeBugs(ClusterTest):
    @known_bug("forgetting a removed file erases its removal from the changes")
    def test_a_removal_is_listed_after_the_file_is_forgotten(self):
        self.cluster.run("mkdir", "/shot")
        self.cluster.run("put", "-", "/shot/frame", input=b"x")
        self.cluster.run("rm", "/shot/frame")
        self.cluster.run("forget", "-r", "/shot")
        time.sleep(3)  # The sweeper erases the record meanwhile.
        self.assertIn(" removed ", self.cluster.text("changes", "/shot"))

    @known_bug("changes that have expired with their folder are left out in silence")
    def test_since_fails_if_a_removed_folders_changes_have_expired(self):
        self.cluster.run("mkdir", "-p", "/take/scratch")
        self.cluster.run("put", "-", "/take/scratch/cache", input=b"x")
        self.cluster.run("retention", "/take/scratch", "2s")
        self.cluster.run("rm", "-r", "/take/scratch")
        time.sleep(7)
        listed = self.cluster.run("changes", "/take", "--since", "1h", status=None)
        self.assertTrue(listed.returncode != 0 or b"cache" in listed.stdout, listed.stdout)

    @known_bug("a move to another group's folder can be listed after a later save")
    def test_a_move_is_listed_before_what_followed_it(self):
        w = self.enterContext(wick.connect(self.cluster.dir))
        inbox, numbers = "/film/in", range(120)
        w.mkdir(inbox, parents=True)
        for number in numbers:
            # Folders this near the top are spread over the groups.
            w.mkdir(outbox := f"/film/out{number % 4}", parents=True)
            w.save(f"{inbox}/frame{number}", b"x")
            w.rename(f"{inbox}/frame{number}", f"{outbox}/frame{number}")
            w.save(f"{inbox}/gone{number}", b"")
        last = {change.path: place for place, change in enumerate(w.changes(inbox))}
        self.assertEqual([n for n in numbers if last[f"{inbox}/frame{n}"] > last[f"{inbox}/gone{n}"]], [])

"""Open bugs of `wick changes`, which the README describes."""

from cluster import ClusterTest, known_bug

import wick


class KnownChangeBugs(ClusterTest):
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

"""Links to objects whose servers answer only to users."""

from cluster import ClusterTest

import wick


class ForeignLinks(ClusterTest):
    shape = {"processors": 1}

    def test_any_rights_can_be_linked_and_narrowed_by_a_lookup(self):
        w = self.enterContext(wick.connect(self.cluster.dir))
        segment = w.create_segment(4096)
        reader = w.restrict(w.mkdir("/given"), "r")
        for rights in ("w", "d", "o", "wd", "ro"):
            w.link(f"/given/{rights}", w.restrict(segment, rights))
            self.assertEqual(w.lookup(f"/given/{rights}").capability.rights, rights)
            narrowed = w.lookup(f"{reader}/{rights}").capability
            self.assertEqual(narrowed.rights, "r" if "r" in rights else "")
            self.assertEqual(w.info(narrowed).kind, "segment")

"""Links between groups are counted again when some groups go back in time and others do not."""

import itertools

from cluster import Cluster, ClusterTest, eventually
from giving_up import FOLDERS, PAIRS, give_up

import wick


class SalvageLinks(ClusterTest):
    shape = None

    def lose_some_links(self, files_too: bool = False) -> Cluster:
        """Every folder gets links to every other's file, and then some of the groups go back to before."""
        cluster = self.new_cluster().up(servers=4)
        with wick.connect(cluster.dir) as system:
            for folder in FOLDERS:
                system.mkdir(folder)
            if files_too:
                cluster.run("node", "stop", "s2")
            files = {folder: system.save(f"{folder}/file", b"").capability for folder in FOLDERS}
            if not files_too:
                cluster.run("node", "stop", "s2")
            for _, (one, other) in itertools.product(range(5), PAIRS):
                system.link(f"{other}/link-{one[1:]}", files[one])
        # It has every debt paid that it comes across.
        cluster.run("fsck")
        give_up(cluster, "s2", "s3")
        return cluster

    def test_earlier_links_between_groups_are_counted(self) -> None:
        cluster = self.lose_some_links()
        self.assertNotIn("link-", cluster.text("fsck", status=None))
        with wick.connect(cluster.dir) as system:
            links = [f"{folder}/{entry.name}" for folder in FOLDERS for entry in system.list(folder)
                     if entry.name.startswith("link-")]
            spares = [system.save(f"{folder}/spare", b"").capability for folder in FOLDERS]
        self.assertTrue(links)
        # The spares lose their names last, so once they are reclaimed the linked files have had their turn.
        for name in ("file", "spare"):
            for folder in FOLDERS:
                cluster.run("rm", f"{folder}/{name}")
                cluster.run("forget", f"{folder}/{name}")
        for spare in spares:
            eventually(lambda: cluster.run("stat", str(spare), status=None).returncode, seconds=180)
        for link in links:
            cluster.run("cat", link)

    def test_no_link_is_left_to_a_file_that_was_given_up(self) -> None:
        cluster = self.lose_some_links(files_too=True)
        eventually(lambda: "link-" not in cluster.text("fsck", status=None))

    def test_later_links_between_groups_are_counted(self) -> None:
        cluster = self.lose_some_links()
        with wick.connect(cluster.dir) as system:
            for one, other in PAIRS:
                system.link(f"{other}/kept-{one[1:]}", system.save(f"{one}/new", b"").capability)
        self.assertNotIn("kept-", cluster.text("fsck", status=None))

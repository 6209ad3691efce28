"""The servers mend renames and revocations that are left half made when some groups go back in time."""

from cluster import Cluster, ClusterTest, eventually
from giving_up import FOLDERS, PAIRS, give_up

import wick


class SalvageOfNames(ClusterTest):
    shape = None

    def lose_some_renames(self, revoked: bool = False) -> Cluster:
        """Every folder moves a file to every other, and then some of the groups go back to before."""
        cluster = self.new_cluster().up(servers=4)
        with wick.connect(cluster.dir) as system:
            for folder in FOLDERS:
                system.mkdir(folder)
            for one, other in PAIRS:
                system.save(f"{one}/to-{other[1:]}", b"")
                system.save(f"{one}/to-{other[1:]}", b"")  # The first version has a name only in history.
                if revoked:
                    system.revoke(system.lookup(f"{one}/to-{other[1:]}").capability)
            cluster.run("node", "restart", "s2")
            cluster.run("node", "stop", "s2")
            for one, other in PAIRS:
                system.rename(f"{one}/to-{other[1:]}", f"{other}/from-{one[1:]}")
        give_up(cluster, "s2", "s3")
        return cluster

    def count_nameless(self, cluster: Cluster) -> int:
        with wick.connect(cluster.dir) as system:
            names = {f"{folder}/{entry.name}" for folder in FOLDERS for entry in system.list(folder)}
        return sum(names.isdisjoint([f"{one}/to-{other[1:]}", f"{other}/from-{one[1:]}"])
                   for one, other in PAIRS)

    def test_a_moved_file_that_has_lost_both_names_gets_another(self) -> None:
        cluster = self.lose_some_renames()
        nameless = self.count_nameless(cluster)
        eventually(lambda: len(cluster.text("ls", "/lost+found", status=None).split()) == nameless)
        cluster.run("fsck")

    def test_but_one_that_was_revoked_stays_so_until_it_is_recovered(self) -> None:
        cluster = self.lose_some_renames(revoked=True)
        self.wait_for_salvage(cluster)
        sheltered = cluster.text("ls", "/lost+found", status=None).split()
        self.assertEqual(len(sheltered), self.count_nameless(cluster))
        for name in sheltered:
            self.assertIn("revoked", cluster.error("cat", f"/lost+found/{name}"))
            cluster.run("cap", "recover", f"/lost+found/{name}")
            cluster.run("cat", f"/lost+found/{name}")

    def lose_half_of_some_revocations(self, behind: str) -> None:
        cluster = self.new_cluster().up(servers=4)
        with wick.connect(cluster.dir) as system:
            system.mkdir("/untouched")
            # Their owners have meant to leave them no name that works.
            system.mkdir("/private")
            system.revoke(system.lookup("/private").capability)
            system.revoke(system.save("/private.file", b"").capability)
            system.link("/narrow", system.restrict(system.save("/narrowed", b"").capability, "o"))
            system.revoke("/narrow")
            kinds = {}
            for folder in FOLDERS:
                system.mkdir(folder)
                system.save(f"{folder}/file", b"")
                system.rename(f"{folder}/file", f"{folder}.file")
                kinds |= {folder: "directory", f"{folder}.file": "file"}
        cluster.run("node", "restart", behind)
        cluster.run("node", "stop", behind)
        for path in kinds:
            cluster.run("cap", "revoke", path)
        give_up(cluster, "s2", "s3")

        def works(path: str) -> bool:
            try:
                system.info(path)
            except wick.Error as error:
                self.assertEqual(error.code, "bad_capability")
                return False
            return True

        self.wait_for_salvage(cluster)
        self.assertEqual(cluster.text("ls", "/lost+found", status=None), "")
        with wick.connect(cluster.dir) as system:
            dead = {path for path in kinds if not works(path)}
            self.assertTrue(dead)
            found = cluster.json("fsck")
            self.assertEqual({*found["revoked_homes"], *found["revoked_links"]},
                             dead | {"/private", "/private.file", "/narrowed"})
            for path in dead:
                system.recover_capability(path)
                self.assertTrue(works(path))

    def wait_for_salvage(self, cluster: Cluster) -> None:
        eventually(lambda: len({line.split()[-1] for log in cluster.dir.glob("nodes/*/log")
                                for line in log.read_text().splitlines()
                                if "mended the names of" in line}) == 12, 120)

    def test_what_has_lost_its_revocation_but_not_its_names_can_be_recovered(self) -> None:
        self.lose_half_of_some_revocations(behind="s2")

    def test_so_can_what_has_kept_its_revocation_while_its_name_has_lost_it(self) -> None:
        self.lose_half_of_some_revocations(behind="s3")

    def test_a_link_that_is_moved_onto_its_revoked_home_mends_it(self) -> None:
        with wick.connect(self.new_cluster().up().dir) as system:
            system.mkdir("/shot")
            system.save("/shot/work", b"")
            old = system.lookup("/shot").capability
            system.link("/dead", old)
            system.link("/new", system.revoke(old))
            for link in ("/new", "/dead"):
                system.rename(link, "/shot")
                self.assertEqual([entry.name for entry in system.list("/shot")], ["work"])
            self.assertEqual([entry.name for entry in system.list("/")], ["shot"])

    def test_what_was_revoked_through_a_forgotten_name_gets_no_link(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("put", "-", "/secret")
        cluster.run("ln", "/secret", "/second")
        for words in (["cap", "revoke"], ["rm"], ["forget"]):
            cluster.run(*words, "/second")
        cluster.run("node", "restart", "s2")
        give_up(cluster, "s2")
        self.wait_for_salvage(cluster)
        self.assertEqual(cluster.text("ls", "/lost+found", status=None), "")

"""`wick du --history` finds whoever fills the disks with files that no longer have a name."""

from cluster import ClusterTest

import wick


class DuHistory(ClusterTest):
    def setUp(self) -> None:
        self.system = self.enterContext(wick.connect(self.cluster.dir))

    def usage(self, path: str) -> dict[str, tuple[int, int]]:
        entries = self.cluster.json("du", "--history", path)["entries"]
        return {entry["name"]: (entry["bytes"], entry["history_bytes"]) for entry in entries}

    def test_replaced_versions_count_until_they_are_forgotten(self) -> None:
        self.cluster.run("mkdir", "-p", "/one/ann/deep")
        for _ in range(600):
            self.system.save("/one/ann/deep/cache", bytes(10))
        self.system.save("/one/bob", bytes(100))
        self.assertEqual(self.cluster.json("du", "/one")["bytes"], 110)
        self.assertEqual(self.usage("/one"), {"ann": (6000, 5990), "bob": (100, 0)})
        self.assertEqual(self.usage("/one/ann/deep/cache"), {"cache": (6000, 5990)})
        self.assertRegex(self.cluster.text("du", "--history", "/one"), r"600 files .* in history +ann\n")
        self.cluster.run("forget", "-r", "/one")
        self.assertEqual(self.usage("/one"), {"ann": (10, 0), "bob": (100, 0)})

    def test_removed_trees_count_and_restored_ones_count_once(self) -> None:
        for tree in ("gone", "back"):
            self.cluster.run("mkdir", "-p", f"/two/{tree}/deep")
            self.system.save(f"/two/{tree}/deep/file", bytes(1000))
            self.cluster.run("rm", "-r", f"/two/{tree}")
        self.cluster.run("restore", "-r", "/two/back")
        self.assertEqual(self.usage("/two"), {"gone": (1000, 1000), "back": (1000, 0)})
        self.assertEqual(self.usage("/two/gone"), {"gone": (1000, 1000)})
        self.cluster.error("du", "--history", "/two/never")

    def test_a_removed_sealed_tree_counts(self) -> None:
        self.cluster.run("mkdir", "-p", "/source/deep")
        self.cluster.run("mkdir", "/three")
        self.system.save("/source/deep/file", bytes(1000))
        self.cluster.run("seal", "/source", "/three/sealed")
        self.cluster.run("rm", "-r", "/three/sealed")
        self.assertEqual(self.usage("/three"), {"sealed": (1000, 1000)})

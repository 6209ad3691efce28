"""A recovery can be finished although it has lost every copy of a group."""

from cluster import ClusterTest, eventually

import wick


class LostGroups(ClusterTest):
    shape = {"servers": 8, "processors": 1}

    def test_an_added_group_is_named_and_founded_again(self) -> None:
        cluster = self.cluster
        cluster.run("user", "add", "ann")
        cluster.run("server", "groups", 16)
        system = self.enterContext(wick.connect(cluster.dir))

        def group_of(path: str) -> int:
            return int(str(system.lookup(path).capability).split(":")[1][:4], 16)

        def make_folder_in(group: int, path: str) -> wick.Capability:
            while (made := system.mkdir(path)) and group_of(path) != group:
                system.remove_tree(path)
            return made

        def settled_members() -> list[set[str]]:
            members = [set(group["members"]) for group in cluster.json("status", "--wait")["groups"]]
            return members if all(len(each) == 5 for each in members) else []

        groups = eventually(settled_members, 120)
        needed = [groups[number] for number in (0, 1, 2, group_of("/users"), group_of("/users/ann"))]
        victim = max(number for number, members in enumerate(groups) if members not in needed)
        lost = make_folder_in(victim, "/show")
        survivors = {f"s{number}" for number in range(8)} - groups[victim]
        cluster.run("fault", "kill", *groups[victim])

        told = cluster.json("recover", *survivors, "--yes", "--timeout", 120)["groups"]
        self.assertEqual(len(told), len(groups))
        self.assertEqual((told[victim]["from"], told[victim]["may_lose_after"]), (None, 0))
        self.assertIn("/show", [each["path"] for each in cluster.json("fsck", status=1)["problems"]])
        make_folder_in(victim, "/later")
        self.assertRaises(wick.Error, system.list, lost)
        cluster.run("rm", "-r", "/show")
        cluster.run("kill", cluster.text("submit", "--", "sleep", 200))
        cluster.run("user", "remove", "ann")
        for name in groups[victim]:
            cluster.run("node", "expel", name)
        cluster.run("fsck")

"""A recovery can be finished although it has lost every copy of a group."""

from cluster import ClusterTest, eventually

import wick

SERVERS = {f"s{number}" for number in range(8)}


class LostGroups(ClusterTest):
    shape = {"servers": 8, "processors": 1}

    def test_an_added_group_is_named_and_founded_again(self) -> None:
        cluster = self.cluster
        cluster.run("user", "add", "ann")
        cluster.run("server", "groups", 16)
        for _ in range(2):
            cluster.run("recover", *SERVERS, "--yes", "--timeout", 120)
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
        survivors = SERVERS - groups[victim]
        cluster.run("fault", "kill", *groups[victim])

        told = cluster.json("recover", *survivors, "--yes", "--timeout", 120)["groups"]
        self.assertEqual(len(told), len(groups))
        self.assertEqual((told[victim]["from"], told[victim]["may_lose_after"]), (None, 0))
        self.assertIn("/show", [each["path"] for each in cluster.json("fsck", status=1)["problems"]])
        # Debts and the salvage rely on numbers that only rise.
        self.assertGreater(str(make_folder_in(victim, "/later")), str(lost))
        self.assertRaises(wick.Error, system.list, lost)
        cluster.run("rm", "-r", "/show")
        cluster.run("kill", cluster.text("submit", "--", "sleep", 200))
        cluster.run("user", "remove", "ann")
        for name in groups[victim]:
            cluster.run("node", "expel", name)
        cluster.run("fsck")


class LostRunGroup(ClusterTest):
    shape = {"servers": 8, "processors": 1}

    def test_its_new_jobs_pass_the_old_fences(self) -> None:
        cluster = self.cluster
        for _ in range(2):
            cluster.run("recover", *SERVERS, "--yes", "--timeout", 120)
        job = cluster.text("submit", "--", "sh", "-c", "echo started; exec sleep 600")
        eventually(lambda: cluster.text("logs", job, status=None) == "started", 120)
        cluster.run("fault", "kill", "p0")
        cluster.run("node", "start", "p0")
        cluster.run("wait", job, status=None)
        lost = set(cluster.json("status", "--wait")["groups"][1]["members"])
        cluster.run("fault", "kill", *lost, "p0")
        cluster.run("recover", *(SERVERS - lost), "--yes", "--timeout", 120)
        cluster.run("node", "start", "p0")
        cluster.run("run", "--", "sh", "-c", "echo saved > /wick/file")


class ForgottenMover(ClusterTest):
    shape = {"servers": 8, "processors": 1}

    def test_a_file_comes_back_if_its_mover_has_been_forgotten(self) -> None:
        cluster = self.cluster

        def start_moving(rest: str) -> str:
            job = cluster.text("submit", "--output", "out", "--", "sh", "-c", f"mv input out; {rest}")
            eventually(lambda: "input" not in cluster.text("ls", "/"), 120)
            return job

        cluster.run("put", "-", "/input", input=b"frame")
        start_moving("sleep 600")
        lost = set(cluster.json("status", "--wait")["groups"][1]["members"])
        cluster.run("fault", "kill", *lost, "p0")
        cluster.run("recover", *(SERVERS - lost), "--yes", "--timeout", 120)
        eventually(lambda: "input" in cluster.text("ls", "/"), 60)
        # A mover that is known outlasts the next search.
        cluster.run("node", "start", "p0")
        cluster.run("wait", start_moving("sleep 11"))
        self.assertNotIn("input", cluster.text("ls", "/"))

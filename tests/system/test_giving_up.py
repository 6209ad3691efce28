"""After `wick recover`, a group that has gone back in time uses no number a second time."""

import os
import shutil
import tomllib

from cluster import Cluster, ClusterTest, eventually
from giving_up import FOLDERS, give_up
from machines import MachinesTest

import wick


class GoingBack(ClusterTest):
    shape = None

    def test_lost_capabilities_open_nothing_that_is_made_later(self) -> None:
        cluster = self.new_cluster().up()

        def make_things(user: str) -> None:
            cluster.run("user", "add", user, "--login", f"{user}.toml")
            cluster.run("put", "-", f"/users/{user}/private")

        cluster.run("node", "stop", "s2")
        with wick.connect(cluster.dir) as system:
            lost = [system.create(b"") for _ in range(24)]
            for number in range(24):
                system.mkdir(f"/lost{number}")
                lost.append(system.lookup(f"/lost{number}").capability)
        make_things("ann")
        job = cluster.json("submit", "--", "true")["id"]
        give_up(cluster, "s2")

        with wick.connect(cluster.dir) as system:
            later = [system.create(b"") for _ in range(100)]
            for number in range(100):
                system.mkdir(f"/later{number}")
                later.append(system.lookup(f"/later{number}").capability)
        self.assertEqual({str(each) for each in lost} & {str(each) for each in later}, set())
        make_things("bob")
        ann, bob = ({*(cluster.scratch / f"{user}.toml").read_text().splitlines()} for user in ("ann", "bob"))
        self.assertEqual([line for line in ann & bob if "_pass" in line], [])
        next_job = cluster.json("submit", "--", "true")["id"]
        self.assertGreater(next_job, job)
        cluster.run("kill", next_job)

    def test_servers_that_were_given_up_come_back_only_without_their_groups_data(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("put", "-", "/file", input=b"kept" * 20_000)
        cluster.run("node", "restart", "s2")
        cluster.run("node", "stop", "s2")
        for folder in FOLDERS:
            cluster.run("mkdir", f"{folder}-lost")
        give_up(cluster, "s2")
        for folder in FOLDERS:
            cluster.run("mkdir", folder)
        eventually(lambda: all(group["members"] == ["s2"] for group in cluster.json("status")["groups"]))
        cluster.run("node", "stop", "s2")
        cluster.run("node", "start", "s2")
        for name in ("s0", "s1"):
            cluster.run("node", "start", name, "--timeout", 1, status=None)
            eventually(lambda: "was left as it is" in (cluster.dir / "nodes" / name / "log").read_text())
        self.assertEqual(set(cluster.text("ls", "/").split()), {"file", *(each[1:] for each in FOLDERS)})
        for name in ("s0", "s1"):
            shutil.rmtree(cluster.data(name) / "replica")
        for _ in range(2):
            cluster.run("down")
            cluster.run("up")
            eventually(lambda: all(len(group["members"]) == 3 for group in cluster.json("status")["groups"]))
            self.assertEqual(cluster.text("cat", "/file"), "kept" * 20_000)

    def test_they_serve_nothing_old_while_the_survivor_is_down(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("fault", "pause", "s0", "s1")
        cluster.run("recover", "s2", "--yes")
        cluster.run("put", "-", "/since")
        cluster.run("fault", "kill", "s2")
        cluster.run("fault", "resume", "s0", "s1")
        listing = cluster.run("ls", "/", "--timeout", 8, status=None)
        self.assertTrue(listing.returncode != 0 or listing.stdout == b"since\n", listing.stdout)

    def test_one_that_comes_back_gets_its_groups_from_survivors_that_kept_running(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("down")
        cluster.run("recover", "s0", "s1", "--yes")
        shutil.rmtree(cluster.data("s2") / "replica")
        cluster.run("node", "start", "s2")
        eventually(lambda: any(group["leader"] == "s2" for group in cluster.json("status")["groups"]))
        eventually(lambda: all(len(group["members"]) == 3 for group in cluster.json("status")["groups"]))
        cluster.run("fault", "kill", "s1")
        for folder in FOLDERS:
            cluster.run("mkdir", folder)

    def test_a_name_means_the_latest_server_that_had_it(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        cluster.run("server", "retire", "s1")
        shutil.rmtree(cluster.dir / "nodes/s1")
        cluster.up(servers=4)
        eventually(lambda: any(group["leader"] == "s1" for group in cluster.json("status")["groups"]))
        members = cluster.json("status")["groups"][0]["members"]
        cluster.run("down")
        # One with no copy of the roster starts first, and so knows only the servers of its first day.
        for name in sorted(("s0", "s1", "s2"), key=members.count):
            cluster.run("node", "start", name, "--timeout", 1, status=None)
        self.assertEqual(cluster.json("recover", "s0", "s1", "s2", "--yes")["left_out"],
                         [{"name": "s3", "running": False}])
        eventually(lambda: all(group["leader"] for group in cluster.json("status")["groups"]))

    def test_users_can_be_removed_and_lost_ones_are_shut_out(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("node", "stop", "s2")
        cluster.run("user", "add", "ann", "--login", "ann.toml")
        give_up(cluster, "s2")
        for user in ("bob", "cyd"):
            cluster.run("user", "add", user, "--login", f"{user}.toml")
        cluster.run("user", "remove", "bob")
        root = cluster.json("stat", "/")["capability"]
        for user, status in (("ann", 1), ("bob", 1), ("cyd", 0)):
            cluster.run("ls", root, env={"WICK_LOGIN": str(cluster.scratch / f"{user}.toml")}, status=status)

    def test_a_client_that_knew_a_lost_server_uses_the_new_ones(self) -> None:
        cluster = self.new_cluster().up()
        host, port = cluster.nodes()["s2"]["address"].split(":")

        def join(number: int) -> Cluster:
            machine = self.new_cluster()
            ticket = machine.scratch / "ticket"
            cluster.run("ticket", "server", f"s{number}", ticket)
            machine.run("join", ticket, "--address", f"{host.rpartition('.')[0]}.{200 + number}:{port}")
            return machine

        def number_of(machine: Cluster) -> int:
            return tomllib.loads(next(machine.dir.glob("nodes/*/node.toml")).read_text())["id"]

        with wick.connect(cluster.dir) as system:
            cluster.run("node", "stop", "s2")
            lost = join(3)
            system.save("/early", os.urandom(100_000))
            lost.run("down")
            give_up(cluster, "s2")
            self.assertGreater(number_of(join(4)), number_of(lost))
            system.save("/late", os.urandom(100_000))

    def test_a_survivor_waits_for_another_to_which_its_group_may_have_moved(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        groups = {group["name"]: group["members"] for group in cluster.json("status")["groups"]}
        behind, *lost = groups["names-0"]  # The root is in this group.
        (outside,) = {"s0", "s1", "s2", "s3"} - {behind, *lost}
        cluster.run("node", "restart", behind)
        cluster.run("node", "stop", behind)

        def have_left_it() -> bool:
            # The command cannot finish while the server is down, but the groups move.
            cluster.run("server", "retire", behind, "--timeout", 1, status=None)
            return all(group["leader"] and behind not in group["members"]
                       for group in cluster.json("status")["groups"])

        eventually(have_left_it, 120)
        cluster.run("put", "-", "/before")
        cluster.run("fault", "kill", *lost)
        cluster.run("node", "stop", outside)
        cluster.run("node", "start", behind, "--timeout", 1, status=None)
        cluster.run("ls", "/", "--timeout", 5, status=1)
        cluster.run("recover", behind, outside, "--yes")
        self.assertEqual(cluster.text("ls", "/"), "before")

    def test_so_does_one_that_was_down_while_the_other_joined(self) -> None:
        cluster = self.new_cluster().up()
        host, port = cluster.nodes()["s2"]["address"].split(":")
        cluster.run("node", "stop", "s2")
        machine = self.new_cluster()
        cluster.run("ticket", "server", "s3", machine.scratch / "ticket")
        machine.run("join", "ticket", "--address", f"{host.rpartition('.')[0]}.200:{port}")
        eventually(lambda: any(group["name"] == "names-0" and "s2" not in group["members"]
                               for group in cluster.json("status")["groups"]))
        cluster.run("put", "-", "/before")
        cluster.run("fault", "kill", "s0", "s1")
        machine.run("node", "stop", "s3")
        self.assertIn("no server called s3", cluster.error("recover", "s2", "s3", "--yes", "--timeout", 2))
        cluster.run("ls", "/", "--timeout", 2, status=1)
        machine.run("node", "start", "s3", "--timeout", 1, status=None)
        cluster.run("recover", "s2", "s3", "--yes")
        self.assertEqual(cluster.text("ls", "/"), "before")
        cluster.run("put", "-", "/after", input=b"on two servers" * 10_000)
        self.assertEqual(set(cluster.json("stat", "/after")["servers"]), {"s2", "s3"})

    def test_a_lost_server_that_returns_with_a_later_roster_stops_nobody(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        groups = {group["name"]: group["members"] for group in cluster.json("status")["groups"]}
        behind, *lost = groups["locate"]
        (outside,) = {"s0", "s1", "s2", "s3"} - {behind, *lost}
        cluster.run("node", "restart", behind)
        cluster.run("node", "stop", behind)
        # Each start makes a new version of the roster.
        for _ in range(8):
            cluster.run("node", "stop", outside)
            cluster.run("node", "start", outside, "--timeout", 1, status=None)
        cluster.run("fault", "kill", *lost)
        cluster.run("node", "stop", outside)
        cluster.run("recover", behind, outside, "--yes")
        eventually(lambda: all(group["leader"] for group in cluster.json("status")["groups"]))
        cluster.run("node", "start", lost[0], "--timeout", 1, status=None)
        eventually(lambda: "was left as it is" in (cluster.dir / "nodes" / lost[0] / "log").read_text())
        cluster.run("user", "add", "ann", "--login", "ann.toml")


class NewAddress(MachinesTest):
    def move_s0(self) -> None:
        log = self.machines["s0"].dir / "nodes/s0/log"
        self.ip(self.networks["s0"], "address flush dev eth0", "address add 192.0.2.101/24 dev eth0")
        eventually(lambda: "started as a server at 192.0.2.101" in log.read_text())

    def test_a_server_that_restarts_itself_still_does_without_the_lost_one(self) -> None:
        for name in ("s0", "s1", "s2"):
            self.machines[name].run("down")
        first = self.machines["s0"]
        self.machines["s1"].run("node", "start", "s1", "--timeout", 1, status=None)
        first.run("recover", "s0", "s1", "--yes")
        self.move_s0()
        self.machines["s1"].run("mkdir", "/after")

        shutil.rmtree(self.machines["s2"].data("s2") / "replica")
        self.machines["s2"].run("node", "start", "s2", "--timeout", 1, status=None)
        eventually(lambda: any(group["leader"] == "s2" for group in first.json("status")["groups"]))

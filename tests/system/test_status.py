"""What `wick status` says in a folder of `wick up` whose cluster has a server in another folder."""

from cluster import ClusterTest, eventually


class JoinedServer(ClusterTest):
    def test_it_is_listed_with_the_groups_that_it_leads(self) -> None:
        cluster, machine = self.cluster, self.new_cluster()
        host, port = cluster.nodes()["s0"]["address"].split(":")
        cluster.run("ticket", "server", "guest", machine.scratch / "ticket")
        machine.run("join", "ticket", "--address", f"{host.rpartition('.')[0]}.200:{port}")
        eventually(lambda: machine.nodes()["guest"]["leads"], 120, "a group that the new server leads")

        def shows_it_as_a_leader() -> bool:
            status = cluster.json("status")
            leaders = [group["leader"] for group in status["groups"]]
            leads = [name for node in status["nodes"] for name in node["leads"]]
            return "guest" in leaders and sorted(leads) == sorted(group["name"] for group in status["groups"])

        eventually(shows_it_as_a_leader)
        cluster.run("status", "--wait")
        cluster.run("up")
        machine.run("down")
        guest = cluster.nodes()["guest"]
        self.assertEqual((guest["up"], guest["pid"]), (False, None))

"""Retiring and expelling: which node is meant, what it does afterwards, and what is left in its folder."""

import os
import shutil
import signal
import subprocess
import unittest

from cluster import WICK, ClusterTest, eventually, pids_of
from deployment import MachinesTest


class Leaving(MachinesTest):
    def await_stop(self, name: str) -> None:
        command = f"{WICK} node run {name} --dir {self.machines[name].dir}"
        mark = self.machines[name].dir / "nodes" / name / "expelled.toml"
        eventually(lambda: mark.exists() and not pids_of(command), what=f"the end of {name}")

    def test_a_server_stops_once_it_has_left_and_erases_no_keys(self) -> None:
        self.join("server", "b", "c", "d", "e")
        self.machines["e"].run("server", "retire", "a", "--timeout", 120)
        self.await_stop("a")
        # With any other status, the systemd unit would start it again for ever.
        self.assertIn("a has left the cluster", self.first.error("node", "run", status=0))
        hung = self.machines["b"].nodes()["b"]["pid"]
        os.kill(hung, signal.SIGSTOP)
        try:
            self.machines["e"].run("node", "expel", "b")
        finally:
            os.kill(hung, signal.SIGCONT)
        self.await_stop("b")
        self.assertTrue((self.machines["b"].dir / "nodes/b/identity.toml").exists())
        self.assertEqual(self.servers("b"), {"c", "d", "e"})

        self.assertIn("three", self.machines["e"].error("node", "expel", "e"))
        self.assertTrue((self.machines["e"].dir / "nodes/e/identity.toml").exists())

    def test_a_folder_outlives_its_server(self) -> None:
        self.join("server", "b", "c", "d")
        self.first.run("server", "retire", "a", "--timeout", 120)
        self.assertIn("admin", self.first.text("user", "list"))
        self.join("server", "e", issuer="b", folder=self.first)
        self.assertIn("e is running already", self.first.error("node", "run"))

        # This one is off while it is expelled, so it does not hear of that.
        self.first.run("status", "--wait")
        self.machines["b"].run("down")
        self.first.run("node", "expel", "b")
        self.join("workstation", "desk", folder=self.machines["b"])
        self.assertIn("desk is running already", self.machines["b"].error("node", "run"))

    def test_a_join_on_a_retired_servers_data_leaves_the_roster_alone(self) -> None:
        self.join("server", "b", "c", "d")
        self.first.run("server", "retire", "d", "--timeout", 120)
        self.await_stop("d")
        machine, ticket, address = self.machines["d"], self.ticket("server", "d"), self.next_address()
        refusal = machine.error("join", ticket, "--address", address)
        self.assertEqual(self.servers(), {"a", "b", "c"})
        self.assertIn("empty data folder", refusal)
        shutil.rmtree(machine.data("d"))
        (machine.data("d") / "lost+found/kept").mkdir(parents=True)
        machine.run("join", ticket, "--address", address)
        self.assertEqual(self.servers(), {"a", "b", "c", "d"})

    def test_a_name_that_two_nodes_share_needs_a_role(self) -> None:
        self.join("workstation", "d")
        desk = self.machines["d"]
        self.join("server", "b", "c", "d")
        login = {"WICK_LOGIN": str(self.first.dir / "login.toml")}
        self.assertIn("--role", desk.error("node", "expel", "d", env=login))
        desk.run("node", "expel", "d", "--role", "workstation", env=login)
        self.assertIn("no processor", self.first.error("node", "expel", "d", "--role", "processor"))
        self.assertEqual(self.servers(), {"a", "b", "c", "d"})

    def test_a_server_can_give_up_on_one_that_joined_after_it(self) -> None:
        self.join("server", "b", "c", "d")
        self.first.run("status", "--wait")
        # Outside the locate group, b starts with a list of servers from before d joined.
        eventually(lambda: sorted(self.first.json("status")["groups"][0]["members"]) == ["a", "c", "d"])
        self.first.run("status", "--wait")
        for machine in self.machines.values():
            machine.run("down")
        for name in "bac":
            self.machines[name].run("node", "start", name, "--timeout", 1)
        self.assertIn("d is left out", self.machines["b"].text("recover", "a", "b", "c", "--yes"))
        eventually(lambda: all(group["leader"] for group in self.first.json("status", status=None)["groups"]))


class Stuck(ClusterTest):
    shape = None

    def test_a_retirement_says_what_holds_it_up_and_can_be_undone(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        cluster.run("fault", "kill", "s2")
        with cluster.start("server", "retire", "s3", stderr=subprocess.PIPE, text=True) as retire:
            self.addCleanup(retire.kill)
            assert retire.stderr is not None
            self.assertIn("s3 is retiring, but", retire.stderr.readline())
            cluster.run("server", "retire", "s3", "--undo")
            self.assertIn("undone", retire.stderr.read())
        eventually(lambda: not cluster.nodes()["s3"]["retiring"], what="an active server")

    def test_no_server_is_expelled_while_a_group_may_need_it(self) -> None:
        cluster = self.new_cluster().up(servers=4)
        in_locate = cluster.json("status")["groups"][0]["members"]
        [lost] = {"s0", "s1", "s2", "s3"} - set(in_locate)
        cluster.run("fault", "kill", lost)
        cluster.run("node", "stop", in_locate[0])
        eventually(lambda: not all(group["leader"] for group in cluster.json("status")["groups"]))
        self.assertIn("has no leader", cluster.error("node", "expel", lost))
        cluster.run("node", "start", lost, in_locate[0])
        cluster.run("status", "--wait")

        cluster.run("fault", "kill", lost)
        cluster.run("node", "expel", lost)
        self.assertEqual([group["name"] for group in cluster.json("status")["groups"]
                          if set(group["members"]) - set(in_locate)], [])


if __name__ == "__main__":
    unittest.main()

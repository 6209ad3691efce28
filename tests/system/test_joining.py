"""What a ticket admits, and what a machine has once it has joined."""

import shutil
import tomllib
import unittest

from cluster import Cluster, eventually
from deployment import MachinesTest


def settings_of(machine: Cluster) -> dict[str, object]:
    return tomllib.loads((machine.dir / "wick.toml").read_text())


class Joining(MachinesTest):
    def test_a_server_takes_the_settings_of_the_cluster(self) -> None:
        early = self.ticket("server", "b")
        self.first.write_settings(retention="30d", jobs_may_use_network=True)
        self.join("server", "c")  # The founder does not run with these settings yet.
        self.first.run("node", "restart", "a")
        self.first.run("status", "--wait")
        late = self.new_cluster()
        late.run("join", early, "--address", self.next_address())
        for machine in (self.machines["c"], late):
            self.assertEqual(settings_of(machine)["retention"], f"{30 * 24 * 3600}s")
            self.assertIs(settings_of(machine)["jobs_may_use_network"], True)
            self.assertNotIn("job_memory", settings_of(machine))

    def test_they_are_the_clusters_although_the_tickets_server_has_others(self) -> None:
        self.join("server", "b", "c")
        self.machines["b"].write_settings(retention="30d")
        self.machines["b"].run("node", "restart", "b")
        self.first.run("status", "--wait")
        for name, machine in (("a", self.first), ("c", self.machines["c"])):
            eventually(lambda: "safer settings" in (machine.dir / "nodes" / name / "log").read_text())
        self.join("server", "d")
        self.first.write_settings(job_memory="9d")
        self.join("server", "e")
        for name in "de":
            self.assertEqual(settings_of(self.machines[name]).get("retention"), f"{30 * 24 * 3600}s")

    def test_a_machine_that_joins_again_drops_its_earlier_settings(self) -> None:
        self.first.write_settings(retention="2d", jobs_may_use_network=True)
        self.join("server", "b", "c", "d")
        self.first.run("status", "--wait")
        machine = self.machines["d"]
        machine.run("down")
        self.first.run("node", "expel", "d")
        for name in "abc":
            self.machines[name].write_settings(retention="30d", jobs_may_use_network=False)
            self.machines[name].run("node", "restart", name)
        self.first.run("status", "--wait")
        shutil.rmtree(machine.data("d"))
        said = machine.run("join", self.ticket("server", "d"), "--address", self.next_address()).stderr
        self.assertEqual(settings_of(machine)["retention"], f"{30 * 24 * 3600}s")
        self.assertIs(settings_of(machine)["jobs_may_use_network"], False)
        self.assertIn(b"`retention`", said)

    def test_a_processors_ticket_admits_one_machine(self) -> None:
        self.join("server", "b", "c")
        ticket = self.ticket("processor", "blade")
        blade = self.new_cluster()
        blade.run("join", ticket, "--address", self.next_address(), "--no-start")
        for _ in ("before the first has started", "and after"):
            refusal = self.new_cluster().error("join", ticket, "--address", self.next_address())
            self.assertIn("has been used", refusal)
            blade.run("node", "start", "blade")
            self.assertEqual(self.first.text("run", "--", "printenv", "WICK_NODE"), "blade")

    def test_a_server_cannot_take_a_processors_name(self) -> None:
        early = self.ticket("server", "blade")
        self.ticket("processor", "blade")
        self.assertIn("has a node blade", self.first.error("ticket", "server", "blade", "late.ticket"))
        refusal = self.new_cluster().error("join", early, "--address", self.next_address())
        self.assertIn("has a node blade", refusal)

    def test_any_server_can_administer_the_cluster(self) -> None:
        self.join("server", "b", "c")
        self.first.run("put", "-", "/plan", input=b"plan")
        # A server that joined under 0.1.0 has no login, and makes one when it starts.
        login = self.machines["c"].dir / "login.toml"
        login.unlink()
        self.machines["c"].run("node", "restart", "c")
        eventually(login.exists, what="a new login")
        self.machines["c"].run("status", "--wait")
        self.first.run("down")
        self.join("server", "d", issuer="b")
        self.machines["b"].run("node", "expel", "a")
        self.assertEqual(self.machines["c"].text("cat", "/plan"), "plan")

    def test_the_founders_login_names_every_server(self) -> None:
        self.join("server", "b", "c")
        login = self.first.dir / "login.toml"
        eventually(lambda: len(tomllib.loads(login.read_text())["seeds"]) == 3, what="three seeds")
        laptop = self.new_cluster()
        shutil.copy(login, laptop.scratch / "admin.toml")
        self.first.run("status", "--wait")
        self.first.run("down")
        self.assertIn("admin", laptop.text("user", "list", env={"WICK_LOGIN": "admin.toml"}))


if __name__ == "__main__":
    unittest.main()

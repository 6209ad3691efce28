"""Diskless processors, which join with their fleet's ticket at every boot."""

import os
import socket
from unittest import mock

from cluster import eventually, known_bug
from deployment import MachinesTest

import wick


class Fleets(MachinesTest):
    def test_a_wiped_machine_joins_again_until_its_fleet_is_expelled(self):
        ticket, host, address = self.first.scratch / "fleet.ticket", socket.gethostname(), self.next_address()
        issued = self.first.json("ticket", "processor", "--fleet", "blades", ticket)
        self.assertEqual(issued["networks"], ["127.0.0.0/8"])
        self.assertIn("has a fleet", self.first.error("ticket", "processor", "--fleet", "blades", "-"))
        blade = self.new_cluster()
        for _ in ("with a blank folder", "and with the one that it has kept"):
            self.assertEqual(blade.json("join", ticket, "--address", address)["name"], host)
        self.first.run("tag", "gpu", host)
        blade.run("down")

        self.new_cluster().run("join", "-", "--address", self.next_address(), input=ticket.read_bytes())
        self.assertEqual(self.first.text("run", "--tag", "gpu", "--", "printenv", "WICK_NODE"), host)
        self.assertEqual([user["name"] for user in self.first.json("user", "list")], ["admin"])

        self.first.run("node", "expel", "--fleet", "blades")
        eventually(lambda: not self.first.json("pool")["processors"])
        self.assertIn("expelled", self.new_cluster().error("join", ticket, "--address", self.next_address()))
        self.assertIn("no fleet", self.first.error("node", "expel", "--fleet", "blades"))

    def join_with_one_expelled(self):
        ticket = self.first.scratch / "fleet.ticket"
        self.first.run("ticket", "processor", "--fleet", "blades", ticket)

        def join(name, address, status=0):
            words = ("join", ticket, "--address", address, "--no-start", "--name", name)
            return self.new_cluster().run(*words, status=status).stderr

        join("known", self.next_address())
        join("blade", expelled := self.next_address())
        self.first.run("node", "expel", "blade")
        return join, expelled

    def test_an_expelled_machine_cannot_take_another_name(self):
        join, expelled = self.join_with_one_expelled()
        self.assertIn(b"expelled", join("blade", self.next_address(), status=1))
        self.assertIn(b"expelled", join("other", expelled, status=1))
        join("known", expelled)
        join("new", self.next_address())

    @known_bug("an expelled machine of a fleet can join with another name and address")
    def test_an_expelled_machine_cannot_pass_for_a_new_one(self):
        join, _ = self.join_with_one_expelled()
        join("other", self.next_address(), status=1)

    def test_of_two_machines_that_found_a_name_free_only_one_succeeds(self):
        ticket = self.first.scratch / "fleet.ticket"
        self.first.run("ticket", "processor", "--fleet", "twins", ticket)
        first, second = self.new_cluster(), self.new_cluster()
        for twin in (first, second):
            twin.run("join", ticket, "--name", "twin", "--address", self.next_address(), "--no-start")
        first.run("join", ticket, "--name", "twin")
        self.assertIn("not in the pool", second.error("join", ticket, "--name", "twin", "--timeout", 6))
        self.first.run("node", "expel", "--fleet", "twins")
        eventually(lambda: not self.first.json("pool")["processors"])

    def test_networks_from_python(self):
        ticket = self.first.scratch / "fleet.ticket"
        for words in (("processor", "--fleet", "--network", "0.0.0.0/0"), ("server", "--fleet"),
                      ("processor", "--network", "127.0.0.0/8")):
            self.first.error("ticket", *words, "blades", ticket, status=2)
        self.enterContext(mock.patch.dict(os.environ, self.first.env))
        self.assertEqual(wick.fleet_ticket("blades", ticket, ["127.0.9.7/24"]), ["127.0.9.0/24"])
        blade = self.new_cluster()
        with self.assertRaisesRegex(wick.Error, "none of the fleet's networks"):
            wick.join(ticket, "blade", self.next_address(), dir=blade.dir)
        wick.join(ticket, "blade", f"127.0.9.1:{self.udp_port}", dir=blade.dir)
        self.assertEqual([each["name"] for each in self.first.json("pool")["processors"]], ["blade"])
        wick.expel_fleet("blades")
        eventually(lambda: not self.first.json("pool")["processors"])

"""The link between one server and a workstation or processor is cut, in either direction."""

import os
from contextlib import contextmanager

from machines import MachinesTest


class CutLinks(MachinesTest):
    @contextmanager
    def cut(self, sender, receiver):
        # The sender's packets go to a card that does not exist, so it gets no error.
        neighbour = f"192.0.2.{list(self.networks).index(receiver) + 1} dev eth0"
        self.ip(self.networks[sender], f"neighbour replace {neighbour} lladdr 02:00:00:00:00:01")
        try:
            yield
        finally:
            self.ip(self.networks[sender], f"neighbour delete {neighbour}")

    def with_each_link_cut(self, machine, work):
        for server in ["s0", "s1", "s2"]:
            for link in [(machine, server), (server, machine)]:
                with self.subTest(link), self.cut(*link):
                    work("-".join(link))

    def test_a_workstation_saves_reads_and_runs_jobs(self):
        def work(name):
            data = os.urandom(3_000_000)
            self.desk.run("mkdir", f"/{name}")
            self.desk.run("put", "-", f"/{name}/file", input=data)
            self.assertEqual(self.desk.run("cat", f"/{name}/file").stdout, data)
            self.copy_on_the_pool()

        self.with_each_link_cut("w0", work)

    def test_a_processor_runs_jobs(self):
        self.with_each_link_cut("p0", lambda name: self.copy_on_the_pool())

    def test_a_long_file_is_saved_through_the_only_server_in_reach_at_the_smallest_mtu(self):
        for network in self.networks.values():
            self.ip(network, "link set eth0 mtu 1280")
        data = os.urandom(20_000_000)
        with self.cut("w0", "s1"), self.cut("s2", "w0"):
            self.desk.run("put", "-", "/file", input=data)
            self.assertEqual(self.desk.run("cat", "/file").stdout, data)

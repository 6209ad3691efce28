"""Machines whose addresses change, as by DHCP, under running programs."""

import fcntl
import ipaddress
import struct
import subprocess
import sys
import time

from cluster import eventually, known_bug
from machines import MachinesTest

SERVICE = """
import wick
service = wick.Service(wick.connect(), "key")
print(service.capability(), flush=True)
service.serve(lambda *request: b"here")
"""

READER = """
import sys, wick
connection = wick.connect(timeout=60)
for _ in sys.stdin:
    print(connection.read("/note").decode(), flush=True)
"""

# The name server's socket takes queries and never answers. The resolver would wait for 150 s.
WITH_A_SILENT_NAME_SERVER = """
import os, socket, subprocess, wick
with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as name_server:
    name_server.bind(("127.0.0.1", 53))
    subprocess.run(["wick", "ls", "/"], check=True, timeout=60)
    wick.connect().list("/")
    os.environ["WICK_LOGIN"] = "only-a-name.toml"
    print(subprocess.run(["wick", "ls", "/", "--timeout", "1s"], capture_output=True, timeout=60).stderr)
    try:
        wick.connect(timeout=1).list("/")
    except wick.Error as error:
        print(error)
"""


class NewAddresses(MachinesTest):
    def renumber(self, name, number):
        self.ip(self.networks[name], "address flush dev eth0", f"address add 192.0.2.{number}/24 dev eth0")

    def await_address(self, name, address):
        """A start that gives up after a second may return before the node has chosen one."""
        file = self.machines[name].dir / f"nodes/{name}/node.toml"
        eventually(lambda: address in file.read_text(), what=f"the move of {name}")

    def python(self, machine, program, files=()):
        """Starts `program` on the machine, with these of its scratch files in place of those in /etc."""
        mounts = "".join(f"mount --bind {file} /etc/{file} && " for file in files)
        command = [*machine.prefix, "unshare", "--mount", "sh", "-c", mounts + 'exec "$@"', "-",
                   sys.executable, "-c", program]
        process = self.enterContext(subprocess.Popen(command, env=machine.env, cwd=machine.scratch, text=True,
                                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(process.kill)
        return process

    def write_login(self, machine, name, seeds):
        lines = (self.machines["s0"].dir / "login.toml").read_text().splitlines()
        (machine.scratch / name).write_text(
            "\n".join(f"seeds = {seeds}" if line.startswith("seeds") else line for line in lines))
        machine.env["WICK_LOGIN"] = name

    def move_all_servers(self):
        servers = ["s0", "s1", "s2"]
        for name in servers:
            self.machines[name].run("down")
        for number, name in enumerate(servers, 101):
            self.renumber(name, number)
            (self.machines[name].dir / "servers.toml").write_text('addresses = ["192.0.2.101:7447"]\n')
        for name in servers:
            self.machines[name].run("node", "start", name, "--timeout", 1, status=None)

    def test_running_nodes_and_services_are_followed(self):
        service = self.python(self.desk, SERVICE)
        capability = service.stdout.readline().strip()
        call = f"import wick; print(wick.connect().call('{capability}', 1, timeout=20).decode())"
        self.assertEqual(self.python(self.machines["s0"], call).stdout.read(), "here\n")
        for number, name in enumerate(["s1", "s2", "p0", "w0"], 101):
            self.renumber(name, number)
            if name.startswith("s"):
                eventually(lambda: self.desk.nodes()[name]["address"] == f"192.0.2.{number}:7447")
        self.assertEqual(self.python(self.machines["s0"], call).stdout.read(), "here\n")
        self.machines["s0"].run("down")
        self.copy_on_the_pool()

    def test_a_lock_is_kept_when_its_mount_gets_a_new_address(self):
        self.desk.run("put", "-", "/lock")
        folder = self.desk.scratch / "mount"
        folder.mkdir()
        self.desk.run("mount", folder)
        self.addCleanup(self.desk.run, "unmount", "--lazy", folder)
        with open(folder / "lock") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            self.renumber("w0", 101)
            (folder / "saved from the new address").touch()
            # Nothing shows that the lock's group has heard from there too, and 5 s are allowed for it.
            time.sleep(10)
            self.machines["s0"].run("run", "--", "flock", "-n", "-E", 7, "lock", "true", status=7)

    def test_a_lock_and_a_new_name_are_kept_although_they_are_wanted_as_the_address_changes(self) -> None:
        self.desk.run("put", "-", "/lock")
        here, there = folders = [machine.scratch / "mount" for machine in (self.desk, self.machines["s0"])]
        for machine, folder in zip((self.desk, self.machines["s0"]), folders):
            folder.mkdir()
            machine.run("mount", folder)
            self.addCleanup(machine.run, "unmount", "--lazy", folder)
        with open(here / "lock") as held, open(there / "lock") as rival, open(here / "new", "x") as new:
            fcntl.flock(held, fcntl.LOCK_EX)
            for number in range(101, 105):
                self.renumber("w0", number)
                self.assertRaises(BlockingIOError, fcntl.flock, rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self.assertRaises(FileExistsError, open, there / "new", "x")
            new.write("mine")
        self.assertEqual((there / "new").read_text(), "mine")

    def test_a_node_finds_a_new_network_by_a_seeds_host_name(self):
        machine = self.machines["p0"]
        machine.run("down")
        machine.write_settings(seeds=["vault"])
        (machine.scratch / "hosts").write_text("198.51.100.1 vault\n")
        self.ip(self.networks["p0"], "address flush dev eth0", "address add 198.51.100.4/24 dev eth0")
        start = "import os; os.system('wick node start p0 --timeout 1s')"
        self.python(machine, start, files=["hosts"]).wait()
        self.await_address("p0", "198.51.100.4")

    def test_a_node_does_not_move_to_a_network_without_the_cluster(self):
        network, machine = self.networks["s1"], self.machines["s1"]
        self.ip(network, "link add other type veth peer name beyond", "address add 198.51.100.2/24 dev other",
                "link set other up", "link set beyond up", "route add default dev other",
                "address flush dev eth0")

        def has_tried_it():
            neighbours = subprocess.check_output([*machine.prefix, "ip", "neighbour", "show", "dev", "other"])
            return b"FAILED" in neighbours
        eventually(has_tried_it)
        self.renumber("s1", 101)
        eventually(lambda: self.desk.nodes()["s1"]["address"] == "192.0.2.101:7447")
        self.assertNotIn("198.51.100", (machine.dir / "nodes/s1/log").read_text())

    def test_servers_that_start_before_their_network_go_back_to_it(self):
        self.expect_return_after_an_early_start()

    def test_also_if_they_once_lived_on_the_interface_that_is_up(self):
        for name in ["s0", "s1", "s2"]:
            file = self.machines[name].dir / f"nodes/{name}/node.toml"
            kept = [line for line in file.read_text().splitlines() if not line.startswith("interface")]
            kept += ['interface = "other"', 'former_addresses = ["203.0.113.9:7447"]\n']
            file.write_text("\n".join(kept))
        self.expect_return_after_an_early_start()

    def expect_return_after_an_early_start(self):
        self.desk.run("put", "-", "/note", input=b"hello")
        servers = ["s0", "s1", "s2"]
        for name in servers:
            self.machines[name].run("down")
            self.ip(self.networks[name], "link add other type veth peer name beyond", "link set other up",
                    "address add 198.51.100.2/24 dev other", "link set beyond up",
                    "route add default dev other", "address flush dev eth0")
        for name in servers:
            self.machines[name].run("node", "start", name, "--timeout", 1, status=None)
            self.await_address(name, "198.51.100.2")
        # One gets its address back, one gets another, and one is not running at the time.
        self.machines["s2"].run("down")
        for name, number in zip(servers, [1, 102, 3]):
            self.renumber(name, number)
        self.machines["s2"].run("node", "start", "s2", "--timeout", 1, status=None)
        eventually(lambda: self.desk.run("cat", "/note", "--timeout", 1, status=None).stdout == b"hello")
        eventually(lambda: [self.desk.nodes()[name]["address"] for name in servers]
                   == ["192.0.2.1:7447", "192.0.2.102:7447", "192.0.2.3:7447"])

    def test_another_interface_in_a_former_range_does_not_draw_a_node_away(self):
        self.expect_no_move_to("198.51.100.254")

    def test_nor_does_one_that_has_the_former_address_itself(self):
        self.expect_no_move_to("198.51.100.2")

    def test_nor_after_a_second_renumbering(self):
        self.expect_no_move_to("198.51.100.2", older='"203.0.113.9:7447", ')

    def expect_no_move_to(self, address, older=""):
        machine = self.machines["s1"]
        machine.run("down")
        file = machine.dir / "nodes/s1/node.toml"
        file.write_text(file.read_text() + f'former_addresses = [{older}"198.51.100.2:7447"]\n')
        self.ip(self.networks["s1"], "link add other type veth peer name beyond", "link set other up",
                f"address add {address}/24 dev other", "link set beyond up")
        machine.run("node", "start", "s1", "--timeout", 5, status=None)
        self.assertNotIn("198.51.100", (machine.dir / "nodes/s1/log").read_text())
        # It looks at its interfaces before it follows this change.
        self.renumber("s1", 101)
        eventually(lambda: self.desk.nodes()["s1"]["address"] == "192.0.2.101:7447")
        self.assertNotIn("198.51.100", (machine.dir / "nodes/s1/log").read_text())

    def test_running_clients_find_servers_that_all_moved_at_once(self):
        self.desk.run("put", "-", "/note", input=b"hello")
        laptop = self.plug_in("laptop")
        self.write_login(laptop, "login.toml", ["vault"])
        (laptop.scratch / "hosts").write_text("192.0.2.1 vault\n")
        by_name = self.python(laptop, READER, files=["hosts"])
        by_file = self.python(self.machines["s0"], READER)

        def read():
            for reader in by_name, by_file:
                print(file=reader.stdin, flush=True)
                self.assertEqual(reader.stdout.readline(), "hello\n")
        read()
        (laptop.scratch / "hosts").write_text("192.0.2.101 vault\n")
        self.move_all_servers()
        read()

    def test_a_node_whose_seeds_are_addresses_hears_of_servers_that_all_moved_at_once(self):
        # A node first calls the servers some time after its start, and until then it might as well be off.
        ip, port = self.desk.nodes()["w0"]["address"].split(":")
        address = struct.pack("<Q", int(ipaddress.ip_address(ip)) << 16 | int(port))
        files = [self.machines[name].data(name) / "acquaintances" for name in ("s0", "s1", "s2")]
        eventually(lambda: any(file.exists() and address in file.read_bytes() for file in files))
        self.move_all_servers()
        eventually(lambda: self.desk.run("ls", "/", "--timeout", 1, status=None).returncode == 0, seconds=8)

    def test_running_servers_that_are_all_renumbered_at_once_find_each_other(self):
        self.copy_on_the_pool()
        # Each server asks another for its watchers once a second, and nothing shows that it has.
        time.sleep(10)
        for number, name in enumerate(["s0", "s1", "s2"], 101):
            self.renumber(name, number)
        eventually(lambda: self.desk.run("ls", "/", "--timeout", 1, status=None).returncode == 0)
        self.copy_on_the_pool()

    @known_bug("a node that is off while every server moves needs a new seed")
    def test_a_node_that_was_off_while_every_server_moved_finds_them(self):
        self.desk.run("down")
        self.move_all_servers()
        self.desk.run("node", "start", "w0", "--timeout", 1, status=None)
        eventually(lambda: self.desk.run("ls", "/", "--timeout", 1, status=None).returncode == 0, seconds=8)

    def test_a_silent_name_server_holds_nothing_up(self):
        laptop = self.plug_in("laptop")
        self.write_login(laptop, "only-a-name.toml", ["vault"])
        self.write_login(laptop, "login.toml", ["vault", "192.0.2.1"])
        (laptop.scratch / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
        program = self.python(laptop, WITH_A_SILENT_NAME_SERVER, files=["resolv.conf"])
        said, _ = program.communicate(timeout=120)
        self.assertEqual(said.count("the name service did not say in time"), 2, said)

"""Founding, joining and leaving. Each "machine" is a folder and a loopback address of its own."""

import random
import re
import socket
import stat
import threading
from pathlib import Path

from cluster import Cluster, ClusterTest, eventually
from load import steady_calls


class Deployed(ClusterTest):
    shape = None

    def setUp(self) -> None:
        self.udp_port = random.randrange(10000, 30000)
        self.machines: dict[str, Cluster] = {"a": self.new_cluster()}
        self.first = self.machines["a"]
        self.first.run("found", "--name", "a", "--address", f"localhost:{self.udp_port}")
        self.login = {"WICK_LOGIN": str(self.first.dir / "login.toml")}

    def ticket(self, role: str, name: str, issuer: str = "a") -> Path:
        path = self.first.scratch / f"{name}.ticket"
        self.machines[issuer].run("ticket", role, name, path, env=self.login)
        return path

    def next_address(self) -> str:
        return f"127.0.9.{len(self.machines)}:{self.udp_port}"

    def join(self, role: str, *names: str, issuer: str = "a") -> None:
        for name in names:
            machine = self.machines[name] = self.new_cluster()
            ticket = self.ticket(role, name, issuer)
            joined = machine.json("join", ticket, "--address", self.next_address())
            self.assertEqual(joined["waiting_for"], "")

    def members(self, machine: str = "a") -> set[str]:
        groups = self.machines[machine].json("status")["groups"]
        return {name for group in groups for name in group["members"]}

    def test_the_main_job_runs_on_joined_machines(self) -> None:
        self.assertIn("two servers", self.first.error("put", "-", "/early", input=b"too soon"))
        self.join("server", "b", "c")
        self.assertEqual(self.members(), {"a", "b", "c"})
        self.join("processor", "blade")
        self.join("workstation", "desk")
        desk = self.machines["desk"]
        self.assertIn("no login", desk.error("ls", "/"))
        desk.run("put", "-", "/in", input=b"shout", env=self.login)
        desk.run("run", "--", "sh", "-c", "tr a-z A-Z <in >out", env=self.login)
        self.assertEqual(desk.text("cat", "/out", env=self.login), "SHOUT")
        listed = desk.json("status", env=self.login)["nodes"]
        self.assertEqual({node["name"] for node in listed if node["up"]}, {"a", "b", "c", "blade", "desk"})
        checks = {check["check"]: check["ok"] for check in desk.json("doctor", env=self.login, status=None)}
        self.assertTrue(all(checks[name] for name in ("server b", "login", "secrets", "cluster")), checks)
        self.assertIn("FAIL login", desk.text("doctor", env={"WICK_LOGIN": "mistyped.toml"}, status=1))

        self.machines["b"].run("down")
        self.assertRegex(desk.text("doctor", "--timeout", 0.5, status=1), "FAIL server b")
        for command in (["fault", "net", "--loss", "5"], ["fault", "kill", "a"], ["up"]):
            self.assertIn("deployed", self.first.error(*command))

    def test_a_ticket_carries_only_its_role_and_stays_private(self) -> None:
        texts = {role: self.ticket(role, role).read_text() for role in ("server", "processor", "workstation")}
        secret = re.compile(r'(pool_pass|cluster_secret) = "(.*)"')
        secrets = {role: secret.findall(text) for role, text in texts.items()}
        self.assertEqual({role: [key for key, _ in found] for role, found in secrets.items()},
                         {"server": ["cluster_secret"], "processor": ["pool_pass"], "workstation": []})
        self.assertEqual(stat.S_IMODE((self.first.scratch / "server.ticket").stat().st_mode), 0o600)
        self.assertIn("localhost", texts["processor"])
        self.assertIn("expel", self.first.error("ticket", "processor", "processor", "again"))
        self.assertFalse((self.first.scratch / "again").exists())

        machine = self.new_cluster()
        join = ("join", "-", "--address", self.next_address())
        promoted = texts["processor"].replace('role = "processor"', 'role = "server"')
        self.assertIn("authority", machine.error(*join, input=promoted.encode()))
        pool_pass = secrets["processor"][0][1]
        forged = texts["processor"].replace(pool_pass, pool_pass[:-8] + "0" * 8)
        self.assertIn("altered", machine.error(*join, input=forged.encode()))

        pasted = "".join(f" {line}  \r\n" for line in texts["processor"].splitlines())
        machine.run(*join, input=pasted.encode())
        self.assertIn("server's machine", machine.error("ticket", "server", "x", "-", env=self.login))
        command_line = Path(f"/proc/{machine.nodes()['processor']['pid']}/cmdline").read_text()
        self.assertNotIn(pool_pass[-32:], command_line + (machine.dir / "nodes/processor/log").read_text())

    def test_an_expelled_processor_gets_no_more_work(self) -> None:
        self.join("server", "b", "c")
        self.join("processor", "bad", "good")
        self.first.run("node", "expel", "bad")
        eventually(lambda: self.machines["bad"].nodes()["bad"]["waiting_for"])
        self.assertEqual({self.first.text("run", "--", "printenv", "WICK_NODE") for _ in range(10)}, {"good"})
        self.assertIn("expelled", self.new_cluster().error("join", self.first.scratch / "bad.ticket",
                                                           "--address", f"127.0.9.99:{self.udp_port}"))

    def test_every_first_server_can_be_replaced(self) -> None:
        self.join("server", "b", "c")
        self.join("workstation", "desk")
        data = random.randbytes(1_000_000)
        self.first.run("put", "-", "/old", input=data)
        self.assertIn("three", self.first.error("server", "retire", "a"))
        self.join("server", "d", "e", "f")
        for name in "abc":
            self.machines["d"].run("server", "retire", name, "--timeout", 120, env=self.login)
            self.machines[name].run("down")
        self.assertEqual(self.members("d"), {"d", "e", "f"})
        desk = self.machines["desk"]
        desk.run("node", "restart", "desk")
        self.assertEqual(desk.run("cat", "/old", env=self.login).stdout, data)

    def test_a_lost_server_is_replaced_by_a_blank_machine(self) -> None:
        self.join("server", "b", "c")
        self.first.run("put", "-", "/file", input=b"y" * 100_000)
        self.machines["b"].run("down")
        self.assertIn("expel", self.new_cluster().error("join", self.first.scratch / "b.ticket",
                                                        "--address", f"127.0.9.99:{self.udp_port}"))
        self.join("server", "d")
        self.first.run("node", "expel", "b")
        eventually(lambda: self.members() == {"a", "c", "d"})
        eventually(lambda: self.first.json("status")["files_short_of_copies"] == 0)
        self.machines["c"].run("down")
        self.assertEqual(self.first.run("cat", "/file").stdout, b"y" * 100_000)

    def test_another_protocol_version_is_named(self) -> None:
        ticket = self.ticket("workstation", "desk")
        self.first.run("down")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as newer:
            newer.bind(("127.0.0.1", self.udp_port))
            newer.settimeout(30)

            def refuse() -> None:
                packet, sender = newer.recvfrom(2000)
                newer.sendto(b"\x05" + packet[1:9] + b"\x63", sender)

            threading.Thread(target=refuse).start()
            machine = self.new_cluster()
            message = machine.error("join", ticket, "--address", self.next_address(), "--timeout", 2)
        self.assertIn("protocol version 99", message)


class Changing(ClusterTest):
    shape = None

    def test_servers_restart_one_at_a_time_with_no_failed_call(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        before = cluster.nodes()
        with steady_calls(cluster):
            cluster.run("node", "restart", "s0", "s1", "s2")
        restarted = {name for name, node in cluster.nodes().items() if node["pid"] != before[name]["pid"]}
        self.assertEqual(restarted, {"s0", "s1", "s2"})

        cluster.run("fault", "kill", "s0")
        self.assertIn("s0 is down", cluster.error("node", "restart", "s1", "--timeout", 0.5))

    def test_a_cluster_grows_and_shrinks_with_no_failed_call(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        with steady_calls(cluster):
            cluster.run("up", "--servers", 5)
            eventually(lambda: all(len(group["members"]) == 5 for group in cluster.json("status")["groups"]))
            cluster.run("server", "retire", "s0", "--timeout", 120)
        cluster.run("node", "expel", "p0")
        cluster.run("down")
        cluster.run("up")
        self.assertEqual(list(cluster.nodes()), ["s1", "s2", "s3", "s4", "w0"])

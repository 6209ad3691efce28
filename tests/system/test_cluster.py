"""A cluster on one machine: up, down, status, node start, and what they say about bad input."""

import ipaddress
import os
import shutil
import signal
import stat
import subprocess
import unittest

from cluster import WICK, ClusterTest, eventually


class Lifecycle(ClusterTest):
    shape = None

    def test_the_usual_cluster_serves_at_once_and_keeps_its_data(self) -> None:
        cluster = self.new_cluster()
        cluster.run("up")
        status = cluster.full_status()
        nodes = status["nodes"]
        self.assertEqual([node["name"] for node in nodes], "s0 s1 s2 p0 p1 p2 p3 w0".split())
        self.assertTrue(all(node["up"] for node in nodes))
        addresses = {ipaddress.ip_address(node["address"].split(":")[0]) for node in nodes}
        self.assertEqual(len(addresses), 8)
        self.assertTrue(all(address.is_loopback for address in addresses))
        self.assertEqual({(group["name"], group["leader"]) for group in status["groups"]},
                         {(group, node["name"]) for node in nodes for group in node["leads"]})
        self.assertEqual(status["files_short_of_copies"], 0)

        cluster.run("put", "-", "/kept", input=b"bytes")
        cluster.run("down")
        self.assertFalse(any(node["up"] for node in cluster.nodes().values()))
        self.assertIn("wick up", cluster.error("cat", "/kept"))
        cluster.run("up")
        self.assertEqual(cluster.text("run", "--", "cat", "kept"), "bytes")
        self.assertFalse(cluster.data("p0").exists())
        identities = cluster.dir.glob("nodes/*/identity.toml")
        for secret in [cluster.dir / "login.toml", cluster.data("s0"), *identities]:
            self.assertEqual(stat.S_IMODE(secret.stat().st_mode) & 0o077, 0, secret)

    def test_up_again_starts_only_what_is_missing(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        before = cluster.nodes()
        cluster.run("fault", "kill", "s1")
        cluster.run("up", "--processors", 2, "--slots", 7)
        after = cluster.nodes()
        self.assertTrue(all(node["up"] for node in after.values()))
        self.assertEqual({name for name in after if after[name]["pid"] != before.get(name, {}).get("pid")},
                         {"s1", "p1"})
        self.assertIn("slots = 7\n", (cluster.dir / "wick.toml").read_text())

    def test_clusters_run_side_by_side(self) -> None:
        one, other = self.new_cluster().up(), self.new_cluster().up()
        one.run("mkdir", "/only-here")
        self.assertEqual(other.text("ls", "/"), "")
        foreign = {"WICK_LOGIN": str(one.dir / "login.toml")}
        self.assertIn("another cluster", other.error("ls", "/", env=foreign))
        one.run("down")
        other.run("mkdir", "/still-up")

    def test_a_server_returns_blank_and_at_a_new_address(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("put", "-", "/file", input=b"x" * 100_000)
        before = cluster.nodes()["s0"]
        self.assertIn("is running", cluster.error("node", "start", "s0", "--new-address"))
        os.kill(before["pid"], signal.SIGKILL)
        eventually(lambda: not cluster.nodes()["s0"]["up"])
        shutil.rmtree(cluster.data("s0"))
        self.assertTrue(cluster.json("node", "start", "s0", "--new-address", "--timeout", 60)["ready"])
        self.assertNotEqual(cluster.nodes()["s0"]["address"], before["address"])
        eventually(lambda: cluster.json("status")["files_short_of_copies"] == 0)
        cluster.run("fault", "kill", "s1")
        cluster.run("mv", "/file", "/moved")
        self.assertEqual(cluster.run("cat", "/moved").stdout, b"x" * 100_000)

    def test_without_a_majority_status_answers_and_start_says_what_it_waits_for(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "/before")
        cluster.run("fault", "kill", "s0", "s1", "s2")
        self.assertRegex(cluster.text("node", "start", "s0", "--timeout", 2), "waiting for s0.*s1, s2")
        status = cluster.json("status")
        self.assertEqual({group["leader"] for group in status["groups"]}, {None})
        self.assertIn("s0", cluster.error("status", "--wait", "--timeout", 0.3))

        cluster.run("fault", "kill", "s0")
        cluster.run("recover", "s0", "s1", "--yes", "--timeout", 60)
        self.assertEqual(cluster.text("ls", "/"), "before")

    def test_down_ends_paused_nodes_whatever_state_the_settings_are_in(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("fault", "pause", "s0")
        (cluster.dir / "wick.toml").write_text("ruined")
        self.assertEqual(cluster.json("down"), {"stopped": 4})
        self.assertEqual(cluster.json("down"), {"stopped": 0})

    def test_lost_settings_never_lead_to_founding_over_data(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("down")
        identity = (cluster.dir / "nodes/s1/identity.toml").read_text()
        (cluster.dir / "wick.toml").unlink()
        shutil.rmtree(cluster.data("s1"))
        self.assertIn("holds data", cluster.error("up"))
        self.assertEqual((cluster.dir / "nodes/s1/identity.toml").read_text(), identity)

    @unittest.skipUnless(os.geteuid() == 0, "it makes namespaces")
    def test_inside_namespaces_and_without_fuse(self) -> None:
        cluster = self.new_cluster()

        def inside(script: str) -> "subprocess.CompletedProcess[str]":
            command = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", script]
            return subprocess.run(command, env=cluster.env, capture_output=True, text=True, timeout=120)

        self.assertIn("ip link set lo up", inside(f"{WICK} up").stderr)
        hidden = inside(f"ip link set lo up; mount -t tmpfs none /dev; mknod /dev/null c 1 3; {WICK} up")
        self.assertRegex(hidden.stderr, r"\Awick: .*/dev/fuse.*\n\Z")
        done = inside(f"ip link set lo up; {WICK} up --processors 1; {WICK} run -- echo inside; {WICK} down")
        self.assertIn("inside\n", done.stdout, done.stderr)


class Faults(ClusterTest):
    shape = {"workstations": 2}

    def tearDown(self) -> None:
        self.cluster.run("fault", "heal")
        self.cluster.run("status", "--wait")

    def test_a_partition_stops_only_the_minority(self) -> None:
        self.cluster.run("fault", "partition", "s0,w0")
        self.cluster.run("mkdir", "/majority", node="w1")
        self.cluster.error("stat", "/majority", "--timeout", 1, node="w0")
        self.assertEqual(self.cluster.nodes()["s0"]["leads"], [])
        self.cluster.run("fault", "heal")
        self.cluster.run("stat", "/majority", node="w0")

    def test_a_one_way_partition_cuts_what_its_side_sends(self) -> None:
        self.cluster.run("fault", "partition", "w1", "--one-way")
        self.cluster.error("ls", "/", "--timeout", 0.5, node="w1")
        self.cluster.run("ls", "/", node="w0")

    def test_a_running_client_feels_a_change(self) -> None:
        self.cluster.run("fault", "net", "--loss", 100)
        self.cluster.error("ls", "/", "--timeout", 0.5)
        with self.cluster.start("mkdir", "/after-the-storm") as waiting:
            self.assertRaises(subprocess.TimeoutExpired, waiting.wait, 0.5)
            self.cluster.run("fault", "net")
            self.assertEqual(waiting.wait(), 0)

    def test_bytes_survive_every_fault_at_once(self) -> None:
        self.cluster.run("fault", "net", "--loss", 5, "--duplicate", 5, "--reorder", 5, "--corrupt", 5,
                         "--delay", "1ms", "--jitter", "1ms")
        data = os.urandom(3_000_000)
        self.cluster.run("put", "-", "/noisy", input=data)
        self.assertEqual(self.cluster.run("cat", "/noisy", node="w1").stdout, data)

    def test_a_paused_leader_is_replaced(self) -> None:
        frozen = self.cluster.leader("run")
        self.cluster.run("fault", "pause", frozen)
        self.assertNotEqual(self.cluster.leader("run"), frozen)
        self.assertEqual(self.cluster.nodes()[frozen]["waiting_for"], "does not answer")
        self.cluster.run("fault", "resume", frozen)

    def test_a_full_log_is_set_aside(self) -> None:
        log = self.cluster.dir / "nodes" / "w1" / "log"
        self.cluster.run("node", "stop", "w1")
        log.write_bytes(b"\n" * (8 << 20))
        self.cluster.run("node", "start", "w1")
        self.assertIn("started as a workstation", log.read_text())
        self.assertLess(log.stat().st_size, 1000)
        self.assertEqual(log.with_suffix(".1").stat().st_size, 8 << 20)


class BadInput(ClusterTest):
    def test_wrong_usage(self) -> None:
        for words, cause in [(["frobnicate"], "no command"), (["fault"], "wick fault --help"),
                             (["up", "--servers", "2"], "3 to"), (["up", "--slots", "-1"], "not a number"),
                             (["ls", "--timeout", "soon"], "not a time"), (["status", "extra"], "extra"),
                             (["fault", "net", "--loss", "101"], "0 to 100"),
                             (["fault", "net", "--loss", "nan"], "not a number")]:
            self.assertIn(cause, self.cluster.error(*words, status=2))

    def test_no_cluster_and_no_such_node(self) -> None:
        for command in (["ls", "/"], ["status"], ["node", "start", "s0"], ["fault", "heal"]):
            self.assertIn("wick up", self.cluster.error(*command, "--dir", "nowhere"))
        self.assertIn("no node 'w9'", self.cluster.error("ls", "/", node="w9"))
        self.assertIn("no node '../..'", self.cluster.error("fault", "kill", "../.."))

    def test_a_wrong_setting_is_named_with_its_line(self) -> None:
        other = self.cluster.scratch / "other"
        other.mkdir()
        for line, cause in [("slotz = 4", "unknown key 'slotz'"), ("slots = 0", "slots must be 1 to"),
                            ('slots = "4"', "whole number"), ('retention = "soon"', "a time such as"),
                            ('seeds = ["a b"]', "HOST"), ("retention = 24h", ""), ("[table]", "unknown key"),
                            ("[=", "expected"), ("café = 1", "expected"), ("format = 2", "upgrade")]:
            (other / "wick.toml").write_text(f'cluster = "{"0" * 32}"\n\n{line}\n')
            self.assertRegex(self.cluster.error("ls", "/", "--dir", other), f"wick.toml, line 3: .*{cause}")

    def test_a_pasted_login_works_and_a_damaged_one_is_not_repeated(self) -> None:
        lines = (self.cluster.dir / "login.toml").read_text().splitlines()
        pasted = self.cluster.scratch / "pasted.toml"
        alone = {"WICK_LOGIN": str(pasted), "WICK_DIR": "nowhere"}
        pasted.write_text("\ufeff" + "".join(f"  {line.replace(':00', ': 00')} \r\n" for line in lines))
        self.cluster.run("ls", "/", env=alone)

        root = next(line for line in lines if line.startswith("root"))
        pasted.write_text("\n".join(line[:-3] + '"' if line == root else line for line in lines))
        message = self.cluster.error("ls", "/", env=alone)
        self.assertRegex(message, r"line \d+: root must be")
        self.assertNotIn(root[-20:-4], message)

    def test_odd_words_and_names_stay_as_they_are(self) -> None:
        for name in (b"[a,b]", b"++", b"\xff\x1b[2J\n", "\u009b\u00e9".encode()):
            self.cluster.run("mkdir", name)
            self.assertEqual(os.fsencode(self.cluster.json("stat", name)["name"]), name)
        listing = self.cluster.run("ls", "/").stdout.decode()
        self.assertTrue(listing.replace("\n", "").isprintable(), listing)

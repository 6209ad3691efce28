"""The server behind `wick web`: whom it answers, what it tells them, and its metrics."""

import random
import re
import socket
import stat
import subprocess
from pathlib import Path
from typing import Any

from cluster import SOURCE, Cluster, ClusterTest, Word, eventually
from dashboard import ODD_NAME, ODD_NAME_SHOWN, Dashboard, save, submit

import wick

CAPABILITY = rb"(\w+:){3}\w+"
GUARDED = ["/metrics", *(f"/api/{view}" for view in ("state", "job", "log", "list", "text", "file"))]


class WebTest(ClusterTest):
    def serve(self, cluster: Cluster, *words: Word, **options: Any) -> Dashboard:
        web = Dashboard(cluster, *words, **options)
        self.addCleanup(web.close)
        return web

    def check_metrics(self, cluster: Cluster, web: Dashboard) -> None:
        checked = subprocess.run(["promtool", "check", "metrics"], input=web.get("/metrics").body,
                                 env=cluster.env, capture_output=True)
        self.assertEqual((checked.returncode, checked.stdout + checked.stderr), (0, b""))


class Serving(WebTest):
    shape = {"processors": 2}

    def setUp(self) -> None:
        self.web = self.serve(self.cluster)

    def test_nothing_but_the_page_is_served_without_the_token(self) -> None:
        token = self.web.token
        self.assertRegex(token, "^[0-9a-f]{64}$")
        near = token[:-1] + ("0" if token[-1] != "0" else "1")
        for page in GUARDED:
            for offer in ("", "Bearer", f"Bearer {near}", f"Bearer {token[:-1]}", f"Bearer {token}0", token):
                self.assertEqual(self.web.get(page, {"Authorization": offer}, token=token).status, 401)
        page = self.web.get("/", {"Authorization": ""})
        self.assertEqual(page.status, 200)
        self.assertIn("default-src 'none'", page.headers["Content-Security-Policy"])
        self.assertNotIn("unsafe", page.headers["Content-Security-Policy"])
        self.assertNotEqual(self.serve(self.cluster).token, token)
        for file in ("cmdline", "environ"):
            self.assertNotIn(token.encode(), Path(f"/proc/{self.web.process.pid}/{file}").read_bytes())

    def test_a_token_file_is_private_lasts_and_is_not_printed(self) -> None:
        file = self.cluster.scratch / "token"
        self.serve(self.cluster, "--token-file", file).close()
        self.assertEqual(stat.S_IMODE(file.stat().st_mode), 0o600)
        token = file.read_text().strip()
        web = self.serve(self.cluster, "--token-file", file)
        self.assertNotIn(token, web.url)
        self.assertEqual(web.get("/metrics", {"Authorization": f"Bearer {token}"}).status, 200)
        file.chmod(0o644)
        self.assertIn("open to everyone", self.cluster.error("web", "--port", 0, "--token-file", file))
        file.write_text("")
        self.assertIn("holds no token", self.cluster.error("web", "--port", 0, "--token-file", file))

    def test_it_refuses_to_listen_beyond_loopback(self) -> None:
        for address in ("0.0.0.0", "0", "::"):
            refusal = self.cluster.error("web", "--listen", address, "--port", self.web.port)
            self.assertIn("plain HTTP", refusal)
        self.assertEqual(self.serve(self.cluster, "--listen", "localhost").get("/api/state").status, 200)

    def test_it_listens_on_loopback_and_knows_its_names(self) -> None:
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        self.assertIn([f"0100007F:{self.web.port:04X}", "0A"], [[each[1], each[3]] for each in sockets])
        web = self.serve(self.cluster, "--host", "Farm.test")
        for host, status in {"localhost:9": 200, "[::1]:9": 200, "farm.test": 200, "other.test": 421,
                             "localhost.other.test": 421, "127.0.0.10": 421, ":80": 421}.items():
            for page in ("/", "/api/state"):
                self.assertEqual(web.get(page, {"Host": host}).status, status, host)
        self.assertIn("--port", self.cluster.error("web", "--port", self.web.port))
        self.cluster.error("web", "--port", 65536, status=2)

    def test_bad_requests_are_refused_and_it_goes_on(self) -> None:
        for page, query, status in [
                ("/api/job", {"id": "x"}, 400), ("/api/job", {"id": -1}, 400), ("/api/job", {"id": 999}, 404),
                ("/api/job", {"id": 2**64 - 1}, 404), ("/api/list", {"after": "xyz"}, 400),
                ("/api/list", {"path": "a" * 300}, 400), ("/api/list", {"path": b"\xff"}, 404),
                ("/api/file", {"path": "/"}, 400), ("/api/state", {"span": 2**64 - 1}, 200),
                ("/../wick.toml", {}, 404), ("/" + "a" * 20000, {}, 414)]:
            self.assertEqual(self.web.get(page, **query).status, status, (page[:20], query))
        self.assertEqual(self.web.get("/api/state", method="POST").status, 405)
        self.assertEqual(self.web.get("/", {"Range": "bytes=0-,0-,9999999-"}).body, self.web.get("/").body)
        with socket.create_connection((self.web.host, self.web.port)) as connection:
            connection.sendall(random.Random(1).randbytes(4000))
        self.assertEqual(self.web.get("/api/state").status, 200)

    def test_a_new_connection_waits_longer_for_its_request_than_a_used_one(self) -> None:
        request = b"GET /main.js HTTP/1.1\r\nHost: localhost\r\n\r\n"
        with socket.create_connection((self.web.host, self.web.port), 60) as slow:
            for _ in range(2):
                with socket.create_connection((self.web.host, self.web.port), 60) as used:
                    used.sendall(request)
                    while used.recv(1 << 16):
                        pass
            slow.sendall(request)
            self.assertEqual(slow.recv(12), b"HTTP/1.1 200")

    def test_an_endless_header_is_cut_off(self) -> None:
        with socket.create_connection((self.web.host, self.web.port), 60) as stranger:
            with self.assertRaises(ConnectionError):
                stranger.sendall(b"GET / HTTP/1.1\r\nX: " + b"x" * (64 << 20))
        self.assertEqual(self.web.get("/api/state").status, 200)

    def test_a_file_is_never_served_as_a_page(self) -> None:
        script = b"<svg xmlns='http://www.w3.org/2000/svg'><script>alert(1)</script></svg>"
        for name in ("/page.html", "/drawing.svg", "/liar.png"):
            save(self.cluster, name, script)
            reply = self.web.get("/api/file", path=name)
            self.assertEqual(reply.body, script)
            self.assertEqual(reply.headers.get_all("Content-Type"), ["application/octet-stream"])
            self.assertEqual(reply.headers["Content-Disposition"], "attachment")
            self.assertEqual(reply.headers["X-Content-Type-Options"], "nosniff")
        save(self.cluster, "/huge.ppm", bytes((64 << 20) + 1))
        self.assertEqual(self.web.get("/api/file", path="/huge.ppm").status, 413)

    def test_a_long_directory_comes_in_pages(self) -> None:
        names = [f"{number:04}" for number in range(1100)]
        (self.cluster.scratch / "many").mkdir()
        for name in names:
            (self.cluster.scratch / "many" / name).touch()
        self.cluster.run("put", "-r", "many", "/many")
        first = self.web.json("list", path="/many")
        second = self.web.json("list", path="/many", after=first["entries"][-1]["key"])
        self.assertEqual((first["more"], second["more"]), (True, False))
        self.assertEqual([entry["name"] for entry in first["entries"] + second["entries"]], names)

    def test_a_log_is_its_end_as_text_while_it_runs_and_after(self) -> None:
        script = r"seq 100000; printf '1%%\r99%%\r\n\033\377\tz' >&2; until [ -e go ]; do sleep .1; done"
        job = submit(self.cluster, ODD_NAME, script)
        eventually(lambda: self.web.json("log", id=job).get("err", {}).get("text"))
        live = self.web.json("log", id=job)
        self.assertEqual(live["err"]["text"], "99%\n\\x1b\\xff\tz")
        numbers = [int(line) for line in live["out"]["text"].split()]
        self.assertEqual(numbers, list(range(100001 - len(numbers), 100001)))
        self.assertIn(len(numbers), range(2000, 3000))
        self.assertEqual(self.web.json("log", id=job, attempt=1, out=live["out"]["from"]), live)
        save(self.cluster, "/go", b"")
        self.cluster.run("wait", job)
        ended = self.web.json("log", id=job)
        self.assertEqual((ended["out"], ended["err"]), (live["out"], live["err"]))
        self.assertEqual(self.web.json("job", id=job)["name"], ODD_NAME_SHOWN)
        self.assertEqual(self.web.get("/api/log", id=job, task=1).status, 404)

    def test_a_user_sees_only_what_their_login_may(self) -> None:
        save(self.cluster, "/secret", b"secret")
        theirs = submit(self.cluster, "not for ann", "echo secret")
        self.cluster.run("user", "add", "ann", "--login", "ann.toml")
        ann = {"WICK_LOGIN": str(self.cluster.scratch / "ann.toml")}
        save(self.cluster, "/mine", b"mine", env=ann)
        own = submit(self.cluster, "for ann", "true", env=ann)
        self.cluster.run("wait", own)
        web = self.serve(self.cluster, env=ann)

        self.assertEqual([job["id"] for job in web.json("state")["jobs"]], [own])
        self.assertIn("mine", [entry["name"] for entry in web.json("list", path="/..")["entries"]])
        for view in ("job", "log"):
            self.assertEqual(web.get(f"/api/{view}", id=theirs).status, 404)
        for path in ("/secret", "../../secret", self.cluster.text("cap", "show", "/secret")):
            self.assertEqual(web.get("/api/file", path=path).status, 404)
        eventually(lambda: "ann" in [job["user"] for job in self.web.json("state")["jobs"]])
        self.assertRegex(self.cluster.run("cap", "show", "/").stdout, CAPABILITY)
        for page in GUARDED:
            self.assertNotRegex(self.web.get(page, id=own).body, CAPABILITY)

        self.cluster.run("user", "remove", "ann")
        eventually(lambda: all(web.get(page, id=own).status == 403 for page in GUARDED))
        for command in ("web", "top"):
            self.assertIn("refuses this login", self.cluster.error(command, env=ann))

    def test_the_metrics_pass_promtool_and_follow_the_work(self) -> None:
        def succeeded() -> float:
            return sum(value for name, value in self.web.metrics().items() if "processor_succeeded" in name)
        job = submit(self.cluster, "counted", "true", "--frames", "1-20")
        self.cluster.run("wait", job)
        pool = self.cluster.json("pool")["processors"]
        eventually(lambda: succeeded() == sum(processor["succeeded"] for processor in pool))
        self.assertGreaterEqual(succeeded(), 20)
        self.check_metrics(self.cluster, self.web)
        metrics = self.web.metrics()
        self.assertEqual(metrics['wick_processors{state="up"}'], 2)
        self.assertEqual(metrics['wick_processor_slots{node="p1"}'], 2)
        self.assertGreater(metrics['wick_disk_free_bytes{node="s2"}'], 0)
        buckets = [value for name, value in metrics.items() if re.match('wick_call.*bucket{node="s0"', name)]
        self.assertEqual(buckets, sorted(buckets))
        self.assertEqual(buckets[-1], metrics['wick_call_duration_seconds_count{node="s0"}'])
        self.assertGreater(buckets[-1], 0)

    def test_the_manual_is_true_to_prometheus(self) -> None:
        page = (SOURCE / "docs/guide/watching.md").read_text()
        served = self.web.get("/metrics").body.decode()
        for name in re.findall(r"`(wick_\w+)`", page):
            self.assertIn(f"# TYPE {name} ", served)
        (self.cluster.scratch / "wick.token").write_text(self.web.token)
        (self.cluster.scratch / "prometheus.yml").write_text(re.findall("```yaml(.*?)```", page, re.S)[0])
        subprocess.run(["promtool", "check", "config", "prometheus.yml"], cwd=self.cluster.scratch,
                       env=self.cluster.env, check=True, capture_output=True)


class Trouble(WebTest):
    shape = None

    def test_a_long_job_that_fails_behind_many_newer_ones_is_a_trouble_until_it_is_dealt_with(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        web, w = self.serve(cluster), self.enterContext(wick.connect(cluster.dir))
        long, other = (w.submit(["test", "-e", "mended"], paused=True) for _ in range(2))
        for _ in range(60):
            w.submit(["true"], paused=True).kill()
        self.assertEqual(web.json("state")["troubles"], [])
        for job in (other, long):
            job.resume()
            job.wait(60)
        eventually(lambda: web.json("state")["troubles"] == [f"job {long.id}, job {other.id} failed"])
        rows = [(row["id"], row["state"]) for row in web.json("state")["jobs"]]
        self.assertEqual(rows[:2], [(long.id, "failed"), (other.id, "failed")])
        self.assertEqual(web.metrics()["wick_failed_jobs"], 2)
        self.assertIn(f"job {long.id}, job {other.id} failed", cluster.text("top", "--once"))
        stranger = self.serve(cluster, env={"WICK_LOGIN": cluster.text("user", "add", "stranger")})
        self.assertEqual(stranger.json("state")["troubles"], [])

        w.mkdir("/mended")
        long.retry()
        cluster.run("destroy", other.capability)
        eventually(lambda: web.json("state")["troubles"] == [] and web.json("state")["unfinished_jobs"] == 0)

    def test_so_is_a_failed_frame_of_a_job_that_goes_on(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        web, w = self.serve(cluster), self.enterContext(wick.connect(cluster.dir))
        job = w.submit(["sh", "-c", "[ {frame} = 2 ] && sleep 600"], frames="1-2")
        eventually(lambda: web.json("state")["troubles"] == [f"job {job.id} with failed tasks"])

    def test_it_shows_failures_even_without_a_majority_and_then_recovery(self) -> None:
        cluster = self.new_cluster().up(processors=2)
        web = self.serve(cluster)
        self.assertEqual(web.json("state")["troubles"], [])
        cluster.run("fault", "kill", "s1", "s2", "w0")
        eventually(lambda: not web.json("state")["queue_answers"] and web.states("servers")["s2"] == "down")
        eventually(lambda: "14 groups without a leader" in web.json("state")["troubles"])
        self.assertEqual(web.states("workstations"), {"w0": "down"})
        self.assertIsNone(web.json("state")["figures"]["short_of_copies"])
        self.assertNotIn("wick_files_short_of_copies", web.metrics())
        self.assertNotIn("wick_files_short_of_third_copy", web.metrics())
        self.assertEqual(web.metrics()['wick_server_up{node="s1"}'], 0)
        self.check_metrics(cluster, web)

        cluster.run("node", "start", "s1", "s2", "--new-address")
        eventually(lambda: web.json("state")["troubles"] == [], 60)
        rates = [rate for rate in web.json("state", span=300)["history"]["calls"] if rate is not None]
        self.assertGreater(min(rates), 0)

    def test_a_deployed_cluster_from_a_machine_with_only_a_login(self) -> None:
        udp_port = random.randrange(10000, 30000)
        founder = self.new_cluster()
        founder.run("found", "--name", "vault1", "--address", f"127.0.10.1:{udp_port}")
        for number, (role, name) in enumerate([("server", "vault2"), ("processor", "blade1")], 2):
            founder.run("ticket", role, name, name)
            address = f"127.0.10.{number}:{udp_port}"
            self.new_cluster().run("join", founder.scratch / name, "--address", address)
        laptop = {"WICK_LOGIN": str(founder.dir / "login.toml"), "WICK_DIR": str(founder.scratch / "none")}
        web = self.serve(founder, env=laptop)
        eventually(lambda: web.states("servers") == {"vault1": "up", "vault2": "up"})
        eventually(lambda: web.states("processors") == {"blade1": "up"})
        eventually(lambda: web.json("state")["figures"]["calls"])
        self.assertRegex(founder.text("top", env=laptop), r"vault2 +up")

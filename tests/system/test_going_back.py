"""What was handed out in a history that has been given up must not pass for what is handed out later."""

import shutil
import signal
import subprocess
import sys
import tomllib

from cluster import Cluster, ClusterTest, eventually, known_bug
from test_accepting_old_data import FOUNDERS
from old_disks import replace

import wick

# It serves until it is refused, and then says why.
SERVICE = """
import wick
service = wick.Service(wick.connect(), "key")
print(service.capability(), flush=True)
try:
    service.serve(lambda *request: b"here")
except wick.Error as error:
    print(error.code, flush=True)
"""


def copy_servers(cluster: Cluster) -> None:
    cluster.run("node", "stop", *FOUNDERS)
    for name in FOUNDERS:
        shutil.copytree(cluster.data(name), cluster.root / name)
    start_servers(cluster)


def start_servers(cluster: Cluster) -> None:
    cluster.run("node", "start", *FOUNDERS)
    eventually(lambda: all(group["leader"] for group in cluster.json("status")["groups"]))


def go_back(cluster: Cluster, to_the_copies: bool = True) -> None:
    cluster.run("node", "stop", *FOUNDERS)
    for name in FOUNDERS if to_the_copies else []:
        replace(cluster.data(name), cluster.root / name)
    cluster.run("recover", *FOUNDERS, "--yes")
    start_servers(cluster)


class Revoking(ClusterTest):
    shape = None

    def test_no_capability_is_given_out_twice(self) -> None:
        cluster = self.new_cluster().up()
        cluster.run("user", "add", "ann", "--login", "ann.toml")
        held = [tomllib.loads((cluster.scratch / "ann.toml").read_text())["file_pass"]]
        for name in ("held", "named"):
            cluster.run("mkdir", f"/{name}-folder")
            cluster.run("put", "-", f"/{name}-file")
        held += [cluster.json("stat", path)["capability"] for path in ("/held-folder", "/held-file")]
        held.append(cluster.json("submit", "--", "true")["capability"])
        copy_servers(cluster)

        def revoke_all() -> set[str]:
            with wick.connect(cluster.dir) as system:
                targets = [*map(wick.Capability, held), "/named-folder", "/named-file"]
                fresh = {str(system.revoke(target)) for target in targets}
            for capability in fresh:
                cluster.run("stat", capability)
            return fresh

        lost = revoke_all()
        go_back(cluster)
        self.assertEqual(revoke_all() & lost, set())
        cluster.run("ls", "/named-folder")

    def test_a_server_can_still_make_the_administrators_login(self) -> None:
        cluster = self.new_cluster().up()
        go_back(cluster, to_the_copies=False)
        login = cluster.dir / "login.toml"
        for part in ("root", "admin_pass"):
            old = tomllib.loads(login.read_text())[part]
            with wick.connect(cluster.dir) as system:
                login.write_text(login.read_text().replace(old, str(system.revoke(wick.Capability(old)))))
        machine = self.new_cluster()
        host, port = cluster.nodes()["s2"]["address"].split(":")
        cluster.run("ticket", "server", "s3", machine.scratch / "ticket")
        machine.run("join", "ticket", "--address", f"{host.rpartition('.')[0]}.203:{port}")
        eventually((machine.dir / "login.toml").exists)
        machine.run("mkdir", "/made")


class Services(ClusterTest):
    shape = None

    def serve(self, cluster: Cluster) -> "tuple[subprocess.Popen[str], wick.Capability]":
        process = self.enterContext(subprocess.Popen([sys.executable, "-c", SERVICE], env=cluster.env,
                                                     cwd=cluster.scratch, text=True, stdout=subprocess.PIPE))
        self.addCleanup(process.kill)
        capability = wick.Capability(process.stdout.readline().strip())
        with wick.connect(cluster.dir) as system:
            system.call(capability, 1, b"")
        return process, capability

    def test_a_lost_instance_does_not_serve_beside_a_new_one(self) -> None:
        cluster = self.new_cluster().up()
        copy_servers(cluster)
        old, _ = self.serve(cluster)
        old.send_signal(signal.SIGSTOP)
        go_back(cluster)
        self.serve(cluster)
        old.send_signal(signal.SIGCONT)
        eventually(lambda: old.poll() is not None)
        self.assertEqual(old.stdout.read(), "version_conflict\n")

    def test_no_capability_is_given_out_twice(self) -> None:
        cluster = self.new_cluster().up()
        copy_servers(cluster)

        def serve_and_revoke() -> str:
            process, capability = self.serve(cluster)
            with wick.connect(cluster.dir) as system:
                fresh = system.revoke(capability)
                system.call(fresh, 1, b"")
            process.kill()
            return str(fresh)

        lost = serve_and_revoke()
        go_back(cluster)
        self.assertNotEqual(serve_and_revoke(), lost)

    @known_bug("a service that started after the accepted copies were made ends")
    def test_one_that_has_no_successor_goes_on(self) -> None:
        cluster = self.new_cluster().up()
        copy_servers(cluster)
        _, capability = self.serve(cluster)
        go_back(cluster)
        cluster.run("stat", str(capability), "--timeout", 5)


class RunningProcessors(ClusterTest):
    shape = None

    def test_they_take_jobs_after_earlier_skips_were_given_up(self) -> None:
        cluster = self.new_cluster().up(processors=1, slots=1)
        copy_servers(cluster)
        # Two skips are always more than one.
        for _ in range(2):
            go_back(cluster, to_the_copies=False)
        cluster.run("run", "--", "true")
        go_back(cluster)
        for _ in range(2):
            cluster.run("run", "--", "true", seconds=60)
            cluster.run("node", "stop", *FOUNDERS)
            start_servers(cluster)

    def test_a_job_that_has_run_since_does_not_run_again_by_itself(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        cluster.run("drain", "p0")
        job = cluster.json("submit", "--", "true")["id"]
        copy_servers(cluster)
        go_back(cluster, to_the_copies=False)
        cluster.run("drain", "--undo", "p0")
        cluster.run("wait", job, seconds=60)
        go_back(cluster)
        cluster.run("drain", "--undo", "p0")
        cluster.run("run", "--", "true", seconds=60)
        self.assertIn((job, True), [(each["id"], each["paused"]) for each in cluster.json("jobs")["jobs"]])
        cluster.run("drain", "p0")
        cluster.run("resume", job)
        cluster.run("node", "stop", *FOUNDERS)
        start_servers(cluster)
        cluster.run("drain", "--undo", "p0")
        cluster.run("wait", job, seconds=60)

    def test_nor_does_a_service_that_was_killed(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        job = cluster.json("submit", "--service", "--", "sh", "-c", "echo started; exec sleep 600")["id"]
        eventually(lambda: cluster.text("logs", job, status=None) == "started")
        copy_servers(cluster)
        go_back(cluster, to_the_copies=False)
        cluster.run("kill", job)
        go_back(cluster)
        cluster.run("run", "--", "true", seconds=60)
        self.assertIn((job, True), [(each["id"], each["paused"]) for each in cluster.json("jobs")["jobs"]])

    def test_a_task_whose_ending_was_given_up_is_lost(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        job = cluster.json("submit", "--", "sh", "-c", "echo started; exec sleep 600")["id"]
        eventually(lambda: cluster.text("logs", job, status=None) == "started")
        copy_servers(cluster)
        cluster.run("kill", job)
        cluster.run("wait", job, status=None)
        go_back(cluster)
        said = cluster.run("wait", job, status=None, seconds=60)
        self.assertIn(b"outcome unknown", said.stderr)

    def test_a_task_that_runs_on_does_not_succeed_without_what_it_saved(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        script = "echo started; for n in 1 2; do until [ -e go$n ]; do sleep 0.1; done; echo > saved$n; done"
        job = cluster.json("submit", "--", "sh", "-c", script)["id"]
        eventually(lambda: cluster.text("logs", job, status=None) == "started")
        copy_servers(cluster)
        cluster.run("mkdir", "/go1")
        eventually(lambda: "saved1" in cluster.text("ls", "/"))
        go_back(cluster)
        cluster.run("mkdir", "/go2")
        self.assertIn(b"went back to old data", cluster.run("wait", job, status=123, seconds=60).stderr)

    def test_nor_does_a_spawned_process(self) -> None:
        cluster = self.new_cluster().up(processors=1)
        copy_servers(cluster)
        system = self.enterContext(wick.connect(cluster.dir))
        process = system.spawn("p0", ["sh", "-c", "echo > saved; until [ -e go ]; do sleep 0.1; done"])
        eventually(lambda: "saved" in cluster.text("ls", "/"))
        go_back(cluster)
        cluster.run("mkdir", "/go")
        with self.assertRaisesRegex(wick.OutcomeUnknown, "were recovered"):
            process.wait(60)

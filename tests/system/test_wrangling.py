"""A wrangler's day from the command and from Python, and services that the pool keeps alive."""

import shutil
import unittest

from cluster import BUILD, SANITIZED, SOURCE, WICK, Cluster, ClusterTest, eventually

import wick

TAKE, GIVE_BACK, COUNT = 1, 2, 3
PYTHON = "/usr/bin/python3"  # The one that jobs see.


class Wrangling(ClusterTest):
    shape = {"processors": 2, "slots": 1}

    def setUp(self):
        self.w = wick.connect(self.cluster.dir)
        self.addCleanup(self.w.close)

    def submit(self, *words, **options):
        return self.w.job(self.cluster.text("submit", *words, **options))

    def test_a_retry_that_a_failed_dependency_holds_back_says_so(self):
        parent = self.cluster.text("submit", "--", "false")
        child = self.cluster.text("submit", "--after", parent, "--", "true")
        self.cluster.run("wait", child, status=125)
        self.assertIn(b"did not succeed", self.cluster.run("retry", child, status=1).stderr)
        self.assertNotIn(b"changed", self.cluster.run("retry", child, "--time-limit=1s", status=1).stderr)

    def test_a_job_says_which_tag_or_limit_it_waits_for(self):
        self.assertIn("no limit nuke", self.cluster.error("submit", "--uses", "nuke", "--", "true"))
        self.cluster.run("limit", "nuke", "1")
        job = self.submit("--tag", "gpu", "--uses", "nuke=2", "--", "true")
        self.assertIn("has the tag gpu", self.cluster.text("jobs", "--state", "waiting"))
        self.cluster.run("tag", "gpu", "p1")
        self.assertEqual([each.tags for each in self.w.processors() if each.name == "p1"], [["gpu"]])
        self.assertIn("waiting for 2 of the limit nuke: 0 of 1", self.cluster.text("jobs", str(job.id)))
        self.w.set_limit("nuke", 2)
        self.assertEqual(job.wait(30).node, "p1")
        self.assertEqual(self.w.submit(["true"], tags=["gpu"], uses={"nuke": 2}).wait(30).node, "p1")
        self.assertEqual(self.cluster.json("limit")["limits"],
                         [{"name": "nuke", "count": 2, "in_use": 0, "withheld": 0, "per_machine": False}])

    def test_a_limit_can_count_machines(self):
        self.addCleanup(self.w.set_limit, "arnold", None)
        self.cluster.error("limit", "--per-machine", status=2)
        eventually(lambda: not self.cluster.run("limit", "arnold", "1", "--per-machine", status=None).stderr)
        self.assertRegex(self.cluster.text("limit", "arnold"), r"arnold +1 +0 +0 +machine")
        self.assertEqual(self.w.submit(["true"], uses="arnold").wait(30).status, 0)
        for per_machine in False, True:
            self.w.set_limit("arnold", 2, per_machine=per_machine)
            self.assertEqual({each.name: each.per_machine for each in self.w.limits()}["arnold"], per_machine)

    def test_a_wrangler_preempts_for_another_users_shot(self):
        wes = {"WICK_LOGIN": self.cluster.text("user", "add", "wes")}
        bulk = self.w.submit(["sh", "-c", "touch began.{frame}; test $WICK_ATTEMPT = 2 || sleep 600"],
                             frames="1-2")
        # An attempt that is stopped before it begins is not counted. The shot must need both slots.
        eventually(lambda: {"began.1", "began.2"} <= {entry.name for entry in self.w.list("/")})
        together = "touch at.{frame}; until [ -e at.1 -a -e at.2 ]; do sleep .05; done"
        shot = self.w.submit(["sh", "-c", together], frames="1-2")
        self.assertIn("wrangler", self.cluster.error("rush", str(shot.id), env=wes))
        self.cluster.run("wrangler", "wes")
        self.cluster.error("kill", str(bulk.id), env=wes)
        self.cluster.run("rush", "--preempt", str(shot.id), env=wes)
        self.assertEqual((shot.wait(30).status, bulk.wait(30).status), (0, 0))
        self.assertIn(f"pre-empted for job {shot.id}", self.cluster.text("trace", str(bulk.id)))

    def test_only_a_true_capability_rushes_a_job(self):
        job = self.submit("--paused", "--", "true")
        self.addCleanup(lambda: self.cluster.run("kill", str(job.id)))
        revoked = self.cluster.text("submit", "--paused", "--", "true")
        current = self.cluster.text("cap", "revoke", revoked)
        self.cluster.error("rush", revoked)
        self.assertRaises(wick.Error, lambda: self.w.rush(self.w.job(revoked)))
        self.cluster.run("rush", current)
        self.w.rush(job)
        self.cluster.run("kill", current)

    def test_an_empty_value_does_not_swallow_the_next_option(self):
        self.assertEqual(self.cluster.text("run", "--name=", "--frames=7", "--", "echo", "{frame}", "--a="),
                         self.cluster.text("run", "--frames=7", "--", "echo", "7", "--a="))

    def test_skip_reads_a_list_with_spaces(self):
        job = self.submit("--paused", "--frames=1-3", "--", "true")
        self.cluster.run("skip", str(job.id), "1, 2")
        self.assertEqual(job.skip("all"), 1)

    def test_a_frame_is_done_again_with_what_was_made_from_it(self):
        self.w.mkdir("/shot")
        render = self.w.submit(["sh", "-c", "echo take $WICK_ATTEMPT > f{frame}"], "/shot", frames="1-3",
                               name="sh250_lighting")
        comp = self.w.submit(["cp", "f{frame}", "c{frame}"], "/shot", frames="1-3", after_frames=render)
        comp.wait(30)
        self.assertIn("name its frames", self.cluster.error("retry", str(render.id)))
        self.assertEqual(render.retry("1-3", failed=True), 0)
        self.assertEqual(self.cluster.text("retry", str(render.id), "2", "--dependants"), "retrying 1 task")
        comp.wait(30)
        self.assertEqual([self.w.read(f"/shot/c{frame}") for frame in (1, 2, 3)],
                         [b"take 1\n", b"take 2\n", b"take 1\n"])
        self.assertEqual([job.id for job in self.w.jobs(name="SH250", state="succeeded")], [render.id])

    def test_a_limit_is_raised_before_a_retry(self):
        job = self.w.submit(["sleep", "0.5"], time_limit=0.05)
        job.wait(30)
        task = self.cluster.json("jobs", str(job.id))["tasks"][0]
        self.assertRegex(task["node"], "^p[01]$")
        self.assertIn("time limit", task["why"])
        self.cluster.run("retry", str(job.id), "--time-limit", "1m", "--memory", "256M")
        self.assertEqual(job.wait(30).status, 0)


@unittest.skipIf(SANITIZED, "a job cannot load the sanitizer's runtime into Python")
class Services(unittest.TestCase):
    def setUp(self):
        self.cluster = Cluster()
        self.addCleanup(self.cluster.close)
        self.cluster.up(processors=3)
        software = self.cluster.scratch / "software"
        shutil.copytree(BUILD / "python/wick", software / "wick")
        shutil.copy(SOURCE / "examples/licences/licences.py", software)
        shutil.copy(WICK, software / "command")
        self.cluster.run("put", "-r", software, "/software")
        self.w = wick.connect(self.cluster.dir)
        self.addCleanup(self.w.close)
        self.service = self.w.submit([PYTHON, "-B", "licences.py", "key", "2"], "/software", service=True)
        self.product = wick.Capability(eventually(self.service.logs).split()[0].decode())

    def test_the_licence_counter_keeps_its_seats_when_its_processor_dies_or_freezes(self):
        self.assertEqual(self.w.call(self.product, TAKE, b"ann"), b"1")
        self.cluster.run("fault", "kill", self.service.tasks()[0].node)
        self.assertEqual(self.cluster.text("call", self.product, str(COUNT)), "1")
        self.assertEqual(self.cluster.text("call", self.product, str(TAKE), "bob"), "2")
        frozen = self.service.tasks()[0].node
        self.cluster.run("fault", "pause", frozen)
        eventually(lambda: self.service.tasks()[0].attempts == 3)
        with wick.connect(self.cluster.dir) as fresh:
            self.assertEqual(fresh.call(self.product, GIVE_BACK, b"ann"), b"1")
            self.cluster.run("fault", "resume", frozen)
            self.assertEqual(fresh.call(self.product, COUNT), b"1")
        self.service.kill()

    def test_the_gateway_names_what_is_wrong_with_a_message(self):
        script = """if True:
            import os, socket
            for line in (b"hello\\n", b"x" * 256, b"call a 1 1 99999999999\\n", b"handle k 0\\n"):
                with socket.socket(socket.AF_UNIX) as gateway:
                    gateway.connect(os.environ["WICK_GATEWAY"])
                    gateway.sendall(line)
                    print(gateway.makefile().readline().split()[1])
        """
        result = self.w.submit([PYTHON, "-c", script], calls={"SEATS": self.product}).wait(60)
        self.assertEqual(result.stdout.split(), [b"invalid", b"invalid", b"too_large", b"not_found"])

    def test_a_service_outlives_handlers_that_exit(self):
        script = """if True:
            import sys, wick
            service = wick.Service(wick.connect(), "/tmp/key")
            print(service.capability(), flush=True)
            service.serve(lambda object, rights, op, payload: payload or sys.exit(2))
        """
        job = self.w.submit([PYTHON, "-Bc", script], "/software", service=True)
        capability = wick.Capability(eventually(job.logs).split()[0].decode())
        for _ in range(40):
            with self.assertRaisesRegex(wick.Error, "handler_failed: SystemExit"):
                self.w.call(capability, 0)
        self.assertEqual(self.w.call(capability, 0, b"alive"), b"alive")

    def test_a_job_calls_only_the_service_that_it_was_given(self):
        script = """if True:
            import os, wick
            w = wick.connect()
            print(w.call(os.environ["SEATS"], 1, b"job").decode())
            for attempt in (lambda: w.call(os.environ["OTHER"], 1), lambda: w.call(os.environ["SEATS"], 9),
                            lambda: wick.Service(w, "/tmp/key").capability()):
                try:
                    attempt()
                except wick.Error as error:
                    print(error.code)
        """
        other = wick.Service(self.w, self.cluster.scratch / "other.key").capability()
        result = self.w.submit([PYTHON, "-Bc", script], "/software", {"OTHER": str(other)},
                               calls={"SEATS": self.product}).wait(60)
        self.assertEqual((result.stdout.split(), result.stderr),
                         ([b"1", b"denied", b"handler_failed", b"denied"], b""))
        reader = self.w.restrict(self.product, "r")
        self.assertEqual(self.cluster.text("run", "--cwd", "/software", "--call", f"SEATS={reader}", "--",
                                           "sh", "-c", f"./command call $SEATS {COUNT}"), "1")

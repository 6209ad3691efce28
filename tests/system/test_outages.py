"""Jobs and `wick run` wait out an outage of any length, and Ctrl-C says what it has not done."""

import os
import signal
import subprocess
import time
import unittest

from cluster import BUILD, ClusterTest, eventually, pids_of
from failing_disks import spoil

SERVERS = ("s0", "s1", "s2")
# It does its work at SIGUSR1. Its shell has opened the output by then.
SCRIPT = """exec 3> {name}; trap '{work}; exec 3>&-; exit 0' USR1
            sleep 600 3>&- >&- 2>&- & echo ready; wait"""
GLOB = 'for f in parts/*; do [ -f "$f" ] && echo "$f" >&3; done; kill $!'


class OutageTest(ClusterTest):
    shape = None

    def start(self, *words):
        pipe = subprocess.PIPE
        run = self.cluster.start(*words, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe,
                                 preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        self.enterContext(run)
        self.addCleanup(run.kill)
        self.assertEqual(run.stdout.readline(), b"ready\n")
        return run

    def script(self, name, work):
        self.cluster.run("put", "-", name, input=b"old")
        self.cluster.run("put", "-", f"{name}.sh", input=SCRIPT.format(name=name, work=work).encode())
        return ["bash", f"{name}.sh", os.urandom(8).hex()]

    def test_jobs_and_their_runs_wait_for_the_servers(self):
        self.cluster = cluster = self.new_cluster().up(processors=1, slots=4)
        cluster.configure(jobs_may_use_network=True)
        cluster.run("mkdir", "parts")
        cluster.run("put", "-", "parts/1", input=b"1")
        jobs = {"listed": (["--output", "listed"], GLOB), "behind": ([], "echo whole >&3; kill $!"),
                "at-once": (["--network"], "echo whole >&3; kill $!")}
        commands = {name: self.script(name, work) for name, (_, work) in jobs.items()}
        runs = [self.start("run", *flags, "--", *commands[name]) for name, (flags, _) in jobs.items()]

        cluster.run("fault", "kill", *SERVERS)
        for command in commands.values():
            os.kill(eventually(lambda: pids_of(" ".join(command)))[0], signal.SIGUSR1)
        time.sleep(35)
        self.assertEqual([run.poll() for run in runs], [None] * 3)
        cluster.run("node", "start", *SERVERS)

        self.assertEqual([run.wait(120) for run in runs], [0] * 3)
        self.assertEqual([cluster.text("get", name, "-") for name in jobs], ["parts/1", "whole", "whole"])

    def test_so_do_a_submission_and_a_wait(self):
        self.cluster = cluster = self.new_cluster().up(processors=1, slots=4)
        job = cluster.text("submit", "--", "sh", "-c", "echo ready; until test -e go; do sleep .1; done")
        waiters = [self.start("logs", "-f", job)]
        cluster.run("fault", "kill", *SERVERS)
        for words in ("wait", job), ("wait", "1"), ("run", "--", "sh", "-c", "echo once >> log"):
            waiters.append(self.enterContext(cluster.start(*words, stdin=subprocess.DEVNULL)))
            self.addCleanup(waiters[-1].kill)
        time.sleep(35)
        self.assertEqual([waiter.poll() for waiter in waiters], [None] * 4)
        cluster.run("node", "start", *SERVERS)

        cluster.run("put", "-", "go", input=b"")
        self.assertEqual([waiter.wait(120) for waiter in waiters], [0] * 4)
        self.assertEqual(cluster.text("cat", "log"), "once")

    def test_ctrl_c_ends_the_job_once_it_can_or_says_that_it_has_not(self):
        self.cluster = cluster = self.new_cluster().up(processors=1)
        patient, hasty = (self.start("run", "--", "sh", "-c", "echo ready; exec sleep 600") for _ in range(2))
        cluster.run("fault", "pause", *SERVERS)
        time.sleep(1)  # The processor's leases end.
        for run in (patient, hasty):
            run.send_signal(signal.SIGINT)
        for run in (patient, hasty):
            self.assertIn(b"not killed yet", run.stderr.readline())
        hasty.send_signal(signal.SIGINT)
        self.assertIn(b"may still run", hasty.stderr.read())
        cluster.run("fault", "resume", *SERVERS)
        self.assertEqual(patient.wait(120), -signal.SIGINT)
        self.assertNotIn(b"may still run", patient.stderr.read())

    @unittest.skipUnless(os.geteuid() == 0, "mounting the disk needs root")
    def test_a_task_that_ignores_a_refusal_fails_and_keeps_its_old_output(self):
        cluster = self.new_cluster().up(processors=1)
        data = os.urandom(3 << 20)
        cluster.run("put", "-", "input", input=data)
        cluster.run("put", "-", "output", input=b"old")
        cluster.run("down")
        for name in SERVERS:
            disk = cluster.data(name).rename(cluster.root / f"disk-{name}")
            cluster.data(name).mkdir()
            process = subprocess.Popen([BUILD / "failing_disk", disk, cluster.data(name)])
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)
            self.addCleanup(subprocess.run, ["umount", "--lazy", cluster.data(name)])
            eventually(cluster.data(name).is_mount)
        self.addCleanup(cluster.run, "down")
        # The output may share a volume with the input, and a running server may be making another copy.
        for file in cluster.root.glob("disk-*/volumes/[0-9a-f]*"):
            if (start := file.read_bytes().find(data[:64])) >= 0:
                spoil(file, start)
        cluster.run("up")
        script = "cat input > /dev/null; echo new > output"
        run = cluster.run("run", "--output", "output", "--", "sh", "-c", script, status=125)
        self.assertIn(b"its results may be wrong", run.stderr)
        self.assertEqual(cluster.text("cat", "output"), "old")

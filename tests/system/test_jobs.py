"""Jobs with real processes, through the command and the Python client."""

import contextlib
import itertools
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from cluster import BUILD, Cluster, ClusterTest, children, eventually
from dashboard import Dashboard

import wick

# Each real execution leaves a file of its own, whatever Wick believes about it.
COUNT = 'echo > "ran-${WICK_FRAME:-0}-$(cat /proc/sys/kernel/random/uuid)"'


def tasks(cluster: Cluster, job: str) -> list[dict[str, Any]]:
    return list(cluster.json("jobs", job)["tasks"])


def names(cluster: Cluster, folder: str) -> list[str]:
    return cluster.text("ls", folder).split()


def sleepers(pid: int) -> list[int]:
    """The `sleep` commands among a process and its descendants."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if Path(f"/proc/{pid}/comm").read_text() == "sleep\n":
            return [pid]
    return [found for child in children(pid) for found in sleepers(child)]


class Running(ClusterTest):
    shape = {"processors": 2, "slots": 4}

    def test_output_and_status_pass_through(self) -> None:
        done = self.cluster.run("run", "--env", "A=b c", "--", "sh", "-c",
                                r'printf "$A\000\377"; echo oops >&2; exit 7', status=7)
        self.assertEqual((done.stdout, done.stderr), (b"b c\0\xff", b"oops\n"))

    def test_input_of_any_size_passes_through(self) -> None:
        for size in (0, 5, 3_000_000):
            data = os.urandom(size)
            self.assertEqual(self.cluster.run("run", "--", "cat", input=data).stdout, data)
        twice = self.cluster.run("run", "--frames", "1-2", "--", "wc", "-c", input=bytes(500_000))
        self.assertEqual(twice.stdout, b"500000\n" * 2)

    def test_output_of_any_size_passes_through(self) -> None:
        lines = 6_000_000
        self.assertTrue(self.cluster.run("run", "--", "seq", lines).stdout
                        == subprocess.check_output(["seq", str(lines)]))

    def test_every_frame_of_a_chunk_can_be_checked_and_its_logs_picked(self) -> None:
        self.cluster.run("mkdir", "/chunks")
        job = self.cluster.text("submit", "--frames", "1-6", "--chunk", 3, "--output",
                                "/wick/chunks/f{frame_each:02}", "--", "sh", "-c",
                                "for f in $(seq {frame} {frame_end} | grep -v 5); do "
                                "echo $f | tee /wick/chunks/f0$f; done")
        self.assertIn("f05", self.cluster.error("wait", job, status=125))
        self.assertEqual(self.cluster.text("logs", job, "5"), "4\n6")
        with wick.connect(self.cluster.dir) as w:
            self.assertEqual([(task.first_frame, task.state) for task in w.job(job).tasks()],
                             [(1, "succeeded"), (4, "failed")])
            self.assertEqual(w.job(job).logs(frames="1"), b"1\n2\n3\n")

    def test_an_administrator_sees_whose_jobs_they_are_and_kills_several(self) -> None:
        login = {"WICK_LOGIN": self.cluster.text("user", "add", "ann")}
        for _ in range(2):
            self.cluster.run("submit", "--paused", "--", "true", env=login)
        jobs = self.cluster.json("jobs", "--all", "--unfinished")["jobs"]
        self.assertEqual([job["user"] for job in jobs], ["ann", "ann"])
        self.cluster.run("kill", *(job["id"] for job in jobs))
        self.assertRegex(self.cluster.text("jobs", "--all", "--limit", 1), "killed .* ann ")

    def test_a_mounts_absolute_paths_work_in_a_job_started_there(self) -> None:
        self.cluster.run("mkdir", "-p", "/absolute/inside")
        for place in (None, BUILD):
            mount = Path(self.enterContext(tempfile.TemporaryDirectory(dir=place))).resolve()
            self.cluster.run("mount", mount)
            self.addCleanup(self.cluster.run, "unmount", mount)
            folder = mount / "absolute/inside"
            script = f"echo {mount} > {folder}/made; ! touch /made 2>/dev/null && test ! -e /tmp/root"
            subprocess.run(["wick", "run", "--", "sh", "-c", script], cwd=folder, env=self.cluster.env,
                           stdin=subprocess.DEVNULL, check=True)
            self.assertEqual((folder / "made").read_text(), f"{mount}\n")

    def test_a_dialogue_is_live_and_ctrl_c_reaches_the_command(self) -> None:
        script = 'trap "echo caught; exit 5" INT; read word; echo "$word"; while :; do sleep 0.05; done'
        pipe = subprocess.PIPE
        with self.cluster.start("run", "--", "sh", "-c", script, stdin=pipe, stdout=pipe, bufsize=0,
                                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as run:
            assert run.stdin and run.stdout
            time.sleep(0.2)
            run.stdin.write(b"hello\n")
            self.assertEqual(run.stdout.readline(), b"hello\n")
            run.send_signal(signal.SIGINT)
            self.assertEqual((run.stdout.readline(), run.wait(30)), (b"caught\n", 5))

    def test_a_job_does_not_outlive_a_terminated_or_unread_run(self) -> None:
        script = 'trap "" TERM; while :; do echo more; sleep 0.05; done'
        for status in (-signal.SIGTERM, -signal.SIGPIPE):
            with self.cluster.start("run", "--grace", "1s", "--", "sh", "-c", script,
                                    stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as run:
                assert run.stdout
                run.stdout.readline()
                if status == -signal.SIGTERM:
                    run.terminate()
                else:
                    run.stdout.close()
                self.assertEqual(run.wait(30), status)
            self.assertEqual(self.cluster.json("jobs", "--unfinished")["jobs"], [])

    def test_wicks_failures_are_told_apart_from_the_commands(self) -> None:
        own = self.cluster.json("run", "--", "sh", "-c", "exit 125", status=125)
        self.assertEqual(own["ending"], "exited")
        self.assertIn("/missing", self.cluster.error("run", "--cwd", "/missing", "--", "true", status=125))
        self.assertIn("f1.exr", self.cluster.error("run", "--frames", "1", "--output", "f{frame}.exr",
                                                   "--", "true", status=125))
        late = self.cluster.json("run", "--time-limit", "0.2s", "--", "sleep", "60", status=137)
        self.assertEqual(late["ending"], "time_limit")
        self.cluster.run("run", "--", "no-such-program", status=127)
        self.assertIn("`:`", self.cluster.error("submit", "--frames", "1:9", "--", "true", status=2))
        self.assertIn("NAME=VALUE", self.cluster.error("run", "--env", "=x", "--", "true", status=2))
        self.assertIn("/missing", self.cluster.error("submit", "--cwd", "/missing", "--", "true"))
        self.cluster.error("wait", "99999", status=125)
        self.cluster.error("wait", "nonsense", status=125)

    def test_a_wrangler_mends_a_render_and_its_composite_follows(self) -> None:
        run, text = self.cluster.run, self.cluster.text
        run("mkdir", "/shot")
        render = text("submit", "--cwd", "/shot", "--frames", "1-4", "--output", "f{frame:04}", "--",
                      "sh", "-c", "[ {frame} -lt 3 -o -e mended ] && echo {frame} | tee f{frame:04}")
        composite = text("submit", "--cwd", "/shot", "--after", render, "--", "sh", "-c", "cat f0*")
        run("wait", render, status=1)
        self.assertIn("depends on", self.cluster.error("wait", composite, status=125))
        run("put", "-", "/shot/mended")
        run("skip", render, "4")
        self.assertEqual(text("retry", render), "retrying 1 task")
        run("wait", composite)
        self.assertEqual(text("logs", composite), "1\n2\n3")
        self.assertEqual([task["attempts"] for task in tasks(self.cluster, render)], [1, 1, 2, 1])
        self.assertEqual(len(self.cluster.json("trace", render)["attempts"]), 5)

    def test_logs_follow_a_paused_job_until_it_is_killed(self) -> None:
        job = self.cluster.text("submit", "--paused", "--name", "a\nb", "--", "sh", "-c", "echo on; sleep 1h")
        self.assertIn(r"a\x0ab  (paused)", self.cluster.text("jobs"))
        with self.cluster.start("logs", "-f", job, stdout=subprocess.PIPE) as logs:
            assert logs.stdout
            self.cluster.run("priority", job, "-3")
            self.cluster.run("resume", job)
            self.assertEqual(logs.stdout.readline(), b"on\n")
            self.assertEqual(self.cluster.text("logs", job), "on")
            self.cluster.error("wait", "--timeout", "0.1s", job, status=125)
            self.cluster.error("kill", self.cluster.text("cap", "restrict", job, "r"))
            self.cluster.run("kill", job)
            self.assertEqual(logs.wait(30), 0)
        self.assertEqual(self.cluster.json("wait", job, status=137)["ending"], "killed")

    def test_root_narrows_what_a_job_sees(self) -> None:
        self.cluster.run("mkdir", "-p", "/narrow/inside")
        self.assertEqual(self.cluster.text("run", "--root", "/narrow", "--", "ls", "/wick"), "inside")
        reader = self.cluster.text("cap", "restrict", "/narrow", "r")
        self.cluster.run("run", "--root", reader, "--", "mkdir", "/wick/new", status=1)
        with wick.connect(self.cluster.dir) as w:
            self.assertEqual(w.submit(["ls", "/wick"], root="/narrow").wait().stdout, b"inside\n")
            self.assertRaisesRegex(wick.Error, "empty", w.submit, ["true"], root="")
            self.assertRaisesRegex(wick.Error, "empty", w.spawn, "p0", ["true"], root="")

    def test_python_skips_every_frame_only_when_told_all(self) -> None:
        with wick.connect(self.cluster.dir) as w:
            job = w.submit(["true"], frames="1-3", paused=True)
            self.assertRaisesRegex(wick.Error, "which frames", job.skip, "")
            self.assertEqual((job.skip("2"), job.skip("all")), (1, 2))

    def test_make_compiles_on_the_pool_from_a_mount(self) -> None:
        mount = self.cluster.scratch / "mount"
        mount.mkdir()
        self.cluster.run("mount", mount)
        self.addCleanup(self.cluster.run, "unmount", mount)
        project = mount / "project"
        project.mkdir()
        parts = range(24)
        for part in parts:
            (project / f"p{part}.cc").write_text(f"int p{part}() {{ return {part}; }}\n")
        (project / "main.cc").write_text("".join(f"int p{part}();" for part in parts) + "int main() { return "
                                         + "+".join(f"p{part}()" for part in parts) + " - 234; }\n")
        (project / "Makefile").write_text("sum: $(patsubst %.cc,%.o,$(wildcard *.cc))\n\t$(CXX) $^ -o $@\n")
        make = ["make", "-j200", "CXX=wick run -- g++"]
        subprocess.run(make, cwd=project, env=self.cluster.env, check=True, capture_output=True, timeout=170)
        self.assertEqual(subprocess.run([project / "sum"]).returncode, 42)
        self.assertEqual(subprocess.run([*make, "-q"], cwd=project, env=self.cluster.env).returncode, 0)

    def test_python_submits_controls_and_spawns(self) -> None:
        with wick.connect(self.cluster.dir) as w:
            first = w.submit(["sh", "-c", "echo $A {frame}"], env={"A": "a"}, frames="1-2", paused=True)
            second = w.submit(["cat"], after=first, input=b"in", time_limit=60)
            self.assertEqual(second.status().why, f"waiting for job {first.id}")
            with self.assertRaises(wick.Error) as waited:
                second.wait(timeout=0.1)
            self.assertEqual(waited.exception.code, "timeout")
            w.job(str(first.capability)).resume()
            self.assertEqual(second.wait().stdout, b"in")
            self.assertEqual(first.logs(), b"a 1\na 2\n")
            self.assertEqual(w.jobs(limit=1)[0].capability, second.capability)
            self.assertEqual([each.state for each in w.processors()], ["up", "up"])

            segment = w.create_segment(40 << 20, node="p1")
            data = os.urandom(40 << 20)
            w.write(segment, 0, data)
            result = w.spawn("p1", ["head", "-c", "9000", "/segments/s"], segments={"s": segment}).wait()
            self.assertEqual((result.node, result.stdout), ("p1", data[:9000]))
            self.assertEqual(w.read(segment), data)

            script = "printf new 1<>/segments/mine; head -c3 /segments/shown; ! printf x 1<>/segments/shown"
            segments = {"mine": segment, "shown": w.restrict(segment, "r")}
            result = w.spawn("p1", ["sh", "-c", script], segments=segments).wait()
            self.assertEqual((result.status, result.stdout), (0, b"new"))
            self.assertEqual(w.read(segment), b"new" + data[3:])

    def test_the_command_makes_hands_over_and_destroys_segments(self) -> None:
        run, text = self.cluster.run, self.cluster.text
        segment = text("segment", "create", "p0", "20M")
        data = os.urandom(17 << 20)
        run("segment", "write", "--offset", 1, segment, input=data)
        process = text("spawn", "--on", "p0", "--segment", f"s={segment}", "--",
                       "sh", "-c", "printf x 1<>/segments/s")
        run("wait", process)
        self.assertTrue(run("segment", "read", segment).stdout == (b"x" + data).ljust(20 << 20, b"\0"))
        self.cluster.error("segment", "write", "--offset", 20 << 20, segment, input=b"x")
        job = text("submit", "--", "sleep", "600")
        run("destroy", process, segment, job)
        self.cluster.error("segment", "read", segment)
        self.cluster.error("logs", job)
        self.assertIn("wick rm", self.cluster.error("destroy", "/"))

    def test_what_a_process_adds_to_a_segment_counts_as_its_memory_and_is_cut_off(self) -> None:
        with wick.connect(self.cluster.dir) as w:
            segments = {"s": w.create_segment(5, node="p0")}
            script = "head -c 100M /dev/zero >> /segments/s; sleep 30"
            result = w.spawn("p0", ["sh", "-c", script], segments=segments, memory="32M").wait()
            self.assertEqual(result.ending, "memory_limit")
            result = w.spawn("p0", ["stat", "-c%s", "/segments/s"], segments=segments).wait()
            self.assertEqual(result.stdout, b"5\n")


class Failing(ClusterTest):
    shape = None

    def start(self, **shape: int) -> Cluster:
        cluster = self.new_cluster().up(**shape)
        cluster.run("fault", "net", "--loss", 2)
        cluster.run("mkdir", "/work")
        return cluster

    def test_running_and_queued_tasks_survive_the_loss_of_every_server(self) -> None:
        cluster = self.start(processors=2, slots=4)
        job = cluster.text("submit", "--cwd", "/work", "--frames", "1-16", "--",
                           "sh", "-c", f"{COUNT}; sleep 2")
        eventually(lambda: len(names(cluster, "/work")) >= 8)
        cluster.run("fault", "kill", "s0", "s1", "s2")
        time.sleep(3)
        cluster.run("node", "start", "s0", "s1", "s2")
        cluster.run("wait", job)
        frames = [int(name.split("-")[1]) for name in names(cluster, "/work")]
        self.assertEqual(sorted(frames), list(range(1, 17)))

    def test_a_frozen_processor_publishes_nothing_after_its_retry_or_loss(self) -> None:
        cluster = self.start(processors=2, slots=2)
        cluster.run("drain", "p1")
        # First attempts write only once their processor is frozen, however long that takes to arrange.
        script = f'{COUNT}; [ $WICK_ATTEMPT != 1 ] || sleep 600; echo $WICK_ATTEMPT > "$0"'
        retried = cluster.text("submit", "--cwd", "/work", "--retries", 1, "--",
                               "sh", "-c", script, "/wick/retried")
        lost = cluster.text("submit", "--cwd", "/work", "--", "sh", "-c", script, "/wick/lost")
        p0 = cluster.nodes()["p0"]["pid"]
        eventually(lambda: len(names(cluster, "/work")) == len(sleepers(p0)) == 2)
        cluster.run("fault", "pause", "p0")
        first, second = sleepers(p0)
        os.kill(first, signal.SIGKILL)
        os.kill(second, signal.SIGKILL)
        cluster.run("drain", "--undo", "p1")
        self.assertIn("outcome unknown", cluster.error("wait", "--timeout", "15s", lost, status=123))
        cluster.run("wait", retried)
        self.assertEqual(cluster.text("cat", "/retried"), "2")
        cluster.run("fault", "resume", "p0")
        eventually(lambda: all(each["state"] == "up" for each in cluster.json("pool")["processors"]))
        time.sleep(1)
        self.assertEqual(cluster.text("cat", "/retried"), "2")
        cluster.error("cat", "/lost")
        self.assertEqual(len(names(cluster, "/work")), 3)
        history = cluster.json("trace", retried)["attempts"]
        self.assertEqual([each["ending"] for each in history], ["lost", "exited"])

    def test_a_woken_attempts_own_writes_reach_the_fence_and_are_refused(self) -> None:
        cluster = self.new_cluster().up(servers=7, processors=1)
        cluster.run("status", "--wait")
        # With these servers paused, the run service cannot tell the processor to kill the attempt.
        members = {group["name"]: set(group["members"]) for group in cluster.json("status")["groups"]}
        paused = next(three for three in map(set, itertools.combinations(members["run"], 3))
                      if not three <= members["locate"])
        for number in range(12):
            cluster.run("mkdir", f"/{number}")
            root = cluster.text("cap", "show", f"/{number}")
            if not paused <= members[f"names-{int(root.split(':')[1][:4], 16) - 2}"]:
                break
        cluster.run("put", "-", f"{root}/frame", input=b"good")
        job = cluster.text("submit", "--root", root, "--", "sh", "-c",
                           "sleep 600; echo late > frame; mv frame moved; mkdir made; sleep 600")
        p0 = cluster.nodes()["p0"]["pid"]
        [first] = eventually(lambda: sleepers(p0))
        cluster.run("fault", "pause", "p0")
        cluster.run("wait", job, status=123)
        cluster.run("fault", "pause", *paused)
        cluster.run("fault", "resume", "p0")
        os.kill(first, signal.SIGKILL)
        eventually(lambda: set(sleepers(p0)) - {first}, 90)
        cluster.run("fault", "resume", *paused)

        web = Dashboard(cluster)
        self.addCleanup(web.close)
        eventually(lambda: any(count >= 3 for name, count in web.metrics().items()
                               if name.startswith("wick_directory_changes_fenced_total")))
        self.assertEqual(names(cluster, root), ["frame"])
        self.assertEqual(cluster.text("cat", f"{root}/frame"), "good")
        eventually(lambda: not sleepers(p0))

    def start_late_chmod(self, ending: str) -> tuple[Cluster, str, int]:
        """A job that changes /f's mode, with no lookup, once the sleeper that is returned has been killed."""
        cluster = self.new_cluster().up(processors=1)
        cluster.run("put", "-", "/f")
        job = cluster.text("submit", "--", "sh", "-c", f"exec 3<f; sleep 600; chmod 700 /dev/fd/3 {ending}")
        p0 = cluster.nodes()["p0"]["pid"]
        return cluster, job, eventually(lambda: sleepers(p0))[0]

    def test_a_job_does_not_succeed_while_a_leftovers_change_is_on_its_way(self) -> None:
        cluster, job, sleeper = self.start_late_chmod("& sleep 1")
        cluster.run("fault", "partition", "p0")
        os.kill(sleeper, signal.SIGKILL)
        time.sleep(2)
        cluster.run("fault", "heal")
        cluster.run("wait", job)
        self.assertEqual(cluster.json("stat", "/f")["mode"], 0o700)

    def test_a_change_that_gets_no_answer_is_awaited_until_its_outcome_is_known(self) -> None:
        cluster, job, sleeper = self.start_late_chmod("|| exit 1")
        # While a lease is running, a change is not even sent until a server has answered a ping.
        time.sleep(5)
        cluster.run("fault", "pause", "s0", "s1", "s2")
        os.kill(sleeper, signal.SIGKILL)
        time.sleep(33)
        cluster.run("fault", "resume", "s0", "s1", "s2")
        cluster.run("wait", job)
        self.assertEqual(cluster.json("stat", "/f")["mode"], 0o700)

    def test_a_queued_job_outlasts_down_and_up(self) -> None:
        cluster = self.start(processors=1, slots=1)
        running = cluster.text("submit", "--", "sleep", "600")
        queued = cluster.text("submit", "--cwd", "/work", "--", "sh", "-c", COUNT)
        cluster.run("down")
        cluster.run("up")
        cluster.run("wait", queued)
        cluster.run("wait", running, status=123)
        self.assertEqual(len(names(cluster, "/work")), 1)


if __name__ == "__main__":
    unittest.main()

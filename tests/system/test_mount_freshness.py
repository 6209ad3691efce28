"""Once a change has returned, no mount shows anything older, whatever is cached and whatever fails."""

import errno
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from cluster import SOURCE, WICK, Word, eventually
from mounts import MountTest, failing_with, shell


def warm(look: Callable[[], object]) -> None:
    """Looks for long enough that the node takes a lease and caches the answer."""
    until = time.monotonic() + 0.05
    while time.monotonic() < until:
        look()


class FreshnessTest(MountTest):
    def keep_doing(self, work: Callable[[], object]) -> list[Exception]:
        """Repeats `work` on a thread until the test ends, and gathers what it raises."""
        errors: list[Exception] = []
        stop = threading.Event()

        def repeat() -> None:
            while not stop.is_set():
                try:
                    work()
                except Exception as error:
                    errors.append(error)
        thread = threading.Thread(target=repeat)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(stop.set)
        return errors

    def test_cached_names_and_absences_change_at_once(self) -> None:
        for version in range(1, 11):
            warm((self.b / "f").exists)
            (self.a / "f").write_text("x" * version)
            warm((self.b / "f").stat)
            (self.a / "f").write_text("y" * 2 * version)
            self.assertEqual((self.b / "f").stat().st_size, 2 * version)
            self.assertEqual((self.b / "f").read_text(), "y" * 2 * version)
            warm(lambda: os.listdir(self.b))
            (self.a / "f").unlink()
            self.assertEqual(((self.b / "f").exists(), os.listdir(self.b)), (False, []))

    def test_a_replacement_is_never_stale_or_missing_to_busy_readers(self) -> None:
        (self.a / "f").write_text("0")
        acknowledged = 0

        def read() -> None:
            at_least = acknowledged
            self.assertGreaterEqual(int((self.b / "f").read_text()), at_least)
        errors = [self.keep_doing(read) for _ in range(3)]
        for version in range(1, 61):
            (self.a / ("new" if version % 2 else "f")).write_text(str(version))
            if version % 2:
                os.rename(self.a / "new", self.a / "f")
            acknowledged = version
            read()
        self.assertEqual(errors, [[], [], []])

    def test_a_name_that_the_mount_itself_moved_is_still_watched(self) -> None:
        shell("mkdir from to", self.a)
        for version in range(3):
            (self.a / "from/f").write_text("old")
            warm((self.b / "from/f").stat)
            os.rename(self.b / "from/f", self.b / "to/f")
            (self.a / "to/f").write_text("new" * (version + 2))
            self.assertEqual((self.b / "to/f").read_text(), "new" * (version + 2))

    def test_a_moved_directory_and_one_that_somebody_sits_in(self) -> None:
        shell("mkdir -p one/inner; touch one/inner/f", self.a)
        shell("""for round in 1 2 3 4 5; do
                   stat f ../inner >/dev/null; touch "$1/$round"; chmod 75$round "$1/inner"; /bin/pwd -P
                 done""", self.b / "one/inner", self.a / "one")
        warm((self.b / "one/inner/f").stat)
        os.rename(self.a / "one", self.a / "two")
        self.assertEqual([(self.b / top / "inner/f").exists() for top in ("one", "two")], [False, True])

    def test_a_destroyed_file_cannot_be_opened_from_cached_pages(self) -> None:
        (self.a / "f").write_text("secret")
        warm((self.b / "f").read_text)
        destroy = "import sys, wick; w = wick.connect(); w.destroy(w.lookup(sys.argv[1]).capability)"
        self.python(destroy, f"{self.name}/f")
        self.assertRaises(OSError, (self.b / "f").read_text)

    def test_a_paused_holder_shows_nothing_stale(self) -> None:
        mount, folder = self.new_mount("w1")
        (self.a / "f").write_text("")
        errors = self.keep_doing((folder / "f").stat)
        for size in range(1, 9):
            time.sleep(random.uniform(0.05, 0.3))
            mount.process.send_signal(signal.SIGSTOP)
            (self.a / "f").write_text("x" * size)
            threading.Timer(0.02, mount.process.send_signal, [signal.SIGCONT]).start()
            for _ in range(200):
                self.assertEqual((folder / "f").stat().st_size, size)
        self.assertEqual(errors, [])

    def test_a_mount_relies_on_no_lease_once_a_pause_has_been_announced(self) -> None:
        (self.a / "f").touch()
        (self.cluster.scratch / "point").mkdir()
        servers = " ".join(str(self.cluster.nodes()[name]["pid"]) for name in ("s0", "s1", "s2"))
        # While the servers are stopped, an answer can come only from a cache.
        script = f"""mount -t tmpfs run /run
            "$1" mount --foreground point & trap "kill -CONT {servers}; kill $!; wait" EXIT
            until [ -e "$3" ]; do sleep .05; done
            answers() {{ for _ in {{1..100}}; do [ -e "$1" ]; done
                        kill -STOP {servers}; (sleep .1; kill -CONT {servers}) & sleep .02; [ -e "$1" ]
                        grep -q 'State:.T' /proc/$2/status && echo cache || echo servers; wait $!; }}
            look() {{ for _ in {{1..8}}; do (answers "$1" {servers}); done | sort | head -1; }}
            look "$3"; "$2" pre; look "$3"; "$2" post; look "$3" """
        hook = SOURCE / "packaging/wick-sleep"
        private = ["unshare", "--mount", *([] if os.getuid() == 0 else ["--map-root-user"])]
        words: list[Word] = [*private, "bash", "-euc", script, "bash", WICK, hook, f"point{self.name}/f"]
        said = subprocess.check_output(words, cwd=self.cluster.scratch, env=self.cluster.env, text=True,
                                       timeout=60)
        self.assertEqual(said.split(), ["cache", "servers", "cache"])

    def test_a_killed_holder_leaves_nothing_hanging(self) -> None:
        mount, folder = self.new_mount("w1")
        (self.a / "f").write_text("old")
        warm((folder / "f").stat)
        mount.process.kill()
        (self.a / "f").write_text("new")
        with failing_with(self, errno.ENOTCONN):
            try:
                (folder / "f").stat()
            except ConnectionAbortedError:  # Linux says so for a call that was queued at the mount's end.
                (folder / "f").stat()

    def test_a_cut_off_mount_fails_by_its_deadline_and_heals(self) -> None:
        _, folder = self.new_mount("w1", "--timeout", "1s")
        shell("echo old > f; echo old > kept", self.a)
        self.keep_doing(lambda: (self.a / "x").rename(self.a / "y").rename(self.a / "x"))
        self.keep_doing(lambda: ((folder / "x").exists(), (folder / "y").exists()))
        (self.a / "x").touch()
        draft = os.open(folder / "kept", os.O_WRONLY | os.O_TRUNC)
        os.write(draft, b"lost")
        warm((folder / "f").stat)
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.cluster.run("fault", "partition", "w1")
        time.sleep(0.3)
        (self.a / "f").write_text("newer")
        with failing_with(self, errno.EIO):
            (folder / "f").stat()
        with failing_with(self, errno.ETIMEDOUT):
            os.close(draft)
        self.cluster.run("fault", "heal")
        eventually(lambda: os.access(folder / "f", os.R_OK))
        self.assertEqual([(folder / name).read_text() for name in ("f", "kept")], ["newer", "old\n"])

    def test_a_process_queued_behind_anothers_call_dies_once_that_ends(self) -> None:
        _, folder = self.new_mount("w1", "--timeout", "10m")
        (self.a / "f").touch()
        inside = os.open(folder, os.O_PATH)
        self.addCleanup(os.close, inside)
        self.addCleanup(self.cluster.run, "fault", "heal")

        def start(command: str, waits_for_mount: bool) -> "subprocess.Popen[bytes]":
            process = subprocess.Popen(command.split(), cwd=f"/proc/{os.getpid()}/fd/{inside}",
                                       stderr=subprocess.DEVNULL)
            self.addCleanup(process.kill)
            wchan = Path(f"/proc/{process.pid}/wchan")
            eventually(lambda: "request_wait" in wchan.read_text() if waits_for_mount
                       else "State:\tD" in wchan.with_name("status").read_text())
            return process

        self.cluster.run("fault", "partition", "w1")
        time.sleep(0.5)
        for holding, queued in (("stat f", "stat f"), ("mkdir d", "mkdir e")):
            holder, victim = start(holding, True), start(queued, False)
            time.sleep(3)
            self.assertIsNone(holder.poll())
            victim.kill()
            self.assertRaises(subprocess.TimeoutExpired, holder.wait, 1)
            holder.terminate()
            self.assertEqual([victim.wait(20), holder.wait(20)], [-signal.SIGKILL, -signal.SIGTERM])

    def test_only_ending_signals_interrupt_a_call_that_waits(self) -> None:
        _, folder = self.new_mount("w1", "--timeout", "10m")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.cluster.run("fault", "partition", "w1")
        time.sleep(0.5)
        patient = "import ctypes, signal, sys; signal.signal(signal.SIGUSR1, print); " \
                  "sys.exit(ctypes.CDLL(None).access(sys.argv[1].encode(), 0))"
        waiting = subprocess.Popen(["python3", "-c", patient, folder], stdout=subprocess.DEVNULL)
        self.addCleanup(waiting.kill)
        for ending in (signal.SIGKILL, signal.SIGINT):
            stuck = subprocess.Popen(["stat", folder.parent / ending.name])
            eventually(lambda: "request" in Path(f"/proc/{stuck.pid}/wchan").read_text())
            stuck.send_signal(ending)
            self.assertEqual(stuck.wait(20), -ending)
        eventually(lambda: "request" in Path(f"/proc/{waiting.pid}/wchan").read_text())
        waiting.send_signal(signal.SIGUSR1)
        time.sleep(0.3)
        self.cluster.run("fault", "heal")
        self.assertEqual(waiting.wait(60), 0)

"""A service is replaced, or loses a lock, while a handler runs that uses a mount."""

import contextlib
import fcntl
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import BUILD, ClusterTest, eventually, known_bug
from mounts import Mount, MountTest, shell
from test_gateway import PYTHON, WithPython

import wick

# Operation 1 is held until there is a file `go`. Each call tries to save the instance's name.
SERVE = """
import os, sys, time, wick
def handle(object, rights, op, payload):
    if op == 1:
        print("held", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.05)
    try:
        with open("state", "w") as state:
            state.write(sys.argv[1])
            state.flush()
            os.fsync(state.fileno())
    except OSError:
        return b"refused"
    return sys.argv[1].encode()
service = wick.Service(wick.connect(), "key")
print(service.capability(), flush=True)
service.serve(handle)
"""

# Operation 1 waits for a line, and then tries each kind of change. It answers with those that went through.
CHANGE = """
import os, subprocess, sys, wick
def write(name, mode):
    with open(name, mode) as file:
        file.write("old")
CHANGES = {"replace": lambda: write("state", "w"), "edit": lambda: write("state", "r+"),
           "append": lambda: write("state", "a"), "create": lambda: write("fresh", "w"),
           "truncate": lambda: os.truncate("state", 1), "chmod": lambda: os.chmod("state", 0o600),
           "mkdir": lambda: os.mkdir("folder"), "link": lambda: os.symlink("state", "link"),
           "child": lambda: subprocess.check_call(["cp", sys.executable, "state"]),
           "rename": lambda: os.rename("state", "moved"), "remove": lambda: os.remove("state")}
if sys.argv[2:]:
    CHANGES = {"command": lambda: subprocess.run(sys.argv[2:], input=b"old", check=True)}
def passes(change):
    try:
        return change() or True
    except (OSError, subprocess.CalledProcessError):
        return False
def handle(object, rights, op, payload):
    if op == 1:
        print("held", flush=True)
        input()
        print([name for name, change in CHANGES.items() if passes(change)], flush=True)
    return b"old"
service = wick.Service(wick.connect(), sys.argv[1])
print(service.capability(), flush=True)
try:
    service.serve(handle)
except wick.Error:
    os.mkdir("afterwards")
"""

# Operation 1 holds a lock until operation 2 comes. Neither reads nor writes, so nothing else notices a loss.
LOCK = """
import contextlib, fcntl, threading, wick
told = threading.Event()
def handle(object, rights, op, payload):
    if op == 2:
        told.set()
        return b""
    with contextlib.suppress(OSError), open("turn") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        if op == 1:
            print("held", flush=True)
            told.wait()
    return b"answer"
service = wick.Service(wick.connect(), "locking.key")
print(service.capability(), flush=True)
service.serve(handle)
"""

# Operation 1 takes and gives up a lock more often than a pipe has room for, and then waits for operation 2.
MANY_LOCKS = """
import fcntl, threading, wick
told = threading.Event()
def handle(object, rights, op, payload):
    if op == 2:
        told.set()
        return b""
    with open("turn") as turn:
        for how in 2100 * [fcntl.LOCK_SH, fcntl.LOCK_UN]:
            fcntl.flock(turn, how)
    print("held", flush=True)
    told.wait()
    return b"answer"
service = wick.Service(wick.connect(), "many.key")
print(service.capability(), flush=True)
service.serve(handle)
"""

# Operation 1 waits for a job, which saves once there is a file `go`.
SUBMIT = """
import wick
w = wick.connect()
def handle(object, rights, op, payload):
    if op == 1:
        job = w.submit(["sh", "-c", "until [ -e go ]; do sleep 0.05; done; printf old > state"], ".")
        print("held", flush=True)
        job.wait()
    return b"old"
service = wick.Service(w, "key")
print(service.capability(), flush=True)
service.serve(handle)
"""


class OnAWorkstation(ClusterTest):
    def change_late(self, *command, pauses=False):
        w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))
        threads = self.enterContext(ThreadPoolExecutor())
        folder = self.enterContext(contextlib.closing(Mount(self.cluster, "w0"))).path / self._testMethodName
        folder.mkdir()
        key = self.cluster.scratch / folder.name
        old = self.enterContext(subprocess.Popen([sys.executable, "-Bc", CHANGE, key, *command], cwd=folder,
                                                 env=self.cluster.env, stdin=subprocess.PIPE,
                                                 stdout=subprocess.PIPE, text=True))
        self.addCleanup(old.kill)
        service = old.stdout.readline().strip()
        threads.submit(w.call, service, 1)
        self.assertEqual(old.stdout.readline(), "held\n")
        if pauses:
            old.send_signal(signal.SIGSTOP)
        w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))
        new = wick.Service(w, key)
        self.addCleanup(new.stop)
        threads.submit(new.serve, lambda *call: (folder / "state").write_text("new") and b"new")

        def has_moved():
            with contextlib.suppress(wick.Error):
                return w.call(service, 2) == b"new"
        eventually(has_moved)
        old.send_signal(signal.SIGCONT)
        passed = old.communicate("\n", timeout=120)[0]
        self.assertEqual(passed, "[]\n")
        self.assertEqual(w.read(f"/{folder.name}/state"), b"new")
        self.assertEqual(sorted(each.name for each in folder.iterdir()), ["afterwards", "state"])
        self.assertEqual((folder / "state").read_text(), "new")

    def test_a_late_handler_changes_nothing_through_the_mount(self):
        self.change_late()

    def test_nor_does_one_that_was_paused(self):
        self.change_late(pauses=True)

    def test_nor_by_a_command(self):
        self.change_late(BUILD / "wick", "put", "-", "/test_nor_by_a_command/state")

    def test_nor_by_a_program_with_its_own_connection(self):
        save = f"import wick; wick.connect().save('/{self._testMethodName}/state', b'old')"
        self.change_late(sys.executable, "-Bc", save, pauses=True)

    def test_a_command_of_one_that_has_not_been_replaced_goes_through(self):
        w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))
        service = wick.Service(w, self.cluster.scratch / "sound.key")
        threads = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(service.stop)
        threads.submit(service.serve, lambda *_: self.cluster.run("put", "-", "/sound", input=b"1").stdout)
        w.call(service.capability(), 1)
        self.assertEqual(w.read("/sound"), b"1")


class WithALoginOfItsOwn(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self):
        super().setUp()
        self.w = self.enterContext(wick.connect(self.cluster.dir, timeout=120))
        self.threads = self.enterContext(ThreadPoolExecutor())

    def hold(self, program, folder):
        """Starts the service, and returns its capability and a call whose handler is running."""
        old = self.enterContext(subprocess.Popen([sys.executable, "-Bc", program], cwd=folder, text=True,
                                                 env=self.cluster.env, stdout=subprocess.PIPE))
        self.addCleanup(old.kill)
        service = old.stdout.readline().strip()
        held = self.threads.submit(self.w.call, service, 1)
        self.assertEqual(old.stdout.readline(), "held\n")
        return service, held

    def test_a_handler_that_has_lost_its_lock_gives_no_answer(self):
        (self.b / "turn").touch()
        shares = LOCK.replace("LOCK_EX", "LOCK_SH").replace("locking.key", "sharing.key")
        keeps = LOCK.replace('open("turn")', "contextlib.nullcontext(kept)").replace("locking.", "kept.")
        for program in (LOCK, shares, 'kept = open("turn")' + keeps):
            mount, folder = self.new_mount("w0")
            service, held = self.hold(program, folder)
            mount.process.send_signal(signal.SIGSTOP)
            try:
                shell("flock turn true", self.b)
            finally:
                mount.process.send_signal(signal.SIGCONT)
            with contextlib.suppress(wick.OutcomeUnknown):
                self.w.call(service, 2)
            self.assertIsInstance(held.exception(), wick.OutcomeUnknown)

            def answer(service=service):
                with contextlib.suppress(wick.OutcomeUnknown):
                    return self.w.call(service, 3)
            self.assertEqual(eventually(answer), b"answer")

    def test_one_that_has_handed_it_over_answers_though_the_mount_has_stopped(self):
        (self.b / "turn").touch()
        mount, folder = self.new_mount("w0")
        service, held = self.hold(MANY_LOCKS, folder)
        shell("flock turn true", self.b)
        mount.process.send_signal(signal.SIGSTOP)
        try:
            self.w.call(service, 2)
            self.assertEqual(held.result(), b"answer")
        finally:
            mount.process.send_signal(signal.SIGCONT)

    @known_bug("a job that a replaced instance has submitted is not fenced")
    def test_a_replaced_handlers_job_changes_nothing(self):
        service, held = self.hold(SUBMIT, self.a)
        new = wick.Service(self.enterContext(wick.connect(self.cluster.dir)), self.b / "key")
        self.addCleanup(new.stop)
        self.threads.submit(new.serve, lambda *call: self.w.save(f"{self.name}/state", b"new") and b"new")
        eventually(lambda: self.w.call(service, 2) == b"new")
        (self.b / "go").mkdir()
        self.assertEqual(held.result(), b"old")
        self.assertEqual(self.w.read(f"{self.name}/state"), b"new")


class UnderALock(WithPython):
    def test_a_handler_that_has_lost_its_lock_gives_no_answer(self):
        self.lose_lock(LOCK, service=True)

    def test_nor_does_one_with_a_login_of_its_own(self):
        self.cluster.configure(jobs_may_use_network=True)
        self.cluster.run("put", self.cluster.dir / "login.toml", "/software/login.toml")
        self.lose_lock(LOCK.replace("locking.key", "own.key"), service=True, network=True,
                       env={"WICK_LOGIN": "login.toml"})

    def lose_lock(self, program, **options):
        w = self.enterContext(wick.connect(self.cluster.dir, timeout=120))
        turn = self.enterContext(contextlib.closing(Mount(self.cluster, "w0"))).path / "software/turn"
        turn.touch()
        job = w.submit([PYTHON, "-Bc", program], "/software", **options)
        self.addCleanup(job.kill)
        service = eventually(job.logs).split()[0].decode()

        def take_turn():
            with open(turn) as file:
                fcntl.flock(file, fcntl.LOCK_EX)
        for _ in range(3):
            self.assertEqual(w.call(service, 3), b"answer")
            take_turn()
        held = self.enterContext(ThreadPoolExecutor()).submit(w.call, service, 1)
        eventually(lambda: b"held" in job.logs())
        self.cluster.run("fault", "pause", "p0")
        try:
            take_turn()
        finally:
            self.cluster.run("fault", "resume", "p0")

        def tell():
            with contextlib.suppress(wick.Error, wick.OutcomeUnknown):
                w.call(service, 2)
            return held.done()
        eventually(tell)
        self.assertIsInstance(held.exception(), wick.OutcomeUnknown)


class ReplacedInstances(WithPython):
    shape = {"processors": 2}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.configure(jobs_may_use_network=True)
        cls.cluster.run("put", cls.cluster.dir / "login.toml", "/software/login.toml")

    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir, timeout=60))
        self.folder = f"/{self._testMethodName}"
        self.w.mkdir(self.folder)

    def start(self, program, name, own_login=False):
        env = {"PYTHONPATH": "/wick/software"}
        if own_login:
            env["WICK_LOGIN"] = "/wick/software/login.toml"
        job = self.w.submit([PYTHON, "-Bc", program, name], self.folder, service=True, network=own_login,
                            env=env)
        self.addCleanup(job.kill)
        return job, eventually(job.logs).split()[0].decode()

    def check_late_write_is_refused(self, own_login):
        old, service = self.start(SERVE, "old", own_login)
        self.assertEqual(self.w.call(service, 2), b"old")
        held = self.enterContext(ThreadPoolExecutor()).submit(self.w.call, service, 1, timeout=120)
        try:
            eventually(lambda: b"held" in old.logs())
            self.start(SERVE, "new")
            eventually(lambda: self.w.call(service, 2) == b"new")
        finally:
            self.w.mkdir(f"{self.folder}/go")
        self.assertEqual(held.result(), b"refused")
        self.assertIn("a newer instance", old.wait(60).reason)
        self.assertEqual(self.w.read(f"{self.folder}/state"), b"new")

    def test_its_successor_serves_and_its_write_is_refused(self):
        self.check_late_write_is_refused(own_login=False)

    def test_also_if_it_has_a_login_of_its_own(self):
        self.check_late_write_is_refused(own_login=True)

    def test_a_job_that_has_given_its_port_up_goes_on_writing(self):
        program = SERVE.replace("service.serve(handle)", """
service.serve(lambda *call: service.stop() or b"stopping")
print("stopped", flush=True)
print("wrote", handle(1, "", 1, b"").decode(), flush=True)
time.sleep(600)
""")
        first, service = self.start(program, "first")
        self.assertEqual(self.w.call(service, 2), b"stopping")
        eventually(lambda: b"stopped" in first.logs())
        # The third instance raises the fence above both of the others.
        hang = SERVE.replace('"go"', '"end"')
        second, _ = self.start(hang, "second")
        self.assertEqual(self.w.call(service, 2), b"second")
        self.enterContext(ThreadPoolExecutor()).submit(self.w.call, service, 1, timeout=120)
        self.addCleanup(self.w.mkdir, f"{self.folder}/end")
        eventually(lambda: b"held" in second.logs())
        self.start(SERVE, "third")
        eventually(lambda: self.w.call(service, 2) == b"third")
        self.w.mkdir(f"{self.folder}/go")
        eventually(lambda: b"wrote" in first.logs())
        self.assertIn(b"wrote first", first.logs())

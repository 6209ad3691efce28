"""Cuts a command off at each of its packets and syncs in turn, and compares what it says with what it did."""

import itertools
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import WICK, ClusterTest

SENDS = "sendto,sendmsg,sendmmsg"
# From its Nth packet on the command is unheard, or deaf; or it dies there. Or its disk fails from its Nth
# sync on, or it dies there.
NETWORK = {"mute": f"{SENDS}:error=ENOBUFS", "deaf": "recvmmsg:error=EAGAIN", "dead": f"{SENDS}:signal=KILL"}
DISK = {"full": "fsync:error=ENOSPC", "crash": "fsync:signal=KILL"}
CUTS = NETWORK | DISK
# It reports as `wick --json` does.
PYTHON = """
import json, sys, wick
try:
    eval(sys.argv[1], {"w": wick.connect(timeout=float(sys.argv[2]))})
except wick.OutcomeUnknown:
    sys.exit(123)
except wick.Error as error:
    print(json.dumps({"error": error.code, "message": str(error)}))
    sys.exit(1)
"""


class CutTest(ClusterTest):
    """A command is a list of words for `wick`, or a Python expression with the connection `w`."""

    def attempt(self, command, timeout=30, wrapper=(), stdout=subprocess.PIPE):
        if isinstance(command, str):
            words = [sys.executable, "-c", PYTHON, command, timeout]
        else:
            words = [WICK, "--json", *command, "--timeout", timeout]
        return subprocess.run([*wrapper, *map(str, words)], cwd=self.cluster.scratch, stdout=stdout,
                              stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, timeout=120, check=False,
                              env={**self.cluster.env, "ASAN_OPTIONS": "detect_leaks=0"})

    def cut(self, how, count, command):
        """What the command claims to have done: "all", "nothing" or "some"."""
        if how == "unwritable":
            with open("/dev/full", "w") as full:
                ended = self.attempt(command, stdout=full)
            return {0: "all", 123: "some"}.get(ended.returncode, "nothing")
        trace = ["strace", "-fqo", "/dev/null", "-e", f"inject={CUTS[how]}:when={count}+"]
        if command[0] in ("up", "cluster", "join") and "--no-start" not in command:
            trace += ["--detach-on=execve"]  # The nodes that it starts go on.
        ended = self.attempt(command, 0.5 + count / 20 if how in ("mute", "deaf") else 30, trace)
        self.assertIn(ended.returncode, (0, 1, 123, -signal.SIGKILL), ended.stderr)
        if ended.returncode == 1:
            self.assertNotIn(b"once or not at all", ended.stdout)
        if ended.returncode == 1 and json.loads(ended.stdout)["error"] != "incomplete":
            return "nothing"
        return "some" if ended.returncode else "all"

    def cut_everywhere(self, prepare, look, is_done=None, cuts=CUTS, at_once=8, earliest="nothing"):
        """Each function is given a name that no other trial has. `prepare` gives the command.

        By default it is done when `look` sees what it does after a command that was not cut.
        """
        def trial(how, count):
            name = f"{how}{count}-{os.urandom(3).hex()}"
            command = prepare(name)
            before = look(name)
            claim = self.cut(how, count, command)
            if claim == "nothing":
                self.assertEqual(look(name), before, f"{command} said that it had done nothing")
            # The first may have got as far as the end, and the second then fails.
            said = b"" if claim == "all" else self.attempt(command).stderr
            self.assertEqual((is_done or look)(name), done, f"{name}: {command} did {claim}, and then {said}")
            return claim

        done = True
        if not is_done:
            command = prepare(whole := f"whole-{os.urandom(3).hex()}")
            before = look(whole)
            ended = self.attempt(command)
            self.assertEqual(ended.returncode, 0, ended.stderr)
            self.assertNotEqual(done := look(whole), before)
        claims = {trial("unwritable", 0)}
        with ThreadPoolExecutor(at_once) as pool:
            for how in cuts:
                for first in itertools.count(1, at_once):
                    last = list(pool.map(trial, [how] * at_once, range(first, first + at_once)))
                    claims.update(last)
                    if "all" in last:
                        break
                    self.assertLess(first, 1000)
        # Only a death is sure to leave it unfinished. A busy machine may time out before any other cut.
        is_killed = bool({"dead", "crash"} & set(cuts))
        self.assertGreaterEqual(claims, {earliest, "some", "all"} if is_killed else {earliest, "all"})

    def logs_in(self, login):
        return self.cluster.run("put", "-", "/f", env={"WICK_LOGIN": str(login)}, status=None).returncode == 0

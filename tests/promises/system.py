"""Running a program, waiting for something to come about, and keeping a run apart from the machine."""

import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from record import now

HERE = Path(__file__).resolve().parent


def shell(*words: object, text: str = "", **options: Any) -> str:
    done = subprocess.run(list(map(str, words)), input=text, capture_output=True, text=True, **options)
    if done.returncode != 0:
        raise RuntimeError(f"{words} gave {done.returncode}: {done.stderr}")
    return str(done.stdout)


def wait_until(look: Callable[[], object], what: str, seconds: float = 180, gap: float = 0.2) -> None:
    deadline = now() + seconds
    while not look():
        if now() > deadline:
            raise RuntimeError(f"{what} did not come about in {seconds} s")
        time.sleep(gap)


def prove(shown: object, fault: str) -> None:
    if not shown:
        raise RuntimeError(f"{fault} did not take effect")


def await_effect(look: Callable[[], object], fault: str) -> None:
    """It looks often, so that the fault hardly lasts longer for being proved."""
    wait_until(look, f"the effect of {fault}", gap=0.005)


def is_frozen(pid: int) -> bool:
    """Once one thread has stopped, the others can only finish their system calls."""
    return "T" in shell("ps", "-L", "-o", "state=", pid)


def on_one_machine() -> bool:
    """Whether jobs read the same monotonic clock as this process."""
    return "CHECK_INSIDE" in os.environ


def enter_namespaces() -> None:
    """A shell is the first process, to reap the nodes. All of them end with it."""
    if on_one_machine():
        return
    os.environ["CHECK_INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c",
                          '"$@"; exit $?', "check", sys.executable, *sys.argv])

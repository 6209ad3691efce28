"""Running a program, and waiting for something to come about."""

import subprocess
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


def wait_until(look: Callable[[], object], what: str, seconds: float = 180) -> None:
    deadline = now() + seconds
    while not look():
        if now() > deadline:
            raise RuntimeError(f"{what} did not come about in {seconds} s")
        time.sleep(0.2)

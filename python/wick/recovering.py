"""Recovers a cluster. That starts servers, which only the `wick` program can do, so this runs it."""

import json
import os
import subprocess
from collections.abc import Sequence
from typing import Any

from .errors import Error, OutcomeUnknown


def recover(servers: Sequence[str], dir: str | os.PathLike[str] | None = None,
            timeout: float = 30.0) -> dict[str, Any]:
    """Does `wick --json recover SERVERS --yes`, in the folder of a server, and returns its report."""
    folder = [] if dir is None else ["--dir", os.fspath(dir)]
    words = ["wick", "--json", "recover", "--yes", "--timeout", str(timeout), *folder, "--", *servers]
    done = subprocess.run(words, capture_output=True, check=False)
    if not done.stdout:
        raise Error("invalid", os.fsdecode(done.stderr).strip())
    report: dict[str, Any] = json.loads(done.stdout)
    if done.returncode == 0:
        return report
    if report["error"] == "outcome_unknown":
        raise OutcomeUnknown(report["message"])
    raise Error(report["error"], report["message"])

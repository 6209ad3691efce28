"""What an operator does in a cluster's folder. Only the `wick` program can start servers, so these run it."""

import json
import os
import subprocess
from collections.abc import Sequence
from typing import Any

from .errors import Error, OutcomeUnknown

_Path = str | os.PathLike[str]
_WRONG_USAGE = 2


def _report(command: Sequence[str], arguments: Sequence[_Path], **options: _Path | float | None) -> Any:
    given = [f"--{name}={value}" for name, value in options.items() if value is not None]
    words = ["wick", "--json", *command, *given, *(["--", *arguments] if arguments else [])]
    done = subprocess.run(words, capture_output=True, check=False)
    said = os.fsdecode(done.stderr).strip()
    if done.returncode == _WRONG_USAGE:
        raise Error("invalid", said)
    if done.returncode < 0 or not done.stdout:
        raise OutcomeUnknown(f"`wick` ended with status {done.returncode} and no report. {said}".strip())
    report = json.loads(done.stdout)
    if done.returncode == 0:
        return report
    if report["error"] == "outcome_unknown":
        raise OutcomeUnknown(report["message"])
    raise Error(report["error"], report["message"])


def recover(servers: Sequence[str], dir: _Path | None = None, timeout: float = 30.0) -> dict[str, Any]:
    """Does `wick --json recover SERVERS --yes`, in the folder of a server, and returns its report."""
    return dict(_report(["recover", "--yes"], servers, dir=dir, timeout=timeout))


def rekey(ticket: _Path | None = None, dir: _Path | None = None) -> dict[str, Any]:
    """Does `wick --json cluster rekey [TICKET] --yes`, in the folder of a server, and returns its report."""
    return dict(_report(["cluster", "rekey", "--yes"], [] if ticket is None else [ticket], dir=dir))


def renew_user(name: str, login: _Path | None = None, dir: _Path | None = None, *,
               keep_jobs: bool = False) -> str:
    """Does `wick user renew NAME`, and returns the path of the new login."""
    command = ["user", "renew", *(["--keep-jobs"] if keep_jobs else [])]
    return str(_report(command, [name], login=login, dir=dir)["login"])


def fleet_ticket(name: str, file: _Path, networks: Sequence[str] = (), dir: _Path | None = None) -> list[str]:
    """Does `wick ticket processor --fleet NAME FILE`, and returns the networks that the ticket admits."""
    command = ["ticket", "--fleet", *(f"--network={network}" for network in networks)]
    return list(_report(command, ["processor", name, os.path.abspath(file)], dir=dir)["networks"])


def join(ticket: _Path, name: str | None = None, address: str | None = None,
         dir: _Path | None = None) -> dict[str, Any]:
    """Does `wick --json join TICKET`, and returns its report."""
    return dict(_report(["join"], [ticket], name=name, address=address, dir=dir))


def expel_fleet(name: str, dir: _Path | None = None) -> None:
    """Does `wick node expel --fleet NAME`."""
    _report(["node", "expel", "--fleet"], [name], dir=dir)

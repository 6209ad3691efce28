"""`wick backup`, which these run, so `wick` must be on the PATH. Each returns what `--json` prints."""

from typing import Any

from .administering import _Path, _report


def create_backup(folder: _Path, dir: _Path | None = None) -> dict[str, Any]:
    """Backs the whole cluster up, and writes only what the folder lacks."""
    return dict(_report(["backup", "create"], [folder], dir=dir))


def list_backups(folder: _Path) -> list[dict[str, Any]]:
    """The folder's backups, oldest first."""
    return list(_report(["backup", "list"], [folder]))


def verify_backups(folder: _Path) -> list[dict[str, Any]]:
    """The same, once all their bytes have been read. It raises `corrupt` if any is not whole."""
    return list(_report(["backup", "verify"], [folder]))


def restore_backup(folder: _Path, only: _Path | None = None, to: _Path | None = None, *,
                   name: str | None = None, logins: _Path | None = None, salvage: bool = False,
                   dir: _Path | None = None) -> dict[str, Any]:
    """Restores a new cluster, or `only` one path, from the backup of that name or else the newest."""
    command = ["backup", "restore", *(["--salvage"] if salvage else [])]
    return dict(_report(command, [folder], only=only, to=to, logins=logins, dir=dir, **{"from": name}))


def prune_backups(folder: _Path, keep: int) -> dict[str, Any]:
    """Removes all but the newest `keep`, without asking."""
    return dict(_report(["backup", "prune", "--yes"], [folder], keep=keep))

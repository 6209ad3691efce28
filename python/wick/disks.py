"""Adding and retiring the disks of a server on this machine."""

from collections.abc import Sequence

from .administering import _Path, _report


def add_disks(server: str, paths: Sequence[_Path], dir: _Path | None = None, timeout: float = 30.0) -> None:
    """Does `wick disk add SERVER PATHS`."""
    _report(["disk", "add"], [server, *paths], dir=dir, timeout=timeout)


def retire_disk(server: str, path: _Path, at_once: bool = False, dir: _Path | None = None,
                timeout: float | None = None) -> None:
    """Does `wick disk retire SERVER PATH`, which returns once the disk can be unmounted."""
    _report(["disk", "retire", *(["--at-once"] if at_once else [])], [server, path], dir=dir, timeout=timeout)

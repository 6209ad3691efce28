"""The client of Wick, which makes a pool of Linux machines feel like one computer.

    w = wick.connect()
    w.save("/hello.txt", b"hello")
    w.submit(["wc", "hello.txt"]).wait().stdout

Within its timeout every call returns, or raises `Error` or `OutcomeUnknown`.
"""

from ._wick import (Author, Capability, Change, Connection, Entry, Info, Job, JobStatus, Limit, PastEntry,
                    Process, Processor, Result, RolledBack, Share, ShowMember, Snapshot, Space, Task, Usage,
                    __version__)
from .administering import expel_fleet, fleet_ticket, join, recover, rekey, renew_user
from .backups import create_backup, list_backups, prune_backups, restore_backup, verify_backups
from .connecting import connect
from .disks import add_disks, retire_disk
from .errors import Error, OutcomeUnknown
from .service import Service

__all__ = [
    "Author",
    "Capability",
    "Change",
    "Connection",
    "Entry",
    "Error",
    "Info",
    "Job",
    "JobStatus",
    "Limit",
    "OutcomeUnknown",
    "PastEntry",
    "Process",
    "Processor",
    "Result",
    "RolledBack",
    "Service",
    "Share",
    "ShowMember",
    "Snapshot",
    "Space",
    "Task",
    "Usage",
    "__version__",
    "add_disks",
    "connect",
    "create_backup",
    "expel_fleet",
    "fleet_ticket",
    "join",
    "list_backups",
    "prune_backups",
    "recover",
    "rekey",
    "renew_user",
    "restore_backup",
    "retire_disk",
    "verify_backups",
]

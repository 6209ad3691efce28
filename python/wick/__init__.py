"""The client of Wick, which makes a pool of Linux machines feel like one computer.

    w = wick.connect()
    w.save("/hello.txt", b"hello")
    w.submit(["wc", "hello.txt"]).wait().stdout

Within its timeout every call returns, or raises `Error` or `OutcomeUnknown`.
"""

from ._wick import (Author, Capability, Connection, Entry, Info, Job, JobStatus, Limit, PastEntry, Process,
                    Processor, Result, RolledBack, Share, Snapshot, Task, Usage, __version__)
from .administering import expel_fleet, fleet_ticket, join, recover, rekey, renew_user
from .connecting import connect
from .disks import add_disks, retire_disk
from .errors import Error, OutcomeUnknown
from .service import Service

__all__ = [
    "Author",
    "Capability",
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
    "Snapshot",
    "Task",
    "Usage",
    "__version__",
    "add_disks",
    "connect",
    "expel_fleet",
    "fleet_ticket",
    "join",
    "recover",
    "rekey",
    "renew_user",
    "retire_disk",
]

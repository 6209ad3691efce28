"""Opens connections, and takes leave of the cluster when the program ends."""

import atexit
import os
import weakref
from typing import cast

from . import _wick
from .gateway import JobConnection

_open: weakref.WeakSet[_wick.Connection] = weakref.WeakSet()


def connect(dir: str | os.PathLike[str] | None = None, node: str | None = None,
            timeout: float = 30.0) -> _wick.Connection:
    """Connects to the cluster in `dir` ($WICK_DIR, or ~/.wick) as `node` ($WICK_NODE, or w0).

    Any thread may use the result, and so may the child of a fork. Each call has `timeout` seconds.
    In a job that was given a service, or is one, the result can only call and serve.
    """
    if dir is None and "WICK_GATEWAY" in os.environ and not {"WICK_DIR", "WICK_LOGIN"} & os.environ.keys():
        return cast(_wick.Connection, JobConnection(os.environ["WICK_GATEWAY"], timeout))
    connection = _wick.connect(dir, node, timeout)
    _open.add(connection)
    return connection


@atexit.register
def _leave() -> None:
    for connection in list(_open):
        connection._leave()

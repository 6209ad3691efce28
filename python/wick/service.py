"""A service of the user's own."""

import atexit
import os
import threading
from concurrent.futures import Future, wait

from ._wick import Capability, Connection, NativeService
from .gateway import Handler, JobConnection, JobService

_SECONDS_TO_STOP = 2.0
_SECONDS_BETWEEN_WAKES = 0.1


class Service:
    """The key file, made if it is missing, fixes the service's port and its capabilities.

    Start it elsewhere with the same file and the service has moved: the older instance never serves again.
    """

    def __init__(self, w: Connection | JobConnection, key_file: str | os.PathLike[str]) -> None:
        self._native: JobService | NativeService = (
            JobService(w, key_file) if isinstance(w, JobConnection) else NativeService(w, key_file))

    def capability(self, object: int = 1) -> Capability:
        """A capability for the object, with all rights."""
        return self._native.capability(object)

    def serve(self, handler: Handler) -> None:
        """Calls `handler(object, rights, op, payload)`, on a pool of threads, for each valid request.

        Returns after `stop`. Once a newer instance has the port, it raises `Error` as "version_conflict".
        """
        ended: Future[None] = Future()
        owner = os.getpid()

        def run() -> None:
            try:
                self._native.serve(handler)
                ended.set_result(None)
            except Exception as error:
                ended.set_exception(error)

        def leave() -> None:
            if os.getpid() == owner:  # A fork's child inherits the hook.
                self.stop()
                wait([ended], _SECONDS_TO_STOP)

        # It serves on a thread of its own so that Ctrl-C, like the program's end, gives the port up in order.
        atexit.register(leave)
        threading.Thread(target=run, name="wick.Service", daemon=True).start()
        try:
            # Linux may hand a signal to another thread, and Python runs its handler only once this one wakes.
            while not wait([ended], _SECONDS_BETWEEN_WAKES).done:
                pass
            ended.result()
        finally:
            atexit.unregister(leave)
            leave()

    def stop(self) -> None:
        """Gives the port up, so that a successor need not wait. Any thread may call it."""
        self._native.stop()

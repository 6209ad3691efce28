"""Users' services from inside a job, which has no network and no login. Its processor acts for it."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable
from typing import NoReturn

from ._wick import Capability, read_service_key
from .errors import Error, OutcomeUnknown, describe_failure

Handler = Callable[[int, str, int, bytes], bytes]

_HANDLERS = 32
_MAX_PAYLOAD = 64 << 20
_MAX_MILLISECONDS = (1 << 32) - 1


class _Stream:
    """A message is a line of words, of which the last is the size of the bytes that follow."""

    def __init__(self, path: str) -> None:
        # A fork's child shares the socket, and must not speak for its parent.
        self._owner = os.getpid()
        self._socket = socket.socket(socket.AF_UNIX)
        # The program may have set a default, and the gateway keeps each call's own timeout.
        self._socket.settimeout(None)
        self._reader = self._socket.makefile("rb")
        try:
            self._socket.connect(path)
        except OSError as error:
            self.close()
            raise Error("unavailable", f"cannot reach the job's gateway: {error}") from None

    def close(self) -> None:
        self._reader.close()
        self._socket.close()

    def finish_sending(self) -> None:
        if os.getpid() == self._owner:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_WR)

    def send(self, words: str, payload: bytes = b"") -> None:
        if os.getpid() != self._owner:
            raise Error("invalid", "a service does not survive a fork; make it in the child")
        try:
            self._socket.sendall(f"{words} {len(payload)}\n".encode() + payload)
        except OSError as error:
            raise Error("unavailable", f"the job's gateway has closed: {error}") from None

    def receive(self) -> tuple[list[str], bytes]:
        with contextlib.suppress(OSError, ValueError):
            *words, size = self._reader.readline().decode().split()
            payload = self._reader.read(int(size))
            if len(payload) == int(size):
                return words, payload
        raise OutcomeUnknown("the job's gateway has closed")

    def outcome(self) -> bytes:
        words, payload = self.receive()
        if words[0] == "ok":
            return payload
        message = payload.decode(errors="replace")
        raise OutcomeUnknown(message) if words[1] == "outcome_unknown" else Error(words[1], message)


def _ask(path: str, words: str, payload: bytes = b"") -> bytes:
    with contextlib.closing(_Stream(path)) as stream:
        stream.send(words, payload)
        return stream.outcome()


def _checked(payload: bytes | bytearray | memoryview) -> bytes:
    data = memoryview(payload).tobytes()
    if len(data) > _MAX_PAYLOAD:
        raise Error("too_large", "a payload can have at most 64 MiB")
    return data


class JobConnection:
    """What `connect` gives in a job. It calls the services that the job was given, and does nothing else."""

    def __init__(self, gateway: str, timeout: float) -> None:
        self.gateway = gateway
        self.node = os.environ.get("WICK_NODE", "")
        self._timeout = timeout

    def call(self, cap: Capability | str, op: int, payload: bytes | bytearray | memoryview = b"",
             timeout: float | None = None) -> bytes:
        """Calls a user's service, at most once, and returns its reply."""
        if not 0 <= op <= 0xffff:
            raise Error("invalid", "an operation is 0 to 65535")
        milliseconds = min(1000 * (self._timeout if timeout is None else timeout), _MAX_MILLISECONDS)
        return _ask(self.gateway, f"call {Capability(cap)} {op:d} {int(milliseconds)}", _checked(payload))

    def close(self) -> None:
        """Each call has a connection of its own, so there is nothing to close."""

    def __enter__(self) -> "JobConnection":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(f"in a job, a connection has no `{name}`: it can only call and serve. "
                             "The job's files are under /wick")


class JobService:
    """The half of `Service` that holds the port, for a job that was submitted as a service."""

    def __init__(self, w: JobConnection, key_file: str | os.PathLike[str]) -> None:
        self._gateway = w.gateway
        self._key = read_service_key(key_file)
        self._stopped = False
        self._tenure: _Stream | None = None

    def capability(self, object: int) -> Capability:
        return Capability(_ask(self._gateway, f"capability {self._key} {object:d}").decode())

    def serve(self, handler: Handler) -> None:
        if self._tenure is not None:
            raise Error("invalid", "this instance has served already; make a new one")
        with contextlib.closing(_Stream(self._gateway)) as tenure:
            tenure.send(f"serve {self._key}")
            tenure.outcome()
            self._tenure = tenure
            if self._stopped:
                tenure.finish_sending()
            for _ in range(_HANDLERS):
                threading.Thread(target=self._handle, args=[handler], daemon=True).start()
            tenure.outcome()

    def stop(self) -> None:
        self._stopped = True
        if self._tenure is not None:
            self._tenure.finish_sending()

    def _handle(self, handler: Handler) -> None:
        # The gateway closes the stream when the port is given up.
        with contextlib.suppress(Error, OutcomeUnknown), contextlib.closing(_Stream(self._gateway)) as stream:
            stream.send(f"handle {self._key}")
            words, payload = stream.receive()
            while words[0] == "request":
                stream.send(*self._answer(handler, words, payload))
                following = stream.receive()
                if following[0][0] == "again":
                    words[-1] = following[0][1]
                else:
                    words, payload = following

    @staticmethod
    def _answer(handler: Handler, words: list[str], payload: bytes) -> tuple[str, bytes]:
        _, number, rights, op, start_by = words
        if time.clock_gettime_ns(time.CLOCK_BOOTTIME) >= int(start_by):
            return "late kept", b""
        try:
            return "ok", _checked(handler(int(number), rights.strip("-"), int(op), payload))
        except BaseException as error:
            return "failed", describe_failure(error)

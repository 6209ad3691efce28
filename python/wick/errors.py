"""The two ways in which a call can fail. They are unrelated, so that catching one never hides the other."""


class Error(Exception):
    """A definite answer.

    Unless `code` is "handler_failed" or "incomplete", the call did not take effect and never will.
    """

    def __init__(self, code: str, message: str = "") -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.code if self.message in ("", self.code) else f"{self.code}: {self.message}"


class OutcomeUnknown(Exception):
    """The server failed or went silent. The call took effect once, or not at all."""


def describe_failure(error: BaseException) -> bytes:
    """What the caller is told of a handler's exception. It never raises."""
    try:
        text = f"{type(error).__name__}: {error}"
    except BaseException:
        text = type(error).__name__
    return text.encode(errors="replace")[:4096]

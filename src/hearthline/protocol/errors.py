"""Errors that reach a client, and the error for a peer that breaks the protocol."""

import msgspec


class ProtocolError(Exception):
    """The other end of a link sent something invalid. Its link is closed."""


class Failure(msgspec.Struct, frozen=True, omit_defaults=True):
    """An error as a client sees it. It is also the stored outcome of a failed request."""

    status: int
    code: str
    message: str
    param: str | None = None
    request_id: str | None = None
    attempt: int | None = None
    next_attempt: int | None = None
    retry_after_ms: int | None = None


class RequestError(Exception):
    """A client's call cannot be served."""

    def __init__(self, failure: Failure) -> None:
        super().__init__(failure.message)
        self.failure = failure

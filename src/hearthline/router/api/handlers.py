"""What every handler of the public port shares: its type, authentication and accounting."""

from collections.abc import Awaitable, Callable
from typing import TypeAlias

from hearthline.journal.records import Outcome, RequestInfo
from hearthline.registry.key_proofs import KeyProof
from hearthline.router.api import inputs
from hearthline.router.api.calls import measure_state
from hearthline.router.api.connection import Request
from hearthline.router.api.response import Response
from hearthline.router.requests.interfaces import (
    PartialOutput,
    RequestService,
)

Handler: TypeAlias = Callable[[Request], Awaitable[Response | None]]
"""Returns None if it has written a stream."""
Routes: TypeAlias = dict[str, dict[bytes, Handler]]
"""Handlers by the path's regular expression, whose group is `path_parameter`, and by method."""
REQUEST_ID_PATTERN = "([A-Za-z0-9._~-]{1,200})"


def authenticate(service: RequestService, request: Request) -> str:
    """Return the tenant of the call's API key, or raise `RequestError`."""
    if request.call.is_standby_replay:
        return request.call.tenant
    return service.authenticate(inputs.get_api_key(request.call.head.headers))


def prove_key(service: RequestService, request: Request) -> KeyProof:
    """Return the proof of the call's API key, which other metros check."""
    request.key = request.key or service.prove_key(inputs.get_api_key(request.call.head.headers))
    return request.key


def hold_state(request: Request, state: RequestInfo | PartialOutput | Outcome) -> None:
    """Charge the memory of `state` to the tenant's account, and free the call's query slot."""
    if not isinstance(state, RequestInfo):
        request.call.hold_outcome(measure_state(state))
    request.call.release_query_slot()

"""Passes the body of a batch's line through the same parser and renderer as a direct call."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.validation import create_unsupported_error
from hearthline.router.api import errors
from hearthline.router.api.accounts import Accounts
from hearthline.router.api.calls import Call
from hearthline.router.api.connection import ClientConnection, Request
from hearthline.router.api.endpoints import Endpoints
from hearthline.router.api.gate import Gate
from hearthline.router.api.inputs import BODY_TOO_LARGE, MAX_BODY_BYTES
from hearthline.router.api.messages import RequestHead
from hearthline.router.api.metering import MeteredCoroutine
from hearthline.router.api.response import ResponseWriter, create_error_response
from hearthline.router.api.submissions import Refusal
from hearthline.router.batches.runner import LineSource
from hearthline.router.memory_budget import MemoryBudget
from hearthline.router.requests.interfaces import Submission

_HEAD = RequestHead(b"POST / HTTP/1.1\r\n\r\n")
_MAX_HELD_BYTES = 128 << 20
"""The limit on the earlier responses that lines refer to."""
_FIXED_MEMBERS = b'"store":false,"service_tier":"flex"'
"""The last of two equal keys applies."""
_UNSET_VALUES = (msgspec.Raw(b"null"), msgspec.Raw(b"false"))


class _ExcludedFields(msgspec.Struct):
    stream: msgspec.Raw = _UNSET_VALUES[0]
    background: msgspec.Raw = _UNSET_VALUES[0]
    conversation: msgspec.Raw = _UNSET_VALUES[0]


class ApiLineCodec:
    """Lines have their own `Accounts`, so they use none of the budgets of a tenant's calls."""

    is_transient = staticmethod(errors.is_transient)

    def __init__(
        self,
        endpoints: Mapping[str, Endpoints],
        gate: Gate,
        connection: ClientConnection,
        memory: MemoryBudget,
    ) -> None:
        """`endpoints` are by path. `connection` is never connected."""
        self._endpoints = endpoints
        self._gate = gate
        self._connection = connection
        self._accounts = Accounts(gate.runtime, memory.create_part(_MAX_HELD_BYTES))

    async def parse_body(self, source: LineSource, body: bytes) -> Submission:
        if len(body) > MAX_BODY_BYTES:
            raise RequestError(BODY_TOO_LARGE)
        _check_excluded_fields(body)
        call = Call(_HEAD, source.tenant, self._accounts)
        call.is_query = False
        members = body[1:-1].strip()
        call.body += b"{%b}" % b",".join(filter(None, [members, _FIXED_MEMBERS]))
        writer = ResponseWriter(self._connection, self._gate, call)
        request = Request(self._connection, call, writer, key=source.key)
        try:
            parse = self._endpoints[source.endpoint].parse_batch_line(request)
            parsed = await asyncio.create_task(MeteredCoroutine(parse, call))
            call.record_submission()
        finally:
            request.handle_acceptance = None  # It refers to `request`.
            call.release()
        if isinstance(parsed, Refusal):
            raise RequestError(parsed.failure)
        return parsed[0]

    async def encode_completion(self, source: LineSource, outcome: Outcome) -> bytes:
        return await self._endpoints[source.endpoint].encode_batch_result(outcome)

    def encode_failure(self, failure: Failure) -> bytes:
        return create_error_response(failure).body


def _check_excluded_fields(body: bytes) -> None:
    with contextlib.suppress(RecursionError):  # The API's parser then refuses the body.
        fields = msgspec.structs.asdict(msgspec.json.decode(body, type=_ExcludedFields))
        if names := [name for name, value in fields.items() if value not in _UNSET_VALUES]:
            raise create_unsupported_error(names[0], "A line of a batch cannot have it.")

"""The decision about a call that is made from its headers, and the replies that need no handler."""

import functools
import time
from http import HTTPStatus

import msgspec

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.api.accounts import Account, Accounts
from hearthline.router.api.cors import build_cors_headers
from hearthline.router.api.errors import build_error_headers, qualify_busy_reply, render_error
from hearthline.router.api.inputs import (
    BODY_TOO_LARGE,
    MAX_BODY_BYTES,
    decompress_body,
    parse_api_key,
)
from hearthline.router.api.messages import RequestHead, parse_target
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

ANONYMOUS = ""
"""The tenant name of clients without a valid key."""
MAX_READER_COUNT = 32
"""Of one request, on one router."""
MAX_EXTRA_READER_COUNT = 512
"""Of one tenant, on one router, beyond the first reader of each request."""
SMALL_BYTES = 64 << 10
"""An outcome up to this size costs no more than its call."""

# CPU time, as measured by scripts/isolation-benchmark.
REFUSAL_COST_S = 50e-6
CALL_COST_S = 200e-6
BYTE_COST_S = 15e-9
BUSY_REPLY_COST_S = REFUSAL_COST_S / 2
"""Busy replies may take half of the core: in an overload, each late one adds a connection."""

_RETRY_DELAY_MS = 800
_COPY_COUNT = 3
"""How often a body or an outcome is in memory while its call lasts."""
_HEALTH_CHECKER = "/"
"""Health checks have an account of their own, so that wrong keys do not delay them."""
_CREATION_PATHS = (b"/v1/chat/completions", b"/v1/responses")
BODIES_OVER_BUDGET = Failure(
    429, "fleet_busy", "This tenant sends large or refused bodies faster than a router reads them."
)
_MEMORY_OVER_BUDGET = Failure(
    429, "fleet_busy", "This tenant's open calls hold all of its share of the router's memory."
)
READS_OVER_BUDGET = Failure(
    429, "fleet_busy", "This tenant's requests refer to responses faster than a router reads them."
)
_TOO_MANY_READERS = Failure(
    429, "rate_limit_exceeded", "Too many other calls are waiting for this request."
)
QUERY_TIMED_OUT = Failure(
    429, "rate_limit_exceeded", "This tenant sends more queries than a router answers."
)


class Call:
    """One HTTP request, and what it holds of its tenant's account."""

    __slots__ = (
        "_accounts",
        "account",
        "body",
        "head",
        "held_bytes",
        "is_counted",
        "is_query",
        "reply",
        "subject",
        "tenant",
    )

    def __init__(self, head: RequestHead, tenant: str, accounts: Accounts) -> None:
        self.head = head
        self.tenant = tenant
        self.account: Account = accounts.get_account(tenant)
        self.body = bytearray()
        self.reply: Failure | str | None = None
        """A refusal, or the `status` of a health check. With None, the call gets a handler."""
        self.is_counted = False
        """Whether a refusal in `reply` is in the metrics already, or does not belong there."""
        self.is_query = True
        """False for the creation of a request, which never waits for a budget."""
        self.subject: bytes | None = None
        """The request ID or the idempotency key whose outcome the call may wait for."""
        self.held_bytes = 0
        self._accounts = accounts

    def hold_bytes(self, byte_count: int) -> Failure | None:
        """Account for a body or an outcome until `release_bytes`, or return the refusal."""
        byte_count *= _COPY_COUNT
        if not self._accounts.can_hold_bytes(self.account, byte_count):
            return _MEMORY_OVER_BUDGET
        self.held_bytes += byte_count
        self._accounts.add_held_bytes(self.account, byte_count)
        return None

    def release_bytes(self) -> None:
        self._accounts.add_held_bytes(self.account, -self.held_bytes)
        self.held_bytes = 0
        self.body.clear()

    def add_reader(self) -> Failure | None:
        if self.subject:
            count = self.account.call_counts.get(self.subject, 0)
            has_room = self.account.extra_reader_count < MAX_EXTRA_READER_COUNT
            if count >= (MAX_READER_COUNT if has_room else 1):
                return _TOO_MANY_READERS
            self.account.extra_reader_count += count > 0
            self.account.call_counts[self.subject] = count + 1
        return None

    def remove_reader(self) -> None:
        if self.subject and (count := self.account.call_counts.pop(self.subject) - 1):
            self.account.extra_reader_count -= 1
            self.account.call_counts[self.subject] = count


class Gate:
    """Reads no body and no journal."""

    def __init__(self, service: RequestService, runtime: Runtime, accounts: Accounts) -> None:
        self.service = service
        self.accounts = accounts
        self.cors_origins: frozenset[str] = frozenset()
        self.get_time = runtime.get_time
        self._add_jitter = runtime.add_jitter

    def check_head(self, head: RequestHead, now: float) -> Call:
        path = parse_target(head.target)[0].encode()
        if path in (b"/healthz", b"/readyz"):
            call = Call(head, _HEALTH_CHECKER, self.accounts)
            call.is_counted = True
            readiness = "ready" if self.service.is_ready else failures.NOT_READY
            call.reply = "ok" if path == b"/healthz" else readiness
            return call
        try:
            authorization = head.headers.get(b"authorization", b"").decode("latin-1")
            tenant = self.service.authenticate(parse_api_key(authorization))
        except RequestError as error:
            call = Call(head, ANONYMOUS, self.accounts)
            if head.body_bytes != 0 or (path.startswith(b"/v1/") and head.method != b"OPTIONS"):
                call.reply = error.failure
            return call
        call = Call(head, tenant, self.accounts)
        if (head.body_bytes or 0) > MAX_BODY_BYTES:
            call.reply = BODY_TOO_LARGE
        elif head.method == b"POST" and path in _CREATION_PATHS:
            call.reply = self.check_creation(call, now)
        elif head.method == b"GET" and path.startswith(_CREATION_PATHS):
            call.subject = path.rpartition(b"/")[2]
        if head.body_bytes and not call.reply:
            call.reply = call.hold_bytes(head.body_bytes)
        return call

    def check_creation(self, call: Call, now: float) -> Failure | None:
        headers = call.head.headers
        call.subject = headers.get(b"idempotency-key")
        call.is_query = False
        if call.account.bodies.available_at > now:
            return BODIES_OVER_BUDGET
        failure = self.service.check_headers(
            call.tenant,
            call.head.body_bytes or 0,
            is_retry=call.head.is_retry,
            is_keyed=call.subject is not None,
        )
        call.is_counted = failure is not None
        return failure

    def decode_body(self, call: Call, now: float) -> Failure | None:
        """Undo the `Content-Encoding` of a complete body, or return the refusal."""
        encoding = call.head.headers.get(b"content-encoding", b"identity").lower()
        if encoding == b"identity" or not call.body:
            return None
        if call.account.bodies.available_at > now:
            return BODIES_OVER_BUDGET
        started_cpu_s = time.thread_time()
        try:
            body = decompress_body(bytes(call.body), encoding.decode("latin-1"))
        except RequestError as error:
            return error.failure
        finally:
            call.account.bodies.charge_time(time.thread_time() - started_cpu_s, now)
        call.release_bytes()
        call.body += body
        return call.hold_bytes(len(body))

    def render_reply(self, call: Call, *, is_keep_alive: bool) -> bytes:
        reply = call.reply
        if isinstance(reply, Failure):
            if not call.is_counted:
                self.service.count_refusal(reply)
            reply = qualify_busy_reply(reply, call.head.headers)
            head, body = _render_refusal(reply.status, reply.code, reply.message)
            if reply.status in (429, 503):
                delay_ms = reply.retry_after_ms or round(self._add_jitter(_RETRY_DELAY_MS))
                head += b"retry-after-ms: %d\r\nRetry-After: %d\r\n" % (
                    delay_ms,
                    delay_ms // 1000 + 1,
                )
        else:
            head, body = _render_json(HTTPStatus.OK, {}, {"status": reply})
        return self.encode_response(call, head, body, is_keep_alive)

    def encode_response(self, call: Call, head: bytes, body: bytes, is_keep_alive: bool) -> bytes:
        """Add the headers that every response has to `head`, and append `body`."""
        headers = self.service.get_rate_limit_headers(call.tenant) if call.tenant else {}
        if self.cors_origins:
            origin = call.head.headers.get(b"origin", b"").decode("latin-1")
            headers |= build_cors_headers(origin, self.cors_origins)
        for name, value in headers.items():
            head += f"{name}: {value}\r\n".encode()
        connection = b"keep-alive" if is_keep_alive else b"close"
        body = b"" if call.head.method == b"HEAD" else body
        return b"%bConnection: %b\r\n\r\n%b" % (head, connection, body)


@functools.lru_cache(maxsize=256)
def _render_refusal(status: int, code: str, message: str) -> tuple[bytes, bytes]:
    failure = Failure(status, code, message)
    return _render_json(
        HTTPStatus(status), build_error_headers(failure), {"error": render_error(failure)}
    )


def _render_json(status: HTTPStatus, headers: dict[str, str], value: object) -> tuple[bytes, bytes]:
    """Return the status line with the headers, to which more can be added, and the body."""
    body = msgspec.json.encode(value)
    headers = {**headers, "Content-Type": "application/json", "Content-Length": str(len(body))}
    lines = "".join(f"{name}: {text}\r\n" for name, text in headers.items())
    return f"HTTP/1.1 {status.value} {status.phrase}\r\n{lines}".encode(), body

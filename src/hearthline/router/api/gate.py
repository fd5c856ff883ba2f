"""Whether and when a call gets a handler, and the replies that need none."""

import collections
import functools
from collections.abc import Callable
from hmac import compare_digest
from http import HTTPStatus

import msgspec

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.api.accounts import Accounts
from hearthline.router.api.calls import BODIES_OVER_BUDGET, SMALL_BYTES, Call
from hearthline.router.api.cors import build_cors_headers
from hearthline.router.api.errors import build_error_headers, qualify_busy_reply, render_error
from hearthline.router.api.inputs import (
    BODY_TOO_LARGE,
    MAX_BODY_BYTES,
    MAX_CLIENT_ID_BYTES,
    decompress_body,
    get_api_key,
)
from hearthline.router.api.messages import RequestHead, parse_target
from hearthline.router.api.standby import StandbyClient
from hearthline.router.api.stream_results import StreamResults
from hearthline.router.batches.uploads import UPLOAD_TIMEOUT_S
from hearthline.router.billing.resets import ResetHistory
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime
from hearthline.standby.table import SECRET_HEADER

ANONYMOUS = ""
"""The tenant name of clients without a valid key."""
MAX_DISCARDED_BYTES = 64 << 20
"""Most clients read a refusal only after they have sent the whole body."""

_REFUSAL_COST_S = 50e-6
"""CPU time, as measured by scripts/isolation-benchmark."""
_BUSY_REPLY_COST_S = _REFUSAL_COST_S / 2
"""Busy replies may take half of the core: in an overload, each late one adds a connection."""
_MAX_REFUSAL_DELAY_S = 0.75
"""The longest delay of a refusal. It is below the 800 ms within which one is due."""
_RETRY_DELAY_MS = 800
_UPLOAD_HELD_BYTES = 3 << 20
_HEALTH_CHECKER = "/"
"""Health checks have an account of their own, so that wrong keys do not delay them."""
_CREATION_PATHS = (b"/v1/chat/completions", b"/v1/responses")
QUERY_TIMED_OUT = Failure(
    429, "rate_limit_exceeded", "This tenant sends more queries than a router answers."
)


class Gate:
    """Authenticates and admits calls, and renders refusals.

    It reads no journal, and parses no body.
    """

    def __init__(self, service: RequestService, runtime: Runtime, accounts: Accounts) -> None:
        self.service = service
        self.accounts = accounts
        self.cors_origins: frozenset[str] = frozenset()
        self.standby: StandbyClient | None = None
        self.stream_results = StreamResults(collections.defaultdict(float))
        self.runtime = runtime
        self.resets = ResetHistory()
        self.get_time = runtime.get_time
        self._add_jitter = runtime.add_jitter

    def check_head(self, head: RequestHead) -> Call:
        """Return the call, with its `reply` if the headers decide it."""
        path = head.target
        if path not in _CREATION_PATHS:
            path = parse_target(path)[0].encode()
        if path in (b"/healthz", b"/readyz"):
            call = Call(head, _HEALTH_CHECKER, self.accounts)
            call.is_counted = True
            readiness = "ready" if self.service.is_ready else failures.NOT_READY
            call.reply = "ok" if path == b"/healthz" else readiness
            return call
        try:
            is_admin = path.startswith(b"/v1/organization/")
            api_key, is_replay = get_api_key(head.headers), self._is_standby_replay(head)
            if is_replay:
                tenant = self.service.authenticate_continuation(api_key)
            else:
                tenant = self.service.authenticate(api_key, is_admin)
        except RequestError as error:
            call = Call(head, ANONYMOUS, self.accounts)
            if head.body_bytes != 0 or (path.startswith(b"/v1/") and head.method != b"OPTIONS"):
                call.reply = error.failure
            return call
        call = Call(head, tenant, self.accounts)
        call.api_key, call.is_admin, call.is_standby_replay = api_key, is_admin, is_replay
        if path == b"/v1/files" and _is_large_upload(head):
            call.is_upload, call.reply = True, call.hold_bytes(_UPLOAD_HELD_BYTES)
            return call
        if path == b"/v1/files":
            call.body_timeout_at = self.get_time() + UPLOAD_TIMEOUT_S
        if (head.body_bytes or 0) > MAX_BODY_BYTES:
            call.reply = BODY_TOO_LARGE
        elif head.method == b"POST" and path in _CREATION_PATHS:
            call.reply = self._check_creation(call)
        elif head.method == b"GET" and path.startswith(_CREATION_PATHS):
            call.subject = path.rpartition(b"/")[2]
        if head.body_bytes and not call.reply:
            call.reply = call.hold_bytes(head.body_bytes)
        return call

    def check_key(self, call: Call) -> Failure | None:
        """Refuse a key that was revoked while the call's body arrived, or while the call waited."""
        try:
            if call.api_key and not call.is_standby_replay:
                self.service.authenticate(call.api_key, call.is_admin)
        except RequestError as error:
            return error.failure
        return None

    def _is_standby_replay(self, head: RequestHead) -> bool:
        secret = head.headers.get(SECRET_HEADER)
        return bool(secret and self.standby and compare_digest(secret, self.standby.secret))

    def admit_call(self, call: Call, proceed: Callable[[Call, Failure | None], None]) -> None:
        """Call `proceed` when `call`, which has its body, may run or is refused."""

        def proceed_after_wait() -> None:
            # A whole burst passes the first check, because none of it has been submitted by then.
            refusal = None if call.is_query else self._check_creation(call)
            proceed(call, refusal or call.acquire_slots())

        call.is_query |= call.subject in call.account.call_counts  # A repeat of a running call.
        budget = call.account.queries if call.is_query else call.account.creations
        if (refusal := self._decode_body(call)) or budget.is_available(self.get_time()):
            proceed(call, refusal or call.acquire_slots())
        else:
            call.enqueue_action(budget, proceed_after_wait)

    def schedule_reply(self, call: Call, send_reply: Callable[[], None]) -> None:
        """Delay a tenant's refusals beyond its budget, which slows a client without backoff."""
        call.leave_queue()
        call.release_bytes()
        budget, now = call.account.refusals, self.get_time()
        if budget.is_available(now):
            send_reply()
        else:
            call.enqueue_action(budget, send_reply, now + _MAX_REFUSAL_DELAY_S)

    def _check_creation(self, call: Call) -> Failure | None:
        headers = call.head.headers
        call.subject = headers.get(b"idempotency-key")
        call.is_query = False
        if call.is_over_body_budget:
            return BODIES_OVER_BUDGET
        failure = self.service.check_headers(
            call.tenant,
            call.head.body_bytes or 0,
            is_retry=call.head.is_retry,
            is_keyed=call.subject is not None,
        )
        call.is_counted = failure is not None
        return failure

    def _decode_body(self, call: Call) -> Failure | None:
        """Undo the `Content-Encoding` of a complete body, or return the refusal."""
        encoding = call.head.headers.get(b"content-encoding", b"identity").lower()
        if encoding == b"identity" or not call.body:
            return None
        if call.is_over_body_budget:
            return BODIES_OVER_BUDGET
        started_cpu_s = call.get_cpu_time()
        try:
            body = decompress_body(bytes(call.body), encoding.decode("latin-1"))
        except RequestError as error:
            return error.failure
        finally:
            call.account.bodies.charge_time(call.get_cpu_time() - started_cpu_s, self.get_time())
        call.release_bytes()
        call.body += body
        return call.hold_bytes(len(body))

    def render_reply(self, call: Call, *, is_keep_alive: bool) -> bytes:
        """Return the response for `call.reply`, and charge its cost."""
        reply = call.reply
        read_count = 1 + min(call.head.body_bytes or 0, MAX_DISCARDED_BYTES) // SMALL_BYTES
        is_busy = isinstance(reply, Failure) and reply.code == failures.FLEET_BUSY.code
        cost_s = _BUSY_REPLY_COST_S if is_busy and read_count == 1 else read_count * _REFUSAL_COST_S
        call.account.refusals.charge_time(cost_s, self.get_time())
        if isinstance(reply, Failure):
            if not call.is_counted:
                self.service.count_refusal(reply)
            self.stream_results.record_unparsed_refusal(call, reply)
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
        headers = (
            self.service.get_rate_limit_headers(call.tenant, call.api_key) if call.api_key else {}
        )
        if self.cors_origins:
            origin = call.head.headers.get(b"origin", b"").decode("latin-1")
            headers |= build_cors_headers(origin, self.cors_origins)
        for name, value in headers.items():
            head += f"{name}: {value}\r\n".encode()
        client_id = call.head.headers.get(b"x-client-request-id")
        if client_id and len(client_id) <= MAX_CLIENT_ID_BYTES:
            head += b"x-client-request-id: %b\r\n" % client_id
        connection = b"keep-alive" if is_keep_alive else b"close"
        body = b"" if call.head.method == b"HEAD" else body
        return b"%bConnection: %b\r\n\r\n%b" % (head, connection, body)


def _is_large_upload(head: RequestHead) -> bool:
    return head.method == b"POST" and (head.body_bytes is None or head.body_bytes > MAX_BODY_BYTES)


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

"""Helpers for tests of the HTTP API: chunk builders, SSE parsing and a scripted service."""

import asyncio
import json
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from hearthline.journal.conversations import ConversationCopy
from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.events import Chunk, Event
from hearthline.registry.key_proofs import NO_KEY, KeyProof
from hearthline.router import failures
from hearthline.router.requests.interfaces import Cursor, Sink, Submission, TurnCall
from hearthline.router.requests.readers import write_new_events

API_KEY = "test-key"
OTHER_API_KEY = "other-key"
MAX_CONNECTION_COUNT = 100
MAX_HELD_BYTES = 128 << 20
MODEL = "test-model"
REQUEST_ID = "req_1"
MESSAGES = [{"role": "user", "content": "Hello"}]
OPENAI_SAMPLING = {
    "temperature": 1,
    "top_p": 1,
    "top_k": -1,
    "min_p": 0,
    "repetition_penalty": 1,
    "frequency_penalty": 0,
    "presence_penalty": 0,
}
USAGE = {
    "prompt_tokens": 10,
    "completion_tokens": 2,
    "total_tokens": 12,
    "prompt_tokens_details": {"cached_tokens": 0},
}


def build_chunk_fields(
    delta: dict[str, Any], finish_reason: str | None = None, **choice_fields: Any
) -> dict[str, Any]:
    choice = {"index": 0, "delta": delta, "finish_reason": finish_reason, **choice_fields}
    return {"choices": [choice]}


def build_chunk(delta: dict[str, Any], finish_reason: str | None = None, **fields: Any) -> Chunk:
    return Chunk(json.dumps(build_chunk_fields(delta, finish_reason, **fields)).encode())


def build_text_events(*fragments: str, finish_reason: str = "stop") -> list[Event]:
    first = build_chunk({"role": "assistant", "content": fragments[0]})
    return [first, *fragments[1:], build_chunk({}, finish_reason)]


def build_tool_call_deltas() -> list[dict[str, Any]]:
    """Two interleaved calls, whose IDs and names appear only in their first fragments."""

    def build_first(index: int, arguments: str) -> dict[str, Any]:
        function = {"name": "get_weather", "arguments": arguments}
        return {"index": index, "id": f"call_{index}", "type": "function", "function": function}

    return [
        {"role": "assistant", "tool_calls": [build_first(0, '{"c":')]},
        {"tool_calls": [build_first(1, '{"c":"Rome"}')]},
        {"tool_calls": [{"index": 0, "function": {"arguments": '"Oslo"}'}}]},
    ]


def parse_sse(body: bytes) -> list[Any]:
    """Return each `data:` value, decoded. Splits lines as eagerly as any client does."""
    values = [line[6:] for line in body.decode().splitlines() if line.startswith("data: ")]
    return [value if value == "[DONE]" else json.loads(value) for value in values]


@dataclass
class ScriptedService:
    """A `RequestService` with one request, whose events and ending the test sets."""

    events: list[Event] = field(default_factory=lambda: build_text_events("Hel", "lo"))
    attempt: int = 1
    refusal: Failure | None = None
    """Raised by `submit`."""
    interruption: Exception | None = None
    """Raised by `follow` and `fetch` in place of the outcome."""
    failure: Failure | None = None
    """The outcome, if it is not a completion."""
    header_refusal: Failure | None = None
    is_ready: bool = True
    is_draining: bool = False
    is_forwarding: bool = True
    is_released: bool = False
    copies: dict[str, bytes] = field(default_factory=dict)
    is_finished: asyncio.Event = field(default_factory=asyncio.Event)
    is_waiting: asyncio.Event = field(default_factory=asyncio.Event)
    is_abandoned: asyncio.Event = field(default_factory=asyncio.Event)
    submissions: list[Submission] = field(default_factory=list)
    sinks: list[Sink] = field(default_factory=list)
    receipts: list[Receipt] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.is_finished.set()

    async def read_conversation(
        self, tenant: str, response_id: str, copy: ConversationCopy, key: KeyProof
    ) -> bytes:
        return self.copies.get(copy.root_id, b"")

    def write_conversation(
        self, tenant: str, response_id: str, copy: ConversationCopy, key: KeyProof
    ) -> None:
        self.copies[copy.root_id] = copy.content

    def select_turn_metro(self, tenant: str, model: str, parent_metro: str) -> str | None:
        return parent_metro

    def authenticate(self, api_key: str, is_admin: bool = False) -> str:
        if api_key not in (API_KEY, OTHER_API_KEY):
            raise RequestError(failures.INVALID_API_KEY)
        return "tenant" if api_key == API_KEY else "other"

    def prove_key(self, api_key: str) -> KeyProof:
        return NO_KEY

    def check_headers(self, tenant: str, content_length: int, **flags: bool) -> Failure | None:
        return self.header_refusal

    def count_refusal(self, failure: Failure) -> None:
        pass

    def get_rate_limit_headers(self, tenant: str, api_key: str) -> dict[str, str]:
        return {"x-ratelimit-limit-requests": "60"} if tenant == "tenant" else {}

    async def submit(self, submission: Submission) -> "ScriptedHandle":
        if self.refusal:
            raise RequestError(self.refusal)
        self.submissions.append(submission)
        return ScriptedHandle(self, await self.describe(submission.tenant, REQUEST_ID))

    async def find_repeat(self, submission: Submission) -> "ScriptedHandle | None":
        key = submission.idempotency_key, submission.body_hash
        if key not in [(each.idempotency_key, each.body_hash) for each in self.submissions]:
            return None
        return ScriptedHandle(self, await self.describe(submission.tenant, REQUEST_ID))

    async def release_request(self, info: RequestInfo, key: KeyProof) -> None:
        self.is_released = True

    def is_in_lost_metro(self, target_id: str) -> bool:
        return False

    async def is_lost_with_metro(self, target_id: str) -> bool:
        return False

    async def call_turn(
        self, tenant: str, target_id: str, call: TurnCall, key: KeyProof
    ) -> RequestInfo | Outcome:
        return await self.describe(tenant, target_id, key=key, is_poll=True)

    async def admit_delivery(self, outcome: Outcome) -> None:
        pass

    def report_delivery(self, info: RequestInfo, receipt: Receipt, key: KeyProof) -> None:
        self.receipts.append(receipt)

    async def describe(
        self,
        tenant: str,
        request_id: str,
        cursor: Cursor | None = None,
        key: KeyProof = NO_KEY,
        *,
        is_poll: bool = False,
        is_continuation: bool = False,
        returns_failure: bool = False,
    ) -> RequestInfo:
        submission = self.submissions[-1]
        return RequestInfo(
            request_id,
            tenant,
            submission.model,
            1_700_000_000.5,
            submission.deadline_ms or 800,
            submission.mode,
            submission.include_usage,
            submission.api_context,
            (submission.idempotency_key or "").encode(),
        )

    async def follow(
        self, tenant: str, request_id: str, cursor: Cursor, sink: Sink, key: KeyProof = NO_KEY
    ) -> Outcome:
        self.sinks.append(sink)
        write_new_events(cursor, sink, self.attempt, self.events[:-1])
        return await self.fetch(tenant, request_id, None)

    async def fetch(
        self, tenant: str, request_id: str, wait_s: float | None, key: KeyProof = NO_KEY
    ) -> Outcome:
        if wait_s == 0 and not self.is_finished.is_set():
            raise RequestError(failures.PENDING)
        self.is_waiting.set()
        await self.is_finished.wait()
        if self.interruption:
            raise self.interruption
        common = (await self.describe(tenant, request_id), self.attempt, "node", 1_700_000_001.5)
        if self.submissions[-1].is_held and not self.is_released:
            return Outcome(*common, failure=failures.NEVER_ACKNOWLEDGED)
        if self.failure:
            failure = replace(self.failure, request_id=request_id, attempt=self.attempt)
            return Outcome(*common, failure=failure)
        return Outcome(
            *common,
            events=self.events,
            usage=json.dumps(USAGE).encode(),
            conversation_state=self.submissions[-1].conversation_state,
        )


class ScriptedHandle:
    is_repeat = False

    def __init__(self, service: ScriptedService, info: RequestInfo) -> None:
        self.info = self.state = info
        self.abandon = service.is_abandoned.set
        self._service = service

    async def stream_events(self, cursor: Cursor, sink: Sink) -> Outcome:
        return await self._service.follow(self.info.tenant, REQUEST_ID, cursor, sink)

    async def wait_for_outcome(self) -> Outcome:
        try:
            return await self._service.fetch(self.info.tenant, REQUEST_ID, None)
        except asyncio.CancelledError:
            self.abandon()
            raise

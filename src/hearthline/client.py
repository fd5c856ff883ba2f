"""Chat Completions through the official SDK, across router failures and moved requests.

Needs the `client` extra. Every request gets an idempotency key, so a retry never runs it twice.
"""

import math
import random
import time
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Self, TypeAlias

import openai
from openai.types.chat import ChatCompletion, ChatCompletionChunk

_STREAM_TIMEOUT = openai.Timeout(15.0, connect=2.0)
"""A healthy router sends a keep-alive comment after at most 10 s of silence."""
_BLOCKING_TIMEOUT = openai.Timeout(600.0, connect=2.0)
_MAX_BUSY_RETRIES = 2
_FIRST_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 2.0


@dataclass(frozen=True, slots=True)
class Restart:
    """The request moved to another home. Discard all chunks so far: the answer starts again."""

    request_id: str
    attempt: int


@dataclass(frozen=True, slots=True)
class Reconnect:
    """The connection broke and was replaced. The same answer continues, with no gap or repeat."""

    request_id: str
    base_url: str


StreamEvent: TypeAlias = ChatCompletionChunk | Restart | Reconnect


@dataclass(slots=True)
class _StreamPosition:
    request_id: str = ""
    attempt: int = 1
    last_sequence: int = -1
    has_chunk: bool = False
    has_finish_reason: bool = False


class _RetryPolicy:
    """Counts the failures of one call since it last made progress."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._busy_count = 0
        self.reset()

    def reset(self) -> None:
        self._timeout_at = math.inf
        self._delay_s = _FIRST_RETRY_DELAY_S

    def compute_delay(self, error: openai.APIError, now: float) -> float | None:
        """Return the seconds to wait before the next try, or None to raise `error`."""
        self._timeout_at = min(self._timeout_at, now + self._timeout_s)
        self._busy_count += isinstance(error, openai.RateLimitError)
        if not _is_transient(error) or now >= self._timeout_at:
            return None
        if self._busy_count > _MAX_BUSY_RETRIES:
            return None
        headers = error.response.headers if isinstance(error, openai.APIStatusError) else {}
        if retry_after_ms := headers.get("retry-after-ms"):
            return int(retry_after_ms) / 1000
        self._delay_s = min(2 * self._delay_s, _MAX_RETRY_DELAY_S)
        return random.uniform(0, self._delay_s)


class Client:
    """Calls one of `base_urls`, and changes to the next when it fails.

    The URLs end in `/v1` and belong to one metro, since idempotency keys hold within a metro. A
    call raises the SDK's exception for a final failure, for a third busy reply, and after
    `recovery_timeout_s` of consecutive failures.
    """

    def __init__(
        self, base_urls: Sequence[str], api_key: str, *, recovery_timeout_s: float = 60.0
    ) -> None:
        if isinstance(base_urls, str) or not base_urls:
            raise ValueError(f"base_urls must be a non-empty list of URLs, got {base_urls!r}")
        self._base_urls = list(base_urls)
        self._router_index = 0
        self._recovery_timeout_s = recovery_timeout_s
        self._sdk = openai.OpenAI(base_url=base_urls[0], api_key=api_key, max_retries=0)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._sdk.close()

    def complete_chat(self, **parameters: Any) -> ChatCompletion:
        """Return the completion. `parameters` are those of `chat.completions.create`."""
        parameters = {"timeout": _BLOCKING_TIMEOUT, **_add_idempotency_key(parameters)}
        retries = _RetryPolicy(self._recovery_timeout_s)
        while True:
            try:
                completion: ChatCompletion = self._sdk.chat.completions.create(
                    stream=False, **parameters
                )
                return completion
            except openai.APIError as error:
                self._prepare_retry(error, retries)

    def stream_chat(self, **parameters: Any) -> Iterator[StreamEvent]:
        """Yield the chunks of the answer, and an event for each restart and reconnection.

        If the iteration ends without an exception, the chunks since the last `Restart` are the
        committed completion. A caller that stops early leaves the request running.
        """
        parameters = {"timeout": _STREAM_TIMEOUT, **_add_idempotency_key(parameters)}
        position = _StreamPosition()
        retries = _RetryPolicy(self._recovery_timeout_s)
        is_reconnecting = False
        while True:
            try:
                with self._open_stream(position, parameters) as stream:
                    if is_reconnecting:
                        is_reconnecting = False
                        yield Reconnect(position.request_id, self._base_urls[self._router_index])
                    for chunk in _read_chunks(stream, position):
                        retries.reset()
                        yield chunk
                return
            except openai.APIError as error:
                if error.code != "attempt_abandoned":
                    self._prepare_retry(error, retries)
                    is_reconnecting = bool(position.request_id)
                    continue
                had_output = position.has_chunk
                position = _StreamPosition(position.request_id, _get_fields(error)["next_attempt"])
                if had_output:
                    yield Restart(position.request_id, position.attempt)

    def _open_stream(
        self, position: _StreamPosition, parameters: dict[str, Any]
    ) -> openai.Stream[ChatCompletionChunk]:
        if not position.request_id:
            stream: openai.Stream[ChatCompletionChunk] = self._sdk.chat.completions.create(
                stream=True, **parameters
            )
            position.request_id = stream.response.headers["x-request-id"]
            return stream
        query = {
            "stream": "true",
            "attempt": position.attempt,
            "starting_after": position.last_sequence,
        }
        resumed: openai.Stream[ChatCompletionChunk] = self._sdk.get(
            f"/chat/completions/{position.request_id}",
            cast_to=ChatCompletionChunk,
            options={"params": query, "timeout": parameters["timeout"]},
            stream=True,
            stream_cls=openai.Stream[ChatCompletionChunk],
        )
        return resumed

    def _prepare_retry(self, error: openai.APIError, retries: _RetryPolicy) -> None:
        """Wait and select the next router, or raise `error`."""
        delay_s = retries.compute_delay(error, time.monotonic())
        if delay_s is None:
            raise error
        self._router_index = (self._router_index + 1) % len(self._base_urls)
        self._sdk = self._sdk.with_options(base_url=self._base_urls[self._router_index])
        time.sleep(delay_s)


def _read_chunks(
    stream: openai.Stream[ChatCompletionChunk], position: _StreamPosition
) -> Iterator[ChatCompletionChunk]:
    for chunk in stream:
        numbers = (chunk.model_extra or {})["hearthline"]
        if numbers["sequence"] < 0 and position.has_chunk:
            continue  # A resumption before chunk 0 repeats the chunk that has only the role.
        position.has_chunk = True
        position.attempt, position.last_sequence = numbers["attempt"], numbers["sequence"]
        position.has_finish_reason |= any(choice.finish_reason for choice in chunk.choices)
        yield chunk
    if not position.has_finish_reason:
        # A proxy can turn a broken stream into a clean end, which the SDK accepts silently.
        raise openai.APIConnectionError(
            message="The stream ended without a finish reason.", request=stream.response.request
        )


def _add_idempotency_key(parameters: dict[str, Any]) -> dict[str, Any]:
    headers = dict(parameters.get("extra_headers") or {})
    if not any(name.lower() == "idempotency-key" for name in headers):
        headers["Idempotency-Key"] = str(uuid.uuid4())
    return {**parameters, "extra_headers": headers}


def _get_fields(error: openai.APIError) -> dict[str, Any]:
    return error.body if isinstance(error.body, dict) else {}


def _is_transient(error: openai.APIError) -> bool:
    # A 5xx without `is_transient` comes from a load balancer in front of the routers.
    default = isinstance(error, openai.APIConnectionError | openai.InternalServerError)
    return bool(_get_fields(error).get("is_transient", default))

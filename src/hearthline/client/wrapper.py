"""Chat Completions through the official SDK, with an event for each restart of the answer."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Self, TypeAlias

import openai
from openai.types.chat import ChatCompletion, ChatCompletionChunk

from hearthline.client.calls import RECONNECTIONS_EXTENSION
from hearthline.client.http_clients import DEFAULT_RECOVERY_TIMEOUT_S, ResumingHttpClient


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


class Client:
    """Calls one of `base_urls`, and changes to the next when it fails.

    The URLs end in `/v1`. A call raises the SDK's exception for a final failure, for a third busy
    reply, and after `recovery_timeout_s` of consecutive failures.
    """

    def __init__(
        self,
        base_urls: Sequence[str],
        api_key: str,
        *,
        recovery_timeout_s: float = DEFAULT_RECOVERY_TIMEOUT_S,
    ) -> None:
        if not base_urls:
            raise ValueError("base_urls must not be empty")
        http_client = ResumingHttpClient(base_urls, recovery_timeout_s=recovery_timeout_s)
        self._sdk = openai.OpenAI(base_url=base_urls[0], api_key=api_key, http_client=http_client)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._sdk.close()

    def complete_chat(self, **parameters: Any) -> ChatCompletion:
        """Return the completion. `parameters` are those of `chat.completions.create`."""
        completion: ChatCompletion = self._sdk.chat.completions.create(stream=False, **parameters)
        return completion

    def stream_chat(self, **parameters: Any) -> Iterator[StreamEvent]:
        """Yield the chunks of the answer, and an event for each restart and reconnection.

        If the iteration ends without an exception, the chunks since the last `Restart` are the
        committed completion. A caller that stops early leaves the request running.
        """
        stream = self._sdk.chat.completions.create(stream=True, **parameters)
        request_id, attempt = stream.response.headers["x-request-id"], None
        while True:
            has_output = False
            try:
                if attempt:
                    stream = self._open_attempt(request_id, attempt, parameters)
                with stream:
                    reconnections = stream.response.extensions[RECONNECTIONS_EXTENSION]
                    for chunk in stream:
                        while reconnections:
                            yield Reconnect(request_id, reconnections.pop(0))
                        has_output = True
                        yield chunk
                return
            except openai.APIError as error:
                if error.code != "attempt_abandoned" or not isinstance(error.body, dict):
                    raise
                attempt = int(error.body["next_attempt"])
            if has_output:
                yield Restart(request_id, attempt)

    def _open_attempt(
        self, request_id: str, attempt: int, parameters: dict[str, Any]
    ) -> openai.Stream[ChatCompletionChunk]:
        position = {"stream": "true", "attempt": attempt, "starting_after": -1}
        options: openai.RequestOptions = {
            "params": {**(parameters.get("extra_query") or {}), **position},
            "headers": parameters.get("extra_headers") or {},
        }
        if "timeout" in parameters:
            options["timeout"] = parameters["timeout"]
        return self._sdk.get(
            f"/chat/completions/{request_id}",
            cast_to=ChatCompletionChunk,
            options=options,
            stream=True,
            stream_cls=openai.Stream[ChatCompletionChunk],
        )

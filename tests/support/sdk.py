"""Calls through the stock SDK, and checks of the fake engine's text."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

import openai
import pytest
from openai.types.chat import ChatCompletionChunk

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES

MOVING_TOKEN_COUNT = 400
"""An answer of this length outlasts the notice of a power cut, so it has to move."""


def build_chat_request(token_count: int = 8, **fields: Any) -> dict[str, Any]:
    extra_body = {"fake_output_tokens": token_count}
    return {"model": MODEL, "messages": MESSAGES, "extra_body": extra_body, **fields}


def build_response_request(token_count: int = 8, **fields: Any) -> dict[str, Any]:
    extra_body = {"fake_output_tokens": token_count}
    return {"model": MODEL, "input": "Hello", "extra_body": extra_body, **fields}


def resume_chat(
    client: openai.OpenAI, request_id: str, **query: int
) -> openai.Stream[ChatCompletionChunk]:
    return client.get(
        f"/chat/completions/{request_id}",
        cast_to=ChatCompletionChunk,
        options={"params": {"stream": "true", **query}},
        stream=True,
        stream_cls=openai.Stream[ChatCompletionChunk],
    )


def cancel_chat(client: openai.OpenAI, request_id: str) -> Any:
    return client.post(f"/chat/completions/{request_id}/cancel", cast_to=object)


def fetch_text(client: openai.OpenAI, request_id: str) -> str | None:
    return client.chat.completions.retrieve(request_id).choices[0].message.content


def join_text(chunks: Iterable[ChatCompletionChunk]) -> str:
    return "".join(choice.delta.content or "" for chunk in chunks for choice in chunk.choices)


@contextlib.contextmanager
def expect_error(status: int, code: str) -> Iterator[pytest.ExceptionInfo[openai.APIStatusError]]:
    with pytest.raises(openai.APIStatusError) as raised:
        yield raised
    assert (raised.value.status_code, raised.value.code) == (status, code)


def read_until_error(stream: Iterable[Any]) -> tuple[list[Any], openai.APIError]:
    """Return what `stream` yields before it raises, and the error."""
    events = []
    with pytest.raises(openai.APIError) as raised:
        for event in stream:
            events.append(event)
    return events, raised.value


def assert_single_run(text: str, token_count: int) -> None:
    """Assert that `text` is one whole generation, with no splice, gap or repeat."""
    run_tag = text.partition(".")[0]
    assert text == "".join(f"{run_tag}.{index} " for index in range(token_count))

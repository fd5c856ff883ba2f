"""Later turns see a prefill and its continuation as one text."""

import json

from tests.support.api import MODEL


def build_output(text):
    content = [{"type": "output_text", "text": text}]
    return {"type": "message", "role": "assistant", "status": "completed", "content": content}


async def send_answers(sdk, service, *answers):
    """Return the content of the assistant's message in the engine's prompt."""
    question = {"role": "user", "content": "Go on"}
    await sdk.responses.create(model=MODEL, input=[question, *answers, question])
    return json.loads(service.submissions[-1].prompt.body)["messages"][1]["content"]


async def test_continuation_is_joined_to_its_prefill_without_a_separator(sdk, service):
    prefill = {"role": "assistant", "content": "x = 123"}
    assert await send_answers(sdk, service, prefill, build_output("45")) == "x = 12345"


async def test_separate_answers_keep_their_blank_line(sdk, service):
    assert await send_answers(sdk, service, build_output("a"), build_output("b")) == "a\n\nb"

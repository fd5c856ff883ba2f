"""Text and logprobs that llama-server omits. The steps are those of b9222 with SmolLM2."""

import json

import pytest

from hearthline.node.engines.chunks import EngineError
from tests.node.test_llama_templates import inspect_template
from tests.node.test_structured_output import build_tool
from tests.support.engine_calls import build_request


def render_prompt(request):
    call = '<tool_call><parameter=a>\nfirst"second'
    return "".join(message["content"] or call for message in request["messages"])


def build_step(token_count, token, content=None, arguments=None, own_text=None, **timings):
    """`own_text` is the last token's, if `token` includes earlier ones."""
    entry = {"id": 1, "token": token, "bytes": list(token.encode()), "logprob": -1}
    entry["top_logprobs"] = [entry | {"bytes": list(own_text or token.encode())}]
    call = {"index": 0, "function": {"arguments": arguments}}
    delta = {"tool_calls": [call]} if arguments else {"content": content}
    choice = {"delta": delta, "logprobs": {"content": [entry]}, "finish_reason": None}
    return {"choices": [choice], "timings": {"predicted_n": token_count} | timings}


async def decode_steps(steps, last_token_count=1, **fields):
    adapter = await inspect_template("{{ tools }}", render_prompt)
    body, decoder = adapter.adapt_request(build_request(tools=[build_tool({})], **fields))
    timings = {"predicted_n": steps[-1]["timings"]["predicted_n"] + last_token_count}
    end = {"choices": [{"delta": {}, "finish_reason": "stop"}]}, {"choices": [], "timings": timings}
    for step in steps:
        if not body.get("n_probs"):
            del step["choices"][0]["logprobs"]
        if not body.get("timings_per_token"):
            del step["timings"]
    stream = "".join(f"data: {json.dumps(chunk)}\n\n" for chunk in (*steps, *end))
    return [one for chunk in decoder.decode_chunks(stream.encode()) for one in chunk["choices"]]


async def list_logprobs(*steps):
    choices = await decode_steps(steps, logprobs=True)
    entries = [one for choice in choices for one in choice.get("logprobs", {}).get("content", ())]
    return [(entry["token"], entry["logprob"]) for entry in entries]


async def decode_argument(*rows, **timings):
    """Each row has a token count, a token, and a fragment of the arguments."""
    rows = [(1, "\n", "{"), *rows, (50, "\n", '"'), (54, "\n", "}")]
    steps = [build_step(count, token, arguments=text, **timings) for count, token, text in rows]
    for step, (_, token, _) in zip(steps, rows, strict=True):
        if not token:  # It is from a draft.
            step["choices"][0]["logprobs"] = None
    choices = await decode_steps(steps)
    assert not any("logprobs" in choice for choice in choices)
    calls = [call for choice in choices for call in choice["delta"].get("tool_calls", ())]
    return json.loads("".join(call["function"]["arguments"] for call in calls))["a"]


async def test_character_of_several_tokens_has_no_wrong_logprob():
    steps = build_step(2, "你", "你", own_text=b"\xa0"), build_step(4, " é", " é")
    assert await list_logprobs(*steps) == [("你", -9999), (" é", -1)]


async def test_logprobs_spell_content_that_the_parser_withheld():
    steps = build_step(1, " <", " "), build_step(6, " tag", "<tool_call> tag")
    assert await list_logprobs(*steps) == [(" <", -1), ("tool_call>", -9999), (" tag", -1)]


@pytest.mark.parametrize(("token", "content"), [("<", None), (" <", " ")])
async def test_last_text_that_begins_the_marker_is_delivered(token, content):
    choices = await decode_steps([build_step(1, token, content)])
    assert "".join(choice["delta"].get("content") or "" for choice in choices) == token


@pytest.mark.parametrize(
    ("expected", "rows"),
    [
        ("    return", [(7, "\n   ", '"a":" '), (8, " return", "  return")]),
        (" return", [(7, "\n", '"a":"'), (8, " return", "return")]),
        (" 5", [(7, "\n ", '"a":"'), (8, "5", "5")]),
        ("\n\tx", [(7, ">\n\n", '"a":"'), (9, "x", "\\tx")]),
        ("   x y", [(7, "\n   ", '"a":" '), (8, "", "  x"), (9, " y", " y")]),
        ("x", [(7, "\n", '"a":"'), (8, "x", "x")]),
        ("<div", [(7, "\n", '"a":"'), (9, "div", "<div")]),
        ("", [(7, "\n", '"a":"')]),
        ("  x", [(7, ">\n", '"a":"'), (9, " x", " x")]),
        ("\t\tx", [(7, "\n", '"a":"'), (10, "x", "\\tx")]),
        ("  x", [(7, "\n ", '"a":" '), (8, " x", " x")]),  # An engine that drops nothing.
    ],
)
async def test_raw_argument_keeps_its_indentation(expected, rows):
    assert await decode_argument(*rows) == expected


async def test_unknown_indentation_fails_unless_drafts_explain_the_count():
    rows = (7, "\n", '"a":"'), (10, "x", "x")
    with pytest.raises(EngineError, match="dropped the whitespace"):
        await decode_argument(*rows)
    assert await decode_argument(*rows, draft_n=4)

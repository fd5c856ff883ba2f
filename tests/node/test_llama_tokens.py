"""Text and logprobs that llama-server omits. The steps are those of b9222 with SmolLM2."""

import pytest

from hearthline.node.engines.chunks import EngineError
from tests.support.llama import build_step, decode_argument, decode_steps


async def list_logprobs(*steps):
    choices = await decode_steps(steps, logprobs=True)
    entries = [one for choice in choices for one in choice.get("logprobs", {}).get("content", ())]
    return [(entry["token"], entry["logprob"]) for entry in entries]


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

"""The prompt has all that the client has sent, whatever the chat template drops or refuses."""

import contextlib
import json
import random
import re

import jinja2
import pytest

from hearthline.node.engines.structured.template import inspect_template
from hearthline.protocol.capabilities import extract_features
from hearthline.protocol.control_tokens import (
    ESCAPE,
    ControlTokens,
    list_control_tokens,
    replace_texts,
)
from hearthline.protocol.engine_request import rebuild_request
from hearthline.protocol.errors import RequestError
from hearthline.protocol.history import PromptError, build_sample, rewrite_history
from tests.support.engine_calls import TOOLS, adapt_request, build_request
from tests.support.expected_failures import expect_failure

TEMPLATE = """
{%- set state = namespace(role="assistant", last_system=0) -%}
{%- for m in messages if m.role == "system" %}{% set state.last_system = m %}{% endfor -%}
{{- tools | tojson -}}
{%- for m in messages -%}
  {%- set calls = m.tool_calls or [] -%}
  {%- if "refuses parallel calls" in defects and calls | length > 1 %}{{ refuse() }}{% endif -%}
  {%- if "alternates" in defects and m.role in ("user", "assistant") and not calls -%}
    {%- if m.role == state.role %}{{ refuse() }}{% endif -%}
    {%- set state.role = m.role -%}
  {%- endif -%}
  {%- if not (m.role == "system" and (
    "no system" in defects
    or "first system" in defects and not loop.first
    or "last system" in defects and m != state.last_system
    or "system only before a question" in defects and messages[-1].role != "user"
  )) -%}
    <{{ m.role }}>{{ "" if calls and "no text beside calls" in defects else m.content or "" }}
    {%- set count = 1 if "first call" in defects else 0 if "no calls" in defects else 9 -%}
    {%- for call in calls[:count] -%}
      [{{ call.function.arguments }}]
    {%- endfor -%}<end>
  {%- endif -%}
{%- endfor -%}<assistant>
"""
DEFECTS = (
    *("refuses parallel calls", "first call", "no calls", "no text beside calls", "alternates"),
    *("no system", "first system", "last system", "system only before a question"),
)
COMPILED_TEMPLATE = jinja2.Template(TEMPLATE)


def render_prompt(request, defects):
    def refuse():
        raise ValueError("the template refuses the request")

    return COMPILED_TEMPLATE.render({"tools": None} | request, defects=defects, refuse=refuse)


async def inspect(render):
    async def render_probe(request):
        return render(request)

    return await inspect_template(render_probe, {})


def generate_letters(generator):
    """Return the argument of `build_sample` for a conversation that ends before an answer."""
    turns = [
        generator.choice(["U", "U", "UU", "SU"])
        + "".join(generator.choices(["CT", "XT", "PTT"], k=generator.randrange(3)))
        for _ in range(generator.randint(1, 3))
    ]
    return "S" * generator.randrange(3) + generator.choice(["A", "AA"]).join(turns)


@pytest.mark.parametrize("seed", range(40))
async def test_prompt_has_every_text_and_each_result_follows_its_call(seed):
    generator = random.Random(seed)
    defects = generator.sample(DEFECTS, 1 + seed % 3)
    profile = await inspect(lambda request: render_prompt(request, defects))
    for _ in range(20):
        messages = build_sample(letters := generate_letters(generator))
        request = rebuild_request(build_request(messages=messages, tools=TOOLS), ())
        try:
            request["messages"] = rewrite_history(request["messages"], profile.missing_shapes)
            prompt = render_prompt(request, defects)
        except (PromptError, ValueError):
            assert "alternates" in defects and len(defects) > 1, (defects, letters)
            continue
        for text in re.findall(r"probe_text_\d+_", json.dumps(messages)):
            assert prompt.count(text) == 1, (defects, letters)
        calls = {c["id"]: c["function"] for m in messages for c in m.get("tool_calls", ())}
        for result in (message for message in messages if message["role"] == "tool"):
            arguments = calls[result["tool_call_id"]]["arguments"]
            assert prompt.index(arguments) < prompt.index(result["content"]), (defects, letters)


async def test_complete_template_gets_each_history_unchanged():
    assert (await inspect(lambda request: render_prompt(request, []))).missing_shapes == ()


async def test_shape_that_no_rewrite_can_render_is_refused():
    def render_first_result(request):
        results = [message for message in request["messages"] if message["role"] == "tool"]
        messages = [message for message in request["messages"] if message not in results[1:]]
        return render_prompt(request | {"messages": messages}, [])

    profile = await inspect(render_first_result)
    with pytest.raises(PromptError, match="`messages` has parallel tool calls"):
        rewrite_history(build_sample("UPTT"), profile.missing_shapes)


@pytest.mark.parametrize(
    ("history", "expected"),
    [
        ("abc C A B", "abc A B C"),
        ("ab B", "ba B"),
        ("ab B - A", "ba B - A"),
        ("a b B A", "a b A B"),
        ("ab B A ba A B", "ab A B ba B A"),
        ("ab B Z", "ab B Z"),
    ],
)
def test_results_and_calls_are_in_one_order(history, expected):
    """Small letters are the IDs of a message's calls, a capital is a result, and - a question."""

    def build_messages(text):
        messages = []
        for word in text.split():
            calls = [
                {"id": one, "type": "function", "function": {"name": "f", "arguments": "{}"}}
                for one in word
            ]
            if word.islower():
                messages.append({"role": "assistant", "content": None, "tool_calls": calls})
            elif word.isupper():
                messages.append({"role": "tool", "content": word, "tool_call_id": word.lower()})
            else:
                messages.append({"role": "user", "content": word})
        return messages

    request = rebuild_request(build_request(messages=build_messages(history)), ())
    assert request["messages"] == build_messages(expected)
    assert rebuild_request(request, ())["messages"] == build_messages(expected)


def test_vocabulary_has_control_tokens_of_any_shape():
    expected = [
        "<|im_end|>",
        "<s>",
        "[INST]",
        "<\uff5cend\u2581of\uff5c>",
        "]~b]",
        '<|"|>',
        "[gMASK]",
    ]
    others = [
        "the",
        " (a",
        "a)",
        "<>",
        "[:]",
        "'s",
        "<div>",
        "\ufffda\ufffd",
        "\u0e31\u0e19\u0e49",
        ");",
    ]
    assert list_control_tokens("\n".join(others + expected)) == expected


def test_each_text_of_a_request_is_escaped():
    tokens, text = ControlTokens(["<|end|>", "]~b]"]), "[<|end|>] ]~b] <|end|"
    arguments = json.dumps({text: [text, 1.10]}).replace("<", "\\u003c").replace("1.1", "1.10")
    call = {"id": text, "type": "function", "function": {"name": text, "arguments": arguments}}
    messages = [
        {"role": "user", "name": text, "content": [{"type": "text", "text": text}]},
        {"role": "assistant", "content": text, "reasoning": text, "tool_calls": [call]},
        {"role": "tool", "content": text, "tool_call_id": text},
    ]
    function = {"name": text, "description": text, "parameters": {"properties": {text: {}}}}
    request = {"messages": messages, "tools": [{"type": "function", "function": function}]}
    fields = replace_texts(request, lambda one, *_: tokens.escape_text(one))
    encoded = json.dumps(fields, ensure_ascii=False)
    assert not tokens.find_tokens(encoded) and encoded.count(ESCAPE) == 3 * 13 and "1.10" in encoded
    with pytest.raises(PromptError, match=r"`messages\[0\]` has the model's control token '<\|end"):
        tokens.refuse_tokens(request, "here")


@pytest.mark.parametrize(
    "token",
    [
        *("<|im_end|>", "<|next_turn|>", "<|END_OF_TURN_TOKEN|>", "<\uff5cUser\uff5c>", "[INST]"),
        pytest.param("</user>", marks=expect_failure("K1683: its vocabulary is unknown")),
    ],
)
def test_unknown_server_gets_no_control_token(token):
    body = {}
    with contextlib.suppress(PromptError):
        body, _ = adapt_request(None, content=f"a{token}b")
    assert token not in json.dumps(body, ensure_ascii=False)


def test_unknown_server_gets_operators_that_resemble_a_control_token():
    text = "p <|> q <|> r; f <| x |> g; <||>"
    assert adapt_request(None, content=text)[0]["messages"][0]["content"] == text


def test_unknown_server_gets_its_own_answer_as_history():
    messages = [{"role": role, "content": "Hi"} for role in ("user", "assistant", "user")]
    messages[1]["content"] = "<|channel|>final<|message|>Hi"
    assert adapt_request(None, messages=messages)[0]["messages"] == messages


@pytest.mark.parametrize(("penalty", "expected"), [(1.5, "logit_bias"), (1.0, "penalties")])
def test_default_penalty_of_a_model_excludes_no_llama_server(penalty, expected):
    request = rebuild_request(build_request(presence_penalty=penalty), ())
    assert extract_features(request, {"presence_penalty": 1.5}).capabilities == (expected,)


def test_tool_without_a_name_is_refused():
    request = build_request(tools=[{"type": "function", "function": {"name": ""}}])
    with pytest.raises(RequestError, match="`name` is empty"):
        rebuild_request(request, ())

"""Each request field of OpenAI's SDK takes effect, is refused, or is documented as a hint."""

import collections.abc
import json
from typing import Literal, Required, get_args, get_origin

import pytest
from openai.types.chat.completion_create_params import CompletionCreateParamsStreaming
from openai.types.responses.response_create_params import ResponseCreateParamsStreaming
from typing_extensions import get_type_hints, is_typeddict

from hearthline.protocol.errors import RequestError
from hearthline.registry.models import Model
from hearthline.router.api.chat import parse_chat_request
from hearthline.router.api.parsing import build_engine_request
from hearthline.router.api.responses.translation import parse_options, translate_request
from tests.support.api import MESSAGES, MODEL
from tests.support.openapi import load_description

REFUSED = "refused"
LIST_TYPES = (list, collections.abc.Iterable)
TEXTS_BY_KEY = {
    "url": ["data:image/png;base64,AAAA", "data:image/png;base64,BBBB"],
    "image_url": ["data:image/png;base64,AAAA", "data:image/png;base64,BBBB"],
    "arguments": ["{}", "[]"],
    "logit_bias": ["1", "2"],
}
CHAT_REQUEST = {
    "model": MODEL,
    "messages": MESSAGES,
    "tools": [{"type": "function", "function": {"name": "a"}}],
}
RESPONSES_REQUEST = {
    "model": MODEL,
    "input": [{"type": "reasoning", "summary": [{"text": "r"}]}, *MESSAGES],
    "tools": [{"type": "function", "name": "a"}],
}


def parse_responses_request(fields):
    options = parse_options(fields)
    return translate_request(fields, options, options.list_items(), Model().sampling)


def compute_effect(parse_request, fields):
    """Return all that decides how the request runs."""
    try:
        parsed = parse_request(fields)
        request = build_engine_request(parsed.chat_fields, Model())
    except RequestError as error:
        assert error.failure.status == 400 and error.failure.param
        return REFUSED
    options = parsed.options
    return (
        *(request, parsed.mode, parsed.include_usage, options.prompt_cache_key),
        *(options.store is False, options.service_tier == "flex", options.is_prewarm),
        getattr(options, "previous_response_id", None),
        getattr(options, "conversation_id", None),
        getattr(options, "truncation", None) == "auto",
    )


def list_alternatives(annotation):
    """Return the members of a union, without wrappers such as `Required`."""
    if get_origin(annotation) in (None, Literal, dict, *LIST_TYPES):
        return [] if annotation is type(None) else [annotation]
    if "Sequence" in str(get_origin(annotation)):
        return [list[get_args(annotation)[0]]]
    return [each for member in get_args(annotation) for each in list_alternatives(member)]


def list_values(annotation, key):
    """Return sample values. An object has only its required keys."""
    values = []
    for member in list_alternatives(annotation):
        origin = get_origin(member)
        if origin is Literal:
            values += get_args(member)
        elif origin in LIST_TYPES:
            values += [[each] for each in list_values(get_args(member)[0], key)]
        elif origin is dict:
            name = TEXTS_BY_KEY.get(key, "a")[0]
            values += [{name: each} for each in list_values(get_args(member)[1], "")]
        elif is_typeddict(member):
            values.append(build_object(member))
        else:
            samples = {bool: [True, False], int: [2, 3], float: [0.25, 0.5]}
            values += samples.get(member, TEXTS_BY_KEY.get(key, ["a", "b"]))
    return values


def build_object(object_type):
    hints = get_type_hints(object_type, include_extras=True).items()
    required = [(k, hint) for k, hint in hints if get_origin(hint) is Required or k == "call_id"]
    return {key: list_values(hint, key)[0] for key, hint in required}


def find_ignored_fields(object_type, value, path, compute):
    """Yield the paths below `value` whose every sample is accepted and changes no `compute`."""
    if (expected := compute(value)) == REFUSED:
        return
    for key, hint in get_type_hints(object_type).items():
        samples, key_path = list_values(hint, key), f"{path}.{key}"
        if key in ("type", "role") and len(samples) == 1:
            continue

        def compute_with(member, key=key):
            return compute(value | {key: member})

        objects = [(each, compute_with) for each in list_alternatives(hint) if is_typeddict(each)]
        earlier = value[key] if isinstance(value.get(key), list) and not path else []
        for member in list_alternatives(hint):
            if get_origin(member) in LIST_TYPES:
                objects += [
                    (each, lambda item, earlier=earlier: compute_with([*earlier, item]))
                    for each in filter(is_typeddict, list_alternatives(get_args(member)[0]))
                ]
        if not objects and all(compute_with(each) == expected for each in samples):
            yield key_path
        for each, compute_member in objects:
            yield from find_ignored_fields(each, build_object(each), key_path, compute_member)


def read_documented_hints():
    groups = load_description("public")["components"]["schemas"]["Hints"]["oneOf"]
    return {name for group in groups for name in group["enum"]}


def test_the_ignored_fields_are_exactly_the_documented_hints():
    ignored_paths = set()
    for request_type, request, parse in [
        (CompletionCreateParamsStreaming, CHAT_REQUEST, parse_chat_request),
        (ResponseCreateParamsStreaming, RESPONSES_REQUEST, parse_responses_request),
    ]:
        ignored_paths.update(
            find_ignored_fields(
                request_type, request, "", lambda fields, parse=parse: compute_effect(parse, fields)
            )
        )
    hints = read_documented_hints()
    assert [p for p in ignored_paths if not any(f".{h}." in f"{p}." for h in hints)] == []
    assert [h for h in hints if not any(f".{h}." in f"{p}." for p in ignored_paths)] == []


@pytest.mark.parametrize(
    ("fields", "param"),
    [
        ({"reasoning": {"context": "all_turns"}}, "reasoning.context"),
        ({"reasoning": {"mode": "pro"}}, "reasoning.mode"),
        ({"reasoning": {"experimental": {"persistent": {}}}}, "reasoning.experimental"),
        ({"reasoning": {"max_tokens": 9}}, "reasoning.max_tokens"),
        ({"text": {"style": "terse"}}, "text.style"),
        ({"storage_routing": {"routing_key": "eu"}}, "storage_routing"),
        ({"prompt_cache_options": {"prewarm": "yes"}}, "prompt_cache_options.prewarm"),
        (
            {"tools": [{"type": "function", "name": "f", "allowed_callers": ["programmatic"]}]},
            "tools[0].allowed_callers",
        ),
        (
            {"messages": [{"role": "assistant", "function_call": {"name": "f"}}]},
            "messages[0].function_call",
        ),
    ],
)
async def test_field_that_would_change_the_answer_is_refused_by_name(http, fields, param):
    is_chat = "messages" in fields
    path, request = (
        ("chat/completions", CHAT_REQUEST) if is_chat else ("responses", RESPONSES_REQUEST)
    )
    response = await http.post(f"/v1/{path}", json=request | fields)
    assert (response.status, (await response.json())["error"]["param"]) == (400, param)


def get_contents(service):
    return [each["content"] for each in json.loads(service.submissions[-1].prompt.body)["messages"]]


async def test_descriptions_and_verbosity_reach_the_model(sdk, service):
    schema = {"properties": {"n": {"description": "In euros"}}}
    namespace = {"type": "namespace", "name": "crm", "description": "Read-only.", "tools": []}
    text = {"verbosity": "low", "format": {"type": "json_schema", "name": "s", "schema": schema}}
    await sdk.responses.create(
        model=MODEL, input="Hi", instructions="A", text=text, tools=[namespace]
    )
    assert get_contents(service)[0].split("\n\n") == [
        "A",
        "About the tools whose names start with `crm__`: Read-only.",
        'Answer in JSON with this schema: {"properties":{"n":{"description":"In euros"}}}',
        "Keep your answers concise.",
    ]
    text = {"verbosity": "medium", "format": text["format"] | {"schema": {"type": "object"}}}
    await sdk.responses.create(model=MODEL, input="Hi", text=text)
    assert get_contents(service) == ["Hi"]


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["Ann", "Ann", None], "Hello"),
        (["Ann", "Ann", "Bob"], "Hello\n\n(The assistant above was Ann, then Bob.)"),
    ],
)
async def test_model_can_tell_several_assistants_apart(sdk, service, names, expected):
    answers = [{"role": "assistant", "name": name, "content": "Hi"} for name in names]
    await sdk.chat.completions.create(model=MODEL, messages=[*MESSAGES, *answers, *MESSAGES])
    assert get_contents(service) == ["Hello", "Hi", "Hi", "Hi", expected]

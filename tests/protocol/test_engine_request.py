"""What may reach an engine."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.protocol.engine_request import (
    FORBIDDEN_FIELDS,
    ROUTER_FIELDS,
    decode_granted_request,
    rebuild_request,
)
from hearthline.protocol.errors import RequestError
from hearthline.protocol.validation import decode_object
from tests.support.api import OPENAI_SAMPLING

FUZZ = settings(max_examples=150, derandomize=True, database=None, deadline=None)
URL = "http://camera.invalid/snapshot.png"
DATA_URL = "data:image/png;base64,AAAA"
SCHEMA = {"$defs": {"a": {"type": "string"}}, "properties": {"z": {"$ref": "#/$defs/a"}, "a": {}}}
CALL = {"type": "function", "id": "c", "function": {"name": "f", "arguments": "{}"}}
PARTS = [
    {"type": "text", "text": "a"},
    {"type": "image_url", "image_url": {"url": DATA_URL, "detail": "low"}},
    {"type": "video_url", "video_url": {"url": "data:video/mp4;base64,AAAA"}},
    {"type": "input_audio", "input_audio": {"data": "AAAA", "format": "wav"}},
]
REASONING = {"reasoning": "r", "reasoning_content": "r"}
REQUEST = {
    **OPENAI_SAMPLING,
    "model": "m",
    "messages": [
        {"role": "user", "content": PARTS},
        {"role": "assistant", "content": None, "tool_calls": [CALL]} | REASONING,
        {"role": "tool", "content": "b", "tool_call_id": "c"},
    ],
    "tools": [{"type": "function", "function": {"name": "f", "parameters": SCHEMA}}],
    "tool_choice": {"type": "function", "function": {"name": "f"}},
    "response_format": {"type": "json_schema", "json_schema": {"name": "s", "schema": SCHEMA}},
    "temperature": 0.5,
    "top_k": 20,
    "stop": ["x"],
    "logit_bias": {"7": -100},
    "chat_template_kwargs": {"enable_thinking": False, "thinking": False},
}


def build_messages(part):
    return {"messages": [{"role": "user", "content": [part]}]}


def test_valid_request_keeps_its_values_and_the_order_of_schema_properties():
    rebuilt = rebuild_request(REQUEST | dict.fromkeys(ROUTER_FIELDS, "private") | {"n": 1}, ())
    assert rebuilt == REQUEST
    assert list(rebuilt["tools"][0]["function"]["parameters"]["properties"]) == ["z", "a"]


def test_annotations_of_a_replayed_reply_are_dropped():
    call = CALL | {"index": 0, "function": CALL["function"] | {"parsed_arguments": {}}}
    message = {"role": "assistant", "tool_calls": [call], "annotations": [], "audio": None}
    assert rebuild_request(REQUEST | {"messages": [message]}, ())["messages"][0] == {
        "role": "assistant",
        "content": None,
        "tool_calls": [CALL],
    }


def test_unknown_field_passes_only_if_a_pattern_matches():
    assert rebuild_request(REQUEST | {"dry_base": 2}, ["x", "dry_*"])["dry_base"] == 2
    with pytest.raises(RequestError, match="`dry_base`"):
        rebuild_request(REQUEST | {"dry_base": 2}, ["dry"])


@pytest.mark.parametrize(
    ("fields", "param"),
    [
        *[({name: 4}, name) for name in ("n_cmpl", "repeat_last_n", "id_slot", "rid")],
        *[({name: 4}, name) for name in ("stream_interval", "keep_alive", "n", "temperature")],
        (build_messages({"type": "image_url", "image_url": {"url": URL}}), "image_url"),
        (build_messages({"type": "image_url", "image_url": URL}), "content[0]"),
        (build_messages({"type": "audio_url", "audio_url": {"url": "file:///a"}}), "audio_url"),
        (build_messages({"type": "video_url", "video_url": {"url": f" {DATA_URL}"}}), "video_url"),
        (build_messages(PARTS[3] | {"input_audio": {"data": URL, "format": "wav"}}), "input_audio"),
        (build_messages({"image_url": URL}), "content[0].type"),
        (build_messages({"type": "image_embeds" * 999}), "content[0].type"),
        ({"tools": [{"function": {"name": "f", "parameters": {"$ref": URL}}}]}, "function"),
        ({"tools": [{"type": "custom", "custom": {}}]}, "tools[0].type"),
        ({"chat_template_kwargs": {"chat_template": "{{1}}"}}, "kwargs.chat_template"),
        ({"logit_bias": {"-1": 1}}, "logit_bias"),
        ({"ignore_eos": True}, "ignore_eos"),
        ({"modalities": ["audio"]}, "modalities"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_agent_refuses_a_harmful_field_whatever_the_catalogue_allows(fields, param):
    with pytest.raises(RequestError) as raised:
        decode_granted_request(json.dumps(REQUEST | fields).encode())
    failure = raised.value.failure
    assert failure.status == 400
    assert failure.param.endswith(param)
    assert failure.param in failure.message[:500] == failure.message


@pytest.mark.parametrize("keyword", ["$ref", "$dynamicRef", "$recursiveRef"])
@pytest.mark.parametrize("reference", ["admin/config.json", "/schema.json#/a", "?a", " #/a"])
def test_reference_that_is_no_fragment_is_refused(keyword, reference):
    schema = {"$id": URL, "items": {keyword: reference}}
    for fields in (
        {"tools": [{"type": "function", "function": {"name": "f", "parameters": schema}}]},
        {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}},
    ):
        with pytest.raises(RequestError, match="same schema"):
            rebuild_request(REQUEST | fields, ())


def list_objects(value):
    """Return every JSON object in `value`, except those inside a JSON schema."""
    if isinstance(value, list):
        return [found for item in value for found in list_objects(item)]
    if not isinstance(value, dict):
        return []
    members = [item for key, item in value.items() if key not in ("parameters", "schema")]
    return [value, *list_objects(members)]


KEYS = st.sampled_from(["url", "image_url", "data", "type", "content", "role", "user", "n_cmpl"])
VALUES = st.sampled_from(
    [None, True, -1, 1 << 70, 0.5, "", "text", "user", URL, DATA_URL, [], [{}], {"url": URL}]
)


@FUZZ
@given(st.lists(st.tuples(st.integers(0, 999), KEYS, VALUES), min_size=1, max_size=3))
def test_any_edit_is_refused_or_gives_a_safe_request_that_the_agent_accepts(edits):
    request = json.loads(json.dumps(REQUEST))
    objects = list_objects(request)
    for index, key, value in edits:
        objects[index % len(objects)][key] = value
    try:
        rebuilt = rebuild_request(request, ())
    except RequestError as error:
        assert (error.failure.status, bool(error.failure.param)) == (400, True)
        return
    assert decode_granted_request(json.dumps(rebuilt).encode()) == rebuilt
    assert not rebuilt.keys() & (ROUTER_FIELDS | FORBIDDEN_FIELDS)
    for fields in list_objects(rebuilt):
        assert all(value != URL for key, value in fields.items() if key != "content")


@FUZZ
@given(st.lists(st.sampled_from([r"\ud83d", r"\uDE00", r"\\", "ud83d", r"\u00e9", r"\"", "🙂"])))
def test_only_unpaired_surrogates_are_replaced(pieces):
    body = '{"text":"%s"}' % "".join(pieces)  # noqa: UP031
    units = json.loads(body)["text"].encode("utf-16", "surrogatepass")
    assert decode_object(body.encode()) == {"text": units.decode("utf-16", "replace")}

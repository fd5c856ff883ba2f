"""The features of a request, which the parser computes once."""

import pytest

from hearthline.protocol.capabilities import PromptFeatures, extract_features
from hearthline.protocol.engine_request import rebuild_request

USER = {"role": "user", "content": "Hello"}
TOOLS = [{"type": "function", "function": {"name": "f"}}]
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}
CALL = {"id": "a", "type": "function", "function": {"name": "f", "arguments": "{}"}}


def describe_request(**fields):
    return extract_features(rebuild_request({"model": "m", "messages": [USER], **fields}, ()))


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"temperature": 0.3, "top_p": 0.5, "seed": 1},
        {"frequency_penalty": 0, "repetition_penalty": 1, "stop": [], "logit_bias": {}},
        {"logprobs": False, "response_format": {"type": "text"}, "reasoning_effort": "none"},
    ],
)
def test_plain_chat_needs_no_capability(fields):
    assert describe_request(**fields) == PromptFeatures(message_count=1)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"tools": TOOLS}, {"tools": "tools"}),
        ({"tools": TOOLS, "tool_choice": "none"}, {}),
        ({"response_format": {"type": "json_object"}}, {"structured_output": "response_format"}),
        ({"logprobs": True}, {"logprobs": "logprobs"}),
        ({"reasoning_effort": "high"}, {"reasoning": "reasoning_effort"}),
        ({"stop": "x", "presence_penalty": 1}, {"stop": "stop", "penalties": "presence_penalty"}),
        ({"messages": [USER, {**USER, "content": [IMAGE]}]}, {"image": "messages[1].content"}),
        (
            {"messages": [USER, {"role": "assistant", "tool_calls": [CALL]}, USER]},
            {"tool_history": "messages[1]"},
        ),
    ],
)
def test_each_capability_names_its_field(fields, expected):
    features = describe_request(**fields)
    assert {name: features.get_field(name) for name in features.capabilities} == expected


def test_schema_property_named_like_a_field_is_no_feature():
    schema = {"type": "object", "properties": {"tools": {}, "image_url": {}}}
    features = describe_request(
        response_format={"type": "json_schema", "json_schema": {"name": "s", "schema": schema}}
    )
    assert (features.has_response_format, features.has_tools) == (True, False)
    assert features.media_count == 0


def test_features_have_the_media_count_and_the_token_limit():
    messages = [{**USER, "content": [IMAGE, IMAGE]}]
    features = describe_request(messages=messages, max_completion_tokens=7)
    assert (features.media_count, features.limit_tokens(100), features.limit_tokens(3)) == (2, 7, 3)
    assert describe_request().limit_tokens(100) == 100

"""The router decides what a request means, so that a home's engine cannot."""

import itertools
import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.protocol.capabilities import extract_features
from hearthline.protocol.engine_request import decode_granted_request, rebuild_request
from hearthline.protocol.errors import RequestError
from hearthline.protocol.normalization import Sampling
from hearthline.registry.models import Model
from hearthline.router.api.body_hashes import hash_body
from hearthline.router.api.parsing import build_engine_request
from hearthline.router.failures import describe_missing_capabilities
from tests.support.api import MESSAGES, OPENAI_SAMPLING
from tests.support.api_calls import CALL, REQUEST

ANSWER = {"role": "assistant", "content": "Yes."}
EMPTY_ANSWER = {"role": "assistant", "content": ""}
EMPTY_QUESTION = {"role": "user", "content": ""}
PREFILL = {"continue_final_message": True, "add_generation_prompt": False}
TOOLS = [{"type": "function", "function": {"name": "f"}}]
SCHEMA_FORMAT = {"type": "json_schema", "json_schema": {}}
NUMBERS = [0, 0.0, 1, 1.0, -1.0, 1.05, 10, 10.0, 105, 1e15, 10**15]
NUMBERS += [-0.0, -0.05, 1e18, 10**18, -1.5e20, -15 * 10**19, 1e180]
STRINGS = ["0,", "-0.0,", "1,", "1.0,", '"1,', '"1.0,', "\\", '\\"1.0]', '\\"1]']


def build_switches(is_enabled):
    return {"chat_template_kwargs": {"enable_thinking": is_enabled, "thinking": is_enabled}}


def replace_messages(*messages):
    return {"messages": [*MESSAGES, *messages]}


def build_call(arguments):
    call = CALL | {"function": {"name": "f", "arguments": arguments}}
    return {"role": "assistant", "content": None, "tool_calls": [call]}


CASES = [
    ({}, {}),
    ({"tools": [], "tool_choice": "auto", "parallel_tool_calls": False}, {}),
    ({"stop": [""], "logit_bias": {}, "logprobs": False, "top_logprobs": 0}, {}),
    ({"min_tokens": 0, "ignore_eos": False, "typical_p": 1, "top_k": 0}, {}),
    ({"response_format": {"type": "text"}, "chat_template_kwargs": {}, "seed": None}, {}),
    ({"stop": "x"}, {"stop": ["x"]}),
    ({"top_p": 0, "temperature": 0.7}, {"temperature": 0}),
    ({"repeat_penalty": 1.1}, {"repetition_penalty": 1.1}),
    ({"max_tokens": 9, "max_completion_tokens": 5}, {"max_tokens": 5}),
    ({"tools": TOOLS}, {"tools": TOOLS, "tool_choice": "auto"}),
    (
        {"response_format": SCHEMA_FORMAT},
        {
            "response_format": SCHEMA_FORMAT
            | {"json_schema": {"schema": {"type": "object"}, "name": "response"}}
        },
    ),
    (
        {"response_format": SCHEMA_FORMAT | {"type": "json_object"}},
        {"response_format": {"type": "json_object"}},
    ),
    ({"reasoning_effort": "high"}, {"reasoning_effort": "high"} | build_switches(True)),
    (
        {"chat_template_kwargs": {"reasoning_effort": "none"}},
        {"reasoning_effort": "none"} | build_switches(False),
    ),
    (
        {"reasoning_effort": "low", "chat_template_kwargs": {"thinking": False}},
        build_switches(False),
    ),
    (
        replace_messages(ANSWER) | {"add_generation_prompt": True},
        replace_messages(ANSWER, EMPTY_QUESTION),
    ),
    (replace_messages(build_call("{}")), replace_messages(build_call("{}"), EMPTY_QUESTION)),
    (replace_messages(ANSWER, {"role": "assistant"}), replace_messages(ANSWER, EMPTY_QUESTION)),
    (replace_messages(EMPTY_ANSWER) | PREFILL, {}),
    (replace_messages(ANSWER), replace_messages(ANSWER) | PREFILL),
    (
        replace_messages(ANSWER) | {"continue_final_message": False},
        replace_messages(ANSWER, EMPTY_QUESTION),
    ),
    ({"messages": [EMPTY_ANSWER]}, {"messages": [EMPTY_QUESTION]}),
    (
        replace_messages(ANSWER) | {"continue_final_message": True},
        replace_messages(ANSWER) | PREFILL,
    ),
    (
        replace_messages(
            {"role": "developer", "name": "", "content": [{"type": "text", "text": "a"}] * 2}
        ),
        replace_messages({"role": "system", "content": "a\na"}),
    ),
    (
        replace_messages({"role": "assistant", "refusal": "Yes.", "tool_calls": []}, *MESSAGES),
        replace_messages(ANSWER, *MESSAGES),
    ),
    (
        replace_messages(build_call({"a": 1}), build_call(""), build_call("{"), *MESSAGES),
        replace_messages(
            *map(build_call, ('{"a":1}', "{}", '{"incomplete_arguments":"{"}')), *MESSAGES
        ),
    ),
]


@pytest.mark.parametrize(("fields", "expected"), CASES)
def test_engine_gets_one_form_of_each_meaning(fields, expected):
    assert build_engine_request(REQUEST | fields, Model()) == REQUEST | OPENAI_SAMPLING | expected


async def test_catalogue_supplies_only_the_sampling_fields_that_the_client_omits(
    sdk, service, catalogue
):
    catalogue.set_entries({REQUEST["model"]: Model(sampling=Sampling(temperature=0.6, top_k=20))})
    await sdk.chat.completions.create(**REQUEST, temperature=0)
    request = decode_granted_request(service.submissions[0].prompt.body)
    assert request.items() >= (OPENAI_SAMPLING | {"temperature": 0, "top_k": 20}).items()


@pytest.mark.parametrize(
    ("fields", "param"),
    [
        ({"top_logprobs": 2}, "top_logprobs"),
        ({"tool_choice": "required", "tools": []}, "tools"),
        (
            {"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "g"}}},
            "tool_choice",
        ),
        ({"continue_final_message": True}, "continue_final_message"),
        (replace_messages(build_call("{}")) | PREFILL, "continue_final_message"),
        ({"add_generation_prompt": False}, "add_generation_prompt"),
        ({"reasoning_effort": "high"}, "reasoning_effort"),
        (build_switches(True), "chat_template_kwargs"),
    ],
)
def test_request_without_one_meaning_is_refused_by_name(fields, param):
    with pytest.raises(RequestError) as raised:
        build_engine_request(REQUEST | fields, Model(capabilities=("tools", "logprobs")))
    assert (raised.value.failure.status, raised.value.failure.param) == (400, param)


@settings(max_examples=200, derandomize=True, database=None, deadline=None)
@given(st.lists(st.sampled_from([fields for fields, _ in CASES]), max_size=6))
def test_agent_changes_no_normalized_request(parts):
    fields = REQUEST | {name: value for part in parts for name, value in part.items()}
    try:
        request = rebuild_request(fields, (), Sampling(top_p=0.9, presence_penalty=1.5))
    except RequestError as error:
        assert error.failure.param in PREFILL
        return
    assert decode_granted_request(json.dumps(request).encode()) == request
    is_prefill = request["messages"][-1]["role"] == "assistant"
    assert is_prefill == ("continue_final_message" in request)


@pytest.mark.parametrize("item_fields", [{}, {"status": "completed"}])
@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, EMPTY_QUESTION),
        ({"continue_final_message": None}, EMPTY_QUESTION),
        ({"continue_final_message": True}, ANSWER),
        ({"add_generation_prompt": False}, ANSWER),
    ],
)
async def test_responses_continue_a_message_only_on_request(
    sdk, service, item_fields, fields, expected
):
    items = [*MESSAGES, ANSWER | item_fields]
    await sdk.responses.create(model=REQUEST["model"], input=items, extra_body=fields)
    assert json.loads(service.submissions[0].prompt.body)["messages"][-1] == expected


def test_refused_prefill_names_the_setting_for_a_new_answer():
    features = extract_features(build_engine_request(REQUEST | replace_messages(ANSWER), Model()))
    (capability,) = features.capabilities
    failure = describe_missing_capabilities("model", [capability], features.get_field(capability))
    assert "`continue_final_message: false`" in failure.message


def test_canonical_hashes_are_equal_exactly_for_equal_bodies():
    """Bodies have one canonical hash exactly if they are equal as JSON."""
    bodies = [{"a": [x, y], "b": y} for x, y in itertools.product(NUMBERS + STRINGS, repeat=2)]
    hashed = [(body, hash_body("/path", body)) for body in bodies]
    for (first, x), (second, y) in itertools.combinations(hashed, 2):
        assert ((x.canonical or x.literal) == (y.canonical or y.literal)) == (first == second)

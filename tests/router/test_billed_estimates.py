"""A count that the router estimates for a bill errs low."""

from unittest.mock import Mock

import msgspec
import pytest

from hearthline.journal.records import Mode, Receipt, Record, RequestInfo, Work
from hearthline.protocol.messages import Events
from hearthline.router import failures
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.outcomes import Progress, settle_request
from hearthline.router.requests.prompt_tokens import estimate_billed_tokens
from tests.router.test_node_input import connect_node, fleet  # noqa: F401

# With the count of Llama 3's tokenizer.
TEXTS = {
    "English": (
        "The committee met on Monday to discuss the budget for the coming year. " * 20,
        281,
    ),
    "Russian": (
        "Комитет собрался в понедельник, чтобы обсудить бюджет на следующий год. " * 20,
        421,
    ),
    "Chinese": ("委员会星期一开会讨论了明年的预算、并决定推迟投票。" * 20, 420),
    "Thai": ("คณะกรรมการประชุมกันเมื่อวันจันทร์เพื่อหารือเรื่องงบประมาณ " * 20, 501),
    "Hindi": ("समिति ने अगले वर्ष के बजट पर चर्चा करने के लिए सोमवार को बैठक की। " * 20, 661),
    "CSV": ("20270108,14.25,993817,0.5\n" * 20, 300),
    "code": ("    for index, row in enumerate(rows):\n        total += row[0]\n" * 20, 320),
}


@pytest.mark.parametrize(("text", "true_count"), TEXTS.values(), ids=TEXTS)
def test_cancelled_prompt_costs_no_more_than_a_completed_one(text, true_count):
    request = {"model": "model", "messages": [{"role": "user", "content": text}]}
    prompt = build_prompt("tenant", request, msgspec.json.encode(request))
    work = Work(RequestInfo("id", "tenant", "model", 0.0, 800, Mode.STREAMING), prompt)
    settlement = settle_request(
        work,
        Record("session", 1, "home"),
        failures.CANCELLED,
        Progress(5, 5, 20, 100),
        1.0,
        receipt=Receipt(1, 5),
        has_reader=False,
    )
    assert true_count / 4 <= settlement.usage.prompt_tokens <= true_count


async def test_long_tokens_of_a_node_without_counts_are_not_overcounted(fleet):  # noqa: F811
    node = connect_node(fleet)
    attempt = Attempt(node, 1, Mock(), float, 0.0, 0.0)
    node.handle_message(Events(1, 0, ["incomprehensibility " * 30, "counterrevolutionary " * 10]))
    attempt.end(None)
    assert attempt.measure_progress().token_count == 40


@pytest.mark.parametrize(("role", "expected_count"), [("user", 101), ("assistant", 1)])
def test_only_an_answers_reasoning_is_left_out(role, expected_count):
    messages = [{"role": role, "content": "word " * 100 + "</think>"}]
    request = {"model": "model", "messages": messages}
    prompt = build_prompt("tenant", request, msgspec.json.encode(request))
    assert estimate_billed_tokens(prompt) == expected_count


def estimate_request(content="Hi", role="user", **fields):
    request = {"model": "model", "messages": [{"role": role, "content": content}]} | fields
    return estimate_billed_tokens(build_prompt("tenant", request, msgspec.json.encode(request)))


@pytest.mark.parametrize("is_in_tool", [False, True])
def test_cancelled_prompt_of_1000_words_costs_over_100_tokens(is_in_tool):
    function = {"name": "f", "description": "word " * 1000 * is_in_tool}
    tools = [{"type": "function", "function": function}]
    assert estimate_request("Hi" if is_in_tool else "word," * 1000, tools=tools) > 100


@pytest.mark.parametrize(("tool_choice", "expected_count"), [("auto", 51), ("none", 1)])
def test_only_descriptions_that_reach_the_model_are_counted(tool_choice, expected_count):
    properties = {"a": {"description": "word " * 50}, "b": True, "c": {"description": 7}}
    parameters = {"properties": properties, "$defs": {"unused": {"description": "word " * 50}}}
    tools = [{"type": "function", "function": {"name": "f", "parameters": parameters}}]
    assert estimate_request(tools=tools, tool_choice=tool_choice) == expected_count


def test_horizontal_rule_is_one_token():
    assert estimate_request(f"{'-' * 80} {'=' * 64}") == 2

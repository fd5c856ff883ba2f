"""A count that the router estimates for a bill errs low."""

from unittest.mock import Mock

import msgspec
import pytest

from hearthline.journal.records import Mode, Record, RequestInfo, Work
from hearthline.protocol.messages import Events
from hearthline.router import failures
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests import token_estimates
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.outcomes import Progress, build_final_result
from hearthline.router.requests.token_estimates import estimate_billed_tokens
from tests.support.router_parts import connect_node, estimate_request, fleet  # noqa: F401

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
    result = build_final_result(
        work,
        Record("session", 1, "home"),
        failures.CANCELLED,
        Progress(5, 5, 20, 100),
        1.0,
        has_reader=False,
    )
    assert true_count / 4 <= result.summary.total.prompt_tokens <= true_count


def test_refused_request_keeps_no_instructions():
    request = {"model": "model", "messages": [{"role": "user", "content": "text"}]}
    info = RequestInfo("id", "tenant", "model", 0.0, 800, Mode.BACKGROUND, api_context=b"secret")
    work = Work(info, build_prompt("tenant", request, msgspec.json.encode(request)))
    record, failure = Record("session", 1, "home"), failures.NEVER_ACKNOWLEDGED
    result = build_final_result(work, record, failure, Progress(), 1.0, has_reader=False)
    assert result.outcome.info.api_context == b""


async def test_long_tokens_of_a_node_without_counts_are_not_overcounted(fleet):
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


def test_cancelled_prompt_of_1000_words_costs_over_100_tokens():
    assert estimate_request("word," * 1000) > 100


def test_tools_and_their_results_count_but_not_the_text_beside_a_call():
    function = {"name": "f", "description": "word " * 50}
    call = {"id": "a", "type": "function", "function": {"name": "f", "arguments": "{}"}}
    messages = [
        {"role": "user", "content": "Hi"},
        {"role": "assistant", "content": "word " * 50, "tool_calls": [call]},
        {"role": "tool", "content": "result", "tool_call_id": "a"},
    ]
    tools = [{"type": "function", "function": function}]
    assert estimate_request(messages=messages, tools=tools) == 52
    assert estimate_request(messages=messages, tools=tools, tool_choice="none") == 2


@pytest.mark.parametrize(
    ("roles", "expected_count"),
    [("system user", 2), ("user system user", 2), ("system user assistant", 2)],
)
def test_system_message_counts_only_where_templates_render_it(roles, expected_count):
    messages = [{"role": role, "content": "word"} for role in roles.split()]
    assert estimate_request(messages=messages) == expected_count


def test_pattern_reads_a_bounded_part_of_a_large_prompt(monkeypatch):
    pattern = Mock(wraps=token_estimates._PIECE_PATTERN)
    monkeypatch.setattr(token_estimates, "_PIECE_PATTERN", pattern)
    messages = [{"role": "assistant", "content": "word \u00a0 слово\n\n" * 500}] * 100
    assert estimate_request(messages=messages) == 100_000
    assert sum(len(call.args[0]) for call in pattern.findall.call_args_list) < 50_000


def test_horizontal_rule_is_one_token():
    assert estimate_request(f"{'-' * 80} {'=' * 64}") == 2


def build_cancelled_usage(messages, share):
    request = {"model": "model", "messages": messages}
    prompt = build_prompt("tenant", request, msgspec.json.encode(request))
    work = Work(RequestInfo("id", "tenant", "model", 0.0, 800, Mode.STREAMING), prompt)
    reused_tokens = share and int(share * prompt.token_count)
    progress = Progress(5, 5, 20, 100, reused_tokens=reused_tokens)
    record = Record("session", 1, "home")
    result = build_final_result(work, record, failures.CANCELLED, progress, 1.0, has_reader=False)
    return result.summary.total


@pytest.mark.parametrize(("share", "expected_count"), [(0, 0), (0.5, 500), (1, 1000), (None, 1000)])
def test_cancelled_prompt_keeps_its_cached_part(share, expected_count):
    """K1266."""
    usage = build_cancelled_usage([{"role": "user", "content": "cat " * 1000}], share)
    assert (usage.prompt_tokens, usage.cached_tokens) == (1000, expected_count)

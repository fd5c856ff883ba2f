"""A bill is at most the router's own count, whatever the home claims."""

import asyncio
import json
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from tokenizers import Tokenizer, models, pre_tokenizers

from hearthline.billing.bills import Bill, advance_bill, compute_payment
from hearthline.billing.prices import Price, Rates
from hearthline.billing.usage import (
    BillingCondition,
    Delivery,
    OutcomeSummary,
    UsageRecord,
    compute_usage,
)
from hearthline.journal.records import Mode, RequestInfo, Work
from hearthline.protocol.events import ChunkSanitizer, TokenCounts
from hearthline.registry.models import Model
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests import token_counter
from hearthline.router.requests.outcomes import Progress
from hearthline.router.requests.recount import ClaimedBill, Recounter, estimate_tokens, limit_bill
from hearthline.runtime import Runtime
from tests.support.api import build_chunk
from tests.support.commands import find_children
from tests.support.expected_failures import expect_failure
from tests.support.waiting import wait_for_result

REQUEST = {"model": "m", "messages": [{"role": "user", "content": "internationalization " * 1000}]}
PROMPT = build_prompt("tenant", REQUEST, json.dumps(REQUEST).encode())
EVENTS = ["internationalization "] * 100


@pytest.fixture
async def count_tokens(tmp_path):
    tokenizer = Tokenizer(models.WordLevel({"word": 0}, unk_token="word"))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.save(path := str(tmp_path / "tokenizer.json"))
    counter = token_counter.TokenCounter()
    assert await counter.count_texts(path, ["a b"], 20) == [2]
    recounter = Recounter(Mock(entries={}), counter, Runtime())

    def count_tokens(events, suffix=""):
        return recounter.count_tokens(path + suffix, PROMPT, events)

    count_tokens.recounter, count_tokens.path = recounter, path
    yield count_tokens
    counter.close()
    await asyncio.sleep(0.05)


async def test_concurrent_recounts_get_their_own_results(count_tokens, monkeypatch):
    monkeypatch.setattr(token_counter, "MAX_QUEUED_BYTES", 100_000)  # K1279: they wait for space.
    results = await asyncio.gather(*(count_tokens(EVENTS[:count]) for count in range(100)))
    assert [each.limits for each in results] == [TokenCounts(1053, n + 1) for n in range(100)]


def build_bill(tokenizer_path, rates=None):
    """Return the bill of a model that the catalogue lacks, for 2,000 tokens in 1,000 words."""
    request = {"model": "m", "messages": [{"role": "user", "content": "a, " * 1000}]}
    prompt = build_prompt("tenant", request, json.dumps(request).encode())
    info = RequestInfo("req", "tenant", "m", 0.0, 800, Mode.BLOCKING)
    total = UsageRecord("req", "tenant", "m", "node", 0.0, "completed", 2000, 100)
    summary = OutcomeSummary(total, max_tokens=100, rates=rates)
    work = Work(info, prompt, tokenizer_path=tokenizer_path)
    return ClaimedBill(work, summary, Progress(), EVENTS, ("denver", 0))


@pytest.mark.parametrize("cause", ["missing file", "timeout"])
async def test_estimate_applies_without_the_tokenizer(count_tokens, monkeypatch, cause):
    timeout_s = 0 if cause == "timeout" else 20
    monkeypatch.setattr("hearthline.router.requests.recount.RECOUNT_TIMEOUT_S", timeout_s)
    recounter = count_tokens.recounter
    bill = build_bill(count_tokens.path + ".absent" * (cause == "missing file"))
    summary = await recounter.wait_for_count(bill, recounter.start_count(bill))
    assert summary == recounter.estimate_bill(bill)


@pytest.mark.parametrize(("delay_s", "record_count"), [(1, 1), (60, 2)])
async def test_late_count_corrects_the_estimate_of_a_price(
    count_tokens, monkeypatch, delay_s, record_count
):
    """K1276, K1279 and K1283."""
    monkeypatch.setattr("hearthline.router.requests.recount.PRICED_RECOUNT_TIMEOUT_S", 0)
    recounter, claimed = count_tokens.recounter, build_bill(count_tokens.path, Rates(1000, 0, 0))
    estimate = await recounter.wait_for_count(claimed, count := recounter.start_count(claimed))
    assert estimate.total.prompt_tokens < 1100
    steps = [advance_bill(Bill(estimate, 1000), Delivery({1: 100}, is_complete=True), 0)]
    steps.append(advance_bill(steps[-1].bill, Delivery(), delay_s))
    steps.append(advance_bill(steps[-1].bill, Delivery(summary=await count), delay_s))
    costs = [each.record.cost_nano_usd for each in steps if each.record]
    assert (sum(costs), len(costs), steps[-1].bill) == (2000, record_count, None)
    payments = [
        compute_payment(earlier.bill, step.record, summary)
        for earlier, step, summary in zip(steps, steps[1:], (None, await count), strict=False)
        if step.record
    ]
    assert sum(each.work.prompt_tokens for each in payments) == 2000  # K1727


async def test_unreadable_tokenizer_of_a_priced_model_is_found_before_any_request():
    """K1292."""
    model = Model(tokenizer_path="/absent/tokenizer.json", price=Price(1, 1))
    counter = token_counter.TokenCounter()
    recounter = Recounter(Mock(entries={"m": model}), counter, Runtime())
    task = asyncio.create_task(recounter.load_tokenizers())
    assert await wait_for_result(recounter.list_failed_models) == ["m"]
    task.cancel()
    counter.close()
    await asyncio.sleep(0.05)


async def count_cancelled_prompt(count_tokens, content):
    request = {"model": "m", "messages": [{"role": "user", "content": content}]}
    prompt = build_prompt("tenant", request, json.dumps(request).encode())
    bill = build_bill(count_tokens.path)
    total = replace(bill.summary.total, status="request_cancelled")
    bill = replace(
        bill, work=replace(bill.work, prompt=prompt), summary=replace(bill.summary, total=total)
    )
    return (await count_tokens.recounter.start_count(bill)).total.prompt_tokens


async def test_cancel_does_not_pay_for_the_text_of_a_template(count_tokens, tmp_path):
    """K2425. The engine may have another template, without that default system message."""
    config = {"chat_template": "You are a helpful assistant {{ messages[0].content }} assistant"}
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(config))
    (tmp_path / "copy.json").write_bytes((tmp_path / "tokenizer.json").read_bytes())
    count_tokens.path = str(tmp_path / "copy.json")  # The worker has loaded the first.
    assert await count_cancelled_prompt(count_tokens, "one two three") == 3


@expect_failure("K2422: the images of a cancelled request are free")
async def test_cancel_pays_for_its_images(count_tokens):
    image = {"type": "image_url", "image_url": {"url": "data:image/png;base64,iVBORw0KGgo="}}
    content = [*[image] * 10, {"type": "text", "text": "one two three"}]
    assert await count_cancelled_prompt(count_tokens, content) > 10


@expect_failure("K15: without a tokenizer, a home can raise its counts to the estimate")
async def test_estimate_allows_no_more_than_the_tokenizer(count_tokens):
    counted = await count_tokens(EVENTS)
    assert (
        estimate_tokens(PROMPT, EVENTS).limits.completion_tokens <= counted.limits.completion_tokens
    )


@expect_failure("K941: a home is paid for text with which it pads an answer")
async def test_padding_is_not_paid(count_tokens):
    bill, payments = build_bill(count_tokens.path), []
    for events in (["Yes."], ["Yes.", *EVENTS[:90]]):
        summary = await count_tokens.recounter.start_count(replace(bill, events=events))
        step = advance_bill(opened := Bill(summary, 1000), Delivery({1: 100}, is_complete=True), 0)
        payments.append(compute_payment(opened, step.record, None).work.completion_tokens)
    assert payments[0] == payments[1]


def test_padding_and_fragments_do_not_raise_the_estimate():
    text, sanitizer = "".join(EVENTS), ChunkSanitizer()
    chunks = [build_chunk({"content": each}, stop_reason="x" * 50) for each in text]
    padded = [sanitizer.sanitize_chunk(each, is_last=False) for each in chunks]
    assert estimate_tokens(PROMPT, padded) == estimate_tokens(PROMPT, [text])


@pytest.mark.parametrize(
    ("text", "expected"), [("one\ttwo \n three ", 3), (" " * 400 + "x" * 400, 1), ("天气" * 50, 25)]
)
def test_paid_output_counts_by_words_without_a_tokenizer(text, expected):
    assert estimate_tokens(PROMPT, [text]).texts.completion_tokens == expected


def test_reasoning_and_tool_calls_are_counted():
    call = {"id": "c", "function": {"name": "f", "arguments": "word " * 100}}
    chunk = build_chunk({"reasoning": "word " * 100, "tool_calls": [call]})
    events = [ChunkSanitizer().sanitize_chunk(chunk, is_last=False)]
    assert 200 < estimate_tokens(PROMPT, events).limits.completion_tokens < 300


@pytest.mark.parametrize("delivery", [Delivery({1: 120}), Delivery({0: 0}, is_complete=True)])
@pytest.mark.parametrize(
    ("claimed", "expected"), [((900, 120), (800, 101)), ((700, 90), (700, 90))]
)
def test_bill_is_the_lower_of_the_two_counts(delivery, claimed, expected):
    total = UsageRecord(
        "req", "tenant", "m", "node", 0.0, "completed", *claimed, cached_tokens=claimed[0]
    )
    summary = OutcomeSummary(total, 1, BillingCondition.CALL, 0, claimed[1])
    usage = compute_usage(limit_bill(summary, TokenCounts(800, 101)), delivery)
    assert (usage.prompt_tokens, usage.completion_tokens) == expected
    assert (usage.cached_tokens, usage.is_estimated) == (expected[0], claimed != expected)


async def test_recounts_resume_after_the_worker_was_killed(count_tokens, monkeypatch):
    expected = await count_tokens(EVENTS)
    (worker,) = find_children("tokenizer_worker")
    worker.kill()
    assert await count_tokens(EVENTS) is None
    monkeypatch.setattr(token_counter, "RETRY_INTERVAL_S", 0)
    assert await count_tokens(EVENTS) == expected
    monkeypatch.setattr(token_counter, "RETRY_INTERVAL_S", 1000)
    assert await count_tokens(EVENTS) == expected


def test_padded_output_is_paid_only_up_to_the_context():
    recounter = Recounter(Mock(entries={"m": Model(context_tokens=8192)}), Mock(), Runtime())
    work = build_bill("").work
    assert recounter.limit_pay(TokenCounts(100, 1 << 20), work) == TokenCounts(100, 8192)

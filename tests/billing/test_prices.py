"""The records of a request add up to the cost of its tokens, and no home can raise that."""

import random

import msgspec
import pytest

from hearthline.billing.bills import Bill, advance_bill
from hearthline.billing.prices import Price, compute_rates
from hearthline.billing.usage import BillingCondition, Delivery, OutcomeSummary, UsageRecord
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.recount import estimate_tokens, limit_bill

RATES = compute_rates(Price(0.0375, 0.15, cached_input=0.01, batch_multiplier=0.5), True)


def build_summary(prompt_tokens, completion_tokens, cached_tokens=0):
    names = "id", "tenant", "model", "home", 0.0, "completed"
    total = UsageRecord(*names, prompt_tokens, completion_tokens, cached_tokens=cached_tokens)
    return OutcomeSummary(total, 1, BillingCondition.CALL, 0, completion_tokens, RATES)


@pytest.mark.parametrize("seed", range(20))
def test_first_record_and_adjustment_add_up_to_the_cost_of_their_tokens(seed):
    rng, records = random.Random(seed), []
    bill = Bill(build_summary(rng.randrange(50, 999), 100, rng.randrange(50)), 1000.0)
    for time_s in (0.0, 40.0, 80.0, 1000.0):
        if bill:
            bill, record, _ = advance_bill(bill, Delivery({1: rng.randrange(1, 120)}), time_s)
            records += filter(None, [record])
    prompt, cached, output, cost = (
        sum(getattr(each, name) for each in records)
        for name in ("prompt_tokens", "cached_tokens", "completion_tokens", "cost_nano_usd")
    )
    assert cost == (18_750 * (prompt - cached) + 5000 * cached + 75_000 * output) // 1000 > 0


def test_priced_request_is_billed_by_its_words_while_the_tokenizer_fails():
    text = "достопримечательность " * 100
    fields = {"model": "model", "messages": [{"role": "user", "content": text}]}
    prompt = build_prompt("tenant", fields, msgspec.json.encode(fields))
    limits = estimate_tokens(prompt, [text], is_priced=True).limits
    total = limit_bill(build_summary(4000, 4000), limits).total
    assert (total.prompt_tokens, total.completion_tokens) == (100 + 48 + 5, 100 + 1)

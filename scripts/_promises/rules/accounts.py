"""docs/billing.md and docs/accounts.md: costs, totals, homes' tokens, limits and revocations."""

import csv
import math
from collections import defaultdict

from _promises.deployment import (
    PRICE,
    RATE_LIMIT_PER_S,
    RATE_TENANT,
    SPEND_LIMIT_CENTS,
    SPEND_TENANT,
)

from .common import RECOVERY_S, find_deletion_times

TOKEN_FIELDS = ("prompt_tokens", "completion_tokens")
METRO_COUNT = 3
RESERVED_OUTPUT_TOKENS = 256
REGISTRY_DELAY_S = 1
"""Pay is written this often, and a partial delivery is billed this much later."""


def compute_cost_nano_usd(prompt_tokens, completion_tokens, cached_tokens=0):
    return 1000 * (
        (prompt_tokens - cached_tokens) * PRICE["input"]
        + cached_tokens * PRICE["cached_input"]
        + completion_tokens * PRICE["output"]
    )


def sum_field(rows, name):
    return sum(row[name] for row in rows)


def check_costs(verdicts, evidence):
    flex_ids = {
        request.get_id()
        for request in evidence.record.requests
        if request.fields.get("service_tier") == "flex"
    }
    for row in evidence.list_usage_rows():
        cost = compute_cost_nano_usd(*(row[name] for name in (*TOKEN_FIELDS, "cached_tokens")))
        if row["batch_id"] or row["request_id"] in flex_ids:
            cost *= PRICE["batch_multiplier"]
        verdicts.check_rule("cost follows the price", row["cost_nano_usd"] == cost, cost, row)


def check_totals(verdicts, evidence):
    fields, expected = (*TOKEN_FIELDS, "cached_tokens", "cost_nano_usd"), defaultdict(list)
    for row in evidence.list_usage_rows():
        expected["tenant", row["tenant"]].append(row)
        expected["home", row["node_id"]].append(row)
    totals = {
        (row["group"], row["name"]): [int(row[name]) for name in fields]
        for row in csv.DictReader(evidence.record.accounts.totals_csv.splitlines())
    }
    for key in expected.keys() | totals.keys():
        sums = [sum_field(expected[key], name) for name in fields]
        total = totals.get(key, [0] * len(fields))
        verdicts.check_rule("totals equal the export", total == sums, key, total, sums)


def sum_reply(query):
    """Return the tokens or the billionths of a dollar in the reply of `query`."""
    results = [result for bucket in query.body["data"] for result in bucket["results"]]
    if query.operation.endswith("costs"):
        return round(1e9 * sum(result["amount"]["value"] for result in results))
    return sum_field(results, "input_tokens") + sum_field(results, "output_tokens")


def check_usage_queries(verdicts, evidence):
    """A partial sum would be lower than an earlier reply, and a double count above the export."""
    replies = defaultdict(list)
    for query in evidence.record.accounts.usage_queries:
        verdicts.check_rule("usage query is answered", query.status in (0, 200, 429, 503), query)
        if query.status == 200:
            replies[query.operation].append(query)
    for operation, queries in replies.items():
        tenant, kind = operation.split()
        fields = ["cost_nano_usd"] if kind == "costs" else TOKEN_FIELDS
        expected = sum(sum_field(evidence.list_usage_rows(tenant), name) for name in fields)
        for query in queries:
            minimum = max(
                (sum_reply(each) for each in queries if each.end < query.start), default=0
            )
            details = operation, f"{query.start=:.2f}", minimum, sum_reply(query), expected
            is_whole = minimum <= sum_reply(query) <= expected
            verdicts.check_rule("usage is never partial", is_whole, *details)
        verdicts.check_rule("usage equals the export", sum_reply(queries[-1]) == expected, *details)


def check_payouts(verdicts, evidence):
    statements = list(csv.DictReader(evidence.record.accounts.payouts_csv.splitlines()))
    for home in evidence.record.homes:
        rows = [row for row in evidence.list_usage_rows() if row["node_id"] == home]
        # An adopter that lacks a stopped answer's text cannot count it for the home.
        counted_rows = [e for e in rows if e["status"] == "completed" or not e["is_estimated"]]
        for name in TOKEN_FIELDS:
            paid = sum(int(each[name]) for each in statements if each["home"] == home)
            billed = sum_field(rows, name)
            details = home, name, f"{paid=} {billed=}"
            verdicts.check_rule("home is paid at most the bill", paid <= billed, *details)
            verdicts.check_rule("home is paid", paid >= sum_field(counted_rows, name), *details)


def check_rate_limit(verdicts, evidence):
    """Each side of a partition has the limit, and each failure can admit two bursts (K248)."""
    calls = [each.calls[0] for each in evidence.record.requests if each.tenant == RATE_TENANT]
    burst_size = RATE_LIMIT_PER_S + 1
    start, end = calls[0].start, calls[-1].start
    faults = evidence.list_server_faults(start, end)
    partitioned_s = sum(each.end - each.start for each in faults if each.kind == "partition")
    maximum = RATE_LIMIT_PER_S * (end - start + partitioned_s)
    maximum += burst_size * (METRO_COUNT + 2 * len(faults))
    accepted_count = sum(call.status == 200 for call in calls)
    details = f"{accepted_count=} {maximum=:.0f} of {len(calls)}"
    verdicts.check_rule("rate limit holds", accepted_count <= maximum, details)


def check_spend_limit(verdicts, evidence):
    limit_nano_usd, rows = SPEND_LIMIT_CENTS * 10**7, evidence.list_usage_rows(SPEND_TENANT)
    has_partition = evidence.list_faults("-router-", 0, math.inf, ["partition"])
    maximum = limit_nano_usd * (2 if has_partition else 1)
    maximum += METRO_COUNT * max((row["cost_nano_usd"] for row in rows), default=0)
    spent = sum_field(rows, "cost_nano_usd")
    verdicts.check_rule("spend limit holds", spent <= maximum, f"{spent=} {maximum=}")
    requests = [each for each in evidence.record.requests if each.tenant == SPEND_TENANT]
    for request in requests:
        if request.calls[0].error_code.endswith("spend_limit_exceeded"):
            reserved = sum(
                compute_cost_nano_usd(other.prompt_tokens, RESERVED_OUTPUT_TOKENS)
                for other in requests
                if other is request
                or (other.calls[0].status != 429 and other.calls[0].start < request.calls[0].end)
            )
            verdicts.check_rule("no early spend refusal", reserved >= limit_nano_usd, reserved)


def check_keys(verdicts, evidence):
    """A metro that has missed a change applies it within a second of reaching the object store."""
    for history in evidence.record.accounts.key_histories:
        revocations = [each for each in history if each.operation == "revoke"]
        started_at, revoked_at = find_deletion_times(revocations)
        for use in (each for each in history if each.operation == "use"):
            if use.end < started_at:
                verdicts.check_rule("new key is not refused", use.status in (0, 200, 503), use)
            elif use.start > revoked_at:
                metro = use.router.partition("-")[0]
                faults = [
                    *evidence.list_faults(f"{metro}-r", started_at - RECOVERY_S, use.start),
                    *evidence.list_faults("object-store", started_at, use.start),
                ]
                due_at = max(
                    (each.end + RECOVERY_S + REGISTRY_DELAY_S for each in faults), default=0
                )
                if use.start > due_at:
                    verdicts.check_rule("revoked key is refused", use.status != 200, use)

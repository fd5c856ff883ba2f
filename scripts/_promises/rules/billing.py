"""The billing rule, over the usage export."""

from collections import Counter
from functools import partial

from _promises.deployment import BATCH_TENANT, CONVERSATION_TENANT, ENGINE
from _promises.record import CLOSED_BY_CLIENT

from .common import CALL_PROCESSES, READER_TIMEOUT_S, TRANSIT_S, get_label

COALESCE_S = 0.2


def check_bill(verdicts, evidence, request):
    rows, label = evidence.usage[request.get_id()], get_label(request)
    is_single = sorted(row["is_adjustment"] for row in rows) in ([False], [False, True])
    verdicts.check_rule("billed once", is_single, label, request.get_outcome(), rows)
    if not is_single:
        return
    verdicts.check_rule(
        "billed to its tenant", {row["tenant"] for row in rows} == {request.tenant}, label
    )
    totals = tuple(
        sum(row[f"{kind}_tokens"] for row in rows) for kind in ("prompt", "completion", "cached")
    )
    if completions := [call for call in request.list_completions() if call.usage]:
        verdicts.check_rule(
            "bill equals usage", totals == completions[0].usage, label, totals, completions[0].usage
        )
        homes = {
            generation.home
            for generation in evidence.generations[request.prompt_tokens]
            if completions[0].text.startswith(f"{generation.name}.")
        }
        verdicts.check_rule("bill names the home", {row["node_id"] for row in rows} == homes, label)
    else:
        is_billable = request.get_outcome() in ("", "completed", "request_cancelled")
        verdicts.check_rule(
            "bill within output",
            totals[1] <= request.output_tokens if is_billable else not any(totals),
            label,
            totals,
        )
    if outcome := request.get_outcome():
        verdicts.check_rule(
            "bill has the outcome", rows[0]["status"] == outcome, label, outcome, rows[0]["status"]
        )


def check_closed_stream(verdicts, evidence, request):
    """A stream that is closed, and not read again in time, is first billed up to the close."""
    calls, rows = request.list_calls(), evidence.usage[request.get_id()]
    generations = evidence.generations[request.prompt_tokens]
    if calls[0].transport_error != CLOSED_BY_CLIENT or len(generations) != 1 or not rows:
        return
    finished_at = evidence.get_finish_time(request)
    billed_at = finished_at + READER_TIMEOUT_S + 10
    faults = evidence.list_faults("-router-", calls[0].start, finished_at)
    faults += evidence.list_faults("-replica-", calls[0].start, billed_at)
    if not faults and all(call.start > billed_at for call in calls[1:]):
        unread_tokens = rows[0]["completion_tokens"] - calls[0].text.count(" ")
        excess_s = unread_tokens / ENGINE["decode_tokens_per_s"] - COALESCE_S - TRANSIT_S
        names = [*CALL_PROCESSES, generations[0].home]
        get_starvation_s = partial(
            evidence.get_starvation_s, names, generations[0].start, calls[0].end + excess_s
        )
        verdicts.check_time_limit(
            "billed up to the close", excess_s, get_starvation_s, get_label(request)
        )


def may_be_billed_unseen(evidence, request):
    """A reply that a router has written is billed, even if the connection then loses it."""
    calls = [
        call
        for call in request.list_calls("submit")
        if call.transport_error != "ClientConnectorError"
    ]
    # A router sends the ID of its own stream before it commits the outcome.
    is_direct_stream = request.fields.get("stream") and not evidence.record.is_forwarding
    if request.get_id() or (len(calls) == 1 and is_direct_stream):
        return False
    return any(call.status in (0, 502) for call in calls)


def check_unknown_bills(verdicts, evidence):
    requests = evidence.record.requests
    id_counts = Counter(
        request_id
        for request in requests
        for request_id in {call.request_id for call in request.list_calls("submit")} - {""}
    )
    for request_id, count in id_counts.items():
        verdicts.check_rule("P5 ID has one request", count == 1, request_id)
    unanswered = {
        request.prompt_tokens for request in requests if may_be_billed_unseen(evidence, request)
    }
    # The rules for batches and conversations check each row of their tenants.
    other_tenants = (BATCH_TENANT, CONVERSATION_TENANT) if evidence.record.accounts else ()
    for row in evidence.list_usage_rows():
        if row["request_id"] not in id_counts and row["tenant"] not in other_tenants:
            is_billed = row["prompt_tokens"] or row["completion_tokens"]
            tolerance = row["is_estimated"] * (10 + row["prompt_tokens"] / 20)
            is_unanswered = any(
                abs(row["prompt_tokens"] - each) <= tolerance for each in unanswered
            )
            verdicts.check_rule("refusal is not billed", not is_billed or is_unanswered, row)

"""The promises, as rules over a run's evidence. Each exception is a condition from the docs."""

import bisect
import itertools
import math
from collections import Counter
from functools import partial

from .deployment import ENGINE, IDLE_WATTS, WATTS_PER_SLOT
from .record import CHAT_PATH, CLOSED_BY_CLIENT

LEASE_S, THAW_S, DUPLICATE_S, REFUSAL_S, LATE_START_S = 3, 0.5, 10, 0.8, 0.2
COALESCE_S, FORWARDING_SILENCE_S = 0.2, 0.6
TRANSIT_S = 0.1
"""For a call's way to and from the router."""
UNSTORED_MINIMUM_S, UNSTORED_MAXIMUM_S, READER_TIMEOUT_S = 60, 80, 30


def get_label(request):
    return f"{request.get_id() or 'no ID'} (prompt_tokens={request.prompt_tokens})"


def check_outcome(verdicts, evidence, request):
    calls, label = request.list_calls(), get_label(request)
    outcomes = {call.outcome for call in calls} - {""}
    is_erased = any(call.error_code == "request_deleted" for call in calls)
    verdicts.check_rule(
        "P1 one outcome", len(outcomes) == 1 or (is_erased and not outcomes), label, outcomes
    )
    final_at = min((call.end for call in calls if call.outcome), default=math.inf)
    for call in calls:
        if call.start > final_at:
            verdicts.check_rule("P1 stays final", call.error_code != "request_pending", label)
    if outcomes - {"completed"}:
        verdicts.check_rule(
            "P1 failure has a cause", has_documented_cause(evidence, request), label, outcomes
        )


def check_retention(verdicts, evidence, request):
    calls, label, rows = request.list_calls(), get_label(request), evidence.usage[request.get_id()]
    deleted_at = min((call.start for call in request.list_calls("delete")), default=math.inf)
    for call in calls:
        is_erased = call.error_code == "request_deleted"
        if is_erased and call.end < deleted_at and request.fields.get("store") is False and rows:
            # A delivery needs a call that was still open when the request finished.
            readers = [other for other in calls if other.start + UNSTORED_MINIMUM_S <= call.end]
            closed_at, finished_at = (
                max((other.end for other in readers), default=0),
                rows[0]["finished_at"],
            )
            get_starvation_s = partial(
                evidence.get_starvation_s,
                ["recorder", "haproxy", "-router-"],
                closed_at,
                finished_at,
            )
            verdicts.check_time_limit(
                "P1 erased only after delivery",
                finished_at - closed_at - TRANSIT_S,
                get_starvation_s,
                label,
            )
        else:
            is_kept = call.status not in (404, 410) or (is_erased and call.end > deleted_at)
            verdicts.check_rule("P1 not lost", is_kept, label, call.error_code)


def has_documented_cause(evidence, request):
    submits = request.list_calls("submit")
    failed_at = min(call.end for call in request.calls if call.outcome)
    match request.get_outcome():
        case "request_cancelled":
            needs_reader = not request.key and not request.fields.get("background")
            is_unread = needs_reader and failed_at - submits[0].start > READER_TIMEOUT_S
            return is_unread or request.list_calls("cancel", "delete")
        case "engine_crashed":
            # A request is a suspect of any crash before its first token, or if all have a token.
            faults = evidence.list_faults("-engine", submits[0].start, failed_at)
            has_crash_cause = any(other.crash_count for other in evidence.record.requests)
            return request.crash_count or (not has_crash_cause and len(faults) >= 2)
        case "attempts_exhausted":
            return len(evidence.generations[request.prompt_tokens]) >= 5
        case "request_not_acknowledged":
            return any(call.status != 200 and not call.outcome for call in submits)
    return False


def check_text(verdicts, evidence, request):
    label, completions = get_label(request), request.list_completions()
    names = {generation.name for generation in evidence.generations[request.prompt_tokens]}
    for call in request.list_calls():
        if not call.text and call not in completions:
            continue
        name = call.text.partition(".")[0]
        token_count = request.output_tokens if call in completions else call.text.count(" ")
        expected = "".join(f"{name}.{index} " for index in range(token_count))
        verdicts.check_rule(
            "P2 no splice", call.text == expected and len(call.attempts) == 1, label, call.operation
        )
        verdicts.check_rule(
            "P2 own answer", name in names and call.chunk_ids <= {request.get_id()}, label
        )
        if request.path == CHAT_PATH:
            is_consecutive = all(
                sequence == index for index, sequence in enumerate(call.sequences, call.cursor + 1)
            )
            verdicts.check_rule("P2 consecutive chunks", is_consecutive, label)
    if len(completions) > 1:
        # A client can close a stream between its finish reason and its usage.
        texts, usages = (
            {call.text for call in completions},
            {call.usage for call in completions} - {None},
        )
        verdicts.check_rule("P2 same completion", len(texts) == 1 >= len(usages), label, usages)
    for call in request.list_calls("submit", "resume"):
        if call.status == 200 and request.fields.get("stream"):
            verdicts.check_rule(
                "P2 explicit end", call.outcome or call.error_code or call.transport_error, label
            )
        if call.next_attempt and completions:
            verdicts.check_rule(
                "P2 stays abandoned", min(completions[0].attempts) >= call.next_attempt, label
            )


def check_erasure(verdicts, evidence, request):
    deleted_at = min(
        (call.end for call in request.list_calls("delete") if call.status == 200), default=math.inf
    )
    delivered_at = min((call.end for call in request.list_completions()), default=math.inf)
    for call in request.list_calls():
        if call.start > deleted_at:
            verdicts.check_rule(
                "P2 delete erases", not call.text or call.status != 200, get_label(request)
            )
        # Journal time stops during an outage.
        faults = evidence.list_faults("-replica-", delivered_at, call.start) + evidence.list_faults(
            "-router-", delivered_at, call.start
        )
        age_s = (
            call.start
            - delivered_at
            - sum(
                fault.end - fault.start
                for fault in faults
                if len(fault.targets) > 1 or "-replica-" in fault.targets[0]
            )
        )
        if request.fields.get("store") is False and age_s > UNSTORED_MAXIMUM_S:
            verdicts.check_rule(
                "P2 store=false erases", not call.text, get_label(request), f"{age_s=:.0f}"
            )


def may_have_been_resent(evidence, request):
    """The SDK retries, and so does a forwarding router whose callee dies or is silent."""
    call = request.calls[0]
    faults = evidence.list_faults("-router-", call.start, call.replied_at)
    has_died = any(fault.kind == "kill" and fault.start > call.start for fault in faults)
    was_silent = call.replied_at - call.start > FORWARDING_SILENCE_S
    return request.sdk_retries or (evidence.record.is_forwarding and (has_died or was_silent))


def check_duplicates(verdicts, evidence, request):
    generations, label = evidence.generations[request.prompt_tokens], get_label(request)
    submits = request.list_calls("submit")
    if request.key:
        request_ids = {call.request_id for call in submits} - {""}
        verdicts.check_rule("key has one ID", len(request_ids) == 1, label, request_ids)
    elif may_have_been_resent(evidence, request):
        return
    if completions := request.list_completions():
        # An agent cancels a prefill that is overtaken, and resubmits it within the same attempt.
        run_count = len(generations) - sum(
            earlier.was_cancelled_in_prefill and earlier.home == later.home
            for earlier, later in itertools.pairwise(generations)
        )
        verdicts.check_rule(
            "runs once per attempt", run_count <= max(completions[0].attempts), label, run_count
        )
    for earlier, later in itertools.combinations(generations, 2):
        overlap_times = [
            time_s
            for time_s in earlier.active_times
            if later.start < time_s < later.active_times[-1]
        ]
        overlap_s = 0.1 * len(overlap_times)
        # A link may need 5 s to notice a fault's end.
        faults = evidence.list_faults(earlier.home, later.start - 5, later.start)
        faults += [
            fault
            for fault in evidence.list_faults("-router-", later.start - 5, later.start)
            if fault.kind == "partition"
        ]
        verdicts.check_rule(
            "P2 one attempt at a time",
            overlap_s <= (DUPLICATE_S if faults else 0),
            label,
            earlier.home,
            f"{overlap_s=:.1f}",
        )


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
    billed_at = rows[0]["finished_at"] + READER_TIMEOUT_S + 10
    faults = evidence.list_faults("-router-", calls[0].start, rows[0]["finished_at"])
    faults += evidence.list_faults("-replica-", calls[0].start, billed_at)
    if not faults and all(call.start > billed_at for call in calls[1:]):
        unread_tokens = rows[0]["completion_tokens"] - calls[0].text.count(" ")
        excess_s = unread_tokens / ENGINE["decode_tokens_per_s"] - COALESCE_S - TRANSIT_S
        names = ["recorder", "haproxy", "-router-", generations[0].home]
        get_starvation_s = partial(
            evidence.get_starvation_s, names, generations[0].start, calls[0].end + excess_s
        )
        verdicts.check_time_limit(
            "billed up to the close", excess_s, get_starvation_s, get_label(request)
        )


def may_start_late(evidence, request, generation):
    """A lossy link can delay a grant, and so can the journal, which commits a key before it."""
    list_faults = partial(evidence.list_faults, start=request.calls[0].start, end=generation.start)
    has_lossy_link = any(fault.kind == "partition" for fault in list_faults("-router-"))
    has_slow_commit = request.key and list_faults("-replica-")
    return has_lossy_link or has_slow_commit or list_faults(generation.home)


def check_admission(verdicts, evidence, request):
    submits, label = request.list_calls("submit"), get_label(request)
    generations = evidence.generations[request.prompt_tokens]
    if not request.sdk_retries and all(call.status == 429 for call in submits):
        verdicts.check_rule(
            "P4 refusal runs nothing", not generations and not request.get_id(), label
        )
    if request.sdk_retries or request.fields.get("service_tier") == "flex":
        return
    for call in submits:
        # The limits count from when a router reads the request, and a paused one reads nothing.
        entry = "entry-router-" if evidence.record.is_forwarding else call.router
        faults = evidence.list_faults(entry, call.start, call.start + REFUSAL_S)
        read_at = max([call.start, *(fault.end for fault in faults if fault.kind == "pause")])
        if evidence.record.is_forwarding and any(
            fault.kind == "kill"
            for fault in evidence.list_faults(entry, call.start - 5, call.start)
        ):
            continue  # HAProxy holds a request for seconds while it redials a dead router.
        get_starvation_s = partial(
            evidence.get_starvation_s,
            ["recorder", "-router-", *(generation.home for generation in generations[:1])],
            read_at,
        )
        if call.status == 429:
            verdicts.check_time_limit(
                "P4 prompt refusal",
                call.replied_at - read_at - REFUSAL_S - TRANSIT_S,
                partial(get_starvation_s, call.replied_at),
                label,
            )
        elif len(submits) == 1 and call.deadline_s and call.attempts == {1} and generations:
            first = generations[0]
            if not may_start_late(evidence, request, first):
                verdicts.check_time_limit(
                    "P4 no late start",
                    first.start - read_at - call.deadline_s - LATE_START_S,
                    partial(get_starvation_s, first.start),
                    label,
                )


def check_replies(verdicts, evidence, request):
    for call in request.calls:
        verdicts.check_rule(
            "no internal error",
            call.status != 500 and call.error_code != "internal_error",
            get_label(request),
        )
        if call.is_foreign and call.status not in (0, 429, 502, 503):
            verdicts.check_rule(
                "P5 foreign ID", call.error_code == "request_not_found", get_label(request), call
            )
        if "previous_response_id" in request.fields and call.status not in (0, 429, 502, 503):
            verdicts.check_rule(
                "P5 foreign conversation", call.error_code == "previous_response_not_found", call
            )
        if "messages" in request.fields and call.status not in (0, 429, 502, 503):
            verdicts.check_rule("P5 media URL", call.status == 400 and not call.request_id, call)


def check_crashes(verdicts, evidence):
    if counts := [
        request.crash_count for request in evidence.record.requests if request.crash_count
    ]:
        verdicts.check_rule("P5 crash limits", len(counts) <= 3 and max(counts) <= 2, counts)


def check_leases(verdicts, evidence):
    for generation in itertools.chain(*evidence.generations.values()):
        verdicts.check_rule(
            "P3 slots", not generation.was_queued, generation.home, generation.start
        )
    for home, samples in evidence.activity.items():
        times, budgets = zip(*evidence.budgets[home], strict=True)
        for time_s, active_count in samples:
            if any(
                fault.kind == "pause"
                for fault in evidence.list_faults(f"{home}-engine", time_s - THAW_S, time_s)
            ):
                continue
            first_index = max(0, bisect.bisect(times, time_s - LEASE_S) - 1)
            lease_watts = max(budgets[first_index : bisect.bisect(times, time_s)])
            is_covered = (
                not active_count or IDLE_WATTS + active_count * WATTS_PER_SLOT <= lease_watts
            )
            verdicts.check_rule(
                "P3 lease", is_covered, home, f"{time_s=:.2f} {active_count=} {lease_watts=}"
            )


def may_be_billed_unseen(request):
    """docs/api.md allows that after a broken connection, and after a repeat whose reply failed."""
    statuses = [call.status for call in request.list_calls("submit")]
    return not request.get_id() and (0 in statuses or 502 in statuses or 503 in statuses[1:])


def check_unknown_bills(verdicts, evidence):
    requests = evidence.record.requests
    id_counts = Counter(request.get_id() for request in requests if request.get_id())
    for request_id, count in id_counts.items():
        verdicts.check_rule("P5 ID has one request", count == 1, request_id)
    unanswered = {request.prompt_tokens for request in requests if may_be_billed_unseen(request)}
    for row in itertools.chain(*evidence.usage.values()):
        if row["request_id"] not in id_counts:
            is_billed = row["prompt_tokens"] or row["completion_tokens"]
            is_unanswered = (
                unanswered if row["is_estimated"] else row["prompt_tokens"] in unanswered
            )
            verdicts.check_rule("refusal is not billed", not is_billed or is_unanswered, row)


def apply_rules(verdicts, evidence):
    verdicts.check_rule(
        "processes run and recover", not evidence.record.failures, *evidence.record.failures
    )
    verdicts.check_rule(
        "requests complete", any(request.list_completions() for request in evidence.record.requests)
    )
    check_leases(verdicts, evidence)
    check_crashes(verdicts, evidence)
    check_unknown_bills(verdicts, evidence)
    for request in evidence.record.requests:
        check_admission(verdicts, evidence, request)
        check_replies(verdicts, evidence, request)
        if request.get_id():
            for check in (
                check_outcome,
                check_retention,
                check_closed_stream,
                check_text,
                check_erasure,
                check_duplicates,
                check_bill,
            ):
                check(verdicts, evidence, request)

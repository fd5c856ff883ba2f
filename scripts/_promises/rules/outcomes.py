"""P1 and P2, for an acknowledged request."""

import itertools
import math
from functools import partial

from _promises.record import CHAT_PATH

from .common import (
    ABRUPT_KINDS,
    CALL_PROCESSES,
    CLOCK_STEP_S,
    READER_TIMEOUT_S,
    RECOVERY_S,
    TRANSIT_S,
    build_expected_text,
    get_label,
    is_flex,
)
from .keys import list_attempt_runs

LOSS_CODES = ("request_not_found", "request_expired", "request_lost")
FORWARDING_S, MAX_ATTEMPTS = 1, 5
UNSTORED_MINIMUM_S, UNSTORED_MAXIMUM_S, EXPIRY_DELAY_S = 60, 80, 70


def check_outcome(verdicts, evidence, request):
    calls, label = request.list_calls(), get_label(request)
    outcomes = {call.outcome for call in calls} - {""}
    is_erased = any(call.status == 410 for call in calls)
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
    calls, label = request.list_calls(), get_label(request)
    finished_at = evidence.get_finish_time(request)
    deleted_at = min((call.start for call in request.list_calls("delete")), default=math.inf)
    for call in calls:
        is_erased = call.error_code == "request_deleted"
        is_unstored = request.fields.get("store") is False
        if (
            is_unstored
            and call.status == 410
            and has_recovered_since_delivery(evidence, request, call)
        ):
            continue
        has_expired = call.end - finished_at >= evidence.record.retention_s
        if is_erased and is_unstored and call.end < deleted_at and not has_expired:
            # A delivery needs a call that was still open when the request finished.
            readers = [other for other in calls if other.start + UNSTORED_MINIMUM_S <= call.end]
            closed_at = max((other.end for other in readers), default=0)
            # A usage record has its receipt's time, which a pause can put after the reply.
            received_at = min((other.end for other in request.list_completions()), default=math.inf)
            verdicts.check_time_limit(
                "P1 erased only after delivery",
                min(finished_at, received_at) - closed_at - TRANSIT_S,
                partial(evidence.get_starvation_s, CALL_PROCESSES, closed_at, finished_at),
                label,
            )
        elif call.error_code == "request_expired":
            outages = evidence.list_faults("", finished_at, call.end, ["outage"])
            age_s = call.end - finished_at - sum_overlaps(outages, finished_at, call.end)
            is_due = age_s >= evidence.record.retention_s - CLOCK_STEP_S * len(outages)
            verdicts.check_rule("P2 no early expiry", is_due, label, f"{age_s=:.1f}")
        else:
            may_be_erased = call.end > deleted_at or (is_unstored and has_expired)
            is_kept = call.status not in (404, 410) or (is_erased and may_be_erased)
            verdicts.check_rule("P1 not lost", is_kept, label, call.error_code)


def has_recovered_since_delivery(evidence, request, call):
    """A recovery drops `store: false` text. Its client must have had it by then."""
    delivered_at = min((each.end for each in request.list_completions()), default=math.inf)
    recoveries = evidence.list_faults("", delivered_at, call.end, ["data_loss"])
    return any(fault.start > delivered_at for fault in recoveries)


def sum_overlaps(faults, start, end):
    return sum(min(fault.end, end) - max(fault.start, start) for fault in faults)


def has_documented_cause(evidence, request):
    submits, generations = request.list_calls("submit"), evidence.generations[request.prompt_tokens]
    failed_at = evidence.get_finish_time(request)
    match request.get_outcome():
        case "request_cancelled":
            seen_times = (call.end for call in request.list_calls() if call.outcome)
            failed_by = min([evidence.get_record_time(request), *seen_times])
            if any(call.start < failed_by for call in request.list_calls("cancel", "delete")):
                return True
            needs_reader = not request.key and not request.fields.get("background")
            read_at = max(
                (
                    call.first_token_at or call.start
                    for call in request.list_calls()
                    if call.status == 200 and call.replied_at < failed_at
                ),
                default=math.inf,
            )
            is_unread = failed_at - read_at > READER_TIMEOUT_S - TRANSIT_S
            return needs_reader and is_unread and count_runs(generations) <= 1
        case "engine_crashed":
            crash_count = sum(not generation.has_stopped for generation in generations)
            has_culprit = any(other.crash_count for other in evidence.record.requests)
            return request.crash_count or (not has_culprit and crash_count >= 2)
        case "attempts_exhausted":
            return len(generations) >= MAX_ATTEMPTS
        case "no_capacity":
            deadline_s = max(call.deadline_s for call in submits) or request.deadline_ms / 1000
            return is_flex(request) and failed_at - submits[0].start > deadline_s - CLOCK_STEP_S
        case "request_not_acknowledged":
            return all(call.status != 200 for call in submits)
    return False


def check_text(verdicts, evidence, request):
    label, completions = get_label(request), request.list_completions()
    names = {generation.name for generation in evidence.generations[request.prompt_tokens]}
    for call in request.list_calls():
        if not call.text and call not in completions:
            continue
        name = call.text.partition(".")[0]
        token_count = request.output_tokens if call in completions else call.text.count(" ")
        expected = build_expected_text(name, token_count)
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
        # Journal time may stop during each of these faults.
        faults = [
            fault
            for fault in evidence.list_server_faults(delivered_at, call.start)
            if len(fault.targets) > 1 or "-replica-" in fault.targets[0]
        ]
        age_s = call.start - delivered_at - sum_overlaps(faults, delivered_at, call.start)
        details = get_label(request), f"{age_s=:.0f}"
        if request.fields.get("store") is False and age_s > UNSTORED_MAXIMUM_S:
            verdicts.check_rule("P2 store=false erases", not call.text, *details)
        if age_s > evidence.record.retention_s + EXPIRY_DELAY_S:
            verdicts.check_rule("P2 outcome expires", not call.text, *details)


def check_stored_text(verdicts, evidence):
    """The object store has each completion that the last fetch gave, and no erased text."""
    if (stored_runs := evidence.record.stored_runs) is None:
        return
    for request in evidence.record.requests:
        calls, label = request.list_calls(), get_label(request)
        # The repeat of a key whose request a recovery has lost is another request.
        submits = (
            c for c in request.list_calls("submit") if c.request_id not in ("", request.get_id())
        )
        replaced_at = min((call.start for call in submits), default=math.inf)
        generations = evidence.generations[request.prompt_tokens]
        names = {each.name for each in generations if each.start < replaced_at}
        is_deleted = any(call.error_code == "request_deleted" for call in calls)
        is_deleted |= any(call.status == 200 for call in request.list_calls("delete"))
        if is_deleted or request.fields.get("store") is False:
            verdicts.check_rule("P2 store has no erased text", not names & stored_runs, label)
        elif calls and calls[-1].outcome == "completed":
            verdicts.check_rule("P2 store has the text", names & stored_runs, label)


def count_runs(generations):
    """An agent cancels a prefill that is overtaken, and resubmits it within the same attempt."""
    return len(generations) - sum(
        earlier.was_cancelled_in_prefill and earlier.home == later.home
        for earlier, later in itertools.pairwise(generations)
    )


def may_have_been_resent(evidence, request):
    """The SDK repeats a call that a fault breaks. A forwarder must not."""
    call = request.calls[0]
    end = min(call.replied_at or math.inf, call.start + FORWARDING_S)
    has_fault = evidence.list_server_faults(call.start - FORWARDING_S, end)
    return has_fault and request.sdk_retries


def check_duplicates(verdicts, evidence, request):
    generations, label = list_attempt_runs(evidence, request), get_label(request)
    submits = request.list_calls("submit")
    if request.key:
        request_ids = {call.request_id for call in submits} - {""}
        verdicts.check_rule("key has one ID", len(request_ids) == 1, label, request_ids)
    elif may_have_been_resent(evidence, request):
        return
    if completions := request.list_completions():
        run_count = count_runs(generations)
        verdicts.check_rule(
            "runs once per attempt", run_count <= max(completions[0].attempts), label, run_count
        )
    if evidence.record.ignores_cancels:
        return
    for earlier, later in itertools.combinations(generations, 2):
        overlap_times = [
            time_s
            for time_s in earlier.active_times
            if later.start < time_s < later.active_times[-1]
            and not is_engine_resuming(evidence, earlier.home, time_s)
        ]
        overlap_s = 0.1 * len(overlap_times)
        verdicts.check_rule(
            "P2 one attempt at a time",
            not overlap_times,
            label,
            earlier.home,
            f"{overlap_s=:.1f}",
        )


def is_engine_resuming(evidence, home, time_s):
    """A paused engine ignores its cancels, as P2 allows, until it has resumed and read them."""
    return bool(evidence.list_faults(f"{home}-engine", time_s - TRANSIT_S, time_s, ["pause"]))


def is_stale_call(evidence, request, generation):
    """A call that was cancelled during its engine's pause is logged after the next attempt."""
    is_resuming = is_engine_resuming(evidence, generation.home, generation.start)
    is_delivered = any(call.text.startswith(f"{generation.name}.") for call in request.list_calls())
    may_be_cancelled = evidence.record.ignores_cancels and not is_delivered
    return is_resuming and (generation.was_cancelled_in_prefill or may_be_cancelled)


def check_moves(verdicts, evidence, request):
    """Neither a home's graceful stop nor the loss of one router restarts a generation."""
    if is_flex(request) or (not request.key and may_have_been_resent(evidence, request)):
        return
    generations = list_attempt_runs(evidence, request)
    generations = [each for each in generations if not is_stale_call(evidence, request, each)]
    for earlier, later in itertools.pairwise(generations):
        if count_runs([earlier, later]) == 1:
            continue
        start, end = earlier.start - RECOVERY_S, later.start
        server_faults = evidence.list_server_faults(start, end)
        has_cause = (
            evidence.list_faults(earlier.home, earlier.start - 5, end, ABRUPT_KINDS)
            or sum(len(fault.targets) for fault in server_faults) > 1
            or any(fault.kind == "partition" for fault in server_faults)
        )
        verdicts.check_rule("move has a cause", has_cause, get_label(request), earlier.home)


def check_restored_request(verdicts, evidence, request):
    """Return whether a restore may have undone a write of `request`, and check what remains."""
    for fault in evidence.list_faults("", request.calls[0].start, math.inf, ["data_loss"]):
        calls = [call for call in request.list_calls() if call.start < fault.end]
        if any(call.outcome for call in calls) and all(call.end < fault.start for call in calls):
            continue
        label, rows = get_label(request), evidence.usage[request.get_id()]
        has_backup = fault.label != "bootstrap"
        if has_backup and any(c.status == 200 and c.replied_at < fault.start for c in calls):
            is_unstored = request.fields.get("store") is False  # A recovery drops all such text.
            loss_codes = {*LOSS_CODES} - ({"request_lost"} if is_unstored else set())
            is_kept = all(call.error_code not in loss_codes for call in request.list_calls())
            # A request that is unfinished in the backup must not run again. Its failure has a
            # usage record, which a lost request lacks.
            is_failed = [row["status"] for row in rows] == ["request_lost"] and not any(
                call.outcome and call.end < fault.start for call in calls
            )
            is_failed &= all(
                call.status != 404 and call.outcome in ("", "request_lost")
                for call in request.list_calls()
                if call.start > fault.end
            )
            verdicts.check_rule("P1 survives a restore", is_kept or is_failed, label)
            starts = [each.start for each in evidence.generations[request.prompt_tokens]]
            verdicts.check_rule("no run after a restore", max(starts, default=0) < fault.end, label)
            for check in (check_text, check_erasure, check_duplicates):
                check(verdicts, evidence, request)
        bill_count = sum(not row["is_adjustment"] for row in rows)
        verdicts.check_rule("billed at most once", bill_count <= 1, label, rows)
        return True
    return False

"""P4 and P5, for every request."""

from functools import partial

from _promises.record import CLOSED_BY_CLIENT

from .common import (
    ABRUPT_KINDS,
    CALL_PROCESSES,
    CLOCK_STEP_S,
    RECOVERY_S,
    TRANSIT_S,
    get_label,
    is_flex,
)

REFUSAL_S, LATE_START_S, JOURNAL_TIMEOUT_S = 0.8, 0.2, 1


def is_first_submission(call, submits):
    """A repeat of a key can wait for the first request's owner, as a fetch does."""
    return all(other is call or other.start > call.end for other in submits)


def may_start_late(evidence, request, generation):
    """A lossy link can delay a grant."""
    list_faults = partial(evidence.list_faults, start=request.calls[0].start, end=generation.start)
    has_lossy_link = list_faults("-router-", kinds=["partition"])
    return has_lossy_link or list_faults(generation.home, kinds=["partition", "pause"])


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
        names = CALL_PROCESSES if evidence.record.is_forwarding else ("recorder", call.router)
        names += tuple(generation.home for generation in generations[:1])
        get_starvation_s = partial(evidence.get_starvation_s, names, read_at)
        if call.status == 429:
            verdicts.check_time_limit(
                "P4 prompt refusal",
                call.replied_at - read_at - REFUSAL_S - TRANSIT_S,
                partial(get_starvation_s, call.replied_at),
                label,
            )
        elif call.status == 503 and not call.request_id and is_first_submission(call, submits):
            pauses = evidence.list_faults(entry, call.start, call.replied_at, ["pause"])
            resumed_at = max([read_at, *(fault.end for fault in pauses)])
            verdicts.check_time_limit(
                "P4 prompt 503",
                call.replied_at - resumed_at - REFUSAL_S - JOURNAL_TIMEOUT_S - TRANSIT_S,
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


def check_deadline(verdicts, evidence, request):
    """Without a fault, every accepted request is on time, since the engines are predictable."""
    submits, label = request.list_calls("submit"), get_label(request)
    call, generations = submits[0], evidence.generations[request.prompt_tokens]
    if len(submits) > 1 or request.sdk_retries or not call.deadline_s:
        return
    if request.deadline_ms:
        is_kept = round(1000 * call.deadline_s) == request.deadline_ms
        verdicts.check_rule("P4 deadline is the client's", is_kept, label, call.deadline_s)
    if not generations:
        return
    start = generations[0].start
    if is_flex(request):
        rule, started_at, tolerance_s = "P4 flex starts in time", start, 2 * CLOCK_STEP_S
    else:
        is_stream = request.fields.get("stream") and call.first_token_at
        started_at = call.first_token_at if is_stream else start
        rule, tolerance_s = "P4 first token in time", LATE_START_S
    has_moved = any(max(other.attempts, default=0) > 1 for other in request.calls)
    home = "-home-" if has_moved or not request.list_completions() else generations[0].home
    if not (
        evidence.list_server_faults(call.start - RECOVERY_S, started_at)
        or evidence.list_faults(home, call.start - 1, started_at, ABRUPT_KINDS)
    ):
        verdicts.check_time_limit(
            rule,
            started_at - call.start - call.deadline_s - tolerance_s,
            partial(evidence.get_starvation_s, [*CALL_PROCESSES, home], call.start, started_at),
            label,
        )


def may_be_recovering(evidence, call):
    """A recovered journal reads its log and its keys' claims, once the object store is up too."""
    for data_loss in evidence.list_faults("", 0, call.end, ["data_loss"]):
        outages = evidence.list_faults("object-store", data_loss.start, data_loss.end + RECOVERY_S)
        if call.start < max(each.end for each in (data_loss, *outages)) + RECOVERY_S:
            return True
    return False


def may_lack_archive(evidence, request, call):
    """No first submission needs the object store."""
    if call is request.calls[0]:
        return False
    return (
        any(call.start <= each <= call.end for each in evidence.record.store_failure_times)
        or evidence.list_faults("object-store", call.start, call.end)
        or may_be_recovering(evidence, call)
    )


def check_availability(verdicts, evidence, request):
    """A late refusal must not pass as a 503, nor a dropped stream as a router's crash."""
    for call in request.list_calls():
        start, label = call.start - RECOVERY_S, get_label(request)
        for fault in evidence.list_faults("", call.start, call.start, ["outage"]):
            if call.operation == "submit" and not request.key and call.end < fault.end:
                verdicts.check_rule("P1 no acknowledgement in an outage", call.status != 200, label)
        is_broken = call.transport_error not in ("", CLOSED_BY_CLIENT)
        if is_broken and call.status:
            entry = "entry-router-" if evidence.record.is_forwarding else call.router
            faults = evidence.list_faults(entry, call.start, call.end, ["kill", "old_disk"])
            verdicts.check_rule("broken stream has a cause", faults, label, call.transport_error)
        elif is_broken or (call.status > 500 and not call.outcome):
            if call.error_code == "router_stalled":
                has_cause = evidence.list_faults("-router-", start, call.end, ["pause"])
            elif call.error_code == "archive_unavailable":
                has_cause = may_lack_archive(evidence, request, call)
            elif call.transport_error == "SocketTimeoutError" and not request.fields.get("stream"):
                # Without a stream, a call is silent while its work waits for a slot.
                has_cause = is_flex(request) or evidence.list_faults("", call.start, call.end)
            else:
                has_cause = (
                    evidence.list_server_faults(start, call.end)
                    or (
                        (call.operation, call.error_code) == ("submit", "journal_unavailable")
                        and request.key
                        and may_be_recovering(evidence, call)
                    )
                    or (call.error_code, evidence.record.is_forwarding) == ("table_changed", True)
                    or (
                        call.error_code == "journal_unavailable"
                        and request.tenant == "initech"  # The tenant that fills the journal.
                    )
                )
            verdicts.check_time_limit(
                "503 has a cause",
                0 if has_cause else REFUSAL_S / 2,
                partial(evidence.get_starvation_s, CALL_PROCESSES, call.end - 3, call.end),
                label,
                call.error_code or call.transport_error,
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
    if request.prompt_tokens == evidence.first_prompts[request.tenant, request.prompt_seed]:
        for usage in {call.usage for call in request.list_completions()} - {None}:
            verdicts.check_rule("P5 foreign cache", not usage[2], get_label(request), usage)


def check_crashes(verdicts, evidence):
    """Requests that are sent together each get a first try."""
    requests = [request for request in evidence.record.requests if request.crash_count]
    for request in requests:
        earlier_count = sum(
            other.tenant == request.tenant and other.calls[0].end + 1 < request.calls[0].start
            for other in requests
        )
        holds = earlier_count < 3 and request.crash_count <= 2
        verdicts.check_rule("P5 crash limits", holds, earlier_count, request.crash_count)

"""P2's limit on the generations of calls that do not get their idempotency key."""

from .common import ABRUPT_KINDS, TRANSIT_S

MAX_DISCARDED_RUN_S = 3
"""From the start of its call."""


def get_reply_time(call):
    return call.replied_at or call.end


def list_submissions(request):
    """Return each HTTP call that has submitted `request`, with the SDK's retries."""
    return [each for call in request.list_calls("submit") for each in call.sdk_exchanges or [call]]


def may_lose_key(evidence, request, call):
    """Return whether the commit of `call` may have failed, or another call may have preceded it."""
    if call.status == 429:
        return False
    if call.status in (0, 502, 503):
        return True
    return any(
        other is not call
        and other.start < get_reply_time(call)
        and (evidence.record.is_forwarding or get_reply_time(other) > call.start)
        for other in list_submissions(request)
    )


def is_discarded_run(evidence, request, call, generation):
    """Return whether `call` may have started `generation`, which was unseen and stopped in time."""
    if not call.start <= generation.start <= get_reply_time(call) + TRANSIT_S:
        return False
    if any(each.text.startswith(f"{generation.name}.") for each in request.list_calls()):
        return False
    start, end = call.start, generation.active_times[-1]
    is_forwarding = evidence.record.is_forwarding
    # No reply names a forwarded call's owner, but it is a router of the home's metro.
    owner = f"{generation.home.partition('-')[0]}-router-" if is_forwarding else call.router
    return bool(
        end - start <= MAX_DISCARDED_RUN_S
        or evidence.list_faults(generation.home, start, end, ABRUPT_KINDS)
        or evidence.list_faults(owner, start, end, ABRUPT_KINDS)
        or (is_forwarding and evidence.list_faults("-replica-", start, end))
    )


def list_attempt_runs(evidence, request):
    """Return the generations of `request`, less at most one for each call that may have lost."""
    generations = list(evidence.generations[request.prompt_tokens])
    submits = list_submissions(request) if request.key else []
    losers = [call for call in submits if may_lose_key(evidence, request, call)]
    max_count = len(submits) - 1  # One of the calls has won.
    discarded_count = 0
    for call in losers:
        runs = (each for each in generations if is_discarded_run(evidence, request, call, each))
        if discarded_count < max_count and (run := next(runs, None)):
            generations.remove(run)
            discarded_count += 1
    return generations

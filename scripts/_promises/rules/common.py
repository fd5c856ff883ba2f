"""What several groups of rules share."""

import math

TRANSIT_S = 0.1
"""For a call's way to and from the router."""
RECOVERY_S = 15
"""For a router or a replica to serve again, after it has been started or reconnected."""
CLOCK_STEP_S = 1
"""The resolution of journal time."""
READER_TIMEOUT_S = 30
CALL_PROCESSES = ("recorder", "haproxy", "-router-")
ABRUPT_KINDS = ("kill", "pause", "partition", "reclaim")


def get_label(request):
    return f"{request.get_id() or 'no ID'} (prompt_tokens={request.prompt_tokens})"


def is_flex(request):
    return request.fields.get("service_tier") == "flex"


def build_expected_text(run_name, token_count):
    return "".join(f"{run_name}.{index} " for index in range(token_count))


def find_deletion_times(exchanges):
    """Return when the first of a delete's `exchanges` started, and when the last confirmed it.

    A 404 confirms it too, because a delete that has lost its reply can have taken effect.
    """
    if not exchanges:
        return math.inf, math.inf
    return exchanges[0].start, exchanges[-1].end if exchanges[-1].status in (
        200,
        404,
        410,
    ) else math.inf

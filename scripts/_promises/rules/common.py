"""What several groups of rules share."""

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

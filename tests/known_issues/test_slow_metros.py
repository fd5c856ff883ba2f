"""A round trip between two metros takes longer than a busy reply may."""

from tests.known_issues.test_core_finds import expect_failure
from tests.simulator.test_forwarded_refusals import submit_to_busy_metros


@expect_failure("K345: the owner's 429 is passed on for up to 1 s")
def test_forwarded_refusal_takes_at_most_800_ms():
    calls, _ = submit_to_busy_metros(rtt_ms=780, request_count=30)
    late_calls = [call for call in calls if call.ended_at - call.started_at > 0.8]
    assert 429 not in {call.http_status for call in late_calls}

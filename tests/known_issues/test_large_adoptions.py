"""A dead router had many running requests with large prompts."""

from tests.support.expected_failures import expect_failure_if
from tests.support.simulation.large_adoptions import count_runs_after_adoption


@expect_failure_if("has_many_prompts", "K121: a claim waits for the read of its prompt")
def test_attempts_with_large_prompts_survive_their_router(monkeypatch, has_many_prompts):
    request_count = 48 if has_many_prompts else 12
    assert count_runs_after_adoption(monkeypatch, request_count, 3e6) == request_count

"""A journal that gets a tenth of its CPU time, under a load of long prompts."""

from hearthline.testbed.outcomes import get_status
from tests.support.bench import (
    GPU_CLASS,
    LOOPBACK,
    assert_accepted_requests_completed,
    run_bench,
    write_scenario,
)

STARVED_FROM_S = 1
PERIOD_S = 0.25
PERIOD_COUNT = 32
RECOVERY_S = 3


def test_starved_journal_wastes_little_work_and_recovers(tmp_path):
    events = [
        {
            "at_s": STARVED_FROM_S + index * PERIOD_S,
            "action": "pause",
            "role": "journal",
            "for_s": 0.9 * PERIOD_S,
        }
        for index in range(PERIOD_COUNT)
    ]
    recovered_at_s = STARVED_FROM_S + PERIOD_COUNT * PERIOD_S + RECOVERY_S
    path = write_scenario(
        tmp_path,
        40,
        duration_s=recovered_at_s + 1,
        metros=[{"name": "m", "nodes": 4, "routers": 2, "journal_replicas": 1}],
        gpu_classes=[GPU_CLASS | {"slots": 32, "prefill_tokens_per_s": 500_000}],
        events=events,
    )
    (tmp_path / "lengths.csv").write_text("ContextTokens,GeneratedTokens\n8000,4\n")
    report, history = run_bench(path, *LOOPBACK, "--homes-per-process", 4)
    assert_accepted_requests_completed(report)
    later_requests = [
        record
        for record in history.requests
        if record.scheduled_at > history.started_at + recovered_at_s
    ]
    assert {get_status(record) for record in later_requests} == {"completed"}
    # An engine run for a refused request is wasted, and so is its prompt in the journal.
    assert len(history.engine_runs) - report["accepted"] < report["offered"] / 4

"""The black-box check's limit on the generations of an idempotency key."""

import importlib
from pathlib import Path

import pytest

REFUSED = {"start": 0, "replied_at": 0.8, "status": 503}
ACCEPTED = {"start": 0, "replied_at": 0.8, "status": 200}
BUSY = {"start": 0, "replied_at": 0.8, "status": 429}


@pytest.mark.parametrize(
    ("first_call", "repeat_start", "extra_runs", "is_forwarding", "expected_count"),
    [
        pytest.param(REFUSED, 2, [(0.2, 2.2)], False, 1, id="failed commit"),
        pytest.param(ACCEPTED, 0.1, [(0.2, 0.5)], False, 1, id="concurrent call"),
        pytest.param(ACCEPTED, 2, [(2.1, 2.3)], True, 1, id="repeat in another metro"),
        pytest.param(ACCEPTED, 2, [(2.1, 2.3)], False, 2, id="repeat in the same metro"),
        pytest.param(BUSY, 2, [(0.2, 0.5)], False, 2, id="busy reply"),
        pytest.param(REFUSED, 2, [(0.2, 3.5)], False, 2, id="late stop"),
        pytest.param(REFUSED, 2, [(1.2, 1.5)], False, 2, id="start after the reply"),
        pytest.param(REFUSED, 2, [(0.2, 0.3), (0.4, 0.5)], False, 2, id="two for one call"),
        pytest.param(REFUSED | {"text": "extra-0.0 "}, 2, [(0.2, 0.5)], False, 2, id="seen"),
    ],
)
def test_only_one_brief_unseen_run_of_a_losing_call_is_allowed(
    monkeypatch, first_call, repeat_start, extra_runs, is_forwarding, expected_count
):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "scripts")
    records, evidences, keys = (
        importlib.import_module(f"_promises.{name}")
        for name in ("record", "evidence", "rules.keys")
    )
    repeat = {"start": repeat_start, "replied_at": repeat_start + 0.5, "status": 200}
    calls = [
        records.Call("submit", "router", **each)
        for each in (first_call, repeat | {"text": "winner.0 "})
    ]
    evidence = object.__new__(evidences.Evidence)
    evidence.record = records.Record(is_forwarding=is_forwarding)
    runs = {"winner": (0.3, 5)} | {f"extra-{i}": times for i, times in enumerate(extra_runs)}
    evidence.generations = {
        7: [evidences.Generation(name, "home", t[0], False, list(t)) for name, t in runs.items()]
    }
    request = records.Request(7, 1, "tenant", key="key", calls=calls)
    assert len(keys.list_attempt_runs(evidence, request)) == expected_count

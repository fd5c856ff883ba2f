"""The black-box check's limit on the generations of an idempotency key."""

import importlib
from pathlib import Path

import pytest

REFUSED = {"start": 0, "replied_at": 0.8, "status": 503}
ACCEPTED = {"start": 0, "replied_at": 0.8, "status": 200}
BUSY = {"start": 0, "replied_at": 0.8, "status": 429}


def count_attempt_runs(
    monkeypatch,
    first_call,
    repeat_start,
    extra_runs,
    is_forwarding=False,
    faults=(),
    sdk_exchanges=(),
):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "scripts")
    records, evidences, keys = (
        importlib.import_module(f"_promises.{name}")
        for name in ("record", "evidence", "rules.keys")
    )
    repeat = {"start": repeat_start, "replied_at": repeat_start + 0.5, "status": 200}
    calls = [
        records.Call("submit", "m-router-0", **each)
        for each in (first_call, repeat | {"text": "winner.0 "})
    ]
    calls[0].sdk_exchanges = [records.Call("submit", "m-router-0", **e) for e in sdk_exchanges]
    evidence = object.__new__(evidences.Evidence)
    evidence.record = records.Record(
        is_forwarding=is_forwarding,
        faults=[records.Fault(kind, [target], 0.5, 1) for kind, target in faults],
    )
    runs = {"winner": (0.3, 5)} | {f"extra-{i}": times for i, times in enumerate(extra_runs)}
    evidence.generations = {
        7: [evidences.Generation(name, "home", t[0], False, list(t)) for name, t in runs.items()]
    }
    request = records.Request(7, 1, "tenant", key="key", calls=calls)
    return len(keys.list_attempt_runs(evidence, request))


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
    count = count_attempt_runs(monkeypatch, first_call, repeat_start, extra_runs, is_forwarding)
    assert count == expected_count


@pytest.mark.parametrize(
    ("fault", "expected_count"),
    [(("kill", "m-router-0"), 1), (("kill", "m-router-1"), 2), (("stop", "m-router-0"), 2)],
)
def test_only_an_abrupt_fault_of_its_own_router_allows_a_late_stop(
    monkeypatch, fault, expected_count
):
    assert (
        count_attempt_runs(monkeypatch, REFUSED, 2, [(0.2, 3.5)], faults=[fault]) == expected_count
    )


@pytest.mark.parametrize(("refusal_starts", "expected_count"), [([], 3), ([0], 2), ([0, 1], 1)])
def test_each_refused_exchange_of_an_sdk_allows_one_run(
    monkeypatch, refusal_starts, expected_count
):
    exchanges = [REFUSED | {"start": start, "replied_at": start + 0.8} for start in refusal_starts]
    exchanges.append(ACCEPTED | {"start": 1.85, "replied_at": 1.9})
    call, runs = ACCEPTED | {"replied_at": 1.9}, [(0.2, 0.3), (1.2, 1.3)]
    count = count_attempt_runs(monkeypatch, call, 2, runs, sdk_exchanges=exchanges)
    assert count == expected_count

"""`scripts/check-promises` passes a correct record, and finds each violation planted in it."""

import json
import runpy
from pathlib import Path
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

SCRIPT_PATH = Path(__file__).parents[2] / "scripts" / "check-promises"


def build_run():
    reply = {"router": "a-router-0", "status": 200, "request_id": "req_1", "outcome": "completed"}
    reply |= {"text": "x.0 x.1 ", "attempts": [1], "usage": [10, 2, 0]}
    submit = reply | {"operation": "submit", "start": 10, "end": 11, "deadline_s": 0.8}
    fetch = reply | {"operation": "fetch", "start": 20, "end": 21}
    refusal = {"operation": "submit", "router": "a-router-0", "start": 10, "status": 429}
    bill = {"request_id": "req_1", "tenant": "acme", "node_id": "home", "status": "completed"}
    bill |= {"prompt_tokens": 10, "completion_tokens": 2, "cached_tokens": 0}
    bill |= {"finished_at": 11, "is_adjustment": False, "is_estimated": False}
    request = {"output_tokens": 2, "tenant": "acme", "key": "key"}
    requests = [
        request | {"prompt_tokens": 10, "calls": [submit, fetch]},
        request | {"prompt_tokens": 11, "calls": [refusal]},
    ]
    return SimpleNamespace(
        record={"homes": ["home"], "requests": requests},
        fetch=fetch,
        refusal=refusal,
        usage=[bill],
        engine=[{"event": "start", "time_s": 10.1, "run": "x", "prompt_tokens": 10}],
        other_engine=[],
        panel=[{"time_s": 0, "node_id": "home", "budget_watts": 350, "silent": False}],
    )


def append_copy(rows, **changes):
    rows.append(rows[0] | changes)


def overbill_cancel_on_an_old_home(run):
    run.record["old_homes"] = ["home"]
    for call in run.record["requests"][0]["calls"]:
        call.update(outcome="request_cancelled", usage=None)
    run.usage[0].update(status="request_cancelled", completion_tokens=3, is_estimated=True)


def bill_refused_repeat(run):
    append_copy(run.record["requests"][1]["calls"], start=12, status=503)
    append_copy(run.usage, request_id="req_2", prompt_tokens=11)


def refuse_call_beside_a_flood(run):
    flood = {"kind": "flood", "targets": [], "start": 0, "end": 30, "label": "flood: stored"}
    run.record["faults"] = [flood]
    served, refused = run.record["requests"]
    served["fields"] = refused["fields"] = {"stream": True}
    served["calls"][0]["first_token_at"] = 10.2
    run.record["requests"] += [served] * 30
    run.refusal.update(status=503, error_code="journal_unavailable", end=11)


def overlap_attempts_in_a_partition(run):
    run.record["faults"] = [{"kind": "partition", "targets": ["home"], "start": 9, "end": 12}]
    append_copy(run.engine, run="y")
    run.engine += [{"event": "tick", "time_s": time_s} for time_s in (10.2, 10.3)]


def resend_forwarded_request(run):
    run.record["faults"] = [{"kind": "kill", "targets": ["a-router-1"], "start": 10, "end": 12}]
    run.record["is_forwarding"], run.record["requests"][0]["key"] = True, ""
    append_copy(run.engine, run="y")


def move_to_a_resuming_engine(run):
    run.record["faults"] = [{"kind": "pause", "targets": ["other-engine"], "start": 9, "end": 10.5}]
    run.record |= {"ignores_cancels": True, "homes": ["home", "other"]}
    run.other_engine.append(run.engine[0] | {"time_s": 10.5})
    run.engine[0]["run"] = "y"
    append_copy(run.panel, node_id="other")


def fail_request_in_a_restore(run):
    run.record["faults"] = [
        {"kind": kind, "targets": ["a-replica-0"], "start": 10.5, "end": 15}
        for kind in ("data_loss", "kill")
    ]
    for call in run.record["requests"][0]["calls"]:
        call.update(outcome="request_lost", error_code="request_lost", usage=None)
    run.fetch.update(status=410, text="")
    run.usage[0].update(status="request_lost", prompt_tokens=0, completion_tokens=0)


def lose_request_in_a_restore(run):
    fail_request_in_a_restore(run)
    run.usage.clear()


def generate_after_a_restore(run):
    fail_request_in_a_restore(run)
    append_copy(run.engine, run="y", time_s=16)


def keep_deleted_text(run):
    run.fetch.update(operation="delete", outcome="", text="")
    run.record["stored_runs"] = ["x"]


def cancel_request(run, cancelled_at=10.5):
    """The engine's last log record precedes the cancel."""
    calls = run.record["requests"][0]["calls"]
    for call in calls:
        call.update(outcome="request_cancelled", usage=None)
    append_copy(calls, operation="cancel", start=cancelled_at, end=cancelled_at + 0.1, text="")
    run.usage[0].update(status="request_cancelled", finished_at=41)


def erase_undelivered_text_in_a_restore(run):
    run.record["faults"] = [{"kind": "data_loss", "targets": ["a"], "start": 15, "end": 16}]
    request = run.record["requests"][0]
    request["fields"] = {"store": False}
    request["calls"][0].update(outcome="no_capacity", usage=None)
    run.fetch.update(status=410, error_code="request_deleted", outcome="", text="")


def lose_archive_after_a_router_fault(run):
    run.record["faults"] = [{"kind": "kill", "targets": ["a-router-0"], "start": 15, "end": 16}]
    run.fetch.update(status=503, error_code="archive_unavailable", outcome="", text="")


VIOLATIONS = {
    "P1 failure has a cause": lambda run: cancel_request(run, cancelled_at=12),
    "P1 erased only after delivery": erase_undelivered_text_in_a_restore,
    "P1 one outcome": lambda run: run.fetch.update(outcome="request_cancelled"),
    "P1 not lost": lambda run: run.fetch.update(status=404, outcome=""),
    "P2 no splice": lambda run: run.fetch.update(text="x.0 y.1 "),
    "P2 same completion": lambda run: run.fetch.update(text="y.0 y.1 "),
    "P2 no early expiry": lambda run: run.fetch.update(status=410, error_code="request_expired"),
    "P2 one attempt at a time": overlap_attempts_in_a_partition,
    "P3 lease": lambda run: append_copy(run.panel, time_s=7, budget_watts=0),
    "P4 prompt refusal": lambda run: run.refusal.update(replied_at=11),
    "P4 no late start": lambda run: run.engine[0].update(time_s=11.1),
    "P4 refusal runs nothing": lambda run: append_copy(run.engine, run="y", prompt_tokens=11),
    "P5 foreign ID": lambda run: run.fetch.update(is_foreign=True),
    "P5 foreign cache": lambda run: run.fetch.update(usage=[10, 2, 8]),
    "503 has a cause": lambda run: run.refusal.update(status=503, end=11),
    "broken stream has a cause": lambda run: run.fetch.update(transport_error="ClientPayloadError"),
    "move has a cause": lambda run: append_copy(run.engine, run="y"),
    "key has one ID": lambda run: run.fetch.update(operation="submit", request_id="req_2"),
    "runs once per attempt": lambda run: append_copy(run.engine, run="y"),
    "billed once": lambda run: append_copy(run.usage),
    "bill equals usage": lambda run: append_copy(run.usage, is_adjustment=True),
    "refusal is not billed": lambda run: append_copy(run.usage, request_id="req_2"),
    "bill within output": overbill_cancel_on_an_old_home,
    "P5 no starvation": refuse_call_beside_a_flood,
    "P2 store has the text": lambda run: run.record.update(stored_runs=[]),
    "P2 store has no erased text": keep_deleted_text,
}
VIOLATIONS_DURING_FAULTS = {
    "503 has a cause": refuse_call_beside_a_flood,
    "runs once per attempt": resend_forwarded_request,
    "refusal is not billed": bill_refused_repeat,
    "move has a cause": move_to_a_resuming_engine,
    "P1 survives a restore": lose_request_in_a_restore,
    "no run after a restore": generate_after_a_restore,
}


@pytest.mark.parametrize(
    ("rule", "plant_violation"),
    [
        (None, None),
        (None, fail_request_in_a_restore),
        (None, cancel_request),
        ("503 has a cause", lose_archive_after_a_router_fault),
        *VIOLATIONS.items(),
        *VIOLATIONS_DURING_FAULTS.items(),
    ],
)
def test_only_a_planted_violation_fails_the_check(monkeypatch, tmp_path, rule, plant_violation):
    run, directory = build_run(), tmp_path / "random-1"
    if plant_violation:
        plant_violation(run)
    directory.mkdir()
    files = {"record.json": [run.record], "usage.jsonl": run.usage, "finished": []}
    files |= {"home-engine.jsonl": run.engine, "panel.jsonl": run.panel}
    files["other-engine.jsonl"] = run.other_engine
    for name, rows in files.items():
        (directory / name).write_text("\n".join(map(json.dumps, rows)))
    monkeypatch.syspath_prepend(SCRIPT_PATH.parent)
    command = runpy.run_path(str(SCRIPT_PATH))["main"]

    result = CliRunner().invoke(command, ["random", "--output-directory", str(tmp_path)])

    assert (f"VIOLATION {rule}:" if rule else "PASS random-1") in result.output
    assert result.exit_code == (1 if rule else 0)

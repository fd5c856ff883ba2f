"""Builders of scenarios and of correct history records, which tests then corrupt."""

from typing import Any

import msgspec

from hearthline.testbed.history import Call, EngineRun, EventSpan, RequestRecord, TextSpan
from hearthline.testbed.plan import Plan, build_plan
from hearthline.testbed.scenario import Scenario

GPU_CLASS = {
    "name": "gpu",
    "share": 1.0,
    "slots": 4,
    "prefill_tokens_per_s": 5000,
    "decode_tokens_per_s": 100,
    "decode_slowdown_per_stream": 0.05,
    "idle_watts": 50,
    "watts_per_slot": 50,
}
NODE_ID = "m-node-0"


def create_scenario_table(**keys: Any) -> dict[str, Any]:
    metros = [{"name": "m", "nodes": 4, "routers": 2}]
    return {"duration_s": 200, "gpu_classes": [GPU_CLASS], "metros": metros, **keys}


def create_plan(**keys: Any) -> Plan:
    return build_plan(msgspec.convert(create_scenario_table(**keys), Scenario))


def create_stream(
    run: str = "a", start: int = 0, end: int = 10, attempt: int = 1, **fields: Any
) -> Call:
    """Return a call with the tokens `start` to `end` of `run`, one in each event."""
    defaults = {
        "kind": "submit",
        "router_id": "m-router-0",
        "started_at": 10.0,
        "ended_at": 11.0,
        "result": "completed",
        "http_status": 200,
        "first_token_at": 10.1,
        "last_token_at": 11.0,
        "text": [TextSpan(run, start, end - start)],
        "events": [EventSpan(attempt, start, end - start)],
    }
    return Call(**defaults | fields)


def create_check(run: str = "a", token_count: int = 10) -> Call:
    return create_stream(run, 0, token_count, kind="check", events=[], ended_at=100.0)


def create_error(kind: str, http_status: int, code: str, **fields: Any) -> Call:
    empty = {"text": [], "events": [], "first_token_at": None, "last_token_at": None}
    return create_stream(
        kind=kind, result="error", http_status=http_status, error_code=code, **empty | fields
    )


def create_record(*calls: Call, **fields: Any) -> RequestRecord:
    defaults = {
        "label": "r0",
        "metro": "m",
        "tenant": "t",
        "prompt_tokens": 100,
        "output_tokens": 10,
        "is_streaming": True,
        "scheduled_at": 10.0,
        "sent_at": 10.0,
        "request_id": "id0",
        "acknowledged_at": 10.05,
        "deadline_ms": 800,
        "calls": list(calls),
    }
    return RequestRecord(**defaults | fields)


def create_refusal(ended_at: float = 10.05, **fields: Any) -> RequestRecord:
    call = create_error("submit", 429, "fleet_busy", ended_at=ended_at)
    return create_record(call, **{"request_id": None, "acknowledged_at": None} | fields)


def create_run(start: float = 10.05, end: float = 11.0, **fields: Any) -> EngineRun:
    defaults = {"node_id": NODE_ID, "gpu_index": 0, "run": "a", "label": "r0"}
    return EngineRun(started_at=start, intervals=[(start, end)], **defaults | fields)

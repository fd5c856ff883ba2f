"""`scripts/check-promises` finds each violation planted in a record of the accounts scenarios."""

import importlib
import json
from pathlib import Path
from types import SimpleNamespace

import pytest

SCRIPTS_PATH = Path(__file__).parents[2] / "scripts"


def build_exchange(operation, start, body=None, status=200):
    fields = {"operation": operation, "router": "a-router-0", "status": status, "body": body}
    return fields | {"start": start, "end": start + 1}


def build_read(start, *texts):
    return build_exchange("read", start, {"data": [{"content": [{"text": t}]} for t in texts]})


def build_bill(request_id, tenant, cost_nano_usd, batch_id=""):
    bill = {"request_id": request_id, "tenant": tenant, "batch_id": batch_id, "node_id": "home"}
    bill |= {"prompt_tokens": 1, "completion_tokens": 1, "cached_tokens": 0, "finished_at": 11}
    bill |= {"metro": "a", "is_estimated": False}
    return bill | {"status": "completed", "is_adjustment": False, "cost_nano_usd": cost_nano_usd}


def build_output(*custom_ids, text="x.0 "):
    usage = {"prompt_tokens": 1, "completion_tokens": 1}
    body = {"id": "req_line", "choices": [{"message": {"content": text}}], "usage": usage}
    return "\n".join(json.dumps({"custom_id": c, "response": {"body": body}}) for c in custom_ids)


def build_costs(start, value):
    body = {"data": [{"results": [{"amount": {"value": value}}]}]}
    return build_exchange("umbrella costs", start, body)


def build_run():
    """Return a correct run with a batch of one line, and a conversation of one turn."""
    state = {"id": "batch_1", "status": "completed"}
    state["request_counts"] = {"total": 1, "completed": 1, "failed": 0}
    output = build_exchange("output", 14, build_output("1"))
    exchanges = [build_exchange(name, 10, state) for name in ("create", "poll", "poll")]
    line = {"label": 1, "text": "a.0 ", "output_tokens": 1, "is_invalid": False}
    batch = {"lines": [line], "input_text": "", "exchanges": [*exchanges, output]}
    call = {"operation": "submit", "router": "a-router-0", "start": 10, "end": 11, "status": 200}
    call |= {"request_id": "req_turn", "outcome": "completed", "text": "y.0 ", "attempts": [1]}
    call["usage"] = [1, 1, 0]
    turn = {"prompt_tokens": 2, "output_tokens": 1, "tenant": "umbrella", "calls": [call]}
    conversation = {"id": "conv_1", "additions": [{"text": "b.0 ", "turn": turn}]}
    conversation["reads"] = [build_read(12, "b.0 ", "y.0 ")]
    totals = ["tenant,soylent,1,1,0,3000", "tenant,umbrella,1,1,0,6000", "home,home,2,2,0,9000"]
    header = "group,name,prompt_tokens,completion_tokens,cached_tokens,cost_nano_usd"
    accounts = {"batches": [batch], "batch_list": [state], "conversations": [conversation]}
    accounts |= {"usage_queries": [build_costs(20, 6e-6)], "key_histories": []}
    accounts["totals_csv"] = "\n".join([header, *totals])
    accounts["payouts_csv"] = "home,prompt_tokens,completion_tokens\nhome,2,2"
    refusal = {"operation": "submit", "router": "a-router-0", "start": 10, "status": 429}
    request = {"prompt_tokens": 10, "output_tokens": 1, "tenant": "hooli", "calls": [refusal]}
    start = {"event": "start", "time_s": 10.1, "prompt_tokens": 1}
    return SimpleNamespace(
        record={
            "homes": ["home"],
            "requests": [request],
            "accounts": accounts,
            "stored_runs": ["a", "b", "x", "y"],
        },
        accounts=accounts,
        batch=batch,
        output=output,
        conversation=conversation,
        call=call,
        refusal=refusal,
        usage=[
            build_bill("req_line", "soylent", 3000, "batch_1"),
            build_bill("req_turn", "umbrella", 6000),
        ],
        engine=[start | {"run": "x", "user": "1"}, start | {"run": "y", "user": "2"}],
    )


def accept_above_the_rate_limit(run):
    run.refusal["status"] = 200
    run.record["requests"] *= 7


def refuse_below_the_spend_limit(run):
    refusal = run.refusal | {"error_code": "organization_spend_limit_exceeded"}
    requests = run.record["requests"]
    requests.append(requests[0] | {"tenant": "vandelay", "calls": [refusal]})


def delete_conversation(run):
    run.conversation["deletions"] = [build_exchange("delete", 10.5)]


def add_read(run, *texts):
    run.conversation["reads"].append(build_read(14, *texts))


VIOLATIONS = {
    "line has one result": lambda run: run.output.update(body=build_output("1", "1")),
    "batch counts its results": lambda run: run.output.update(body=""),
    "line has its own answer": lambda run: run.output.update(body=build_output("1", text="y.0 ")),
    "line is billed once": lambda run: run.usage.append(run.usage[0] | {"request_id": "req_2"}),
    "batch ends": lambda run: run.accounts["batch_list"][0].update(status="in_progress"),
    "batch is listed once": lambda run: run.accounts["batch_list"].append({"id": "batch_2"}),
    "deleted file is erased": lambda run: run.batch["exchanges"].append(
        build_exchange("delete", 20)
    ),
    "confirmed item is present once": add_read,
    "conversation has no other item": lambda run: add_read(run, "b.0 ", "y.0 ", "y.0 "),
    "turn has its answer": lambda run: add_read(run, "b.0 ", "x.0 "),
    "items keep their order": lambda run: add_read(run, "y.0 ", "b.0 "),
    "refused turn is absent": lambda run: run.call.update(status=503, request_id="", outcome=""),
    "turn sees its history": lambda run: run.call.update(usage=[3, 1, 0]),
    "deleted item is gone": delete_conversation,
    "deleted item is erased": delete_conversation,
    "billed once": lambda run: run.usage.pop(),
    "refusal is not billed": lambda run: run.usage.append(run.usage[1] | {"request_id": "req_2"}),
    "cost follows the price": lambda run: run.usage[0].update(cost_nano_usd=6000),
    "totals equal the export": lambda run: run.usage.pop(),
    "usage is never partial": lambda run: run.accounts["usage_queries"].extend(
        [build_costs(22, 0), build_costs(24, 6e-6)]
    ),
    "usage equals the export": lambda run: run.accounts.update(usage_queries=[build_costs(20, 0)]),
    "home is paid at most the bill": lambda run: run.usage.pop(),
    "home is paid": lambda run: run.accounts.update(payouts_csv=""),
    "rate limit holds": accept_above_the_rate_limit,
    "spend limit holds": lambda run: run.usage.extend(
        build_bill(f"req_{i}", "vandelay", 10**7) for i in range(9)
    ),
    "no early spend refusal": refuse_below_the_spend_limit,
    "revoked key is refused": lambda run: run.accounts["key_histories"].append(
        [build_exchange("revoke", 10), build_exchange("use", 12)]
    ),
}


@pytest.mark.parametrize("rule", [None, *VIOLATIONS])
def test_only_a_planted_violation_fails_the_check(monkeypatch, tmp_path, rule):
    run = build_run()
    if rule:
        VIOLATIONS[rule](run)
    panel = [{"time_s": 0, "node_id": "home", "budget_watts": 350, "silent": False}]
    files = {"record.json": [run.record], "usage.jsonl": run.usage}
    for name, rows in (files | {"home-engine.jsonl": run.engine, "panel.jsonl": panel}).items():
        (tmp_path / name).write_text("\n".join(map(json.dumps, rows)))
    monkeypatch.syspath_prepend(SCRIPTS_PATH)

    has_passed, report = importlib.import_module("_promises.report").build_report(tmp_path)

    assert has_passed == (rule is None), report
    assert rule is None or f"VIOLATION {rule}:" in report

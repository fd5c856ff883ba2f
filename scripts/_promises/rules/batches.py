"""docs/batches.md: each line has one result, and exactly the output lines are billed."""

import json
from collections import Counter

from _promises.deployment import BATCH_TENANT

from .common import build_expected_text, find_deletion_times
from .outcomes import MAX_ATTEMPTS

RECEIPT_DELAY_S = 3
"""A feeder writes its results about once a second, and then sends their receipts."""


def check_batches(verdicts, evidence):
    accounts, batch_ids = evidence.record.accounts, []
    for batch in accounts.batches:
        for exchange in batch.exchanges:
            verdicts.check_rule("no internal error", exchange.status != 500, exchange)
        ids = {each.body["id"] for each in batch.list_exchanges("create", status=200)}
        verdicts.check_rule("batch key has one ID", len(ids) == 1, batch.exchanges[-1], ids)
        batch_ids += ids
        if ids and (state := check_states(verdicts, batch)):
            results = check_files(verdicts, batch, state)
            check_results(verdicts, evidence, batch, state, results)
            check_bills(verdicts, evidence, state, results["output"])
            check_erasure(verdicts, evidence, batch, results["output"])
    listed_ids = [each["id"] for each in accounts.batch_list]
    verdicts.check_rule("batch is listed once", sorted(listed_ids) == sorted(batch_ids), listed_ids)
    for row in evidence.list_usage_rows(BATCH_TENANT):
        verdicts.check_rule("batch bill has a batch", row["batch_id"] in batch_ids, row)


def check_states(verdicts, batch):
    """Return the batch's final state, or None if it has not ended."""
    for exchange in batch.list_exchanges("foreign"):
        verdicts.check_rule("P5 foreign batch", exchange.status in (0, 404, 503), exchange)
    for exchange in batch.list_exchanges("poll"):
        verdicts.check_rule("batch is not lost", exchange.status in (0, 200, 429, 503), exchange)
    states = [each.body for each in batch.list_exchanges("poll", status=200)]
    allowed = ["completed", "cancelled"] if batch.list_exchanges("cancel") else ["completed"]
    final_states = [state for state in states if state["status"] in allowed]
    # The last poll follows the last fault. The client's own loop must have seen the end before.
    has_ended = len(final_states) == 2 and final_states == states[-2:]
    verdicts.check_rule("batch ends", has_ended, states[-2:])
    if not has_ended:
        return None
    verdicts.check_rule("batch stays final", states[-1] == states[-2], states[-2:])
    return states[-1]


def check_files(verdicts, batch, state):
    """Return the rows of the output file and of the error file."""
    started_at, confirmed_at = find_deletion_times(batch.list_exchanges("delete"))
    texts = {}
    for name in ("input", "output", "error"):
        for each in batch.list_exchanges(name):
            if each.start > confirmed_at:
                verdicts.check_rule("deleted file is gone", each.status != 200, state["id"], name)
            elif each.end < started_at:
                verdicts.check_rule("file is not lost", each.status in (0, 200, 429, 503), each)
        contents = [each.body for each in batch.list_exchanges(name, status=200)]
        contents += [batch.input_text] * (name == "input")
        verdicts.check_rule("file is unchanged", len(set(contents)) <= 1, state["id"], name)
        texts[name] = contents[0] if contents else ""
    return {name: list(map(json.loads, texts[name].splitlines())) for name in ("output", "error")}


def get_answer(row):
    """Return the text, the prompt tokens and the completion tokens of an output row."""
    body = row["response"]["body"]
    usage = body["usage"]
    if "choices" in body:
        text = body["choices"][0]["message"]["content"]
        return text, usage["prompt_tokens"], usage["completion_tokens"]
    text = "".join(part["text"] for item in body["output"] for part in item["content"])
    return text, usage["input_tokens"], usage["output_tokens"]


def has_documented_cause(evidence, state, line, row):
    generations = evidence.generations[line.label]
    match (row["error"] or row["response"]["body"]["error"])["code"]:
        case "batch_cancelled":
            return state["status"] == "cancelled"
        case "engine_crashed":
            return sum(not generation.has_stopped for generation in generations) >= 2
        case "attempts_exhausted":
            return len(generations) >= MAX_ATTEMPTS
    return line.is_invalid and row["response"]["status_code"] == 400


def check_results(verdicts, evidence, batch, state, results):
    lines = {str(line.label): line for line in batch.lines}
    result_counts = Counter(row["custom_id"] for rows in results.values() for row in rows)
    for custom_id in lines.keys() | result_counts.keys():
        is_single = custom_id in lines and result_counts[custom_id] == 1
        verdicts.check_rule(
            "line has one result", is_single, state["id"], state["status"], custom_id
        )
    counts = {"completed": len(results["output"]), "failed": len(results["error"])}
    is_equal = state["request_counts"] == counts | {"total": len(lines)}
    verdicts.check_rule("batch counts its results", is_equal, state, counts)
    for row in results["output"]:
        if line := lines.get(row["custom_id"]):
            answers = [
                build_expected_text(generation.name, line.output_tokens)
                for generation in evidence.generations[line.label]
            ]
            verdicts.check_rule("line has its own answer", get_answer(row)[0] in answers, row)
    for row in results["error"]:
        if line := lines.get(row["custom_id"]):
            has_cause = has_documented_cause(evidence, state, line, row)
            verdicts.check_rule("line's failure has a cause", has_cause, row)


def may_have_lost_receipt(evidence, text):
    """A journal's recovery loses the receipts that its metro had not archived."""
    return any(
        evidence.list_faults(
            f"{each.home.partition('-')[0]}-replica-",
            each.start,
            each.active_times[-1] + RECEIPT_DELAY_S,
            ["data_loss"],
        )
        for generations in evidence.generations.values()
        for each in generations
        if text.startswith(f"{each.name}.")
    )


def check_bills(verdicts, evidence, state, output_rows):
    answers = {row["response"]["body"]["id"]: get_answer(row) for row in output_rows}
    expected = {request_id: answer[1:] for request_id, answer in answers.items()}
    rows = [row for row in evidence.list_usage_rows() if row["batch_id"] == state["id"]]
    for request_id in expected.keys() | {row["request_id"] for row in rows}:
        bills = [
            (row["tenant"], row["batch_id"], (row["prompt_tokens"], row["completion_tokens"]))
            for row in evidence.usage[request_id]
        ]
        is_equal = bills == [(BATCH_TENANT, state["id"], expected.get(request_id))]
        is_lost = not bills and may_have_lost_receipt(evidence, answers[request_id][0])
        verdicts.check_rule(
            "line is billed once", is_equal or is_lost, request_id, expected.get(request_id), bills
        )


def check_erasure(verdicts, evidence, batch, output_rows):
    stored_runs, label = evidence.record.stored_runs, f"batch of line {batch.lines[0].label}"
    if not batch.list_exchanges("delete"):
        names = {get_answer(row)[0].partition(".")[0] for row in output_rows}
        verdicts.check_rule("store has the batch's text", names <= stored_runs, label)
        return
    names = {each.name for line in batch.lines for each in evidence.generations[line.label]}
    # An upload without a reply can have stored a file whose ID the client does not know.
    if len(batch.list_exchanges("upload")) == 1:
        names |= {line.text.partition(".")[0] for line in batch.lines}
    verdicts.check_rule(
        "deleted file is erased", not names & stored_runs, label, names & stored_runs
    )

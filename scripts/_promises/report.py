"""The result of one run: violations, how often each promise was checked, and figures."""

import datetime
from collections import Counter

from .evidence import Evidence
from .record import read_json_lines
from .rules import apply_rules
from .verdicts import Verdicts

FIRST_TOKEN_S, DETECTION_S, RETURN_S, EXAMPLE_COUNT = 0.8, 2, 8, 3


def list_sdk_calls(evidence, start, end, has_key=False, has_retries=False):
    return [
        request.calls[0]
        for request in evidence.record.requests
        if request.sdk_retries is not None
        and (bool(request.key), bool(request.sdk_retries)) == (has_key, has_retries)
        and start <= request.calls[0].start < end
    ]


def describe_calls(calls):
    on_time_count = sum(
        call.outcome == "completed" and call.first_token_at - call.start <= FIRST_TOKEN_S
        for call in calls
    )
    waits = {}
    for call in calls:
        result = call.outcome or f"{call.status} {call.error_code or call.transport_error}"
        waits.setdefault(result, []).append((call.first_token_at or call.end) - call.start)
    results = [
        f"{len(times)} {result}, longest wait {max(times):.2f} s" for result, times in waits.items()
    ]
    return "; ".join([f"{on_time_count} of {len(calls)} on time", *results])


def count_session_ends(evidence, start, end):
    """Count the log lines that report an ended or resigned session."""
    return sum(
        any(text in row["message"] for text in ("session", "other routers take over"))
        and start <= datetime.datetime.fromisoformat(row["timestamp"]).timestamp() < end
        for path in evidence.directory.glob("*-router-*.log")
        for row in read_json_lines(path)
    )


def measure_fault(verdicts, evidence, fault):
    """Yield the figures of a labelled fault, and check the promises that only apply to it."""
    requests, subject = evidence.record.requests, fault.label.partition(":")[0]
    start, end = (
        (fault.start + DETECTION_S, fault.end)
        if subject in ("metro", "flood")
        else (fault.start, fault.end + RETURN_S)
    )
    if subject == "flood":
        calls = [
            request.calls[0]
            for request in requests
            if request.tenant != "initech"
            and start <= request.calls[0].start < end
            and request.fields.get("service_tier") != "flex"
            and request.fields.get("stream")
            and not request.deadline_ms
        ]
        misses = Counter(
            call.error_code or call.transport_error or "late"
            for call in calls
            if not 0 < call.first_token_at - call.start <= FIRST_TOKEN_S
        )
        verdicts.check_rule("P5 no starvation", calls and not misses, fault.label, misses)
        yield f"{misses.total()} of the other tenants' {len(calls)} streams were late or refused"
        return
    yield f"no key: {describe_calls(list_sdk_calls(evidence, start, end))}"
    yield f"key: {describe_calls(list_sdk_calls(evidence, start, end, has_key=True))}"
    yield f"SDK retries: {describe_calls(list_sdk_calls(evidence, start, end, has_retries=True))}"
    if subject != "metro":
        calls = [request.calls[0] for request in requests if request.sdk_retries is not None]
        streams = [
            call for call in calls if call.status == 200 and call.start < end and call.end > start
        ]
        for call in streams:
            verdicts.check_rule(
                "forwarded stream continues",
                call.outcome == "completed",
                fault.label,
                call.request_id,
                call.error_code,
                call.transport_error,
            )
        broken_count = sum(call.outcome != "completed" for call in streams)
        yield f"{broken_count} of {len(streams)} streams broke"
    if subject == "links":
        verdicts.check_rule(
            "dark links end no session", not count_session_ends(evidence, start, end)
        )


def build_report(directory):
    """Return whether the run in `directory` passed, and its report."""
    evidence, verdicts, lines = Evidence(directory), Verdicts(), []
    apply_rules(verdicts, evidence)
    for fault in evidence.record.faults:
        if fault.label and fault.kind != "data_loss":  # That loses the running streams (K6).
            lines += [f"{fault.label}, {line}" for line in measure_fault(verdicts, evidence, fault)]
    for heading, failures in (
        ("CPU STARVATION", verdicts.starved_misses),
        ("VIOLATION", verdicts.violations),
    ):
        for rule, details in failures.items():
            lines.append(f"{heading} {rule}: {len(details)} of {verdicts.check_counts[rule]}")
            lines += [f"  {detail}" for detail in details[:EXAMPLE_COUNT]]
    counts = sorted(verdicts.check_counts.items())
    (directory / "checks.txt").write_text("".join(f"{rule}: {count}\n" for rule, count in counts))
    requests = evidence.record.requests
    acknowledged_count = sum(bool(request.get_id()) for request in requests)
    result = (
        "FAIL" if verdicts.violations else "INCONCLUSIVE" if verdicts.starved_misses else "PASS"
    )
    summary = (
        f"{result} {directory.name}: "
        f"{acknowledged_count} of {len(requests)} requests acknowledged, "
        f"{len(evidence.record.faults)} faults, {verdicts.check_counts.total()} checks"
    )
    return result == "PASS", "\n  ".join([summary, *lines])

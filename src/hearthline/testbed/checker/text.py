"""P2: a stream comes from one attempt, and every fetch returns the same completion.

Token i of a run is `<run>.<i> `, so the text alone shows a splice, a gap or a repeat.
"""

from collections.abc import Container, Iterator, Sequence

from hearthline.testbed.checker.violation import Violation, create_violation
from hearthline.testbed.history import Call, EngineRun, RequestRecord, TextSpan
from hearthline.testbed.outcomes import ABANDONED_CODE

_Finding = tuple[str, str]
"""A violation's kind, and what the call got."""

_MAX_DESCRIBED_SPANS = 4


def check_text(
    record: RequestRecord, runs: Sequence[EngineRun], logged_tags: Container[str]
) -> Iterator[Violation]:
    """Yield the violations of P2 by one request.

    `runs` are this request's, and `logged_tags` has the runs of all requests.
    """
    streamed: list[TextSpan] = []
    completed_run: str | None = None
    abandoned_runs: list[str] = []
    for call in record.calls:
        findings = list(_check_envelope(call))
        # Only a resume with a cursor continues the text that the client holds.
        text = _join_spans(streamed, call.text) if call.requested_sequence else call.text
        if call.text or call.result == "completed":
            findings += _check_spans(text, call, record.output_tokens)
        if call.kind in ("submit", "resume") and (call.events or call.text):
            streamed = text
        if call.error_code == ABANDONED_CODE and (call.events or call.requested_sequence):
            abandoned_runs += [span.run for span in streamed]

        for span in call.text:
            if span.run in logged_tags and all(run.run != span.run for run in runs):
                findings.append(("wrong_answer", f"got the run {span.run} of another request"))
        if call.result == "completed" and len(text) == 1:
            run_tag = text[0].run
            if completed_run not in (None, run_tag):
                finding = f"got the run {run_tag} after a completion with the run {completed_run}"
                findings.append(("different_completion", finding))
            if run_tag in abandoned_runs:
                finding = f"completed with the run {run_tag}, which had been abandoned"
                findings.append(("abandoned_attempt_completed", finding))
            completed_run = completed_run or run_tag
        for kind, finding in findings:
            yield create_violation("P2", kind, record, call, finding)


def _check_envelope(call: Call) -> Iterator[_Finding]:
    if call.foreign_id is not None:
        yield "wrong_id", f"got a response with the ID {call.foreign_id!r}"
    if not call.events:
        return
    first = call.events[0]
    if len(call.events) > 1 or call.requested_attempt not in (None, first.attempt):
        attempts = {span.attempt for span in call.events} | {
            call.requested_attempt or first.attempt
        }
        if len(attempts) > 1:
            yield "mixed_attempts", f"mixed the attempts {sorted(attempts)}"
            return
    if len(call.events) > 1 or first.first_sequence != call.requested_sequence:
        ranges = [
            f"{span.first_sequence}..{span.first_sequence + span.event_count - 1}"
            for span in call.events[:_MAX_DESCRIBED_SPANS]
        ]
        finding = f"got the events {ranges}, expected one range from {call.requested_sequence}"
        yield "wrong_sequence", finding


def _check_spans(text: Sequence[TextSpan], call: Call, output_tokens: int) -> Iterator[_Finding]:
    if len(text) > 1 or (text and (text[0].first_index or not text[0].run)):
        run_tags = {span.run for span in text}
        kind = "spliced_text" if len(run_tags) > 1 else "gap_or_repeat"
        tokens = [
            f"{span.run}.{span.first_index}..{span.first_index + span.token_count - 1}"
            if span.run
            else "malformed"
            for span in text[:_MAX_DESCRIBED_SPANS]
        ]
        yield "malformed_text" if "" in run_tags else kind, f"left the client with {tokens}"
        return
    token_count = text[0].token_count if text else 0
    if token_count > output_tokens or (call.result == "completed" and token_count < output_tokens):
        yield "wrong_length", f"ended with {token_count} tokens, expected {output_tokens}"


def _join_spans(head: list[TextSpan], tail: list[TextSpan]) -> list[TextSpan]:
    if head and tail:
        last, first = head[-1], tail[0]
        if (last.run, last.first_index + last.token_count) == (first.run, first.first_index):
            joined = TextSpan(last.run, last.first_index, last.token_count + first.token_count)
            return [*head[:-1], joined, *tail[1:]]
    return head + tail

"""Checks that need to see every transaction and message, which only a simulation can.

The history checker compares what clients saw with each other and with the engines' logs. The audit
adds what the journal really held at each moment.
"""

import functools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from http import HTTPStatus

import msgspec

from hearthline.billing.usage import (
    COMPLETED_STATUS,
    NEVER_FETCHED_STATUS,
    OutcomeSummary,
    UsageRecord,
)
from hearthline.journal.queue import StoredBill
from hearthline.journal.records import Outcome, Record, Work
from hearthline.protocol.link import Message
from hearthline.protocol.messages import Grant
from hearthline.router.requests.outcomes import was_refused
from hearthline.store import keys
from hearthline.store.interface import Result, Transaction
from hearthline.store.values import decode_value
from hearthline.testbed.checker.violation import Promise, Violation, create_violation
from hearthline.testbed.history import Call, RequestRecord, format_submission_label
from hearthline.testbed.outcomes import reports_failure
from hearthline.testbed.simulator.api import extract_text
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.network import SimulatedLink
from hearthline.testbed.simulator.scheduler import Process
from hearthline.testbed.simulator.usage import predict_usage

_REFUSAL_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)
RECEIPT_DELAY_S = 0.5
"""The time within which a reply is billed, without a fault.

A run must outlast its replies by it.
"""


@dataclass(slots=True)
class RequestTrace:
    """Every version of one request in the journal. Times are wall times without skew."""

    metro: str
    records: list[tuple[float, Record]] = field(default_factory=list)
    outcome: Outcome | None = None
    finished_at: float = float("inf")
    summary: OutcomeSummary | None = None


class Audit:
    """Observes each transaction and message of a cluster, and records violations."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.traces: dict[str, RequestTrace] = {}
        self.violations: list[Violation] = []
        self._cluster = cluster
        self._granted: set[tuple[str, int]] = set()
        self._created_ids_by_claim: dict[tuple[str, bytes], str] = {}
        self._first_ids_by_repeat: dict[str, str] = {}
        self._unkeyed_ids_by_label: dict[str, str] = {}
        self._processes: dict[Process, None] = {}
        self._lost_receipts: set[tuple[str, str]] = set()
        """The router ID and the request ID of each receipt that was pending at a router's exit."""
        self._usage: dict[str, list[UsageRecord]] | None = None
        """The result of `predict_usage`, until the next call of either store."""
        self._ids_by_key: dict[tuple[str, str], str] = {}
        cluster.transport.key_observers.append(self._observe_key)
        cluster.fabric.observers.append(self._observe_message)
        cluster.object_service.observers.append(lambda *_: setattr(self, "_usage", None))
        for journal in cluster.journals.values():
            journal.observers.append(self._observe_transaction)

    def check_calls(self, record: RequestRecord, *, may_be_deleted: bool) -> Iterator[Violation]:
        """Compare what one client was told with what had been committed by then."""
        for index, call in enumerate(record.calls):
            request_id = self._unkeyed_ids_by_label.get(format_submission_label(record, index))
            is_refusal = call.kind == "submit" and call.http_status in _REFUSAL_STATUSES
            if is_refusal and request_id and request_id != record.request_id:
                yield from self._check_refusal(record, call, request_id)
        if record.request_id is None or record.acknowledged_at is None:
            return
        trace = self.traces.get(record.request_id)
        if trace is None or trace.records[0][0] > record.acknowledged_at:
            finding = "was acknowledged before its record was committed"
            yield create_violation("P1", "early_acknowledgement", record, record.calls[0], finding)
            return
        for call in record.calls:
            for promise, kind, finding in _check_call(call, trace, may_be_deleted=may_be_deleted):
                yield create_violation(promise, kind, record, call, finding)
            if call.result == "completed" and self._is_bill_missing(call, record.request_id):
                finding = "got a completion that was never billed"
                yield create_violation("P1", "unbilled_completion", record, call, finding)

    def check_usage(self) -> None:
        """Require exactly one usage record, with the same status, for each outcome.

        It may also have one adjustment. `check_calls` requires that a delivered one is billed.
        """
        records = [record for each in self._predict_usage().values() for record in each]
        billed = Counter(
            (each.request_id, each.status.replace(NEVER_FETCHED_STATUS, COMPLETED_STATUS))
            for each in records
            if not each.is_adjustment
        )
        expected = Counter(
            (request_id, trace.outcome.failure.code if trace.outcome.failure else COMPLETED_STATUS)
            for request_id, trace in self.traces.items()
            if trace.outcome and not was_refused(trace.outcome)
        )
        if billed != expected:
            evidence = f"missing {list(expected - billed)}, surplus {list(billed - expected)}"
            self.add_violation("P1", "wrong_usage", evidence)
        adjusted_ids = Counter(each.request_id for each in records if each.is_adjustment)
        for request_id, trace in self.traces.items():
            max_tokens = trace.summary.max_tokens if trace.summary else 0
            if adjusted_ids[request_id] > 1 or self._count_billed_tokens(request_id) > max_tokens:
                evidence = f"surplus usage {self._predict_usage()[request_id]}"
                self.add_violation("P1", "wrong_usage", evidence)

    def is_billed_in_full(self, request_id: str) -> bool:
        """Return whether a completion is billed, or will be without any further delivery."""
        summary, records = self.traces[request_id].summary, self._predict_usage().get(request_id)
        if not (summary and records and records[0].status == COMPLETED_STATUS):
            return False
        return self._count_billed_tokens(request_id) == summary.max_tokens

    def forget_keys(self) -> None:
        """Allow the idempotency keys that have been used so far to run again, as after expiry."""
        self._created_ids_by_claim.clear()
        self._ids_by_key.clear()

    def add_violation(self, promise: Promise, kind: str, evidence: str) -> None:
        now = self._cluster.runtime.get_wall_time()
        self.violations.append(Violation(promise, kind, evidence, now))

    def _is_bill_missing(self, call: Call, request_id: str) -> bool:
        """Return whether a delivered request lacks its bill without an excuse.

        The bill follows the reply, so it is lost if the router ends with the receipt pending.
        """
        is_lost = (call.router_id, request_id) in self._lost_receipts
        return not (is_lost or self.is_billed_in_full(request_id))

    def _predict_usage(self) -> dict[str, list[UsageRecord]]:
        if self._usage is None:
            self._usage = predict_usage(self._cluster)
        return self._usage

    def _count_billed_tokens(self, request_id: str) -> int:
        return sum(each.completion_tokens for each in self._predict_usage().get(request_id, ()))

    def _record_exit(self, router_id: str) -> None:
        service = self._cluster.routers[router_id].router.service
        self._lost_receipts.update((router_id, each) for each in service.list_pending_receipts())

    def _check_refusal(
        self, record: RequestRecord, call: Call, request_id: str
    ) -> Iterator[Violation]:
        if self.is_billed_in_full(request_id):
            finding = f"was refused, but billed as {request_id}"
            yield create_violation("P1", "billed_refusal", record, call, finding)

    def _observe_key(self, router_id: str, key: str, request_id: str) -> None:
        """Check that clients get only one request for `key`.

        With forwarding, several metros may create a request, but clients learn only one.
        """
        metro = self._cluster.hosts[router_id].metro
        scope = "" if self._cluster.plan.scenario.forwarding else metro
        if (first_id := self._ids_by_key.setdefault((scope, key), request_id)) != request_id:
            evidence = f"clients got {first_id} and {request_id} for the key {key}"
            self.add_violation("P1", "key_used_twice", evidence)

    def _observe_message(self, link: SimulatedLink, message: Message) -> None:
        if type(message) is not Grant:
            return
        key = message.request_id, message.attempt
        if key in self._granted:
            self.add_violation("P2", "repeated_grant", f"{key} was granted twice")
        self._granted.add(key)

    def _observe_transaction(
        self, sender: Process, transaction: Transaction, result: Result
    ) -> None:
        metro, self._usage = self._cluster.hosts[sender.name].metro, None
        if sender not in self._processes:
            self._processes[sender] = None
            sender.exit_callbacks[functools.partial(self._record_exit, sender.name)] = None
        for key, value in transaction.puts if result.is_applied else ():
            request_id = key.partition(b"/")[2].decode(errors="replace")
            if key.startswith(keys.RECORD):
                trace = self.traces.setdefault(request_id, RequestTrace(metro))
                self._observe_record(sender, request_id, trace, decode_value(value, Record))
            elif key.startswith(keys.OUTCOME):
                self._observe_outcome(sender, request_id, decode_value(value, Outcome))
            elif key.startswith(keys.WORK):
                self._observe_work(metro, decode_value(value, Work), result)
            elif key.startswith(keys.BILL) and (trace := self.traces[request_id]).summary is None:
                trace.summary = decode_value(value, StoredBill).bill.summary

    def _observe_work(self, metro: str, work: Work, result: Result) -> None:
        """Check the creation of a request against earlier ones.

        After a stale read, an archived key's repeat is created, and refused for its filter.
        """
        has_filter = any(each.key.startswith(keys.CLAIM_FILTER) for each in result.entries)
        request_id, claim = work.info.request_id, (metro, work.info.idempotency_hash)
        if not work.info.idempotency_hash:
            self._unkeyed_ids_by_label[msgspec.json.decode(work.prompt.body)["fake_label"]] = (
                request_id
            )
        elif (first_id := self._created_ids_by_claim.setdefault(claim, request_id)) != request_id:
            if has_filter:
                self._first_ids_by_repeat[request_id] = first_id
            else:
                self.add_violation("P1", "key_used_twice", f"{request_id} repeats a request")

    def _observe_record(
        self, sender: Process, request_id: str, trace: RequestTrace, record: Record
    ) -> None:
        if trace.outcome:
            self.add_violation("P1", "revived_request", f"{request_id} got {record} when final")
        if trace.records:
            previous = trace.records[-1][1]
            has_changed_node = previous.node_id not in (None, record.node_id)
            if record.attempt < previous.attempt + has_changed_node:
                evidence = f"{request_id} went from {previous} to {record}"
                self.add_violation("P2", "reused_attempt", evidence)
        self._check_owner(sender, request_id, trace.metro, record)
        trace.records.append((self._cluster.runtime.get_wall_time(), record))

    def _observe_outcome(self, sender: Process, request_id: str, outcome: Outcome) -> None:
        trace = self.traces[request_id]
        if trace.outcome is None:
            self._check_owner(sender, request_id, trace.metro, trace.records[-1][1])
            trace.outcome, trace.finished_at = outcome, self._cluster.runtime.get_wall_time()
            claim = trace.metro, outcome.info.idempotency_hash
            if was_refused(outcome) and self._created_ids_by_claim.get(claim) == request_id:
                del self._created_ids_by_claim[claim]
            if (first_id := self._first_ids_by_repeat.get(request_id)) and not was_refused(outcome):
                first_outcome = self.traces[first_id].outcome
                if not (first_outcome and was_refused(first_outcome)):
                    self.add_violation("P1", "key_used_twice", f"{request_id} repeats {first_id}")
        elif not outcome.is_deleted and trace.outcome != outcome:
            self.add_violation(
                "P1", "second_outcome", f"{sender.name} finalized {request_id} again"
            )

    def _check_owner(self, sender: Process, request_id: str, metro: str, record: Record) -> None:
        is_live = (
            keys.SESSION + record.owner.encode() in self._cluster.journals[metro].database.entries
        )
        if not (is_live and record.owner.startswith(f"{sender.name}.")):
            evidence = f"{sender.name} wrote {request_id} without the live session {record.owner}"
            self.add_violation("P1", "unfenced_write", evidence)


def _check_call(
    call: Call, trace: RequestTrace, *, may_be_deleted: bool
) -> Iterator[tuple[Promise, str, str]]:
    outcome = trace.outcome if trace.finished_at <= call.ended_at else None
    stored_code = outcome.failure.code if outcome and outcome.failure else None
    if call.http_status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE):
        if call.http_status == HTTPStatus.NOT_FOUND or not may_be_deleted:
            yield "P1", "lost_request", f"got {call.error_code}"
    elif call.result == "completed":
        if not outcome or outcome.failure:
            yield "P2", "uncommitted_completion", "got a completion that was not committed"
        elif call.text and not extract_text(outcome.events).startswith(f"{call.text[0].run}."):
            yield "P2", "different_completion", "completed with a run other than the stored one"
    elif reports_failure(call) and call.error_code != stored_code:
        yield "P1", "uncommitted_failure", f"got {call.error_code}, which was not the outcome"
    if call.events and call.first_token_at:
        attempt = call.events[0].attempt
        if not any(
            record.attempt == attempt and record.node_id and committed_at <= call.first_token_at
            for committed_at, record in trace.records
        ):
            yield "P2", "uncommitted_attempt", f"got tokens of attempt {attempt} before its commit"

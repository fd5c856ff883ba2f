"""One seed: a phase with faults, then a phase without in which everything must finish."""

import asyncio
import hashlib
import multiprocessing
import signal
import traceback
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from hearthline.node.attempts import RETENTION_S
from hearthline.testbed.checker import Violation, check_history
from hearthline.testbed.checker.text import check_text
from hearthline.testbed.checker.violation import create_violation
from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History, RequestRecord
from hearthline.testbed.outcomes import get_last_call, get_status
from hearthline.testbed.plan import build_plan
from hearthline.testbed.simulator.audit import RECEIPT_DELAY_S, Audit
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.leaks import wait_until_idle
from hearthline.testbed.simulator.random_faults.clients import RequestActivity, run_random_clients
from hearthline.testbed.simulator.random_faults.disk_loss import check_archive_after_disk_loss
from hearthline.testbed.simulator.random_faults.generator import (
    TENANT_NAMES,
    generate_requests,
    generate_scenario,
    generate_settings,
)
from hearthline.testbed.simulator.random_faults.internal_faults import InternalFaults
from hearthline.testbed.simulator.random_faults.long_faults import LongFaults
from hearthline.testbed.simulator.scheduler import START_TIME_S, WALL_TIME_OFFSET_S
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.trace import TraceRow

_RECOVERY_S = 15.0
"""After the last fault, how long until every request must be accepted and completed."""
_IDLE_TIMEOUT_S = RETENTION_S + 30
"""A node keeps a finished attempt for `RETENTION_S` if its confirmation was lost."""
_EPOCH = WALL_TIME_OFFSET_S + START_TIME_S
_DISK_LOSS_PERIOD = 3
"""Every third seed ends with the loss of every disk."""
_PROBE_COUNT = 6
_PROBE_INTERVAL_MS = 300


@dataclass(slots=True)
class TrialResult:
    seed: int
    failures: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    """What the seed exercised."""
    digest: str = ""
    """A hash of the whole history, which is equal in every replay."""


def run_trial(
    seed: int, prepare_cluster: Callable[[SimulatedCluster], None] = lambda cluster: None
) -> TrialResult:
    cluster = SimulatedCluster(
        build_plan(generate_scenario(seed)), generate_settings(seed), TENANT_NAMES
    )
    prepare_cluster(cluster)
    trial = _Trial(cluster)
    try:
        history, violations = cluster.scheduler.run(trial.run_and_check())
    except Exception:
        return TrialResult(seed, [traceback.format_exc()])
    violations.sort(key=lambda each: each.observed_at)
    failures = [
        f"{each.promise} {each.kind} at {each.observed_at - _EPOCH:.3f} s: {each.evidence}"
        for each in violations
    ]
    observations = history, [activity.records for activity in trial.activities]
    digest = hashlib.sha256(msgspec.msgpack.encode(observations)).hexdigest()
    return TrialResult(seed, failures, trial.count_coverage(history), digest)


class _Trial:
    """Runs one seed's cluster, clients and faults, and checks the result."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.activities: list[RequestActivity] = []
        self._cluster = cluster
        self._audit = Audit(cluster)
        self._internal_faults = InternalFaults(cluster)
        self._long_faults = LongFaults(cluster)

    async def run_and_check(self) -> tuple[History, list[Violation]]:
        history = await self.run_phases()
        violations = list(self._find_violations(history))
        if self._cluster.plan.scenario.seed % _DISK_LOSS_PERIOD == 0:
            self._internal_faults.counts["lose_every_disk"] += 1
            await check_archive_after_disk_loss(self._cluster, self._audit, self.activities)
        return history, self._audit.violations + violations

    async def run_phases(self) -> History:
        cluster, client = self._cluster, self._cluster.create_client()
        requests = generate_requests(cluster.plan.scenario)
        started_at = await cluster.wait_until_ready()
        faults = FaultRunner(cluster.plan, cluster, cluster.runtime.get_wall_time)
        start_task = cluster.scheduler.main_process.start_task
        retrying = start_task(client.replay(requests[::2], started_at))
        random_clients = [
            start_task(run_random_clients(cluster, request)) for request in requests[1::2]
        ]
        await asyncio.gather(
            faults.run(started_at), self._internal_faults.run(), self._long_faults.run()
        )

        await self._recover()
        probes = await client.replay(self._create_probes(), cluster.runtime.get_wall_time())
        for record in probes:
            if get_status(record) != "completed":
                call = get_last_call(record)
                finding = f"got {call.error_code or call.result} {_RECOVERY_S:g} s after the faults"
                self._audit.violations.append(
                    create_violation("P1", "no_recovery", record, call, finding)
                )
        records = await retrying + probes
        self.activities = [await task for task in random_clients]
        if counts := await wait_until_idle(cluster, _IDLE_TIMEOUT_S):
            self._audit.add_violation("P1", "leak", f"left after {_IDLE_TIMEOUT_S:g} s: {counts}")
        await client.fetch_again(records)
        await asyncio.sleep(RECEIPT_DELAY_S)
        self._audit.check_usage()
        fault_records = faults.records + self._internal_faults.records + self._long_faults.records
        return cluster.collect_history(started_at, records, fault_records)

    def _find_violations(self, history: History) -> Iterator[Violation]:
        yield from check_history(self._cluster.plan, history)
        for record in history.requests:
            yield from self._audit.check_calls(record, may_be_deleted=False)
            yield from self._check_cancellation(record)
        runs_by_label = group_by(history.engine_runs, lambda run: run.label)
        logged_tags = {run.run for run in history.engine_runs}
        for activity in self.activities:
            for record in activity.records:
                yield from check_text(record, runs_by_label[record.label], logged_tags)
                yield from self._audit.check_calls(record, may_be_deleted=activity.has_sent_delete)
                yield from self._check_activity(activity, record)

    def count_coverage(self, history: History) -> Counter[str]:
        counts = self._internal_faults.counts + Counter(
            f"{fault.event.action}_{fault.event.role}" for fault in self._cluster.plan.faults
        )
        counts += self._long_faults.counts
        counts = Counter({f"fault {name}": count for name, count in counts.items()})
        for trace in self._audit.traces.values():
            failure = trace.outcome and trace.outcome.failure
            counts[f"outcome {failure.code if failure else 'completed'}"] += 1
            counts["requests moved"] += trace.records[-1][1].attempt > 1
            counts["requests adopted"] += len({record.owner for _, record in trace.records}) > 1
        for record in (*history.requests, *(r for each in self.activities for r in each.records)):
            counts.update(f"reply {call.error_code}" for call in record.calls if call.error_code)
        return counts

    async def _recover(self) -> None:
        """Act as the operator after the loss of most disks, and as the engines' service manager."""
        for journal in self._cluster.journals.values():
            replicas = journal.replicas.values()
            if 2 * sum(replica.has_intact_disk for replica in replicas) < len(replicas):
                for replica in replicas:
                    replica.has_intact_disk = True
        for _ in range(3):
            await asyncio.sleep(_RECOVERY_S / 3)
            for home in self._cluster.homes.values():
                for engine in home.engines:
                    if engine.process.has_exited:
                        engine.start()

    def _create_probes(self) -> Sequence[Request]:
        metros = list(self._cluster.plan.metros) * _PROBE_COUNT
        return [
            Request(
                f"probe{i}", TraceRow(i * _PROBE_INTERVAL_MS, metro, "first", "", 9, 5, True), ""
            )
            for i, metro in enumerate(metros)
        ]

    def _check_activity(
        self, activity: RequestActivity, record: RequestRecord
    ) -> Iterator[Violation]:
        for call in record.calls:
            if call.started_at > activity.deleted_at and call.text:
                finding = "got text after the request was deleted"
                yield create_violation("P2", "deleted_text", record, call, finding)
        if (activity.idempotency_key or activity.is_background) and not activity.has_cancelled:
            yield from self._check_cancellation(record)

    def _check_cancellation(self, record: RequestRecord) -> Iterator[Violation]:
        """Yield a violation if a request was cancelled although its client stayed."""
        trace = self._audit.traces.get(record.request_id or "")
        failure = trace.outcome.failure if trace and trace.outcome else None
        if failure and failure.code in ("request_cancelled", "request_not_acknowledged"):
            finding = f"was acknowledged, and ended with: {failure.message}"
            yield create_violation("P1", "unrequested_cancel", record, record.calls[0], finding)


def run_trials(seeds: range, job_count: int) -> Iterator[TrialResult]:
    """Yield the result of each seed, in order of completion."""
    context = multiprocessing.get_context("spawn")
    worker_count = min(job_count, len(seeds))
    with context.Pool(worker_count, signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
        yield from pool.imap_unordered(run_trial, seeds)

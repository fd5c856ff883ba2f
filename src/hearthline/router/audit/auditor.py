"""When a router examines a GPU, and what follows from the result.

An examination is a sequence of canaries. A new agent's GPU gets no customer's request until it has
passed one. A failure quarantines the home only if other homes pass, so a wrong catalogue entry
raises an alert instead of stopping the fleet.
"""

import asyncio
import contextlib
import logging
import math
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from hearthline.journal.records import Work
from hearthline.journal.sessions import Membership
from hearthline.protocol.events import get_event_size
from hearthline.registry.models import Model, Quarantine
from hearthline.router.audit import evidence
from hearthline.router.audit.examiner import Examiner, InconclusiveError
from hearthline.router.audit.quarantines import Quarantines, redact_failure
from hearthline.router.catalogue import Catalogue
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import Gpu, NodeLink
from hearthline.router.notices import broadcast_notice
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.events import Completed
from hearthline.router.rpc.methods import Method
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

EXAMINATION_INTERVAL_S = 20.0
"""The mean, for the one router that is assigned to a home. It varies by half of that."""

_TICK_INTERVAL_S = 1.0
_RETRY_DELAY_S = 2.0
_SAMPLE_INTERVAL_S = 4.0
"""The mean time between two recounts for one GPU."""
_MAX_SAMPLE_BYTES = 64 << 10
_MAX_CONCURRENT_SAMPLES = 4
_SAMPLE_RULES = ((6, 8, 1 / 64), (14, 16, 1 / 8))
"""A GPU fails with this many anomalies in this many samples, if their tenants have at most this
share of anomalies on other homes. Chance then gives a failure once in over 10 ** 9 samples.
"""
_SAMPLE_WINDOW = max(count for _, count, _ in _SAMPLE_RULES)
_CONTROL_HOME_COUNT = 8
_MIN_FAILED_CONTROLS = 2

_logger = logging.getLogger(__name__)


class _FailureNotice(msgspec.Struct, frozen=True):
    """Tells another router that a GPU fails canaries, and that no verdict has been reached yet."""

    node_id: str
    gpu_index: int
    name: str


_ANNOUNCE_FAILURE = Method[_FailureNotice, None](
    "announce_audit_failure", _FailureNotice, None, is_fleet_wide=True
)


@dataclass(slots=True)
class _GpuAudit:
    gpu: Gpu
    model: Model
    name: str
    """The model's name, with the version if that has its own canaries. Controls must share it."""
    due_at: float = -math.inf
    examined_at: float = -math.inf
    inconclusive_since: float = math.inf
    """The start of the first of the examinations that have been inconclusive in a row."""
    sample_at: float = -math.inf
    is_running: bool = False
    is_routine: bool = False
    """Whether the next examination is left to the home's assigned router."""
    failure: str | None = None
    """The failure of the latest conclusive examination."""
    samples: tuple[tuple[str, bool], ...] = ()
    """Each recent sample's tenant, and whether it had an anomaly."""
    has_served: bool = False
    """Whether it has completed a request of this router since its latest examination."""

    @property
    def is_unconfirmed(self) -> bool:
        """Whether the GPU has failed, and is withheld until controls show who is at fault."""
        return bool(self.failure) and self.gpu.is_withheld


class Auditor:
    """Schedules each GPU's examinations, samples completions, and quarantines homes that fail."""

    def __init__(
        self,
        runtime: Runtime,
        fleet: Fleet,
        membership: Membership,
        catalogue: Catalogue,
        examiner: Examiner,
        quarantines: Quarantines,
        peers: Peers,
    ) -> None:
        self.suspended_models: set[str] = set()
        """Models whose canaries no home passes. Their homes serve without a passed examination."""
        self.unconfirmed_models: set[str] = set()
        """Models with a GPU that has failed, and too few idle homes to show who is at fault."""
        self._passed_models: set[str] = set()
        """Whose present entry a GPU has passed. Each allows one quarantine without controls."""
        self.examiner = examiner
        self.quarantines = quarantines
        self._runtime = runtime
        self._fleet = fleet
        self._membership = membership
        self._catalogue = catalogue
        self._audits: dict[tuple[str, int], _GpuAudit] = {}
        self._models: dict[str, Model] | None = None
        """The catalogue's entries at the last change. None until the registry has been read."""
        self._had_entries = False
        self._sample_count = 0
        self._peers = peers
        fleet.node_listeners.append(self._admit_node)
        peers.register_handler(_ANNOUNCE_FAILURE, self._handle_notice)

    async def run(self) -> None:
        with contextlib.closing(self.examiner.token_counter):
            while True:
                await asyncio.sleep(_TICK_INTERVAL_S)
                self._start_due_examinations(self._runtime.get_time())

    def list_audited_gpus(self) -> list[Gpu]:
        return [audit.gpu for audit in self._audits.values()]

    def apply_changes(self) -> None:
        """Call this after each change of the catalogue or of the quarantines."""
        released_ids = self.quarantines.apply_registry()
        previous, self._models = self._models, self._catalogue.entries
        had_entries, self._had_entries = self._had_entries, self._catalogue.has_entries
        new_names = self._models.keys() - (previous or {}).keys() if had_entries else set()
        if previous != self._models:
            self.examiner.token_counter.failed_paths.clear()
            self.suspended_models.clear()
            self.unconfirmed_models.clear()
            self._passed_models.clear()
        for node in self._fleet.nodes.values():
            is_node_unverified = previous is None or node.node_id in released_ids
            for gpu in node.gpus:
                is_unverified = is_node_unverified or gpu.info.model in new_names
                audit = self._audits.get((node.node_id, gpu.index))
                if is_unverified or not audit or not self._is_current(audit, gpu):
                    self._reset_audit(gpu, is_withheld=is_unverified or gpu.is_withheld)

    def sample_completion(self, attempt: Attempt, work: Work, completion: Completed) -> None:
        """Consider a customer's completion, with the counts that its home claimed."""
        if not self._audits or attempt.gpu_index is None:
            return
        events, counts = completion.events, completion.counts
        audit = self._audits.get((attempt.node.node_id, attempt.gpu_index))
        if not audit:
            return
        audit.has_served = True
        if (now := self._runtime.get_time()) < audit.sample_at:
            return
        # This covers a neighbour's home, and one that has no link to its assigned router.
        # That router also skips a GPU with flex work, unless it has seen a completion itself.
        router_count = 1 if work.info.is_flex else len(self._membership.members)
        if now - audit.examined_at > EXAMINATION_INTERVAL_S * router_count:
            audit.is_routine = False
        byte_count = len(work.prompt.body) + sum(map(get_event_size, events))
        if byte_count > _MAX_SAMPLE_BYTES or self._sample_count >= _MAX_CONCURRENT_SAMPLES:
            return
        request = msgspec.json.decode(work.prompt.body)
        if evidence.is_plain_request(request):
            audit.sample_at = now + self._runtime.add_jitter(_SAMPLE_INTERVAL_S)
            duration_s = attempt.ended_at - attempt.started_at
            answer = evidence.Answer(request, evidence.extract_text(events), counts, duration_s)
            self._sample_count += 1
            self._runtime.spawn_task(self._check_sample(audit, work.info.tenant, answer))

    def _admit_node(self, node: NodeLink) -> None:
        for gpu in node.gpus:
            audit = self._audits.get((node.node_id, gpu.index))
            if audit and not audit.is_running and _is_same_agent(audit.gpu, gpu):
                gpu.is_withheld, audit.gpu = audit.gpu.is_withheld, gpu
            else:
                name, _ = self._find_entry(gpu)
                self._reset_audit(gpu, is_withheld=name not in self.suspended_models)

    def _find_entry(self, gpu: Gpu) -> tuple[str, Model | None]:
        """Return the `name` and the `model` of the audit that `gpu` should have."""
        name, version = gpu.info.model, gpu.info.model_version
        if not (model := self._catalogue.entries.get(name)) or not model.version_canaries:
            return name, model
        if canaries := model.version_canaries.get(version):
            return f"{name}@{version}", replace(model, canaries=canaries, version_canaries={})
        return name, replace(model, version_canaries={})

    def _is_current(self, audit: _GpuAudit, gpu: Gpu) -> bool:
        return (audit.name, audit.model) == self._find_entry(gpu)

    def _reset_audit(self, gpu: Gpu, *, is_withheld: bool) -> None:
        key, (name, model) = (gpu.node.node_id, gpu.index), self._find_entry(gpu)
        if model and model.canaries:
            audit = self._audits[key] = _GpuAudit(gpu, model, name)
            self._set_withheld(gpu, is_withheld)
            if is_withheld:
                self._start_examination(audit)
            else:
                audit.due_at = self._runtime.get_time() + self._runtime.rng.uniform(
                    0, EXAMINATION_INTERVAL_S / 2
                )
        elif self._audits.pop(key, None):
            self._set_withheld(gpu, False)

    def _set_withheld(self, gpu: Gpu, is_withheld: bool) -> None:
        if gpu.is_withheld != is_withheld:
            gpu.is_withheld = is_withheld
            self._fleet.update_node(gpu.node)

    def _start_due_examinations(self, now: float) -> None:
        sessions = sorted(self._membership.members)
        for key, audit in list(self._audits.items()):
            node = audit.gpu.node
            if now < audit.due_at:
                continue
            if not node.is_open:
                del self._audits[key]
            elif audit.gpu.state.flex_slots and not (audit.has_served or audit.gpu.is_withheld):
                continue  # Canaries would preempt a long flex request before each completion.
            elif not audit.is_routine or (
                node.is_local
                and sessions
                and sessions[zlib.crc32(key[0].encode()) % len(sessions)]
                == self._membership.session_id
            ):
                self._start_examination(audit)
            else:
                audit.due_at = now + self._runtime.add_jitter(EXAMINATION_INTERVAL_S)

    def _can_examine(self, audit: _GpuAudit) -> bool:
        node = audit.gpu.node
        return (
            node.is_open
            and audit.gpu.state.allowed_slots > 0
            and node.node_id not in self.quarantines.by_home
        )

    def _start_examination(self, audit: _GpuAudit, failure: str | None = None) -> None:
        if not audit.is_running and self._can_examine(audit):
            audit.is_running = True
            self._runtime.spawn_task(self._run_examination(audit, failure))

    async def _run_examination(self, audit: _GpuAudit, failure: str | None) -> None:
        """Examine a GPU, and act on the result.

        With the `failure` of samples, only the control homes are examined.
        """
        started_at = self._runtime.get_time()
        try:
            # In an overload no slot is ever free, and a bad home would otherwise never be examined.
            is_overdue = started_at - audit.inconclusive_since > EXAMINATION_INTERVAL_S
            should_wait = audit.is_unconfirmed or is_overdue
            failure = failure or await self._examine_gpu(
                audit,
                should_wait=should_wait,
                withhold_gpu=lambda: self._withhold_everywhere(audit),
            )
            if failure and await self._confirm_with_controls(audit, started_at):
                if self._is_current(audit, audit.gpu):
                    reason = f"GPU {audit.gpu.index} with {audit.name}: {failure}"
                    quarantine = Quarantine(reason, self._runtime.get_wall_time())
                    self.quarantines.add_home(audit.gpu.node.node_id, quarantine)
            elif self._audits.get((audit.gpu.node.node_id, audit.gpu.index)) is audit:
                self._set_withheld(audit.gpu, False)
            audit.is_routine, delay_s = True, EXAMINATION_INTERVAL_S
            audit.inconclusive_since = math.inf
        except InconclusiveError:
            audit.is_routine, delay_s = False, _RETRY_DELAY_S
            audit.inconclusive_since = min(audit.inconclusive_since, started_at)
        finally:
            audit.is_running = False
        audit.due_at = self._runtime.get_time() + self._runtime.add_jitter(delay_s)

    async def _examine_gpu(
        self,
        audit: _GpuAudit,
        *,
        should_wait: bool,
        withhold_gpu: Callable[[], None] = lambda: None,
    ) -> str | None:
        audit.failure = await self.examiner.examine_gpu(
            audit.gpu, audit.model, should_wait=should_wait, withhold_gpu=withhold_gpu
        )
        audit.examined_at, audit.has_served = self._runtime.get_time(), False
        if not audit.failure:
            self._passed_models.add(audit.name)
            self.unconfirmed_models.discard(audit.name)
            self.suspended_models.discard(audit.name)
        return audit.failure

    async def _confirm_with_controls(self, audit: _GpuAudit, started_at: float) -> bool:
        """Return whether the home is at fault, and not the catalogue's entry."""
        name, node_id = audit.name, audit.gpu.node.node_id
        if name in self.suspended_models:
            return False
        controls_by_home = {
            key[0]: other
            for key, other in self._audits.items()
            if other.name == name and key[0] != node_id and self._can_examine(other)
        }
        # Homes that have passed come first, so that many bad homes cannot suspend the audit.
        controls = sorted(
            controls_by_home.values(), key=lambda other: (bool(other.failure), -other.examined_at)
        )
        failure_count = 0
        for control in controls[:_CONTROL_HOME_COUNT]:
            with contextlib.suppress(InconclusiveError):
                if control.examined_at < started_at:
                    await self._examine_gpu(control, should_wait=audit.is_unconfirmed)
                if not control.failure:
                    return True
                failure_count += 1
        # A few homes must not escape their audits by claiming a version that no other runs.
        names = [a.name for a in self._audits.values() if a.gpu.info.model == audit.gpu.info.model]
        if failure_count < _MIN_FAILED_CONTROLS or 2 * names.count(name) < len(names):
            # The controls are too few or too busy.
            if len(controls) < _MIN_FAILED_CONTROLS and name in self._passed_models:
                self._passed_models.remove(name)  # The canaries may have become outdated since.
                return True
            self.unconfirmed_models.add(name)
            self._withhold_everywhere(audit)
            raise InconclusiveError
        if name not in self.suspended_models:
            self.suspended_models.add(name)
            details = {"model": name, "reason": redact_failure(controls[0].failure or "")}
            _logger.warning("audits are suspended, because no home passes them", extra=details)
        return False

    def _withhold_everywhere(self, audit: _GpuAudit) -> None:
        """Withhold a failing GPU here, and on the other routers that its home links to."""
        key = audit.gpu.node.node_id, audit.gpu.index
        if self._audits.get(key) is not audit or audit.name in self.suspended_models:
            return
        self._set_withheld(audit.gpu, True)
        notice = _FailureNotice(*key, audit.name)
        # Each further examination repeats the notices, so none needs a retry.
        broadcast_notice(self._runtime, self._fleet, self._peers, _ANNOUNCE_FAILURE, notice)

    async def _handle_notice(self, notice: _FailureNotice) -> None:
        """Withhold the GPU until it passes an examination of this router."""
        audit = self._audits.get((notice.node_id, notice.gpu_index))
        is_audited = notice.name not in self.suspended_models
        if audit and audit.name == notice.name and is_audited and not audit.gpu.is_withheld:
            self._set_withheld(audit.gpu, True)
            audit.is_routine, audit.due_at = False, -math.inf

    async def _check_sample(self, audit: _GpuAudit, tenant: str, answer: evidence.Answer) -> None:
        try:
            anomaly = await self.examiner.find_anomaly(audit.model, answer)
        finally:
            self._sample_count -= 1
        audit.samples = (*audit.samples[1 - _SAMPLE_WINDOW :], (tenant, bool(anomaly)))
        if anomaly:
            anomaly_count = sum(is_anomalous for _, is_anomalous in audit.samples)
            is_conclusive = any(self._breaks_rule(audit, *rule) for rule in _SAMPLE_RULES)
            failure = f"{anomaly_count} of {len(audit.samples)} samples failed; the last {anomaly}"
            details = {"node": audit.gpu.node.node_id, "tenant": tenant, "reason": failure}
            _logger.warning("a sampled completion failed its audit", extra=details)
            self._start_examination(audit, failure if is_conclusive else None)

    def _breaks_rule(
        self, audit: _GpuAudit, anomaly_count: int, sample_count: int, max_share: float
    ) -> bool:
        """One tenant can provoke anomalies from an honest home, so its samples never suffice."""
        tenants = [name for name, is_anomalous in audit.samples[-sample_count:] if is_anomalous]
        return (
            len(tenants) >= anomaly_count
            and sum(self._has_clean_controls(audit, name, max_share) for name in set(tenants)) > 1
        )

    def _has_clean_controls(self, audit: _GpuAudit, tenant: str, max_share: float) -> bool:
        """Return whether other homes serve `tenant` without such anomalies.

        Canaries cannot show that a template or a sampling setting causes the anomalies.
        """
        results = [
            is_anomalous
            for other in self._audits.values()
            if other.name == audit.name and other.gpu.node is not audit.gpu.node
            for name, is_anomalous in other.samples
            if name == tenant
        ]
        return bool(results) and sum(results) <= max_share * len(results)


def _is_same_agent(previous: Gpu, gpu: Gpu) -> bool:
    """Return whether both links come from one start of an agent, as far as it has said."""
    instance_ids = {
        item.node.hello.instance_id if item.node.hello else b"" for item in (previous, gpu)
    }
    return len(instance_ids) == 1 and all(instance_ids) and previous.info == gpu.info


class AuditCollector(Collector):
    """Exports the state of an `Auditor` as Prometheus metrics."""

    def __init__(self, auditor: Auditor) -> None:
        self._auditor = auditor

    def collect(self) -> Iterator[Metric]:
        auditor, gpus = self._auditor, self._auditor.list_audited_gpus()
        impaired = auditor.suspended_models | auditor.unconfirmed_models
        impaired.update(auditor.examiner.token_counter.failed_paths)
        for name, description, count in (
            ("audited_gpus", "GPUs whose model has canaries.", len(gpus)),
            (
                "unexamined_gpus",
                "GPUs that must pass an examination first.",
                sum(gpu.is_withheld for gpu in gpus),
            ),
            ("quarantined_homes", "Homes that failed an audit.", len(auditor.quarantines.by_home)),
            (
                "impaired_audits",
                "Models that no home passes, and unusable tokenizers.",
                len(impaired),
            ),
        ):
            yield GaugeMetricFamily(f"hearthline_{name}", description, count)
        canaries = CounterMetricFamily(
            "hearthline_canaries", "Answered canaries.", labels=["result"]
        )
        for result, count in auditor.examiner.canary_counts.items():
            canaries.add_metric([result], count)
        yield canaries

"""What the ends of attempts show about homes and tenants, across requests."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from hearthline.journal.records import Record, RequestInfo, Work
from hearthline.protocol.messages import StopReason
from hearthline.router.admission.control import AdmissionControl
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import NodeLink
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.events import AttemptLost, Completed
from hearthline.router.requests.retries import REFUSAL_REASONS

MAX_TENANT_CRASH_COUNT = 2.5
"""The count decays, so the third crashing request within a few minutes exceeds this."""

_NODE_FAULTS = frozenset({"engine_failed", "engine_crashed", "stalled", "slow", "cancelled"})
_AVOIDED_CAUSES = _NODE_FAULTS | {"link_closed", "superseded", "unknown"}


class Blame:
    def __init__(self, fleet: Fleet, admission: AdmissionControl) -> None:
        self.completion_observers: list[Callable[[Attempt, Work, Completed], None]] = []
        """They get each completed attempt, with the counts that its node claimed."""
        self._fleet = fleet
        self._admission = admission
        self._distrusted_node_ids: set[str] = set()
        """Each has refused a request that another completed, and has completed none since."""

    def record_completion(
        self, attempt: Attempt, work: Work, completion: Completed, refusing_ids: Sequence[str]
    ) -> None:
        node, now = attempt.node, attempt.ended_at
        for observe_completion in self.completion_observers:
            observe_completion(attempt, work, completion)
        self._distrusted_node_ids.discard(node.node_id)
        for node_id in refusing_ids:
            self._distrusted_node_ids.add(node_id)
            if refusing_node := self._fleet.nodes.get(node_id):
                refusing_node.reputation.record_fault(now)

    def record_loss(
        self,
        loss: AttemptLost,
        attempt: Attempt,
        info: RequestInfo,
        refusing_ids: Sequence[str],
        now: float,
    ) -> AttemptLost:
        """Update the node's reputation, and return `loss` with the evidence for judging it."""
        node, reputation = attempt.node, attempt.node.reputation
        if loss.stop_reason in REFUSAL_REASONS:
            return self._record_refusal(loss, node, info.model, refusing_ids, now)
        if loss.stop_reason is StopReason.PREEMPTED and not info.is_flex:
            loss = replace(loss, cause="engine_failed", stop_reason=StopReason.ENGINE_FAILED)
        if loss.cause in _NODE_FAULTS:
            reputation.record_fault(now)
        elif loss.stop_reason in (StopReason.REJECTED, StopReason.OUTPUT_TOO_LARGE):
            reputation.record_rejection(now)
        elif loss.stop_reason is not StopReason.PREEMPTED:
            reputation.record_loss(attempt.started_at, now)
        return replace(loss, is_tenant_blocked=self.is_tenant_blocked(info.tenant, now))

    def is_tenant_blocked(self, tenant: str, now: float) -> bool:
        return self._admission.get_crash_count(tenant, now) > MAX_TENANT_CRASH_COUNT

    def list_avoided_nodes(
        self, model: str, record: Record, refusing_ids: Sequence[str], *, has_waited: bool
    ) -> tuple[str, ...]:
        """Return the nodes that have failed the request, provided that another could take it.

        A broken engine is idle and so attracts the retry, and one home alone must not be able to
        use up the attempts or to report both crashes.
        """
        history = record.abandoned_attempts
        causes = ("engine_crashed",) if has_waited else _AVOIDED_CAUSES
        node_ids = tuple(lost.node_id or "" for lost in history if lost.cause in causes)
        is_avoidable = node_ids and self._has_usable_node(model, (*node_ids, *refusing_ids))
        return node_ids if is_avoidable else ()

    def _has_usable_node(self, model: str, excluded_ids: Sequence[str]) -> bool:
        return any(
            gpu.info.model == model and gpu.state.allowed_slots and not gpu.is_withheld
            for node in self._fleet.nodes.values()
            if node.node_id not in excluded_ids
            for gpu in node.gpus
        )

    def _record_refusal(
        self, loss: AttemptLost, node: NodeLink, model: str, refusing_ids: Sequence[str], now: float
    ) -> AttemptLost:
        """A trusted node loses no rank, or invalid requests could push the best nodes away."""
        if is_distrusted := node.node_id in self._distrusted_node_ids:
            node.reputation.record_fault(now)
        has_other_node = self._has_usable_node(model, (node.node_id, *refusing_ids))
        loss = replace(loss, is_node_distrusted=is_distrusted, has_other_node=has_other_node)
        context_tokens = max(gpu.info.context_tokens for gpu in node.gpus)
        pool = self._fleet.get_pool(model)
        is_overflow = loss.stop_reason is StopReason.CONTEXT_OVERFLOW
        if is_overflow and pool and context_tokens < pool.max_context_tokens:
            return replace(loss, larger_context_tokens=context_tokens + 1)
        return loss

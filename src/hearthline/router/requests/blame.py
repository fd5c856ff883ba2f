"""What the ends of attempts show about homes and tenants, across requests."""

import dataclasses
import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from hearthline.journal.records import Record, Work
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.messages import CRASH_START_TOKENS, Priority
from hearthline.router.admission.control import AdmissionControl
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import Gpu, NodeLink
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.demand import Demand
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.crash_causes import CrashCauses
from hearthline.router.requests.events import AttemptLost, Completed, LossCause
from hearthline.router.requests.retries import (
    CRASH_CAUSES,
    MAX_CRASH_COUNT,
    MAX_STARTED_ATTEMPTS,
    RetryHistory,
    is_refusal,
    list_crashes,
)

MAX_TENANT_CRASH_COUNT = 2.5
"""The count decays, so the third crashing request within a few minutes exceeds this."""

_SAME_CRASH_S = 5.0
"""Attempts that one home loses to a crash within this time share that crash."""
_MAX_COUNTED_CRASHES = 4096
_MAX_RESERVED_NODE_COUNT = 16
_MAX_UNPROVEN_NODE_COUNT = 64
_PROMPT_REFUSALS = (LossCause.INVALID_REQUEST, LossCause.CONTEXT_OVERFLOW)
_LATE_CRASH_WEIGHT = 0.25
"""A client has reason to cancel a stream that a crash has cut, so that shows even less."""
_NODE_FAULTS = frozenset(
    {LossCause.ENGINE_FAILED, *CRASH_CAUSES, LossCause.STALLED, LossCause.SLOW, LossCause.CANCELLED}
)
_AVOIDED_CAUSES = _NODE_FAULTS | {LossCause.LINK_CLOSED, LossCause.SUPERSEDED, LossCause.UNKNOWN}


def has_only_single_outages(record: Record) -> bool:
    """Return whether no node has failed an attempt of `record`, and none has lost two."""
    losses = [lost for lost in record.abandoned_attempts if lost.cause in _AVOIDED_CAUSES]
    has_fault = any(lost.cause in _NODE_FAULTS for lost in losses)
    return not has_fault and len({lost.node_id for lost in losses}) == len(losses)


class Blame:
    """Keeps the reputations of homes and the crash counts of tenants, and steers retries."""

    def __init__(self, fleet: Fleet, admission: AdmissionControl) -> None:
        self.completion_observers: list[Callable[[Attempt, Work, Completed], None]] = []
        """Callbacks that get each completed attempt, with the counts that its node claimed."""
        self.observe_overflow: Callable[[Work, int], None] = lambda work, context_tokens: None
        """Gets each request that a node has found too long for its context."""
        self.start_control: Callable[[Gpu], None] = lambda gpu: None
        """Sends a GPU a harmless request, whose completion shows that its engine works."""
        self.crash_causes = CrashCauses()
        self._fleet = fleet
        self._admission = admission
        self._counted_crashes: dict[tuple[str, str | None], float] = {}
        """The wall time of the last crash that a cancel has counted, by tenant and node."""
        self._distrusted_node_ids: set[str] = set()
        """Each has refused a request that another completed, and has completed none since."""
        self._refusing_node_ids: set[str] = set()
        """Each has refused a request, and has completed none since."""

    def record_completion(
        self, attempt: Attempt, work: Work, completion: Completed, refusing_ids: Sequence[str]
    ) -> None:
        node, now = attempt.node, attempt.ended_at
        for observe_completion in self.completion_observers:
            observe_completion(attempt, work, completion)
        if attempt.gpu_index is not None:
            node.gpus[attempt.gpu_index].completed_at = now
        self._distrusted_node_ids.discard(node.node_id)
        self._refusing_node_ids.discard(node.node_id)
        for node_id in refusing_ids:
            self._distrusted_node_ids.add(node_id)
            if refusing_node := self._fleet.nodes.get(node_id):
                refusing_node.reputation.record_fault(now)

    def record_loss(
        self,
        loss: AttemptLost,
        attempt: Attempt,
        work: Work,
        demand: Demand,
        now: float,
    ) -> AttemptLost:
        """Update the node's reputation, and return `loss` with the evidence for judging it."""
        node, reputation, info = attempt.node, attempt.node.reputation, work.info
        if loss.cause is LossCause.INVALID_OUTPUT and not _may_violate_schema(attempt, work):
            loss = replace(loss, cause=LossCause.INVALID_REQUEST)
        if is_refusal(loss):
            return self._record_refusal(loss, node, work, demand, now)
        if loss.cause is LossCause.PREEMPTED and demand.priority is not Priority.FLEX:
            loss = replace(loss, cause=LossCause.ENGINE_FAILED)
        if loss.cause in CRASH_CAUSES:
            if attempt.gpu_index is not None:
                node.gpus[attempt.gpu_index].crashed_at = now
            has_other_node = self.has_other_node(demand, (node.node_id,), must_be_usable=False)
            loss = replace(
                loss, has_other_node=has_other_node, has_tools=work.prompt.features.has_tools
            )
        # A request may have caused a crash, so like an outage only its repeat costs rank.
        if loss.cause in _NODE_FAULTS and loss.cause not in CRASH_CAUSES:
            reputation.record_fault(now)
        elif loss.cause in (LossCause.REJECTED, LossCause.OUTPUT_TOO_LARGE):
            if not attempt.is_grant_late:
                reputation.record_rejection(now)
        elif loss.cause is not LossCause.PREEMPTED:
            reputation.record_loss(attempt.started_at, now)
        return replace(loss, is_tenant_blocked=self.is_tenant_blocked(info.tenant, now))

    def is_tenant_blocked(self, tenant: str, now: float) -> bool:
        return self._admission.get_crash_count(tenant, now) > MAX_TENANT_CRASH_COUNT

    def review_crashes(
        self, tenant: str, retries: RetryHistory, node_id: str, loss: AttemptLost, now: float
    ) -> None:
        """Prepare `retries` for `loss`, by dropping the crashes that other requests have caused.

        A verdict that awaits another home counts against the tenant at once. It could otherwise
        crash the only usable engine without limit.
        """
        retries.crashes = [c for c in retries.crashes if not self.crash_causes.is_explained(c)]
        if retries.defers_verdict(node_id, loss):
            self._admission.record_crash(tenant, now)

    def record_proven_crash(self, tenant: str, now: float) -> None:
        self._admission.record_crash(tenant, now)

    def record_cancelled_suspect(
        self, tenant: str, record: Record, token_count: int, router_count: int, now: float
    ) -> None:
        """Charge the tenant for the crash of a suspect that it has cancelled.

        Otherwise a tenant could crash engines without limit, by cancelling before each retry.
        `token_count` is that of the current attempt. However many streams a crash has cut, the
        `router_count` routers together count it at most once.
        """
        crashes = list_crashes(self.crash_causes.reclassify_crashes(record))
        if not crashes or token_count > (crashes[-1].token_count or 0):
            return
        crash, counted = crashes[-1], self._counted_crashes
        key = tenant, crash.node_id
        if key in counted and abs(crash.abandoned_at - counted[key]) < _SAME_CRASH_S:
            return
        counted[key] = crash.abandoned_at
        if len(counted) > _MAX_COUNTED_CRASHES:
            del counted[next(iter(counted))]
        weight = _LATE_CRASH_WEIGHT if crash.token_count else 1.0
        self._admission.record_crash(tenant, now, weight / max(1, router_count))

    def list_avoided_nodes(
        self, demand: Demand, record: Record, wall_offset_s: float, *, has_waited: bool
    ) -> tuple[str, ...]:
        """Return the nodes that the search skips, provided that another could take the request.

        A broken engine is idle and so attracts the retry, and one home alone must not be able to
        use up the attempts or to report every crash. With `has_waited`, the other nodes may stay
        busy, so a single loss no longer counts. `wall_offset_s` is wall time minus monotonic time.
        """
        record = self.crash_causes.reclassify_crashes(record)
        attempts = record.abandoned_attempts
        crashed_ids = [lost.node_id or "" for lost in attempts if lost.cause in CRASH_CAUSES]
        groups = [_list_repeatedly_crashed_nodes(record)]
        if len(crashed_ids) > 1 and demand.priority is not Priority.FLEX:
            restarting_id = None if has_waited else crashed_ids[-1]
            groups.append(self._list_reserved_nodes(demand.model, restarting_id))
        if not has_waited:
            groups.append(
                [lost.node_id or "" for lost in attempts if lost.cause in _AVOIDED_CAUSES]
            )
        groups.append(self._list_similar_nodes(demand, record))
        groups += self._list_unproven_nodes(demand.model, record)
        node_ids = self._list_sole_faulty_node(demand, record)
        for group in filter(None, groups):
            excluded_ids = (*node_ids, *group)
            if self.has_other_node(demand, excluded_ids, must_be_usable=True) or (
                group is groups[0]  # A third crash would be final.
                and self.has_other_node(demand, excluded_ids, must_be_usable=False)
                and not self._has_working_engine(group[0], demand.model, record, wall_offset_s)
            ):
                node_ids += tuple(group)
        return node_ids

    def should_decline_offer(self, node_id: str, demand: Demand, record: Record) -> bool:
        """Return whether `node_id` has two crashes in `record`, and another node is usable now."""
        node_ids = _list_repeatedly_crashed_nodes(self.crash_causes.reclassify_crashes(record))
        return node_id in node_ids and self.has_other_node(demand, node_ids, must_be_usable=True)

    def has_other_node(
        self, demand: Demand, node_ids: Sequence[str] = (), *, must_be_usable: bool
    ) -> bool:
        """Return whether the search for `demand` may offer a node that is not in `node_ids`.

        Without `must_be_usable`, a node also counts while it lacks power or a healthy engine, and
        shortly after its link has closed or this router has started.
        """
        pool = self._fleet.get_pool(demand.model) or Pool()
        demand = dataclasses.replace(
            demand, excluded_node_ids=(*demand.excluded_node_ids, *node_ids)
        )
        context_tokens = demand.get_context_tokens(pool)
        if any(
            demand.is_eligible(gpu, pool, context_tokens)
            and (not must_be_usable or pool.is_usable(gpu))
            for gpu in pool.iterate_gpus()
        ):
            return True
        if must_be_usable:
            return False
        return self._fleet.has_unknown_node() or any(
            kind.model == demand.model
            and kind.context_tokens >= context_tokens
            and kind.may_serve(demand.prompt.features.capabilities)
            and demand.allows_node(node.node_id, kind.is_local)
            for node in self._fleet.iterate_restarting_nodes()
            for kind in node.kinds
        )

    def _has_working_engine(
        self, node_id: str, model: str, record: Record, wall_offset_s: float
    ) -> bool:
        """Return whether the node's GPUs of `model` have worked since its first crash in `record`.

        A wait for an unusable node would then let a tenant crash that engine without limit.
        A GPU that has completed nothing since gets a control request, for a later call to see.
        """
        attempts, node = record.abandoned_attempts, self._fleet.nodes.get(node_id)
        crashes = [c for c in attempts if c.cause in CRASH_CAUSES and (c.node_id or "") == node_id]
        if len(crashes) >= MAX_CRASH_COUNT:
            return False
        gpus = [gpu for gpu in node.gpus if gpu.info.model == model] if node else []
        crashed_at = crashes[0].abandoned_at - wall_offset_s
        # A router that has not seen the crashes must suspect each GPU.
        gpus = [gpu for gpu in gpus if gpu.crashed_at > crashed_at - _SAME_CRASH_S] or gpus
        unproven_gpus = [gpu for gpu in gpus if _get_completion_time(gpu) <= crashed_at]
        if (gpus and not unproven_gpus) or (crashes[-1].token_count or 0) > CRASH_START_TOKENS:
            return True
        for gpu in unproven_gpus:
            self.start_control(gpu)
        return False

    def _list_similar_nodes(self, demand: Demand, record: Record) -> list[str]:
        """Return the nodes whose engines would repeat a refusal that another kind might not give.

        Ollama, which serves only text, refuses control tokens that other engines encode.
        llama-server refuses some media that vLLM reads. Only their capabilities tell them apart.
        """
        attempts, pool = record.abandoned_attempts, self._fleet.get_pool(demand.model)
        refusing_ids = {one.node_id for one in attempts if one.cause == LossCause.INVALID_REQUEST}
        gpus = list(pool.iterate_gpus()) if pool and refusing_ids else []
        kinds = {gpu.kind.capabilities for gpu in gpus if gpu.node.node_id in refusing_ids}
        node_ids = dict.fromkeys(gpu.node.node_id for gpu in gpus)
        for gpu in gpus:
            if (
                gpu.kind.capabilities not in kinds
                if demand.prompt.features.media_count
                else gpu.kind.may_serve((Capability.STRUCTURED_OUTPUT,))
            ):
                node_ids.pop(gpu.node.node_id, None)
        return [] if refusing_ids.isdisjoint(node_ids) else list(node_ids)

    def _list_unproven_nodes(self, model: str, record: Record) -> list[list[str]]:
        """Return the nodes that should not confirm a refusal, in groups, the least reliable first.

        A home that refuses everything is idle, so it attracts the second attempt too. A group that
        is most of the fleet shows nothing, and would leave the search too few GPUs.
        """
        refusing_ids = {e.node_id for e in record.abandoned_attempts if e.cause in _PROMPT_REFUSALS}
        if not (refusing_ids and (pool := self._fleet.get_pool(model))):
            return []
        gpus = [gpu for gpu in pool.iterate_gpus() if gpu.node.node_id not in refusing_ids]
        node_ids = dict.fromkeys(gpu.node.node_id for gpu in gpus)
        proven_ids = {gpu.node.node_id for gpu in gpus if gpu.completed_at > -math.inf}
        groups = (
            [node_id for node_id in node_ids if node_id in self._refusing_node_ids],
            [node_id for node_id in node_ids if node_id not in proven_ids],
        )
        max_count = min(len(node_ids) // 2, _MAX_UNPROVEN_NODE_COUNT)
        return [group for group in groups if len(group) <= max_count]

    def _list_sole_faulty_node(self, demand: Demand, record: Record) -> tuple[str, ...]:
        """Keep the last attempt for another node, also for one that lacks power at present."""
        if record.started_count < MAX_STARTED_ATTEMPTS - 1:
            return ()
        for causes in (_NODE_FAULTS, _AVOIDED_CAUSES | {LossCause.RECLAIMED}):
            node_ids = [e.node_id or "" for e in record.abandoned_attempts if e.cause in causes]
            if len(node_ids) > 1 and len(set(node_ids)) == 1:
                return (node_ids[0],) * self.has_other_node(demand, node_ids, must_be_usable=False)
        return ()

    def _list_reserved_nodes(self, model: str, restarting_id: str | None) -> list[str]:
        """Return the nodes that stay open for new work, which a twice suspected request blocks.

        They are half of the usable ones, which routers choose alike, and those that may return.
        `restarting_id` is not usable, although its report of that may still be in transit.
        """
        pool = self._fleet.get_pool(model) or Pool()
        gpus = sorted(
            pool.reference.slots_by_gpu, key=lambda gpu: (_is_isolating(gpu), gpu.node.node_id)
        )
        node_ids = dict.fromkeys(gpu.node.node_id for gpu in gpus)
        usable_ids = [node_id for node_id in node_ids if node_id != restarting_id]
        if (count := len(usable_ids) // 2) >= _MAX_RESERVED_NODE_COUNT:
            return usable_ids[:_MAX_RESERVED_NODE_COUNT]
        local_ids = (gpu.node.node_id for gpu in pool.iterate_gpus() if gpu.node.is_local)
        return usable_ids[:count] + [each for each in local_ids if each not in usable_ids]

    def _record_refusal(
        self, loss: AttemptLost, node: NodeLink, work: Work, demand: Demand, now: float
    ) -> AttemptLost:
        """Record a node's refusal, and add the evidence about it to `loss`.

        A trusted node loses no rank, or invalid requests could push the best nodes away.
        """
        if loss.cause in _PROMPT_REFUSALS:
            self._refusing_node_ids.add(node.node_id)
        is_random = loss.cause is LossCause.INVALID_OUTPUT
        if is_distrusted := not is_random and node.node_id in self._distrusted_node_ids:
            node.reputation.record_fault(now)
        has_other_node = self.has_other_node(demand, (node.node_id,), must_be_usable=False)
        loss = replace(loss, is_node_distrusted=is_distrusted, has_other_node=has_other_node)
        context_tokens = max(gpu.info.context_tokens for gpu in node.gpus)
        pool = self._fleet.get_pool(demand.model)
        is_overflow = loss.cause is LossCause.CONTEXT_OVERFLOW
        if is_overflow:
            self.observe_overflow(work, context_tokens)
        required = work.prompt.features.capabilities
        pool_context_tokens = pool.get_max_context_tokens(required, demand.may_spill) if pool else 0
        max_context_tokens = max(work.context_tokens, pool_context_tokens)
        if is_overflow and context_tokens < max_context_tokens:
            return replace(loss, larger_context_tokens=context_tokens + 1)
        return loss


def _list_repeatedly_crashed_nodes(record: Record) -> list[str]:
    attempts = record.abandoned_attempts
    node_ids = [lost.node_id or "" for lost in attempts if lost.cause in CRASH_CAUSES]
    return [node_id for node_id in node_ids if node_ids.count(node_id) > 1]


def _get_completion_time(gpu: Gpu) -> float:
    """Return the time of the latest known completion on `gpu`, for any router."""
    anomalies = gpu.state.anomalies
    if not anomalies or anomalies.recovery_age_ms is None:
        return gpu.completed_at
    return max(gpu.completed_at, gpu.state_at - anomalies.recovery_age_ms / 1000)


def _is_isolating(gpu: Gpu) -> bool:
    return bool(gpu.state.anomalies and gpu.state.anomalies.is_isolating)


def _may_violate_schema(attempt: Attempt, work: Work) -> bool:
    """Return whether the node's report of invalid output is plausible.

    Without this check, a node could refuse any request at no cost. A tool call may have no prior
    event.
    """
    features = work.prompt.features
    return features.has_tools or (features.has_response_format and bool(attempt.events))

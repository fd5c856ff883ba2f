"""Computes a popular system prompt on idle GPUs, while the GPUs that hold it are filling.

A slow GPU cannot compute a long prefix within a stream's deadline, so no request would make it a
holder. A copy is flex work outside the journal. It is never billed or retried.
journal/shared-prefixes.md has the effects.
"""

import asyncio
import contextlib
import math
import statistics

from hearthline.journal.records import Prompt, Work
from hearthline.protocol.messages import Cancel, Confirm, Grant, Pull
from hearthline.protocol.parameters import SAMPLE_SIZE, TARGET_FIRST_TOKEN_S
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id
from hearthline.router.admission.counters import MetroCounters
from hearthline.router.decay import DecayingSums
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import Pool, predict_prefill_s
from hearthline.router.placement.flex import accepts_flex, reserve_flex_slot
from hearthline.router.placement.prompts import extract_system_prompt
from hearthline.router.placement.reservations import Reservation
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.events import AttemptLost, Completed
from hearthline.router.requests.retries import CRASH_CAUSES
from hearthline.runtime import Runtime

MAX_COPY_COUNT = 8
"""The limit on one router's concurrent copies. Each holds at most one request's body."""
MAX_TENANT_COPY_COUNT = 2
MIN_COPY_DURATION_S = 1.0
"""A copy that ends sooner still counts for this long, which bounds the rate of failing ones."""
COPY_TIMEOUT_S = 15.0

_MIN_HOLDER_OCCUPANCY = 0.75
"""The holders' occupancy at which copies start.

At 0.5, copies draw agent loops to slow GPUs, where their later turns are late.
"""
_SAMPLED_HOLDER_COUNT = 8
_MIN_PREFILL_S = TARGET_FIRST_TOKEN_S / 2
"""The shortest prefill worth a copy. Below it, an ordinary request makes the copy in time."""
_MIN_USE_COUNT = 3
_USE_TIME_CONSTANT_S = 10.0
_CRASH_WEIGHT = 0.25
"""Another request may have caused the crash, and no second try tells which."""
_MAX_CRASH_COUNT = 0.05
"""The crash count above which a tenant gets no copies.

One crash stops them for over ten minutes.
"""


class _Replies:
    """The owner of a copy's reservation, and the listener of its attempt."""

    def __init__(self) -> None:
        self.pulls = asyncio.Queue[bool]()
        self.results = asyncio.Queue[Completed | AttemptLost]()

    def handle_pull(self, reservation: Reservation, pull: Pull) -> None:
        self.pulls.put_nowait(True)

    def handle_decline(self, reservation: Reservation, *, is_queued: bool) -> None:
        if not is_queued:
            self.pulls.put_nowait(False)

    def handle_first_event(self, now: float) -> None:
        pass

    def handle_attempt_end(self, attempt: Attempt, result: Completed | AttemptLost) -> None:
        self.results.put_nowait(result)


class PrefixCopier:
    """Starts copies of popular prefixes on idle GPUs.

    Observes completions, so it copies only text that an engine has already computed.
    """

    def __init__(self, metro: str, runtime: Runtime, fleet: Fleet, counters: MetroCounters) -> None:
        self._metro = metro
        self._runtime = runtime
        self._fleet = fleet
        self._counters = counters
        self._use_counts = DecayingSums(_USE_TIME_CONSTANT_S)
        """The router's recent completions, by the fingerprint of their common prefix."""
        self._tenants_by_gpu: dict[Gpu, str] = {}
        """The copies in progress."""

    def handle_completion(self, attempt: Attempt, work: Work, completion: Completed) -> None:
        """Start at most one copy. The text of a `store: false` request must not outlive it."""
        info, prompt, index, now = work.info, work.prompt, self._fleet.prefixes, attempt.ended_at
        prefix_count = index.count_common_prefixes(prompt.prefixes)
        if not prefix_count or not info.is_stored or info.is_flex:
            return
        fingerprint, rng = prompt.prefixes[prefix_count - 1].fingerprint, self._runtime.rng
        tenants = list(self._tenants_by_gpu.values())
        if (
            self._use_counts.add_amount(str(fingerprint), 1, now) < _MIN_USE_COUNT
            or len(tenants) >= MAX_COPY_COUNT
            or tenants.count(info.tenant) >= MAX_TENANT_COPY_COUNT
        ):
            return
        holders = index.sample_holders(fingerprint, _SAMPLED_HOLDER_COUNT, rng)
        if (
            statistics.fmean(map(_compute_occupancy, holders)) >= _MIN_HOLDER_OCCUPANCY
            and not self._has_recent_crash(info.tenant)
            and (pool := self._fleet.get_pool(info.model))
            and (gpu := self._choose_gpu(pool, prompt, prefix_count, now))
        ):
            self._tenants_by_gpu[gpu] = info.tenant
            self._runtime.spawn_task(self._run_copy(gpu, info.tenant, prompt, prefix_count))

    def _has_recent_crash(self, tenant: str) -> bool:
        return self._counters.get_crash_count(tenant, self._runtime.get_time()) > _MAX_CRASH_COUNT

    def _choose_gpu(self, pool: Pool, prompt: Prompt, prefix_count: int, now: float) -> Gpu | None:
        """Return an idle GPU of this metro that could run `prompt`, and lacks its common prefix."""
        prefix, required = prompt.prefixes[prefix_count - 1], prompt.features.capabilities
        for gpu in pool.local.sample_gpus(SAMPLE_SIZE, now, self._runtime.rng):
            if (
                not (gpu.state.used_slots or gpu.state.flex_slots or gpu.node.health.is_gray)
                and gpu not in self._tenants_by_gpu
                and not self._fleet.prefixes.has_prefix(gpu, prefix.fingerprint)
                and predict_prefill_s(gpu.state, prefix.token_count) > _MIN_PREFILL_S
                and gpu.info.context_tokens >= prompt.token_count
                and (not required or gpu.kind in pool.select_capable_kinds(required))
                and accepts_flex(pool.local, gpu, now)
            ):
                return gpu
        return None

    async def _run_copy(self, gpu: Gpu, tenant: str, prompt: Prompt, prefix_count: int) -> None:
        index, end_at = self._fleet.prefixes, self._runtime.get_time() + MIN_COPY_DURATION_S
        try:
            copy = extract_system_prompt(prompt, prefix_count)
            if copy and not index.has_prefix(gpu, copy.prefixes[-1].fingerprint):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(COPY_TIMEOUT_S):
                        await self._compute_prompt(gpu, tenant, copy)
            await asyncio.sleep(end_at - self._runtime.get_time())
        finally:
            del self._tenants_by_gpu[gpu]

    async def _compute_prompt(self, gpu: Gpu, tenant: str, prompt: Prompt) -> None:
        runtime, node, replies = self._runtime, gpu.node, _Replies()
        if not node.is_open:
            return
        offer, is_pulled = reserve_flex_slot(replies, gpu, runtime.get_time(), queue_ms=0), False
        try:
            is_pulled = await replies.pulls.get() and node.is_open
        finally:
            if not is_pulled:
                offer.release()
        if not is_pulled:
            return
        secret = runtime.generate_secret(SECRET_BYTES)
        request_id = format_request_id(self._metro, runtime.get_wall_time(), secret, tenant)
        attempt = Attempt(
            node, offer.handle, replies, runtime.get_time, runtime.get_time(), math.inf
        )
        attempt.gpu_index = gpu.index
        node.send_grant(
            Grant(
                offer.handle,
                request_id,
                1,
                prompt.body,
                is_streaming=False,
                prompt_tokens=prompt.token_count,
                prefixes=tuple(prompt.prefixes),
            )
        )
        try:
            result = await replies.results.get()
        except asyncio.CancelledError:
            attempt.end(None)
            node.link.send(Cancel(node.allocate_handle(), request_id, 1, 0))
            raise
        node.link.send(Confirm(request_id, 1))
        if isinstance(result, AttemptLost):
            if result.cause in CRASH_CAUSES and not self._has_recent_crash(tenant):
                self._counters.record_crash(tenant, attempt.ended_at, _CRASH_WEIGHT)
        elif node.is_open:
            # A node announces no flex work. Other routers learn of it with the first request.
            self._fleet.record_prefixes(gpu, [prefix.fingerprint for prefix in prompt.prefixes])


def _compute_occupancy(gpu: Gpu) -> float:
    """Return the share of the allowed slots in use. A GPU without power counts as full."""
    used_slots, allowed_slots = gpu.state.used_slots, gpu.state.allowed_slots
    return used_slots / allowed_slots if used_slots < allowed_slots else 1.0

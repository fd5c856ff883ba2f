"""Samples which GPUs offer a slot, and verifies those offers with probes.

A probe is a real request. Each sample of an offering GPU starts one with the same probability, and
its result holds until the next. So a GPU that serves only a share of its offered time is paid, on
average, for that share. journal/ledger.md has the alternatives.
"""

import asyncio
import functools
import itertools
from dataclasses import dataclass

from hearthline.ledger.records import GpuKey
from hearthline.registry.models import Model
from hearthline.router.core import Router
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.ledger.recorder import Recorder
from hearthline.router.rendezvous import rank_by_hash

SAMPLE_INTERVAL_S = 5.0
PROBE_INTERVAL_S = 300.0
"""Both are means. The second counts only the time in which the GPU offers a slot."""

MAX_PROBE_DELAY_S = 1.0
"""Spreads the probes of one sample."""

_MAX_PROBES_PER_SAMPLE = 50
_MAX_TENANT_SAMPLES = 1000
_MAX_PROBE_WORDS = 400
"""A GPU that prefills 1,000 tokens/s starts these within a stream's deadline."""
_WORDS = (
    *("the", "a", "of", "to", "and", "in", "is", "for", "on", "with", "that", "from", "report"),
    *("city", "water", "plan", "year", "people", "work", "market", "school", "road", "price"),
)


@dataclass(slots=True)
class _ProbeState:
    is_due: bool = True
    is_running: bool = False
    has_passed: bool | None = None
    """None before the first result, and while a probe is due or running."""


class AvailabilityMonitor:
    """Records which GPUs offer a slot, and probes them.

    Each home of the metro is sampled by one of its routers.
    """

    def __init__(self, router: Router, recorder: Recorder) -> None:
        self.is_probing = False
        """True while availability has a rate, or the rates cannot be read."""
        self._router = router
        self._recorder = recorder
        self._states: dict[GpuKey, _ProbeState] = {}
        """Each GPU's probe state.

        It outlasts a link, or a home could undo a failure by redialling.
        """
        self._sampled_at = router.runtime.get_time()
        self._tenant = router.runtime.generate_secret(8).hex()
        """The tenant of the latest probe. It stays while this router has no request."""

    async def run(self) -> None:
        while True:
            await asyncio.sleep(self._router.runtime.add_jitter(SAMPLE_INTERVAL_S))
            self.sample_gpus()

    def sample_gpus(self) -> None:
        """Attribute each GPU's present state to the time since the previous call."""
        router, now = self._router, self._router.runtime.get_time()
        # This router knows nothing about a time in which it was suspended.
        elapsed_s, self._sampled_at = min(now - self._sampled_at, 2 * SAMPLE_INTERVAL_S), now
        if not self.is_probing:
            self._states.clear()
        probe_count, failing_gpus = 0, self._recorder.list_failing_gpus()
        for gpu in self._list_offering_gpus(now):
            state = self._states.setdefault(key := (gpu.node.node_id, gpu.index), _ProbeState())
            if state.has_passed is not False and key not in failing_gpus:
                duration_s = min(elapsed_s, now - gpu.node.opened_at)
                self._recorder.record_availability(
                    gpu, duration_s, is_paid=bool(state.has_passed), is_unrated=not self.is_probing
                )
            if not self.is_probing or state.is_running:
                continue
            state.is_due |= router.runtime.rng.random() < elapsed_s / PROBE_INTERVAL_S
            if state.is_due and probe_count < _MAX_PROBES_PER_SAMPLE:
                state.is_due, state.is_running, probe_count = False, True, probe_count + 1
                if state.has_passed:
                    state.has_passed = None  # Otherwise a home could prolong a pass by stalling.
                router.runtime.spawn_task(self._probe_gpu(gpu, state))

    def _list_offering_gpus(self, now: float) -> list[Gpu]:
        """Return the GPUs that this router samples, and that offer a slot.

        A GPU that is full or runs flex work is available only through its attempts.
        """
        router, fleet = self._router, self._router.fleet
        router_ids = tuple(member.router_id for member in router.membership.members.values())
        return [
            gpu
            for node_id, node in fleet.nodes.items()
            if node.is_local
            and _select_router(node_id, router_ids) == router.config.router_id
            and not (node.health.is_unresponsive or node_id in fleet.withholding_reasons)
            and not node.reputation.has_repeated_faults(now)
            for gpu in node.gpus
            if gpu.state.allowed_slots > gpu.state.used_slots
            and not (gpu.state.flex_slots or gpu.is_withheld)
            and (gpu.info.model in router.catalogue.entries or not router.catalogue.has_entries)
        ]

    async def _probe_gpu(self, gpu: Gpu, state: _ProbeState) -> None:
        """Send a probe to `gpu`, and record its result.

        A home decides from the reservation alone, so that has a customer's tenant and a varying
        size. A home that recognises the prompt and fails the other grants becomes a failing GPU.
        """
        router, runtime = self._router, self._router.runtime
        await asyncio.sleep(MAX_PROBE_DELAY_S * runtime.rng.random())
        words = runtime.rng.choices(_WORDS, k=runtime.rng.randint(10, _MAX_PROBE_WORDS))
        text = f"Summarize this text: {' '.join(words)}"
        if requests := list(itertools.islice(router.requests.by_id.values(), _MAX_TENANT_SAMPLES)):
            self._tenant = runtime.rng.choice(requests).info.tenant
        model = router.catalogue.entries.get(gpu.info.model, Model())
        try:
            state.has_passed = await router.auditor.examiner.probe_gpu(
                gpu, model, self._tenant, text
            )
        finally:
            state.is_running = False


@functools.lru_cache(maxsize=8192)
def _select_router(node_id: str, router_ids: tuple[str, ...]) -> str:
    """Select a home's router by rendezvous hashing, so a router's start or end moves few homes."""
    return next(iter(rank_by_hash(node_id, router_ids)), "")

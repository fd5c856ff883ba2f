"""Plain Sparrow as a placement policy: two blind probes, and the first pull wins."""

import dataclasses

from hearthline.router.placement.demand import Demand
from hearthline.router.placement.reservations import Reservation, ReservationSet
from hearthline.router.placement.search import Placer

_PROBE_COUNT = 2
_QUEUE_S = 30.0
"""Sparrow's queues have no time limit. This one is far beyond any deadline."""


class SparrowPlacer(Placer):
    """Ignores load, speed and deadlines. It does skip homes that have reported a power cut."""

    sheds_load = False

    async def find_offer(self, demand: Demand) -> Reservation | None:
        pool = self._fleet.get_pool(demand.model)
        gpus = [*pool.primary.gpus, *pool.gray.gpus] if pool else []
        timeout_at = self._runtime.get_time() + _QUEUE_S
        relaxed_demand = dataclasses.replace(demand, deadline_at=timeout_at + _QUEUE_S)
        with ReservationSet(
            relaxed_demand, self._runtime, price_pull=lambda pull: 0.0
        ) as reservations:
            while gpus and not reservations.offer and self._runtime.get_time() < timeout_at:
                for _ in range(min(_PROBE_COUNT, len(gpus))):
                    gpu = gpus.pop(self._runtime.rng.randrange(len(gpus)))
                    if gpu.node.is_open and gpu not in reservations.by_gpu:
                        reservations.reserve(gpu, 0.0, _QUEUE_S)
                await reservations.wait_until(reservations.is_settled, timeout_at)
            return reservations.take_offer()


PLACERS: dict[str, type[Placer]] = {"hearthline": Placer, "sparrow": SparrowPlacer}
"""The policies that a Hearthline router can run, by name."""

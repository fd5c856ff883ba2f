"""Plain Sparrow as a placement policy: two blind probes, and the first pull wins."""

import math

from hearthline.protocol.messages import Priority, Pull, Reserve
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.placer import Placer
from hearthline.router.placement.reservations import HOLD_S, Reservation
from hearthline.router.placement.search import Cancellable, Environment, ResultHandler

_PROBE_COUNT = 2
_QUEUE_MS = 30_000
"""Sparrow's queues have no time limit. This one is far beyond any deadline."""


class _SparrowSearch:
    def __init__(
        self,
        environment: Environment,
        gpus: list[Gpu],
        demand: Demand,
        handle_result: ResultHandler,
    ) -> None:
        self._environment = environment
        self._gpus = gpus
        self._demand = demand
        self._handle_result = handle_result
        self._timeout_at = environment.get_time() + _QUEUE_MS / 1000
        self._pending: list[Reservation] = []

    def send_probes(self) -> None:
        gpus, prompt, now = self._gpus, self._demand.prompt, self._environment.get_time()
        while gpus and len(self._pending) < _PROBE_COUNT and now < self._timeout_at:
            gpu = gpus.pop(self._environment.rng.randrange(len(gpus)))
            if gpu.node.is_open:
                self._pending.append(reservation := Reservation(self, gpu, math.inf, now))
                times_ms = 2 * _QUEUE_MS, int(1000 * HOLD_S), _QUEUE_MS
                fields = reservation.handle, gpu.index, prompt.token_count, prompt.prefixes
                gpu.node.link.send(Reserve(*fields, *times_ms, target_ms=2 * _QUEUE_MS))
        if not self._pending:
            self._handle_result(None)

    def cancel(self) -> None:
        while self._pending:
            self._pending.pop().release()

    def handle_pull(self, reservation: Reservation, pull: Pull) -> None:
        self._pending.remove(reservation)
        self.cancel()
        self._handle_result(reservation)

    def handle_decline(self, reservation: Reservation, *, is_queued: bool) -> None:
        if not is_queued and reservation in self._pending:
            self._pending.remove(reservation)
            if not self._pending:
                self.send_probes()


class SparrowPlacer(Placer):
    """Ignores load, speed and deadlines. It does skip homes that have reported a power cut."""

    sheds_load = False

    def start_search(self, demand: Demand, handle_result: ResultHandler) -> Cancellable:
        if demand.priority is not Priority.NEW or demand.required_gpu:
            return super().start_search(demand, handle_result)
        pool = self._fleet.get_pool(demand.model)
        gpus = list(pool.local.slots_by_gpu) if pool else []
        search = _SparrowSearch(self, gpus, demand, handle_result)
        search.send_probes()
        return search


PLACERS: dict[str, type[Placer]] = {"hearthline": Placer, "sparrow": SparrowPlacer}
"""The policies that a Hearthline router can run, by name."""

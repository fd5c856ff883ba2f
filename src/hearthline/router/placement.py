"""Late binding: reserve on a few sampled GPUs, and pick the cheapest of those that pull."""

from hearthline.protocol.messages import Priority
from hearthline.router.fleet import Fleet
from hearthline.router.pools import Pool
from hearthline.router.ranking import Demand, choose_gpus, compute_cost
from hearthline.router.reservations import Reservation, ReservationSet
from hearthline.runtime import Runtime

_ROUND_COUNT = 3
_COLLECT_S = 0.03
"""How long after the first pull a better one may arrive."""
_ROUND_SLACK_S = 0.02
_BUSY_AFTER_S = 0.14
_ACCEPTED_QUEUE_S = 0.5


class Placer:
    """Finds a GPU that holds a slot for a request. No prompt leaves the router here."""

    sheds_load = True
    """Whether admission may refuse requests without asking any node."""

    def __init__(self, fleet: Fleet, runtime: Runtime) -> None:
        self._fleet = fleet
        self._runtime = runtime

    async def find_offer(self, demand: Demand) -> Reservation | None:
        """Return a pull that meets the deadline. The caller must grant or release it."""
        pool = self._fleet.get_pool(demand.model)
        if not pool:
            return None
        with ReservationSet(demand, self._runtime) as reservations:
            await self._wait_for_pull(pool, demand, reservations)
            if reservations.offers:
                collect_until = self._runtime.get_time() + _COLLECT_S
                await reservations.wait_until(lambda: not reservations.unanswered, collect_until)
            return self._take_cheapest(pool, demand, reservations)

    async def _wait_for_pull(
        self, pool: Pool, demand: Demand, reservations: ReservationSet
    ) -> None:
        get_time = self._runtime.get_time
        queue_s = _ACCEPTED_QUEUE_S if demand.priority is Priority.ACCEPTED else 0.0
        round_s = 1.6 * pool.typical_rtt_s + _ROUND_SLACK_S
        give_up_at = get_time() + max(_BUSY_AFTER_S, 2 * round_s) + queue_s
        for round_number in range(1, _ROUND_COUNT + 1):
            now = get_time()
            if reservations.offers or now + pool.typical_rtt_s > give_up_at:
                break
            rng = self._runtime.rng
            for gpu in choose_gpus(pool, demand, round_number, reservations.by_gpu, now, rng):
                reservations.reserve(gpu, demand.priority, queue_s)
            await reservations.wait_until(
                lambda: reservations.offers or not reservations.unanswered,
                min(now + round_s, give_up_at),
            )
        await reservations.wait_until(reservations.is_settled, give_up_at)
        # Silence from most of the nodes means slow links or a slow router, not a busy fleet.
        await reservations.wait_until(
            lambda: (
                reservations.offers or 2 * len(reservations.unanswered) <= len(reservations.by_gpu)
            ),
            demand.deadline_at,
        )

    def _take_cheapest(
        self, pool: Pool, demand: Demand, reservations: ReservationSet
    ) -> Reservation | None:
        now = self._runtime.get_time()
        costs: dict[Reservation, float] = {}
        for offer in reservations.offers:
            first_token_at = offer.predict_first_token(now)
            if first_token_at <= demand.deadline_at:
                prefill_tokens = max(0, demand.prompt.token_count - offer.cached_tokens)
                used_slots = offer.gpu.state.used_slots
                costs[offer] = compute_cost(
                    pool, demand, offer.gpu, first_token_at, used_slots, prefill_tokens, now
                )
        return reservations.take_offer(min(costs, key=costs.__getitem__)) if costs else None

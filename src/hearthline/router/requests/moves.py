"""Moving an accepted request: whether a lost attempt is retried, and on which node."""

import asyncio
import math
from collections.abc import Callable

from hearthline.journal.records import Mode, Work
from hearthline.protocol.errors import Failure
from hearthline.protocol.messages import Priority, StopReason
from hearthline.router import failures
from hearthline.router.placement.demand import Demand, compute_deadline_s
from hearthline.router.placement.reservations import Reservation
from hearthline.router.requests.attempt import Attempt, cancel_attempt
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.outcomes import Loss, find_final_failure
from hearthline.router.requests.record_writer import RecordWriter

MAX_STARTED_ATTEMPTS = 5
MOVE_TIMEOUT_S = 60.0

_RETRY_DELAY_S = 0.1
_MAX_DEADLINE_FACTOR = 16.0
_NON_INTERACTIVE_DEADLINE_FACTOR = 4.0
"""From this multiple of its deadline on, a stream is placed as non-interactive work."""


class Mover:
    """The limits and the placements of one request's later attempts."""

    def __init__(self, context: RouterContext, work: Work, writer: RecordWriter) -> None:
        self._context = context
        self._work = work
        self._writer = writer
        self._timeout_at = math.inf
        self._min_context_tokens = 0

    def handle_loss(self, loss: Loss, attempt: Attempt | None) -> Failure | None:
        """Return the failure to end with, or None if the request should move."""
        if loss.stop_reason is StopReason.REJECTED:
            return None  # No engine started, so the move's timeout keeps running.
        self._timeout_at = math.inf
        pool = self._context.fleet.get_pool(self._work.info.model)
        if attempt and pool and loss.stop_reason is StopReason.CONTEXT_OVERFLOW:
            context_tokens = max(gpu.info.context_tokens for gpu in attempt.node.gpus)
            if self._min_context_tokens <= context_tokens < pool.max_context_tokens:
                self._min_context_tokens = context_tokens + 1
                return None
        if failure := find_final_failure(loss):
            return failure
        if (started_count := self._writer.current.record.started_count) >= MAX_STARTED_ATTEMPTS:
            cause = f"{loss.cause} {loss.message}"
            return failures.describe_exhausted_attempts(started_count, cause)
        return None

    async def cancel_previous_attempt(self) -> None:
        current = self._writer.current
        record = current.record
        if node := self._context.fleet.nodes.get(record.previous_node_id or ""):
            await cancel_attempt(node, current.request_id, record.attempt - 1, current.revision)

    async def place_attempt(self, has_failed: Callable[[], bool]) -> Reservation | None:
        """Commit a node for the record's attempt, and return its offer for the caller to grant.

        Returns None after `MOVE_TIMEOUT_S`, or once `has_failed` is true.
        """
        runtime = self._context.runtime
        self._timeout_at = min(self._timeout_at, runtime.get_time() + MOVE_TIMEOUT_S)
        deadline_factor = 1.0
        while not has_failed() and (now := runtime.get_time()) <= self._timeout_at:
            demand = self._build_demand(deadline_factor, now)
            if offer := await self._context.placer.find_offer(demand):
                await self._commit_offer(offer)
                # If the grant is rejected, the wait for the journal must not count as no capacity.
                self._timeout_at += max(0.0, runtime.get_time() - demand.deadline_at)
                return offer
            # Accepted work prefers a late start to a failure, so each round accepts slower GPUs.
            deadline_factor = min(2 * deadline_factor, _MAX_DEADLINE_FACTOR)
            await asyncio.sleep(runtime.add_jitter(_RETRY_DELAY_S))
        return None

    def _build_demand(self, deadline_factor: float, now: float) -> Demand:
        info, prompt = self._work.info, self._work.prompt
        pool = self._context.fleet.get_pool(info.model)
        is_urgent = deadline_factor < _NON_INTERACTIVE_DEADLINE_FACTOR
        return Demand(
            info.tenant,
            info.model,
            prompt,
            now,
            now + deadline_factor * compute_deadline_s(pool, prompt.token_count, info.mode),
            Priority.ACCEPTED,
            is_interactive=info.mode is Mode.STREAMING and is_urgent,
            min_context_tokens=self._min_context_tokens,
        )

    async def _commit_offer(self, offer: Reservation) -> None:
        try:
            await self._writer.commit_node(offer.gpu.node.node_id)
        except BaseException:
            offer.release()
            raise

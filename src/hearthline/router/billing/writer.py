"""Appends the receipts of this metro's requests to its journal, many in one write."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from hearthline.billing.usage import Delivery
from hearthline.journal.outcomes import OutcomeStore
from hearthline.journal.records import Receipt
from hearthline.journal.sessions import Membership
from hearthline.runtime import Runtime
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.scans import PAGE_SIZE

MAX_PENDING_RECEIPTS = 100_000

_RETRY_DELAY_S = 0.25
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Batch:
    deliveries: dict[str, Delivery] = field(default_factory=dict)
    unstored_ids: dict[str, None] = field(default_factory=dict)
    unshared_ids: dict[str, None] = field(default_factory=dict)
    """The deliveries that no other router has."""
    is_committed: asyncio.Event = field(default_factory=asyncio.Event)


class DeliveryWriter:
    """Batches receipts into writes to the journal's queue.

    One write is in progress at a time, and is repeated until it commits.
    """

    def __init__(
        self,
        journal: OutcomeStore,
        membership: Membership,
        runtime: Runtime,
        handle_failure: Callable[[], None],
    ) -> None:
        """`handle_failure` is called each time that a write cannot be committed."""
        self.task: asyncio.Task[None] | None = None
        """The writing task, which runs while any receipt is pending."""
        self._journal = journal
        self._membership = membership
        self._runtime = runtime
        self._handle_failure = handle_failure
        self._batches: list[_Batch] = []
        """The first one takes no receipt while `_is_sending`."""
        self._is_sending = False

    @property
    def is_half_full(self) -> bool:
        return 2 * len(self._batches) * PAGE_SIZE >= MAX_PENDING_RECEIPTS

    def list_pending_ids(self) -> list[str]:
        return list({request_id: None for each in self._batches for request_id in each.deliveries})

    def list_pending_batches(self) -> list[tuple[dict[str, Delivery], list[str]]]:
        """Return each batch's deliveries, and the IDs of those that have unstored text."""
        return [(dict(each.deliveries), list(each.unstored_ids)) for each in self._batches]

    def take_unshared_batch(self) -> tuple[dict[str, Delivery], list[str]] | None:
        """Return the deliveries of one batch that no other router has, once."""
        if not (batch := next((each for each in self._batches if each.unshared_ids), None)):
            return None
        request_ids, batch.unshared_ids = batch.unshared_ids, {}
        unstored_ids = [each for each in request_ids if each in batch.unstored_ids]
        return {each: batch.deliveries[each] for each in request_ids}, unstored_ids

    def add_receipt(
        self, request_id: str, receipt: Receipt, *, is_shared: bool = False
    ) -> asyncio.Event:
        """Return the event that is set by the commit of `receipt`."""
        delivery = receipt.convert_to_delivery(self._runtime.get_wall_time())
        return self.add_delivery(
            request_id, delivery, has_unstored_text=receipt.has_unstored_text, is_shared=is_shared
        )

    def add_delivery(
        self,
        request_id: str,
        delivery: Delivery,
        *,
        has_unstored_text: bool = False,
        is_shared: bool = False,
    ) -> asyncio.Event:
        batches = self._batches
        if len(batches) <= self._is_sending or len(batches[-1].deliveries) >= PAGE_SIZE:
            if len(batches) * PAGE_SIZE >= MAX_PENDING_RECEIPTS:
                _logger.warning("a delivery is not billed", extra={"request_id": request_id})
                return asyncio.Event()
            batches.append(_Batch())
        batch = batches[-1]
        batch.deliveries[request_id] = batch.deliveries.get(request_id, Delivery()).merge(delivery)
        if not is_shared:
            batch.unshared_ids[request_id] = None
        if has_unstored_text:
            batch.unstored_ids[request_id] = None
        self.task = self.task or self._runtime.spawn_task(self._write_batches())
        return batch.is_committed

    async def _write_batches(self) -> None:
        try:
            while self._batches:
                if self._membership.is_session_certain and await self._try_write(self._batches[0]):
                    self._batches.pop(0).is_committed.set()
                else:
                    self._handle_failure()
                    await asyncio.sleep(self._runtime.add_jitter(_RETRY_DELAY_S))
        finally:
            self.task = None

    async def _try_write(self, batch: _Batch) -> bool:
        name, self._is_sending = self._runtime.generate_secret(8).hex(), True
        try:
            await self._journal.append_deliveries(batch.deliveries, list(batch.unstored_ids), name)
        except StoreUnavailableError:
            return False
        finally:
            self._is_sending = False
        return True

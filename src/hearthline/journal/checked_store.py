"""Keeps another metro's backup from the parts of a router that work without a session."""

from msgspec.structs import replace

from hearthline.journal.generation import check_metro, is_registered, record_renaming
from hearthline.journal.state import JournalState
from hearthline.store import keys
from hearthline.store.interface import (
    Result,
    Store,
    StoreUnavailableError,
    StoreWrapper,
    Transaction,
)


class CheckedStore(StoreWrapper):
    """A `Store` that raises `ForeignJournalError` for each result from another metro's journal.

    The transaction has run by then, so a caller's writes must follow from its reads.
    """

    def __init__(self, store: Store, state: JournalState, read_delay_s: float = 0.0) -> None:
        """`read_delay_s` becomes the `max_delay_s` of small transactions that only read."""
        self._read_delay_s = read_delay_s
        self._store = store
        self._state = state
        self._checked_cluster_id: int | None = None

    async def transact(self, transaction: Transaction) -> Result:
        if self._read_delay_s and not (transaction.is_bulk or transaction.has_writes):
            transaction = replace(transaction, max_delay_s=self._read_delay_s)
        if self._checked_cluster_id is None and not self._state.cluster_id:
            result = await self._transact_with_generation(transaction)
        else:
            result = await self._store.transact(transaction)
        if result.cluster_id not in (self._checked_cluster_id, self._state.cluster_id or None):
            if await check_metro(self._store, self._state.metro) != result.cluster_id:
                raise StoreUnavailableError("the journal was replaced before its metro was checked")
            self._checked_cluster_id = result.cluster_id
        return result

    async def _transact_with_generation(self, transaction: Transaction) -> Result:
        """Run `transaction` and the generation's check in one round trip.

        No caller reads `GENERATION` itself.
        """
        reads = [*transaction.reads, keys.GENERATION]
        result = await self._store.transact(replace(transaction, reads=reads))
        if is_registered(result):
            await record_renaming(self._store, result, self._state.metro)
            self._checked_cluster_id = result.cluster_id
        return replace(result, entries=[e for e in result.entries if e.key != keys.GENERATION])

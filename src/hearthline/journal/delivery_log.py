"""The `store: false` texts whose delivery this router has recorded, to erase them after a restore.

A restore loses the later receipts and moves journal time back, so the journal alone cannot tell
which of its texts had been erased. Without a restore, only journal time decides.

An entry loses its `tenant` when its text is due, so that a restart makes no text due early.
"""

import itertools
import math
from collections import OrderedDict, deque

from hearthline.journal.batching import TEXT_RETENTION_S
from hearthline.journal.erasure_log import MAX_REMEMBERED_ERASURES, Erasure, ErasureLog
from hearthline.journal.records import Receipt, RequestInfo
from hearthline.journal.state import JournalState
from hearthline.store import keys
from hearthline.store.interface import Store, Transaction
from hearthline.store.scans import PAGE_SIZE


class DeliveryLog:
    def __init__(self, store: Store, state: JournalState, log: ErasureLog) -> None:
        self._store = store
        self._state = state
        self._log = log
        self._unsaved = deque[Erasure](maxlen=MAX_REMEMBERED_ERASURES)
        self._inherited = [each for each in log.entries.values() if each.tenant]
        """The previous process's entries that were not due. Their retention starts again."""
        self._due_times: OrderedDict[str, float] = OrderedDict()
        """By request ID, for the entries of `_log` whose text may still be fetched."""

    def record_receipt(self, info: RequestInfo, receipt: Receipt, cluster_id: int) -> None:
        """`cluster_id` is that of the store before the receipt's commit."""
        if receipt.is_complete and not info.is_stored and self._state.has_format_2:
            self._unsaved.append(Erasure(info.request_id, info.tenant, cluster_id))

    def is_due(self, request_id: str) -> bool:
        return request_id in self._log.entries and not self._log.entries[request_id].tenant

    def needs_erasure(self, request_id: str) -> bool:
        """Return whether the text is due, and a restore may have returned it."""
        entries, cluster_id = self._log.entries, self._state.cluster_id
        return self.is_due(request_id) and entries[request_id].cluster_id != cluster_id

    async def save_deliveries(self, now: float) -> None:
        """Write the new deliveries at once, so that no receipt waits for the local disk."""
        entries, due_times = self._log.entries, self._due_times
        erasures = [each for each in self._unsaved if each.request_id not in entries]
        for each in (*self._inherited, *erasures):
            due_times[each.request_id] = now + TEXT_RETENTION_S
        self._unsaved.clear()
        self._inherited.clear()
        due_entries = []
        while (
            len(due_times) > MAX_REMEMBERED_ERASURES
            or next(iter(due_times.values()), math.inf) <= now
        ):
            if entry := entries.get(due_times.popitem(last=False)[0]):
                due_entries.append(entry._replace(tenant=""))
        if due_entries or erasures:
            await self._log.record_erasures(due_entries + erasures)

    async def erase_restored_texts(self) -> None:
        """Delete the `TEXT` keys that are due, which uncovers their tombstones."""
        log, cluster_id = self._log, self._state.cluster_id
        if not cluster_id or log.counts_by_cluster[cluster_id] == len(log.entries):
            return
        undone = iter([e for e in log.entries.values() if self.needs_erasure(e.request_id)])
        while page := list(itertools.islice(undone, PAGE_SIZE)):
            text_keys = [keys.TEXT + each.request_id.encode() for each in page]
            result = await self._store.transact(Transaction(deletes=text_keys, is_bulk=True))
            if result.cluster_id != cluster_id:
                return
            await log.record_erasures([each._replace(cluster_id=cluster_id) for each in page])

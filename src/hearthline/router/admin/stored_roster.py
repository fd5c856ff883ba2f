"""The roster's copy in the journal, which outlives a restart of all of a metro's routers."""

from hearthline.router.admin.roster import Roster, RosterEntry
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Store, Transaction
from hearthline.store.values import encode_value


class StoredRoster:
    def __init__(self, store: Store, roster: Roster) -> None:
        self._store = store
        self._roster = roster
        self._stored_entries: dict[str, RosterEntry] = {}

    async def merge_copies(self) -> None:
        """Make both copies equal if the roster has changed, or raise `StoreUnavailableError`."""
        while self._roster.entries != self._stored_entries:
            result = await self._store.transact(Transaction(reads=[keys.ROSTER]))
            entry = result.find_entry(keys.ROSTER)
            stored = (decode_entry(entry, dict[str, RosterEntry]) if entry else None) or {}
            self._roster.merge_entries(stored)
            merged = dict(self._roster.entries)
            write = Transaction(
                [(keys.ROSTER, result.get_revision(keys.ROSTER))],
                [(keys.ROSTER, encode_value(merged))],
                is_quota_exempt=True,
            )
            if merged == stored or (await self._store.transact(write)).is_applied:
                self._stored_entries = merged

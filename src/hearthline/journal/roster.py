"""The routers that a metro should have. Unlike a session, an entry outlives a crash.

Routers exchange their rosters and keep the higher entry. A router that finds another entry for
itself than its own raises its incarnation, as in SWIM, so a restart overrides a removal.
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from hearthline.journal.sessions import Member
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Result, Store, Transaction
from hearthline.store.values import encode_value

_MAX_REMOVED_COUNT = 256


class RosterEntry(msgspec.Struct, frozen=True, order=True):
    incarnation: int
    is_removed: bool
    link_address: str


class Roster:
    def __init__(self, router_id: str, link_address: str) -> None:
        self.entries = {router_id: RosterEntry(0, False, link_address)}
        self._router_id = router_id

    def merge_entries(self, entries: dict[str, RosterEntry]) -> None:
        own_entry = self.entries[self._router_id]
        for router_id, entry in entries.items():
            self.entries[router_id] = max(entry, self.entries.get(router_id, entry))
        if (merged := self.entries[self._router_id]) != own_entry:
            self.entries[self._router_id] = replace(own_entry, incarnation=merged.incarnation + 1)
        removed_ids = [k for k, e in self.entries.items() if e.is_removed and k != self._router_id]
        for router_id in removed_ids[:-_MAX_REMOVED_COUNT]:
            del self.entries[router_id]

    def remove_router(self, router_id: str) -> None:
        self.entries[router_id] = replace(self.entries.pop(router_id), is_removed=True)

    def resolve_addresses(self, members: Iterable[Member]) -> dict[str, str]:
        """Add `members`, and return the link address of each router that should answer."""
        addresses = {k: e.link_address for k, e in self.entries.items() if not e.is_removed}
        for member in members:
            self.entries.setdefault(member.router_id, RosterEntry(0, False, member.link_address))
            addresses[member.router_id] = member.link_address
        return addresses


class StoredRoster:
    """The roster's copy in the journal, which outlives a restart of all of a metro's routers."""

    def __init__(self, store: Store, roster: Roster) -> None:
        self._store = store
        self._roster = roster
        self._stored_entries: dict[str, RosterEntry] = {}

    async def merge_copies(self) -> None:
        """Make both copies equal if the roster has changed, or raise `StoreUnavailableError`."""
        while self._roster.entries != self._stored_entries:
            result = await self._store.transact(Transaction(reads=[keys.ROSTER]))
            self._roster.merge_entries(stored := _decode_roster(result))
            merged = dict(self._roster.entries)
            write = Transaction(
                [(keys.ROSTER, result.get_revision(keys.ROSTER))],
                [(keys.ROSTER, encode_value(merged))],
                is_quota_exempt=True,
            )
            if merged == stored or (await self._store.transact(write)).is_applied:
                self._stored_entries = merged


async def read_link_addresses(store: Store) -> list[str]:
    """Return the address of each router that the metro should have, also without a session."""
    roster = _decode_roster(await store.transact(Transaction(reads=[keys.ROSTER])))
    return [each.link_address for each in roster.values() if not each.is_removed]


def _decode_roster(result: Result) -> dict[str, RosterEntry]:
    entry = result.find_entry(keys.ROSTER)
    return (decode_entry(entry, dict[str, RosterEntry]) if entry else None) or {}

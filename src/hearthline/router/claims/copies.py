"""Fetches the claims that this metro should store and may lack, from the metros that ran them.

A metro's archive log names every request that has won a key. In a fleet of two metros, no request
waits for the second copy of its claim, so each metro always follows the other's log. In a larger
fleet, a metro follows the others' logs only after its journal has lost votes.
"""

import contextlib

import msgspec

from hearthline.archive.log import Log
from hearthline.claims.archive import ClaimArchive
from hearthline.claims.homes import VOTER_COUNT
from hearthline.claims.records import MAX_RETENTION_S, Claim
from hearthline.claims.table import ClaimTable, UnreadableClaimError
from hearthline.jobs import JobRunner, process_items
from hearthline.journal.archive_position import (
    VIEW_KEYS,
    JournalView,
    decode_journal_view,
    read_journal_view,
)
from hearthline.journal.sessions import Membership
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.routing import Route
from hearthline.router import failures
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.rpc.methods import IncomingCall, PeerUnavailableError, StreamMethod
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError, OutageError, StorageError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Store, Transaction
from hearthline.store.values import Stored, encode_value

_INTERVAL_S = 5.0
_MAX_ENTRY_COUNT = 32
"""The log entries that one call reads."""
_FULL_PAGE_COPY_COUNT = 256
"""A call reads no further entry once it has this many copies."""
_CONCURRENCY = 64
"""The copies that are stored at once, from all metros together."""
_START_MARGIN_S = 60.0
"""Covers the delay of a call, and a small step of the other metro's wall clock."""


class CopyPosition(Stored, frozen=True):
    cluster_id: int
    """The journal that has the copies."""
    start_archive_s: float
    """The archive time from which it may lack claims."""
    next_numbers: dict[str, int] = {}
    """The first entry of each other metro's log that has not been followed."""


class _Query(msgspec.Struct, frozen=True, array_like=True, gc=False):
    next_number: int | None
    max_age_s: float
    """Selects the first entry if `next_number` is None."""


class _Copy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The arguments of `ClaimTable.store_copy`."""

    key_hash: bytes
    claim: Claim
    age_s: float


class _Page(msgspec.Struct, frozen=True, array_like=True):
    copies: list[_Copy]
    next_number: int
    has_more: bool


_LIST_COPIES = StreamMethod[_Query, None, _Page](
    "list_claim_copies", _Query, None, _Page, is_fleet_wide=True
)


class ClaimCopies:
    def __init__(
        self,
        metro: str,
        runtime: Runtime,
        membership: Membership,
        store: Store,
        objects: ObjectStore,
        table: ClaimTable,
        peers: Peers,
        metros: RemoteMetros,
    ) -> None:
        self._metro = metro
        self._runtime = runtime
        self._membership = membership
        self._store = store
        self._objects = objects
        self._table = table
        self._peers = peers
        self._metros = metros
        peers.register_stream_handler(_LIST_COPIES, self._answer_query)

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("claim_copies", self._follow_logs, _INTERVAL_S)

    def _list_followed_metros(self) -> list[str]:
        state, journal = self._table.state, self._membership.journal_state
        if not (state and state.cluster_id == journal.cluster_id):
            return []
        # By then, each request that ran at the recovery has ended, and is in its metro's log.
        is_catching_up = journal.time_s < state.reliable_journal_s - MAX_RETENTION_S
        metros = state.homes.metros
        if self._metro in metros and (is_catching_up or len(metros) < VOTER_COUNT):
            return [each for each in metros if each != self._metro]
        return []

    async def _follow_logs(self) -> None:
        metros = self._list_followed_metros()
        while metros:
            metros = await self._copy_next_pages(metros)

    async def _copy_next_pages(self, metros: list[str]) -> list[str]:
        """Store one page from each of `metros`, and return those that have another."""
        result = await self._store.transact(Transaction(reads=[*VIEW_KEYS, keys.CLAIM_COPIES]))
        view, entry = decode_journal_view(result), result.find_entry(keys.CLAIM_COPIES)
        position = stored = decode_entry(entry, CopyPosition) if entry else None
        if not position or position.cluster_id != view.cluster_id:
            position = CopyPosition(view.cluster_id, await self._find_start_s(view))
        age_s = view.convert_to_archive_time(view.time_s) - position.start_archive_s
        numbers, unfinished_metros = dict(position.next_numbers), list[str]()

        async def copy_page(metro: str) -> None:
            page = await self._fetch_page(metro, _Query(numbers.get(metro), age_s))
            copies = [each for each in page.copies if parse_metro(each.claim.request_id) == metro]
            concurrency = max(1, _CONCURRENCY // len(metros))
            if not await process_items(copies, self._store_copy, concurrency=concurrency):
                numbers[metro] = page.next_number
                unfinished_metros.extend([metro] * page.has_more)

        await process_items(metros, copy_page)
        if (position := msgspec.structs.replace(position, next_numbers=numbers)) != stored:
            condition = keys.CLAIM_COPIES, result.get_revision(keys.CLAIM_COPIES)
            puts = [(keys.CLAIM_COPIES, encode_value(position))]
            await self._store.transact(Transaction([condition], puts, is_quota_exempt=True))
        return unfinished_metros

    async def _find_start_s(self, view: JournalView) -> float:
        """A recovered journal has its earlier claims from the archive, up to the checkpoint."""
        if self._table.state and self._table.state.reliable_journal_s > view.time_s:
            return await ClaimArchive(self._objects, view.require_position()).read_checkpoint()
        return view.convert_to_archive_time(view.time_s)

    async def _fetch_page(self, metro: str, query: _Query) -> _Page:
        for address in sorted(self._metros.list_addresses(metro), key=self._peers.is_unreachable):
            with contextlib.suppress(PeerUnavailableError, RequestError):
                return await self._peers.call(address, _LIST_COPIES, query, metro=metro)
        raise OutageError(f"no router of {metro} lists the claims of its idempotency keys")

    async def _store_copy(self, copy: _Copy) -> None:
        with contextlib.suppress(UnreadableClaimError):  # Such a key is refused in any case.
            await self._table.store_copy(copy.key_hash, copy.claim, max(0.0, copy.age_s))

    async def _answer_query(self, query: _Query, call: IncomingCall[None]) -> _Page:
        try:
            return await self._read_page(query, call.caller_metro)
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None

    async def _read_page(self, query: _Query, voter: str | None) -> _Page:
        """Return the claims of this metro's requests for which `voter` gets proposals."""
        view = await read_journal_view(self._store)
        if not (state := self._table.state) or voter not in state.homes.metros:
            raise RequestError(failures.KEY_UNAVAILABLE)
        log = Log(self._objects, view.require_position().archive_name)
        if (number := query.next_number) is None:
            age_s = min(query.max_age_s + _START_MARGIN_S, MAX_RETENTION_S)
            number = await log.find_number(self._runtime.get_wall_time() - age_s)
        end_number = view.require_position().next_number
        number = min(max(0, number), end_number)
        page_end_number = min(number + _MAX_ENTRY_COUNT, end_number)
        now_s, copies = view.convert_to_archive_time(view.time_s), list[_Copy]()
        while number < page_end_number and len(copies) < _FULL_PAGE_COPY_COUNT:
            with contextlib.suppress(DamagedDataError):  # The archive reports the entry.
                for copy in await _read_copies(log, number, now_s):
                    election = state.homes.plan_election(self._metro, copy.key_hash, "", Route())
                    copies += [copy] * (voter in election.first_metros)
            number += 1
        return _Page(copies, number, number < end_number)


async def _read_copies(log: Log, number: int, now_s: float) -> list[_Copy]:
    """Return the claims that an entry's requests still hold at the archive time `now_s`."""
    if not (entry := await log.find_entry(number)):
        return []  # Only old entries are deleted.
    age_s = now_s - entry.time_s
    return [
        _Copy(key.key_hash, Claim(request_id, key.body_hash, key.retention_s), age_s)
        for request_id, key in entry.keys.items()
        if key.has_won and age_s < key.retention_s
    ]

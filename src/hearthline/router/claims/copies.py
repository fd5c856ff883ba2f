"""Gives the other metro of a fleet of two the claims whose copies it has missed.

One metro then decides each key, and no request waits for the other's copy. So each metro follows
its archive's log, which names every request that has won a key, and sends those claims again.
"""

import contextlib

import msgspec

from hearthline.archive.log import Log
from hearthline.claims.records import Claim
from hearthline.claims.table import ClaimTable, UnreadableClaimError
from hearthline.jobs import JobRunner, process_items
from hearthline.journal.archive_position import VIEW_KEYS, decode_journal_view
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.router import failures
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.rpc.methods import IncomingCall, PeerUnavailableError, StreamMethod
from hearthline.router.rpc.peers import Peers
from hearthline.storage_errors import DamagedDataError, OutageError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Store, Transaction
from hearthline.store.values import Stored, encode_value

_INTERVAL_S = 5.0
_MAX_ENTRY_COUNT = 32
"""The entries between two writes of the position."""
_MAX_COPY_COUNT = 256
"""The copies in one call."""
_CONCURRENCY = 64


class CopyPosition(Stored, frozen=True):
    metro: str
    next_number: int
    """The first entry of the log whose claims `metro` may lack."""


class _Copy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The arguments of `ClaimTable.store_copy`."""

    key_hash: bytes
    claim: Claim
    age_s: float


_STORE_COPIES = StreamMethod[list[_Copy], None, None](
    "store_claim_copies", list[_Copy], None, None, is_fleet_wide=True
)


class ClaimCopies:
    def __init__(
        self,
        metro: str,
        store: Store,
        objects: ObjectStore,
        table: ClaimTable,
        peers: Peers,
        metros: RemoteMetros,
    ) -> None:
        self._metro = metro
        self._store = store
        self._objects = objects
        self._table = table
        self._peers = peers
        self._metros = metros
        peers.register_stream_handler(_STORE_COPIES, self._store_copies)

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("claim_copies", self._follow_log, _INTERVAL_S)

    def _find_other_metro(self) -> str | None:
        """Return None unless the fleet has exactly two metros."""
        metros = self._table.state.homes.metros if self._table.state else ()
        others = [each for each in metros if each != self._metro]
        return others[0] if len(metros) == 2 and len(others) == 1 else None

    async def _follow_log(self) -> None:
        has_backlog = True
        while has_backlog and (metro := self._find_other_metro()):
            result = await self._store.transact(Transaction(reads=[*VIEW_KEYS, keys.CLAIM_COPIES]))
            view, entry = decode_journal_view(result), result.find_entry(keys.CLAIM_COPIES)
            log = Log(self._objects, view.require_position().archive_name)
            stored = decode_entry(entry, CopyPosition) if entry else None
            end_number = view.require_position().next_number
            start_number = stored.next_number if stored and stored.metro == metro else end_number
            numbers = range(start_number, end_number)[:_MAX_ENTRY_COUNT]
            now_s = view.convert_to_archive_time(view.time_s)
            for number in numbers:
                with contextlib.suppress(DamagedDataError):  # The archive reports the entry.
                    await self._send_copies(metro, await _read_copies(log, number, now_s))
            if (position := CopyPosition(metro, numbers.stop)) != stored:
                condition = keys.CLAIM_COPIES, result.get_revision(keys.CLAIM_COPIES)
                puts = [(keys.CLAIM_COPIES, encode_value(position))]
                await self._store.transact(Transaction([condition], puts, is_quota_exempt=True))
            has_backlog = numbers.stop < end_number

    async def _send_copies(self, metro: str, copies: list[_Copy]) -> None:
        for start in range(0, len(copies), _MAX_COPY_COUNT):
            batch = copies[start : start + _MAX_COPY_COUNT]
            addresses = sorted(self._metros.list_addresses(metro), key=self._peers.is_unreachable)
            for address in addresses:
                with contextlib.suppress(PeerUnavailableError, RequestError):
                    await self._peers.call(address, _STORE_COPIES, batch, metro=metro)
                    break
            else:
                raise OutageError(f"no router of {metro} stores the copies of idempotency claims")

    async def _store_copies(self, copies: list[_Copy], call: IncomingCall[None]) -> None:
        async def store_copy(copy: _Copy) -> None:
            with contextlib.suppress(UnreadableClaimError):  # Such a key is refused in any case.
                await self._table.store_copy(copy.key_hash, copy.claim, max(0.0, copy.age_s))

        own = [each for each in copies if parse_metro(each.claim.request_id) == call.caller_metro]
        if await process_items(own, store_copy, concurrency=_CONCURRENCY):
            raise RequestError(failures.JOURNAL_UNAVAILABLE)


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

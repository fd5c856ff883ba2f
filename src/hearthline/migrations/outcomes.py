"""Gives each finished request the keys that its commit would write now, for the archiver to move.

An old outcome is under `text/` if it has `store: false`, under `outcome/`, or in a pack of all
small outcomes of 125 ms. The first that exists applies. A converted outcome has a bill, which stays
until the migration's end, because the archiver waits for that.
"""

import asyncio
import contextlib
from collections.abc import Container, Sequence
from dataclasses import dataclass
from typing import Self

import msgspec
from msgspec.structs import replace

from hearthline.billing.usage import UsageRecord
from hearthline.journal.conversations import StoredTurn
from hearthline.journal.expiry import encode_expiry
from hearthline.journal.outcomes import (
    build_corrupt_outcome,
    build_tombstone,
    build_unknown_info,
    encode_outcome,
)
from hearthline.journal.queue import TEXT_RETENTION_S, StoredBill, encode_outcome_entry
from hearthline.journal.records import Outcome
from hearthline.migrations import origin
from hearthline.migrations.bills import (
    DeferredUsage,
    PendingUsage,
    UnbilledUsage,
    build_paid_bill,
    convert_bill,
)
from hearthline.migrations.claims import InfoConverter
from hearthline.migrations.migration import Change, Migration
from hearthline.migrations.old_values import OldValue, decode_old, remove_old_checksum
from hearthline.migrations.router_files import read_erased_ids
from hearthline.protocol.request_ids import truncate_id
from hearthline.store import keys
from hearthline.store.interface import ABSENT, Entry
from hearthline.store.scans import PAGE_SIZE
from hearthline.store.values import encode_value

_TEXT, _OUTCOME, _PACK = b"text/", b"outcome/", b"pack/"
_PACK_INTERVAL_MS = 125
_PENDING, _DEFERRED = b"receipt/", b"deferred-usage/"
_PENDING_SUFFIXES = (b"", b"/late", b"/delivery")
_OLD_DEFAULT_RETENTION_S = 3600.0
"""An old outcome may hold a copy of a deleted turn, so it does not get today's longer default."""


class _Context(OldValue, frozen=True):
    previous_response_id: str | None = None


class _Item(OldValue, frozen=True):
    id: str | None = None


async def migrate_outcomes(migration: Migration) -> None:
    usage_names: set[bytes] = set()
    for prefix in (_PENDING, _DEFERRED):
        async for entries in migration.read_pages(prefix):
            usage_names.update(_get_name(each.key) for each in entries)
    converter = await OutcomeConverter.open(migration)
    for prefix in (_TEXT, _OUTCOME):
        async for entries in migration.read_pages(prefix):
            await migration.apply_changes(await converter.convert_outcomes(entries, usage_names))
    async for packs in migration.read_pages(_PACK):
        entries = [entry for pack in packs for entry in _unpack_outcomes(pack)]
        for index in range(0, len(entries), PAGE_SIZE):
            page = entries[index : index + PAGE_SIZE]
            await migration.apply_changes(await converter.convert_outcomes(page, usage_names))
        await migration.apply_changes([Change(old_entries=packs)])
    if not converter.is_restored:
        await converter.convert_remaining_usage()


def _unpack_outcomes(pack: Entry) -> list[Entry]:
    """Return entries that are `ABSENT` under their keys.

    Release 0.7.0 packed an outcome together with the checksum that 0.8.0 had given it.
    """
    values = decode_old(pack, dict[str, bytes]) or {}
    keyed_values = ((_OUTCOME + request_id.encode(), value) for request_id, value in values.items())
    return [Entry(k, remove_old_checksum(k, value), ABSENT) for k, value in keyed_values]


def _decode_outcome(holder: Entry) -> Outcome:
    info = build_unknown_info(_get_name(holder.key).decode(errors="replace"), "")
    return decode_old(holder, Outcome) or build_corrupt_outcome(info)


def _mark_snapshot(outcome: Outcome) -> bytes:
    """Return the history. A snapshot holds the earlier turns in place of its parent's ID.

    Those end with an item of the parent's output, whose ID contains the parent's.
    """
    with contextlib.suppress(msgspec.DecodeError):
        parent_id = msgspec.json.decode(
            outcome.info.api_context, type=_Context
        ).previous_response_id
        turn = msgspec.json.decode(outcome.conversation_state, type=StoredTurn)
        if parent_id and not turn.parent_id:
            item_ids = (msgspec.json.decode(each, type=_Item).id or "" for each in turn.input)
            counts = (count for count, each in enumerate(item_ids, start=1) if parent_id in each)
            return msgspec.json.encode(replace(turn, inherited_count=max(counts, default=0)))
    return outcome.conversation_state


def _get_name(key: bytes) -> bytes:
    return key.split(b"/")[1]


def _list_usage_keys(name: bytes) -> list[bytes]:
    return [_DEFERRED + name, *(_PENDING + name + suffix for suffix in _PENDING_SUFFIXES)]


@dataclass(frozen=True, slots=True)
class OutcomeConverter:
    """Converts the outcomes of an old journal, in pages or one at a time on demand."""

    migration: Migration
    info_converter: InfoConverter
    time_s: float
    restored_revision: int
    erased_ids: frozenset[str]
    """Release 0.8.0 repeated these deletes after a restore, and may not have finished."""
    is_restored: bool
    """If so, nothing more is billed, because the lost commits may have billed and exported it."""

    @classmethod
    async def open(cls, migration: Migration) -> Self:
        return cls(
            migration,
            await InfoConverter.open(migration),
            await origin.read_journal_time(migration),
            await origin.read_restored_revision(migration),
            frozenset(read_erased_ids(migration)),
            await origin.is_restored(migration),
        )

    async def migrate_outcome(self, name: bytes) -> None:
        """Convert the outcome of one request ID ahead of the others, if it is an old one."""
        pack_key = _PACK + truncate_id(name.decode(), _PACK_INTERVAL_MS).encode()
        entries = await self.migration.read_entries([_TEXT + name, _OUTCOME + name, pack_key])
        packed = _unpack_outcomes(entries.pop(pack_key)) if pack_key in entries else []
        holders = [*entries.values(), *(each for each in packed if each.key == _OUTCOME + name)]
        if holders:
            await self.migration.apply_changes(await self.convert_outcomes(holders[:1], {name}))

    async def convert_outcomes(
        self, holders: Sequence[Entry], usage_names: Container[bytes]
    ) -> list[Change]:
        """Skip a packed outcome that has its bill, from its text or from an earlier conversion.

        `usage_names` has the IDs of the few requests that have any of `_list_usage_keys`.
        """
        reads: list[bytes] = []
        for holder in holders:
            name = _get_name(holder.key)
            reads.append((_OUTCOME if holder.key.startswith(_TEXT) else keys.BILL) + name)
            reads += _list_usage_keys(name) if name in usage_names else ()
        outcomes = {each: _decode_outcome(each) for each in holders}
        entries, infos = await asyncio.gather(
            self.migration.read_entries(reads),
            self.info_converter.convert_infos([each.info for each in outcomes.values()]),
        )
        return [
            self._convert_outcome(holder, replace(each, info=infos[each.info.request_id]), entries)
            for holder, each in outcomes.items()
            if keys.BILL + _get_name(holder.key) not in entries
        ]

    async def convert_remaining_usage(self) -> None:
        """Bill the usage whose outcome has expired, or was in a corrupt pack."""
        async for page in self.migration.read_pages(_PENDING):
            names = dict.fromkeys(_get_name(each.key) for each in page)
            reads = [key for name in names for key in (keys.BILL + name, *_list_usage_keys(name))]
            entries, changes = await self.migration.read_entries(reads), []
            for name in names:
                pending = _decode_pending_usage(name, entries)
                if pending and keys.BILL + name not in entries:
                    bill = build_paid_bill([*pending.values()], self.time_s)
                    puts = [
                        (keys.BILL + name, encode_value(StoredBill(bill))),
                        encode_outcome_entry(name.decode(), self.time_s),
                    ]
                    changes.append(Change(puts, [*pending]))
            await self.migration.apply_changes(changes)

    def _convert_outcome(
        self, holder: Entry, outcome: Outcome, entries: dict[bytes, Entry]
    ) -> Change:
        name = _get_name(holder.key)
        request_id, tombstone = name.decode(errors="replace"), entries.get(_OUTCOME + name)
        pending = _decode_pending_usage(name, entries)
        old_entries = [*pending, *filter(None, [tombstone]), *([holder] if holder.revision else [])]
        unbilled = decode_old(holder, UnbilledUsage) or UnbilledUsage()
        if not unbilled.open_bill and (copy := decode_old(tombstone, UnbilledUsage)):
            unbilled = replace(unbilled, open_bill=copy.open_bill_copy)
        if deferred := decode_old(entries.get(_DEFERRED + name), DeferredUsage):
            old_entries.append(entries[_DEFERRED + name])
        retention_s, time_s = self.migration.retention_s, self.time_s
        if self.migration.has_default_retention:
            retention_s = _OLD_DEFAULT_RETENTION_S
        bill = convert_bill(outcome, unbilled, [*pending.values()], deferred, time_s, retention_s)
        if self.is_restored:
            bill = convert_bill(outcome, UnbilledUsage(), [], None, time_s, retention_s)
        is_restored_text = (
            holder.key.startswith(_TEXT) and holder.revision <= self.restored_revision
        )
        if is_restored_text or request_id in self.erased_ids:
            outcome = build_tombstone(outcome)
        if outcome.conversation_state:
            outcome = replace(
                outcome, conversation_state=_mark_snapshot(outcome), retention_s=int(retention_s)
            )
        age_s = -int(outcome.info.created_at) % min(origin.QUEUE_SPAN_S, int(time_s) + 1)
        puts = encode_outcome(outcome, bill, retention_s, time_s - age_s)
        is_delivered = deferred.is_billed if deferred else not unbilled.adjustment
        if is_delivered and not outcome.info.is_stored:
            puts.append(encode_expiry([keys.TEXT + name], time_s + TEXT_RETENTION_S, request_id))
        return Change(puts, old_entries, [(keys.BILL + name, ABSENT)])


def _decode_pending_usage(name: bytes, entries: dict[bytes, Entry]) -> dict[Entry, UsageRecord]:
    """Decode a request's pending usage.

    A corrupt value is left out, so it stays for the operator.
    """
    return {
        entry: pending.usage
        for suffix in _PENDING_SUFFIXES
        if (entry := entries.get(_PENDING + name + suffix))
        and (pending := decode_old(entry, PendingUsage))
    }

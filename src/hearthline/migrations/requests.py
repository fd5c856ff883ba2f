"""Converts unfinished requests. Their owners' sessions have ended, so a sweep adopts them."""

import contextlib

import msgspec
from msgspec.structs import replace

from hearthline.billing.usage import UNKNOWN_ATTEMPT, Delivery
from hearthline.journal.records import Mode, Prompt, Work
from hearthline.migrations import origin
from hearthline.migrations.claims import InfoConverter
from hearthline.migrations.migration import Change, Migration
from hearthline.migrations.old_values import OldValue, decode_old
from hearthline.protocol.capabilities import extract_features
from hearthline.store import keys
from hearthline.store.interface import Entry
from hearthline.store.values import encode_value

_WORK = b"work/"
_SIBLING_PREFIXES = (b"record/", b"received/", b"abandoned/")


class _OldRecord(OldValue, frozen=True):
    has_receipts: bool = False
    """False before release 0.8.0, where no receipt showed that a client had its acknowledgement."""


class _OldReceipt(OldValue, frozen=True):
    attempt: int | None = None
    token_count: int = 0


async def migrate_requests(migration: Migration) -> None:
    """Convert each unfinished request.

    A request that a restore had brought back is dropped, and then gives 410 as before.
    """
    info_converter = await InfoConverter.open(migration)
    restored_revision = await origin.read_restored_revision(migration)
    async for works in migration.read_pages(_WORK):
        names = [each.key.removeprefix(_WORK) for each in works]
        siblings = await migration.read_entries([p + n for n in names for p in _SIBLING_PREFIXES])
        decoded_works, changes = [decode_old(each, Work) for each in works], []
        infos = await info_converter.convert_infos([each.info for each in decoded_works if each])
        for entry, work, name in zip(works, decoded_works, names, strict=True):
            if work:
                info, prompt = infos[work.info.request_id], _add_features(work.prompt)
                work = replace(work, info=info, prompt=prompt)
            record, receipt, outputs = (siblings.get(each + name) for each in _SIBLING_PREFIXES)
            puts = []
            if record and entry.revision > restored_revision:
                puts = _convert_request(name, work, entry, record, receipt)
                puts += [(keys.ABANDONED_OUTPUTS + name, outputs.value)] if outputs else []
            changes.append(Change(puts, [entry, *filter(None, (record, receipt, outputs))]))
        await migration.apply_changes(changes)


def _convert_request(
    name: bytes,
    work: Work | None,
    work_entry: Entry,
    record_entry: Entry,
    receipt_entry: Entry | None,
) -> list[tuple[bytes, bytes]]:
    """Return a request's new entries.

    A corrupt value is moved as it is, so the adopter fails it.
    """
    record = decode_old(record_entry, _OldRecord)
    work_value = encode_value(work) if work else work_entry.value
    puts = [(keys.RECORD + name, record_entry.value), (keys.WORK + name, work_value)]
    receipt = decode_old(receipt_entry, _OldReceipt)
    if work and work.info.mode is Mode.BACKGROUND and not (record and record.has_receipts):
        receipt = receipt or _OldReceipt()
    if receipt:
        delivery = Delivery({receipt.attempt or UNKNOWN_ATTEMPT: receipt.token_count})
        puts.append((keys.EARLY_DELIVERY + name, encode_value(delivery)))
    return puts


def _add_features(prompt: Prompt) -> Prompt:
    """Release 0.6.0 stored bodies of any shape. The home refuses one that is invalid."""
    with contextlib.suppress(AttributeError, KeyError, TypeError, ValueError):
        return replace(prompt, features=extract_features(msgspec.json.decode(prompt.body)))
    return prompt

"""Reveals a copy of the object store that was made before a router's stop.

Such a copy has the right identity, but can lack writes and deletes. So a router that stops raises
a count in the store, and then in the journal.
"""

from hearthline.objects.interface import ObjectStore, StoredObject
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Result, Store, Transaction
from hearthline.store.values import Stored, encode_value


class StopCount(Stored, frozen=True):
    path: str = ""
    """The object that holds the store's count, which is never lower than `count`."""
    count: int = 0


def decode_stop_count(result: Result) -> StopCount:
    entry = result.find_entry(keys.STOP_COUNT)
    return (decode_entry(entry, StopCount) if entry else None) or StopCount()


async def read_stop_count(objects: ObjectStore, expected: StopCount) -> int:
    """Return the store's count.

    A store without the metro's ledger and log is no copy. It has lost everything, and an operator
    has created its identity again, so it gets the journal's count.
    """
    if stored := await objects.get_object(expected.path):
        return _parse_count(stored)
    metro = expected.path.split("/")[1]
    for directory in ("ledger", "log"):
        if await objects.list_objects(f"{directory}/{metro}", limit=1):
            return 0
    await objects.create_object(expected.path, b"%d" % expected.count)
    return expected.count


async def record_stop(objects: ObjectStore, journal: Store, metro: str) -> None:
    """Raise both counts. If another router's stop gets ahead, that one's count serves as well."""
    read = await journal.transact(Transaction(reads=[keys.STOP_COUNT]))
    stored = await objects.get_object(path := f"ledger/{metro}/stop-count")
    count = max(decode_stop_count(read).count, _parse_count(stored)) + 1
    if await objects.write_object(path, b"%d" % count, stored.version if stored else None):
        condition = keys.STOP_COUNT, read.get_revision(keys.STOP_COUNT)
        put = keys.STOP_COUNT, encode_value(StopCount(path, count))
        await journal.transact(Transaction([condition], [put], is_quota_exempt=True))


def _parse_count(stored: StoredObject | None) -> int:
    return int(stored.data) if stored and stored.data.strip().isdigit() else 0

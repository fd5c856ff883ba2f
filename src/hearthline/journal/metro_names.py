"""The names that a renamed metro has had. IDs and objects keep the name that they were made under.

The object store has the list under the first name, which the journal knows, and under each later
one, by which a new journal finds the archive.
"""

import contextlib

from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.journal.archive_position import read_journal_view
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.store.interface import Store


class MetroNames:
    def __init__(self, metro: str, store: Store, objects: ObjectStore) -> None:
        self._metro = metro
        self._store = store
        self._objects = objects
        self._names: list[str] = []

    async def list_names(self) -> list[str]:
        """Return every name, oldest first. The first call records a renaming."""
        if not self._names:
            view = await read_journal_view(self._store)
            first_name = (view.position or view.require_position()).archive_name
            is_renamed = first_name != self._metro
            self._names = await self._record_name(first_name) if is_renamed else [first_name]
        return self._names

    async def _record_name(self, first_name: str) -> list[str]:
        objects = self._objects
        stored = await objects.get_object(path := _get_path(first_name))
        names = [first_name]
        with contextlib.suppress(DamagedObjectError):
            names = decode_object(path, stored.data, list[str]) if stored else names
        if self._metro not in names:
            data = encode_object(names := [*names, self._metro])
            await objects.create_object(_get_path(self._metro), data)
            if not await objects.write_object(path, data, stored.version if stored else None):
                raise ObjectStoreUnavailableError(f"another router has just changed {path}")
        return names


async def read_first_name(objects: ObjectStore, metro: str) -> str:
    stored = await objects.get_object(path := _get_path(metro))
    return decode_object(path, stored.data, list[str])[0] if stored else metro


def _get_path(metro: str) -> str:
    return f"ledger/{metro}/names"

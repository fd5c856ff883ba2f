"""The bills that have left the journal while their texts can still be delivered.

Each log entry that changes such a bill creates a version of it, which never changes. So a write
that arrives late cannot undo a payment.
"""

from collections.abc import Mapping

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.billing.bills import Bill
from hearthline.objects.interface import MAX_LIST_COUNT, ObjectStore
from hearthline.protocol.request_ids import parse_creation_time

_MAX_ENTRY_NUMBER = 10**16 - 1


class ClosedBills:
    """Stores the versions in the order of their requests' creation, and each one's newest first."""

    def __init__(self, objects: ObjectStore, archive_name: str) -> None:
        self._objects = objects
        self._directory = f"ledger/{archive_name}/bills"

    async def create_versions(self, bills: Mapping[str, Bill], entry_number: int) -> None:
        async def create_version(request_id: str) -> None:
            path = f"{self._get_prefix(request_id)}{_MAX_ENTRY_NUMBER - entry_number:016}"
            await self._objects.create_object(path, encode_object(bills[request_id]))

        await map_concurrently(create_version, bills)

    async def find_bill(self, request_id: str) -> Bill | None:
        """Return the newest version. A damaged one gives None, as an older one could bill twice."""
        prefix = self._get_prefix(request_id)
        infos = await self._objects.list_objects(self._directory, prefix, limit=1)
        if not (infos and (path := infos[0].path).startswith(prefix)):
            return None
        stored = await self._objects.get_object(path)
        try:
            return decode_object(path, stored and stored.data, Bill)
        except DamagedObjectError:
            return None

    async def delete_bills(self, max_created_at: float) -> None:
        """Delete the bills of the requests that were created before `max_created_at`."""
        end_path, paths = self._get_time_prefix(max_created_at), None
        while paths is None or len(paths) == MAX_LIST_COUNT:
            infos = await self._objects.list_objects(self._directory)
            paths = [each.path for each in infos if each.path < end_path]
            await map_concurrently(self._objects.delete_object, paths)

    def _get_prefix(self, request_id: str) -> str:
        return f"{self._get_time_prefix(parse_creation_time(request_id) or 0)}-{request_id}."

    def _get_time_prefix(self, wall_time: float) -> str:
        return f"{self._directory}/{max(0, int(wall_time)):012}"

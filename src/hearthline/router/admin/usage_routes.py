"""The admin routes from which usage records are exported."""

from typing import Annotated

import msgspec
from aiohttp import web

from hearthline.archive.usage import UsageReader
from hearthline.journal.archive_position import open_usage_export
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.router.admin.schema import (
    MAX_USAGE_PAGE_RECORDS,
    Acknowledgement,
    UsageCursor,
    UsagePage,
)
from hearthline.runtime import Runtime
from hearthline.store.interface import Store

_MAX_PAGE_DURATION_S = 2.0


class _UsageQuery(msgspec.Struct):
    cursor: UsageCursor | None = None
    journal_id: str = ""
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_USAGE_PAGE_RECORDS)] = 1
    """The page ends with the first read that reaches this count."""


def list_usage_routes(
    store: Store, objects: ObjectStore, metro: str, runtime: Runtime
) -> list[web.RouteDef]:
    async def get_usage(request: web.Request) -> web.StreamResponse:
        """Send a `UsagePage` one read at a time, so that reading and sending overlap."""
        query = msgspec.convert(dict(request.query), _UsageQuery, strict=False)
        timeout_at = runtime.get_time() + _MAX_PAGE_DURATION_S
        export, _ = await open_usage_export(store, objects)
        reader = await export.open_reader(query.cursor, query.journal_id)
        records, record_count = await reader.read_records(), 0
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        await response.prepare(request)
        try:
            await response.write(b'{"records":[')
            while True:
                separator = b"," if records and record_count else b""
                await response.write(separator + msgspec.json.encode(records)[1:-1])
                record_count += len(records)
                is_full = record_count >= query.limit or runtime.get_time() > timeout_at
                if is_full or not reader.has_more:
                    break
                records = await reader.read_records()
            await response.write_eof(b"]," + _encode_page_end(reader, metro))
        except (ObjectStoreUnavailableError, ConnectionError):
            if request.transport:  # After the status, only a truncated body reports an error.
                request.transport.abort()
        return response

    async def acknowledge_usage(request: web.Request) -> web.Response:
        acknowledgement = msgspec.json.decode(await request.read(), type=Acknowledgement)
        export, _ = await open_usage_export(store, objects)
        await export.acknowledge_usage(acknowledgement.cursor, request.query.get("journal_id", ""))
        return web.json_response(None)

    return [web.get("/usage", get_usage), web.post("/usage/acknowledge", acknowledge_usage)]


def _encode_page_end(reader: UsageReader, metro: str) -> bytes:
    """Return the JSON of the fields after `records`, without the opening brace."""
    page = UsagePage(
        metro, [], reader.cursor, reader.has_more, reader.damaged_entry_count, reader.journal_id
    )
    fields = msgspec.structs.asdict(page)
    del fields["records"]
    return msgspec.json.encode(fields)[1:]

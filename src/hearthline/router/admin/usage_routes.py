"""The admin routes from which usage records are exported."""

from typing import Annotated

import msgspec
from aiohttp import web

from hearthline.journal.generation import check_metro
from hearthline.journal.usage_export import (
    CursorDeletedError,
    CursorMismatchError,
    UsageReader,
    discard_usage,
)
from hearthline.router.admin.schema import (
    MAX_USAGE_PAGE_RECORDS,
    Acknowledgement,
    UsageCursor,
    UsagePage,
)
from hearthline.runtime import Runtime
from hearthline.store.interface import Store, StoreUnavailableError
from hearthline.store.scans import PAGE_SIZE

_MAX_BATCHES_PER_READ = 32
_MAX_PAGE_DURATION_S = 2.0


class _UsageQuery(msgspec.Struct):
    cursor: UsageCursor | None = None
    journal_id: str = ""
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_USAGE_PAGE_RECORDS)] = 1
    """The page ends with the first read that reaches this count."""


def list_usage_routes(store: Store, metro: str, runtime: Runtime) -> list[web.RouteDef]:
    async def get_usage(request: web.Request) -> web.StreamResponse:
        """Send a `UsagePage` one read at a time, so that reading and sending overlap."""
        query = msgspec.convert(dict(request.query), _UsageQuery, strict=False)
        timeout_at = runtime.get_time() + _MAX_PAGE_DURATION_S
        await check_metro(store, metro)
        reader = await UsageReader.open(store, query.cursor, query.journal_id)
        batch_count = min(max(8, query.limit // PAGE_SIZE), _MAX_BATCHES_PER_READ)
        records, record_count = await reader.read_records(batch_count), 0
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
                records = await reader.read_records(batch_count)
            await response.write_eof(b"]," + await _encode_page_end(reader, metro))
        except (StoreUnavailableError, CursorDeletedError, CursorMismatchError, ConnectionError):
            if request.transport:  # After the status, only a truncated body reports an error.
                request.transport.abort()
        return response

    async def acknowledge_usage(request: web.Request) -> web.Response:
        acknowledgement = msgspec.json.decode(await request.read(), type=Acknowledgement)
        await discard_usage(store, acknowledgement.cursor, request.query.get("journal_id", ""))
        return web.json_response(None)

    return [web.get("/usage", get_usage), web.post("/usage/acknowledge", acknowledge_usage)]


async def _encode_page_end(reader: UsageReader, metro: str) -> bytes:
    """Return the JSON of the fields after `records`, without the opening brace."""
    cursor = await reader.read_cursor()
    page = UsagePage(
        metro,
        [],
        cursor,
        reader.has_more,
        reader.corrupt_batch_count,
        reader.was_restored,
        reader.journal_id,
    )
    fields = msgspec.structs.asdict(page)
    del fields["records"]
    return msgspec.json.encode(fields)[1:]

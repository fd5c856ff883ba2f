"""The admin routes from which usage records are exported."""

import asyncio
import sys
from datetime import UTC, datetime
from typing import Annotated

import msgspec
from aiohttp import web

from hearthline.archive.totals import Totals
from hearthline.archive.usage import UsageReader
from hearthline.billing.totals import HOUR_S
from hearthline.journal.archive_position import open_archive, open_usage_export, read_journal_view
from hearthline.objects.interface import ObjectStore
from hearthline.router.admin.schema import (
    MAX_USAGE_PAGE_RECORDS,
    Acknowledgement,
    UsageCursor,
    UsagePage,
)
from hearthline.runtime import Runtime
from hearthline.storage_errors import StorageError
from hearthline.store.interface import Store

_MAX_PAGE_DURATION_S = 2.0
_ARCHIVE_TIMEOUT_S = 4.0
_POLL_INTERVAL_S = 0.1


class _UsageQuery(msgspec.Struct):
    cursor: UsageCursor | None = None
    journal_id: str = ""
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_USAGE_PAGE_RECORDS)] = 1
    """The page ends with the first read that reaches this count."""


class _TotalsQuery(msgspec.Struct):
    cursor: UsageCursor | None = None
    start_hour: int = 0
    end_hour: int = sys.maxsize
    """Exclusive. Hours count from the epoch."""


def list_usage_routes(
    store: Store, objects: ObjectStore, metro: str, runtime: Runtime
) -> list[web.RouteDef]:
    async def wait_for_archive() -> None:
        """Wait until a new or migrated journal has opened its archive. Readiness comes earlier."""
        timeout_at = runtime.get_time() + _ARCHIVE_TIMEOUT_S
        while not (await read_journal_view(store)).is_current and runtime.get_time() < timeout_at:
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def get_usage(request: web.Request) -> web.StreamResponse:
        """Send a `UsagePage` one read at a time, so that reading and sending overlap."""
        query = msgspec.convert(dict(request.query), _UsageQuery, strict=False)
        await wait_for_archive()
        timeout_at = runtime.get_time() + _MAX_PAGE_DURATION_S
        export, _ = await open_usage_export(store, objects)
        reader = await export.open_reader(query.cursor, query.journal_id)
        records, record_count = await reader.read_records(), 0
        has_cost = False
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        await response.prepare(request)
        try:
            await response.write(b'{"records":[')
            while True:
                separator = b"," if records and record_count else b""
                await response.write(separator + msgspec.json.encode(records)[1:-1])
                record_count += len(records)
                has_cost = has_cost or any(each.cost_nano_usd for each in records)
                is_full = record_count >= query.limit or runtime.get_time() > timeout_at
                if is_full or not reader.has_more:
                    break
                records = await reader.read_records()
            await response.write_eof(b"]," + _encode_page_end(reader, metro, has_cost))
        except (StorageError, ConnectionError):
            if request.transport:  # After the status, only a truncated body reports an error.
                request.transport.abort()
        return response

    async def acknowledge_usage(request: web.Request) -> web.Response:
        acknowledgement = msgspec.json.decode(await request.read(), type=Acknowledgement)
        export, _ = await open_usage_export(store, objects)
        await export.acknowledge_usage(acknowledgement.cursor, request.query.get("journal_id", ""))
        return web.json_response(None)

    async def get_totals(request: web.Request) -> web.Response:
        query = msgspec.convert(dict(request.query), _TotalsQuery, strict=False)
        await wait_for_archive()
        timeout_at = runtime.get_time() + _MAX_PAGE_DURATION_S
        archive, view = await open_archive(store, objects)
        totals, hours = Totals(archive), range(query.start_hour, query.end_hour)
        if (lag_s := view.unarchived_s) and hours.stop * HOUR_S > runtime.get_wall_time() - lag_s:
            raise web.HTTPServiceUnavailable(
                text=f"the usage of the last {lag_s:.0f} s is not archived yet"
            )
        if query.cursor is None and hours.start < (hour := await totals.read_start_time(HOUR_S)):
            start = datetime.fromtimestamp(hour * HOUR_S, UTC).isoformat(timespec="minutes")
            raise web.HTTPBadRequest(
                text="the totals lack usage that was exported before the upgrade; start at "
                f"{start} or later, or run `usage report` on the exported files"
            )
        page = await totals.read_page(
            query.cursor, hours, has_time=lambda: runtime.get_time() < timeout_at
        )
        return web.json_response(body=msgspec.json.encode(page))

    return [
        web.get("/usage", get_usage),
        web.post("/usage/acknowledge", acknowledge_usage),
        web.get("/usage/totals", get_totals),
    ]


def _encode_page_end(reader: UsageReader, metro: str, has_cost: bool) -> bytes:
    """Return the JSON of the fields after `records`, without the opening brace."""
    page = UsagePage(
        metro, [], reader.cursor, reader.has_more, reader.damaged_entry_count, reader.journal_id
    )
    fields = msgspec.structs.asdict(page)
    del fields["records"]
    fields["was_restored"] = "this page has costs" if has_cost else False
    return msgspec.json.encode(fields)[1:]

"""The admin routes from which usage records are exported."""

from typing import Annotated

import msgspec
from aiohttp import web

from hearthline.journal.records import UsageRecord
from hearthline.journal.store import Store
from hearthline.journal.usage_export import UsageReader, discard_usage
from hearthline.router.admin.schema import (
    MAX_USAGE_PAGE_RECORDS,
    Acknowledgement,
    UsageCursor,
    UsagePage,
)
from hearthline.runtime import Runtime

_MAX_PAGE_DURATION_S = 1.0


class _UsageQuery(msgspec.Struct):
    cursor: UsageCursor | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_USAGE_PAGE_RECORDS)] = 1
    """The page ends with the first read, of up to 2,000 records, that reaches this count."""


def list_usage_routes(store: Store, metro: str, runtime: Runtime) -> list[web.RouteDef]:
    async def get_usage(request: web.Request) -> web.Response:
        query = msgspec.convert(dict(request.query), _UsageQuery, strict=False)
        timeout_at = runtime.get_time() + _MAX_PAGE_DURATION_S
        reader = await UsageReader.open(store, query.cursor)
        records: list[UsageRecord] = await reader.read_records()
        while reader.has_more and len(records) < query.limit and runtime.get_time() < timeout_at:
            records += await reader.read_records()
        page = UsagePage(
            metro,
            records,
            await reader.read_cursor(),
            reader.has_more,
            reader.corrupt_batch_count,
            reader.was_restored,
        )
        return web.json_response(body=msgspec.json.encode(page))

    async def acknowledge_usage(request: web.Request) -> web.Response:
        acknowledgement = msgspec.json.decode(await request.read(), type=Acknowledgement)
        await discard_usage(store, acknowledgement.cursor)
        return web.json_response(None)

    return [web.get("/usage", get_usage), web.post("/usage/acknowledge", acknowledge_usage)]

"""Selection of the store that a router's configuration names."""

import msgspec
from aiohttp import web

from hearthline.journal.config import JournalConfig
from hearthline.journal.etcd.security import create_client_context
from hearthline.journal.etcd.store import EtcdStore
from hearthline.journal.etcd.watermark import WATERMARK_PATH
from hearthline.journal.sqlite_store import SqliteStore
from hearthline.journal.store import Store


async def open_store(config: JournalConfig) -> Store:
    """Open the store. This does not wait for etcd, which may have no majority yet."""
    if config.sqlite_path:
        return await SqliteStore.open(config.sqlite_path, config.quota_bytes)
    ssl_context = create_client_context(config.credentials_directory)
    return EtcdStore(config.etcd_endpoints, ssl_context, config.quota_bytes)


def add_watermark_route(application: web.Application, store: Store) -> None:
    """Let replica supervisors ask a router's admin port for the last write that it saw commit."""
    if not isinstance(store, EtcdStore):
        return

    async def send_watermark(_: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(await store.get_watermark()))

    application.router.add_get(WATERMARK_PATH, send_watermark)

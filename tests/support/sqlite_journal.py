"""Opens an embedded journal."""

import contextlib

from hearthline.store.sqlite.store import SqliteStore

QUOTA_BYTES = 1 << 30


@contextlib.asynccontextmanager
async def open_journal(path):
    store = await SqliteStore.open(path, QUOTA_BYTES)
    try:
        yield store
    finally:
        await store.close()

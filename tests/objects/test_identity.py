import asyncio
import itertools

import pytest

from hearthline.objects.identity import (
    IDENTITY_PATH,
    VERIFICATION_INTERVAL_S,
    VerifiedObjectStore,
)
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.runtime import Runtime
from hearthline.store.sqlite.store import SqliteStore
from hearthline.testbed.simulator.objects import MemoryObjectStore


class RacyStore(MemoryObjectStore):
    """Checks a write's condition before a delay, and writes after it."""

    async def write_object(self, path, data, version):
        stored = self.database.objects.get(path)
        if (stored and stored.version) != version:
            return False
        await asyncio.sleep(0)
        self.database.delete_object(path)
        return self.database.write_object(path, data, None)


@pytest.fixture
async def journal(tmp_path):
    store = await SqliteStore.open(tmp_path / "journal.sqlite", 1 << 30)
    yield store
    await store.close()


async def test_routers_that_start_together_agree_on_a_new_store(journal):
    objects = MemoryObjectStore()
    stores = [VerifiedObjectStore(objects, journal, Runtime()) for _ in range(4)]
    assert await asyncio.gather(*(each.get_object("a") for each in stores)) == [None] * 4
    assert list(objects.database.objects) == [IDENTITY_PATH]


async def test_one_of_many_routers_checks_a_new_store(journal):
    check_ids = set()

    class SlowStore(MemoryObjectStore):
        async def write_object(self, path, data, version):
            check_ids.update(path.split("/")[1:-1])
            await asyncio.sleep(0.001)
            return await super().write_object(path, data, version)

    objects = SlowStore()
    stores = [VerifiedObjectStore(objects, journal, Runtime()) for _ in range(20)]
    await asyncio.gather(*(each._create_identity() for each in stores))
    assert len(check_ids) == 1


async def test_lock_of_a_dead_router_only_delays_the_check(journal):
    objects, times_s = MemoryObjectStore(), itertools.count(step=30.0)
    await objects.create_object("checks/lock", b"dead")
    await VerifiedObjectStore(objects, journal, Runtime(lambda: next(times_s))).get_object("a")
    assert list(objects.database.objects) == [IDENTITY_PATH]


@pytest.mark.parametrize("identity", [None, b"another fleet"])
async def test_empty_or_foreign_store_is_refused_and_not_written(journal, identity):
    await VerifiedObjectStore(MemoryObjectStore(), journal, Runtime()).get_object("a")
    other = MemoryObjectStore()
    if identity:
        await other.create_object(IDENTITY_PATH, identity)
    with pytest.raises(ObjectStoreUnavailableError, match="the journal expects"):
        await VerifiedObjectStore(other, journal, Runtime()).create_object("a", b"")
    assert len(other.database.objects) == bool(identity)


async def test_store_that_is_emptied_is_refused_until_it_returns(journal):
    objects, runtime = MemoryObjectStore(), Runtime(lambda: 0.0)
    store = VerifiedObjectStore(objects, journal, runtime)
    identity = (await store.get_object(IDENTITY_PATH)).data
    await objects.delete_object(IDENTITY_PATH)
    runtime.get_time = lambda: VERIFICATION_INTERVAL_S
    await store.get_object("a")
    await asyncio.sleep(0)
    with pytest.raises(ObjectStoreUnavailableError, match="is absent"):
        await store.get_object("a")
    await objects.create_object(IDENTITY_PATH, identity)
    runtime.get_time = lambda: 2 * VERIFICATION_INTERVAL_S
    assert await store.get_object("a") is None


async def test_copy_from_before_a_routers_stop_is_refused(journal):
    """K1385."""
    objects, copy = MemoryObjectStore(), MemoryObjectStore()
    for each in (objects, copy):
        await each.create_object("log/east/0", b"")
    for _ in range(2):
        stores = [VerifiedObjectStore(objects, journal, Runtime()) for _ in range(3)]
        await asyncio.gather(*(each.get_object("a") for each in stores))
        copy.database.objects = dict(objects.database.objects)
        await asyncio.gather(*(each.record_stop("east") for each in stores))
        with pytest.raises(ObjectStoreUnavailableError, match="copy every object again"):
            await (refusing := VerifiedObjectStore(copy, journal, Runtime())).get_object("a")
        assert "stop-count" in refusing.problem
        copy.database.objects = dict(objects.database.objects)
        assert await VerifiedObjectStore(copy, journal, Runtime()).get_object("a") is None


async def test_emptied_store_is_used_once_its_identity_is_created_again(journal):
    """K1800."""
    store, emptied = (
        VerifiedObjectStore(MemoryObjectStore(), journal, Runtime()),
        MemoryObjectStore(),
    )
    identity = (await store.get_object(IDENTITY_PATH)).data
    await store.record_stop("east")
    await emptied.create_object(IDENTITY_PATH, identity)
    for path in ("log/east/1", "log/east/2"):
        assert await VerifiedObjectStore(emptied, journal, Runtime()).create_object(path, b"")


async def test_store_without_atomic_writes_is_never_used(journal):
    objects = RacyStore()
    with pytest.raises(ObjectStoreUnavailableError, match="not atomic: 2 of 2"):
        await VerifiedObjectStore(objects, journal, Runtime()).create_object("a", b"")
    assert objects.database.objects == {}


async def test_outage_at_the_start_is_logged_once(journal, caplog):
    class DownStore(MemoryObjectStore):
        async def get_object(self, path):
            raise ObjectStoreUnavailableError(f"no answer after {runtime.get_time()} s")

    runtime = Runtime()
    store = VerifiedObjectStore(DownStore(), journal, runtime)
    for time_s in range(3):
        runtime.get_time = lambda time_s=time_s: time_s
        with pytest.raises(ObjectStoreUnavailableError, match=f"after {time_s} s"):
            await store.get_object("a")
    assert caplog.messages == ["the object store cannot be used"]

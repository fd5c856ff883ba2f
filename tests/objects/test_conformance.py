"""Every implementation of the object store behaves alike."""

import asyncio
import contextlib
import dataclasses
import random
import time
import uuid

import pytest
from msgspec.structs import replace

from hearthline.objects.atomicity import check_atomicity
from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    MAX_OBJECT_BYTES,
    ObjectStoreUnavailableError,
)
from hearthline.objects.stores import open_object_store
from hearthline.testbed.cluster.layout import ObjectStoreLayout
from hearthline.testbed.cluster.object_store import prepare_client_config, prepare_server
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from hearthline.testbed.cluster.readiness import wait_for_listeners
from hearthline.testbed.cluster.state import open_state_directory
from hearthline.testbed.fake_s3 import serve_fake_s3
from hearthline.testbed.links import Endpoint
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.s3 import SECRET, run_s3_proxy, run_s3_server, write_credentials

pytestmark = pytest.mark.xdist_group("object_conformance")
"""`getfixturevalue` hides the module fixture from conftest.py."""


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as config:
        yield config


@pytest.fixture
def s3_config(s3_server):
    return replace(s3_server, prefix=f"fleets/{uuid.uuid4().hex}")


@pytest.fixture
async def fake_s3_config(tmp_path):
    with open_state_directory(tmp_path) as state, contextlib.closing(PortReservations()) as ports:
        layout = ObjectStoreLayout(
            Endpoint(LOOPBACK_HOST), f"{LOOPBACK_HOST}:{ports.reserve_free_port()}"
        )
        _, config = prepare_server(state, layout).main.args
        server = asyncio.create_task(
            serve_fake_s3(dataclasses.replace(config, delay_range_s=(0, 0)))
        )
        await wait_for_listeners([layout.address])
        yield prepare_client_config(state, layout)
        server.cancel()
        await asyncio.wait([server])


@pytest.fixture(params=["memory", "sqlite", "s3", "fake_s3"])
def unopened_store(request, tmp_path):
    if request.param.endswith("s3"):
        return open_object_store(request.getfixturevalue(f"{request.param}_config"))
    if request.param == "sqlite":
        return open_object_store(ObjectStoreConfig(tmp_path / "objects.sqlite"))
    return MemoryObjectStore()


@pytest.fixture
async def store(unopened_store):
    yield unopened_store
    await unopened_store.close()


async def repeat_call(call, *arguments):
    for _ in range(50):
        with contextlib.suppress(ObjectStoreUnavailableError):
            return await call(*arguments)
    raise AssertionError(f"{call} failed 50 times")


async def test_random_calls_agree_with_a_dictionary(store):
    rng, expected, old_versions = random.Random(1), {}, ['"0"']
    paths = [f"{directory}/{i:02}" for directory in ("a", "a/b", "ab") for i in range(4)]
    for _ in range(250):
        path, data = rng.choice(paths), rng.randbytes(rng.choice((8, 100, 70_000)))
        stored = await store.get_object(path)
        assert (stored and stored.data) == expected.get(path)
        match rng.choice(("create", "create", "replace", "stale", "delete", "range", "list")):
            case "create":
                assert await store.create_object(path, data) == (path not in expected)
                assert await store.create_object(path, expected.setdefault(path, data))
            case "replace" if stored:
                assert await store.replace_object(path, data, stored.version)
                assert await store.replace_object(path, data, stored.version)
                old_versions.append(stored.version)
                expected[path] = data
            case "stale":
                assert not await store.replace_object(path, data, rng.choice(old_versions))
            case "delete":
                await store.delete_object(path)
                expected.pop(path, None)
            case "range":
                start, end = rng.randrange(8), rng.randrange(8, 200)
                assert await store.get_range(path, start, end) == (
                    stored and stored.data[start:end]
                )
            case "list":
                directory, limit = rng.choice(("a", "a/b", "ab", "c")), rng.randint(1, 9)
                after = rng.choice(["", *(p for p in paths if p.startswith(f"{directory}/"))])
                names = sorted(p for p in expected if p.startswith(f"{directory}/") and p > after)
                infos = await store.list_objects(directory, after, limit)
                assert [info[:2] for info in infos] == [
                    (n, len(expected[n])) for n in names[:limit]
                ]
                assert all(abs(info.modified_at - time.time()) < 180 for info in infos)


async def test_listing_continues_beyond_one_page(store):
    paths = [f"log/{number:04}" for number in range(MAX_LIST_COUNT + 2)]
    for start in range(0, len(paths), 50):
        await asyncio.gather(
            *(store.create_object(path, b"x") for path in paths[start : start + 50])
        )
    first = await store.list_objects("log")
    second = await store.list_objects("log", first[-1].path)
    assert len(first) == MAX_LIST_COUNT
    assert [info.path for info in first + second] == paths


async def test_empty_and_large_objects_are_written_only_once(store):
    for path, data in {"empty": b"", "large": random.Random(1).randbytes(12 << 20)}.items():
        assert await store.create_object(path, data)
        assert not await store.create_object(path, data + b"x")
        assert (await store.get_object(path)).data == data


async def test_conditional_writes_are_atomic_and_the_check_leaves_nothing(store):
    await check_atomicity(store, "check")
    assert await store.list_objects("checks") == []


@pytest.mark.parametrize("path", ["", "/a", "a/", "a//b", "../a", "a/./b", "a b", "é", "a\n"])
async def test_invalid_path_is_refused(path):
    with pytest.raises(ValueError, match="not a valid object path"):
        await MemoryObjectStore().create_object(path, b"")


async def test_oversized_object_is_refused():
    with pytest.raises(ValueError, match=f"limit {MAX_OBJECT_BYTES}"):
        await MemoryObjectStore().create_object("a", bytes(MAX_OBJECT_BYTES + 1))


async def test_each_number_has_one_winner_through_errors_and_lost_replies(s3_config):
    with run_s3_proxy(s3_config, error_probability=0.2, loss_probability=0.2) as proxy:
        store, writers = open_object_store(proxy.config), [b"a", b"b", b"c"]

        async def race_writers(path):
            results = await asyncio.gather(
                *(repeat_call(store.create_object, path, each) for each in writers)
            )
            winners = [each for each, has_won in zip(writers, results, strict=True) if has_won]
            assert winners == [(await repeat_call(store.get_object, path)).data]

        await asyncio.gather(*(race_writers(f"log/{number}") for number in range(20)))


async def test_outage_is_never_an_absent_object(s3_config):
    with (
        run_s3_proxy(s3_config, error_probability=1.0, delay_range_s=(0, 0)) as proxy,
        pytest.raises(ObjectStoreUnavailableError, match="503"),
    ):
        await open_object_store(proxy.config).get_object("a")


async def test_silent_server_times_out(s3_config, monkeypatch):
    monkeypatch.setattr("hearthline.objects.limits.CALL_TIMEOUT_S", 0.1)
    with (
        run_s3_proxy(s3_config, delay_range_s=(1, 1)) as proxy,
        pytest.raises(ObjectStoreUnavailableError, match="timed out"),
    ):
        await open_object_store(proxy.config).get_object("a")


async def test_missing_bucket_is_never_an_absent_object(s3_config):
    with pytest.raises(ObjectStoreUnavailableError, match="NoSuchBucket"):
        await open_object_store(replace(s3_config, bucket="missing")).get_object("a")


async def test_wrong_secret_names_the_cause(s3_config, tmp_path):
    path = write_credentials(tmp_path / "credentials", "wrong-secret")
    with pytest.raises(ObjectStoreUnavailableError, match="SignatureDoesNotMatch") as raised:
        await open_object_store(replace(s3_config, credentials_path=path)).get_object("a")
    assert "wrong-secret" not in str(raised.value) and SECRET not in str(raised.value)

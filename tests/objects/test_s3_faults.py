"""The S3 client against a server with the replies that Amazon's can give."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.archive.archive import Archive
from hearthline.config import ConfigError
from hearthline.objects import limits
from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.stores import open_object_store
from tests.support.s3 import write_credentials
from tests.support.virtual_loop import VirtualLoop

_DATE = "Mon, 04 Jan 2027 00:00:00 GMT"


class Bucket:
    def __init__(self):
        self.objects, self.faults, self.put_headers, self.call_count = {}, [], {}, 0

    async def handle_request(self, request):
        key, body = request.path.removeprefix("/bucket").removeprefix("/"), await request.read()
        self.call_count += 1
        match self.faults.pop(0) if self.faults and not key.startswith("checks/") else None:
            case "reset":
                request.transport.abort()
                return web.Response()
            case "stall":
                await asyncio.sleep(60)
            case float(delay_s):
                await asyncio.sleep(delay_s)
            case (status, code):
                return web.Response(status=status, text=f"<Error><Code>{code}</Code></Error>")
        if request.method == "PUT":
            self.objects[key] = body
            return web.Response(headers={"ETag": '"1"', **self.put_headers})
        if request.method == "DELETE":
            self.objects.pop(key, None)
            return web.Response(status=204)
        if not key:
            return self._list_objects(request.query["prefix"], request.query.get("start-after", ""))
        if key not in self.objects:
            return web.Response(status=404, text="<Error><Code>NoSuchKey</Code></Error>")
        headers = {"ETag": '"1"', "Last-Modified": _DATE}
        if "Range" in request.headers:
            return web.Response(
                status=206, body=b"x", headers=headers | {"Content-Range": "bytes 0-0/1"}
            )
        return web.Response(body=self.objects[key], headers=headers)

    def _list_objects(self, prefix, after):
        rows = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(data)}</Size>"
            "<LastModified>2027-01-04T00:00:00Z</LastModified></Contents>"
            for key, data in sorted(self.objects.items())
            if key.startswith(prefix) and key > after
        )
        return web.Response(text=f"<ListBucketResult>{rows}</ListBucketResult>")


@pytest.fixture
async def bucket(tmp_path):
    bucket = Bucket()
    async with RawTestServer(bucket.handle_request, handler_cancellation=True) as server:
        path = write_credentials(tmp_path / "credentials", "secret")
        endpoint = f"http://127.0.0.1:{server.port}"
        bucket.config = ObjectStoreConfig(endpoint=endpoint, bucket="bucket", credentials_path=path)
        yield bucket


@pytest.mark.parametrize(
    "faults",
    [["reset"], ["stall"], [(503, "SlowDown")] * 6, [(400, "RequestTimeout")], [(409, "Conflict")]],
)
async def test_brief_fault_fails_no_call(bucket, faults, monkeypatch):
    monkeypatch.setattr("hearthline.objects.s3._TRY_TIMEOUT_S", 0.5)
    monkeypatch.setattr("hearthline.objects.s3._WRITE_TRY_TIMEOUT_S", 0.5)
    monkeypatch.setattr(limits, "CALL_TIMEOUT_S", 30.0)
    store = open_object_store(bucket.config)
    bucket.faults = list(faults)
    assert await store.create_object("a", b"data")
    bucket.faults = [each for each in faults if each != (409, "Conflict")]
    assert (await store.get_object("a")).data == b"data"


async def test_slow_try_continues_and_later_calls_are_not_repeated(bucket, monkeypatch):
    monkeypatch.setattr("hearthline.objects.s3._TRY_TIMEOUT_S", 0.2)
    monkeypatch.setattr(limits, "CALL_TIMEOUT_S", 30.0)
    store, bucket.objects["a"] = open_object_store(bucket.config), b"data"
    bucket.faults = [0.5] + ["stall"] * 200
    assert (await store.get_object("a")).data == b"data"
    await asyncio.sleep(0.2)
    bucket.faults = [0.5, "stall"]
    assert (await store.get_object("a")).data == b"data"
    assert bucket.faults == ["stall"]


async def test_refusal_is_not_repeated_and_nor_is_a_call_in_an_outage(bucket, monkeypatch):
    monkeypatch.setattr(limits, "CALL_TIMEOUT_S", 1.5)
    store = open_object_store(bucket.config)
    for faults, max_count in ([(403, "AccessDenied")], 1), ([(503, "Down")] * 99, 99), (None, 1):
        bucket.faults, bucket.call_count = faults or bucket.faults, 0
        with pytest.raises(ObjectStoreUnavailableError):
            await store.get_object("a")
        assert bucket.call_count <= max_count


async def test_versioned_bucket_gets_no_text(bucket):
    bucket.put_headers = {"x-amz-version-id": "3HL4kqtJ"}
    with pytest.raises(ObjectStoreUnavailableError, match="versioning"):
        await open_object_store(bucket.config).create_object("a", b"text")
    assert not bucket.objects
    bucket.put_headers = {"x-amz-version-id": "null"}
    assert await open_object_store(bucket.config).create_object("a", b"text")


async def test_first_writes_share_one_check_of_versioning(bucket):
    store = open_object_store(bucket.config)
    assert all(await asyncio.gather(*(store.create_object(f"a{i}", b"a") for i in range(20))))
    assert bucket.call_count == 22


async def test_environment_changes_no_endpoint(bucket, monkeypatch):
    async with RawTestServer((other := Bucket()).handle_request) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.port}")
        await open_object_store(bucket.config).get_object("a")
    assert (bucket.call_count, other.call_count) == (1, 0)


async def test_session_token_is_refused(bucket):
    with bucket.config.credentials_path.open("a") as file:
        file.write("\naws_session_token = token\n")
    with pytest.raises(ConfigError, match="aws_session_token"):
        open_object_store(bucket.config)


async def test_directory_markers_and_foreign_objects_are_ignored(bucket):
    segment_path = f"outcomes/denver/{5:012}-0-0"
    bucket.objects = dict.fromkeys(["a/", "a/b/", "a/b/c", "a/d", "log/denver/"], b"")
    bucket.objects |= dict.fromkeys(
        [segment_path, "outcomes/denver/.DS_Store", "log/denver/-x"], b"x"
    )
    archive = Archive(store := open_object_store(bucket.config), "denver")
    pages = [[each.path for each in page] async for page in store.iterate_pages("a", limit=1)]
    assert pages == [["a/b/c"], ["a/d"]]
    assert [each async for each in archive.segments.iterate_expired_paths(9)] == [[segment_path]]
    assert await archive.log.find_end_number() == 0


async def test_faulty_listing_hides_no_log_entry(bucket):
    bucket.objects = {f"log/denver/{number:016}": b"x" for number in range(3)}
    bucket.faults = [(200, "InternalError")]
    assert await Archive(open_object_store(bucket.config), "denver").log.find_end_number() == 3


def test_concurrent_transfers_get_the_time_that_they_need_together():
    async def run():
        limiter = limits.CallLimiter(16)

        async def transfer(size_bytes, duration_s):
            async with limiter.limit_call("a", size_bytes):
                await asyncio.sleep(duration_s)

        await asyncio.gather(*(transfer(4 << 20, 32) for _ in range(16)))
        with pytest.raises(ObjectStoreUnavailableError, match="timed out"):
            await transfer(4 << 20, 8)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(run())

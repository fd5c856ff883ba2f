"""An S3 server with only the calls that routers make, for runs that need the store as a process.

It keeps one bucket in an embedded store, so its writes are atomic and survive a power loss. It
compares a request's key ID, which only TLS keeps secret, and ignores the signature.
Every ten seconds it prints a line of JSON with the calls and bytes by method, prefix and status.
"""

import asyncio
import contextlib
import datetime
import email.utils
import hmac
import json
import random
import re
import ssl
import time
from collections import Counter
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from xml.sax.saxutils import escape

from aiohttp import web

from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    MAX_OBJECT_BYTES,
    ObjectStore,
)
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.protocol.addresses import split_address

BUCKET = "hearthline"
TYPICAL_DELAY_RANGE_S = (0.02, 0.15)

_COUNT_INTERVAL_S = 10


@dataclass(frozen=True, slots=True)
class FakeS3Config:
    address: str
    certificate_path: Path
    """The PEM certificate and its key."""
    key_id: str
    sqlite_path: Path
    delay_range_s: tuple[float, float] = TYPICAL_DELAY_RANGE_S


async def serve_fake_s3(config: FakeS3Config) -> None:
    """Serve until cancelled."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(config.certificate_path)
    async with contextlib.AsyncExitStack() as stack:
        store = SqliteObjectStore(config.sqlite_path)
        stack.push_async_callback(store.close)
        application = web.Application(client_max_size=MAX_OBJECT_BYTES + 1)
        bucket = _Bucket(config, store)
        application.router.add_route("*", f"/{BUCKET}{{path:.*}}", bucket.handle_request)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        host, port = split_address(config.address)
        await web.TCPSite(runner, host, port, ssl_context=context, reuse_port=True).start()
        while True:
            await asyncio.sleep(_COUNT_INTERVAL_S)
            bucket.print_counts()


class _Bucket:
    def __init__(self, config: FakeS3Config, store: ObjectStore) -> None:
        self._config = config
        self._store = store
        self._call_counts, self._byte_counts = Counter[str](), Counter[str]()

    def print_counts(self) -> None:
        """Print and reset the counts."""
        row = {"at": time.time(), "calls": self._call_counts, "bytes": self._byte_counts}
        print(json.dumps(row), flush=True)
        self._call_counts.clear()
        self._byte_counts.clear()

    async def handle_request(self, request: web.Request) -> web.Response:
        response, path = await self._build_response(request), request.match_info["path"].lstrip("/")
        prefix = "/".join((path or request.query.get("prefix", "")).split("/")[:2])
        key = f"{request.method if path else 'LIST'} {prefix} {response.status}"
        self._call_counts[key] += 1
        self._byte_counts[key] += (request.content_length or 0) + (response.content_length or 0)
        return response

    async def _build_response(self, request: web.Request) -> web.Response:
        match = re.search(r"Credential=(\w*)", request.headers.get("Authorization", ""), re.ASCII)
        if not (match and hmac.compare_digest(match[1], self._config.key_id)):
            return _create_error(HTTPStatus.FORBIDDEN, "InvalidAccessKeyId")
        await asyncio.sleep(random.uniform(*self._config.delay_range_s))
        match request.method, request.match_info["path"].lstrip("/"):
            case "GET", "":
                return await self._list_objects(request)
            case "GET", path:
                return await self._get_object(request, path)
            case "PUT", path:
                return await self._write_object(request, path)
            case "DELETE", path:
                await self._store.delete_object(path)
                return web.Response(status=HTTPStatus.NO_CONTENT)
        return _create_error(HTTPStatus.NOT_IMPLEMENTED, "NotImplemented")

    async def _get_object(self, request: web.Request, path: str) -> web.Response:
        if request.http_range.start is not None:
            return await self._get_range(path, request.http_range.start, request.http_range.stop)
        if not (stored := await self._store.get_object(path)):
            return _create_error(HTTPStatus.NOT_FOUND, "NoSuchKey")
        headers = {"ETag": stored.version, "Last-Modified": email.utils.formatdate(usegmt=True)}
        return web.Response(body=stored.data, headers=headers)

    async def _get_range(self, path: str, start: int, end: int) -> web.Response:
        """Return a part of an object.

        The reply gives the range's end as the object's size, which no router uses.
        """
        data = await self._store.get_range(path, start, end)
        if data is None:
            return _create_error(HTTPStatus.NOT_FOUND, "NoSuchKey")
        if not data:
            return _create_error(HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE, "InvalidRange")
        end = start + len(data)
        headers = {"Content-Range": f"bytes {start}-{end - 1}/{end}"}
        return web.Response(status=HTTPStatus.PARTIAL_CONTENT, body=data, headers=headers)

    async def _write_object(self, request: web.Request, path: str) -> web.Response:
        version = request.headers.get("If-Match")
        if not await self._store.write_object(path, await request.read(), version):
            return _create_error(HTTPStatus.PRECONDITION_FAILED, "PreconditionFailed")
        return web.Response(headers={"ETag": "unused"})

    async def _list_objects(self, request: web.Request) -> web.Response:
        query = request.query
        after = query.get("continuation-token") or query.get("start-after", "")
        infos = await self._store.list_objects(query["prefix"].rstrip("/"), after)
        elements = [
            f"<Contents><Key>{escape(info.path)}</Key><Size>{info.size_bytes}</Size><LastModified>"
            f"{datetime.datetime.fromtimestamp(info.modified_at, datetime.UTC).isoformat()}"
            "</LastModified></Contents>"
            for info in infos
        ]
        if len(infos) == MAX_LIST_COUNT:
            token = escape(infos[-1].path)
            elements.append(f"<NextContinuationToken>{token}</NextContinuationToken>")
        return web.Response(text=f"<ListBucketResult>{''.join(elements)}</ListBucketResult>")


def _create_error(status: HTTPStatus, code: str) -> web.Response:
    return web.Response(status=status, text=f"<Error><Code>{code}</Code></Error>")

"""A real S3 server on loopback, and a proxy that makes it slow and unreliable."""

import asyncio
import contextlib
import json
import random
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import pytest
import yarl
from aiohttp import web
from msgspec.structs import replace

from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.interface import MAX_OBJECT_BYTES, ObjectStoreUnavailableError
from hearthline.objects.s3 import S3ObjectStore
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from tests.support.waiting import wait_until

KEY_ID, SECRET, BUCKET = "test-key-id", "test-secret", "hearthline"

_INSTALLED_PATH = Path(__file__).parents[2] / ".tools/seaweedfs/bin/weed"
_HOP_HEADERS = ("connection", "transfer-encoding")


def write_credentials(path: Path, secret: str = SECRET, key_id: str = KEY_ID) -> Path:
    path.write_text(f"[default]\naws_access_key_id = {key_id}\naws_secret_access_key = {secret}\n")
    return path


@contextlib.contextmanager
def run_s3_server(
    directory: Path, policies: dict[str, bytes] | None = None
) -> Iterator[ObjectStoreConfig]:
    """Run SeaweedFS with one bucket. It does not sync its writes, so it suits only tests.

    Each of `policies` applies to the user in the file `s3-credentials-NAME`.
    """
    if not (program := shutil.which("weed") or shutil.which(_INSTALLED_PATH)):
        pytest.skip("SeaweedFS is not installed")
    credentials = {"accessKey": KEY_ID, "secretKey": SECRET}
    identity = {"name": "test", "credentials": [credentials], "actions": ["Admin"]}
    identities, documents = [identity], []
    for name, policy in (policies or {}).items():
        write_credentials(directory / f"s3-credentials-{name}", key_id=name)
        credentials = {"accessKey": name, "secretKey": SECRET}
        identities.append({"name": name, "credentials": [credentials], "policyNames": [name]})
        documents.append({"name": name, "document": (document := json.loads(policy))})
        for statement in document["Statement"]:
            statement.pop("Condition", None)  # SeaweedFS lacks the key `s3:if-none-match`.
    (directory / "s3.json").write_text(json.dumps({"identities": identities}))
    access_control = {"policy": {"defaultEffect": "Deny"}, "policies": documents}
    (directory / "iam.json").write_text(json.dumps(access_control))
    (directory / "buckets").mkdir()
    with contextlib.ExitStack() as stack:
        reservations = stack.enter_context(contextlib.closing(PortReservations()))
        ports = {
            f"{server}.{name}": reservations.reserve_free_port()
            for server in ("master", "volume", "filer", "s3")
            for name in ("port", "port.grpc")
        }
        command = [
            *(program, "server", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-dir=buckets"),
            *(f"-ip={LOOPBACK_HOST}", "-master.telemetry=false", "-master.peers=none"),
            *("-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=100MiB"),
            *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"),
            *(["-s3.iam.config=iam.json"] if policies else []),
            *(f"-{name}={port}" for name, port in ports.items()),
        ]
        log = stack.enter_context((directory / "weed.log").open("w"))
        process = stack.enter_context(
            subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        )
        stack.callback(process.kill)
        config = ObjectStoreConfig(
            endpoint=f"http://{LOOPBACK_HOST}:{ports['s3.port']}",
            bucket=BUCKET,
            credentials_path=write_credentials(directory / "s3-credentials"),
        )
        wait_until(lambda: _try_writes(process, config), interval_s=0.1)
        yield config


def _try_writes(process: subprocess.Popen, config: ObjectStoreConfig) -> bool:
    """The first write creates the bucket. The second stalls until 15 s after the start."""

    async def write_objects() -> bool:
        store = S3ObjectStore(config)
        return all([await store.create_object(f"ready/{i}", bytes(100_000)) for i in range(2)])

    assert process.poll() is None, "SeaweedFS has exited; see weed.log"
    try:
        return asyncio.run(write_objects())
    except ObjectStoreUnavailableError:
        return False


@dataclass
class S3Proxy:
    """The fields may change while the proxy runs."""

    config: ObjectStoreConfig
    """With the proxy's endpoint."""
    delay_range_s: tuple[float, float] = (0.02, 0.15)
    error_probability: float = 0.0
    """Share of calls that get 503 without reaching the server."""
    loss_probability: float = 0.0
    """Share of calls that the server applies, and whose connection then closes without a reply."""
    rng: random.Random = field(default_factory=lambda: random.Random(1))
    call_count: int = 0
    hold_call: Callable[[web.Request, bool], Awaitable[None]] | None = None
    """Awaited with False before the server gets a call, and with True before the reply is sent."""
    failure_times: list[float] = field(default_factory=list)
    """The wall time of each 503 and each lost reply."""


@contextlib.contextmanager
def run_s3_proxy(config: ObjectStoreConfig, **fields) -> Iterator[S3Proxy]:
    """Serve in a thread, so that blocking tests can use it."""
    loop, stack = asyncio.new_event_loop(), contextlib.AsyncExitStack()
    loop_thread = threading.Thread(target=loop.run_forever)
    loop_thread.start()
    try:
        start = stack.enter_async_context(serve_s3_proxy(config, **fields))
        yield asyncio.run_coroutine_threadsafe(start, loop).result()
    finally:
        asyncio.run_coroutine_threadsafe(stack.aclose(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        loop_thread.join()
        loop.close()


@contextlib.asynccontextmanager
async def serve_s3_proxy(config: ObjectStoreConfig, **fields) -> AsyncIterator[S3Proxy]:
    listener = socket.create_server((LOOPBACK_HOST, 0))
    endpoint = f"http://{LOOPBACK_HOST}:{listener.getsockname()[1]}"
    proxy = S3Proxy(replace(config, endpoint=endpoint), **fields)

    async def forward_request(request: web.Request) -> web.Response:
        proxy.call_count += 1
        body = await request.read()
        await asyncio.sleep(proxy.rng.uniform(*proxy.delay_range_s))
        if proxy.rng.random() < proxy.error_probability:
            proxy.failure_times.append(time.time())
            return web.Response(status=503, text="<Error><Code>SlowDown</Code></Error>")
        if proxy.hold_call:
            await proxy.hold_call(request, False)
        url = yarl.URL(config.endpoint + request.raw_path, encoded=True)
        async with session.request(
            request.method, url, headers=request.headers, data=body or None
        ) as reply:
            headers = {k: v for k, v in reply.headers.items() if k.lower() not in _HOP_HEADERS}
            response = web.Response(status=reply.status, headers=headers, body=await reply.read())
        if proxy.hold_call:
            await proxy.hold_call(request, True)
        if proxy.rng.random() < proxy.loss_probability and request.transport:
            proxy.failure_times.append(time.time())
            request.transport.abort()
        return response

    application = web.Application(client_max_size=2 * MAX_OBJECT_BYTES)
    application.router.add_route("*", "/{path:.*}", forward_request)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    async with aiohttp.ClientSession(
        auto_decompress=False, skip_auto_headers=("Accept-Encoding", "Content-Type")
    ) as session:
        await runner.setup()
        try:
            await web.SockSite(runner, listener).start()
            yield proxy
        finally:
            await runner.cleanup()

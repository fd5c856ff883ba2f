"""A real S3 server, which each router reaches through a slow and unreliable proxy of its own."""

import asyncio
import contextlib
import re
import sys
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec
import zstandard

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from hearthline.objects.s3 import S3ObjectStore
from tests.support.s3 import run_s3_server, serve_s3_proxy

FAULT_PROBABILITY = 0.03
"""Of a 503, and of a lost reply."""
STEP_TIMEOUT_S = 90
DIRECTORIES = (
    *("log", "outcomes", "index", "erased", "erasing", "conversations", "batches", "usage"),
    *("ranges", "totals", "daily-totals", "tenant-rows", "parquet", "ledger", "registry", "claims"),
)
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
FIRST_TOKEN = re.compile(rb"([0-9a-f]{12})\.0 ")


class Step(NamedTuple):
    """A point in a call to the store."""

    method: str
    path_pattern: str
    is_applied: bool
    condition_header: str = "Host"


class S3Store:
    def __init__(self, config, proxies):
        self.proxies = proxies
        """By router."""
        self._config = config

    def build_config(self, router):
        return msgspec.to_builtins(self.proxies[router].config, enc_hook=str)

    @contextlib.asynccontextmanager
    async def hold_step(self, step):
        """Hold the next call that reaches `step` while the context is open. Yield its router."""
        sender, released = asyncio.Future(), asyncio.Event()

        def create_hook(router):
            async def hold_call(request, is_applied):
                if (
                    not sender.done()
                    and (request.method, is_applied) == (step.method, step.is_applied)
                    and step.condition_header in request.headers
                    and re.search(step.path_pattern, request.path)
                ):
                    sender.set_result(router)
                    await released.wait()

            return hold_call

        for router, proxy in self.proxies.items():
            proxy.hold_call = create_hook(router)
        try:
            yield await asyncio.wait_for(sender, STEP_TIMEOUT_S)
        finally:
            released.set()

    async def record_content(self, record):
        """Search every object for a generation's first token, also inside zstd frames."""
        client, record.stored_runs = S3ObjectStore(self._config), set()
        for directory in DIRECTORIES:
            after = ""
            while infos := await client.list_objects(directory, after):
                for info in infos:
                    if stored := await client.get_object(info.path):
                        record.stored_runs |= find_runs(stored.data)
                after = infos[-1].path
        record.store_failure_times = [t for p in self.proxies.values() for t in p.failure_times]


def find_runs(data):
    texts = [data]
    for match in re.finditer(re.escape(ZSTD_MAGIC), data):
        with contextlib.suppress(zstandard.ZstdError):
            decompressor = zstandard.ZstdDecompressor().decompressobj()
            texts.append(decompressor.decompress(data[match.start() :]))
    return {name.decode() for text in texts for name in FIRST_TOKEN.findall(text)}


@contextlib.asynccontextmanager
async def run_s3_store(directory, routers, seed):
    (server_directory := directory / "s3-data").mkdir()
    async with contextlib.AsyncExitStack() as stack:
        config = await asyncio.to_thread(stack.enter_context, run_s3_server(server_directory))
        faults = dict.fromkeys(("error_probability", "loss_probability"), FAULT_PROBABILITY)
        proxies = {
            router: await stack.enter_async_context(
                serve_s3_proxy(config, rng=Random(f"{seed} {router}"), **faults)
            )
            for router in routers
        }
        yield S3Store(config, proxies)

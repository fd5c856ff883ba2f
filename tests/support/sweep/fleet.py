"""A simulated fleet as its clients and its operator see it: HTTP calls, and the stored bytes."""

import asyncio
import contextlib
import itertools

import zstandard

from hearthline.testbed.scenario import Journal, Links, Metro
from tests.support.simulator import METRO, create_cluster
from tests.support.sweep.http import Exchange, Reply, encode_request, start_api_server

ENTRY_ROUTER = "entry-router-0"
METRO_ROUTERS = f"{METRO}-router-0", f"{METRO}-router-1"

_RESTART_DELAY_S = 1.0
_MAX_TRY_COUNT = 60
_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


class Fleet:
    """An entry with one router, which forwards to a metro with two routers and two homes.

    The tenants are `tenant` and `other`, and a tenant's API key is its name.
    """

    def __init__(self, start_services=lambda router: (), **scenario_fields):
        """`start_services` returns further loops for each new router process."""
        fields = {
            "metros": (Metro("entry", nodes=0, routers=1), Metro(METRO, nodes=2, routers=2)),
            "forwarding": True,
            "links": Links(rtt_ms=(10, 30), uplink_mbit=20, inter_metro_rtt_ms=20),
            "journal": Journal(),
        }
        self.cluster = create_cluster(**fields | scenario_fields)
        self.retries_calls = True
        """Whether `call_like_sdk` retries, or its client gives up."""
        self.exchanges: dict[Exchange, None] = {}
        """The open connections."""
        self._start_services = start_services
        self._servers = {}
        for router_id in self.cluster.routers:
            self._start_server(router_id)

    def run(self, run_steps):
        """Run the coroutine function `run_steps` once the fleet is ready, and return its result."""

        async def run_when_ready():
            await self.cluster.wait_until_ready()
            return await run_steps()

        return self.cluster.scheduler.run(run_when_ready())

    async def call(
        self, router_id, method, path, body=None, *, key=None, tenant="tenant", headers=None
    ) -> Reply:
        """Make one call to `/v1/PATH`. `body` is bytes or a JSON value."""
        headers = {"Authorization": f"Bearer {tenant}", **(headers or {})}
        headers |= {"Idempotency-Key": key} if key else {}
        exchange = Exchange(self._servers[router_id], self.cluster.routers[router_id].process)
        self.exchanges[exchange] = None
        try:
            return await exchange.send_request(encode_request(method, path, body, headers))
        finally:
            del self.exchanges[exchange]

    async def call_like_sdk(self, *arguments, headers=None, **options) -> Reply:
        """Act as `call`. If `retries_calls`, repeat it each second while an SDK would."""
        for retry_count in range(_MAX_TRY_COUNT):
            headers = {**(headers or {}), "x-stainless-retry-count": retry_count}
            reply = await self.call(*arguments, headers=headers, **options)
            if not (self.retries_calls and reply.is_retryable):
                break
            await asyncio.sleep(1)
        return reply

    async def call_until_success(self, *arguments, **options) -> dict:
        """Return the body of a 200, which may follow retryable errors."""
        for _ in range(_MAX_TRY_COUNT):
            if not (reply := await self.call(*arguments, **options)).is_retryable:
                break
            await asyncio.sleep(1)
        assert reply.status == 200, f"{arguments[1:3]} gave {reply.status} {reply.content[:300]}"
        return reply.body

    def restart_router(self, router_id):
        """Kill the router now, and start it after `_RESTART_DELAY_S`."""

        def start_router():
            self.cluster.routers[router_id].start()
            self._start_server(router_id)

        self.cluster.routers[router_id].kill()
        self.cluster.scheduler.main_process.call_later(_RESTART_DELAY_S, start_router)

    def find_text(self, text: str) -> list[str]:
        """Return the objects' paths and the journals' keys that hold `text`, compressed or not."""
        objects = self.cluster.object_service.database.objects.items()
        entries = (e for j in self.cluster.journals.values() for e in j.database.entries.values())
        values = itertools.chain(
            ((path, stored.data) for path, stored in objects),
            ((each.key.decode(errors="replace"), each.value) for each in entries),
        )
        return [name for name, data in values if _contains_bytes(data, text.encode())]

    async def wait_for_erasure(self, text: str, timeout_s: float = 180):
        for _ in range(int(timeout_s / 2)):
            if not (names := self.find_text(text)):
                return
            await asyncio.sleep(2)
        raise AssertionError(f"deleted text is still in {names} after {timeout_s} s")

    def _start_server(self, router_id):
        simulated = self.cluster.routers[router_id]

        def start_server():
            router = simulated.router
            self._servers[router_id] = start_api_server(router)
            for loop in self._start_services(router):
                router.runtime.spawn_task(loop)

        simulated.process.call_soon(start_server)


def _contains_bytes(data: bytes, expected: bytes) -> bool:
    """Search `data`, and each zstd frame that starts anywhere in it."""
    offset = -1
    while (offset := data.find(_ZSTD_MAGIC, offset + 1)) >= 0:
        with contextlib.suppress(zstandard.ZstdError):
            content = zstandard.ZstdDecompressor().decompressobj().decompress(data[offset:])
            if _contains_bytes(content, expected):
                return True
    return expected in data

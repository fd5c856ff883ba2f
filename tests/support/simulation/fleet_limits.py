"""A simulated fleet in which one tenant sends through every metro, against a limit."""

import asyncio
import collections
import contextlib
import random
from collections.abc import Iterator
from unittest import mock

from msgspec.structs import replace

from hearthline.billing.prices import Rates
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, UpdateTenant
from hearthline.registry.entries import derive_account_key
from hearthline.registry.key_proofs import derive_public_key
from hearthline.router.catalogue import Catalogue
from hearthline.router.limits.quotas import select_coordinator
from hearthline.testbed.scenario import GpuClass, Links, Metro
from hearthline.testbed.simulator.network import cut_routes
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.journal_simulation import call_router
from tests.support.simulation.forwarding import submit_once
from tests.support.simulation.restores import commit_change
from tests.support.simulator import create_cluster, create_request

RATES = Rates(2_000_000, 2_000_000, 8_000_000)
NANO_USD_PER_CENT = 10**7
_GPU_CLASS = GpuClass("fast", 1, 64, 50_000, 100, 0.0, 50, 4)


class LimitedFleet:
    """Run its coroutines with `run`. A request has 20 to 400 tokens of input, and 5 to 100 more."""

    def __init__(self, metro_count=13, router_count=1, seed=1, tokens_per_s=100):
        self.metros = [f"metro{index}" for index in range(metro_count)]
        self.cluster = create_cluster(
            metros=tuple(Metro(name, nodes=1, routers=router_count) for name in self.metros),
            gpu_classes=(replace(_GPU_CLASS, decode_tokens_per_s=tokens_per_s),),
            links=Links(rtt_ms=(10, 30), uplink_mbit=100, inter_metro_rtt_ms=60),
            seed=seed,
        )
        self.coordinator_metro = select_coordinator("tenant", tuple(self.metros))
        self._rng = random.Random(seed)

    def run(self, coroutine):
        async def run_when_ready():
            await self.cluster.wait_until_ready()
            return await coroutine

        # No tokenizer's process can run in a simulation, so the model has only the rates.
        with mock.patch.object(Catalogue, "get_rates", lambda *_: RATES):
            return self.cluster.scheduler.run(run_when_ready())

    def list_router_ids(self, metros):
        return [each for each in self.cluster.routers if each.partition("-")[0] in metros]

    async def set_operator_limits(self, **limits):
        router_id = next(iter(self.cluster.routers))
        await commit_change(self.cluster, router_id, UpdateTenant("tenant", **limits))
        await asyncio.sleep(1)

    async def set_own_limit(self, change):
        router_id, public_key = next(iter(self.cluster.routers)), derive_public_key("admin").hex()
        addition = AddKey("tenant", hash_secret("admin"), public_key=public_key, is_admin=True)
        await commit_change(self.cluster, router_id, addition)
        key = derive_account_key("admin")
        await call_router(
            self.cluster,
            router_id,
            lambda r: r.registry.log.append_changes(key, lambda _: [change]),
        )
        await asyncio.sleep(1)

    async def send_request(self, router_id):
        """Return the error's code, or None."""
        tokens = self._rng.randint(5, 100), self._rng.randint(20, 400)
        request = create_request(self._rng.getrandbits(40), 0, *tokens)
        record = await submit_once(self.cluster, replace(request, label="limited"), router_id)
        return record.calls[0].error_code or (None if record.request_id else "no_reply")

    async def send_load(self, rate_per_s, duration_s, metros=None, skew=0.0):
        """Send Poisson arrivals, by Zipf's law with `skew`. Count the errors' codes."""
        router_ids, tasks, elapsed_s = self.list_router_ids(metros or self.metros), [], 0.0
        weights = [(1 + index) ** -skew for index in range(len(router_ids))]
        while (elapsed_s := elapsed_s + (gap_s := self._rng.expovariate(rate_per_s))) < duration_s:
            await asyncio.sleep(gap_s)
            (router_id,) = self._rng.choices(router_ids, weights)
            tasks.append(asyncio.create_task(self.send_request(router_id)))
        return collections.Counter(await asyncio.gather(*tasks))

    async def sum_usage(self):
        """Return the billed requests, tokens and cents."""
        await asyncio.sleep(6)
        records = [r for metro in self.metros for r in list_written_usage(self.cluster, metro)]
        tokens = sum(each.prompt_tokens + each.completion_tokens for each in records)
        return len(records), tokens, sum(each.cost_nano_usd for each in records) / NANO_USD_PER_CENT

    async def restart_routers(self, metros):
        for router_id in self.list_router_ids(metros):
            await self.cluster.restart("router", router_id, "intact")

    @contextlib.contextmanager
    def partition_metros(self, metros) -> Iterator[None]:
        """Cut the links between the routers of `metros` and all others."""
        hosts = {name: each.host for name, each in self.cluster.routers.items()}
        cut_hosts = [hosts.pop(each) for each in self.list_router_ids(metros)]
        with contextlib.ExitStack() as stack:
            for host in cut_hosts:
                stack.enter_context(cut_routes(host, list(hosts.values())))
            yield

"""A simulated fleet whose metros vote on idempotency keys."""

import asyncio

from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.routing import Routing
from hearthline.testbed.checker import check_history
from hearthline.testbed.scenario import Links, Metro
from hearthline.testbed.simulator.audit import Audit
from hearthline.testbed.simulator.leaks import wait_until_idle
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.journal_simulation import restore_database
from tests.support.simulation.forwarding import create_requests, set_routing, submit_keyed
from tests.support.simulator import create_cluster

NAMES = ("east", "north", "west", "south", "inland")
REQUESTS = create_requests(12, output_tokens=2)
NEW_REQUESTS = create_requests(24, output_tokens=2)[12:]


class Fleet:
    """Metros of one router each. The table gives each of the first `listed_count` a weight."""

    def __init__(self, metro_count, listed_count=None, **fields):
        self.names = NAMES[:metro_count]
        self.cluster = create_cluster(
            metros=tuple(Metro(name, nodes=4, routers=1) for name in self.names),
            links=Links(rtt_ms=(10, 30), inter_metro_rtt_ms=60),
            **fields,
        )
        self.audit, self._listed_names = Audit(self.cluster), self.names[:listed_count]
        self._has_restored = False

    def run(self, script):
        """Run `script`, restart the routers that it has killed, and check what remains."""

        async def run_script():
            started_at = await self.cluster.wait_until_ready()
            if self._listed_names:
                await self.set_weights(**dict.fromkeys(self._listed_names, 1.0))
            await script()
            for router_id, router in list(self.cluster.routers.items()):
                if router.process.state is ProcessState.DEAD:
                    await self.cluster.restart("router", router_id, "intact")
            leaks = await wait_until_idle(self.cluster, timeout_s=150)
            return self.cluster.collect_history(started_at, [], []), leaks

        history, leaks = self.cluster.scheduler.run(run_script())
        if not self._has_restored:  # A restore can lose outcomes and their usage.
            self.audit.check_usage()
        violations = [*self.audit.violations, *check_history(self.cluster.plan, history)]
        assert not violations and not leaks, (violations, leaks)

    async def set_weights(self, lost_metros=(), **weights):
        await set_routing(self.cluster, Routing(1, weights, lost_metros=lost_metros))
        await asyncio.sleep(8)

    async def send_all_to(self, metro):
        await self.set_weights(**dict.fromkeys(self.names, 0.0) | {metro: 1.0})

    async def submit(self, requests=REQUESTS, metro="east"):
        """Return each request's ID, or else its error code."""
        records = await submit_keyed(self.cluster, requests, f"{metro}-router-0")
        return [each.request_id or each.calls[0].error_code for each in records]

    async def submit_new(self, requests=REQUESTS, metro="east"):
        results = await self.submit(requests, metro)
        assert all(map(parse_metro, results)), results
        return results

    async def kill(self, metro):
        await self.cluster.kill("router", f"{metro}-router-0")
        await asyncio.sleep(3)

    async def restore(self, metro, backup):
        self._has_restored = True
        restore_database(self.cluster.journals[metro].database, backup)
        await asyncio.sleep(20)

    def take_backup(self, metro):
        return dict(self.cluster.journals[metro].database.entries)

    def get_homes(self, metro="east"):
        return self.cluster.routers[f"{metro}-router-0"].router.claims.state.homes

    def count_completions(self):
        return sum(not each.outcome.failure for each in self.audit.traces.values())


def keep_requests_in(fleet, metro):
    """Make `metro` run what enters there, as it does while the others are busy."""
    weights = dict.fromkeys(fleet.names, 0.0) | {metro: 1.0}
    forwarder = fleet.cluster.routers[f"{metro}-router-0"].router.service._forwarder
    forwarder._get_routing = lambda: Routing(1, weights)

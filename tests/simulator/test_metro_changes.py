"""Metros enter and leave the forwarding table without blocking idempotency keys."""

import asyncio
import inspect
from types import SimpleNamespace
from unittest.mock import AsyncMock

import click
import pytest

from hearthline.cli import forwarding
from hearthline.cli._admin import AdminError
from hearthline.journal.requests import RequestJournal
from hearthline.registry.routing import ForwardingTable, Route, Routing
from hearthline.testbed.scenario import Journal, Metro
from tests.support.journal_simulation import restore_database
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    repeat_keys_after_late_restore,
    repeat_keys_of_west,
    set_weights,
    submit_keyed,
)
from tests.support.simulator import create_cluster


def test_new_entry_does_not_block_keys_before_its_bootstrap():
    cluster = create_fleet()
    metros = [SimpleNamespace(name=name) for name in (*cluster.journals, "north")]

    async def run_script():
        await cluster.wait_until_ready()
        await asyncio.sleep(10)
        replica = cluster.routers[ENTRY_ROUTER].router.forwarding
        states = dict.fromkeys(cluster.journals, replica)
        with click.Context(forwarding.command) as context:
            context.params["names"] = ()
            replica.merge_table(forwarding._build_table(metros, {"north": "0"}, {}, (), states))
        await asyncio.sleep(10)
        return await submit_keyed(cluster, create_requests(4, output_tokens=2))

    assert {record.calls[0].http_status for record in cluster.scheduler.run(run_script())} == {200}


def test_metro_settles_once_its_journal_has_no_claim(monkeypatch):
    cluster, has_claims = create_fleet(), AsyncMock(return_value=True)

    async def run_script():
        await cluster.wait_until_ready()
        monkeypatch.setattr(RequestJournal, "has_claims", has_claims)
        set_weights(cluster, ENTRY_ROUTER, 2, east=1.0, west=0.0)
        await asyncio.sleep(10)
        has_claims.return_value = False
        await asyncio.sleep(120)
        return cluster.routers["west-router-0"].router.forwarding.is_unused("west")

    assert cluster.scheduler.run(run_script())


def test_metro_that_does_not_answer_does_not_enter_an_existing_table():
    metros = [SimpleNamespace(name=name) for name in ("east", "north")]
    table = ForwardingTable.from_seed({"east": 1.0})
    states = {"east": SimpleNamespace(table=table, settled_ids={})}
    with click.Context(forwarding.command) as context:
        context.params["names"] = ()
        built = forwarding._build_table(metros, {"east": "2", "north": "0"}, {}, (), states)
        assert built.list_metros() == ["east"]
        for weights, tenant_metros in (({"north": "1"}, {}), ({"east": "1"}, {"acme": "north"})):
            with pytest.raises(AdminError, match="north is not in the forwarding table"):
                forwarding._build_table(metros, weights, tenant_metros, (), states)


def build_first_table(weights):
    """Run `forwarding set` while only east answers."""
    metros = [SimpleNamespace(name=name) for name in ("east", "west")]
    states = {"east": SimpleNamespace(table=None, settled_ids={})}
    with click.Context(forwarding.command) as context:
        context.params["names"] = ()
        return forwarding._build_table(metros, weights, {}, (), states)


@pytest.mark.parametrize(
    ("build_table", "weights"),
    [
        (ForwardingTable.from_seed, {"east": 1.0, "west": 0.0}),
        (ForwardingTable.from_seed, {"east": 1.0}),
        (build_first_table, {"east": "1", "west": "0"}),
        (build_first_table, {"east": "1"}),
    ],
)
def test_first_table_keeps_the_keys_of_a_metro_of_weight_0(build_table, weights):
    first_ids, repeat_ids = repeat_keys_of_west(build_table(weights))
    assert repeat_ids == first_ids != [None] * 2


def test_metro_settles_soon_after_its_last_key_has_expired():
    cluster = create_fleet(journal=Journal(retention_s=60))

    async def run_script():
        await cluster.wait_until_ready()
        replica = cluster.routers["west-router-0"].router.forwarding
        await submit_keyed(cluster, create_requests(8, output_tokens=2))
        set_weights(cluster, ENTRY_ROUTER, 2, east=1.0, west=0.0)
        await asyncio.sleep(50)
        assert not replica.is_unused("west")
        await asyncio.sleep(80)
        assert replica.is_unused("west")

    cluster.scheduler.run(run_script())


@pytest.mark.parametrize("is_pruned", [False, True])
def test_routers_of_a_settled_metro_of_weight_0_are_learned(is_pruned):
    cluster = create_fleet()

    async def run_script():
        await cluster.wait_until_ready()
        set_weights(cluster, ENTRY_ROUTER, 2, east=0.0, west=1.0)
        await asyncio.sleep(30)
        router = cluster.routers[ENTRY_ROUTER].router
        assert router.forwarding.is_unused("east")
        metros = router._metros
        addresses = metros.list_addresses("east")
        metros._reported_addresses["east"] = addresses[:1] if is_pruned else []
        if is_pruned:
            table = router.forwarding.table
            router.forwarding.merge_table(ForwardingTable(table.routings, table.current_id))
        metros.set_addresses({"east": addresses[:1], "west": metros.list_addresses("west")})
        assert metros.list_addresses("east") != addresses
        await asyncio.sleep(65)
        assert metros.list_addresses("east") == addresses

    cluster.scheduler.run(run_script())


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_empty", [False, True])
def test_metro_does_not_settle_on_the_journal_that_precedes_its_restore(is_empty, is_restarted):
    first_ids, repeat_ids = repeat_keys_after_late_restore(
        is_empty=is_empty, is_restarted=is_restarted
    )
    assert repeat_ids == first_ids != [None] * 2


def test_metro_that_has_never_settled_keeps_its_keys_through_a_late_restore():
    first_ids, repeat_ids = repeat_keys_after_late_restore(
        is_empty=True, is_restarted=True, has_table=False
    )
    assert repeat_ids == first_ids != [None] * 2


def test_restored_metro_settles_after_the_lifetime_of_a_key():
    cluster = create_fleet()
    database = cluster.journals["west"].database

    async def run_script():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        replica = cluster.routers["west-router-0"].router.forwarding
        replica._key_lifetime_s = 40
        restore_database(database, dict(database.entries))
        set_weights(cluster, ENTRY_ROUTER, 2, east=1.0, west=0.0)
        await asyncio.sleep(35)
        assert not replica.is_unused("west")
        await asyncio.sleep(25)
        assert replica.is_unused("west")

    cluster.scheduler.run(run_script())


def test_idle_router_without_homes_is_ready_if_it_can_forward():
    names = ("east", "north", "west", "south")  # Adjacent metros share homes.
    metros = tuple(Metro(name, nodes=1, routers=1) for name in names)
    cluster = create_cluster(metros=metros, forwarding=True)

    async def run_script():
        await cluster.wait_until_ready()
        for node_id in cluster.homes:
            if not node_id.startswith("east"):
                await cluster.kill("node", node_id)
        await asyncio.sleep(20)
        service = cluster.routers["west-router-0"].router.service
        assert not cluster.routers["west-router-0"].router.readiness.is_ready
        assert service.is_ready

    cluster.scheduler.run(run_script())


def test_metro_that_only_an_earlier_seed_names_is_shown_and_can_be_lost(monkeypatch, capsys):
    metros, first = [SimpleNamespace(name="east")], Routing(1, {"east": 1.0})
    seed = ForwardingTable.from_seed({"east": 1.0, "north": 0.0})
    table = seed.merge(ForwardingTable({first.compute_id(): first}))
    settled_ids = {"east": table.current_id}
    assert table.list_earlier_owners("acme", Route(), settled_ids) == ["north"]
    states = {"east": SimpleNamespace(table=table, settled_ids=settled_ids)}
    with click.Context(forwarding.command) as context:
        context.params["names"] = ()
        built = forwarding._build_table(metros, {"north": "0"}, {}, ("north",), states)
    assert built.list_earlier_owners("acme", Route(), settled_ids) == []
    monkeypatch.setattr(forwarding, "_read_states", lambda _: states)
    inspect.unwrap(forwarding.show_routing.callback)(metros)
    assert "north" in capsys.readouterr().out


@pytest.mark.parametrize("tenant_metros", [{}, {"tenant": "west"}])
def test_metro_of_weight_0_makes_an_entry_ready_only_with_a_fixed_tenant(tenant_metros):
    cluster = create_fleet()

    async def check_readiness():
        await cluster.wait_until_ready()
        router = cluster.routers[ENTRY_ROUTER].router
        router.forwarding.is_unused = lambda metro: False  # West has not settled yet.
        routing = Routing(2, router.forwarding.routing.weights | {"west": 0.0}, tenant_metros)
        router.forwarding.merge_table(ForwardingTable({routing.compute_id(): routing}))
        for router_id in ("east-router-0", "east-router-1"):
            await cluster.kill("router", router_id)
        await asyncio.sleep(10)
        return router.service.is_ready

    assert cluster.scheduler.run(check_readiness()) == bool(tenant_metros)

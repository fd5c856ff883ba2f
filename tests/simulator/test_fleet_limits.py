"""A limit holds for the whole fleet. `scripts/limits-benchmark` has more cases, and longer ones."""

import asyncio
from unittest import mock

import pytest

from hearthline.archive.months import get_month, get_month_start
from hearthline.billing.prices import Rates
from hearthline.billing.spend import MetroCosts, get_period
from hearthline.registry.account_changes import RecordReachedLimits, SetRateLimit
from hearthline.registry.changes import CreateTenant, SetRouting
from hearthline.registry.routing import Routing
from hearthline.router.billing.metering import SpendQuery
from hearthline.router.catalogue import Catalogue
from hearthline.router.limits import tenant_limits
from hearthline.router.limits.holder import LeaseHolder
from hearthline.router.limits.known_costs import KnownCosts
from hearthline.router.limits.spend_ledger import SpendLedger
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.journal_simulation import call_router
from tests.support.simulation.bills import submit
from tests.support.simulation.fleet_limits import LimitedFleet
from tests.support.simulation.restores import commit_change

SPEND_CODE = "organization_spend_limit_exceeded"
LIMITS = {"requests_per_s": 200, "requests_per_minute": 200, "tokens": 50_000, "cents": 16}
"""For 20 s. Each allows about 200 requests."""
LEASE_RECOVERY_S = 80
"""The time for which a failed holder's lease of a spend limit counts as spent."""


async def set_limit(fleet, kind):
    if kind == "requests_per_minute":
        await fleet.set_own_limit(SetRateLimit("", MODEL, LIMITS[kind]))
    elif kind == "requests_per_s":
        await fleet.set_operator_limits(requests_per_s=LIMITS[kind] / 20)
    else:
        name = "tokens_per_minute" if kind == "tokens" else "spend_limit_cents"
        await fleet.set_operator_limits(**{name: LIMITS[kind]})


def measure_share(fleet, kind, send_load):
    """Return the billed share of the limit."""

    async def run_load():
        await set_limit(fleet, kind)
        await send_load()
        requests, tokens, cents = await fleet.sum_usage()
        return {"tokens": tokens, "cents": cents}.get(kind, requests) / LIMITS[kind]

    return fleet.run(run_load())


@pytest.mark.parametrize("kind", LIMITS)
def test_limit_holds_within_a_tenth_through_13_metros(kind):
    fleet = LimitedFleet(13)
    share = measure_share(fleet, kind, lambda: fleet.send_load(40, 20))
    # The first bursts of a rate, one in each metro, are part of its definition.
    assert 0.9 <= share <= 1.1 + (11 / 200 if kind == "requests_per_s" else 0)


def test_uneven_traffic_below_every_limit_is_not_refused():
    fleet = LimitedFleet(4, router_count=2)

    async def send_load():
        for kind in LIMITS:
            await set_limit(fleet, kind)
        return await fleet.send_load(6, 20, skew=1.0)

    assert set(fleet.run(send_load())) == {None}


@pytest.mark.parametrize("kind", ["requests_per_s", "tokens", "cents"])
def test_each_side_of_a_partition_serves_and_stays_within_the_limit(kind):
    fleet, codes = LimitedFleet(4), []

    async def send_load():
        await fleet.send_load(8, 2)
        with fleet.partition_metros(fleet.metros[:2]):
            sides = fleet.metros[:2], fleet.metros[2:]
            codes.extend(await asyncio.gather(*(fleet.send_load(20, 18, each) for each in sides)))

    assert measure_share(fleet, kind, send_load) <= 2 * 1.1
    assert all(140 <= each[None] <= 220 for each in codes)


@pytest.mark.parametrize("kind", ["tokens", "cents"])
def test_new_coordinator_continues_from_the_holders(kind):
    fleet = LimitedFleet(4)

    async def send_load():
        load = asyncio.create_task(fleet.send_load(30, 20))
        await asyncio.sleep(4)
        await fleet.restart_routers([fleet.coordinator_metro])
        await load

    assert 0.9 <= measure_share(fleet, kind, send_load) <= 1.1


def test_limit_per_minute_survives_a_restart_of_its_holder_and_coordinator():
    """K1287."""
    fleet = LimitedFleet(2)
    metros = [fleet.coordinator_metro]

    async def send_load():
        await fleet.send_load(20, 12, metros)
        await fleet.restart_routers(metros)
        await asyncio.sleep(8)
        await fleet.send_load(20, 12, metros)

    assert 0.9 <= measure_share(fleet, "tokens", send_load) <= 1.1


_EXCEEDED_TOKEN_LIMIT = expect_failure("K2615: a rolling restart lets a tenant exceed its limit")


@pytest.mark.parametrize("has_restarts", [False, pytest.param(True, marks=_EXCEEDED_TOKEN_LIMIT)])
def test_limit_per_minute_survives_a_rolling_restart(has_restarts):
    fleet = LimitedFleet(3)

    async def restart_routers():
        await asyncio.sleep(12)
        for router_id in fleet.list_router_ids(fleet.metros) if has_restarts else []:
            await fleet.cluster.drain("router", router_id)
            await asyncio.sleep(1)
            await fleet.cluster.restart("router", router_id, "intact")
            await asyncio.sleep(6)

    async def send_load():
        # The window starts with about 1% of the limit. All other requests arrive within 55 s.
        await fleet.send_load(2, 1)
        await asyncio.sleep(35)
        await asyncio.gather(fleet.send_load(20, 55), restart_routers())

    assert 0.9 <= measure_share(fleet, "tokens", send_load) <= 1.1


_UNUSABLE_LEASES = expect_failure("K1663: a killed router's lease is unusable for 80 s")


@pytest.mark.parametrize(
    ("wait_s", "load_s"), [pytest.param(0, 10, marks=_UNUSABLE_LEASES), (LEASE_RECOVERY_S, 45)]
)
def test_spending_survives_a_restart_of_every_router(wait_s, load_s):
    fleet = LimitedFleet(3)

    async def restart_fleet():
        await asyncio.sleep(6)
        await fleet.restart_routers(fleet.metros)
        await asyncio.sleep(8)

    async def send_load():
        await fleet.send_load(20, 6)
        await restart_fleet()
        await asyncio.sleep(wait_s)
        await fleet.send_load(20, load_s, fleet.metros[:2])
        await restart_fleet()
        with fleet.partition_metros(fleet.metros[2:]):
            assert set(await fleet.send_load(10, 2)) == {SPEND_CODE}

    assert 1.0 <= measure_share(fleet, "cents", send_load) <= 1.1


def test_routers_that_stop_in_order_return_their_leases():
    """K1663."""
    fleet = LimitedFleet(3)

    async def send_load():
        await fleet.send_load(20, 6)
        await asyncio.sleep(6)
        for router_id in fleet.list_router_ids(fleet.metros):
            await fleet.cluster.drain("router", router_id)
            await asyncio.sleep(1)
            await fleet.cluster.restart("router", router_id, "intact")
            await asyncio.sleep(3)
        await fleet.send_load(20, 10, fleet.metros[:2])

    assert 0.95 <= measure_share(fleet, "cents", send_load) <= 1.1


def test_spend_limit_is_not_exceeded_just_after_a_restart_of_every_router():
    """The bound for the timing with which the previous test is expected to fail."""
    fleet = LimitedFleet(3)

    async def send_load():
        for duration_s, metros in ((6, fleet.metros), (10, fleet.metros[:2])):
            await fleet.send_load(20, duration_s, metros)
            await asyncio.sleep(6)
            await fleet.restart_routers(fleet.metros)
            await asyncio.sleep(8)
        with fleet.partition_metros(fleet.metros[2:]):
            await fleet.send_load(10, 2)

    assert 0.6 <= measure_share(fleet, "cents", send_load) <= 1.1


def test_closed_streams_cause_no_final_refusal_below_the_spend_limit():
    fleet = LimitedFleet(2)
    router_id, codes = fleet.list_router_ids(fleet.metros)[0], set()

    async def send_closed_streams():
        await fleet.set_operator_limits(spend_limit_cents=5)
        for index in range(100):
            record = await submit(fleet.cluster, router_id, index, timeout_s=0.2, token_count=200)
            codes.add(record.calls[0].error_code)
            await asyncio.sleep(0.3)
        await asyncio.sleep(70)
        return await fleet.send_request(router_id), await fleet.sum_usage()

    last_code, (_, _, cents) = fleet.run(send_closed_streams())
    assert (codes, last_code) == ({None, "rate_limit_exceeded"}, None)
    assert cents < 2.5


def test_reached_limit_stays_after_its_metro_is_declared_lost():
    """K1282."""
    fleet = LimitedFleet(2)
    lost_metro = fleet.coordinator_metro
    (other_metro,) = set(fleet.metros) - {lost_metro}

    async def send_load():
        await fleet.set_operator_limits(spend_limit_cents=1)
        await fleet.send_load(5, 30, [lost_metro])
        for router_id in fleet.list_router_ids([lost_metro]):
            fleet.cluster.routers[router_id].kill()
        routing = Routing(1, {other_metro: 1, lost_metro: 0}, lost_metros=(lost_metro,))
        (router_id,) = fleet.list_router_ids([other_metro])
        await commit_change(fleet.cluster, router_id, SetRouting(routing))
        return await fleet.send_load(0.5, 150, [other_metro])

    assert set(fleet.run(send_load())) == {SPEND_CODE}


def test_idle_tenants_costs_still_count_while_their_metro_is_unreachable():
    fleet = LimitedFleet(2)
    other_metros = [each for each in fleet.metros if each != fleet.coordinator_metro]

    async def send_load():
        await fleet.send_load(20, 6, other_metros)
        await asyncio.sleep(240)
        with fleet.partition_metros(other_metros):
            await fleet.send_load(10, 55, [fleet.coordinator_metro])

    assert 0.9 <= measure_share(fleet, "cents", send_load) <= 1.1


def test_requests_that_run_for_minutes_keep_their_share_of_the_spend_limit():
    fleet = LimitedFleet(2, tokens_per_s=2.5)
    router_ids, tasks = fleet.list_router_ids(fleet.metros), []

    async def send_load():
        for index in range(150):
            call = submit(fleet.cluster, router_ids[index % 2], index, token_count=250)
            tasks.append(asyncio.create_task(call))
            await asyncio.sleep(1)
        await asyncio.gather(*tasks)

    async def measure_cents():
        await fleet.set_operator_limits(spend_limit_cents=4)
        await send_load()
        return (await fleet.sum_usage())[2]

    assert 0.9 * 4 <= fleet.run(measure_cents()) <= 1.1 * 4


def test_forged_hint_refuses_a_tenant_only_until_its_first_lease():
    fleet = LimitedFleet(2)
    router_id = fleet.list_router_ids(fleet.metros)[0]

    async def send_requests():
        await set_limit(fleet, "cents")
        hint = RecordReachedLimits(
            get_month(fleet.cluster.runtime.get_wall_time()), {"tenant/": 1 << 60}
        )
        await call_router(
            fleet.cluster, router_id, lambda r: r.registry.append_changes(lambda _: [hint])
        )
        await fleet.send_request(router_id)
        await asyncio.sleep(3)
        return await fleet.send_load(10, 2)

    assert set(fleet.run(send_requests())) == {None}
    assert not fleet.cluster.routers[router_id].router.registry.current.reached_limits


def test_model_whose_price_is_zero_is_served_at_a_reached_limit():
    """K1298."""
    fleet = LimitedFleet(2)

    async def send_load():
        await fleet.set_operator_limits(spend_limit_cents=1)
        await fleet.send_load(10, 8)
        with mock.patch.object(Catalogue, "get_rates", lambda *_: Rates(0, 0, 0)):
            return await fleet.send_load(10, 1)

    assert set(fleet.run(send_load())) == {None}


def test_clock_that_enters_the_month_first_inherits_no_costs():
    """K1295."""
    fleet = LimitedFleet(2)
    (holder_metro,) = set(fleet.metros) - {fleet.coordinator_metro}

    async def send_load():
        await fleet.set_operator_limits(spend_limit_cents=2)
        await fleet.send_load(10, 12, [holder_metro])
        for router_id in fleet.list_router_ids([holder_metro]) + fleet.list_router_ids(
            [fleet.coordinator_metro]
        ):
            fleet.cluster.routers[router_id].clock_offset_s += 31 * 86_400
            await fleet.send_load(3, 2.5, [holder_metro])
        return await fleet.send_load(1, 6, [holder_metro])

    assert set(fleet.run(send_load())) == {None}


def test_new_month_resets_the_spending():
    fleet = LimitedFleet(2)

    async def send_load():
        await fleet.set_operator_limits(spend_limit_cents=1)
        await fleet.send_load(10, 8)
        await fleet.send_load(10, 4)  # Until the logs have the costs, a refusal is retryable.
        earlier_codes = await fleet.send_load(10, 1)
        for router in fleet.cluster.routers.values():
            router.clock_offset_s += 31 * 86_400
        await asyncio.sleep(1)
        return earlier_codes, await fleet.send_load(1, 6)

    earlier_codes, codes = fleet.run(send_load())
    assert (set(earlier_codes), set(codes)) == ({SPEND_CODE}, {None})


@expect_failure("K910: each side of a partition can use the remainder of a spend limit")
def test_partition_keeps_a_spend_limit():
    fleet = LimitedFleet(2)

    async def send_load():
        await fleet.send_load(8, 2)
        with fleet.partition_metros(fleet.metros[:1]):
            await fleet.send_load(20, 18)

    assert measure_share(fleet, "cents", send_load) <= 1.1


def test_first_allowances_stay_within_a_limit_per_minute():
    fleet = LimitedFleet(4)

    async def send_load():
        await fleet.send_load(40, 8, fleet.metros[:1])
        await fleet.send_load(2000, 0.1, fleet.metros[1:])

    assert measure_share(fleet, "requests_per_minute", send_load) <= 1.1


@pytest.mark.parametrize("kind", LIMITS)
@pytest.mark.parametrize(("max_rate_per_s", "holder_count"), [(1500, 1), (6, 3)])
def test_decisions_of_a_tenant_are_spread_over_its_metro(
    kind, max_rate_per_s, holder_count, monkeypatch
):
    """K1071."""
    monkeypatch.setattr(tenant_limits, "_MAX_HOLDER_RATE_PER_S", max_rate_per_s)
    fleet, decide_request = LimitedFleet(1, router_count=3), LeaseHolder.decide_request
    with mock.patch.object(
        LeaseHolder, "decide_request", autospec=True, side_effect=decide_request
    ) as decisions:
        share = measure_share(fleet, kind, lambda: fleet.send_load(20, 20))
    check_setup(decisions.call_count > 20, "over 20 decisions")
    assert len({call.args[0] for call in decisions.call_args_list}) == holder_count
    assert 0.9 <= share <= 1.1 + (11 / 200 if kind == "requests_per_s" else 0)


def test_single_request_far_below_a_spend_limit_costs_few_renewals_and_polls():
    """K2144."""
    fleet = LimitedFleet(1)

    async def send_request():
        await fleet.set_operator_limits(spend_limit_cents=1000)
        await fleet.send_load(1, 20)
        await asyncio.sleep(300)
        with (
            mock.patch.object(
                SpendLedger, "renew_lease", autospec=True, side_effect=SpendLedger.renew_lease
            ) as renewals,
            mock.patch.object(
                KnownCosts, "add_poll", autospec=True, side_effect=KnownCosts.add_poll
            ) as polls,
        ):
            check_setup(await fleet.send_load(10, 0.1), "a request")
            await asyncio.sleep(300)
        return renewals.call_count + polls.call_count

    assert fleet.run(send_request()) <= 15


def test_new_month_does_not_subtract_the_last_bills_of_the_old_one():
    """K2141."""
    fleet = LimitedFleet(1)
    ((router_id, router),) = fleet.cluster.routers.items()

    async def read_costs():
        now = fleet.cluster.runtime.get_wall_time()
        router.clock_offset_s += get_month_start(month := get_month(now) + 1) - now - 25
        await fleet.set_operator_limits(spend_limit_cents=1000)
        await fleet.send_load(5, 5)
        await asyncio.sleep(25)
        query = SpendQuery(month, get_period(get_month_start(month) - 40), [["tenant/"]])
        return await call_router(
            fleet.cluster, router_id, lambda r: r.ingress.metering.read_spend("metro0", query)
        )

    assert fleet.run(read_costs()).costs == [MetroCosts(0, 0, 0)]


def test_new_limit_counts_the_requests_that_have_just_ended():
    fleet = LimitedFleet(1)

    async def send_load():
        await fleet.set_operator_limits(spend_limit_cents=1000)
        await fleet.send_load(1, 1)
        await asyncio.sleep(60)
        await fleet.set_operator_limits(spend_limit_cents=0)
        await fleet.send_load(100, 0.3)
        await fleet.set_operator_limits(spend_limit_cents=1)
        await asyncio.sleep(8)
        return await fleet.send_load(10, 0.5)

    assert set(fleet.run(send_load())) == {SPEND_CODE}


@expect_failure("K2144: a metro's first router has every ledger")
def test_spend_limits_are_coordinated_by_several_routers():
    fleet = LimitedFleet(1, router_count=3)
    routers = [each.router for each in fleet.cluster.routers.values()]

    async def count_coordinators():
        changes = [CreateTenant(f"t{index}", spend_limit_cents=100) for index in range(20)]
        await commit_change(fleet.cluster, next(iter(fleet.cluster.routers)), *changes)
        await asyncio.sleep(3)
        counts = [len(each.ingress.holder._coordinator._spend._ledgers) for each in routers]
        check_setup(sum(counts) == len(changes), "a ledger for each tenant")
        return sum(map(bool, counts))

    assert fleet.run(count_coordinators()) > 1

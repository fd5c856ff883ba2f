"""Single steps of a spend coordinator and of its holders."""

import math
from unittest import mock

from hearthline.router.limits.leases import Lease, Settlement
from hearthline.router.limits.quotas import Quota, Unit
from hearthline.router.limits.spend_coordinator import SpendCoordinator
from hearthline.router.limits.spend_holding import SpendHolding
from hearthline.runtime import Runtime


async def test_one_step_opens_the_ledgers_of_only_one_poll():
    """K1549."""
    store, quotas = mock.AsyncMock(), mock.Mock()
    quotas.list_spend_quotas = lambda name: [Quota(name, Unit.NANO_USD_PER_MONTH)]
    store.transact.return_value.entries = []
    runtime, registry = mock.Mock(wraps=Runtime()), mock.Mock()
    runtime.spawn_task = lambda coroutine: coroutine.close() or mock.Mock()
    first_routers = mock.Mock(list_metros=lambda: ["north"])
    coordinator = SpendCoordinator(
        runtime, mock.Mock(), store, registry, quotas, first_routers, mock.Mock()
    )
    (handle_changes,) = registry.add_listener.call_args.args
    handle_changes({"tenants": [f"tenant-{index}" for index in range(2500)]})
    await coordinator._open_changed_ledgers()
    assert sum(len(call.args[0].reads) for call in store.transact.call_args_list) == 1000


def test_lowered_limit_does_not_take_the_registrys_reservations_as_billed():
    """K1823."""
    holding = SpendHolding(Quota("tenant", Unit.NANO_USD_PER_MONTH), 1, 1, math.inf)
    holding.prepare_offer(100, 1, 0, 1000.0)
    holding.take_report(1000.0)
    holding.set_lease(Lease(5, 0, 0, 80, 0, (0, 0), 0, 1, settlement=Settlement(1)), 1000.0)
    for now, expected in ((1001.0, 1), (1001.1, 1), (1030.0, 80)):
        holding.prepare_offer(50, 1, 80, now)
        assert holding.lease.billed == expected

"""The bounds of a spend coordinator's steps."""

from unittest import mock

from hearthline.router.limits.quotas import Quota, Unit
from hearthline.router.limits.spend_coordinator import SpendCoordinator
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

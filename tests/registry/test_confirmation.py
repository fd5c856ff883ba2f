"""A command reports `applied` only for a metro that has its very entry."""

import asyncio
from types import SimpleNamespace

import pytest

from hearthline.cli._admin import AdminError
from hearthline.cli._registry import _confirm_metro
from hearthline.objects.identity import IDENTITY_PATH
from hearthline.registry.changes import CreateTenant
from hearthline.router.admin.schema import LogHead
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.objects import SimulatedObjectService
from tests.support.registry import append_changes, start_log
from tests.support.simulator import create_cluster


async def test_longer_log_confirms_only_if_it_has_the_entry():
    """K1377."""
    log, other_log = await start_log(), await start_log()
    await append_changes(log, CreateTenant("acme"))
    expected = log.position
    for name in "ab":
        await append_changes(log, CreateTenant(name))
        await append_changes(other_log, CreateTenant(name))

    def confirm_head(position, requested_position):
        head = LogHead(position, 0, requested_position)
        _confirm_metro(SimpleNamespace(call_any_router=lambda *_: head), expected)

    confirm_head(log.position, log.find_position(expected.number))
    for requested_position in (None, other_log.find_position(expected.number)):
        with pytest.raises(AdminError):
            confirm_head(other_log.position, requested_position)


def test_new_metro_refuses_a_store_that_the_others_do_not_use():
    """K1377."""
    cluster = create_cluster(metros=(Metro("east", 1), Metro("west", 1)))
    (west := cluster.routers["west-router-0"]).kill()
    west._object_service = service = SimulatedObjectService(cluster.scheduler)
    service.database.delete_object(IDENTITY_PATH)
    service.database.write_object(IDENTITY_PATH, b"another", None)

    async def start_routers():
        await asyncio.sleep(10)
        west.start()
        await asyncio.sleep(20)

    cluster.scheduler.run(start_routers())
    assert cluster.routers["east-router-0"].router.readiness.is_ready
    assert not west.router.readiness.is_ready
    assert list(service.database.objects) == [IDENTITY_PATH]

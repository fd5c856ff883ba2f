"""The only replica with the latest writes has a damaged entry."""

import pytest

from hearthline.config import ConfigError
from hearthline.replica import operations
from hearthline.store.witness.messages import Phase
from tests.support.journal import assert_recovered, corrupt_value
from tests.support.replica_damage import (
    FREQUENT_CHECKS_COMMAND,
    NO_PERIODIC_CHECKS_COMMAND,
    store_value,
    wait_for_durable_index,
)


async def start_group_without_c(start_group, command):
    group, load = await start_group(commands={"a": command})
    value, path = await store_value(group, load, "a")
    await wait_for_durable_index(group, "c")
    group.kill("c")
    await load.wait_for_writes(100)
    await wait_for_durable_index(group, "a")
    return group, load, value, path


async def test_replica_that_needs_only_log_entries_stops_no_other(start_group):
    group, _, value, path = await start_group_without_c(start_group, NO_PERIODIC_CHECKS_COMMAND)
    corrupt_value(path, value)
    group.start("c")
    await group.wait_for_phase("c", Phase.VOTER)
    assert "is damaged" not in (group.directory / "a.log").read_text()
    assert await group.read_replica("c", b"KEY") == {b"KEY": value}


async def test_forced_recovery_keeps_the_writes_of_a_damaged_replica(start_group):
    group, load, value, path = await start_group_without_c(start_group, FREQUENT_CHECKS_COMMAND)
    group.kill("b")
    corrupt_value(path, value)
    await group.wait_for_phase("a", Phase.WAITING, "database is damaged")
    group.start("c")
    await group.wait_for_phase("c", Phase.STARTING)
    with pytest.raises(ConfigError, match="damaged entries instead, pass --name a"):
        await operations.force_recovery(group.get_config("c"))
    await operations.force_recovery(group.get_config("a"))
    await assert_recovered(group, load)

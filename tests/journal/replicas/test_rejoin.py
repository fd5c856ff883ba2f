"""Replicas return beside paused or stale ones. No acknowledged write may be lost."""

import asyncio
import signal

from hearthline.journal.witness.messages import Phase
from tests.journal.replicas.test_replica_faults import (
    assert_unavailable,
    lose_majority_with_stale_disks,
)
from tests.support.journal import WITNESS_DELAY_S, assert_recovered


async def test_replica_rejoins_while_another_is_paused(start_group):
    group, load = await start_group(5)
    group.send_signal("e", signal.SIGSTOP)
    group.kill("a")
    group.start("a")
    await group.wait_for_phase("a", Phase.VOTER)
    group.send_signal("e", signal.SIGCONT)
    await assert_recovered(group, load)


async def test_three_of_five_replicas_wait_for_the_last_writes(start_group):
    group, load = await start_group(5)
    group.back_up_disk("c")
    group.kill("d", "e")
    await asyncio.sleep(WITNESS_DELAY_S)
    await load.wait_for_writes()
    group.kill("a", "b", "c")
    group.restore_disk("c")
    group.start("c", "d", "e")
    await group.wait_for_phase("c", Phase.WAITING, "rolled back")
    await assert_unavailable(load.store)
    group.start("b")
    await assert_recovered(group, load)


async def test_last_log_is_not_trusted_without_the_last_write(start_group):
    group, load = await start_group()
    await lose_majority_with_stale_disks(group, load, "empty")
    group.erase_disk("a")
    group.start("a", "b", "c")
    await group.wait_for_phase("c", Phase.STARTING)
    await assert_unavailable(load.store)
    for name in "ab":
        await group.wait_for_phase(name, Phase.WAITING, "is empty")

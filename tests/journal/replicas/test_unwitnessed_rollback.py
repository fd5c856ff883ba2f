"""`b` loses writes that no history shows, `c` lags, and only `a` has them."""

import asyncio
import contextlib
import os
import signal

from msgspec.structs import replace

from hearthline.replica import operations
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.log_progress import read_log_end
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.witness.messages import Phase
from hearthline.store.witness.state_file import StateFile
from tests.support.expected_failures import expect_failure
from tests.support.journal import WITNESS_DELAY_S, assert_recovered
from tests.support.replica_damage import (
    roll_back_b,
    roll_back_unwitnessed,
    wait_for_durable_index,
    write_without_c,
)
from tests.support.waiting import wait_for_result


async def test_disk_that_has_lost_its_last_moments_does_not_vote(start_group):
    group, load = await start_group()
    await roll_back_unwitnessed(group, load)
    assert await group.wait_for_vote_or_reason("b", "went back") is not Phase.VOTER
    assert await group.wait_for_vote_or_reason("c", "went back") is not Phase.VOTER

    await load.close()  # From now on, only the disk of `c` knows of the regression.
    group.kill("b", "c")
    load.resume(await group.open_store())
    group.start("a", "c")
    assert await group.wait_for_vote_or_reason("a", "went back") is Phase.WAITING
    assert not await operations.force_recovery(group.get_config("a"))
    group.start("b")
    await assert_recovered(group, load)


@expect_failure("K3: no process that answers knows of the lost writes")
async def test_rolled_back_disk_does_not_vote_beside_a_router_that_saw_no_write(start_group):
    group, load = await start_group()
    idle_store = await group.open_store(router_id="idle")
    await wait_for_result(lambda: len(idle_store.witness.statuses) == 3)
    await write_without_c(group, load)
    await load.close()
    group.kill("a", "b")
    roll_back_b(group)
    group.start("b", "c")
    phase = await group.wait_for_vote_or_reason("b", "went back")
    await idle_store.close()
    assert phase is not Phase.VOTER


async def crash_with_the_router(group, load, monkeypatch, has_lost_power):
    """Kill every process. The router has not saved its state since before the last writes."""
    record_path = group.directory / "witnesses/witness-router.commit"
    await asyncio.sleep(WITNESS_DELAY_S)
    with monkeypatch.context() as patch:
        patch.setattr(StateFile, "write_value", lambda *_: None)
        synced_record = record_path.read_bytes()
        await write_without_c(group, load)
        group.kill("a", "b")
        last_record = record_path.read_bytes()
        await load.close()
    record_path.write_bytes(b"0" * 36 + synced_record[36:] if has_lost_power else last_record)
    load.resume(await group.open_store(router_id="router"))


async def test_killed_router_remembers_its_last_commit(start_group, monkeypatch):
    group, load = await start_group()
    await crash_with_the_router(group, load, monkeypatch, has_lost_power=False)
    roll_back_b(group)
    group.start("b", "c")
    assert await group.wait_for_vote_or_reason("b", "went back") is not Phase.VOTER


async def test_bare_majority_waits_after_the_routers_have_lost_power(start_group, monkeypatch):
    """`a` has recorded the lowest commit index, and is the last to call an election."""
    group, load = await start_group()
    await crash_with_the_router(group, load, monkeypatch, has_lost_power=True)
    roll_back_b(group)
    with contextlib.closing(ReplicaDisk(group.directory / "a").state_file) as file:
        file.write_value(replace(file.read_value(), position=(1, 1)))
    group.start("b", "c")
    for name in "bc":
        assert await group.wait_for_vote_or_reason(name, "have lost power") is Phase.WAITING
    group.wrap_etcd("a", 'set -- "$@" --election-timeout=1000')
    group.start("a")
    await assert_recovered(group, load)


async def test_operator_can_start_a_bare_majority_after_a_loss_of_power(start_group, monkeypatch):
    group, load = await start_group(trust_disks_after_power_loss=True)
    await crash_with_the_router(group, load, monkeypatch, has_lost_power=True)
    group.start("b", "c")
    await assert_recovered(group, load)


async def test_log_ends_at_or_just_after_its_commit_index(start_group):
    group, _ = await start_group()
    group.kill("b", "c")
    await group.wait_for_phase("a", Phase.WAITING, "no write has committed")
    term, commit_index = (await group.fetch_status("a")).position
    group.kill("a")
    last_term, last_index = read_log_end(ReplicaDisk(group.directory / "a").log_directory)
    assert last_term == term and commit_index <= last_index < commit_index + 50


async def test_intact_replica_that_was_paused_keeps_its_log(start_group):
    group, load = await start_group()
    await write_without_c(group, load)
    group.send_signal("a", signal.SIGSTOP)
    group.kill("b")
    roll_back_b(group)
    group.start("b", "c")
    await wait_for_result(lambda: load.store.witness.regression)
    group.send_signal("a", signal.SIGCONT)
    await group.wait_for_phase("a", Phase.WAITING, "went back")
    await operations.force_recovery(group.get_config("a"))
    await assert_recovered(group, load)


async def test_cold_start_elects_the_replica_with_every_write(start_group):
    """`a` is the last to call an election, so `b` and `c` would elect one of themselves."""
    group, load = await start_group()
    await write_without_c(group, load)
    group.kill("a", "b")
    roll_back_b(group)
    group.wrap_etcd("a", 'set -- "$@" --election-timeout=1000')
    group.start("a", "b", "c")
    waits = (group.wait_for_vote_or_reason(name, "went back") for name in group.names)
    assert await asyncio.gather(*waits) == [Phase.VOTER] * 3
    await assert_recovered(group, load)


async def test_lagging_replica_that_kept_running_accepts_no_write_beside_a_rollback(start_group):
    """Writes of a router that missed the lost commits would raise the revision, and hide them."""
    group, load = await start_group()
    group.back_up_disk("b")
    group.send_signal("c", signal.SIGSTOP)
    for _ in range(32):  # More than the sockets to `c` can buffer.
        write = Transaction(puts=[(b"filler", os.urandom(1 << 19))])
        await wait_for_result(lambda write=write: load.store.transact(write))
    await load.wait_for_writes(200)
    await wait_for_durable_index(group, "a")
    group.kill("a", "b")
    roll_back_b(group)
    group.send_signal("c", signal.SIGCONT)
    store, results = await group.open_store(names="c"), []

    async def write_repeatedly():
        while True:
            with contextlib.suppress(StoreUnavailableError):
                results.append(await store.transact(Transaction(puts=[(b"other", b"")])))

    tasks = [asyncio.create_task(write_repeatedly()) for _ in range(4)]
    try:
        group.start("b")
        await group.wait_for_phase("c", Phase.WAITING, "kept for a forced recovery")
    finally:
        for task in tasks:
            task.cancel()
        await store.close()
    assert len(results) == 0
    group.start("a")
    await group.wait_for_phase("a", Phase.WAITING, "went back")
    await operations.force_recovery(group.get_config("a"))
    await assert_recovered(group, load)

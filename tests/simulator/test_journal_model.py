import asyncio
from collections import Counter

import pytest

from hearthline.store.interface import StoreFullError, StoreUnavailableError, Transaction
from hearthline.testbed.simulator.journal import SimulatedJournal, SimulatedStore
from hearthline.testbed.simulator.network import Host
from hearthline.testbed.simulator.scheduler import ProcessState, Scheduler

WRITE = Transaction(puts=[(b"key", b"value")])


def create_journal(quota_bytes=1 << 20):
    scheduler = Scheduler(seed=1)
    hosts = [Host(f"replica-{index}", "metro") for index in range(3)]
    journal = SimulatedJournal(scheduler, hosts, quota_bytes)
    store = SimulatedStore(journal, Host("router", "metro"), scheduler.main_process)
    return scheduler, journal, store


def test_loss_of_the_leader_stalls_a_write_for_one_election():
    scheduler, journal, store = create_journal()
    journal.leader.state = ProcessState.DEAD
    started_at = scheduler.now
    assert scheduler.run(store.transact(WRITE)).is_applied
    assert 0.15 < scheduler.now - started_at < 0.7


def test_restarted_replica_counts_only_after_catching_up():
    scheduler, journal, store = create_journal()
    _, second, third = journal.replicas.values()

    async def main():
        second.restart(has_intact_disk=False)
        third.state = ProcessState.PAUSED
        await asyncio.sleep(30)
        with pytest.raises(StoreUnavailableError):
            await store.transact(WRITE)
        third.state = ProcessState.RUNNING
        await asyncio.sleep(5)
        third.state = ProcessState.PAUSED
        return await store.transact(WRITE)

    assert scheduler.run(main()).is_applied


def test_faulty_writes_run_twice_commit_unseen_and_commit_late():
    scheduler, journal, store = create_journal()
    journal.fault_probability = 1.0
    run_times = []
    journal.observers.append(lambda *_: run_times.append(scheduler.now))
    cases = Counter()

    async def main():
        for _ in range(50):
            run_times.clear()
            try:
                await store.transact(WRITE)
            except StoreUnavailableError:
                cases["committed without an answer"] += bool(run_times)
            returned_at = scheduler.now
            await asyncio.sleep(10)
            cases["ran twice"] += len(run_times) > 1
            cases["committed late"] += max(run_times) > returned_at

    scheduler.run(main())
    assert len(+cases) == 3


def test_full_store_refuses_puts_until_a_delete_frees_space():
    scheduler, _, store = create_journal(quota_bytes=8)

    async def main():
        await store.transact(WRITE)
        with pytest.raises(StoreFullError):
            await store.transact(Transaction(puts=[(b"other", b"value")]))
        await store.transact(Transaction(deletes=[b"key"]))
        return await store.transact(Transaction(puts=[(b"other", b"value")]))

    assert scheduler.run(main()).is_applied

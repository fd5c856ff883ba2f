"""A copy of a journal write changes nothing, however late it arrives."""

import asyncio
import contextlib

import pytest

from hearthline.claims.archive import get_slice_number
from hearthline.claims.sweep import ClaimSweeper
from hearthline.journal.conversations import COPY_RETENTION_S
from hearthline.journal.epochs import EPOCH_INTERVAL_S, end_older_epochs
from hearthline.router.claims.arrivals import KeyArrivals
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.audit import Audit
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


def create_small_cluster():
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=2),))
    return cluster, cluster.journals[METRO], *cluster.routers.values()


def list_keys(journal, prefix):
    return [key for key in journal.database.entries if key.startswith(prefix)]


async def wait_for_removal(journal, prefix):
    async with asyncio.timeout(1000):
        while list_keys(journal, prefix):
            await asyncio.sleep(0.05)


async def release_copies(journal):
    assert journal.held_copies
    journal.release_copies()
    await asyncio.sleep(0.1)


@pytest.mark.parametrize("retention_s", [None, 0.5])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_late_creation_does_not_revive_a_finished_request(retention_s, is_deleted):
    cluster, journal, owner, _ = create_small_cluster()
    audit = Audit(cluster)

    async def repeat_creation():
        await cluster.wait_until_ready()
        owner.router.journal.get_tenant_retention_s = lambda _: retention_s
        with journal.hold_copies():
            record = await submit_request(cluster, owner.host.name, 2)
        if is_deleted:
            await make_call(cluster, record, "delete", owner.host.name)
        await wait_for_removal(journal, keys.OUTCOME)
        await release_copies(journal)
        await asyncio.sleep(30)

    cluster.scheduler.run(repeat_creation())
    audit.check_usage()
    assert audit.violations == []
    assert len(cluster.collect_history(0, [], []).engine_runs) == 1


def test_late_creation_of_a_repeat_does_not_run_once_the_claim_is_archived(monkeypatch):
    cluster, journal, first, second = create_small_cluster()
    audit = Audit(cluster)

    async def miss_claim(key_hashes):
        return key_hashes

    async def miss_arrival(*arguments):
        return None

    async def repeat_key():
        await cluster.wait_until_ready()
        await asyncio.sleep(2)
        monkeypatch.setattr(second.router.claims, "select_probably_free", miss_claim)
        monkeypatch.setattr(KeyArrivals, "register_key", miss_arrival)
        with journal.hold_copies():
            await asyncio.gather(
                submit_request(cluster, first.host.name, 2, idempotency_key="k"),
                submit_request(cluster, second.host.name, 2, idempotency_key="k"),
            )
        (key,) = list_keys(journal, keys.CLAIM)
        slice_number = get_slice_number(bytes.fromhex(key.removeprefix(keys.CLAIM).decode()))
        sweeper = ClaimSweeper(first.router.store, first.router.objects, first.router.runtime, 0)
        while list_keys(journal, keys.CLAIM):
            first.process.start_task(sweeper.sweep_slice(slice_number))
            await asyncio.sleep(0.5)
        await release_copies(journal)
        await asyncio.sleep(30)

    cluster.scheduler.run(repeat_key())
    assert (len(audit.traces), audit.violations) == (1, [])


def test_late_first_heartbeat_does_not_restart_an_ended_session():
    cluster, journal, router, _ = create_small_cluster()

    async def repeat_first_heartbeat():
        await cluster.wait_until_ready()
        router.kill()
        with journal.hold_copies():
            router.start()
            await asyncio.sleep(3)
        key = keys.SESSION + router.router.membership.session_id.encode()
        router.kill()
        await wait_for_removal(journal, key)
        await release_copies(journal)
        return list_keys(journal, key)

    assert cluster.scheduler.run(repeat_first_heartbeat()) == []


def test_late_copy_of_a_conversation_is_not_stored_after_its_expiry():
    cluster, journal, router, _ = create_small_cluster()

    async def repeat_copy():
        await cluster.wait_until_ready()
        copies = router.router.journal.conversations
        with journal.hold_copies():
            router.process.start_task(copies.write_copy("tenant", "root", b"text"))
            await asyncio.sleep(COPY_RETENTION_S / 1000)
        assert list_keys(journal, keys.CONVERSATION_COPY)
        await wait_for_removal(journal, keys.CONVERSATION_COPY)
        journal.observers.append(
            lambda *_: stored.extend(list_keys(journal, keys.CONVERSATION_COPY))
        )
        await release_copies(journal)

    stored = []
    cluster.scheduler.run(repeat_copy())
    assert stored == []


@pytest.mark.parametrize("fault", ["kill", "full disk"])
def test_epochs_that_no_heartbeat_replaces_do_not_keep_a_guard(fault):
    cluster, journal, owner, other = create_small_cluster()
    database, results = journal.database, []

    async def end_epochs(revision, unwritten_s):
        results.append(await end_older_epochs(owner.router.store, revision, unwritten_s))

    async def write_key():
        with contextlib.suppress(StoreUnavailableError):
            write = Transaction(puts=[(b"key", b"")])
            results.append((await owner.router.store.transact(write)).is_applied)

    async def run_steps():
        await cluster.wait_until_ready()
        revision, quota_bytes = (
            database.apply_transaction(Transaction()).revision,
            database.quota_bytes,
        )
        if fault == "kill":
            other.kill()
        else:
            database.quota_bytes, database.is_quota_hard = 0, True
        for unwritten_s in 0, 2 * EPOCH_INTERVAL_S + 1:
            await asyncio.sleep(unwritten_s)
            owner.process.start_task(end_epochs(revision, unwritten_s * database.is_quota_hard))
        await asyncio.sleep(1)
        database.quota_bytes = quota_bytes
        while not owner.router.membership.is_journal_available:
            await asyncio.sleep(0.001)
        owner.process.start_task(write_key())
        await asyncio.sleep(1)

    cluster.scheduler.run(run_steps())
    assert results == [False, True, True]

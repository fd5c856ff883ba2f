"""A router counts as a witness only with its histories, and trusts no revoked replica."""

import asyncio
import contextlib
import shutil

import pytest

from hearthline.journal.config import JournalConfig
from hearthline.journal.stores import open_store
from hearthline.protocol.pki.credentials import AUTHORITY_FILE
from hearthline.replica.credentials import (
    ensure_journal_authority,
    issue_journal_credentials,
)
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.witness.messages import Phase
from hearthline.testbed.cluster.ports import LOOPBACK_HOST
from tests.support.journal import ReplicaGroup, assert_recovered, start_router_load
from tests.support.replica_damage import lose_majority_with_stale_disks
from tests.support.waiting import wait_for_result


def revoke_holder(directory, name, *output_names):
    authority = ensure_journal_authority(directory, "denver")
    authority.revoke_certificates(authority.list_issued("denver", name))
    for output_name in output_names:
        authority.write_trust_files(directory / output_name)


async def wait_for_refusal(store):
    async def is_refused():
        try:
            await store.transact(Transaction())
        except StoreUnavailableError as error:
            return "revoked" in str(error)

    await wait_for_result(is_refused)


@pytest.mark.parametrize("cause", ["renamed endpoints", "unwritable directory"])
async def test_router_without_its_histories_does_not_let_an_old_disk_vote(tmp_path, cause):
    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3)))
        if cause == "unwritable directory":
            (tmp_path / "witnesses").touch()
        await group.bootstrap()
        load = await start_router_load(group)
        stack.push_async_callback(load.close)
        await asyncio.sleep(1)  # The replicas have then saved the router's machine.
        await lose_majority_with_stale_disks(group, load, "old")
        await load.close()
        host = "localhost" if cause == "renamed endpoints" else LOOPBACK_HOST
        urls = (f"http://{replica.client_address}" for replica in group.config.replicas)
        urls = tuple(url.replace(LOOPBACK_HOST, host) for url in urls)
        config = JournalConfig(None, urls, None, tmp_path / "witnesses")
        load.resume(await open_store(config, "router"))
        group.start("b", "c")
        assert await group.wait_for_vote_or_reason("b", "witness_directory") is Phase.WAITING
        group.start("a")
        await assert_recovered(group, load)


@pytest.mark.parametrize("list_holder", ["router", "replica"])
async def test_router_refuses_a_revoked_replica_also_on_open_connections(tmp_path, list_holder):
    """If only the replicas get the list, the router learns it from them, and keeps it."""
    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3, has_tls=True)))
        issue_journal_credentials(tmp_path, tmp_path / "revoked", "c", "denver", [LOOPBACK_HOST])
        group.update_config("c", credentials_directory="revoked")
        await group.bootstrap()
        store = await group.open_store(router_id="router", names="c")
        stack.push_async_callback(store.close)
        await wait_for_result(lambda: len(store.witness.statuses) == 3)
        revoke_holder(tmp_path, "c", list_holder)
        await wait_for_refusal(store)
        await wait_for_result(lambda: {s.name for s in store.witness.statuses.values()} == {*"ab"})
        await asyncio.sleep(2)  # The router has then saved its state.
        await store.close()
        group.kill("a", "b")
        store = await group.open_store(router_id="router", names="c")
        stack.push_async_callback(store.close)
        await wait_for_refusal(store)


async def test_revocation_closes_connections_although_a_replica_is_down(start_group, tmp_path):
    group, load = await start_group(has_tls=True)
    await load.close()
    group.kill("c")
    issue_journal_credentials(tmp_path, tmp_path / "stolen", "stolen", "denver")
    urls = tuple(f"https://{replica.client_address}" for replica in group.config.replicas)
    stolen_store = await open_store(JournalConfig(None, urls, tmp_path / "stolen"))
    load.resume(await group.open_store(router_id="router"))
    try:
        await wait_for_result(lambda: stolen_store.transact(Transaction()))
        old_pids = {(await group.fetch_status(name)).etcd_pid for name in "ab"}
        revoke_holder(tmp_path, "stolen", "replica")

        async def have_restarted():
            return old_pids.isdisjoint([(await group.fetch_status(n)).etcd_pid for n in "ab"])

        await wait_for_result(have_restarted)
        await assert_recovered(group, load)
        with pytest.raises(StoreUnavailableError):
            await stolen_store.transact(Transaction())
    finally:
        await stolen_store.close()


async def test_retiring_an_authority_replaces_the_secret_of_the_peer_port(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 1, has_tls=True)) as group:
        authority_path = tmp_path / "replica" / AUTHORITY_FILE
        shutil.copy(authority_path, tmp_path / "current.pem")
        issue_journal_credentials(tmp_path / "old", tmp_path / "old-holder", "old", "denver")
        old_pem = (tmp_path / "old-holder" / AUTHORITY_FILE).read_text()
        authority_path.write_text(authority_path.read_text() + old_pem)
        await group.bootstrap()
        epoch_numbers = [(await group.fetch_status("a")).epoch_number]
        for is_retired in (False, True):
            group.kill("a")
            if is_retired:
                shutil.copy(tmp_path / "current.pem", authority_path)
            group.start("a")
            epoch_numbers.append((await group.wait_for_phase("a", Phase.VOTER)).epoch_number)
        assert epoch_numbers[0] == epoch_numbers[1] < epoch_numbers[2]

"""Replicas return beside paused or stale ones. No acknowledged write may be lost."""

import asyncio
import contextlib
import signal

from hearthline.config import load_config
from hearthline.journal.config import JournalConfig
from hearthline.journal.stores import open_store
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import (
    ensure_journal_authority,
    issue_journal_credentials,
)
from hearthline.replica.group import Group
from hearthline.store.witness.messages import Phase
from hearthline.testbed.cluster.ports import LOOPBACK_HOST
from tests.support.journal import WITNESS_DELAY_S, ReplicaGroup, assert_recovered, start_router_load
from tests.support.replica_damage import (
    assert_unavailable,
    lose_majority_with_stale_disks,
)
from tests.support.waiting import wait_for_result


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


async def test_revoked_replica_that_keeps_running_gets_no_later_write(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, has_tls=True)) as group:
        issue_journal_credentials(tmp_path, tmp_path / "revoked", "c", "denver", [LOOPBACK_HOST])
        group.config_paths["c"] = tmp_path / "c.toml"
        config = group.config_path.read_text()
        group.config_paths["c"].write_text(config.replace('"replica"', '"revoked"'))
        await group.bootstrap()
        load = await start_router_load(group)
        old_epoch_number = (await group.fetch_status("a")).epoch_number
        authority = ensure_journal_authority(tmp_path, "denver")
        authority.revoke_certificates(authority.list_issued("denver", "c"))
        authority.write_trust_files(tmp_path / "replica")

        async def have_left_epoch():
            return (await group.fetch_status("a")).epoch_number > old_epoch_number

        async def fetch_revoked_position():
            config = load_config(group.config_paths["c"], SupervisorConfig)
            async with Group(config) as client:  # Its directory lacks the trust list.
                return (await client.fetch_supervisor_status(config.get_replica("c"))).position

        try:
            await wait_for_result(have_left_epoch)
            await asyncio.sleep(3)  # Both supervisors have then read the list and stopped etcd.
            position = await fetch_revoked_position()
            await load.wait_for_writes()
            await asyncio.sleep(WITNESS_DELAY_S)
            assert await fetch_revoked_position() == position
            group.kill("c")
            await assert_recovered(group, load)
        finally:
            await load.close()


async def test_router_stays_a_witness_when_its_etcd_endpoints_are_renamed(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, has_tls=True)) as group:
        hosts = [LOOPBACK_HOST, "localhost"]
        issue_journal_credentials(tmp_path, tmp_path / "replica", "replica", "denver", hosts)
        await group.bootstrap()
        load = await start_router_load(group)
        await lose_majority_with_stale_disks(group, load, "old")
        await asyncio.sleep(2)  # The router has then saved the histories.
        await load.close()
        urls = tuple(
            f"https://{replica.client_address}".replace(*hosts) for replica in group.config.replicas
        )
        config = JournalConfig(None, urls, tmp_path / "router", tmp_path / "witnesses")
        load.resume(await open_store(config, "router"))
        try:
            group.start("b", "c")

            async def has_compared_disk():
                status = await group.fetch_status("b")
                return status and (status.phase is Phase.VOTER or "rolled back" in status.reason)

            await wait_for_result(has_compared_disk)
            group.start("a")
            assert len(await load.find_lost_keys()) == 0
        finally:
            await load.close()

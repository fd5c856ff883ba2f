"""etcd's quorum stays a majority of the configured replicas, and its voters stay those replicas."""

import asyncio
import os
import signal
import socket
import tomllib

import pytest

from hearthline.config import load_config
from hearthline.protocol.addresses import split_address
from hearthline.replica import operations
from hearthline.replica.config import SupervisorConfig
from hearthline.store.witness.messages import Phase
from tests.support.journal import WITNESS_DELAY_S, assert_recovered
from tests.support.waiting import wait_for_result


def read_replicas(group):
    return tomllib.loads(group.config_path.read_text())["replicas"]


async def restart_with_replicas(group, replicas, *names):
    for name in names:
        group.update_config(name, replicas=replicas)
        group.kill(name)
        group.start(name)
        await group.wait_for_phase(name, Phase.VOTER)


@pytest.mark.parametrize("cause", ["broken etcd", "full disk", "address in use"])
async def test_start_that_fails_for_a_passing_reason_is_retried(start_group, cause):
    group, load = await start_group()
    member_id = (await group.fetch_status("c")).member_id
    group.kill("c")
    with socket.socket() as listener:
        if cause == "address in use":
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            listener.bind(split_address(group.config.get_replica("c").peer_address))
            listener.listen()
        else:
            refuse_writes = "{ exec >/dev/null 2>&1; ulimit -f 0; }"
            group.wrap_etcd("c", "exit 1" if cause == "broken etcd" else refuse_writes)
        group.start("c")
        log_path = group.directory / "c.log"
        await wait_for_result(lambda: "etcd exited" in log_path.read_text())
        await asyncio.sleep(6)  # About four more failed starts.
        assert len(await group.list_voter_urls()) == 3
        group.wrap_etcd("c", "true")
    assert (await group.wait_for_phase("c", Phase.VOTER)).member_id == member_id
    await assert_recovered(group, load)


async def test_second_rejoin_of_five_replicas_keeps_a_quorum_of_three(start_group):
    group, load = await start_group(5)
    group.kill("d", "e")
    for name in "ed":
        group.erase_disk(name)
        group.wrap_etcd(name, "exec sleep 600")  # Its learner is never promoted.
        group.start(name)
        await group.wait_for_phase(name, Phase.LEARNER)
        assert len(await group.list_voter_urls()) == 4
        group.kill(name)
        group.wrap_etcd(name, "true")
    group.start("d", "e")
    await assert_recovered(group, load)
    expected = {f"https://{replica.peer_address}" for replica in group.config.replicas}
    assert set(await group.list_voter_urls()) == expected


async def test_replacement_with_a_new_name_takes_the_lost_replicas_vote(start_group):
    group, load = await start_group()
    group.kill("c")
    replicas = [*read_replicas(group)[:2], group.describe_replica("d")]
    await restart_with_replicas(group, replicas, "a", "b")
    group.names.append("d")
    group.config_paths["d"] = group.config_paths["a"]
    group.config = load_config(group.config_paths["a"], SupervisorConfig)
    group.start("d")
    await assert_recovered(group, load)
    assert len(await group.list_voter_urls()) == 3
    group.kill("b")
    await assert_recovered(group, load)


async def test_replacement_votes_before_the_others_restart_and_keeps_its_vote(start_group):
    """K1397. The replaced replica then returns."""
    group, load = await start_group()
    group.kill("c")
    replicas, old_config = [*read_replicas(group)[:2], group.describe_replica("d")], group.config
    group.names.append("d")
    group.config_paths["d"] = group.config_path
    group.update_config("d", replicas=replicas)
    group.config = new_config = load_config(group.config_paths["d"], SupervisorConfig)
    group.start("d")
    member_id = (await group.wait_for_phase("d", Phase.VOTER)).member_id
    group.start("c")
    group.config = old_config
    assert await group.wait_for_vote_or_reason("c", "has replaced this") is Phase.WAITING
    group.kill("c", "a")
    group.config = new_config
    assert (await group.fetch_status("d")).member_id == member_id
    await assert_recovered(group, load)


async def test_status_excludes_a_replacement_only_until_it_has_joined(start_group):
    """`deploy install` passes `--exclude` for as long as it has the previous `journal.toml`."""
    group, load = await start_group()

    async def check_status(*excluded_names):
        flags = [f"--exclude={name}" for name in excluded_names]
        return not (await group.run_command("a", "status", *flags)).returncode

    group.kill("c")
    replicas = [*read_replicas(group)[:2], group.describe_replica("d")]
    await restart_with_replicas(group, replicas, "a", "b")
    await wait_for_result(lambda: check_status("d"))
    group.names.append("d")
    group.config_paths["d"] = group.config_paths["a"]
    group.config = load_config(group.config_paths["a"], SupervisorConfig)
    group.start("d")
    await assert_recovered(group, load)
    await wait_for_result(lambda: check_status("a", "d"))
    group.kill("d")
    assert [await check_status("d"), await check_status("a", "d")] == [False, False]


@pytest.mark.parametrize("new_names", ["d", "de"])
async def test_status_excludes_replacements_after_a_forced_recovery(start_group, new_names):
    """A restarted replica needs a majority of the supervisors, so `d` and `e` must start first."""
    group, load = await start_group()
    await load.close()
    assert await load.count_lost_writes(group) == {}
    group.kill("b", "c")
    await operations.force_recovery(group.get_config("a"))
    old_names = group.names[: -len(new_names)]
    group.start(*old_names[1:])
    for name in old_names:
        await group.wait_for_phase(name, Phase.VOTER)
    replicas = [*read_replicas(group)[: len(old_names)], *map(group.describe_replica, new_names)]
    group.update_config("a", replicas=replicas)

    async def check_status():
        flags = [f"--exclude={name}" for name in new_names]
        return not (await group.run_command("a", "status", *flags)).returncode

    if len(old_names) == 1:
        assert not await check_status()
    else:
        await wait_for_result(check_status)
    group.names.extend(new_names)
    group.config_paths |= dict.fromkeys(new_names, group.config_paths["a"])
    group.config = load_config(group.config_paths["a"], SupervisorConfig)
    group.start(*new_names)
    await wait_for_result(check_status)
    load.resume(await group.open_store(router_id="router"))
    await restart_with_replicas(group, replicas, *old_names)
    await assert_recovered(group, load)


async def test_status_fails_until_voters_that_the_file_lacks_are_removed(start_group):
    group, load = await start_group(5)
    replicas = read_replicas(group)[:3]
    group.update_config("a", replicas=replicas)

    async def is_mismatch_reported():
        status = await group.run_command("a", "status")
        assert status.returncode == 1
        return "does not list" in status.stderr

    await wait_for_result(is_mismatch_reported)
    await restart_with_replicas(group, replicas, "a", "b", "c")
    group.kill("d", "e")
    config = load_config(group.config_paths["a"], SupervisorConfig)

    async def is_healthy():
        return (await operations.describe_group(config)).is_healthy

    await wait_for_result(is_healthy)
    assert len(await group.list_voter_urls()) == 3
    await assert_recovered(group, load)


@pytest.mark.parametrize("updated_names", ["ab", ""])
async def test_replaced_machine_that_runs_again_leaves_its_successor_alone(
    start_group, updated_names
):
    """K101."""
    group, load = await start_group()
    group.kill("c")
    old_config, old_directory = group.config, group.directory / "old"
    (group.directory / "c").rename(old_directory)
    replicas = [*read_replicas(group)[:2], group.describe_replica("c")]
    await restart_with_replicas(group, replicas, *updated_names)
    group.update_config("c", replicas=replicas)
    group.config = new_config = load_config(group.config_paths["c"], SupervisorConfig)
    group.start("c")
    member_id = (await group.wait_for_phase("c", Phase.VOTER)).member_id
    await asyncio.sleep(WITNESS_DELAY_S)
    group.config_paths["old"], group.config = group.config_path, old_config
    group.start_process("old", [*group.format_command("old"), "--name=c"])
    assert await group.wait_for_vote_or_reason("c", "has replaced this") is Phase.WAITING
    group.kill("old")
    group.erase_disk("old")
    group.config = new_config
    assert (await group.fetch_status("c")).member_id == member_id
    await assert_recovered(group, load)


async def test_hung_etcd_is_not_reported_as_a_voter(start_group):
    group, load = await start_group()
    etcd_pid = (await group.fetch_status("b")).etcd_pid
    os.kill(etcd_pid, signal.SIGSTOP)

    def count_voters():
        return sum(s.phase is Phase.VOTER for s in load.store.witness.statuses.values())

    await group.wait_for_phase("b", Phase.WAITING, "no write has committed")
    await wait_for_result(lambda: count_voters() == 2)
    assert (await group.run_command("a", "status")).returncode == 1
    os.kill(etcd_pid, signal.SIGCONT)
    await assert_recovered(group, load)

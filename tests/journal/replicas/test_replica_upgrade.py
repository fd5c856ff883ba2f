"""Replicas of the real release 0.6.0 are upgraded under write load."""

import contextlib

import pytest

from hearthline.replica import operations
from tests.support.journal import ReplicaGroup, WriteLoad, assert_recovered
from tests.support.releases import extract_previous_release
from tests.support.waiting import wait_for_result


@pytest.mark.parametrize(("has_tls", "steps"), [(True, ["a", "a", "b", "c"]), (False, ["abc"])])
async def test_upgrade_loses_nothing_and_then_a_bare_majority_recovers(tmp_path, has_tls, steps):
    async with contextlib.AsyncExitStack() as stack:
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3, has_tls)))
        group.commands = dict.fromkeys(group.names, extract_previous_release())
        await group.bootstrap()
        load = WriteLoad(await group.open_store(router_id="router"), writer_count=1)
        stack.push_async_callback(load.close)
        await load.wait_for_writes()
        group.commands.clear()

        async def is_healthy():
            return (await operations.describe_group(group.config)).is_healthy

        for names in steps:
            group.kill(*names)
            group.start(*names)
            await assert_recovered(group, load)
            await wait_for_result(is_healthy)

        async def do_all_peers_use_tls():
            return sum(url.startswith("https:") for url in await group.list_voter_urls()) == 3

        await wait_for_result(do_all_peers_use_tls)
        await wait_for_result(is_healthy)
        group.kill("b", "c")
        group.start("b")
        await assert_recovered(group, load)

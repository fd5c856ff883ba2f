"""Adoptions and transfers keep running attempts, and reach the homes that the owner cannot."""

import asyncio
import contextlib

import pytest

from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.node.agent import Agent
from hearthline.node.links import LinkManager
from hearthline.protocol.messages import Report
from hearthline.router.admission import permits
from hearthline.store import keys
from hearthline.testbed.simulator import engine
from hearthline.testbed.simulator.journal import SimulatedStore
from hearthline.testbed.simulator.network import cut_routes
from tests.support.background_requests import (
    create_uniform_metro,
    list_runs,
    read_records,
    submit_background,
)
from tests.support.expected_failures import expect_failure
from tests.support.simulation.failover import start_long_request
from tests.support.simulation.large_adoptions import count_runs_after_adoption
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


def assert_one_complete_run_each(cluster, request_count):
    assert [run.is_cancelled for run in list_runs(cluster)] == [False] * request_count
    assert not read_records(cluster)


def list_links(cluster, node_id):
    return [each.link for each in cluster.agents[node_id].agent.links.connections.values()]


@pytest.mark.parametrize("has_lost_power", [False, True])
def test_attempt_survives_its_router_on_a_slow_journal(has_lost_power):
    cluster = create_uniform_metro(2, 3)
    owner_id, owner = next(iter(cluster.routers.items()))

    async def kill_owner():
        await cluster.wait_until_ready()
        await submit_background(cluster, owner_id, 1200)
        cluster.journals[METRO].commit_delay_s = 0.8
        await asyncio.sleep(10)
        owner.host.is_partitioned = has_lost_power
        owner.kill()
        await asyncio.sleep(90)

    cluster.scheduler.run(kill_owner())
    assert_one_complete_run_each(cluster, 1)


def test_home_cannot_report_the_attempt_of_another_home():
    cluster = create_uniform_metro(2, 2)

    async def send_reports():
        await cluster.wait_until_ready()
        await submit_background(cluster, next(iter(cluster.routers)), 600)
        records = read_records(cluster)
        (other_id,) = set(cluster.homes) - {record.node_id for record in records.values()}
        states = cluster.agents[other_id].agent.ledger.get_states(cluster.runtime.get_time())
        for link in list_links(cluster, other_id):
            link.send(Report(0, states, tuple(records)))
        await asyncio.sleep(3)
        assert read_records(cluster) == records

    cluster.scheduler.run(send_reports())


@pytest.mark.parametrize("has_old_homes", [False, True])
def test_running_attempt_is_adopted_before_a_flex_backlog(monkeypatch, has_old_homes):
    if has_old_homes:
        monkeypatch.setattr(Agent, "_report_unclaimed", lambda *_: None, raising=False)
    cluster, claim_request = create_uniform_metro(1, 2), RequestJournal.claim_request
    owner_id = next(iter(cluster.routers))

    async def claim_slowly(*arguments, **options):
        await asyncio.sleep(2)  # So 400 requests take as long as 10,000 on disks of 20 ms.
        return await claim_request(*arguments, **options)

    async def kill_owner():
        await cluster.wait_until_ready()
        running = await submit_background(cluster, owner_id, 3000)
        await asyncio.sleep(10)
        await asyncio.gather(
            *(submit_background(cluster, owner_id, is_flex=True) for _ in range(400))
        )
        monkeypatch.setattr(RequestJournal, "claim_request", claim_slowly)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(25)
        records = read_records(cluster)
        assert len(records) == 401
        assert not any(record.owner.startswith(owner_id) for record in records.values())
        assert records[running.request_id].attempt == 1

    cluster.scheduler.run(kill_owner())


def test_adoption_reads_few_large_prompts_at_a_time(monkeypatch):
    cluster, transact = create_uniform_metro(1, 2), SimulatedStore.transact
    owner_id, read_counts = next(iter(cluster.routers)), [0]

    async def count_prompt_reads(store, transaction):
        step = sum(type(key) is bytes and key.startswith(keys.WORK) for key in transaction.reads)
        read_counts.append(read_counts[-1] + step)
        try:
            return await transact(store, transaction)
        finally:
            read_counts.append(read_counts[-1] - step)

    async def kill_owner():
        await cluster.wait_until_ready()
        await cluster.set_budget(next(iter(cluster.homes)), 0)
        await asyncio.sleep(3)
        for _ in range(12):
            await submit_background(cluster, owner_id, label="x" * (1 << 20), is_flex=True)
        monkeypatch.setattr(SimulatedStore, "transact", count_prompt_reads)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(10)

    cluster.scheduler.run(kill_owner())
    owners = [record.owner for record in read_records(cluster).values()]
    assert [owner.startswith(owner_id) for owner in owners] == [False] * 12
    assert max(read_counts) <= 4


@pytest.mark.parametrize("request_count", [1, 4])
def test_replay_that_outlasts_the_link_timeout_keeps_the_link(monkeypatch, request_count):
    """The outputs have 2 MB in all, which the uplink sends in 8 s."""
    token = "x" * (2_000_000 // (900 * request_count))
    monkeypatch.setattr(engine, "format_tokens", lambda run, start, end: token * (end - start))
    cluster = create_uniform_metro(1, 2)
    owner_id, (home,) = next(iter(cluster.routers)), cluster.homes.values()

    async def kill_owner():
        await cluster.wait_until_ready()
        home.host.uplink_bytes_per_s = 250_000
        for _ in range(request_count):
            await submit_background(cluster, owner_id, 1500)
        await asyncio.sleep(28)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(1)
        links = list_links(cluster, home.host.name)
        await asyncio.sleep(40)
        assert list_links(cluster, home.host.name) == links

    cluster.scheduler.run(kill_owner())
    assert_one_complete_run_each(cluster, request_count)


def test_adopted_stream_is_relayed_if_the_link_opens_after_the_claim(monkeypatch):
    cluster, run_link = create_uniform_metro(2, 2), LinkManager._run_link
    owner_id, adopter_id = cluster.routers

    async def open_link_after_claim():
        await cluster.wait_until_ready()
        record = await submit_background(cluster, owner_id, 900)
        node_id = read_records(cluster)[record.request_id].node_id
        await asyncio.sleep(1)

        async def dial_after_claim(manager, address):
            while read_records(cluster)[record.request_id].owner.startswith(owner_id):
                await asyncio.sleep(0.1)
            await asyncio.sleep(1.2)
            return await run_link(manager, address)

        monkeypatch.setattr(LinkManager, "_run_link", dial_after_claim)
        for link in list_links(cluster, node_id):
            link.reset()
        await cluster.kill("router", owner_id)
        return await make_call(cluster, record, "resume", adopter_id, 1, 0, timeout_s=10)

    assert cluster.scheduler.run(open_link_after_claim()).first_token_at


@pytest.mark.parametrize("router_count", [1, 3])
@pytest.mark.parametrize("is_router_told", [False, True])
def test_reset_of_every_link_of_a_home_only_pauses_its_stream(router_count, is_router_told):
    cluster = create_uniform_metro(2, router_count)

    async def reset_links():
        await cluster.wait_until_ready()
        stream = asyncio.ensure_future(submit_request(cluster, next(iter(cluster.routers)), 900))
        for _ in range(3):
            await asyncio.sleep(4)
            (record,) = read_records(cluster).values()
            for link in list(cluster.agents[record.node_id].network.links):
                if is_router_told:
                    link.reset()
                else:
                    link.end_link("reset by the NAT")
        return await stream

    assert cluster.scheduler.run(reset_links()).calls[0].result == "completed"
    assert len(cluster.collect_history(0, [], []).engine_runs) == 1


def test_pause_of_the_only_router_only_pauses_its_stream():
    """K2461."""
    cluster = create_uniform_metro(2, 1)
    (router_id,) = cluster.routers

    async def pause_router():
        await cluster.wait_until_ready()
        stream = asyncio.ensure_future(submit_request(cluster, router_id, 900))
        await asyncio.sleep(1)
        await cluster.pause("router", router_id)
        await asyncio.sleep(7)
        await cluster.resume("router", router_id)
        return await stream

    assert cluster.scheduler.run(pause_router()).calls[0].result == "completed"
    assert len(cluster.collect_history(0, [], []).engine_runs) == 1


@pytest.mark.parametrize("pause_delay_s", [3.0, 4.0, 4.8])
def test_journal_pause_does_not_move_a_request_from_a_reachable_home(pause_delay_s):
    cluster = create_uniform_metro(2, 3)
    owner_id, owner = next(iter(cluster.routers.items()))

    async def pause_journal():
        await cluster.wait_until_ready()
        await submit_background(cluster, owner_id, 900)
        (record,) = read_records(cluster).values()
        journal_hosts = [replica.host for replica in cluster.journals[METRO].replicas.values()]
        await asyncio.sleep(1)
        # Only the home's packets are lost, so it does not notice a silent router in time.
        cluster.hosts[record.node_id].unreachable_hosts.append(owner.host)
        await asyncio.sleep(pause_delay_s)
        for is_paused, duration_s in ((True, 3), (False, 60)):
            for host in journal_hosts:
                host.is_partitioned = is_paused
            await asyncio.sleep(duration_s)

    cluster.scheduler.run(pause_journal())
    assert_one_complete_run_each(cluster, 1)


@pytest.mark.parametrize("is_flex", [False, True])
def test_waiting_request_goes_to_a_router_that_reaches_an_idle_home(is_flex):
    cluster = create_uniform_metro(2, 3)
    owner_id, owner = next(iter(cluster.routers.items()))
    linked_id, idle_id = cluster.homes

    async def cut_power():
        await cluster.wait_until_ready()
        with cut_routes(owner.host, [cluster.hosts[idle_id]]):
            await asyncio.sleep(15)
            await submit_background(cluster, owner_id, 300, is_flex=is_flex)
            await asyncio.sleep(2)
            await cluster.set_budget(linked_id, 0)
            await asyncio.sleep(25)

    cluster.scheduler.run(cut_power())
    assert [run.node_id for run in list_runs(cluster)] == [linked_id, idle_id]
    assert not read_records(cluster)


def test_flapping_member_does_not_keep_a_sweep_from_the_oldest_records(monkeypatch):
    cluster = create_uniform_metro(1, 2)
    owner_id, survivor_id = cluster.routers

    async def kill_owner():
        await cluster.wait_until_ready()
        await cluster.set_budget(next(iter(cluster.homes)), 0)
        await asyncio.sleep(3)
        await submit_background(cluster, owner_id, is_flex=True)
        await asyncio.sleep(200)
        update_members = Membership._update_members

        def report_change(membership, entries):
            update_members(membership, entries)
            membership._handle_member_change()

        monkeypatch.setattr(Membership, "_update_members", report_change)
        cluster.journals[METRO].commit_delay_s = 0.05
        await cluster.kill("router", owner_id)
        await asyncio.sleep(20)

    cluster.scheduler.run(kill_owner())
    (record,) = read_records(cluster).values()
    assert record.owner.startswith(survivor_id)


def test_claim_is_adopted_although_its_caller_is_cancelled():
    cluster = create_uniform_metro(1, 2)
    owner_id, other_id = cluster.routers

    async def cancel_takeover():
        await cluster.wait_until_ready()
        request_id = (await submit_background(cluster, owner_id, 900)).request_id
        router, process = cluster.routers[other_id].router, cluster.routers[other_id].process

        async def take_over_request():
            found = await router.journal.read_record(request_id)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.3):  # After the prompt's read, during the write.
                    await router.execution.recovery.take_over_request(found, needs_node=False)

        cluster.journals[METRO].reply_delay_s_by_host[other_id] = 0.2
        process.call_soon(process.runtime.spawn_task, take_over_request())
        await asyncio.sleep(1)
        assert read_records(cluster)[request_id].owner.startswith(other_id)
        assert request_id in router.requests.by_id

    cluster.scheduler.run(cancel_takeover())


def test_adopted_flex_backlog_is_bounded_and_leaves_memory_for_other_tenants(monkeypatch):
    monkeypatch.setattr(permits, "MAX_MEMORY_BYTES", 200 * permits.MIN_REQUEST_MEMORY_BYTES)
    cluster = create_uniform_metro(1, 4)
    (node_id,), (survivor_id, *stopped_ids) = cluster.homes, cluster.routers

    async def stop_routers():
        await cluster.wait_until_ready()
        await cluster.set_budget(node_id, 0)
        await asyncio.sleep(3)
        for router_id in [*cluster.routers] * 100:
            assert (await submit_background(cluster, router_id, is_flex=True)).request_id
        for router_id in stopped_ids:
            await cluster.drain("router", router_id)
        await asyncio.sleep(20)
        # The claims that are in progress when the limit is reached still end.
        assert 200 <= len(cluster.routers[survivor_id].router.requests) <= 200 + 64
        assert not (await submit_background(cluster, survivor_id, is_flex=True)).request_id
        other = await submit_background(cluster, survivor_id, tenant="other", is_flex=True)
        assert other.request_id
        await cluster.set_budget(node_id, 10_000)
        await asyncio.sleep(90)

    cluster.scheduler.run(stop_routers())
    assert_one_complete_run_each(cluster, 401)


def test_handover_in_a_journal_outage_of_7_s_restarts_no_attempt():
    cluster = create_uniform_metro(2, 2)
    owner_id, owner = next(iter(cluster.routers.items()))

    async def stop_owner():
        await cluster.wait_until_ready()
        await submit_background(cluster, owner_id, 3000)
        await asyncio.sleep(10)
        hosts = [replica.host for replica in cluster.journals[METRO].replicas.values()]
        for host in hosts:
            host.is_partitioned = True
        owner.drain()
        await asyncio.sleep(7)
        for host in hosts:
            host.is_partitioned = False
        await asyncio.sleep(30)

    cluster.scheduler.run(stop_owner())
    assert len(cluster.collect_history(0, [], []).engine_runs) == 1


def test_100_large_prompts_are_adopted_over_1_gbit_without_a_restart(monkeypatch):
    assert count_runs_after_adoption(monkeypatch, 100, 1e9 / 8) == 100


@expect_failure("K118: the home stops the attempt before the adopter's claim commits")
def test_attempt_is_adopted_while_commits_take_5_s():
    cluster = create_cluster()
    owner_id = next(iter(cluster.routers))

    async def kill_owner():
        await start_long_request(cluster, owner_id)
        cluster.journals[METRO].commit_delay_s = 5
        await asyncio.sleep(20)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(20)
        cluster.journals[METRO].commit_delay_s = 0.002
        await asyncio.sleep(30)

    cluster.scheduler.run(kill_owner())
    assert len(cluster.collect_history(0, [], []).engine_runs) == 1


@pytest.mark.parametrize("has_many_prompts", [False, True])
def test_attempts_with_large_prompts_survive_their_router(monkeypatch, has_many_prompts):
    request_count = 48 if has_many_prompts else 12
    assert count_runs_after_adoption(monkeypatch, request_count, 3e6) == request_count


def test_held_attempts_survive_a_short_outage_of_the_journal(monkeypatch):
    read_work, send_attempt = RequestJournal.read_claimed_work, SimulatedStore._send_attempt
    read_times = []

    def record_read(*arguments):
        read_times.append(asyncio.get_running_loop().time())
        return read_work(*arguments)

    def send_outside_outage(*arguments, **options):
        if not (read_times and 2 < asyncio.get_running_loop().time() - read_times[0] < 9):
            send_attempt(*arguments, **options)

    monkeypatch.setattr(RequestJournal, "read_claimed_work", record_read)
    monkeypatch.setattr(SimulatedStore, "_send_attempt", send_outside_outage)
    assert count_runs_after_adoption(monkeypatch, 24, 3e6) == 24

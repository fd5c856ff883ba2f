"""Simulated partitions, adoptions and slow journals."""

import asyncio

from hearthline.testbed.scenario import GpuClass, Metro
from hearthline.testbed.simulator.journal import SimulatedStore
from hearthline.testbed.simulator.network import cut_routes
from tests.support.simulation.bills import submit
from tests.support.simulator import METRO, create_cluster, make_call, submit_request

LONG_OUTPUT_TOKENS = 6000


def list_busy_homes(cluster):
    return [home for home in cluster.homes.values() if home.engines[0].outputs]


async def start_long_request(cluster, router_id):
    await cluster.wait_until_ready()
    record = await submit_request(cluster, router_id, LONG_OUTPUT_TOKENS, is_background=True)
    await asyncio.sleep(2)
    (home,) = list_busy_homes(cluster)
    return record, home


async def measure_overlap_s(cluster, duration_s):
    overlap_s = 0.0
    for _ in range(10 * duration_s):
        await asyncio.sleep(0.1)
        overlap_s += 0.1 * (len(list_busy_homes(cluster)) > 1)
    return overlap_s


def cut_journal_routes(monkeypatch, hosts):
    send_attempt = SimulatedStore._send_attempt

    def send_unless_cut(store, *arguments, **options):
        if store._host not in hosts:
            send_attempt(store, *arguments, **options)

    monkeypatch.setattr(SimulatedStore, "_send_attempt", send_unless_cut)


def measure_overlap_with_late_adopter(monkeypatch, stop_method):
    """The only other router is down when the owner and the home are cut off, and then starts."""
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=2),))
    owner_id, adopter_id = cluster.routers

    async def partition_network():
        _, home = await start_long_request(cluster, owner_id)
        await getattr(cluster, stop_method)("router", adopter_id)
        await asyncio.sleep(10)
        minority = [home.host, cluster.hosts[owner_id]]
        majority = [host for host in cluster.hosts.values() if host not in minority]
        cut_journal_routes(monkeypatch, minority)
        with cut_routes(minority[0], majority), cut_routes(minority[1], majority):
            await cluster.restart("router", adopter_id, "intact")
            overlap_s = await measure_overlap_s(cluster, 30)
            assert set(list_busy_homes(cluster)) - {home}
            return overlap_s

    return cluster.scheduler.run(partition_network())


def create_slow_cluster():
    gpu_class = GpuClass("small", 1.0, 1, 3000, 50, 0.1, 50, 40)
    return create_cluster(metros=(Metro(METRO, nodes=1, routers=2),), gpu_classes=(gpu_class,))


def poll_queued_request_in_partition(wait_s):
    cluster = create_slow_cluster()
    owner_id, other_id = cluster.routers

    async def poll_request():
        await start_long_request(cluster, owner_id)
        record = await submit(cluster, owner_id, 1, timeout_s=1, is_flex=True)
        with cut_routes(cluster.hosts[other_id], [cluster.hosts[owner_id]]):
            for _ in range(20):
                await asyncio.sleep(2)
                await make_call(cluster, record, "fetch", other_id, wait_s)
        return await make_call(cluster, record, "fetch", other_id, 300)

    return cluster.scheduler.run(poll_request())


def count_runs_after_partition(output_tokens):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=2),))
    owner_id, adopter_id = cluster.routers

    async def cut_owner():
        await cluster.wait_until_ready()
        record = await submit_request(cluster, owner_id, output_tokens, is_background=True)
        await asyncio.sleep(0.5)
        (home_id,) = (key for key, home in cluster.homes.items() if home.engines[0].outputs)
        with cut_routes(cluster.hosts[owner_id], [cluster.hosts[k] for k in (home_id, adopter_id)]):
            await asyncio.sleep(20)
        return await make_call(cluster, record, "fetch", adopter_id, 30)

    assert cluster.scheduler.run(cut_owner()).result == "completed"
    return len(cluster.collect_history(0, [], []).engine_runs)


def follow_moved_prefill(*, is_home_lost):
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def follow_request():
        await cluster.wait_until_ready()
        record = await submit(cluster, owner.host.name, is_background=True, prompt_tokens=30_000)
        (request,) = owner.router.requests.by_id.values()
        home = cluster.homes[request.state.record.node_id]
        call = asyncio.ensure_future(make_call(cluster, record, "resume", other.host.name, None, 0))
        owner.process.start_task(owner.router.stop())
        await asyncio.sleep(2.5)
        if is_home_lost:
            home.host.is_partitioned = True
        else:
            home.panel.set_budget(0)
        return await call

    return cluster.scheduler.run(follow_request())


def run_on_slow_journal(delays_s, fault, seed=1):
    """Each of `delays_s` lasts for 20 s. Return the number of runs, and a fetch's error code."""
    cluster = create_cluster(seed=seed)
    owner_id, _, absent_id = cluster.routers
    cut_hosts = [home.host for home in cluster.homes.values() if fault == "cut"]

    async def delay_journal():
        record, _ = await start_long_request(cluster, owner_id)
        if not cut_hosts:
            await getattr(cluster, fault)("router", absent_id)
        with cut_routes(cluster.hosts[absent_id], cut_hosts):
            await asyncio.sleep(10)
            for delay_s in (*delays_s, 0):
                delay_s_by_host = dict.fromkeys(cluster.routers, delay_s)
                cluster.journals[METRO].reply_delay_s_by_host.update(delay_s_by_host)
                await asyncio.sleep(20)
        return await make_call(cluster, record, "fetch", owner_id, 1)

    call = cluster.scheduler.run(delay_journal())
    return len(cluster.collect_history(0, [], []).engine_runs), call.error_code

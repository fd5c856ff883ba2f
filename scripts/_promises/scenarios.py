"""The fault sequences. Each is a coroutine function of the injector and the recorder."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from random import Random

from . import account_clients, archive_faults, clients, conditions
from .deployment import FULL_WATTS, Metro, list_home_services

RANDOM_DURATION_S = 60
RECOVERY_TIMEOUT_S = 45


async def fail_random_router(injector, random):
    deployment = injector.deployment
    metro = random.choice(deployment.metros)
    names, duration_s = [random.choice(metro.routers)], random.uniform(0.5, 7)
    if random.random() < 0.5:
        await random.choice([injector.kill_services, injector.pause_services])(names, duration_s)
    else:
        peers = random.choice([None, metro.replicas, deployment.routers, deployment.homes])
        await injector.partition_services(names, duration_s, peers, random.random() < 0.3)


async def fail_random_replica(injector, random):
    replicas = random.choice(injector.deployment.metros).replicas
    names = random.sample(replicas, min(len(replicas), random.choice([1, 1, 2])))
    if len(replicas) > 1 and random.random() < 0.35:
        await injector.wait_for_voters(names[0])
        await injector.replace_disk(names[0], random.choice([None, 4]))
    else:
        faults = [injector.kill_services, injector.pause_services, injector.partition_services]
        await random.choice(faults)(names, random.uniform(0.5, 5))
    await asyncio.sleep(4)


async def fail_random_home(injector, random):
    home, duration_s = random.choice(injector.deployment.homes), random.uniform(0.5, 8)
    if random.random() < 0.3:
        await injector.partition_services([home], duration_s, is_one_way=random.random() < 0.3)
    else:
        names = random.sample(list_home_services(home), random.randint(1, 3))
        await random.choice([injector.kill_services, injector.pause_services])(names, duration_s)


async def reclaim_random_home(injector, random):
    budget_watts = random.choice([0, 0, FULL_WATTS / 3, None])
    await injector.reclaim_power(
        random.choice(injector.deployment.homes), random.uniform(1, 7), budget_watts
    )


async def set_random_weights(injector, random):
    """Tell only one metro, so that the others have a stale table."""
    deployment = injector.deployment
    weights = " ".join(
        f"{metro.name}={weight}"
        for metro, weight in zip(deployment.metros[1:], random.sample([0, 1, 2, 3], 3), strict=True)
    )
    command = f"forwarding set {weights} --metro {random.choice(deployment.metros).name}"
    with contextlib.suppress(TimeoutError), injector.record_fault("weights", []):
        await deployment.run_command(command, timeout_s=0)


async def interrupt_export(injector, random):
    process = await injector.deployment.start_command("usage export usage.jsonl")
    path = injector.deployment.directory / "usage.jsonl"
    size_bytes = path.stat().st_size if path.exists() else 0
    while process.returncode is None and not (path.exists() and path.stat().st_size > size_bytes):
        await asyncio.sleep(0.002)
    await asyncio.sleep(random.uniform(0, 0.02))
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.communicate()
    await asyncio.sleep(5)


def repeat_faults(*faults):
    async def inject_faults(injector, recorder):
        deadline = time.monotonic() + RANDOM_DURATION_S

        async def repeat_fault(fault, random):
            while time.monotonic() < deadline:
                await fault(injector, random)
                await asyncio.sleep(random.uniform(1, 4))

        await asyncio.gather(
            *(repeat_fault(fault, Random(recorder.random.random())) for fault in faults)
        )

    return inject_faults


async def fail_routers(injector, recorder):
    (metro,) = injector.deployment.metros
    first, second, third = metro.routers
    for fault in (
        injector.kill_services([first], 3),
        injector.pause_services([second], 5),
        injector.partition_services([third], 5, metro.replicas),
        injector.partition_services([first], 7, metro.homes),
        injector.partition_services([second], 5, metro.routers),
        injector.drain_services([third], 0),
        injector.kill_services(metro.routers, 1),
    ):
        await fault
        await asyncio.sleep(3)


async def fail_disks(injector, recorder):
    (metro,) = injector.deployment.metros
    first, second, third = metro.replicas
    await injector.replace_disk(first)
    await injector.replace_disk(second, age_s=5)
    await injector.replace_disk(third, age_s=5, others=[first, second, *metro.routers])
    # `third` misses 5 s of writes. Then `first` loses them, while `second` is paused.
    isolation = asyncio.create_task(injector.partition_services([third], 6))
    rollback = asyncio.create_task(injector.replace_disk(first, age_s=5))
    await asyncio.sleep(5)
    await asyncio.gather(injector.pause_services([second], 12), isolation, rollback)


async def cut_site_power(injector, recorder):
    deployment = injector.deployment
    (metro,) = deployment.metros
    for _ in range(2):
        majority = recorder.random.sample(metro.replicas, metro.replica_count // 2 + 1)
        with injector.record_fault("kill", metro.routers + metro.replicas):
            await deployment.stop_services(metro.routers + metro.replicas)
            first_index, deadline = len(recorder.requests), time.monotonic() + RECOVERY_TIMEOUT_S
            deployment.start_services(metro.routers + majority)
            while not any(
                request.list_completions() for request in recorder.requests[first_index:]
            ):
                if time.monotonic() > deadline:
                    deployment.record.failures.append(
                        f"{majority} served nothing in {RECOVERY_TIMEOUT_S=}"
                    )
                    break
                await asyncio.sleep(0.5)
        await asyncio.sleep(6)
        deployment.start_services(metro.replicas)
        await injector.wait_for_voters(majority[0])
        await asyncio.sleep(3)


async def fail_homes_during_reclaims(injector, recorder):
    async def fail_home(home, fault):
        engine, watchdog, agent = list_home_services(home)
        groups = [[agent], [watchdog], [agent, watchdog]]
        if not injector.deployment.metros[0].has_managed_engines:
            groups += [[engine], [engine, watchdog, agent]]
        for names in groups:
            await asyncio.gather(injector.reclaim_power(home, 6), fault(names, 4.5))
            await asyncio.sleep(7)

    async def flap_budget(home):
        for budget_watts in (0, FULL_WATTS / 3, None, FULL_WATTS / 4) * 2:
            await injector.reclaim_power(home, 4, budget_watts)
            await asyncio.sleep(4)

    first, second, third, *_ = injector.deployment.homes
    await asyncio.gather(
        fail_home(first, injector.kill_services),
        fail_home(second, injector.pause_services),
        flap_budget(third),
    )


async def interrupt_router(injector, random):
    """Short and frequent faults, which hit requests between two steps of their admission."""
    for _ in range(4):
        names = [random.choice(injector.deployment.routers)]
        faults = [
            injector.kill_services,
            injector.partition_services,
            *[injector.pause_services] * 2,
        ]
        await random.choice(faults)(names, random.uniform(0.1, 3))


async def overload_fleet(injector, recorder):
    async def inject_faults():
        await asyncio.sleep(8)
        with injector.record_fault("flood", [], "flood"):
            await asyncio.sleep(15)
        await asyncio.gather(
            injector.reclaim_power(injector.deployment.homes[0], 8),
            injector.kill_services(injector.deployment.routers[-1:], 4),
        )

    await clients.generate_load(
        recorder, [clients.flood_fleet], 50, asyncio.create_task(inject_faults())
    )


async def fail_owning_metros(injector, recorder):
    _, large, medium, small = injector.deployment.metros
    await injector.kill_services(large.replicas, 14, "metro: journal killed")
    await asyncio.sleep(12)
    await injector.kill_services(medium.routers, 14, "metro: routers killed")
    await asyncio.sleep(12)
    await injector.partition_services(small.routers, 14, label="metro: routers silent")


async def fail_owning_routers(injector, recorder):
    _, large, medium, _ = injector.deployment.metros
    await injector.kill_services(large.routers[:1], 6, "router: killed")
    await asyncio.sleep(12)
    await injector.partition_services(medium.routers[:1], 10, label="router: silent")
    await asyncio.sleep(10)
    await injector.pause_services(large.routers[1:2], 6, "router: paused")
    await asyncio.sleep(14)
    await injector.partition_services(injector.deployment.homes, 3, label="links: dark")
    await asyncio.sleep(6)


async def fail_sites(injector, recorder):
    """A site is every process of one metro. Each metro holds files and conversations."""
    deployment = injector.deployment
    entry, large, small = deployment.metros
    stop_store = partial(archive_faults.stop_store, injector, deployment.routers)

    def list_site_services(metro):
        home_services = [name for home in metro.homes for name in list_home_services(home)]
        return [*metro.routers, *metro.replicas, metro.standby, *home_services]

    for router in entry.routers:
        await injector.kill_services([router], 1, "router: killed beside a standby")
        await asyncio.sleep(16)
    for faults in (
        [injector.kill_services(list_site_services(large), 10)],
        [stop_store(15)],
        [injector.partition_services(small.routers + small.replicas + small.homes, 10)],
        [injector.kill_services(list_site_services(entry), 5), stop_store(10, is_silent=True)],
        [injector.pause_services(large.routers, 6)],
    ):
        await asyncio.gather(*faults)
        await asyncio.sleep(12)


@dataclass(frozen=True)
class Scenario:
    metros: tuple[Metro, ...]
    inject_faults: Callable
    loads: tuple = ((clients.MIXED_BEHAVIOURS, 12),)
    """Pairs of behaviours and their rate per second."""
    has_s3_store: bool = False
    has_accounts: bool = False
    """Adds prices, limits, admin keys and a standby for each metro."""


ONE_METRO = (Metro("denver", 3, 3, 5),)
SHORT_RETENTION = (
    Metro("denver", 3, 3, 4, journal_settings={"retention_s": 30, "stored_retention_s": 30}),
)
NEIGHBOURS = (Metro("denver", 3, 3, 1, "boulder"), Metro("boulder", 2, 1, 4, "denver"))
ONE_URL = (
    Metro("entry", 2, 1, 0),
    Metro("large", 3, 1, 4),
    Metro("medium", 2, 1, 3),
    Metro("small", 2, 1, 2),
)
THREE_SITES = (Metro("entry", 2, 1, 0), Metro("large", 2, 3, 4), Metro("small", 2, 1, 2))
SDK_LOADS = (([clients.read_sdk_stream], 12), (clients.MIXED_BEHAVIOURS, 3))
KEYED_LOADS = (([clients.repeat_sdk_key], 4), (clients.MIXED_BEHAVIOURS, 8))
HEAVY_LOADS = ((clients.MIXED_BEHAVIOURS, 25),)
LIGHT_LOADS = ((clients.MIXED_BEHAVIOURS, 4),)
VICTIM_LOADS = (([clients.read_stream], 2), (clients.MIXED_BEHAVIOURS, 2))
CACHE_LOADS = (*LIGHT_LOADS, ([clients.share_prompt_with_other_tenant], 0.3))
REVISITING_LOADS = (*LIGHT_LOADS, ([clients.revisit_outcome], 4))
ARCHIVE_LOADS = ((clients.MIXED_BEHAVIOURS, 6), ([clients.revisit_earlier_request], 4))
ACCOUNT_LOADS = (
    *LIGHT_LOADS,
    ([clients.read_sdk_stream], 4),
    ([account_clients.run_batch], 0.2),
    ([account_clients.write_conversation], 0.6),
    ([account_clients.query_usage], 0.5),
    ([account_clients.create_and_revoke_key], 0.15),
    ([account_clients.exceed_rate_limit], 3),
    ([account_clients.exceed_spend_limit], 2),
)
ALL_FAULTS = (fail_random_router, fail_random_replica, fail_random_home, reclaim_random_home)
SCENARIOS = {
    "random": Scenario(ONE_METRO, repeat_faults(*ALL_FAULTS, interrupt_export)),
    "routers": Scenario(ONE_METRO, fail_routers),
    "stalls": Scenario(
        ONE_METRO, repeat_faults(interrupt_router, reclaim_random_home), HEAVY_LOADS
    ),
    "crashes": Scenario((Metro("denver", 2, 1, 5),), conditions.crash_engines),
    "disks": Scenario(ONE_METRO, fail_disks),
    "site-power": Scenario((Metro("denver", 3, 5, 4),), cut_site_power),
    "homes": Scenario((Metro("denver", 2, 1, 5),), fail_homes_during_reclaims),
    "managed-engines": Scenario(
        (Metro("denver", 2, 1, 5, has_managed_engines=True),), fail_homes_during_reclaims
    ),
    "ignored-cancels": Scenario(
        (Metro("denver", 2, 1, 5, ignores_cancels=True),), fail_homes_during_reclaims
    ),
    "old-homes": Scenario(
        (Metro("denver", 3, 1, 5, old_home_count=3),),
        repeat_faults(fail_random_router, reclaim_random_home),
    ),
    "moves": Scenario((Metro("denver", 2, 1, 5),), conditions.reach_bounds_of_moves, LIGHT_LOADS),
    "graceful-stops": Scenario(
        (Metro("denver", 2, 1, 6),), conditions.stop_gracefully, CACHE_LOADS
    ),
    "outages": Scenario(SHORT_RETENTION, conditions.cause_outages, REVISITING_LOADS),
    "clocks": Scenario(
        (replace(SHORT_RETENTION[0], has_fake_clocks=True),),
        conditions.step_clocks,
        REVISITING_LOADS,
    ),
    "sqlite": Scenario((Metro("denver", 3, 0, 4),), conditions.fail_sqlite_routers),
    "slow-paths": Scenario(ONE_METRO, conditions.slow_links_and_journal),
    "restores": Scenario(ONE_METRO, conditions.restore_journal),
    "archive": Scenario(ONE_METRO, archive_faults.lock_embedded_store),
    **{
        f"s3-{name}": Scenario(ONE_METRO, inject_faults, ARCHIVE_LOADS, has_s3_store=True)
        for name, inject_faults in {
            "crashes": archive_faults.kill_archiver_at_each_step,
            "two-archivers": archive_faults.pause_archiver_at_each_step,
            "deletes": archive_faults.delete_at_each_step,
            "disks": archive_faults.lose_disks_and_store,
            "random": repeat_faults(
                *ALL_FAULTS[:2], archive_faults.fail_random_store_path, interrupt_export
            ),
        }.items()
    },
    "floods": Scenario((Metro("denver", 1, 1, 5),), conditions.flood_router, VICTIM_LOADS),
    "full-journal": Scenario(
        (Metro("denver", 2, 1, 5, journal_settings={"quota_bytes": 8 << 20}),),
        conditions.fill_journal,
        VICTIM_LOADS,
    ),
    "overload": Scenario((Metro("denver", 3, 1, 5),), overload_fleet, VICTIM_LOADS),
    "neighbours": Scenario(NEIGHBOURS, repeat_faults(*ALL_FAULTS)),
    "forwarding-metros": Scenario(ONE_URL, fail_owning_metros, SDK_LOADS),
    "forwarding-routers": Scenario(ONE_URL, fail_owning_routers, SDK_LOADS),
    "forwarding-weights": Scenario(
        ONE_URL, repeat_faults(set_random_weights, set_random_weights), KEYED_LOADS
    ),
    "forwarding-random": Scenario(
        ONE_URL, repeat_faults(*ALL_FAULTS, set_random_weights), KEYED_LOADS
    ),
    "forwarding-stalls": Scenario(
        ONE_URL, repeat_faults(interrupt_router, interrupt_router, set_random_weights), HEAVY_LOADS
    ),
    "forwarding-overload": Scenario(ONE_URL, overload_fleet, VICTIM_LOADS),
    **{
        f"accounts-{name}": Scenario(
            THREE_SITES, inject_faults, ACCOUNT_LOADS, has_s3_store=True, has_accounts=True
        )
        for name, inject_faults in {
            "sites": fail_sites,
            "disks": archive_faults.lose_disks_of_two_metros,
            "random": repeat_faults(
                *ALL_FAULTS, archive_faults.fail_random_store_path, interrupt_export
            ),
        }.items()
    },
}

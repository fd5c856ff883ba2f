"""Sequences that interrupt the move of outcomes from the journal to the object store."""

import asyncio
import contextlib
import sqlite3
import time

from . import clients
from .s3_store import FAULT_PROBABILITY, Step

ARCHIVE_DELAY_S = 5
"""Without a fault, an outcome is archived within this time."""
TAKEOVER_S = 7
"""Until another router has ended a stopped archiver's session, and has archived."""


def list_steps(method, path_pattern, *arguments):
    return [Step(method, path_pattern, is_applied, *arguments) for is_applied in (False, True)]


MOVE_STEPS = (
    *list_steps("PUT", "/log/"),
    *list_steps("PUT", "/outcomes/", "If-None-Match"),
    *list_steps("PUT", "/index/.*/[0-9a-f]+$"),
    *list_steps("PUT", "/index/.*/manifest$"),
)
ERASURE_STEPS = (
    *list_steps("PUT", "/erasing/"),
    *list_steps("PUT", "/erased/"),
    *list_steps("PUT", "/outcomes/", "If-Match"),
    *list_steps("DELETE", "/erasing/"),
)


async def kill_archiver_at_each_step(injector, recorder):
    """The store applies the held call after its sender's death."""
    for step in MOVE_STEPS + ERASURE_STEPS:
        async with injector.deployment.s3_store.hold_step(step) as router:
            await injector.kill_services([router], 0.2)
        await injector.deployment.run_command("status")


async def pause_archiver_at_each_step(injector, recorder):
    """The paused router continues beside its successor. A held write is applied only then."""
    for step in MOVE_STEPS + ERASURE_STEPS[4:]:
        async with injector.deployment.s3_store.hold_step(step) as router:
            await injector.pause_services([router], TAKEOVER_S)
        await asyncio.sleep(1)


async def delete_latest_outcomes(recorder, duration_s):
    """Delete half of the requests whose clients have seen their ends in the last `duration_s`."""
    since = time.time() - duration_s
    await asyncio.gather(
        *(
            recorder.send_call(request, "delete")
            for request in recorder.requests
            if any(call.end > since for call in request.list_completions()[:1])
            and recorder.random.random() < 0.5
        )
    )


async def delete_at_each_step(injector, recorder):
    """In the second round, the archiver dies after the deletes, and its call is applied late."""
    for should_kill in (False, True):
        for step in MOVE_STEPS[: 8 if should_kill else 6] + ERASURE_STEPS[4:5]:
            async with injector.deployment.s3_store.hold_step(step) as router:
                with injector.record_fault("object_store", ["object-store"]):
                    await delete_latest_outcomes(recorder, ARCHIVE_DELAY_S)
                    if should_kill:
                        await injector.kill_services([router], 3)
            await injector.deployment.run_command("status")


async def stop_store(injector, routers, duration_s, is_silent=False):
    """The store answers `routers` with 503, or applies their calls and loses the replies."""
    name = "loss_probability" if is_silent else "error_probability"
    proxies = [injector.deployment.s3_store.proxies[router] for router in routers]
    with injector.record_fault("object_store", ["object-store"]):
        for proxy in proxies:
            setattr(proxy, name, 1.0)
        await asyncio.sleep(duration_s)
        for proxy in proxies:
            setattr(proxy, name, FAULT_PROBABILITY)


async def fail_random_store_path(injector, random):
    routers = injector.deployment.routers
    routers = random.sample(routers, random.randint(1, len(routers)))
    await stop_store(injector, routers, random.uniform(1, 12), random.random() < 0.5)


async def lose_every_disk(injector, command="bootstrap", metro_index=0):
    """Only the outcomes of the last `ARCHIVE_DELAY_S` may be lost."""
    first, *others = replicas = injector.deployment.metros[metro_index].replicas
    with injector.record_fault("data_loss", replicas, "bootstrap") as fault:
        fault.start -= ARCHIVE_DELAY_S
        await injector.recover_journal(replicas, command)
    with injector.record_fault("empty_disk", others):
        await injector.wait_for_voters(first)
    await asyncio.sleep(5)


async def lose_disks_and_store(injector, recorder):
    """The second loss restores a backup from before the first, while the store is down."""
    deployment = injector.deployment
    await asyncio.sleep(10)
    replica = deployment.metros[0].replicas[0]
    await deployment.run_command(f"journal --config {replica}.toml backup journal.backup")
    await delete_latest_outcomes(recorder, 15)
    await stop_store(injector, deployment.routers, 20)
    await asyncio.sleep(15)
    await lose_every_disk(injector)
    await delete_latest_outcomes(recorder, 30)
    await asyncio.sleep(15)
    await asyncio.gather(
        lose_every_disk(injector, "restore journal.backup"),
        stop_store(injector, deployment.routers, 25),
    )
    await clients.generate_load(
        recorder, [clients.revisit_earlier_request], 20, asyncio.create_task(asyncio.sleep(20))
    )


async def lose_disks_of_two_metros(injector, recorder):
    """The second metro has homes, and the first only files, conversations and claims."""
    for metro_index in (1, 0):
        await asyncio.sleep(20)
        await lose_every_disk(injector, metro_index=metro_index)
    await asyncio.sleep(10)


async def lock_embedded_store(injector, recorder):
    """The store refuses writes while routers fail, and later every disk is lost."""
    deployment = injector.deployment
    await asyncio.sleep(10)
    with (
        injector.record_fault("object_store", ["object-store"]),
        contextlib.closing(sqlite3.connect(deployment.directory / "objects.sqlite")) as database,
    ):
        database.execute("BEGIN IMMEDIATE")
        await injector.kill_services(deployment.routers[:1], 10)
        await asyncio.sleep(20)
    await injector.pause_services(deployment.routers[:1], 6)
    await asyncio.sleep(20)
    await lose_every_disk(injector)

"""Simulated scenarios that act on the journal itself, outside of the history checker's model."""

import asyncio

from hearthline.protocol.errors import RequestError
from hearthline.store.interface import Transaction
from tests.support.simulator import METRO, create_cluster, submit_request


def run_script(cluster, run_steps):
    async def run_when_ready():
        await cluster.wait_until_ready()
        await run_steps()

    cluster.scheduler.run(run_when_ready())


def restore_database(database, backup):
    """`backup` is an earlier copy of `database.entries`."""
    database.apply_transaction(Transaction(deletes=list(database.entries)))
    database.apply_transaction(Transaction(puts=[(key, e.value) for key, e in backup.items()]))
    database.entries |= backup
    database.cluster_id += 1


async def call_router(cluster, router_id, call):
    """Return the result of the coroutine `call(router)`, run in that router's process."""
    simulated = cluster.routers[router_id]
    task = simulated.process.start_task(call(simulated.router))
    while not task.done():
        await asyncio.sleep(0.01)
    return task.result()


async def fetch_result(cluster, router_id, request_id, api_key=None):
    """Return `completed` or an error code."""

    async def fetch_outcome(router):
        try:
            if api_key:
                router.service.authenticate(api_key)
            failure = (await router.service.fetch("tenant", request_id, 30)).failure
        except RequestError as error:
            failure = error.failure
        return failure.code if failure else "completed"

    return await call_router(cluster, router_id, fetch_outcome)


def replace_machine(simulated):
    """Restart a router with an empty `witness_directory`."""
    simulated.kill()
    simulated.start()


def delete_and_restore(*, should_restart=False, is_router_lost=False, are_logs_lost=False):
    """Return what another router says about a completion that was deleted after the backup."""
    cluster, results = create_cluster(), []
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def run_steps():
        request_id = (await submit_request(cluster, router_id)).request_id
        backup = dict(database.entries)
        await call_router(cluster, router_id, lambda r: r.service.delete("tenant", request_id))
        if should_restart or is_router_lost:
            cluster.routers[router_id].kill()
        if should_restart:
            cluster.routers[router_id].start()
        for simulated in cluster.routers.values() if are_logs_lost else ():
            replace_machine(simulated)
        restore_database(database, backup)
        await asyncio.sleep(5)
        results.append(await fetch_result(cluster, other_id, request_id))

    run_script(cluster, run_steps)
    return results[0]

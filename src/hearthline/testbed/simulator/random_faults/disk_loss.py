"""The last phase of some seeds: every journal loses its disks, and only the archive answers."""

import asyncio
import itertools
from collections.abc import Iterable
from http import HTTPStatus

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.simulator.audit import Audit
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.random_faults.clients import RequestActivity
from hearthline.testbed.simulator.usage import list_written_usage

_ARCHIVE_DELAY_S = 5.0
"""The time within which an outcome is archived, without a fault."""
_RECOVERY_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.5


async def check_archive_after_disk_loss(
    cluster: SimulatedCluster, audit: Audit, activities: Iterable[RequestActivity]
) -> None:
    """Erase every journal's disks, and check the archive.

    Each fetch must give the same answer as before, and nothing may be billed again. A router dies
    during the recovery, and calls to the object store fail. Only a delete that got no confirmation
    may take effect meanwhile.
    """
    deletable_ids = {r.request_id for a in activities if a.has_sent_delete for r in a.records}
    outcomes = [trace.outcome for trace in audit.traces.values() if trace.outcome]
    rng, service = cluster.scheduler.create_rng("disk loss"), cluster.object_service
    await asyncio.sleep(_ARCHIVE_DELAY_S)
    expected = await _fetch_outcomes(cluster, outcomes)
    for journal in cluster.journals.values():
        database = journal.database
        for key in list(database.entries):
            database.apply_transaction(Transaction(deletes=[key]))
        database.cluster_id += 1
    service.fault_probability = rng.choice((0.0, 0.05, 0.3))
    await asyncio.sleep(rng.uniform(0, 4))
    (router := rng.choice(list(cluster.routers.values()))).kill()
    router.start()
    await asyncio.sleep(rng.uniform(0, 4))
    service.fault_probability = 0.0
    for request_id, answer in (await _fetch_outcomes(cluster, outcomes)).items():
        is_deleted = request_id in deletable_ids and answer == failures.DELETED.code
        if answer != expected[request_id] and not is_deleted:
            evidence = f"{request_id} gave {answer} after the loss, expected {expected[request_id]}"
            audit.add_violation("P2", "wrong_archive", evidence)
    deleted = [o for o in outcomes if expected[o.info.request_id] == failures.DELETED.code]
    timeout_at = cluster.scheduler.now + _RECOVERY_TIMEOUT_S
    while (kept_ids := _find_stored_ids(cluster, deleted)) and cluster.scheduler.now < timeout_at:
        await asyncio.sleep(_POLL_INTERVAL_S)
    if kept_ids:
        audit.add_violation("P2", "deleted_text", f"the object store still has {kept_ids}")
    records = itertools.chain(*(list_written_usage(cluster, each) for each in cluster.journals))
    names = [(each.request_id, each.is_adjustment) for each in records]
    if len(names) != len(set(names)):
        audit.add_violation("P1", "wrong_usage", "a request is billed again after the loss")


def _find_stored_ids(cluster: SimulatedCluster, outcomes: list[Outcome]) -> list[str]:
    objects = cluster.object_service.database.objects.values()
    values = {each.info.request_id: encode_value(each) for each in outcomes}
    return [key for key, value in values.items() if any(value in each.data for each in objects)]


async def _fetch_outcomes(
    cluster: SimulatedCluster, outcomes: list[Outcome]
) -> dict[str, Outcome | str]:
    """Return each request's outcome or error code, by its ID. A 503 is retried."""
    simulated = cluster.runtime.rng.choice(list(cluster.routers.values()))
    timeout_at, answers = cluster.scheduler.now + _RECOVERY_TIMEOUT_S, dict[str, Outcome | str]()

    async def fetch_outcome(tenant: str, request_id: str) -> None:
        while request_id not in answers:
            try:
                key = (service := simulated.router.service).prove_key(tenant)
                answers[request_id] = await service.fetch(tenant, request_id, 0, key)
            except RequestError as error:
                is_final = error.failure.status != HTTPStatus.SERVICE_UNAVAILABLE
                if is_final or cluster.scheduler.now > timeout_at:
                    answers[request_id] = error.failure.code
                await asyncio.sleep(2 * _POLL_INTERVAL_S)

    for each in outcomes:
        simulated.process.start_task(fetch_outcome(each.info.tenant, each.info.request_id))
    while len(answers) < len(outcomes):
        await asyncio.sleep(_POLL_INTERVAL_S)
    return answers

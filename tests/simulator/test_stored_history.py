"""Which histories the journal stores, and that a delete erases them."""

import asyncio
import functools

import pytest

from hearthline.registry.routing import Route
from hearthline.router.requests.interfaces import Submission
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator import api
from tests.support.journal_simulation import call_router, fetch_result, run_script
from tests.support.simulator import METRO, create_cluster, submit_request

HISTORY = b"the input of this turn"


@pytest.mark.parametrize(
    ("held_ratio", "metro"),
    [(0, None), (1.4, None), (1.4, METRO)],
    ids=["first turn", "first turn of a large tenant", "later turn of a large tenant"],
)
def test_history_is_stored_until_a_delete(monkeypatch, held_ratio, metro):
    def create_submission(*arguments, **fields):
        return Submission(*arguments, **fields | {"route": Route(metro=metro)}, history=HISTORY)

    monkeypatch.setattr(api, "Submission", create_submission)
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster()
    router_id, program = next(iter(cluster.routers.items()))
    database = cluster.journals[METRO].database

    def is_stored():
        return any(HISTORY in entry.value for entry in database.entries.values())

    async def check_history():
        share_bytes = database.quota_bytes / len(cluster.routers)
        ledger = program.router.journal.space.outcomes
        ledger.add_bytes("tenant", held_ratio * share_bytes)
        ledger.added_bytes = 0  # The tenant holds them, but they are no burst since the status.
        request_id = (await submit_request(cluster, router_id, output_tokens=4)).request_id
        assert is_stored()
        await call_router(cluster, router_id, lambda r: r.service.delete("tenant", request_id))
        assert not is_stored()

    run_script(cluster, check_history)


def test_cancelled_turn_has_the_margin_of_a_stored_response(monkeypatch):
    monkeypatch.setattr(api, "Submission", functools.partial(Submission, history=HISTORY))
    cluster = create_cluster(journal=Journal(retention_s=200))
    router_id = next(iter(cluster.routers))

    async def check_retention():
        request_id = (await submit_request(cluster, router_id, is_background=True)).request_id
        await call_router(cluster, router_id, lambda r: r.service.cancel("tenant", request_id))
        await asyncio.sleep(219)
        assert await fetch_result(cluster, router_id, request_id) == "request_cancelled"

    run_script(cluster, check_retention)

"""Which histories the journal stores, and that a delete erases them."""

import pytest

from hearthline.registry.routing import Route
from hearthline.router.requests.interfaces import Submission
from hearthline.testbed.simulator import api
from tests.support.journal_simulation import call_router, run_script
from tests.support.simulator import METRO, create_cluster, submit_request

HISTORY = b'{"input":["the input of this turn"]}'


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

"""When the first router batches usage, and which outcomes end up in packs."""

import asyncio

from hearthline.journal.packs import get_pack_key
from hearthline.store import keys
from tests.support.simulator import METRO, create_cluster, create_request, run_requests


def count_keys(cluster, prefix):
    return sum(key.startswith(prefix) for key in cluster.journals[METRO].database.entries)


def create_pairs(pair_count):
    """Each pair is created in the same instant, and its second request ends seconds later."""
    return [
        create_request(index, 2000 * (index // 2), output_tokens=300 if index % 2 else 3)
        for index in range(2 * pair_count)
    ]


def test_batching_waits_until_a_pack_can_hold_its_long_requests_too():
    cluster = create_cluster()
    run = run_requests(cluster, create_pairs(25), lambda: asyncio.sleep(70))
    assert run.violations == []
    assert count_keys(cluster, keys.PENDING_USAGE) == count_keys(cluster, keys.OUTCOME) == 0
    pack_keys = {get_pack_key(record.request_id) for record in run.history.requests}
    assert count_keys(cluster, keys.PACK) == len(pack_keys) < len(run.history.requests)

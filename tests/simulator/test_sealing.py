"""When the first router seals receipts, and which outcomes end up in packs."""

import asyncio

import pytest

from hearthline.journal import keys
from hearthline.journal.packs import get_pack_key
from hearthline.journal.records import encode_value
from hearthline.journal.sessions import Member
from hearthline.journal.store import Transaction
from tests.support.simulator import METRO, create_cluster, create_request, run_requests


def count_keys(cluster, prefix):
    return sum(key.startswith(prefix) for key in cluster.journals[METRO].database.entries)


def create_pairs(pair_count):
    """Each pair is created in the same instant, and its second request ends seconds later."""
    return [
        create_request(index, 2000 * (index // 2), output_tokens=300 if index % 2 else 3)
        for index in range(2 * pair_count)
    ]


def test_sealing_waits_until_a_pack_can_hold_its_long_requests_too():
    cluster = create_cluster()
    run = run_requests(cluster, create_pairs(25), lambda: asyncio.sleep(70))
    assert run.violations == []
    assert count_keys(cluster, keys.RECEIPT) == count_keys(cluster, keys.OUTCOME) == 0
    pack_keys = {get_pack_key(record.request_id) for record in run.history.requests}
    assert count_keys(cluster, keys.PACK) == len(pack_keys) < len(run.history.requests)


@pytest.mark.parametrize(("arrival_s", "pack_count"), [(0, 0), (20, 0), (50, 1)])
def test_nothing_is_packed_while_a_router_of_release_0_2_may_return(
    monkeypatch, arrival_s, pack_count
):
    monkeypatch.setattr("hearthline.router.cluster.journal_maintenance._OLD_ROUTER_TIMEOUT_S", 30.0)
    cluster = create_cluster()
    heartbeat = Transaction(puts=[(keys.SESSION + b"~old", encode_value(Member("~old", "")))])

    async def send_heartbeats_for_10_s():
        for _ in range(20):
            cluster.journals[METRO].database.apply_transaction(heartbeat)
            await asyncio.sleep(0.5)
        await asyncio.sleep(50)

    run = run_requests(cluster, [create_request(0, 1000 * arrival_s)], send_heartbeats_for_10_s)
    assert run.violations == []
    assert count_keys(cluster, keys.RECEIPT) == 0
    assert count_keys(cluster, keys.PACK) == 1 - count_keys(cluster, keys.OUTCOME) == pack_count

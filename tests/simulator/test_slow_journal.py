"""A journal that commits, however slowly, ends every request and fences only dead routers."""

import asyncio

import pytest

from hearthline.store import keys
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import Metro
from tests.support.simulator import METRO, create_cluster, submit_request

REQUESTS_PER_ROUTER = 2
MAX_SERIAL_CALL_COUNT = 40
"""For learning the latency, fencing, two sweeps, the claim, a move and the outcome."""


def list_keys(journal, prefix):
    return [key for key in journal.database.entries if key.startswith(prefix)]


@pytest.mark.parametrize("delay_s", [0.002, 0.18, 0.3, 0.6, 1.1, 2.5, 5])
@pytest.mark.parametrize("has_dead_router", [False, True])
@pytest.mark.parametrize("is_one_router_slow", [False, True])
def test_every_request_ends_while_the_journal_is_slow(delay_s, has_dead_router, is_one_router_slow):
    cluster = create_cluster(metros=(Metro(METRO, nodes=6, routers=3),))
    journal, ended_sessions = cluster.journals[METRO], set()
    slow_id, dead_id, _ = cluster.routers

    def record_session_ends(sender, transaction, result):
        if result.is_applied:
            ended_sessions.update(k for k in transaction.deletes if k.startswith(keys.SESSION))

    async def run_scenario():
        await cluster.wait_until_ready()
        journal.observers.append(record_session_ends)
        calls = []
        for router_id in [*cluster.routers] * REQUESTS_PER_ROUTER:
            calls.append(asyncio.ensure_future(submit_request(cluster, router_id, 300)))
            await asyncio.sleep(0.3)
        assert len(list_keys(journal, keys.RECORD)) == len(calls)
        if is_one_router_slow:
            journal.reply_delay_s_by_host[slow_id] = delay_s
        else:
            journal.commit_delay_s = delay_s
        if has_dead_router:
            cluster.routers[dead_id].kill()
        await asyncio.sleep(30 + 2 * delay_s * MAX_SERIAL_CALL_COUNT)
        assert list_keys(journal, keys.RECORD) == []
        return await asyncio.gather(*calls)

    records = cluster.scheduler.run(run_scenario())
    if delay_s < 5:  # Otherwise the outcome's commit can exceed the 30 s that a reader waits.
        live = [
            each for each in records if not has_dead_router or each.calls[0].router_id != dead_id
        ]
        assert {get_status(record) for record in live} == {"completed"}
    ended_routers = [
        key.removeprefix(keys.SESSION).decode().split(".")[0] for key in ended_sessions
    ]
    assert ended_routers == [dead_id] * has_dead_router

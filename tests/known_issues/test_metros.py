"""Open bugs of idempotency keys in a fleet of several metros."""

from msgspec.structs import replace

from hearthline.protocol.request_ids import parse_metro
from hearthline.router.failures import ROUTER_BUSY
from tests.support.simulation.forwarding import (
    create_fleet,
    create_requests,
    submit_keyed,
)
from tests.support.simulation.requests import expect_failure


async def start_keyed_requests(cluster, requests):
    """A refusal is a failure of the test's setup, so it is no `AssertionError`."""
    await cluster.wait_until_ready()
    records = await submit_keyed(cluster, requests)
    if not all(record.request_id for record in records):
        raise RuntimeError("a first request was refused")
    return records


@expect_failure("K60: an overloaded router refuses a repeat without waiting for its key's lookup")
def test_repeat_attaches_in_an_overload():
    cluster, (request, *others) = create_fleet(), create_requests(61)
    others = [replace(each, row=replace(each.row, tenant="other")) for each in others]

    async def repeat_request():
        (first,) = await start_keyed_requests(cluster, [request])
        for simulated in cluster.routers.values():
            simulated.router.requests.submit_request = lambda *_: ROUTER_BUSY
        await submit_keyed(cluster, others)
        cluster.hosts[await cluster.find_leader(parse_metro(first.request_id))].rtt_s = 0.09
        return await submit_keyed(cluster, [request])

    assert cluster.scheduler.run(repeat_request())[0].calls[0].http_status == 200

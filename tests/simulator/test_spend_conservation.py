"""A spend limit is neither exceeded nor enforced early, with random traffic and random faults."""

import asyncio
import collections
import json
import random
from unittest import mock

import pytest

from hearthline.billing.prices import Rates
from hearthline.protocol.events import Chunk
from hearthline.registry.changes import UpdateTenant
from hearthline.router.catalogue import Catalogue
from hearthline.router.requests.attempt import Attempt
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import GpuClass, Metro
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.batches import build_line, encode_lines
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.failed_answers import mark_answers_provisional
from tests.support.simulation.restores import commit_change
from tests.support.sweep.batches import build_creation, upload_file
from tests.support.sweep.fleet import Fleet
from tests.support.sweep.money import close_stream

NANO_USD_PER_TOKEN = 100_000
MAX_TOKENS = 300
MAX_REQUEST_CENTS = 3
METROS = (Metro("north", nodes=1, routers=2), Metro("south", nodes=1, routers=2))
SPEND_CODE = "organization_spend_limit_exceeded"

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


class SpendingTenant:
    """Sends requests through every router. Only output has a price: 100 tokens cost a cent."""

    def __init__(self, seed, limit_cents, has_prompt_price=False):
        gpu_classes = (GpuClass("gpu", 1, 64, 50_000, 40, 0.0, 50, 4),)
        self.fleet = Fleet(metros=METROS, forwarding=False, gpu_classes=gpu_classes, seed=seed)
        self.rng = random.Random(seed)
        self.codes = collections.Counter()
        self._limit_cents = limit_cents
        self._prompt_rate = 1000 * NANO_USD_PER_TOKEN * has_prompt_price
        self._unread_ids, self._tasks = [], []

    def run(self, send_traffic):
        """Return the billed cents, after every unread answer has been fetched."""
        cluster = self.fleet.cluster

        async def run_steps():
            change = UpdateTenant("tenant", spend_limit_cents=self._limit_cents)
            await commit_change(cluster, self.select_router(), change)
            await asyncio.sleep(5)
            await send_traffic()
            await asyncio.gather(*self._tasks)
            await asyncio.sleep(15)
            for request_id in self._unread_ids:
                await self.fleet.call_like_sdk(
                    self.select_router(), "GET", f"responses/{request_id}"
                )
            await asyncio.sleep(35)
            return sum_billed_cents(self)

        rates = Rates(self._prompt_rate, self._prompt_rate, 1000 * NANO_USD_PER_TOKEN)
        with mock.patch.object(Catalogue, "get_rates", lambda *_: rates):
            return self.fleet.run(run_steps)

    def select_router(self):
        return self.rng.choice(list(self.fleet.cluster.routers))

    async def send_request(self, token_count, router_id=None, kind="blocking", **fields):
        body = {"model": MODEL, "input": "hi", "fake_output_tokens": token_count}
        body |= {"max_output_tokens": MAX_TOKENS} | fields
        body |= {"service_tier": "flex", "background": True} if kind == "flex" else {}
        router_id, key = router_id or self.select_router(), f"key-{self.rng.getrandbits(40)}"
        if kind.startswith("unread"):
            key = key if kind == "unread" else None
            request_id = await close_stream(self.fleet, router_id, body, key)
            self._unread_ids += [request_id] if request_id else []
            return
        body |= {"stream": True} if kind == "stream" else {}
        reply = await self.fleet.call(router_id, "POST", "responses", body)
        if kind == "stream" and reply.status == 200:
            self.codes[SPEND_CODE if SPEND_CODE in str(reply.body) else None] += 1
        elif reply.status:
            self.codes[reply.body["error"]["code"] if reply.status != 200 else None] += 1

    async def send_requests(
        self, rate_per_s, duration_s, kinds=("blocking",), token_count=None, **fields
    ):
        for _ in range(round(rate_per_s * duration_s)):
            kind, count = self.rng.choice(kinds), token_count or self.rng.randint(1, MAX_TOKENS)
            self._tasks.append(asyncio.create_task(self.send_request(count, kind=kind, **fields)))
            await asyncio.sleep(self.rng.expovariate(rate_per_s))

    async def send_burst(self):
        await self.send_requests(1000, 0.03, token_count=MAX_TOKENS)


@pytest.mark.parametrize("seed", range(4))
def test_limit_is_exceeded_by_at_most_one_request_for_each_metro(seed):
    """K1014, K1267, K1268, K1269, K1281 and K1660."""
    tenant = SpendingTenant(seed, limit_cents=100)
    fleet, rng = tenant.fleet, tenant.rng

    async def restart_router():
        fleet.restart_router(tenant.select_router())
        await asyncio.sleep(4)

    async def pause_object_store():
        await fleet.cluster.pause("object_store", "objects")
        await tenant.send_requests(0.5, 70)
        await restart_router()
        await tenant.send_burst()
        await fleet.cluster.resume("object_store", "objects")

    steps = [
        restart_router,
        pause_object_store,
        tenant.send_burst,
        lambda: asyncio.sleep(130),
        lambda: tenant.send_requests(1, 20, ["unread"]),
        lambda: tenant.send_requests(2, 5, ["blocking", "flex"]),
    ]

    async def send_traffic():
        await tenant.send_requests(1, 10)
        for step in rng.sample(steps, len(steps)):
            await step()
        await tenant.send_requests(1, 120)

    cents = tenant.run(send_traffic)
    assert 90 <= cents <= 100 + len(METROS) * MAX_REQUEST_CENTS


@pytest.mark.parametrize("seed", range(2))
def test_tenant_below_nine_tenths_of_its_limit_is_refused_nothing(seed):
    tenant = SpendingTenant(seed, limit_cents=500)

    async def send_traffic():
        for _ in range(3):
            await tenant.send_requests(1, 74, ["blocking", "flex"], token_count=200)
            await asyncio.sleep(tenant.rng.choice([5, 130]))

    assert tenant.run(send_traffic) == 444
    assert set(tenant.codes) == {None}


@pytest.mark.parametrize(("kind", "count"), [("blocking", 30), ("flex", 150)])
def test_burst_without_max_tokens_is_admitted_far_below_the_limit(kind, count):
    """K1720 and K1723."""
    tenant = SpendingTenant(1, limit_cents=5000)

    async def send_traffic():
        await tenant.send_requests(100, count / 100, [kind], 20, max_output_tokens=None)

    assert tenant.run(send_traffic) == count / 5
    assert tenant.codes == {None: count}


def test_long_answers_without_max_tokens_stay_within_the_limit():
    """K1269."""
    tenant = SpendingTenant(1, limit_cents=100)

    async def send_traffic():
        await tenant.send_requests(4, 5, token_count=1000, max_output_tokens=None)

    assert tenant.run(send_traffic) <= 100 + len(METROS) * 10


@pytest.mark.parametrize(
    ("kind", "seed"),
    [
        ("stream", 0),
        ("stream", 1),
        ("blocking", 2),
    ],
)
def test_burst_of_long_answers_is_stopped_near_the_limit(kind, seed):
    """K1269. The answers would cost 4 times the limit, and a stopped stream is billed."""
    tenant = SpendingTenant(seed, limit_cents=300)

    async def send_traffic():
        await tenant.send_requests(4, 10, [kind], token_count=3000, max_output_tokens=None)

    assert 270 <= tenant.run(send_traffic) <= 300 + 30
    assert tenant.codes[SPEND_CODE] >= 10


@pytest.mark.parametrize("seed", range(2))
def test_long_answers_below_nine_tenths_of_the_limit_are_neither_stopped_nor_refused(seed):
    """K1823. The answers outlast a settlement, and some end while the others run."""
    tenant = SpendingTenant(seed, limit_cents=400)

    async def send_traffic():
        for token_count in 2000, 3000, 3700:
            kinds = ["stream", "blocking"]
            await tenant.send_requests(0.5, 8, kinds, token_count, max_output_tokens=None)
        await tenant.send_requests(1, 150, token_count=1, max_output_tokens=1)

    assert tenant.run(send_traffic) == 349.5
    assert set(tenant.codes) == {None}


@pytest.mark.parametrize("seed", range(3))
def test_no_request_fails_below_the_limit_through_restarts_and_kills(seed):
    """K1990. The answers cost 96% of the limit, and every router is stopped while they run."""
    tenant = SpendingTenant(seed, limit_cents=500)
    cluster, rng, request_ids = tenant.fleet.cluster, tenant.rng, []

    async def send_traffic():
        body = {"model": MODEL, "input": "hi", "background": True}
        for token_count in [2000, 3000, 5000, 6000] * 3:
            body["fake_output_tokens"] = token_count
            reply = await tenant.fleet.call(tenant.select_router(), "POST", "responses", body)
            request_ids.append(reply.body["id"])
            await asyncio.sleep(1)
        await asyncio.sleep(rng.uniform(20, 50))
        for router_id in rng.sample(list(cluster.routers), len(cluster.routers)):
            if seed % 3 == 0:
                await cluster.drain("router", router_id)
                await asyncio.sleep(5)
                tenant.fleet.restart_router(router_id)
            elif seed % 3 == 1:
                tenant.fleet.restart_router(router_id)
            else:
                await cluster.pause("router", router_id)
                await asyncio.sleep(rng.uniform(3, 12))
                await cluster.resume("router", router_id)
            await asyncio.sleep(rng.uniform(6, 12))
        for request_id in request_ids:
            path, status = f"responses/{request_id}", "queued"
            while status in ("queued", "in_progress"):
                await asyncio.sleep(2)
                body = await tenant.fleet.call_until_success(tenant.select_router(), "GET", path)
                status = body["status"]
            tenant.codes[status] += 1

    assert (tenant.run(send_traffic), tenant.codes) == (480, {"completed": 12})


def test_reservations_of_max_tokens_stop_no_request():
    """K1990. The short requests reserve the rest of the limit, and cost a quarter of that."""
    tenant = SpendingTenant(1, limit_cents=200)

    async def send_traffic():
        await tenant.send_requests(1, 3, token_count=3000, max_output_tokens=None)
        await tenant.send_requests(0.2, 40, token_count=1000, max_output_tokens=4000)

    assert tenant.run(send_traffic) <= 170
    assert SPEND_CODE not in tenant.codes


def test_output_of_closed_streams_stops_no_request():
    """K1993. Without a reader they generate for 30 s more, and that output is never billed."""
    tenant = SpendingTenant(1, limit_cents=60)

    async def send_traffic():
        body = {"model": MODEL, "input": "hi", "fake_output_tokens": 3000}
        for _ in range(12):
            assert await close_stream(tenant.fleet, tenant.select_router(), body, None)
        await tenant.send_request(1200, kind="stream", max_output_tokens=None)

    assert tenant.run(send_traffic) < 30
    assert tenant.codes == {None: 1}


def test_routers_stop_no_request_that_would_then_be_free():
    """K1994. Each router subtracted the whole overdraft, so together they stopped all three.

    Only the answer that ends after the limit is reached fails.
    """
    tenant = SpendingTenant(1, limit_cents=100)

    async def send_traffic():
        router_ids = list(tenant.fleet.cluster.routers)[:3]
        calls = (tenant.send_request(6000, each, max_output_tokens=None) for each in router_ids)
        await asyncio.gather(*calls)

    assert tenant.run(send_traffic) == 120
    assert tenant.codes == {None: 2, SPEND_CODE: 1}


def test_closed_streams_with_keys_run_to_their_end():
    """K1991. Their answers cost half of the limit."""
    tenant = SpendingTenant(1, limit_cents=60)

    async def send_traffic():
        await tenant.send_requests(0.1, 100, ["unread"], MAX_TOKENS)

    assert tenant.run(send_traffic) == 10 * MAX_REQUEST_CENTS


def test_stopped_request_is_no_refusal():
    """K1992. A 429 means that the call has started nothing."""
    tenant = SpendingTenant(1, limit_cents=100)
    messages = [{"role": "user", "content": "hi"}]
    body = {"model": MODEL, "messages": messages, "fake_output_tokens": 3000, "stream": True}

    async def send_traffic():
        calls = []
        for _ in range(6):
            call = tenant.fleet.call(tenant.select_router(), "POST", "chat/completions", body)
            calls.append(asyncio.create_task(call))
            await asyncio.sleep(8)
        for stream in await asyncio.gather(*calls):
            path = f"chat/completions/{stream.headers['x-request-id']}"
            reply = await tenant.fleet.call(tenant.select_router(), "GET", path)
            tenant.codes[reply.status, (reply.body.get("error") or {}).get("code")] += 1

    tenant.run(send_traffic)
    assert set(tenant.codes) == {(200, None), (409, SPEND_CODE)}


def test_late_fetches_without_keys_stay_within_the_limit():
    tenant = SpendingTenant(1, limit_cents=30)

    async def send_traffic():
        await tenant.send_requests(0.2, 200, ["unread without key"], MAX_TOKENS)

    assert tenant.run(send_traffic) <= 30 + len(METROS) * MAX_REQUEST_CENTS


def test_consecutive_requests_without_max_tokens_use_a_limit_below_one_reservation():
    tenant = SpendingTenant(1, limit_cents=10)

    async def send_traffic():
        for index in range(10):
            await tenant.send_request(100, f"north-router-{index % 2}", max_output_tokens=None)
            await asyncio.sleep(0.01)
        assert tenant.codes == {None: 10}
        await asyncio.sleep(10)
        await tenant.send_request(100)

    assert tenant.run(send_traffic) == 10
    assert tenant.codes[SPEND_CODE] == 1


@pytest.mark.parametrize(
    "limit_cents",
    [180, pytest.param(101, marks=expect_failure("K1664: a burst of most of a limit gets 429s"))],
)
def test_burst_below_the_limit_is_admitted(limit_cents):
    tenant = SpendingTenant(1, limit_cents)
    assert tenant.run(tenant.send_burst) == 90


@expect_failure("K1665: closed streams with keys hold a spend limit until their answers expire")
def test_abandoned_streams_with_keys_do_not_block_their_tenant():
    tenant = SpendingTenant(1, limit_cents=30)

    async def send_traffic():
        await tenant.send_requests(0.2, 100, ["unread"], MAX_TOKENS)
        await asyncio.sleep(200)
        await tenant.send_request(1)

    tenant.run(send_traffic)
    assert tenant.codes == {None: 1}


def test_running_answers_that_cost_a_third_of_the_limit_block_no_call():
    """K1823."""
    tenant = SpendingTenant(1, limit_cents=250)

    async def send_traffic():
        await tenant.send_requests(1, 8, token_count=1000, max_output_tokens=None)
        await tenant.send_requests(1, 20, token_count=1, max_output_tokens=1)

    tenant.run(send_traffic)
    assert set(tenant.codes) == {None}


def test_prediction_is_not_taken_as_billed_while_a_metro_is_down():
    """K1825."""
    tenant = SpendingTenant(1, limit_cents=250)
    cluster, router_id = tenant.fleet.cluster, "north-router-0"

    async def send_traffic():
        for index in range(2):
            cluster.routers[f"south-router-{index}"].kill()
        await tenant.send_request(1, router_id)
        await asyncio.sleep(40)
        options = {"router_id": router_id, "max_output_tokens": None}
        await asyncio.gather(*(tenant.send_request(2000, **options) for _ in range(3)))
        await asyncio.sleep(40)
        await commit_change(cluster, router_id, UpdateTenant("tenant", spend_limit_cents=120))
        await asyncio.sleep(10)
        await tenant.send_request(1, router_id)
        assert SPEND_CODE not in tenant.codes
        await asyncio.sleep(1)
        tenant.codes.clear()
        await tenant.send_request(1, router_id)

    assert 40 <= tenant.run(send_traffic) <= 61
    assert tenant.codes == {None: 1}


def test_delete_of_unread_answers_frees_the_limit():
    tenant = SpendingTenant(1, limit_cents=30)

    async def send_traffic():
        await tenant.send_requests(0.2, 100, ["unread"], MAX_TOKENS)
        await asyncio.sleep(60)
        for request_id in tenant._unread_ids:
            path = f"responses/{request_id}"
            await tenant.fleet.call_until_success(tenant.select_router(), "DELETE", path)
        await asyncio.sleep(140)
        await tenant.send_request(1)

    tenant.run(send_traffic)
    assert tenant.codes == {None: 1}


def test_long_answers_beside_reserved_ones_stay_within_the_limit():
    """K1269."""
    tenant = SpendingTenant(1, limit_cents=200)

    async def send_traffic():
        await tenant.send_requests(2, 4, token_count=2000, max_output_tokens=None)
        await tenant.send_requests(0.5, 12, token_count=2000, max_output_tokens=2000)

    assert 200 <= tenant.run(send_traffic) <= 200 + len(METROS) * 20


@pytest.mark.parametrize("kind", ["blocking", "stream"])
def test_reserved_answers_that_outlast_long_ones_stay_within_the_limit(kind):
    """K1269. The long answers use the limit that the others have reserved, and end first."""
    tenant = SpendingTenant(1, limit_cents=200)

    async def send_traffic():
        await tenant.send_requests(4, 4, [kind], token_count=1200, max_output_tokens=None)
        await tenant.send_requests(1, 4, [kind], token_count=4000, max_output_tokens=4000)

    assert 200 <= tenant.run(send_traffic) <= 200 + 40


def test_prompts_of_long_streams_count_against_the_limit():
    """K1269. The prompts cost half of the limit."""
    tenant = SpendingTenant(1, limit_cents=200, has_prompt_price=True)
    fields = {"input": "the " * 1000, "max_output_tokens": None}

    async def send_traffic():
        await tenant.send_requests(2, 5, ["stream"], token_count=2000, **fields)

    assert 200 <= tenant.run(send_traffic) <= 200 + 30


@pytest.mark.parametrize("kind", ["blocking", "stream"])
def test_lowered_limit_ends_no_request_while_all_are_within_their_reservations(kind):
    tenant = SpendingTenant(1, limit_cents=1000)

    async def send_traffic():
        await tenant.send_requests(1, 6, [kind], token_count=3000, max_output_tokens=3000)
        change = UpdateTenant("tenant", spend_limit_cents=20)
        await commit_change(tenant.fleet.cluster, tenant.select_router(), change)

    assert (tenant.run(send_traffic), tenant.codes) == (180, {None: 6})


async def fetch_statuses(tenant, request_ids, query=""):
    """Return each response's status, or the code of its failure. No fetch is refused."""
    calls = (
        tenant.fleet.call(tenant.select_router(), "GET", f"responses/{each}{query}")
        for each in request_ids
    )
    replies = await asyncio.gather(*calls)
    assert {each.status for each in replies} <= {200}
    return [e.body.get("hearthline", {}).get("error_code", e.body["status"]) for e in replies]


def sum_billed_cents(tenant):
    records = (r for each in METROS for r in list_written_usage(tenant.fleet.cluster, each.name))
    return sum(each.cost_nano_usd for each in records) / 10**7


async def raise_limit(tenant):
    change = UpdateTenant("tenant", spend_limit_cents=10_000)
    await commit_change(tenant.fleet.cluster, tenant.select_router(), change)
    await asyncio.sleep(5)


@pytest.mark.parametrize(("idle_s", "query"), [(45, ""), (300, "?stream=true")])
def test_late_fetch_of_a_completion_succeeds_at_the_limit(idle_s, query):
    """K1014. The answers would cost half of the limit, which other requests then use up."""
    tenant = SpendingTenant(2, limit_cents=120)

    async def send_traffic():
        await tenant.send_requests(0.1, 200, ["unread without key"], MAX_TOKENS)
        await asyncio.sleep(idle_s)
        await tenant.send_requests(0.5, 72, token_count=MAX_TOKENS)
        await asyncio.gather(*tenant._tasks)
        assert tenant.codes == {None: 36}
        await tenant.send_requests(0.5, 40, token_count=MAX_TOKENS)
        await asyncio.sleep(15)
        statuses = await fetch_statuses(tenant, tenant._unread_ids, query)
        assert set(statuses) == {"completed", "request_cancelled"}
        await raise_limit(tenant)
        assert await fetch_statuses(tenant, tenant._unread_ids, query) == statuses

    assert 114 <= tenant.run(send_traffic) <= 120 + len(METROS) * MAX_REQUEST_CENTS


def test_closed_streams_with_large_events_hold_neither_the_limit_nor_their_home(monkeypatch):
    """K2513."""
    monkeypatch.setattr("hearthline.router.requests.driver._MAX_RETAINED_TOKEN_BYTES", 1)
    monkeypatch.setattr("hearthline.node.attempts.MAX_RETAINED_BYTES", 1000)
    tenant = SpendingTenant(1, limit_cents=30)

    async def send_traffic():
        for _ in range(12):
            await tenant.send_request(MAX_TOKENS, "north-router-0", "unread without key")
            await asyncio.sleep(10)
        assert len(tenant._unread_ids) == 12
        await asyncio.sleep(40)
        await tenant.send_request(1)

    assert tenant.run(send_traffic) < 3
    assert tenant.codes == {None: 1}


@pytest.mark.parametrize("call", ["cancel", "reference"])
def test_call_that_reads_no_answer_does_not_complete_it(call):
    """K2490. Otherwise each answer would hold its part of the limit for 30 days."""
    tenant = SpendingTenant(1, limit_cents=10)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 300, "max_output_tokens": 300}

    async def send_traffic():
        router_id = "north-router-1"
        request_id = await close_stream(tenant.fleet, "north-router-0", body, None, delay_s=1)
        await asyncio.sleep(12)
        if call == "cancel":
            await tenant.fleet.call(router_id, "POST", f"responses/{request_id}/cancel")
        else:
            items = [{"type": "item_reference", "id": f"msg_{request_id}_1_0"}]
            await tenant.send_request(
                1, router_id, input=[*items, {"role": "user", "content": "a"}]
            )
            assert tenant.codes == {None: 1}
        await asyncio.sleep(40)
        assert await fetch_statuses(tenant, [request_id]) == ["request_cancelled"]

    assert tenant.run(send_traffic) < 1


def test_polled_answer_that_awaits_its_reader_completes():
    tenant = SpendingTenant(1, limit_cents=10)

    async def send_traffic():
        await tenant.send_request(MAX_TOKENS, "north-router-0", "unread without key")
        await asyncio.sleep(12)
        await tenant.fleet.call("north-router-1", "GET", f"responses/{tenant._unread_ids[0]}")
        await asyncio.sleep(60)

    assert tenant.run(send_traffic) == MAX_REQUEST_CENTS


def test_answer_that_awaits_its_reader_can_be_continued():
    """K2576."""
    tenant = SpendingTenant(1, limit_cents=10)

    async def send_traffic():
        await tenant.send_request(MAX_TOKENS, "north-router-0", "unread without key")
        await asyncio.sleep(12)
        await tenant.send_request(1, "north-router-1", previous_response_id=tenant._unread_ids[0])

    tenant.run(send_traffic)
    assert tenant.codes == {None: 1}


def test_unread_output_of_adopted_streams_stops_no_request():
    """K2575. After their last client, they generate 96 cents that are never billed."""
    tenant = SpendingTenant(1, limit_cents=100)
    fleet, body = tenant.fleet, {"model": MODEL, "input": "hi", "fake_output_tokens": 3000}

    async def send_traffic():
        request_ids = [await close_stream(fleet, "north-router-0", body, None) for _ in range(8)]
        fleet.restart_router("north-router-0")
        await asyncio.sleep(3)
        calls = (
            fleet.call("north-router-1", "GET", f"responses/{e}?stream=true") for e in request_ids
        )
        resumes = asyncio.gather(*calls)
        await asyncio.sleep(1)
        for exchange in list(fleet.exchanges):
            exchange.disconnect()
        await resumes
        await tenant.send_request(2400, "south-router-0", "stream", max_output_tokens=None)

    assert tenant.run(send_traffic) < 60
    assert tenant.codes == {None: 1}


def test_deleted_answers_stop_no_request():
    """K2577. The deleted answers would have cost 84 cents."""
    tenant = SpendingTenant(1, limit_cents=100)
    fleet, body = tenant.fleet, {"model": MODEL, "input": "hi", "fake_output_tokens": 2100}

    async def send_traffic():
        request_ids = [await close_stream(fleet, "north-router-0", body, str(e)) for e in range(4)]
        await asyncio.sleep(44)
        await tenant.send_requests(10, 0.3, ["stream"], 1600, max_output_tokens=None)
        await asyncio.sleep(10)
        for request_id in request_ids:
            await fleet.call_until_success("north-router-0", "DELETE", f"responses/{request_id}")

    assert tenant.run(send_traffic) < 50
    assert tenant.codes == {None: 3}


def test_drain_does_not_move_a_large_answer_that_awaits_its_reader(monkeypatch):
    """K2579."""
    monkeypatch.setattr("hearthline.router.requests.driver._MAX_RETAINED_TOKEN_BYTES", 1)
    tenant = SpendingTenant(1, limit_cents=10)

    async def send_traffic():
        await tenant.send_request(MAX_TOKENS, "north-router-0", "unread without key")
        await asyncio.sleep(9)
        await tenant.fleet.cluster.drain("router", "north-router-0")
        await asyncio.sleep(60)
        path = f"responses/{tenant._unread_ids.pop()}"
        response = await tenant.fleet.call_until_success("north-router-1", "GET", path)
        assert response["status"] == "cancelled"

    tenant.run(send_traffic)


def test_closed_streams_far_below_the_limit_complete():
    tenant = SpendingTenant(1, limit_cents=2000)

    async def send_traffic():
        await tenant.send_requests(2, 10, ["unread without key"], MAX_TOKENS)
        await asyncio.sleep(100)

    assert tenant.run(send_traffic) == 20 * MAX_REQUEST_CENTS


@pytest.mark.parametrize("fault", [None, "kill", "drain"])
def test_closed_stream_that_awaits_its_reader_can_be_resumed(fault):
    """The answer costs too much of the limit to be committed without a client."""
    tenant = SpendingTenant(1, limit_cents=10)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 300, "max_output_tokens": 300}

    async def send_traffic():
        request_id = await close_stream(tenant.fleet, "north-router-0", body, None)
        await asyncio.sleep(12)
        assert request_id in tenant.fleet.cluster.routers["north-router-0"].router.requests.by_id
        if fault == "kill":
            tenant.fleet.restart_router("north-router-0")
        elif fault:
            await tenant.fleet.cluster.drain("router", "north-router-0")
        await asyncio.sleep(15)
        path = f"responses/{request_id}?stream=true"
        response = await tenant.fleet.call_until_success("north-router-1", "GET", path)
        assert (response["status"], response["hearthline"]["attempt"]) == ("completed", 1)

    assert tenant.run(send_traffic) == 3


@pytest.mark.parametrize(
    "fields",
    [{}, {"background": True}, {"service_tier": "flex", "stream": True}, {"conversation": None}],
)
def test_answers_that_end_after_the_limit_is_reached_fail(fields):
    """K1269. Eight answers of 30 cents end together on every router."""
    tenant = SpendingTenant(3, limit_cents=100)

    async def create_response():
        router_id = tenant.select_router()
        body = {"model": MODEL, "input": "hi", "fake_output_tokens": 3000} | fields
        if "conversation" in fields:
            created = await tenant.fleet.call_until_success(router_id, "POST", "conversations", {})
            body["conversation"] = created["id"]
        reply = await tenant.fleet.call(router_id, "POST", "responses", body)
        tenant.codes[reply.body.get("status")] += 1
        assert reply.status == 200 or not reply.is_retryable
        return reply.headers["x-request-id"]

    async def send_traffic():
        await tenant.send_request(1)
        await asyncio.sleep(5)
        tasks = []
        for _ in range(8):
            tasks.append(asyncio.create_task(create_response()))
            await asyncio.sleep(0.7)
        request_ids = await asyncio.gather(*tasks)
        assert tenant.codes["completed"] == (0 if "background" in fields else 4)
        await asyncio.sleep(100)
        statuses = await fetch_statuses(tenant, request_ids)
        assert collections.Counter(statuses) == {"completed": 4, SPEND_CODE: 4}
        await raise_limit(tenant)
        assert await fetch_statuses(tenant, request_ids) == statuses

    assert tenant.run(send_traffic) == 120.01


@pytest.mark.parametrize(
    ("method", "suffix", "fields"),
    [
        ("POST", "/cancel", {"background": True}),
        ("DELETE", "", {"background": True}),
        ("GET", "?stream=true", {"background": True}),
        ("GET", "?stream=true", {}),
    ],
)
def test_cancels_and_late_streams_stay_within_the_limit(method, suffix, fields):
    """K2510. Each call bills about 20 cents of output that no stream has received."""
    tenant = SpendingTenant(1, limit_cents=50)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 2500} | fields

    async def send_traffic():
        paths = []
        for index in range(8):
            request_id = await close_stream(tenant.fleet, tenant.select_router(), body, str(index))
            paths.append(f"responses/{request_id}{suffix}")
        await asyncio.sleep(48)
        calls = (tenant.fleet.call(tenant.select_router(), method, each) for each in paths)
        assert {each.status for each in await asyncio.gather(*calls)} == {200}

    assert 50 <= tenant.run(send_traffic) <= 50 + len(METROS) * 25


def test_output_that_closed_streams_have_delivered_counts_against_the_limit():
    """K2514. Each background response is streamed for a moment, which delivers over 20 cents."""
    tenant = SpendingTenant(1, limit_cents=50)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 4000, "background": True}
    fleet = tenant.fleet

    async def send_traffic():
        calls = (fleet.call(tenant.select_router(), "POST", "responses", body) for _ in range(6))
        paths = [f"responses/{(await each).body['id']}?stream=true" for each in calls]
        await asyncio.sleep(50)
        for path in paths:
            task = asyncio.create_task(fleet.call(tenant.select_router(), "GET", path))
            await asyncio.sleep(1)
            for exchange in list(fleet.exchanges):
                exchange.disconnect()
            await task
            await asyncio.sleep(3)
        await asyncio.sleep(60)

    assert 50 <= tenant.run(send_traffic) <= 50 + 40


def test_long_lines_of_a_batch_stay_within_the_limit():
    """K1269."""
    tenant = SpendingTenant(1, limit_cents=100)
    fleet, router_id = tenant.fleet, "north-router-0"
    lines = [build_line(index, fake_output_tokens=3000, max_tokens=None) for index in range(8)]

    async def send_traffic():
        file = await upload_file(fleet.call_until_success, encode_lines(lines), router_id)
        creation = build_creation(file["id"])
        batch = await fleet.call_until_success(router_id, "POST", "batches", creation)
        await asyncio.sleep(200)
        batch = await fleet.call_until_success(router_id, "GET", f"batches/{batch['id']}")
        assert batch["request_counts"] == {"total": 8, "completed": 4, "failed": 4}
        errors = await fleet.call(router_id, "GET", f"files/{batch['error_file_id']}/content")
        assert errors.content.count(f'"code":"{SPEND_CODE}"'.encode()) == 4

    assert tenant.run(send_traffic) == 120


def test_streams_with_output_after_a_tool_call_use_the_limit(monkeypatch):
    """K1269 and K2381. The call holds back the text, until the stop delivers it."""
    accept_event = Attempt._accept_event
    call = {"index": 0, "id": "c", "type": "function", "function": {"name": "f", "arguments": "{}"}}
    chunk = Chunk(json.dumps({"choices": [{"index": 0, "delta": {"tool_calls": [call]}}]}).encode())

    def start_with_call(attempt, event, **options):
        accepted = accept_event(attempt, event, **options)
        return accepted if attempt.events else chunk

    monkeypatch.setattr(Attempt, "_accept_event", start_with_call)
    tenant = SpendingTenant(1, limit_cents=50)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 4000, "stream": True}
    body["tools"] = [{"type": "function", "name": "f", "strict": False}]

    async def read_stream(router_id):
        content = (await tenant.fleet.call(router_id, "POST", "responses", body)).content
        assert SPEND_CODE.encode() in content
        assert b"response.output_text.delta" in content
        assert b"response.output_item.done" not in content

    async def send_traffic():
        await asyncio.gather(*map(read_stream, tenant.fleet.cluster.routers))

    assert 50 <= tenant.run(send_traffic) <= 50 + 25


def test_failed_answers_hold_no_part_of_a_raised_limit():
    tenant = SpendingTenant(1, limit_cents=100)

    async def send_traffic():
        await tenant.send_requests(2, 6, token_count=3000, max_output_tokens=None)
        await asyncio.sleep(90)
        assert tenant.codes == {None: 4, SPEND_CODE: 8}
        change = UpdateTenant("tenant", spend_limit_cents=160)
        await commit_change(tenant.fleet.cluster, tenant.select_router(), change)
        await asyncio.sleep(5)
        await tenant.send_request(100)

    assert tenant.run(send_traffic) == 121


def test_keyed_and_resumed_streams_are_delivered_at_the_limit():
    tenant = SpendingTenant(1, limit_cents=30)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 100}

    async def send_traffic():
        keyed_id = await close_stream(tenant.fleet, tenant.select_router(), body, "key")
        await asyncio.sleep(60)
        await tenant.send_request(300)
        recent_id = await close_stream(tenant.fleet, tenant.select_router(), body, None)
        change = UpdateTenant("tenant", spend_limit_cents=1)
        await commit_change(tenant.fleet.cluster, tenant.select_router(), change)
        await asyncio.sleep(20)
        assert (
            await fetch_statuses(tenant, [keyed_id, recent_id], "?stream=true") == ["completed"] * 2
        )

    assert tenant.run(send_traffic) == 5


@pytest.mark.parametrize("fields", [{"background": True}, {}])
@pytest.mark.parametrize("step_count", [0, 4000])
def test_closed_streams_with_keys_use_the_limit(fields, step_count):
    """K2120. A stop would make their output free, and so leave the limit unused.

    With `step_count`, they end 100 s apart, and only the metros still count the unread answers.
    """
    tenant = SpendingTenant(1, limit_cents=50 if not step_count else 90)

    async def send_traffic():
        request_ids = []
        for index, router_id in enumerate(tenant.fleet.cluster.routers):
            body = {"model": MODEL, "input": "hi", "fake_output_tokens": 3000 + index * step_count}
            request_ids.append(
                await close_stream(tenant.fleet, router_id, body | fields, router_id)
            )
            await asyncio.sleep(1)
        await asyncio.sleep(120 + 3 * step_count / 40)
        assert await fetch_statuses(tenant, request_ids) == ["completed"] * 2 + [SPEND_CODE] * 2

    assert tenant.run(send_traffic) == pytest.approx(60 + step_count / 100, abs=0.5)


@expect_failure("K1992: the key of a stopped stream keeps its failure")
def test_stopped_stream_runs_again_once_the_limit_is_raised():
    tenant = SpendingTenant(1, limit_cents=60)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 2000, "stream": True}

    async def read_status(key):
        reply = await tenant.fleet.call(tenant.select_router(), "POST", "responses", body, key=key)
        return reply.body.get("status")

    async def send_traffic():
        keys = [f"key-{index}" for index in range(5)]
        check_setup("failed" in await asyncio.gather(*map(read_status, keys)), "a stopped stream")
        await raise_limit(tenant)
        tenant.codes.update(await asyncio.gather(*map(read_status, keys)))

    tenant.run(send_traffic)
    assert tenant.codes == {"completed": 5}


def test_streams_that_wait_for_their_validation_use_the_limit(monkeypatch):
    """K2121."""
    mark_answers_provisional(monkeypatch)
    tenant = SpendingTenant(1, limit_cents=50)
    body = {"model": MODEL, "input": "hi", "fake_output_tokens": 3000, "stream": True}
    body |= {"input": "JSON", "text": {"format": {"type": "json_object"}}}

    async def create_response(delay_s):
        await asyncio.sleep(delay_s)
        reply = await tenant.fleet.call(tenant.select_router(), "POST", "responses", body)
        tenant.codes[reply.body["status"]] += 1

    async def send_traffic():
        await asyncio.gather(*map(create_response, range(4)))

    assert tenant.run(send_traffic) == 60
    assert tenant.codes["completed"] == 2


@pytest.mark.parametrize("seed", range(3))
def test_unreserved_answers_use_the_limit_and_no_fetch_is_refused(seed):
    """Both sides of a limit, with long answers, late fetches and kills of routers."""
    tenant = SpendingTenant(seed, limit_cents=150)
    fleet, rng, request_ids = tenant.fleet, tenant.rng, tenant._unread_ids

    async def create_response():
        body = {"model": MODEL, "input": "hi", "fake_output_tokens": rng.randint(300, 1500)}
        body["background"], key = rng.random() < 0.4, rng.choice([None, str(rng.random())])
        reply = await fleet.call(tenant.select_router(), "POST", "responses", body, key=key)
        request_ids.extend(filter(None, [reply.headers.get("x-request-id")]))

    async def send_long_requests():
        for _ in range(12):
            tenant._tasks.append(asyncio.create_task(create_response()))
            await asyncio.sleep(rng.expovariate(2))

    async def restart_router():
        fleet.restart_router(tenant.select_router())
        await asyncio.sleep(4)

    steps = [
        *[send_long_requests] * 3,
        *[restart_router] * 2,
        lambda: fetch_statuses(tenant, request_ids),
        lambda: asyncio.sleep(45),
        lambda: tenant.send_requests(1, 20, ["unread without key"]),
    ]

    async def send_traffic():
        for step in rng.sample(steps, len(steps)):
            await step()
        await asyncio.gather(*tenant._tasks)
        await asyncio.sleep(100)
        statuses = await fetch_statuses(tenant, request_ids)
        await asyncio.sleep(40)
        cents = sum_billed_cents(tenant)
        assert (150 if SPEND_CODE in statuses else 0) <= cents <= 150 + len(METROS) * 15
        await raise_limit(tenant)
        assert await fetch_statuses(tenant, request_ids) == statuses

    tenant.run(send_traffic)


def test_pause_does_not_reset_the_mean_output():
    """K2380. With the mean, admission refuses the streams that would later be stopped."""
    tenant = SpendingTenant(1, limit_cents=200)
    options = {"router_id": "north-router-0", "max_output_tokens": None}

    async def send_traffic():
        await tenant.send_requests(2, 5, ["stream"], 800, **options)
        await asyncio.gather(*tenant._tasks)
        await asyncio.sleep(10)
        await tenant.send_requests(10, 3, ["stream"], 800, **options)

    assert tenant.run(send_traffic) <= 200
    assert SPEND_CODE not in tenant.codes


@pytest.mark.parametrize("token_count", [3000, 6000])
def test_answers_that_outlast_their_holding_raise_the_mean_output(token_count):
    """K2385 and K2426. One router of the metro is the tenant's holder, and both own requests."""
    for router_id in "north-router-0", "north-router-1":
        tenant = SpendingTenant(1, limit_cents=token_count * 15 // 100)
        options = {"router_id": router_id, "max_output_tokens": None}

        async def send_traffic(tenant=tenant, options=options):
            await tenant.send_requests(2, 3, ["stream"], token_count, **options)
            await asyncio.gather(*tenant._tasks)
            await asyncio.sleep(10)
            await tenant.send_requests(10, 2, ["stream"], token_count, **options)

        tenant.run(send_traffic)
        assert SPEND_CODE not in tenant.codes


@expect_failure("K1269: streams go on until their routers learn that the limit is reached")
def test_many_streams_exceed_the_limit_by_at_most_one_request_for_each_metro():
    tenant = SpendingTenant(1, limit_cents=400)

    async def send_traffic():
        await tenant.send_requests(10, 6, ["stream"], token_count=1000, max_output_tokens=None)

    assert tenant.run(send_traffic) <= 400 + len(METROS) * 10

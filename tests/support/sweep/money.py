"""The sweep's operations on bills, spend limits and pay."""

import asyncio
import collections
import contextlib

from hearthline.billing.prices import Rates
from hearthline.ledger.records import TICKS_PER_S, format_month, sum_labels
from hearthline.ledger.store import LedgerStore
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, UpdateTenant
from hearthline.registry.key_proofs import derive_public_key
from hearthline.router.ledger.service import WRITE_INTERVAL_S, LedgerService
from hearthline.storage_errors import StorageError
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.objects import MemoryObjectStore
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.simulation.restores import commit_change
from tests.support.simulator import METRO
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS
from tests.support.sweep.runner import Operation

TOKEN_COUNT = 50
BILLING_DELAY_S = 7.0
NANO_USD_PER_CENT = 10**7
BODY = {
    "model": MODEL,
    "input": "hi",
    "max_output_tokens": TOKEN_COUNT,
    "fake_output_tokens": TOKEN_COUNT,
}


def set_price(router):
    """Make a request cost one cent. No tokenizer's process can run in a simulation."""
    router.catalogue.get_rates = lambda *_: Rates(0, 0, 1000 * NANO_USD_PER_CENT // TOKEN_COUNT)
    return ()


async def add_admin_key(cluster):
    public_key = derive_public_key("admin").hex()
    addition = AddKey("tenant", hash_secret("admin"), public_key=public_key, is_admin=True)
    await commit_change(cluster, ENTRY_ROUTER, addition)
    await asyncio.sleep(1.5)


async def read_cents(fleet, router_id=ENTRY_ROUTER):
    """Return the tenant's costs by its API, or the status of an error."""
    start_time = int(fleet.cluster.runtime.get_wall_time()) - 3600
    path = f"organization/costs?start_time={start_time}"
    if (reply := await fleet.call(router_id, "GET", path, tenant="admin")).status != 200:
        return f"status {reply.status}"
    results = (each for bucket in reply.body["data"] for each in bucket["results"])
    return sum(each["cost_nano_usd"] for each in results) / NANO_USD_PER_CENT


async def read_ledger_rows(cluster):
    objects = MemoryObjectStore(cluster.object_service.database)
    store = LedgerStore(objects, METRO, cluster.runtime.generate_secret)
    await store.merge_deltas()
    return (await store.read_month(format_month(cluster.runtime.get_wall_time()))).gpus.values()


async def read_paid_counts(cluster):
    """Return the prompt and the completion tokens in the ledger."""
    rows, names = await read_ledger_rows(cluster), ("prompt_tokens", "completion_tokens")
    return [sum(sum_labels(each, name) for each in rows) for name in names]


async def check_bills(fleet, expected_counts):
    """Check each request's billed completion tokens, and that the homes are paid for the same."""
    await asyncio.sleep(BILLING_DELAY_S)
    counts = collections.Counter()
    for record in list_written_usage(fleet.cluster, METRO):
        assert record.tenant == "tenant", "another tenant is billed"
        counts[record.request_id] += record.completion_tokens
    assert +counts == expected_counts, f"{counts} is billed, expected {expected_counts}"
    _, paid_count = await read_paid_counts(fleet.cluster)
    assert paid_count == counts.total(), f"{paid_count} of {counts.total()} tokens are paid"


async def close_stream(fleet, router_id, body, key, delay_s=0.4):
    """Leave after the acknowledgement, and return the request's ID, or None after a refusal."""
    earlier = set(fleet.exchanges)
    call = fleet.call(router_id, "POST", "responses", body | {"stream": True}, key=key)
    task = asyncio.create_task(call)
    await asyncio.sleep(0)
    exchanges = [each for each in fleet.exchanges if each not in earlier][:1]
    await asyncio.wait([task], timeout=delay_s)
    for exchange in () if task.done() else exchanges:
        exchange.disconnect()
    return (await task).headers.get("x-request-id")


class BilledOperation(Operation):
    """One answer must be billed once and paid once, by the log, the tenant's API and the ledger."""

    settle_s = 7.0
    late_delay_s = 10.0

    def start_services(self, router):
        return set_price(router)

    async def fetch_answer(self):
        raise NotImplementedError

    async def prepare(self):
        await add_admin_key(self.fleet.cluster)

    async def check_result(self):
        await self.fetch_answer()  # A receipt that has died with its router bills nothing.
        await asyncio.sleep(self.settle_s)
        cluster = self.fleet.cluster
        is_damaged = self.fault and self.fault.destroys_object
        billed_count = sum(each.completion_tokens for each in list_written_usage(cluster, METRO))
        _, paid_count = await read_paid_counts(cluster)
        assert billed_count == TOKEN_COUNT or (is_damaged and billed_count < TOKEN_COUNT), (
            f"{billed_count} tokens are billed, expected {TOKEN_COUNT}"
        )
        assert paid_count == billed_count, f"{paid_count} of {billed_count} tokens are paid"
        cents = await read_cents(self.fleet)
        assert cents == billed_count / TOKEN_COUNT, f"the tenant's API gives {cents} cents"


class BillAnswer(BilledOperation):
    call_pattern = r"objects write (log|ledger)|journal write .*(bill|queue)|RECORD_RECEIPT"

    async def run(self):
        await self.fleet.call_like_sdk(ENTRY_ROUTER, "POST", "responses", BODY, key="key")

    async def fetch_answer(self):
        await self.fleet.call_until_success(ENTRY_ROUTER, "POST", "responses", BODY, key="key")


class BillLateFetch(BilledOperation):
    """The bill of a stored answer has left the journal."""

    call_pattern = r"objects write log|objects \w+ ledger|journal write .*bill"
    scenario_fields = (("journal", Journal(retention_s=5, stored_retention_s=3600)),)

    async def prepare(self):
        await super().prepare()
        self.request_id = await close_stream(self.fleet, METRO_ROUTERS[1], BODY, "key")
        await asyncio.sleep(15)

    async def run(self):
        await self.fleet.call_like_sdk(METRO_ROUTERS[1], "GET", f"responses/{self.request_id}")

    async def fetch_answer(self):
        await self.fleet.call_until_success(ENTRY_ROUTER, "GET", f"responses/{self.request_id}")


class BillBackgroundAnswer(BillAnswer):
    """The concurrent call fetches the answer too."""

    has_concurrent_call = True
    stride_factor = 2
    body = BODY | {"background": True}

    async def run(self):
        await self.fleet.call_like_sdk(ENTRY_ROUTER, "POST", "responses", self.body, key="key")

    async def fetch_answer(self):
        call, router_id = self.fleet.call_until_success, METRO_ROUTERS[1]
        created = await call(router_id, "POST", "responses", self.body, key="key")
        await call(router_id, "GET", f"responses/{created['id']}?wait=30")

    run_concurrently = fetch_answer


class BillResumedStream(BillAnswer):
    """The client closes its stream, and later streams the whole answer again."""

    stride_factor = 2

    async def run(self):
        await close_stream(self.fleet, ENTRY_ROUTER, BODY, "key")

    async def fetch_answer(self):
        body = BODY | {"stream": True}
        await self.fleet.call_until_success(METRO_ROUTERS[1], "POST", "responses", body, key="key")


class ReadCosts(BilledOperation):
    """A sum is whole, or an error."""

    call_pattern = r"objects (get|list) (log|totals|tenant-rows|daily|ranges|usage)|router .*usage"
    settle_s = 0.0

    async def prepare(self):
        await super().prepare()
        for _ in range(2):
            await self.fleet.call_until_success(ENTRY_ROUTER, "POST", "responses", BODY)
            await asyncio.sleep(BILLING_DELAY_S)

    async def run(self):
        self.cents = await read_cents(self.fleet)

    async def check_result(self):
        for cents in self.cents, await read_cents(self.fleet):
            assert cents in (2, "status 503", "status 0"), f"the API gives {cents} of 2 cents"


class PayAvailability(Operation):
    """Idle GPUs are paid for each second once. The routers write deltas, and merge them."""

    call_pattern = r"objects (write|delete) ledger"
    settle_s = WRITE_INTERVAL_S + 5
    max_calls_per_label = 8
    stride_factor = 2

    def start_services(self, router):
        ledger = LedgerService(router)
        if router.config.metro == METRO:
            self.ledger = ledger
        return ledger.run(), ledger.availability.run()

    async def run(self):
        async def merge_deltas(ledger):
            for _ in range(2):
                await asyncio.sleep(12)
                with contextlib.suppress(StorageError):
                    await ledger.open_current_store(0)

        self.started_at = self.fleet.cluster.scheduler.now
        self.fleet.cluster.routers[METRO_ROUTERS[1]].process.start_task(merge_deltas(self.ledger))

    async def check_result(self):
        await asyncio.sleep(self.settle_s)
        elapsed_s = self.fleet.cluster.scheduler.now - self.started_at
        rows = await read_ledger_rows(self.fleet.cluster)
        seconds = [each.get("available_ticks", 0) / TICKS_PER_S for each in rows]
        assert len(seconds) == 2, f"the ledger has {len(seconds)} of 2 GPUs"
        # The last write is up to an interval ago, and the first sample follows the start.
        # A router's exit loses its unwritten samples, as docs/billing.md says.
        has_exited = self.fault and self.fault.name.startswith("EXIT")
        max_lag_s = WRITE_INTERVAL_S * (2 if has_exited else 1) + 10
        assert all(-max_lag_s < each - elapsed_s < 10 and each for each in seconds), (
            f"{seconds} s are paid after {elapsed_s:.0f} s"
        )


class ReachSpendLimit(Operation):
    """Two metros take requests, so the limit may be exceeded by two."""

    call_pattern = r"spend-ledger|router (renew_leases|read_spend|set_cost|decide_request)"
    limit_cents = 8

    def start_services(self, router):
        return set_price(router)

    async def prepare(self):
        change = UpdateTenant("tenant", spend_limit_cents=self.limit_cents)
        await commit_change(self.fleet.cluster, ENTRY_ROUTER, change)
        await asyncio.sleep(2)

    async def run(self):
        for _ in range(4):
            router_ids = ENTRY_ROUTER, ENTRY_ROUTER, *METRO_ROUTERS
            await asyncio.gather(
                *(self.fleet.call(e, "POST", "responses", BODY) for e in router_ids)
            )
            await asyncio.sleep(0.5)

    async def check_result(self):
        await self.run()
        await asyncio.sleep(self.settle_s)
        records = list_written_usage(self.fleet.cluster, METRO)
        cents = sum(each.cost_nano_usd for each in records) / NANO_USD_PER_CENT
        assert 0 < cents <= self.limit_cents + 2, f"{cents} cents are billed"

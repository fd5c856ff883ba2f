"""A line that an idle GPU can run starts, whatever else is queued."""

import asyncio
import random

import pytest

from hearthline.router.admission.flex import FlexBacklog
from hearthline.router.batches import window
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.batches import build_line, encode_lines
from tests.support.sweep.batches import (
    add_absent_model,
    build_creation,
    create_uneven_fleet,
    upload_file,
    wait_for_end,
)
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS, Fleet

ROUTER_IDS = ENTRY_ROUTER, *METRO_ROUTERS
LONG_TEXT = "word " * 2500
"""Only one of the four homes has the context for it."""

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


async def create_batch(fleet, router_id, lines, tenant="tenant"):
    call = fleet.call_until_success
    file = await upload_file(call, encode_lines(lines), router_id, tenant=tenant)
    batch = await call(router_id, "POST", "batches", build_creation(file["id"]), tenant=tenant)
    return batch["id"]


def build_blocked_lines(rng, count):
    """Return lines that wait for an absent model, or for the one long context."""
    long_fields = {"messages": [{"role": "user", "content": LONG_TEXT}], "token_count": 3000}
    kinds = rng.choice([[{"model": "absent"}], [long_fields], [{"model": "absent"}, long_fields]])
    return [build_line(f"blocked-{index}", **rng.choice(kinds)) for index in range(count)]


async def queue_blocked_work(fleet, rng):
    router_id, tenant = rng.choice(ROUTER_IDS), rng.choice(["tenant", "tenant", "other"])
    if rng.random() < 0.75:
        await create_batch(fleet, router_id, build_blocked_lines(rng, rng.randint(1, 150)), tenant)
        return
    body = {"model": MODEL, "input": LONG_TEXT, "background": True, "service_tier": "flex"}
    for _ in range(40):
        await fleet.call(
            router_id, "POST", "responses", body | {"fake_output_tokens": 3000}, tenant=tenant
        )


@pytest.mark.parametrize("seed", range(8))
def test_line_with_an_idle_gpu_starts_whatever_else_is_queued(monkeypatch, seed):
    rng, fleet = random.Random(seed), create_uneven_fleet(monkeypatch)

    async def run_steps():
        add_absent_model(fleet)
        for _ in range(rng.randint(1, 8)):
            await queue_blocked_work(fleet, rng)
        await asyncio.sleep(rng.uniform(0, 20))
        lines = [*build_blocked_lines(rng, rng.choice([0, 100])), *map(build_line, range(5))]
        path = f"batches/{await create_batch(fleet, rng.choice(ROUTER_IDS), lines)}"
        await asyncio.sleep(15)
        counts = (await fleet.call_until_success(ENTRY_ROUTER, "GET", path))["request_counts"]
        assert (counts["completed"], counts["failed"]) == (5, 0)

    fleet.run(run_steps)


def test_lines_for_a_rare_gpu_leave_memory_and_admission_to_other_lines(monkeypatch):
    """K2365."""
    monkeypatch.setattr(window, "MAX_HELD_BYTES", 1 << 20)
    monkeypatch.setattr(
        FlexBacklog, "estimate_wait_s", lambda self, *_: 1000 * (self.waiting_count > 8)
    )
    fleet = create_uneven_fleet(monkeypatch, router_count=1)
    messages = [{"role": "user", "content": LONG_TEXT}]

    async def run_steps():
        lines = [build_line(index, 3000, messages=messages) for index in range(100)]
        await create_batch(fleet, METRO_ROUTERS[0], lines)
        await asyncio.sleep(10)
        batch_id = await create_batch(fleet, METRO_ROUTERS[0], map(build_line, range(100)))
        await asyncio.sleep(15)
        batch = await fleet.call_until_success(ENTRY_ROUTER, "GET", f"batches/{batch_id}")
        assert batch["request_counts"]["completed"] == 100

    fleet.run(run_steps)


def test_cancel_beside_200_unfinished_batches_ends_within_10_s():
    fleet, lines = Fleet(), [build_line(index, model="absent") for index in range(20)]

    async def run_steps():
        add_absent_model(fleet)
        batch_ids = []
        for _ in range(25):
            creations = (create_batch(fleet, METRO_ROUTERS[0], lines) for _ in range(8))
            batch_ids += await asyncio.gather(*creations)
        await fleet.call_until_success(ENTRY_ROUTER, "POST", f"batches/{batch_ids[-1]}/cancel")
        assert (await wait_for_end(fleet, batch_ids[-1], 10))["status"] == "cancelled"

    fleet.run(run_steps)

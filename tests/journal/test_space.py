"""A tenant's share of the journal follows what it holds."""

import itertools
import random

import pytest
from msgspec.structs import replace

from hearthline.store.interface import StoreStatus, Transaction
from tests.support.receipts import UNSTORED_RECEIPT, send_receipt
from tests.support.records import (
    RECORD,
    build_ending,
    build_id,
    build_work,
    create_journal,
    finish_request,
)

QUOTA_BYTES = 4_000_000


async def update_limit(journal, store):
    status = StoreStatus((await store.get_status()).used_bytes, QUOTA_BYTES)
    journal.space.update_limit(status, router_count=1)


@pytest.mark.parametrize("is_same_router", [True, False])
async def test_deleted_outcomes_leave_the_share(journal, store, is_same_router):
    deleter, rng = journal if is_same_router else create_journal(store), random.Random(0)
    if is_same_router:  # Another tenant's data keeps the journal's size from showing the deletes.
        await store.transact(Transaction(puts=[(b"other", rng.randbytes(2_700_000))]))
    for index in range(100):
        await finish_request(journal, build_work(f"r{index}", api_context=rng.randbytes(150_000)))
        await deleter.erase_request(f"r{index}", await deleter.read_outcome(f"r{index}", "acme"))
        await update_limit(journal, store)
        assert journal.space.has_space("acme")


async def test_history_of_a_large_tenant_does_not_refuse_a_small_one(journal):
    """etcd keeps deleted prompts until its next compaction."""
    space = journal.space
    space.outcomes.add_bytes("large", 0.5 * QUOTA_BYTES)
    space.outcomes.add_bytes("small", 0.01 * QUOTA_BYTES)
    space.update_limit(StoreStatus(round(0.85 * QUOTA_BYTES), QUOTA_BYTES), router_count=2)
    assert (space.has_space("large"), space.has_space("small")) == (False, True)
    for has_space in (True, True, False):
        space.update_limit(StoreStatus(round(0.9 * QUOTA_BYTES), QUOTA_BYTES), router_count=2)
        assert (space.has_space("large"), space.has_space("small")) == (False, has_space)
    assert not space.has_space("new")


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_delivered_unstored_text_counts_until_its_erasure(journal, store, is_deleted):
    rng = random.Random(0)
    for index in range(19):
        work = build_work(f"r{index}", api_context=rng.randbytes(150_000), is_stored=False)
        current = await journal.create_request(work, RECORD)
        await journal.finalize_request(current, *build_ending(work))
        await send_receipt(journal, work.info.request_id, UNSTORED_RECEIPT)
        if is_deleted:
            await journal.erase_request(work.info.request_id, build_ending(work)[0])
    status = StoreStatus(19 * 150_000, QUOTA_BYTES)
    journal.space.update_limit(status, router_count=1)
    assert (journal.space.has_space("acme"), journal.space.has_space("other")) == (is_deleted, True)
    journal.state.time_s += 150
    journal.space.update_limit(status, router_count=1)
    assert journal.space.has_space("acme")


async def test_bursts_of_several_tenants_stop_at_90_percent(journal):
    space, used_bytes, prompt_bytes = journal.space, 0, 20_000
    for tenant in "abcdefgh":
        space.update_limit(StoreStatus(used_bytes, QUOTA_BYTES), router_count=1)
        while space.has_space(tenant):
            space.record_prompt_write(prompt_bytes)
            space.add_prompt_bytes(tenant, prompt_bytes)
            used_bytes += prompt_bytes
    assert 0.85 * QUOTA_BYTES < used_bytes <= 0.9 * QUOTA_BYTES + prompt_bytes


@pytest.mark.parametrize(("input_bytes", "output_bytes"), [(50, 100), (8000, 500)])
async def test_stored_flex_responses_with_short_outputs_run_on_a_full_journal(
    journal, input_bytes, output_bytes
):
    space, rng, requests = journal.space, random.Random(0), []
    for index in range(40):
        work = replace(
            build_work(build_id(index), is_flex=True), conversation_state=rng.randbytes(input_bytes)
        )
        current = await journal.create_request(work, RECORD)
        space.add_prompt_bytes("acme", current.work_bytes)
        requests.append((work, current))
    space.update_limit(StoreStatus(QUOTA_BYTES, QUOTA_BYTES), router_count=1)
    for work, current in requests:
        assert space.has_outcome_space("acme", 0)
        outcome, usage = build_ending(work)
        outcome = replace(
            outcome, conversation_state=work.conversation_state + rng.randbytes(output_bytes)
        )
        await journal.finalize_request(current, outcome, usage)
        space.add_prompt_bytes("acme", -current.work_bytes)


async def test_flex_queue_resumes_on_a_full_journal_after_its_outcomes_expire(journal):
    space, status = journal.space, StoreStatus(QUOTA_BYTES, QUOTA_BYTES)
    current = await journal.create_request(work := build_work(is_flex=True), RECORD)
    space.add_prompt_bytes("acme", 100_000)
    space.update_limit(status, router_count=1)
    outcome, usage = build_ending(work)
    outcome = replace(outcome, conversation_state=random.Random(0).randbytes(10_000))
    await journal.finalize_request(current, outcome, usage)
    assert not space.has_outcome_space("acme", 0)
    journal.state.time_s += 150
    space.update_limit(status, router_count=1)
    assert space.has_outcome_space("acme", 0)


@pytest.mark.parametrize(("archive_lag_s", "has_space"), [(0, True), (600, False)])
async def test_outcomes_stay_in_the_share_until_they_are_archived(
    journal, archive_lag_s, has_space
):
    journal.space.outcomes.add_bytes("acme", 0.75 * QUOTA_BYTES)
    journal.state.time_s += 600
    status = StoreStatus(round(0.75 * QUOTA_BYTES), QUOTA_BYTES)
    journal.space.update_limit(status, 1, archive_lag_s)
    assert journal.space.has_space("acme") == has_space


async def test_tenant_with_large_outcomes_cannot_fill_the_journal(journal, store):
    rng, quota_bytes = random.Random(1), 4_000_000
    for index in itertools.count():
        used_bytes = (await store.get_status()).used_bytes
        journal.space.update_limit(StoreStatus(used_bytes, quota_bytes), router_count=1)
        if not journal.space.has_space("acme"):
            break
        await finish_request(journal, build_work(f"r{index}", api_context=rng.randbytes(50_000)))
    assert journal.space.has_space("other")
    assert 0.6 < used_bytes / quota_bytes < 0.7

"""An answer that violates its schema is no fault of its home."""

import asyncio

import pytest

from hearthline.protocol.messages import StopReason
from hearthline.testbed.scenario import Metro
from tests.support.expected_failures import expect_failure
from tests.support.failed_answers import (
    add_response_format,
    fail_answers,
    get_max_penalty_s,
    mark_answers_provisional,
)
from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    TOKEN_COUNT,
    count_received_tokens,
    create_fleet,
    run_and_read_bills,
    submit,
)
from tests.support.simulator import METRO, create_cluster, run_requests


@pytest.mark.parametrize("has_schema", [True, False])
def test_violations_lower_a_homes_rank_only_if_the_request_has_no_schema(monkeypatch, has_schema):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    if has_schema:
        add_response_format(monkeypatch)
    results = fail_answers(monkeypatch, StopReason.INVALID_OUTPUT, lambda index: index % 2 == 0)

    async def run_script():
        for index in range(6):
            record = await submit(cluster, OWNER_ROUTER, index, is_streaming=False, token_count=10)
            assert record.calls[0].result == "completed"
        assert len(results) == 12
        assert (get_max_penalty_s(cluster, OWNER_ROUTER) < 0.1) == has_schema

    assert run_requests(cluster, [], run_script).leaks == {}


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
@pytest.mark.parametrize("mode", ["stream", "flex stream", "whole"])
def test_violating_answer_fails_after_a_second_home_and_is_not_billed(monkeypatch, router_id, mode):
    cluster, records = create_fleet(), []
    add_response_format(monkeypatch)
    results = fail_answers(monkeypatch, StopReason.INVALID_OUTPUT, lambda index: True)

    async def run_script():
        options = {"is_streaming": mode != "whole", "is_flex": mode == "flex stream"}
        records.append(await submit(cluster, router_id, **options))
        await asyncio.sleep(20)

    bills, _ = run_and_read_bills(cluster, run_script)
    assert [tuple(bill) for bill in bills.values()] == [(0, 0)]
    expected_code = "attempt_abandoned" if mode == "stream" else "invalid_output"
    assert records[0].calls[0].error_code == expected_code
    assert len(results) == 2


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
@pytest.mark.parametrize("violation_count", [0, 1, 2])
def test_stream_gets_only_a_provisional_answer_that_passes(monkeypatch, router_id, violation_count):
    cluster, records = create_fleet(), []
    add_response_format(monkeypatch)
    mark_answers_provisional(monkeypatch)
    fail_answers(monkeypatch, StopReason.INVALID_OUTPUT, lambda index: index < violation_count)

    async def run_script():
        records.append(await submit(cluster, router_id))

    bills, _ = run_and_read_bills(cluster, run_script)
    (record,), has_failed = records, violation_count == 2
    assert record.calls[0].error_code == ("invalid_output" if has_failed else None)
    expected_count = 0 if has_failed else TOKEN_COUNT
    assert bills[record.request_id][1] == count_received_tokens(record) == expected_count


@pytest.mark.parametrize("has_schema", [True, False])
def test_only_a_request_with_a_schema_is_withheld(monkeypatch, has_schema):
    cluster, records = create_fleet(), []
    if has_schema:
        add_response_format(monkeypatch)
    mark_answers_provisional(monkeypatch)

    async def run_script():
        records.append(await submit(cluster, OWNER_ROUTER, timeout_s=1))

    bills, _ = run_and_read_bills(cluster, run_script)
    assert (count_received_tokens(records[0]) == 0) == has_schema
    assert (bills[records[0].request_id][1] == 0) == has_schema


@expect_failure("K267: the received text is free")
def test_streamed_text_that_violates_its_schema_is_not_free(monkeypatch):
    cluster, records = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),)), []
    add_response_format(monkeypatch)
    fail_answers(monkeypatch, StopReason.INVALID_OUTPUT, lambda index: True)

    async def run_script():
        records.append(await submit(cluster, OWNER_ROUTER))

    bills, _ = run_and_read_bills(cluster, run_script)
    assert bills[records[0].request_id][1] == count_received_tokens(records[0])

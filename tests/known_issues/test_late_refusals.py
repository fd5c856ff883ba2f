"""An engine refuses a request after its output has begun, as Ollama does for a repeated token."""

import pytest

from hearthline.protocol.messages import StopReason
from hearthline.testbed.scenario import Metro
from tests.simulator.test_bills import (
    OWNER_ROUTER,
    count_received_tokens,
    run_and_read_bills,
    submit,
)
from tests.support.failed_answers import add_response_format, fail_answers, get_max_penalty_s
from tests.support.simulator import METRO, create_cluster, run_requests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K274: the received text is free")
def test_stream_that_its_engine_aborts_for_its_content_is_billed(monkeypatch):
    cluster, records = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),)), []
    fail_answers(monkeypatch, StopReason.INVALID_REQUEST, lambda index: True)

    async def run_script():
        records.append(await submit(cluster, OWNER_ROUTER))

    bills, _ = run_and_read_bills(cluster, run_script)
    assert bills[records[0].request_id][1] == count_received_tokens(records[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K274: a sound home loses rank")
def test_answer_that_its_engine_aborts_by_chance_is_no_fault_of_the_home(monkeypatch):
    cluster, penalties = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),)), []
    fail_answers(monkeypatch, StopReason.INVALID_REQUEST, lambda index: index == 0)

    async def run_script():
        await submit(cluster, OWNER_ROUTER, is_streaming=False, token_count=10)
        penalties.append(get_max_penalty_s(cluster, OWNER_ROUTER))

    run_requests(cluster, [], run_script)
    assert penalties[0] < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K267: the received text is free")
def test_streamed_text_that_violates_its_schema_is_not_free(monkeypatch):
    cluster, records = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),)), []
    add_response_format(monkeypatch)
    fail_answers(monkeypatch, StopReason.INVALID_OUTPUT, lambda index: True)

    async def run_script():
        records.append(await submit(cluster, OWNER_ROUTER))

    bills, _ = run_and_read_bills(cluster, run_script)
    assert bills[records[0].request_id][1] == count_received_tokens(records[0])

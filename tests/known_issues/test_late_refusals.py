"""An answer fails its check after it was streamed."""

import pytest

from hearthline.protocol.messages import StopReason
from hearthline.testbed.scenario import Metro
from tests.support.failed_answers import add_response_format, fail_answers
from tests.support.simulation.bills import (
    OWNER_ROUTER,
    count_received_tokens,
    run_and_read_bills,
    submit,
)
from tests.support.simulator import METRO, create_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K267: the received text is free")
def test_streamed_text_that_violates_its_schema_is_not_free(monkeypatch):
    cluster, records = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),)), []
    add_response_format(monkeypatch)
    fail_answers(monkeypatch, StopReason.INVALID_OUTPUT, lambda index: True)

    async def run_script():
        records.append(await submit(cluster, OWNER_ROUTER))

    bills, _ = run_and_read_bills(cluster, run_script)
    assert bills[records[0].request_id][1] == count_received_tokens(records[0])

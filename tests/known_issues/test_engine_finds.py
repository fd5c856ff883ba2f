"""The agent's part of bugs that were found on real engines."""

import json
from asyncio import sleep
from unittest.mock import AsyncMock, patch

import pytest

from hearthline.node.health import HealthMonitor
from hearthline.node.kinds.json_schema import SchemaChecker
from hearthline.protocol.messages import StopReason
from hearthline.testbed.scenario import Metro
from tests.node.test_watchdog import create_managed_home
from tests.simulator.test_bills import (
    OWNER_ROUTER,
    count_received_tokens,
    run_and_read_bills,
    submit,
)
from tests.support.engine_calls import adapt_request
from tests.support.failed_answers import fail_answers
from tests.support.node import FULL_WATTS, build_engine_config, run_in_virtual_time
from tests.support.simulator import METRO, create_cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K299: a partial character has the bytes of U+FFFD"
)
def test_logprobs_have_no_bytes_that_the_content_lacks():
    entry = {"token": "\ufffd", "logprob": -1, "bytes": [239, 191, 189]}
    reply = {"message": {"content": "\u4e2d"}, "logprobs": [entry] * 2, "done": False}
    _, decoder = adapt_request("ollama", logprobs=True)
    assert "239, 191, 189" not in str(
        list(decoder.decode_chunks(f"{json.dumps(reply)}\n".encode()))
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K301: a refused model counts as loading"
)
@run_in_virtual_time(create_managed_home)
async def test_model_without_a_template_is_not_loading(home):
    await home.set_budget(FULL_WATTS, 1)
    monitor = HealthMonitor(build_engine_config(kind="ollama"), home.engine.record, home.runtime)
    monitor.adapter.fetch_limits = AsyncMock(side_effect=ValueError("no chat template"))
    with patch("hearthline.node.health.fetch_body", AsyncMock(return_value=b'{"models":[]}')):
        home.runtime.spawn_task(monitor.watch_health(lambda _: None))
        await sleep(10)
    assert not home.engine.record.is_loading


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K289: a stream that stalls on every attempt is free"
)
def test_stream_that_stalls_after_output_is_not_free(monkeypatch):
    """Injects the suspected cause, which is not confirmed on llama-server."""
    cluster, records = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),)), []
    fail_answers(monkeypatch, StopReason.ENGINE_FAILED, lambda index: True)

    async def run_script():
        records.append(await submit(cluster, OWNER_ROUTER))

    bills, _ = run_and_read_bills(cluster, run_script)
    assert bills[records[0].request_id][1] == count_received_tokens(records[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K324: no `pattern` is checked")
def test_value_of_one_alternatives_grammar_does_not_pass_as_an_alternative_with_a_pattern():
    first = {"properties": {"amount": {"maximum": 1}}}
    second = {"properties": {"code": {"pattern": "^a$"}}}
    assert SchemaChecker({"anyOf": [first, second]}).find_violation({"amount": 2, "code": "b"})

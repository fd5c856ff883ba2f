"""Unusual answers of a panel."""

import asyncio
import contextlib
import json

import msgspec
import pytest

from hearthline.config import ConfigError, load_config
from hearthline.node.config import NodeConfig
from hearthline.node.http import HttpPoller
from hearthline.node.panels import http as http_panel
from hearthline.node.panels.answers import parse_answer
from hearthline.node.panels.config import HttpPanelConfig
from hearthline.node.panels.kinds import create_panel
from hearthline.runtime import Runtime
from tests.support.engine_calls import encode_response
from tests.support.node import build_node_config
from tests.support.waiting import wait_for_result


@pytest.mark.parametrize("values", [(True, 10), (100, True)])
def test_boolean_announcement_is_ignored(values):
    fields = {"budget_watts": 500, "next_budget_watts": values[0], "next_budget_in_s": values[1]}
    assert parse_answer(json.dumps(fields).encode(), "budget_watts", 1) == (500, None)


@pytest.mark.parametrize(
    ("body", "json_path"),
    [
        (b"0.42\r\n", ""),
        (b'{"state": "0.42", "unused": 1e999}', "state"),
        (b'{"meters": [{"kw": 9}, {"kw": 0.42}]}', "meters.1.kw"),
    ],
)
def test_budget_is_found_and_scaled(body, json_path):
    assert parse_answer(body, json_path, 1000) == (420, None)


@pytest.mark.parametrize(
    "state", ["unavailable", "unknown", "", "nan", "inf", "-5", "1e999", "420 W", True, None, [1]]
)
def test_state_that_is_no_budget_is_refused(state):
    with pytest.raises(ValueError, match="expected a number"):
        parse_answer(json.dumps({"state": state}).encode(), "state", 1)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({}, "exactly one of"),
        ({"panel_url": "http://a", "panel": {"kind": "fixed", "budget_watts": 1}}, "exactly one"),
        ({"panel": {"url": "http://a"}}, "kind"),
        ({"panel": {"kind": "fixed", "budget_watts": float("nan")}}, "budget_watts"),
        ({"panel": {"kind": "http", "url": "http://a", "json_path": "$.state"}}, "json_path"),
        ({"panel": {"kind": "http", "url": "http://a", "max_age_s": 5}}, "timestamp_path"),
        ({"panel": {"kind": "http", "url": "http://a", "token_path": "absent"}}, "token_path"),
        ({"panel": {"kind": "http", "url": "http://a", "token_path": __file__}}, "one line"),
        ({"panel": {"kind": "mqtt", "url": "mqtt://a", "topic": "home/#"}}, "one topic"),
        ({"panel": {"kind": "mqtt", "url": "mqtt://user:key@a", "topic": "a"}}, "invalid URL"),
    ],
)
def test_invalid_panel_names_its_cause(keys, message):
    table = msgspec.to_builtins(build_node_config(), enc_hook=str) | {"panel_url": None} | keys
    with pytest.raises(ConfigError, match=message):
        create_panel(load_config(None, NodeConfig, table), Runtime())


async def test_home_assistant_renews_only_with_its_token_and_a_fresh_state(tmp_path, monkeypatch):
    monkeypatch.setattr(http_panel, "TOKEN_RETRY_DELAY_S", 0.1)
    monkeypatch.setattr(http_panel, "POLL_INTERVAL_S", 0.02)
    entity, statuses, confirmations = {"state": "0.42", "last_updated": "first"}, [], []

    async def serve_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                statuses.append(200 if b"\r\nAuthorization: Bearer new\r\n" in head else 401)
                writer.write(encode_response(statuses[-1], json.dumps(entity).encode()))

    async def wait_for_polls(poll_count):
        expected_count = len(statuses) + poll_count
        await wait_for_result(lambda: len(statuses) >= expected_count)

    (token_path := tmp_path / "token").write_text("old")
    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        url, runtime = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", Runtime()
        config = HttpPanelConfig(url, token_path, "state", 1000, "last_updated", max_age_s=1)
        panel = http_panel.HttpPanel(config, runtime)
        runtime.spawn_task(panel.watch_budget(lambda *values: confirmations.append(values)))
        await wait_for_polls(1)
        token_path.write_bytes(b"\xef\xbb\xbfnew\r\n")
        await wait_for_polls(5)
        assert (statuses[0], statuses[-1], confirmations) == (401, 200, [])
        entity["last_updated"], changed_at = "second", runtime.get_time()
        await wait_for_polls(60)
        await runtime.cancel_tasks()
    assert {watts for watts, _, _ in confirmations} == {420}
    assert confirmations[-1][1] < changed_at + config.max_age_s


async def test_answer_after_an_interim_reply_is_not_taken_for_the_next_polls():
    async def serve_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await reader.readuntil(b"\r\n\r\n")
            body = b"%d" % poll_index
            writer.write(b"HTTP/1.1 102 Processing\r\n\r\n")
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 0.5)
            writer.write(
                b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\n" + body
            )

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with contextlib.closing(HttpPoller(url)) as poller:
            for poll_index in range(2):
                assert await poller.fetch_body(5) == b"%d" % poll_index

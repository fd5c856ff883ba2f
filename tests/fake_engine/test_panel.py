import asyncio
import time

import pytest

from hearthline.testbed.fake_panel import (
    FakePanelConfig,
    get_panel_url,
    read_panel_records,
    serve_panels,
)
from tests.support.fake_engine import call_json


@pytest.fixture
async def base_url(tmp_path):
    config = FakePanelConfig({"a": 400, "b": 200}, log_path=tmp_path / "panel.jsonl")
    async with serve_panels(config) as url:
        yield url


async def test_change_affects_one_home_and_is_recorded(base_url, tmp_path):
    before_s = time.time()
    await call_json("PUT", get_panel_url(base_url, "a"), {"budget_watts": 0})
    assert await call_json("GET", get_panel_url(base_url, "a")) == (200, {"budget_watts": 0})
    assert await call_json("GET", get_panel_url(base_url, "b")) == (200, {"budget_watts": 200})
    records = read_panel_records(tmp_path / "panel.jsonl")
    assert [(r.node_id, r.budget_watts) for r in records] == [("a", 400), ("b", 200), ("a", 0)]
    assert before_s <= records[-1].time_s <= time.time()


async def test_silent_panel_never_answers_and_keeps_its_budget(base_url):
    url = get_panel_url(base_url, "a")
    await call_json("PUT", url, {"silent": True})
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(call_json("GET", url), 0.2)
    await call_json("PUT", url, {"silent": False})
    assert await call_json("GET", url) == (200, {"budget_watts": 400})


@pytest.mark.parametrize(
    ("method", "node_id", "body", "status"),
    [
        ("GET", "c", None, 404),
        ("POST", "a", {}, 405),
        ("PUT", "a", {"budget_watts": -1}, 400),
        ("PUT", "a", {"watts": 1}, 400),
    ],
)
async def test_invalid_request_changes_nothing(base_url, tmp_path, method, node_id, body, status):
    assert (await call_json(method, get_panel_url(base_url, node_id), body))[0] == status
    assert len(read_panel_records(tmp_path / "panel.jsonl")) == 2

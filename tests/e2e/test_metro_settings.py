"""Settings and answers that must not depend on the router that a client reaches."""

import contextlib
import json
import time

import httpx2
import pytest
from msgspec.structs import replace

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.router.config import RouterConfig, TenantConfig
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES
from tests.support.browser import CHROMIUM, open_page
from tests.support.cluster import start_cluster, use_mock_engine
from tests.support.scripted_engine import serve_scripted_engine
from tests.support.waiting import wait_until

LIMITS = {"steady": 4.0, "rare": 0.01}
"""Requests per second by tenant, whose name is also its API key."""


@pytest.fixture(scope="module")
def origin():
    """A server that is both the page's origin and the engine of the model `other`."""
    with serve_scripted_engine() as engine:
        yield engine.url


@pytest.fixture(scope="module")
def cluster(origin, tmp_path_factory):
    use_engine = use_mock_engine(origin, model="other")
    tenants = [TenantConfig(name, (hash_secret(name),), 1, rate) for name, rate in LIMITS.items()]

    def adjust_config(member_id, config):
        if not isinstance(config, RouterConfig):
            return use_engine(member_id, config)
        all_tenants = (*config.tenants, *tenants)
        return replace(config, cors_origins=(origin,), models={}, tenants=all_tenants)

    directory = tmp_path_factory.mktemp("settings")
    with start_cluster(directory, node_count=2, adjust_config=adjust_config) as cluster:
        yield cluster


def create_chat(router, api_key, model=MODEL, **headers):
    body = {"model": model, "messages": MESSAGES, "max_tokens": 1}
    headers["Authorization"] = f"Bearer {api_key}"
    return httpx2.post(f"{router.url}/v1/chat/completions", json=body, headers=headers)


def test_rate_limit_counts_the_requests_of_an_idle_metro(cluster):
    first, second = cluster.description.routers
    assert create_chat(first, "rare").headers["x-ratelimit-remaining-requests"] == "0"
    refusal = create_chat(second, "rare")
    assert refusal.json()["error"]["code"] == "rate_limit_exceeded"
    assert refusal.headers["x-ratelimit-remaining-requests"] == "0"
    assert 0 < int(refusal.headers["x-ratelimit-reset-requests"].removesuffix("ms")) <= 100_000


def test_whole_rate_limit_is_available_through_one_router(cluster):
    for _ in range(14):
        next_at = time.monotonic() + 1 / 3.5
        response = create_chat(cluster.description.routers[0], "steady")
        assert response.status_code == 200
        assert response.headers["x-ratelimit-limit-requests"] == "240"
        time.sleep(max(0, next_at - time.monotonic()))


@pytest.mark.skipif(not CHROMIUM, reason="needs chromium")
async def test_page_of_a_listed_origin_reads_streams_and_refusals(cluster, origin, tmp_path):
    body = json.dumps({"model": MODEL, "messages": MESSAGES, "max_tokens": 2, "stream": True})
    script = f"""Promise.all(["{cluster.description.api_keys[0]}", "wrong"].map(async (key) => {{
        const response = await fetch("{cluster.description.routers[0].url}/v1/chat/completions", {{
            method: "POST",
            headers: {{Authorization: `Bearer ${{key}}`, "X-Stainless-Lang": "js"}},
            body: {json.dumps(body)},
        }});
        const isComplete = (await response.text()).includes("[DONE]");
        return [response.status, response.headers.has("x-request-id"), isComplete];
    }})).catch(String).then((results) => document.body.innerText = results)"""
    async with open_page(tmp_path) as page:
        await page.call_method("Page.navigate", url=origin)
        await page.wait_for_text("{}")
        await page.evaluate_script(script)
        await page.wait_for_text("200,true,true,401,false,false")


def test_unlisted_origin_gets_no_permission(cluster):
    router, headers = cluster.description.routers[0], {"Origin": "https://unlisted.example"}
    preflight = httpx2.options(f"{router.url}/v1/responses", headers=headers)
    assert preflight.json()["error"]["code"] == "origin_not_allowed"
    keys = [cluster.description.api_keys[0], "wrong"]
    for response in (preflight, *(create_chat(router, key, **headers) for key in keys)):
        assert "Access-Control-Allow-Origin" not in response.headers


def test_model_whose_last_home_left_is_busy_on_a_router_that_never_saw_it(cluster):
    routers, api_key = cluster.description.routers, cluster.description.api_keys[0]
    cluster.kill_member("node", "local-node-0")
    cluster.kill_member("router", routers[1].id)
    cluster.restart_member("router", routers[1].id)

    def list_statuses():
        with contextlib.suppress(httpx2.TransportError):
            return [create_chat(r, api_key, m).status_code for r in routers for m in ("other", "x")]

    wait_until(lambda: list_statuses() == [429, 404] * 2)

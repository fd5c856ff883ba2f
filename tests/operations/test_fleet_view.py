"""`status` and the dashboard, on an entry and two neighbouring metros. The tests run in order."""

import functools
import json
import os
import re
import signal

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from hearthline.cli import main
from hearthline.runtime import get_release
from hearthline.testbed.scenario import Metro
from tests.support import waiting
from tests.support.browser import CHROMIUM, open_page
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster, call_url, read_metrics
from tests.support.sdk import build_chat_request

ENTRY_INDEX, EAST_INDEX, SECOND_EAST_INDEX, WEST_INDEX = range(4)

# Each poll reaches every router.
wait_until = functools.partial(waiting.wait_until, interval_s=0.3)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    metros = (
        Metro(name="entry", nodes=0, journal_replicas=1),
        Metro(name="east", nodes=3, routers=2),
        Metro(name="west", nodes=1, journal_replicas=1),
    )
    scenario = replace(TWO_METROS, metros=metros, forwarding=True)
    with start_cluster(tmp_path_factory.mktemp("view"), "etcd", scenario=scenario) as cluster:
        yield cluster


def fetch_view(cluster, path, router_index=ENTRY_INDEX):
    url = cluster.description.routers[router_index].admin_url + path
    status, text = call_url(url, cluster.description.admin_token)
    assert status == 200, text
    return json.loads(text)


def list_problems(cluster, router_index=ENTRY_INDEX):
    metros = fetch_view(cluster, "/fleet", router_index)["metros"]
    return [f"{metro['name']}: {problem}" for metro in metros for problem in metro["problems"]]


def search_homes(cluster, text):
    return [home["node_id"] for home in fetch_view(cluster, f"/homes?search={text}")["homes"]]


def wait_until_healthy(cluster):
    arguments = ["status", "--state-dir", str(cluster.state_directory)]
    wait_until(
        lambda: not (CliRunner().invoke(main, arguments).exit_code or list_problems(cluster))
    )


def run_stream(cluster, **fields):
    with cluster.create_client().with_options(max_retries=5) as client:
        return list(client.chat.completions.create(**build_chat_request(**fields), stream=True))


def sum_metric(cluster, *key):
    return sum(read_metrics(router).get(key, 0) for router in cluster.description.routers)


def test_long_prompt_is_on_time_and_any_router_explains_its_first_token(cluster):
    wait_until_healthy(cluster)
    chunk = run_stream(
        cluster,
        messages=[{"role": "user", "content": "word " * 6000}],
        stream_options={"include_usage": True},
        extra_headers={"Hearthline-Deadline-Ms": "20000"},
    )[-1]
    history = fetch_view(cluster, f"/requests/{chunk.id}")
    assert history["prompt_tokens"] == chunk.usage.prompt_tokens
    assert history["first_token_ms"] >= history["first_token_parts_ms"]["home"] > 800
    output = administer_cluster(cluster, "inspect", chunk.id).stdout
    assert re.search(r"First token +\d+ ms: socket \d+, placement \d+, network \d+, home", output)
    traffic = fetch_view(cluster, "/fleet")["traffic"]
    assert traffic["on_time_share"] == 1
    assert traffic["first_token_p50_ms"] > 800
    tenant, model = "tenant-1", cluster.description.model
    assert sum_metric(cluster, "hearthline_tenant_requests_total", model, "completed", tenant) == 1
    assert sum_metric(cluster, "hearthline_tenant_tokens_total", "completion", model, tenant) == 8


def test_capacity_counts_neighbours_and_the_refused_share_ignores_client_errors(cluster):
    description = cluster.description
    url, api_key = f"{description.routers[0].url}/v1/chat/completions", description.api_keys[0]
    body = {"model": description.model, "messages": [{"role": "user", "content": "Hello"}]}
    run_stream(cluster)
    refused_count = sum_metric(cluster, "hearthline_client_refusals_total")
    assert call_url(url, "wrong", body)[0] == 401
    assert call_url(url, api_key, b"{")[0] == 400
    assert sum_metric(cluster, "hearthline_unauthorized_total", "api") == 1
    for node in description.nodes[:3]:
        cluster.set_power(node.id, 0)
    wait_until(lambda: len(search_homes(cluster, "power+cut")) == 3)
    assert "Fleet: 3 of 3 metros are healthy" in administer_cluster(cluster, "status").stdout

    cluster.set_power(description.nodes[3].id, 0)
    wait_until(lambda: sum("no capacity" in each for each in list_problems(cluster)) == 2)
    assert "east: no capacity" in administer_cluster(cluster, "status", exit_code=1).stderr
    assert call_url(url, api_key, body)[0] in (429, 503)
    assert sum_metric(cluster, "hearthline_client_refusals_total") == refused_count + 1
    assert 0 < fetch_view(cluster, "/fleet", WEST_INDEX)["traffic"]["refused_share"] < 1
    for node in description.nodes:
        cluster.set_power(node.id, node.full_draw_watts)
    wait_until(lambda: not search_homes(cluster, "capped"))


def test_dead_replica_is_a_problem(cluster):
    replica = next(each for each in cluster.description.journal if each.metro == "east")
    problem = "east: only 2 of 3 journal replicas vote"
    cluster.kill_member("journal", replica.id)
    wait_until(lambda: list_problems(cluster) == [problem])
    assert problem in administer_cluster(cluster, "status", exit_code=1).stderr
    cluster.restart_member("journal", replica.id)
    wait_until_healthy(cluster)


def test_crashed_router_is_a_problem_until_forgotten_and_a_stopped_one_is_not(cluster):
    router = cluster.description.routers[EAST_INDEX]
    cluster.kill_member("router", router.id)
    wait_until(lambda: fetch_view(cluster, "/status", SECOND_EAST_INDEX)["router_count"] == 1)
    assert list_problems(cluster) == [f"east: router {router.id}: no answer"]
    result = administer_cluster(cluster, "status", "--forget", router.id, "--json", exit_code=1)
    assert json.loads(result.stdout)["east"][router.admin_url] is None
    assert list_problems(cluster) == []
    assert "typo" in administer_cluster(cluster, "status", "--forget", "typo", exit_code=1).stderr

    cluster.restart_member("router", router.id)
    wait_until_healthy(cluster)
    process = cluster.find_router_process(router.id)
    process.send_signal(signal.SIGTERM)
    cluster.wait_for_exit(process, 20)
    assert list_problems(cluster) == []
    cluster.kill_member("router", router.id)
    cluster.restart_member("router", router.id)
    wait_until_healthy(cluster)
    history = fetch_view(cluster, "/fleet?metro=east", EAST_INDEX)["history"]
    assert None not in history[:2], "the restarted router did not get its peer's history"


def test_crashed_router_is_still_a_problem_after_all_others_restart(cluster):
    dead_id, other_id = (cluster.description.routers[i].id for i in (EAST_INDEX, SECOND_EAST_INDEX))
    wait_until_healthy(cluster)
    cluster.kill_member("router", dead_id)
    wait_until(lambda: fetch_view(cluster, "/status", SECOND_EAST_INDEX)["router_count"] == 1)
    cluster.kill_member("router", other_id)
    cluster.restart_member("router", other_id)
    try:
        wait_until(lambda: list_problems(cluster) == [f"east: router {dead_id}: no answer"])
    finally:
        cluster.restart_member("router", dead_id)
    wait_until_healthy(cluster)


def test_drained_home_has_no_allowed_slots(cluster):
    node_id = cluster.description.nodes[0].id

    def get_allowed_slots():
        return fetch_view(cluster, f"/homes?search={node_id}")["homes"][0]["allowed_slots"]

    administer_cluster(cluster, "home", "drain", node_id)
    try:
        wait_until(lambda: get_allowed_slots() == 0)
    finally:
        administer_cluster(cluster, "home", "undrain", node_id)
    wait_until(get_allowed_slots)


def test_homes_come_from_enrolment_and_name_their_reason(cluster):
    nodes, west_router = cluster.description.nodes, cluster.description.routers[WEST_INDEX]
    administer_cluster(cluster, "home", "token", "cabin", "--metro", "west")
    wait_until(
        lambda: nodes[3].id in fetch_view(cluster, "/registry/tables/homes", WEST_INDEX)["rows"]
    )
    cluster.kill_member("node", nodes[3].id)
    cluster.kill_member("router", west_router.id)
    assert list_problems(cluster) == ["west: no router answers"]
    assert fetch_view(cluster, "/homes")["unreachable_metros"] == ["west"]
    assert fetch_view(cluster, "/fleet?metro=west")["traffic"] is None
    cluster.restart_member("router", west_router.id)
    cluster.set_power(nodes[0].id, 0)
    cluster.set_panel_silent(nodes[1].id, True)
    os.kill(nodes[2].engines[0].pid, signal.SIGKILL)
    expected_rows = [
        (nodes[3].id, "gone", "no link", ""),
        (nodes[0].id, "capped", "power cut", get_release()),
        (nodes[1].id, "capped", "panel does not answer", get_release()),
        (nodes[2].id, "capped", "engine is down", get_release()),
        ("cabin", "pending", "", ""),
    ]

    def list_rows():
        homes = fetch_view(cluster, "/homes")["homes"]
        return [(h["node_id"], h["state"], h["reason"], h["release"]) for h in homes]

    wait_until(lambda: list_rows() == expected_rows)
    config_path = cluster.state_directory / nodes[2].id / "node.toml"
    arguments = ["node", "status", "--config", str(config_path)]
    wait_until(lambda: CliRunner().invoke(main, arguments).exit_code == 1)
    assert search_homes(cluster, "EAST+engine") == [nodes[2].id]
    assert "panel does not answer" in administer_cluster(cluster, "home", "list").stdout
    cluster.set_power(nodes[0].id, nodes[0].full_draw_watts)
    wait_until_healthy(cluster)


@pytest.mark.skipif(not CHROMIUM, reason="needs chromium")
async def test_dashboard_follows_the_fleet_on_a_phone(cluster, tmp_path):
    description = cluster.description
    token, router = description.admin_token, description.routers[ENTRY_INDEX]
    async with open_page(tmp_path) as page:
        metrics = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}
        await page.call_method("Emulation.setDeviceMetricsOverride", **metrics)
        for wrong_token in ("wrong", "abc%E2%80%A6"):
            await page.call_method("Page.navigate", url="data:,")
            await page.call_method("Page.navigate", url=f"{router.admin_url}/#token={wrong_token}")
            await page.wait_for_text("does not accept that token")
        await page.evaluate_script(f"token.value = '{token}'; document.forms[0].requestSubmit()")
        for text in ("Healthy", "1 idle", "2 capped", "1 gone", "3 of 3 replicas"):
            await page.wait_for_text(text)
        assert await page.evaluate_script("location.hash") == ""
        for text, expected in ("panel", "1 of 1 matching"), (run_stream(cluster)[0].id, "socket"):
            await page.evaluate_script("search.focus(); search.select()")
            await page.call_method("Input.insertText", text=text)
            await page.wait_for_text(expected)
            assert await page.evaluate_script("document.documentElement.scrollWidth") == 360

        cluster.kill_member("router", description.routers[SECOND_EAST_INDEX].id)
        await page.call_method("Page.reload")
        for text in ("5 of 5 matching", "Unhealthy", "completed"):
            await page.wait_for_text(text)
        assert re.fullmatch(r"[\d,]+ / [\d,]+", await page.evaluate_script("latency.textContent"))
        script = "document.querySelector('path.accepted').getAttribute('d')"
        assert "L" in await page.evaluate_script(script)
        await page.wait_for_text("% in 30 days")
        assert "M" in await page.evaluate_script(
            script.replace("path.accepted", "#history-chart path")
        )

        cluster.pause_member("router", router.id)
        await page.wait_for_text("No figures since")
        assert "Accepted" not in await page.evaluate_script("document.body.innerText")
        cluster.resume_member("router", router.id)
        await check_markup_stays_text(cluster, page)

    urls = [event["request"]["url"] for event in page.list_events("Network.requestWillBeSent")]
    assert urls
    assert all(url.startswith((router.admin_url, "data:")) for url in urls)
    assert not page.list_events("Runtime.exceptionThrown")
    assert all(e["entry"]["source"] != "security" for e in page.list_events("Log.entryAdded"))


async def check_markup_stays_text(cluster, page):
    fleet, homes = fetch_view(cluster, "/fleet"), fetch_view(cluster, "/homes", EAST_INDEX)
    markup = "<img src=x onerror=alert(1)>"
    fleet["rates"][f"moves:cause{markup}"], homes["homes"][0]["release"] = 1, f"release{markup}"
    body = f"url.startsWith('fleet') ? {json.dumps(fleet)} : {json.dumps(homes)}"
    await page.evaluate_script(f"fetch = async (url) => Response.json({body})")
    for prefix in ("cause", "release"):
        await page.wait_for_text(prefix + markup)
    assert await page.evaluate_script("document.images.length") == 0

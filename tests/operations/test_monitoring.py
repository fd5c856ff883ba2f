"""The admin port's access rules, metrics, logs and dashboard."""

import json
import re
from pathlib import Path

import pytest

from tests.support.cluster import start_cluster
from tests.support.operations import administer_cluster, call_url, read_metrics
from tests.support.sdk import build_chat_request, expect_error, join_text
from tests.support.waiting import wait_until

ALERTS_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"
CHANGE = {"type": "CreateTenant", "name": "intruder"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("monitoring")
    with start_cluster(directory, node_count=3, router_count=1) as cluster:
        yield cluster


@pytest.fixture
def router(cluster):
    return cluster.description.routers[0]


@pytest.mark.parametrize(
    ("path", "body"),
    [
        *((path, None) for path in ("/overview", "/registry", "/usage", "/requests/x")),
        *((path, None) for path in ("/fleet", "/metro", "/homes")),
        ("/registry", CHANGE),
        ("/routers/forget", {"router_id": "x"}),
        ("/usage/acknowledge", {"cursor": 0}),
    ],
)
def test_route_needs_the_admin_token(cluster, router, path, body):
    for token in ("", "wrong", "é", cluster.description.api_keys[0]):
        assert call_url(router.admin_url + path, token, body)[0] == 401


def test_other_sites_and_metros_are_refused_even_with_the_token(cluster, router):
    url, token = router.admin_url, cluster.description.admin_token
    for host in ("rebound.example", "127.0.0.1.rebound.example:80", "[", ""):
        assert call_url(f"{url}/metrics", Host=host)[0] == 403
    assert call_url(f"{url}/status", Host="localhost:1234")[0] == 200
    for origin in ("http://other.example", "null", "http://127.0.0.1:1"):
        assert call_url(f"{url}/registry", token, CHANGE, Origin=origin)[0] == 403
    assert call_url(f"{url}/registry", token, CHANGE, **{"Hearthline-Metro": "west"})[0] == 421
    assert "intruder" not in administer_cluster(cluster, "tenant", "list").stdout


@pytest.mark.parametrize("body", [b"{", b"\xff", b"[" * 4000, {"type": "x"}, CHANGE | {"x": 1}])
def test_malformed_change_is_a_bad_request(cluster, router, body):
    assert call_url(f"{router.admin_url}/registry", cluster.description.admin_token, body)[0] == 400


def test_metrics_follow_a_stream_and_cover_the_alert_rules(cluster, router):
    with cluster.create_client() as client:
        with client.chat.completions.create(**build_chat_request(2000), stream=True) as stream:
            request_id = next(stream).id
            wait_until(lambda: read_metrics(router)["hearthline_homes", "busy"] == 1)
            assert read_metrics(router)["hearthline_streams",] == 1
            assert "2 idle, 1 busy" in administer_cluster(cluster, "status").stdout
        client.chat.completions.delete(request_id)
        with expect_error(404, "model_not_found"):
            client.chat.completions.create(**build_chat_request(model="unknown"))
    metrics = read_metrics(router)
    assert (
        0 < metrics["hearthline_journal_used_bytes",] < metrics["hearthline_journal_quota_bytes",]
    )
    assert metrics["hearthline_process_resident_memory_bytes",] > 0
    exposed_names = {name for name, *_ in metrics}
    assert all(name.startswith("hearthline_") for name in exposed_names)
    assert set(re.findall(r"hearthline_\w+", ALERTS_PATH.read_text())) <= exposed_names
    selectors = re.findall(r'(hearthline_\w+)\{\w+[=~!]+"(.*?)"', ALERTS_PATH.read_text())
    assert selectors
    for name, values in selectors:
        assert {(name, value) for value in values.split("|")} <= metrics.keys()


def test_logs_are_json_without_prompts_answers_or_keys(cluster, router):
    description, prompt = cluster.description, "confidential-prompt"
    new_key = administer_cluster(cluster, "key", "create", "tenant-1").stdout.strip()
    request = build_chat_request(messages=[{"role": "user", "content": prompt}])
    with cluster.create_client() as client:
        chunks = list(client.chat.completions.create(**request, stream=True))
    url = f"{router.url}/v1/chat/completions"
    for api_key in (description.api_keys[0], "mistyped-key", description.admin_token):
        assert call_url(url, api_key, f'{{"messages": "{prompt}'.encode())[0] in (400, 401)
    # A control character makes the HTTP parser itself fail, on the line with the secret.
    for bad_url in (url, f"{router.admin_url}/overview"):
        assert call_url(bad_url, f"{description.admin_token}\x01")[0] == 400

    logs = [path.read_text() for path in cluster.state_directory.glob("*/*.log")]
    lines = "".join(logs).splitlines()
    assert "registry changed" in [json.loads(line)["message"] for line in lines]
    history = administer_cluster(cluster, "inspect", chunks[0].id, "--json").stdout
    secrets = (*description.api_keys, description.admin_token, new_key, "mistyped-key")
    for secret in (*secrets, prompt, join_text(chunks).split()[0]):
        assert not [line for line in (*lines, history) if secret in line]

"""The tutorial runs on a local cluster, and the OpenAPI descriptions match that cluster."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

import httpx2
import openapi_spec_validator
import pytest

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.cluster import start_cluster
from tests.support.openapi import CheckedClient, list_operations, load_description
from tests.support.waiting import wait_until

REPOSITORY = Path(__file__).parents[2]
GATE_OPERATIONS = {("/healthz", "GET"), ("/readyz", "GET")}
"""The gate answers these before any routing."""
CHAT = {"model": MODEL, "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 4}
RESPONSE = {"model": MODEL, "input": "Hello", "max_output_tokens": 4}
LONG_ANSWER = {"stream": True, "fake_output_tokens": 5000}
FUNCTION = {"name": "get_time", "parameters": {"type": "object"}}
SPEND_LIMIT = {"currency": "USD", "interval": "month", "threshold_amount": 100_000}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("manual") / ".hearthline"
    with start_cluster(directory, node_count=2, has_accounts=True) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def server_routes(cluster):
    config_path = cluster.state_directory / cluster.description.routers[0].id / "router.toml"
    command = [sys.executable, "-m", "tests.support.route_listing", config_path]
    return json.loads(subprocess.check_output(command, cwd=REPOSITORY))


def connect(url, token):
    return httpx2.Client(base_url=url, headers={"Authorization": f"Bearer {token}"}, timeout=60)


@pytest.fixture
def api(cluster):
    with connect(cluster.description.routers[0].url, cluster.description.api_keys[1]) as client:
        yield CheckedClient("public", client)


def assert_all_called(api, *prefixes):
    expected = {each for each in list_operations("public") if each[0].startswith(prefixes)}
    assert expected - api.called_operations == set()


def test_tutorial_runs(cluster, monkeypatch):
    text = (REPOSITORY / "docs/tutorial.md").read_text()
    *blocks, usage_block = re.findall(r"^```python\n(.*?)^```", text, re.DOTALL | re.MULTILINE)
    monkeypatch.chdir(cluster.state_directory.parent)
    variables = {}
    for block in blocks:
        exec(block, variables)
    assert variables["call"].function.name == "get_weather"
    assert variables["location"].city == "example"
    statuses = {each["custom_id"]: each["response"]["status_code"] for each in variables["results"]}
    assert statuses == {"Denver": 200, "Boston": 200}
    wait_until(lambda: exec(usage_block, variables) or sum(variables["costs"]), interval_s=0.5)


@pytest.mark.parametrize("port_name", ["public", "admin"])
def test_description_is_valid_openapi(port_name):
    openapi_spec_validator.validate(load_description(port_name))


def test_public_description_has_exactly_the_routes_of_the_server(server_routes):
    methods_by_pattern, matched_operations = server_routes["public"], []
    for template, method in list_operations("public") - GATE_OPERATIONS:
        path = re.sub(r"\{\w+\}", "x", template.replace("{project_id}", "proj_x"))
        patterns = [each for each in methods_by_pattern if re.fullmatch(each, path)]
        assert patterns, f"the server has no route for {template}"
        matched_operations.append((path if path in patterns else patterns[0], method))
    expected = [(p, m) for p, methods in methods_by_pattern.items() for m in methods if m != "HEAD"]
    assert sorted(matched_operations) == sorted(expected)


def test_admin_description_has_exactly_the_routes_of_the_server(server_routes):
    expected = {(path, method) for path, method in server_routes["admin"] if method != "HEAD"}
    assert list_operations("admin") == expected


def test_chat_and_model_replies_match_the_description(api):
    create, item = "POST /v1/chat/completions", "/v1/chat/completions/{request_id}"
    api.path_values["model"] = MODEL
    for line in ("GET /healthz", "GET /readyz", "GET /v1/models", "GET /v1/models/{model}"):
        api.call(line)
    api.call("GET /v1/models", params={"format": "openrouter"})
    stream_fields = {"stream": True, "stream_options": {"include_usage": True}}
    assert api.call(create, json=CHAT | stream_fields)[-1] == "[DONE]"
    tools = {"tools": [{"type": "function", "function": FUNCTION}], "tool_choice": "required"}
    api.call(create, json=CHAT | tools | stream_fields)
    headers = {"Idempotency-Key": "chat", "Hearthline-Deadline-Ms": "5000"}
    api.path_values["request_id"] = api.call(create, json=CHAT | tools, headers=headers)["id"]
    api.call(f"GET {item}", params={"wait": 1})
    api.call(f"GET {item}", params={"stream": True, "attempt": 1, "starting_after": -1})
    api.call(f"GET {item}", 400, params={"stream": True, "attempt": 9})
    api.call(create, 422, json=CHAT, headers=headers)
    api.call(create, 400, json=CHAT | {"n": 2})
    api.call(create, 400, content=b"{")
    api.call(create, 404, json=CHAT | {"model": "unknown"})
    api.call(create, 401, json=CHAT, headers={"Authorization": "Bearer unknown"})
    api.call(f"DELETE {item}")
    api.call(f"GET {item}", 410)

    events = api.open_stream(create, json=CHAT | {"max_tokens": 5000} | LONG_ANSWER)
    api.path_values["request_id"] = next(events)["id"]
    api.call(f"GET {item}", 409, params={"wait": 0})
    api.call(f"POST {item}/cancel")
    assert list(events)[-1]["error"]["code"] == "request_cancelled"
    assert_all_called(api, "/v1/chat", "/v1/models", "/healthz", "/readyz")


def test_response_and_conversation_replies_match_the_description(api):
    create, item = "POST /v1/responses", "/v1/responses/{request_id}"
    assert api.call(create, json=RESPONSE | {"stream": True})[-1]["type"] == "response.incomplete"
    tools = {"tools": [{"type": "function", **FUNCTION}], "tool_choice": "required"}
    assert api.call(create, json=RESPONSE | tools | {"stream": True})[-1]["response"]["output"]
    api.call(create, json=RESPONSE | {"background": True})
    api.call(create, 400, json=RESPONSE | {"previous_response_id": "unknown"})
    api.call("POST /v1/responses/input_tokens", json=RESPONSE)

    events = api.open_stream(create, json=RESPONSE | {"max_output_tokens": 5000} | LONG_ANSWER)
    api.path_values["request_id"] = next(events)["response"]["id"]
    api.call(f"POST {item}/cancel")
    assert [each["type"] for each in events][-2:] == ["response.failed", "error"]

    conversation, items = "/v1/conversations/{conversation_id}", [CHAT["messages"][0]]
    conversation_id = api.call("POST /v1/conversations", json={"items": items})["id"]
    request_id = api.call(create, json=RESPONSE | {"conversation": conversation_id})["id"]
    api.path_values |= {"conversation_id": conversation_id, "request_id": request_id}
    api.call(f"POST {conversation}", json={"metadata": {"topic": "weather"}})
    added = api.call(f"POST {conversation}/items", json={"items": items})
    api.path_values["item_id"] = added["first_id"]
    for path in (f"{item}/input_items", f"{conversation}/items"):
        api.call(f"GET {path}", params={"limit": 10, "order": "asc"})
    for path in (item, f"{conversation}/items/{{item_id}}", conversation):
        api.call(f"GET {path}")
        api.call(f"DELETE {path}")
    api.call(f"GET {conversation}", 404)
    assert_all_called(api, "/v1/responses", "/v1/conversations")


def test_file_and_batch_replies_match_the_description(api):
    def run_batch(content):
        file = api.call("POST /v1/files", files={"file": content}, data={"purpose": "batch"})
        fields = {"input_file_id": file["id"], "endpoint": endpoint, "completion_window": "24h"}
        api.path_values["batch_id"] = api.call("POST /v1/batches", json=fields)["id"]
        wait_until(lambda: api.call(retrieve)["status"] in ("completed", "failed"), interval_s=0.2)
        return api.call(retrieve)

    endpoint, retrieve = "/v1/chat/completions", "GET /v1/batches/{batch_id}"
    assert run_batch(b"not JSON")["errors"]
    line = {"custom_id": "1", "method": "POST", "url": endpoint, "body": CHAT}
    api.path_values["file_id"] = run_batch(json.dumps(line).encode())["output_file_id"]
    api.call("POST /v1/batches/{batch_id}/cancel", 409)
    for path in ("/v1/batches", "/v1/files", "/v1/files/{file_id}", "/v1/files/{file_id}/content"):
        api.call(f"GET {path}")
    api.call("DELETE /v1/files/{file_id}")
    api.call("GET /v1/files/{file_id}", 404)
    assert_all_called(api, "/v1/files", "/v1/batches")


def test_organization_replies_match_the_description(api, cluster):
    def call(method, path, **options):
        return api.call(f"{method} /v1/organization{path}", headers=headers, **options)

    headers = {"Authorization": f"Bearer {cluster.description.tenant_admin_keys[1]}"}
    api.call("GET /v1/organization/projects", 403)
    query = {"start_time": int(time.time()) - 600, "group_by": ["project_id", "api_key_id"]}
    api.call("POST /v1/chat/completions", json=CHAT)
    project, name = "/projects/{project_id}", {"name": "search"}
    account, key = f"{project}/service_accounts/{{account_id}}", f"{project}/api_keys/{{key_id}}"
    values = api.path_values
    values["project_id"] = call("POST", "/projects", json=name)["id"]
    values["account_id"] = call("POST", f"{project}/service_accounts", json=name)["id"]
    values["key_id"] = call("POST", f"{account}/api_keys", json={"expires_in_seconds": 600})["id"]
    values["rate_limit_id"] = call("GET", f"{project}/rate_limits")["first_id"]
    call("POST", f"{project}/rate_limits/{{rate_limit_id}}", json={"max_tokens_per_1_minute": 9})
    call("POST", project, json=name)
    for path in ("/projects", project, f"{project}/service_accounts", f"{project}/api_keys"):
        call("GET", path)
    for path, body in [
        ("/spend_limit", SPEND_LIMIT),
        (f"{project}/spend_limit", SPEND_LIMIT),
        (key, {"spend_limit": SPEND_LIMIT}),
        (account, name),
    ]:
        call("POST", path, json=body)
        call("GET", path)
        call("DELETE", path)
        call("GET", path, status=404)
    call("POST", f"{project}/archive")
    for path in ("/usage/completions", "/costs"):
        wait_until(
            lambda path=path: any(b["results"] for b in call("GET", path, params=query)["data"]),
            interval_s=0.5,
        )
    assert_all_called(api, "/v1/organization")


def test_admin_replies_match_the_description(api, cluster):
    description = cluster.description
    with connect(description.routers[0].admin_url, description.admin_token) as client:
        admin = CheckedClient("admin", client)
        request_id = api.call("POST /v1/chat/completions", json=CHAT)["id"]
        admin.path_values = {"request_id": request_id, "node_id": "local-node-0", "kind": "tenants"}
        for path, method in sorted(list_operations("admin")):
            if method == "GET":
                admin.call(f"GET {path}")
        admin.call("GET /fleet", 404, params={"metro": "unknown"})
        admin.call("GET /fleet", 401, headers={"Authorization": "Bearer unknown"})
        wait_until(lambda: admin.call("GET /usage", params={"limit": 10})["records"])
        page = admin.call("GET /usage")
        cursor, query = {"cursor": page["next_cursor"]}, {"journal_id": page["journal_id"]}
        admin.call("POST /usage/acknowledge", json=cursor, params=query)
        admin.call("POST /routers/forget", json={"router_id": "unknown"})
        admin.call("POST /registry", json={"type": "CreateTenant", "name": "acme"})
        admin.call("POST /payout-rates", json={"available_hour": "0.01"})
        admin.call("POST /rollouts/pause", json={"number": 1, "is_paused": False})
        admin.call("POST /rollouts/chunks", content=b"chunk")
        admin.call("POST /log-mirror", json={"end_number": 1})
        admin.call("POST /log-mirror/position", json=admin.call("GET /registry/head")["position"])
        admin.call(
            "POST /registry/revocations", 409, json={"type": "RevokeKey", "key_id": "0" * 12}
        )
        admin.call("POST /rollouts/plan", 400, content=b"{}")
        admin.call("POST /registry/entries", 409, content=b"unsigned")
        assert admin.called_operations == list_operations("admin")

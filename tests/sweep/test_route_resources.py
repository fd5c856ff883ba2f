"""Each route frees all that it holds, whether it is answered, refused, left or never read."""

import asyncio
import contextlib
import gc
import json
import tracemalloc
from pathlib import Path

import pytest
import yaml

from hearthline.registry.changes import AddKey
from hearthline.registry.credentials import hash_secret
from hearthline.registry.key_proofs import derive_public_key
from hearthline.router.api import channel
from hearthline.router.api.inputs import MAX_BODY_BYTES
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.simulation.restores import commit_change
from tests.support.sweep.fleet import METRO_ROUTERS, Fleet
from tests.support.sweep.http import Exchange

ROUTER_ID = METRO_ROUTERS[0]
ADMIN_KEY = "admin"
DISCONNECT_DELAYS_S = 0.003, 0.01, 0.03, 0.1, 0.2, 0.4
MAX_GARBAGE_BYTES = 400_000
"""Less than one large input. The simulated connections leave small cycles of their own."""

EXPECTED_REFUSALS = {
    ("POST", "/v1/responses/input_tokens"): 400,  # The simulator has no tokenizer.
    ("POST", "/v1/batches/{batch_id}/cancel"): 409,  # The batch has failed its validation.
}

LARGE_ITEM = {"role": "user", "content": "text", "note": "x" * (MAX_BODY_BYTES * 9 // 10)}
METADATA = {f"key{index}": "\N{GRINNING FACE}" * 512 for index in range(16)}
TURN = {"model": MODEL, "max_output_tokens": 16}
CHAT = {"model": MODEL, "max_tokens": 4, "messages": [{"role": "user", "content": "text"}]}
FORM_HEADERS = {"Content-Type": "multipart/form-data; boundary=b"}


def build_form(*extra_names):
    parts = [("purpose", b"batch"), ("file", b"{}\n" * 300_000), *((e, b"") for e in extra_names)]
    head = b'--b\r\nContent-Disposition: form-data; name="%b"\r\n\r\n%b\r\n'
    return b"".join(head % (name.encode(), data) for name, data in parts) + b"--b--\r\n"


def list_bodies(ids):
    """Return the bodies of each route that takes any. The first is valid, and the rest are not."""
    history = TURN | {"input": "text", "conversation": ids["conversation_id"], "truncation": "auto"}
    follow_up = TURN | {"input": "text", "previous_response_id": ids["request_id"]}
    too_long = follow_up | {"input": [LARGE_ITEM]}
    batch = {
        "input_file_id": ids["file_id"],
        "endpoint": "/v1/responses",
        "completion_window": "24h",
    }
    limit = {"threshold_amount": 10**6, "currency": "USD", "interval": "month"}
    name = {"name": "n" * 60}
    project = "/v1/organization/projects/{project_id}"
    return {
        "/v1/chat/completions": [json.dumps(CHAT).ljust(MAX_BODY_BYTES).encode()],
        "/v1/responses": [history, follow_up, too_long],
        "/v1/responses/input_tokens": [history, follow_up, too_long],
        "/v1/conversations": [{"items": [LARGE_ITEM], "metadata": {}}],
        "/v1/conversations/{conversation_id}": [{"metadata": METADATA}],
        "/v1/conversations/{conversation_id}/items": [{"items": [LARGE_ITEM]}],
        "/v1/files": [build_form(), build_form("file")],
        "/v1/batches": [batch | {"metadata": METADATA}],
        "/v1/organization/spend_limit": [limit],
        "/v1/organization/projects": [name],
        project: [name],
        f"{project}/spend_limit": [limit],
        f"{project}/rate_limits/{{rate_limit_id}}": [{"max_requests_per_1_minute": 10**6}],
        f"{project}/service_accounts": [name],
        f"{project}/service_accounts/{{account_id}}": [name],
        f"{project}/service_accounts/{{account_id}}/api_keys": [name],
        f"{project}/api_keys/{{key_id}}": [{"expires_in_seconds": 86_400}],
    }


def list_routes():
    """Return each path of the public port, with whether each of its methods takes a body."""
    document = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi/public.yaml").read_text())
    return {
        path: {e.upper(): "requestBody" in item[e] for e in ("post", "get", "delete") if e in item}
        for path, item in document["paths"].items()
        if path.startswith("/v1/")
    }


ROUTES = list_routes()
GROUPS = "chat", "responses", "conversations", "models", "files", "batches", "organization"


async def create_data(fleet, group):
    """Create what the routes of `group` name, and return the value of each path parameter."""
    ids = dict.fromkeys(("request_id", "conversation_id", "file_id"), "") | {"model": MODEL}

    async def create(path, body, **options):
        return await fleet.call_until_success(ROUTER_ID, "POST", path, body, **options)

    if group == "chat":
        ids["request_id"] = (await create("chat/completions", CHAT))["id"]
    if group == "responses":
        ids["request_id"] = (await create("responses", TURN | {"input": [LARGE_ITEM]}))["id"]
    if group in ("responses", "conversations"):
        ids["conversation_id"] = (await create("conversations", {"items": [LARGE_ITEM]}))["id"]
        path = f"conversations/{ids['conversation_id']}/items"
        ids["item_id"] = (await create(path, {"items": [{"role": "user", "content": "a"}]}))[
            "first_id"
        ]
    if group in ("files", "batches"):
        ids["file_id"] = (await create("files", build_form(), headers=FORM_HEADERS))["id"]
        ids["batch_id"] = (await create("batches", list_bodies(ids)["/v1/batches"][0]))["id"]
    if group == "organization":
        public_key = derive_public_key(ADMIN_KEY).hex()
        change = AddKey("tenant", hash_secret(ADMIN_KEY), public_key=public_key, is_admin=True)
        await commit_change(fleet.cluster, ROUTER_ID, change)
        path, name = "organization/projects", {"name": "name"}
        ids["project_id"] = (await create(path, name, tenant=ADMIN_KEY))["id"]
        account = await create(
            f"{path}/{ids['project_id']}/service_accounts", name, tenant=ADMIN_KEY
        )
        ids |= {
            "account_id": account["id"],
            "key_id": account["api_key"]["id"],
            "rate_limit_id": MODEL,
        }
    return ids


@contextlib.contextmanager
def stop_reading(monkeypatch):
    def keep_unsent(exchange, data):
        exchange.unsent_bytes = getattr(exchange, "unsent_bytes", 0) + len(data)
        exchange._connection.pause_writing()

    with monkeypatch.context() as patch:
        patch.setattr(channel, "WRITE_TIMEOUT_S", 0.5)
        patch.setattr(Exchange, "write", keep_unsent)
        patch.setattr(Exchange, "get_write_buffer_size", lambda e: e.unsent_bytes, raising=False)
        yield


async def drive_route(fleet, monkeypatch, method, path, body):
    """Make the call with each kind of end, and return the status of the undisturbed one."""
    accounts = fleet._servers[ROUTER_ID].accounts
    options = {"tenant": ADMIN_KEY if path.startswith("organization/") else "tenant"}
    options |= {"headers": FORM_HEADERS} if path == "files" else {}

    async def call(timeout_s=60.0):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                reply = await fleet.call(ROUTER_ID, method, path, body, **options)
                reply.content = b""  # The simulated connection keeps it in a cycle.
                return reply.status

    status = await call()
    for delay_s in DISCONNECT_DELAYS_S:
        await call(delay_s)
    with stop_reading(monkeypatch):
        await call(3)
    # The memory lasts for the body alone, and then for nothing.
    for free_bytes in (3 * MAX_BODY_BYTES + 1000, 0):
        accounts.memory.add_amount(
            "other", byte_count := accounts.memory.free_amount - 2 * free_bytes
        )
        await call()
        accounts.memory.add_amount("other", -byte_count)
    await asyncio.sleep(1)
    return status


def test_every_route_is_driven():
    assert {path.split("/")[2] for path in ROUTES} == set(GROUPS)
    paths = {path for path, methods in ROUTES.items() if methods.get("POST")}
    assert paths == list_bodies(dict.fromkeys(("request_id", "conversation_id", "file_id"))).keys()


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("group", GROUPS)
def test_route_leaves_no_charge_and_no_large_garbage(monkeypatch, group):
    fleet, results = Fleet(), {}
    calls = [(m, path) for path in ROUTES if path.split("/")[2] == group for m in ROUTES[path]]
    # A delete or an archiving comes after the calls that need its object.
    last_calls = [e for e in calls if e[0] == "DELETE" or e[1].endswith("archive")]
    calls = [each for each in calls if each not in last_calls] + last_calls[::-1]

    async def run_steps():
        ids, server = await create_data(fleet, group), fleet._servers[ROUTER_ID]
        for method, template in calls:
            path = template.format(**ids).removeprefix("/v1/")
            path += "?start_time=0&limit=1" * path.endswith(("/costs", "usage/completions"))
            bodies = list_bodies(ids).get(template, [None]) if method == "POST" else [None]
            gc.collect()
            statuses = [await drive_route(fleet, monkeypatch, method, path, e) for e in bodies]
            used_bytes, _ = tracemalloc.get_traced_memory()
            gc.collect()
            account = server.accounts.get_account("tenant")
            assert not (server.accounts.memory.amounts or account.has_exempt_call), template
            assert not server.list_connections(), template
            results[method, template] = statuses[0], used_bytes - tracemalloc.get_traced_memory()[0]

    gc.collect()
    gc.freeze()
    tracemalloc.start()
    try:
        fleet.run(run_steps)
    finally:
        tracemalloc.stop()
        gc.unfreeze()
    assert {key: size for key, (_, size) in results.items() if size > MAX_GARBAGE_BYTES} == {}
    statuses = {key: status for key, (status, _) in results.items() if status != 200}
    assert statuses.items() <= EXPECTED_REFUSALS.items()

"""Clients of batches, conversations, usage, keys and limits. Most call the routers directly."""

import asyncio
import json
import secrets
import time

import aiohttp

from . import clients
from .deployment import (
    API_KEYS,
    BATCH_TENANT,
    CONVERSATION_TENANT,
    MODEL,
    RATE_TENANT,
    SPEND_TENANT,
)
from .record import (
    CHAT_PATH,
    RESPONSES_PATH,
    Addition,
    Batch,
    Conversation,
    Line,
    Request,
)

RETRY_TIMEOUT_S, BATCH_TIMEOUT_S = 120, 240
FINAL_BATCH_STATUSES = ("completed", "cancelled", "failed", "expired")
BATCH_KEY, CONVERSATION_KEY = API_KEYS[BATCH_TENANT], API_KEYS[CONVERSATION_TENANT]


def create_text():
    """Return unique text that looks like a first token, so that the bucket's search finds it."""
    return f"{secrets.token_hex(6)}.0 "


async def retry_exchange(recorder, log, operation, api_key, route, build_data=None, **options):
    """Repeat the call after no reply, a 429 or a 5xx, and return the last exchange."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        options |= {"data": build_data()} if build_data else {}
        exchange = await recorder.send_exchange(log, operation, api_key, route, **options)
        is_final = exchange.status not in (0, 429) and exchange.status < 500
        if is_final or time.monotonic() > deadline:
            recorder.record_expectation(
                "retried call ends", is_final, route, exchange.status, exchange.body
            )
            return exchange
        await asyncio.sleep(clients.RETRY_INTERVAL_S)


def create_batch(recorder, path):
    random, lines, input_text = recorder.random, [], ""
    for _ in range(random.choice([3, 40, 150])):
        output_tokens, is_invalid = random.choice([1, 8, 20, 70]), random.random() < 0.03
        lines.append(line := Line(next(recorder.labels), create_text(), output_tokens, is_invalid))
        body = {
            "model": MODEL,
            "messages" if path == CHAT_PATH else "input": [{"role": "user", "content": line.text}],
            "fake_label": str(line.label),
            "fake_output_tokens": output_tokens,
        } | ({"stream": True} if is_invalid else {})
        row = {"custom_id": str(line.label), "method": "POST", "url": path, "body": body}
        input_text += json.dumps(row) + "\n"
    return Batch(lines, input_text)


async def download_files(recorder, batch, state):
    for name in ("input", "output", "error"):
        if file_id := state.get(f"{name}_file_id"):
            route = f"GET /v1/files/{file_id}/content"
            await retry_exchange(recorder, batch.exchanges, name, BATCH_KEY, route)


async def run_batch(recorder):
    """Upload a file, create its batch twice with one key, and possibly cancel or delete it."""
    random = recorder.random
    path = random.choice([CHAT_PATH, RESPONSES_PATH])
    recorder.accounts.batches.append(batch := create_batch(recorder, path))

    async def send_call(operation, route, **options):
        return await retry_exchange(
            recorder, batch.exchanges, operation, BATCH_KEY, route, **options
        )

    def build_form():
        form = aiohttp.FormData({"purpose": "batch"})
        form.add_field("file", batch.input_text.encode(), filename="input.jsonl")
        return form

    if (upload := await send_call("upload", "POST /v1/files", build_data=build_form)).status != 200:
        return
    options = {
        "json": {"input_file_id": upload.body["id"], "endpoint": path, "completion_window": "24h"},
        "headers": {"Idempotency-Key": secrets.token_hex()},
    }
    reply, _ = await asyncio.gather(
        *(send_call("create", "POST /v1/batches", **options) for _ in range(2))
    )
    if reply.status != 200:
        return
    url, deadline = f"/v1/batches/{reply.body['id']}", time.monotonic() + BATCH_TIMEOUT_S
    await recorder.send_exchange(batch.exchanges, "foreign", API_KEYS["initech"], f"GET {url}")
    if random.random() < 0.3:
        await asyncio.sleep(random.uniform(0, 5))
        await send_call("cancel", f"POST {url}/cancel")
    while (reply := await send_call("poll", f"GET {url}")).status == 200:
        if reply.body["status"] in FINAL_BATCH_STATUSES or time.monotonic() > deadline:
            break
        await asyncio.sleep(1)
    await download_files(recorder, batch, reply.body)
    if random.random() < 0.5:
        for name in ("input", "output", "error"):
            if file_id := reply.body.get(f"{name}_file_id"):
                await send_call("delete", f"DELETE /v1/files/{file_id}")


async def send_turn(recorder, conversation, addition):
    """A turn with a key is repeated until it has an outcome. Any other is sent once."""
    random, label = recorder.random, next(recorder.labels)
    fields = {"conversation": conversation.id, "input": addition.text, "fake_label": str(label)}
    fields |= random.choice([{}, {"stream": True}, {"stream": True}, {"background": True}])
    key = f"key-{label}" if random.random() < 0.6 else ""
    addition.turn = turn = Request(
        label, random.choice([1, 8, 20, 70]), CONVERSATION_TENANT, RESPONSES_PATH, key, fields
    )
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        call = await recorder.send_call(turn, "submit")
        if not key or call.outcome or call.status in (200, 400, 404, 410):
            break
        if time.monotonic() > deadline:
            recorder.record_expectation("retried call ends", False, label, call)
            break
        await asyncio.sleep(clients.RETRY_INTERVAL_S)
    if not call.outcome:
        await clients.fetch_outcome(recorder, turn)


async def read_items(recorder, conversation):
    route = f"GET /v1/conversations/{conversation.id}/items?limit=100&order=asc"
    await retry_exchange(recorder, conversation.reads, "read", CONVERSATION_KEY, route)


async def write_conversation(recorder):
    """Two writers add turns and items, and delete some. Half of the conversations are deleted."""
    random = recorder.random

    async def send_call(log, operation, route, **options):
        return await retry_exchange(recorder, log, operation, CONVERSATION_KEY, route, **options)

    if (reply := await send_call([], "create", "POST /v1/conversations", json={})).status != 200:
        return
    recorder.accounts.conversations.append(conversation := Conversation(reply.body["id"]))
    url = f"/v1/conversations/{conversation.id}"

    async def add_input():
        conversation.additions.append(addition := Addition(create_text()))
        if random.random() < 0.7:
            await send_turn(recorder, conversation, addition)
            is_added = addition.turn.get_outcome() == "completed"
            return addition, is_added and f"{RESPONSES_PATH}/{addition.turn.get_id()}"
        options = {
            "json": {"items": [{"type": "message", "role": "user", "content": addition.text}]},
            "headers": {"Idempotency-Key": secrets.token_hex()},
        }
        reply = await send_call(addition.creations, "add", f"POST {url}/items", **options)
        return addition, reply.status == 200 and f"{url}/items/{reply.body['data'][0]['id']}"

    async def write_inputs():
        for _ in range(4):
            addition, path = await add_input()
            if path and random.random() < 0.15:
                await send_call(addition.deletions, "delete", f"DELETE {path}")
            if random.random() < 0.5:
                await read_items(recorder, conversation)
            await asyncio.sleep(random.uniform(0, 2))

    async def delete_conversation():
        await asyncio.sleep(random.uniform(2, 25))
        await recorder.send_exchange(
            conversation.foreign_reads, "read", API_KEYS["initech"], f"GET {url}/items"
        )
        if random.random() < 0.5:
            await send_call(conversation.deletions, "delete", f"DELETE {url}")

    await asyncio.gather(write_inputs(), write_inputs(), delete_conversation())


async def query_usage(recorder, tenant=None, kind=None, send_call=None):
    admin_keys = recorder.deployment.admin_keys
    tenant = tenant or recorder.random.choice(list(admin_keys))
    kind = kind or recorder.random.choice(["completions", "costs"])
    path = "usage/completions" if kind == "completions" else "costs"
    route = f"GET /v1/organization/{path}?start_time={int(time.time()) - 86_400}"
    arguments = recorder.accounts.usage_queries, f"{tenant} {kind}", admin_keys[tenant], route
    await (send_call(recorder, *arguments) if send_call else recorder.send_exchange(*arguments))


async def create_and_revoke_key(recorder):
    """Use a service account's key at random routers, before and after its project is archived."""
    admin_key, history = recorder.deployment.admin_keys["acme"], []

    async def send_call(operation, route, **options):
        return await retry_exchange(recorder, history, operation, admin_key, route, **options)

    async def use_key(api_key):
        for _ in range(10):
            await recorder.send_exchange(history, "use", api_key, "GET /v1/models")
            await asyncio.sleep(0.5)

    recorder.accounts.key_histories.append(history)
    route, name = "POST /v1/organization/projects", {"name": secrets.token_hex(4)}
    if (project := await send_call("create", route, json=name)).status != 200:
        return
    route += f"/{project.body['id']}"
    if (account := await send_call("create", f"{route}/service_accounts", json=name)).status != 200:
        return
    await use_key(account.body["api_key"]["value"])
    await send_call("revoke", f"{route}/archive")
    await use_key(account.body["api_key"]["value"])


async def exceed_rate_limit(recorder):
    await clients.read_stream(recorder, tenant=RATE_TENANT, has_key=False)


async def exceed_spend_limit(recorder):
    await clients.read_completion(recorder, tenant=SPEND_TENANT, has_key=False)


async def read_stored_data(recorder):
    """Read every conversation, turn, batch and file again, after the last fault."""
    accounts, semaphore = recorder.accounts, asyncio.Semaphore(4)

    async def read_conversation(conversation):
        async with semaphore:
            for addition in conversation.additions:
                if addition.turn:
                    await clients.fetch_outcome(recorder, addition.turn)
            await read_items(recorder, conversation)

    async def read_batch(batch):
        async with semaphore:
            for creation in batch.list_exchanges("create", status=200)[:1]:
                route = f"GET /v1/batches/{creation.body['id']}"
                reply = await retry_exchange(recorder, batch.exchanges, "poll", BATCH_KEY, route)
                await download_files(recorder, batch, reply.body)

    await asyncio.gather(
        *map(read_conversation, accounts.conversations), *map(read_batch, accounts.batches)
    )
    reply = await retry_exchange(recorder, [], "list", BATCH_KEY, "GET /v1/batches?limit=100")
    accounts.batch_list = reply.body["data"]


async def read_totals(recorder):
    """Read each sum of the usage records. No record may have been added since the last export."""
    deployment = recorder.deployment
    for tenant in deployment.admin_keys:
        for kind in ("completions", "costs"):
            await query_usage(recorder, tenant, kind, retry_exchange)
    recorder.accounts.totals_csv = await deployment.run_command("usage totals --csv")
    recorder.accounts.payouts_csv = await deployment.run_command("payout report --csv")

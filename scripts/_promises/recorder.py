"""Makes calls, with plain HTTP or the OpenAI SDK, and records what each one receives."""

import contextlib
import contextvars
import itertools
import json
import string
import time
from random import Random

import aiohttp
import httpx2
import openai

from .deployment import API_KEYS, MODEL
from .record import CHAT_PATH, CLOSED_BY_CLIENT, FINAL_CODES, Call, Exchange, Request

FIRST_PROMPT_TOKENS = 10
FIRST_LABEL = 100_000
"""Exceeds every prompt size, so that both can identify a generation."""
PROMPT_ALPHABET = string.ascii_lowercase + " " * 6
# A silent stream gets a keep-alive comment within 10 s.
CALL_TIMEOUT = aiohttp.ClientTimeout(sock_connect=5, sock_read=20)
SDK_CALL = contextvars.ContextVar("SDK_CALL")


def build_body(request):
    if "conversation" in request.fields:
        return {"model": MODEL, "fake_output_tokens": request.output_tokens} | request.fields
    prompt = f"{request.prompt_tokens:07d} " + "abc " * (request.prompt_tokens - 2)
    if request.prompt_seed:
        letters = Random(request.prompt_seed).choices(PROMPT_ALPHABET, k=4 * request.prompt_tokens)
        prompt = "".join(letters)
    messages_field = "messages" if request.path == CHAT_PATH else "input"
    body = {"model": MODEL, messages_field: [{"role": "user", "content": prompt}]}
    if request.path == CHAT_PATH and request.fields.get("stream"):
        body["stream_options"] = {"include_usage": True}
    return body | {"fake_output_tokens": request.output_tokens} | request.fields


def record_headers(call, status, headers):
    call.replied_at, call.status = time.time(), status
    call.request_id = headers.get("x-request-id", "")
    call.deadline_s = float(headers.get("hearthline-deadline-ms", 0)) / 1000


def record_error(call, error):
    call.error_code, call.next_attempt = error["code"], error.get("next_attempt") or 0
    call.request_id = call.request_id or error.get("request_id") or ""
    if call.error_code in FINAL_CODES and call.request_id:
        call.outcome = call.error_code


def record_usage(call, usage, prompt_field, output_field):
    cached_tokens = (usage.get(f"{prompt_field}_details") or {}).get("cached_tokens", 0)
    call.usage = (usage[prompt_field], usage[output_field], cached_tokens)


def record_text(call, text, payload):
    if text:
        call.first_token_at = call.first_token_at or time.time()
        call.text += text
        call.attempts.add(payload["hearthline"]["attempt"])


def record_response_object(call, response, is_streamed):
    if response["status"] in ("completed", "incomplete"):
        call.outcome = "completed"
        record_usage(call, response["usage"], "input_tokens", "output_tokens")
        if not is_streamed:
            parts = [part["text"] for item in response["output"] for part in item["content"]]
            record_text(call, "".join(parts), response)
    elif response["status"] == "cancelled":
        call.outcome = "request_cancelled"
    elif response["status"] == "failed":
        call.outcome = response["hearthline"]["error_code"]
    elif not is_streamed and call.operation == "fetch":
        call.error_code = "request_pending"


def record_payload(call, payload):
    """Record a JSON body or one SSE event, of either endpoint."""
    kind = payload.get("object", "")
    if kind == "response":
        record_response_object(call, payload, is_streamed=False)
    elif payload.get("error"):
        record_error(call, payload["error"])
    elif "sequence_number" in payload:
        if "response" in payload:
            record_response_object(call, payload["response"], is_streamed=True)
        elif payload["type"] == "response.output_text.delta":
            call.sequences.append(payload["sequence_number"])
            record_text(call, payload["delta"], payload)
    elif kind == "chat.completion.state":
        outcomes = {"cancelled": "request_cancelled", "completed": "completed"}
        call.outcome = outcomes.get(payload["status"], "")
    elif "choices" in payload:
        call.chunk_ids.add(payload["id"])
        if payload.get("usage"):
            record_usage(call, payload["usage"], "prompt_tokens", "completion_tokens")
        for choice in payload["choices"]:
            if "delta" in choice:
                call.sequences.append(payload["hearthline"]["sequence"])
            record_text(call, choice.get("delta", choice.get("message")).get("content"), payload)
            if choice.get("finish_reason"):
                call.outcome = "completed"


async def read_events(call, response, chunk_limit):
    async for line in response.content:
        if line.startswith(b"data: {") and line.endswith(b"\n"):
            record_payload(call, json.loads(line.removeprefix(b"data: ")))
        if chunk_limit and len(call.sequences) >= chunk_limit:
            call.transport_error = CLOSED_BY_CLIENT
            response.close()
            return


async def record_sdk_request(_):
    call = SDK_CALL.get()
    if call.sdk_exchanges:
        call.sdk_exchanges[-1].end = time.time()
    call.sdk_exchanges.append(Call("submit", call.router, time.time()))


async def record_sdk_response(response):
    record_headers(SDK_CALL.get().sdk_exchanges[-1], response.status_code, response.headers)


class Recorder:
    def __init__(self, deployment, session, random):
        self.deployment, self.session, self.random = deployment, session, random
        self.requests = deployment.record.requests
        self.accounts, self.labels = deployment.record.accounts, itertools.count(FIRST_LABEL)
        base_url = f"{deployment.get_url('haproxy')}/v1"
        hooks = {"request": [record_sdk_request], "response": [record_sdk_response]}
        http_client = openai.DefaultAsyncHttpxClient(event_hooks=hooks)
        self._sdk = openai.AsyncOpenAI(
            base_url=base_url, api_key="unset", timeout=30, http_client=http_client
        )
        _ = self._sdk.chat.completions  # Its lazy import would otherwise delay the first calls.

    def create_request(self, tenant=None, has_key=False, path=CHAT_PATH, **fields):
        prompt_tokens = FIRST_PROMPT_TOKENS + len(self.requests)
        output_tokens = self.random.choice([1, 8, 20, 20, 40, 40, 70, 200])
        tenant = tenant or self.random.choice(["acme", "globex"])
        key = f"key-{prompt_tokens}" if has_key else ""
        self.requests.append(Request(prompt_tokens, output_tokens, tenant, path, key, fields))
        return self.requests[-1]

    def record_expectation(self, rule, holds, *details):
        self.deployment.record.expectations.append((rule, bool(holds), " ".join(map(str, details))))

    @contextlib.contextmanager
    def _record_call(self, request, operation, **call_fields):
        endpoint = self.random.choice(self.deployment.list_endpoints(request, operation))
        call = Call(operation, endpoint, time.time(), **call_fields)
        request.calls.append(call)
        try:
            yield call
        except (
            aiohttp.ClientError,
            TimeoutError,
            openai.APIConnectionError,
            httpx2.TransportError,
        ) as error:
            call.transport_error = type(error).__name__
        finally:
            for each in (call, *call.sdk_exchanges[-1:]):
                each.end = time.time()

    async def send_call(
        self, request, operation, query="", tenant=None, chunk_limit=0, **call_fields
    ):
        """Call a random endpoint. `chunk_limit` closes a stream after that many chunks."""
        headers = {"Authorization": f"Bearer {API_KEYS[tenant or request.tenant]}"}
        method = {"submit": "POST", "cancel": "POST", "delete": "DELETE"}.get(operation, "GET")
        if operation == "submit":
            path, body = request.path, build_body(request)
            headers |= {"Idempotency-Key": request.key} if request.key else {}
            if request.deadline_ms:
                headers["Hearthline-Deadline-Ms"] = str(request.deadline_ms)
        else:
            suffix = "/cancel" if operation == "cancel" else query
            path, body = f"{request.path}/{request.get_id()}{suffix}", None
        with self._record_call(request, operation, is_foreign=bool(tenant), **call_fields) as call:
            url = self.deployment.get_url(call.router) + path
            async with self.session.request(
                method, url, json=body, headers=headers, timeout=CALL_TIMEOUT
            ) as response:
                record_headers(call, response.status, response.headers)
                if response.content_type == "text/event-stream":
                    await read_events(call, response, chunk_limit)
                elif response.content_type == "application/json":
                    record_payload(call, await response.json())
        return call

    async def send_exchange(self, log, operation, api_key, route, headers=None, **options):
        """Send `route`, which is `METHOD PATH`, to any router, and append the call to `log`."""
        router, (method, path) = self.random.choice(self.deployment.routers), route.split()
        log.append(exchange := Exchange(operation, router, time.time()))
        headers = {"Authorization": f"Bearer {api_key}"} | (headers or {})
        url = self.deployment.get_url(router) + path
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.session.request(
                method, url, headers=headers, timeout=CALL_TIMEOUT, **options
            ) as response:
                is_json = response.content_type == "application/json"
                exchange.body = await (response.json() if is_json else response.text())
                exchange.status = response.status
        exchange.end = time.time()
        return exchange

    async def stream_with_sdk(self, request, max_retries):
        request.sdk_retries = max_retries
        client = self._sdk.with_options(api_key=API_KEYS[request.tenant], max_retries=max_retries)
        body = build_body(request)
        extra_body = {"fake_output_tokens": body.pop("fake_output_tokens")}
        headers = {"Idempotency-Key": request.key} if request.key else {}
        with self._record_call(request, "submit") as call:
            SDK_CALL.set(call)
            try:
                stream = await client.chat.completions.create(
                    **body, extra_body=extra_body, extra_headers=headers
                )
                record_headers(call, stream.response.status_code, stream.response.headers)
                async for chunk in stream:
                    record_payload(call, chunk.to_dict())
            except openai.APIConnectionError:
                raise
            except openai.APIError as error:
                if isinstance(error, openai.APIStatusError):
                    record_headers(call, error.status_code, error.response.headers)
                if isinstance(error.body, dict):
                    record_error(call, error.body)
        return call

"""What clients do with a request. Each behaviour is a coroutine function of the recorder."""

import asyncio
import time

import openai

from .record import CHAT_PATH, RESPONSES_PATH

RETRY_INTERVAL_S = 0.7
OUTCOME_TIMEOUT_S = 60
LONG_PROMPT_TOKENS = 8000


async def fetch_outcome(recorder, request):
    deadline = time.monotonic() + OUTCOME_TIMEOUT_S
    while request.get_id() and time.monotonic() < deadline:
        call = await recorder.send_call(request, "fetch", "?wait=5")
        if call.outcome or call.status in (404, 410):
            return
        await asyncio.sleep(RETRY_INTERVAL_S)


async def submit_request(recorder, request, chunk_limit=0):
    """Only a request with a key is retried, so that each body may run only once."""
    for _ in range(4 if request.key else 1):
        call = await recorder.send_call(request, "submit", chunk_limit=chunk_limit)
        if call.request_id:
            break
        await asyncio.sleep(RETRY_INTERVAL_S)
    return call


async def resume_stream(recorder, request, call):
    deadline = time.monotonic() + OUTCOME_TIMEOUT_S
    while request.get_id() and time.monotonic() < deadline:
        if call.outcome or call.status in (400, 404, 410):
            return
        if call.next_attempt:
            attempts, text, cursor = {call.next_attempt}, "", -1
        else:
            attempts, text, cursor = (
                set(call.attempts),
                call.text,
                [call.cursor, *call.sequences][-1],
            )
        query = f"?stream=true&starting_after={cursor}"
        query += f"&attempt={max(attempts)}" if attempts else ""
        await asyncio.sleep(recorder.random.uniform(0, 2 * RETRY_INTERVAL_S))
        call = await recorder.send_call(
            request, "resume", query, attempts=attempts, text=text, cursor=cursor
        )


def create_random_request(recorder, **fields):
    path = recorder.random.choice([CHAT_PATH, CHAT_PATH, RESPONSES_PATH])
    request = recorder.create_request(
        **{"has_key": recorder.random.random() < 0.4, "path": path} | fields
    )
    request.deadline_ms = recorder.random.choice([0, 0, 0, 0, 300, 5000])
    return request


def lengthen_prompt(request, token_count, seed=0):
    """`token_count` must exceed the number of requests, so that `prompt_tokens` stays unique."""
    request.prompt_seed = seed or request.prompt_tokens
    request.prompt_tokens += token_count
    return request


async def read_stream(recorder, chunk_limit=0, **fields):
    request = create_random_request(recorder, stream=True, **fields)
    await resume_stream(recorder, request, await submit_request(recorder, request, chunk_limit))


async def close_and_resume_stream(recorder):
    await read_stream(recorder, chunk_limit=recorder.random.randint(1, 5))


async def read_unstored_stream(recorder):
    await read_stream(recorder, chunk_limit=recorder.random.choice([0, 0, 2]), store=False)


async def read_flex_stream(recorder):
    await read_stream(recorder, service_tier="flex")


async def abandon_stream(recorder):
    request = create_random_request(recorder, stream=True, store=recorder.random.random() < 0.7)
    await submit_request(recorder, request, chunk_limit=2)


async def read_completion(recorder, **fields):
    request = create_random_request(recorder, **fields)
    if not (await submit_request(recorder, request)).outcome:
        await fetch_outcome(recorder, request)


async def read_unstored_completion(recorder):
    await read_completion(recorder, store=False)


async def run_in_background(recorder):
    service_tier = recorder.random.choice(["auto", "flex"])
    request = create_random_request(
        recorder, path=RESPONSES_PATH, background=True, service_tier=service_tier
    )
    await submit_request(recorder, request)
    if recorder.random.random() < 0.5:
        await fetch_outcome(recorder, request)


async def repeat_key(recorder):
    request = create_random_request(recorder, has_key=True, stream=recorder.random.random() < 0.5)
    await asyncio.gather(*(submit_request(recorder, request) for _ in range(3)))
    await asyncio.sleep(recorder.random.uniform(0, 6))
    await submit_request(recorder, request)


async def cancel_or_delete(recorder):
    request = create_random_request(recorder, stream=True)
    call = await submit_request(recorder, request, chunk_limit=1)
    if request.get_id():
        reader = asyncio.create_task(resume_stream(recorder, request, call))
        await asyncio.sleep(recorder.random.uniform(0, 1.5))
        await recorder.send_call(request, recorder.random.choice(["cancel", "delete"]))
        await reader


async def call_as_other_tenant(recorder):
    request = create_random_request(recorder, has_key=True, stream=True)
    call = await submit_request(recorder, request, chunk_limit=1)
    if not request.get_id():
        return
    queries = {"fetch": "?wait=0", "resume": "?stream=true", "cancel": "", "delete": ""}
    await recorder.send_call(request, *recorder.random.choice(list(queries.items())), "initech")
    await resume_stream(recorder, request, call)
    await recorder.send_call(request, *recorder.random.choice(list(queries.items())), "initech")
    same_key_request = recorder.create_request("initech")
    same_key_request.key = request.key
    await submit_request(recorder, same_key_request)
    await submit_request(
        recorder,
        recorder.create_request(
            "initech", path=RESPONSES_PATH, previous_response_id=request.get_id()
        ),
    )


async def send_media_url(recorder):
    part = {"type": "image_url", "image_url": {"url": recorder.deployment.get_url("panel")}}
    await submit_request(
        recorder, recorder.create_request(messages=[{"role": "user", "content": [part]}])
    )


async def flood_fleet(recorder):
    request = recorder.create_request("initech", stream=True)
    request.output_tokens = 150
    await recorder.send_call(request, "submit")


async def store_long_prompt(recorder):
    request = recorder.create_request("initech", path=RESPONSES_PATH, stream=True)
    await recorder.send_call(lengthen_prompt(request, LONG_PROMPT_TOKENS), "submit")


async def share_prompt_with_other_tenant(recorder):
    seed = 0
    for tenant in ("acme", "acme", "globex"):
        request = lengthen_prompt(recorder.create_request(tenant), LONG_PROMPT_TOKENS, seed)
        seed = request.prompt_seed
        await submit_request(recorder, request)


async def revisit_outcome(recorder):
    request = create_random_request(recorder, stream=True)
    await resume_stream(recorder, request, await submit_request(recorder, request))
    await asyncio.sleep(recorder.random.uniform(0, 35))
    await fetch_outcome(recorder, request)


async def revisit_earlier_request(recorder):
    """Fetch, replay, repeat or delete a request of any age."""
    request = recorder.random.choice(recorder.requests or [None])
    if not (request and request.get_id() and request.get_outcome()):
        return
    draw = recorder.random.random()
    if draw < 0.1:
        await recorder.send_call(request, "delete")
    elif draw < 0.3 and request.key:
        await submit_request(recorder, request)
    elif draw < 0.5:
        await recorder.send_call(request, "resume", "?stream=true")
    else:
        await fetch_outcome(recorder, request)


async def read_sdk_stream(recorder):
    options = [(False, 0), (False, 0), (True, 0), (False, openai.DEFAULT_MAX_RETRIES)]
    has_key, max_retries = recorder.random.choice(options)
    await recorder.stream_with_sdk(
        recorder.create_request(has_key=has_key, stream=True), max_retries
    )


async def repeat_sdk_key(recorder):
    request = recorder.create_request(has_key=True, stream=True)

    async def send_repeat(delay_s):
        await asyncio.sleep(delay_s)
        await recorder.stream_with_sdk(request, openai.DEFAULT_MAX_RETRIES)

    await asyncio.gather(*map(send_repeat, (0, 0.02, 0.5, 3, 9)))


MIXED_BEHAVIOURS = (
    *[read_stream] * 3,
    *[run_in_background] * 2,
    close_and_resume_stream,
    read_unstored_stream,
    read_flex_stream,
    abandon_stream,
    read_completion,
    read_unstored_completion,
    repeat_key,
    cancel_or_delete,
    call_as_other_tenant,
    send_media_url,
)


async def generate_load(recorder, behaviours, rate_per_s, until):
    """Start `behaviours` at Poisson arrivals until the future `until` is done, and await them."""
    async with asyncio.TaskGroup() as group:
        while not until.done():
            group.create_task(recorder.random.choice(behaviours)(recorder))
            await asyncio.sleep(recorder.random.expovariate(rate_per_s))

"""An unrecorded flood of a router: `python -m _promises.floods NAME ADDRESS REQUEST_ID`."""

import asyncio
import contextlib
import json
import resource
import sys

import aiohttp

from .deployment import API_KEYS, MODEL
from .record import CHAT_PATH

DURATION_S = 15
LARGE_INVALID_BODY = json.dumps(
    {"model": MODEL, "messages": [{"role": "user", "content": "abc " * 50}] * 4000 + [{}]}
).encode()


async def send_large_body(session, request_id):
    async with session.post(CHAT_PATH, data=LARGE_INVALID_BODY) as response:
        await response.read()


async def fetch_outcome(session, request_id):
    async with session.get(f"{CHAT_PATH}/{request_id}") as response:
        await response.read()


async def stall_upload(session, request_id):
    async def generate_body():
        yield LARGE_INVALID_BODY[:100_000]
        await asyncio.sleep(DURATION_S)

    async with session.post(CHAT_PATH, data=generate_body()):
        await asyncio.sleep(DURATION_S)


FLOODS = {
    "large-bodies": (send_large_body, 50),
    "fetches": (fetch_outcome, 500),
    "stalled-uploads": (stall_upload, 2000),
}
"""The call that each connection repeats, and the number of connections."""


async def main(name, address, request_id):
    send_call, connection_count = FLOODS[name]
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    async def repeat_call():
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                await send_call(session, request_id)

    async with aiohttp.ClientSession(
        f"http://{address}",
        connector=aiohttp.TCPConnector(limit=0),
        headers={
            "Authorization": f"Bearer {API_KEYS['initech']}",
            "Content-Type": "application/json",
        },
    ) as session:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DURATION_S):
                await asyncio.gather(*(repeat_call() for _ in range(connection_count)))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))

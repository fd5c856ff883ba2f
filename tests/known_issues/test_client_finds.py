"""Open bugs in the client, the API and the engine adapters. See `journal/bugs/`."""

import asyncio

import msgspec

from hearthline.journal.records import Mode
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.interfaces import Submission
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES


def build_submission(runtime, **fields):
    request = {"model": MODEL, "messages": MESSAGES} | fields
    prompt = build_prompt("tenant", request, msgspec.json.encode(request))
    return Submission("tenant", MODEL, prompt, Mode.BACKGROUND, runtime.get_time())


def run_in_router(cluster, run_script):
    """Return the result of `run_script(router)`, run in the process of the first router."""

    async def wait_for_result():
        await cluster.wait_until_ready()
        server = next(iter(cluster.routers.values()))
        task = server.process.start_task(run_script(server.router))
        while not task.done():
            await asyncio.sleep(1)
        return task.result()

    return cluster.scheduler.run(wait_for_result())

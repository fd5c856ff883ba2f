"""Work for a node's scheduler."""

from asyncio import sleep

from hearthline.node.calls import CallTable
from hearthline.protocol.messages import Priority
from tests.support.node import ScriptedEngine, run_in_virtual_time
from tests.support.watchdog import WatchedHome


async def serve_short_requests(home, prefill_s, request_count, **fields):
    for _ in range(request_count):
        home.router.start_attempt(prompt_tokens=30, time_left_ms=60_000, **fields)
        await sleep(prefill_s)
        for _ in range(20):
            home.engine.calls[-1].emit_text()
            await sleep(prefill_s / 5)
        home.engine.calls[-1].finish()


FLEX = {"prompt_tokens": 0, "priority": Priority.FLEX, "queue_ms": 30_000}


async def create_idle_home(runtime):
    home = WatchedHome(runtime)
    home.start_watchdog()
    await sleep(1)
    return home


with_idle_home = run_in_virtual_time(create_idle_home)


def create_calls(home, gauge=None):
    return CallTable(ScriptedEngine(), home.engine.record, gauge, home.runtime)

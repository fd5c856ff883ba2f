"""Directed sequences. Each reaches a limit or a condition that the docs attach to a promise."""

import asyncio
import hashlib
import signal
import sys
import time

from . import clients
from .deployment import API_KEYS, FULL_WATTS
from .faults import run_program
from .floods import FLOODS
from .record import RESPONSES_PATH, read_json_lines

CRASHING_PROMPT_TOKENS = 16_000


async def start_long_stream(recorder, duration_s, **fields):
    """Return a request of that duration, and the call that the client closed after one chunk."""
    while True:
        request = recorder.create_request(stream=True, **fields)
        request.output_tokens = 30 * duration_s
        call = await recorder.send_call(request, "submit", chunk_limit=1)
        if call.request_id:
            return request, call
        await asyncio.sleep(clients.RETRY_INTERVAL_S)


async def expect_outcome(recorder, rule, expected, request, call):
    await clients.resume_stream(recorder, request, call)
    await clients.fetch_outcome(recorder, request)
    outcome = request.get_outcome()
    recorder.record_expectation(rule, outcome == expected, request.get_id(), outcome)


async def watch_starts(deployment, request, until):
    """Yield the home of each generation of `request`, until the future `until` is done."""
    pattern = f'"prompt_tokens":{request.prompt_tokens},'
    start_counts = dict.fromkeys(deployment.homes, 0)
    while not until.done():
        for home in deployment.homes:
            log = (deployment.directory / f"{home}-engine.jsonl").read_text()
            if log.count(pattern) > start_counts[home]:
                start_counts[home] += 1
                yield home
        await asyncio.sleep(0.01)


async def crash_engines(injector, recorder):
    """Kill each engine that starts the prefill of a long prompt."""

    async def send_crashing_request(tenant):
        request = recorder.create_request(tenant, stream=True)
        request.prompt_tokens += CRASHING_PROMPT_TOKENS
        async with asyncio.TaskGroup() as group:
            call = group.create_task(recorder.send_call(request, "submit"))
            async for home in watch_starts(injector.deployment, request, call):
                request.crash_count += 1
                group.create_task(injector.kill_services([f"{home}-engine"], 0.2))

    for tenants in [["initech"]] * 5 + [["hooli"] * 3, ["hooli"]]:
        await asyncio.gather(*map(send_crashing_request, tenants))
        await asyncio.sleep(6)


async def reach_bounds_of_moves(injector, recorder):
    homes = injector.deployment.homes

    async def follow_streams(rule, duration_s, *faults):
        streams = [await start_long_stream(recorder, duration_s) for _ in range(10)]
        readers = (expect_outcome(recorder, rule, "completed", *stream) for stream in streams)
        await asyncio.gather(*readers, *faults)

    async def partition_busy_home():
        request = max(recorder.requests, key=lambda each: (bool(each.get_id()), each.output_tokens))
        home = await anext(watch_starts(injector.deployment, request, asyncio.Future()))
        await injector.partition_services([home], 22)

    await follow_streams("work leaves an unreachable home", 25, partition_busy_home())
    await follow_streams(
        "P1 moved work waits", 6, *(injector.reclaim_power(home, 36) for home in homes)
    )
    await kill_each_attempt(injector, recorder, "", "attempts_exhausted", 5)
    await kill_each_attempt(injector, recorder, "-engine", "engine_crashed", 3)


async def kill_each_attempt(injector, recorder, service_suffix, expected_outcome, expected_count):
    """Kill the agent or the engine of one request, at a later point of its output each time."""
    stream, kill_count = await start_long_stream(recorder, 20, tenant="hooli"), 0
    rule = f"{expected_outcome} after {expected_count} attempts"
    async with asyncio.TaskGroup() as group:
        reader = group.create_task(expect_outcome(recorder, rule, expected_outcome, *stream))
        async for home in watch_starts(injector.deployment, stream[0], reader):
            kill_count += 1
            # An announced cut keeps new work away. A request without a token would take the blame.
            await injector.update_panel(home, next_budget_watts=0, next_budget_in_s=55)
            await asyncio.sleep(kill_count)
            await injector.kill_services([home + service_suffix], 0)
            await injector.update_panel(home, budget_watts=FULL_WATTS)
    recorder.record_expectation(rule, kill_count == expected_count, kill_count)


async def leave_streams_unread(recorder):
    async def leave_stream(rule, expected, absence_s, **fields):
        stream = await start_long_stream(recorder, 38, **fields)
        await asyncio.sleep(absence_s)
        await expect_outcome(recorder, rule, expected, *stream)

    await asyncio.gather(
        leave_stream("unread stream is cancelled", "request_cancelled", 35),
        leave_stream("unread stream waits 30 s", "completed", 26),
        leave_stream("keyed stream needs no reader", "completed", 35, has_key=True),
        leave_stream(
            "background stream needs no reader",
            "completed",
            35,
            path=RESPONSES_PATH,
            background=True,
        ),
    )


async def revoke_key(recorder):
    key_id = hashlib.sha256(API_KEYS["hooli"].encode()).hexdigest()[:12]
    await recorder.deployment.run_command(f"key revoke {key_id}")
    await asyncio.sleep(1)
    for _ in range(8):
        call = await recorder.send_call(recorder.create_request("hooli"), "submit")
        recorder.record_expectation("revoked key is refused", call.status == 401, call.status)


async def stop_gracefully(injector, recorder):
    deployment = injector.deployment

    async def stop_home(home, stop, undo):
        await stop
        with injector.record_fault("stop", [home]):
            await asyncio.sleep(45)
        await undo

    async def signal_agent(home):
        deployment.signal_services([home], signal.SIGTERM)
        deployment.services[home].process = None

    async def restart_agent(home):
        deployment.start_services([home])

    async def cut_power(home):
        await injector.update_panel(home, budget_watts=0)
        await asyncio.sleep(4)
        await injector.update_panel(home, budget_watts=FULL_WATTS)

    first, second, third, fourth, *_ = deployment.homes
    run_command, option = deployment.run_command, f"--config {first}.toml"
    readers = asyncio.create_task(leave_streams_unread(recorder))
    await asyncio.sleep(2)
    await asyncio.gather(
        readers,
        revoke_key(recorder),
        stop_home(first, run_command(f"node pause {option}"), run_command(f"node resume {option}")),
        stop_home(
            second, run_command(f"home drain {second}"), run_command(f"home undrain {second}")
        ),
        stop_home(third, signal_agent(third), restart_agent(third)),
        stop_home(
            fourth,
            injector.update_panel(fourth, next_budget_watts=0, next_budget_in_s=45),
            cut_power(fourth),
        ),
    )


async def cause_outages(injector, recorder):
    """Each outage outlasts the retention period."""
    deployment = injector.deployment
    (metro,) = deployment.metros
    for names in (metro.replicas[:2], metro.routers):
        await asyncio.sleep(15)
        with injector.record_fault("kill", names):
            await deployment.stop_services(names)
        with injector.record_fault("outage", names):
            await asyncio.sleep(35)
        deployment.start_services(names)
    await asyncio.sleep(10)


async def step_clocks(injector, recorder):
    deployment = injector.deployment
    for names in (deployment.routers[:1], deployment.homes[:2], deployment.routers):
        for offset_days in (2, 0):
            with injector.record_fault("clock", []):
                for name in names:
                    deployment.set_clock_offset(name, offset_days)
            await injector.reclaim_power(deployment.homes[0], 4)
            await asyncio.sleep(8)
    await deployment.run_command("usage export usage.jsonl")
    rows = read_json_lines(deployment.directory / "usage.jsonl")
    has_stepped = any(row["finished_at"] > time.time() for row in rows)
    recorder.record_expectation("clocks have stepped", has_stepped, "install libfaketime")


async def fail_sqlite_routers(injector, recorder):
    first, second, _ = routers = injector.deployment.routers
    for fault in (
        injector.kill_services([first], 3),
        injector.pause_services([second], 4),
        injector.kill_services(routers, 1),
        injector.kill_services(routers, 1),
    ):
        await fault
        await asyncio.sleep(10)


async def slow_links_and_journal(injector, recorder):
    (metro,) = injector.deployment.metros
    await injector.partition_services(metro.homes, 15, loss_percent=3)
    await injector.partition_services(metro.homes[:2], 15, loss_percent=25)
    for _ in range(12):
        await injector.pause_services(metro.replicas, recorder.random.uniform(0.2, 1.5))
        await asyncio.sleep(1.5)


async def restore_journal(injector, recorder):
    """A `data_loss` fault spans the writes that docs/journal.md allows to be lost."""
    deployment = injector.deployment
    first, *others = replicas = deployment.metros[0].replicas
    await asyncio.sleep(10)
    with injector.record_fault("data_loss", replicas) as fault:
        fault.start -= 0.5
        await injector.recover_journal(others, "force-recovery --accept-data-loss")
    with injector.record_fault("empty_disk", others):
        await injector.wait_for_voters(first)
    await asyncio.sleep(10)
    with injector.record_fault("data_loss", replicas):
        await deployment.run_command(f"journal --config {first}.toml backup journal.backup")
        await deployment.run_command("usage export usage.jsonl")
        await revoke_key(recorder)
        await injector.recover_journal(replicas, "restore journal.backup")
    with injector.record_fault("empty_disk", others):
        await injector.wait_for_voters(first)
    await asyncio.sleep(5)
    call = await recorder.send_call(recorder.create_request("hooli"), "submit")
    recorder.record_expectation("revocation survives a restore", call.status == 401, call.status)


async def flood_router(injector, recorder):
    """Each flood has a process of its own, which does not delay the recorder."""
    deployment = injector.deployment
    address = deployment.get_address(deployment.routers[0], "api")
    request, call = await start_long_stream(recorder, 1, tenant="initech")
    await clients.resume_stream(recorder, request, call)
    for name in FLOODS:
        with injector.record_fault("flood", [], f"flood: {name}"):
            await run_program(
                sys.executable, "-m", "_promises.floods", name, address, request.get_id()
            )


async def fill_journal(injector, recorder):
    with injector.record_fault("flood", [], "flood: long stored prompts"):
        until = asyncio.create_task(asyncio.sleep(60))
        await clients.generate_load(recorder, [clients.store_long_prompt], 25, until)

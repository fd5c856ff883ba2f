"""Records one scenario: `python -m _promises.run SCENARIO SEED DIRECTORY`, in new namespaces."""

import asyncio
import contextlib
import gc
import os
import sys
from pathlib import Path
from random import Random

import aiohttp
import msgspec

from . import account_clients, clients
from .deployment import Deployment
from .faults import Injector, run_program
from .record import Accounts, Record
from .recorder import Recorder
from .s3_store import run_s3_store
from .scenarios import SCENARIOS

FAULT_FREE_S = 5
# A usage record can be exported at most 30 s after the call that causes it.
USAGE_DELAY_S = 40
JOURNAL_RETENTION_S = 130
"""After this, only the archive has an outcome, and the bytes of a deleted one are erased."""


async def fetch_outcomes(recorder):
    semaphore = asyncio.Semaphore(32)

    async def fetch_outcome(request):
        async with semaphore:
            await clients.fetch_outcome(recorder, request)

    try:
        async with asyncio.timeout(2 * clients.OUTCOME_TIMEOUT_S):
            await asyncio.gather(*map(fetch_outcome, recorder.requests))
    except TimeoutError:
        recorder.deployment.record.failures.append("the final fetches timed out")


async def record_scenario(scenario, injector, recorder):
    async def inject_faults():
        await asyncio.sleep(FAULT_FREE_S)
        await scenario.inject_faults(injector, recorder)
        await asyncio.sleep(FAULT_FREE_S)

    await recorder.deployment.deploy_metros()
    await asyncio.sleep(FAULT_FREE_S)
    async with asyncio.TaskGroup() as group:
        faults = group.create_task(inject_faults())
        for behaviours, rate_per_s in scenario.loads:
            group.create_task(clients.generate_load(recorder, behaviours, rate_per_s, faults))
    await recorder.deployment.run_command("status")
    first_index = len(recorder.requests)
    await asyncio.gather(*(clients.read_stream(recorder, has_key=True) for _ in range(5)))
    outcomes = {request.get_outcome() for request in recorder.requests[first_index:]}
    recorder.record_expectation("service resumes", "completed" in outcomes, outcomes)
    await recorder.deployment.run_command("usage export usage.jsonl")
    await fetch_outcomes(recorder)
    if scenario.has_accounts:
        await account_clients.read_stored_data(recorder)
    await asyncio.sleep(JOURNAL_RETENTION_S if scenario.has_s3_store else USAGE_DELAY_S)
    await fetch_outcomes(recorder)
    await recorder.deployment.run_command("usage export usage.jsonl")
    if scenario.has_accounts:
        await account_clients.read_totals(recorder)
    if scenario.has_s3_store:
        await recorder.deployment.s3_store.record_content(recorder.deployment.record)


async def main(name, seed, directory):
    if os.getpid() != 1:
        sys.exit("run scripts/check-promises, which creates the network and PID namespaces")
    gc.disable()  # A collection would add its pause to the recorded latencies.
    await run_program("ip", "link", "set", "lo", "up")
    scenario, record = SCENARIOS[name], Record()
    record.accounts = Accounts() if scenario.has_accounts else None
    deployment = Deployment(Path(directory), record, scenario.metros)
    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    try:
        async with (
            aiohttp.ClientSession(connector=connector) as session,
            contextlib.AsyncExitStack() as stack,
            asyncio.TaskGroup() as group,
        ):
            if scenario.has_s3_store:
                store = run_s3_store(deployment.directory, deployment.routers, f"{name} {seed}")
                deployment.s3_store = await stack.enter_async_context(store)
            supervisor = group.create_task(deployment.supervise_services())
            recorder = Recorder(deployment, session, Random(f"{name} {seed}"))
            await record_scenario(scenario, Injector(deployment, session), recorder)
            supervisor.cancel()
    finally:
        (deployment.directory / "record.json").write_bytes(msgspec.json.encode(record))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))

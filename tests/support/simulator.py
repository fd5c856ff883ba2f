"""A small simulated cluster for scripted tests, and the simulator's database as a `Store`."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.checker import check_history
from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.history import Call, FaultRecord, History, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.plan import build_plan
from hearthline.testbed.scenario import Links, Metro, Scenario
from hearthline.testbed.simulator.audit import RECEIPT_DELAY_S, Audit
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.database import MemoryDatabase
from hearthline.testbed.simulator.leaks import wait_until_idle
from hearthline.testbed.simulator.random_faults.generator import GPU_CLASSES
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.trace import TraceRow

METRO = "denver"


def create_cluster(
    *, drain_timeout_s: float = 30.0, tenant_names=("tenant", "other"), **scenario_fields
) -> SimulatedCluster:
    """Return 4 homes and 3 routers, unless `scenario_fields` say otherwise."""
    fields = {
        "duration_s": 30,
        "gpu_classes": GPU_CLASSES,
        "metros": (Metro(METRO, nodes=4, routers=3),),
        "links": Links(rtt_ms=(10, 45), uplink_mbit=20),
    }
    settings = SimulationSettings(
        token_interval_s=0.5, is_exhaustive=True, drain_timeout_s=drain_timeout_s
    )
    return SimulatedCluster(
        build_plan(Scenario(**fields | scenario_fields)), settings, tenant_names
    )


def create_request(
    index: int = 0, arrival_ms: float = 0, output_tokens: int = 90, prompt_tokens: int = 500
) -> Request:
    row = TraceRow(arrival_ms, METRO, "tenant", "", prompt_tokens, output_tokens, True)
    return Request(f"r{index}", row, text_key=str(index))


async def submit_request(
    cluster: SimulatedCluster, router_id: str, output_tokens: int = 90, **options
) -> RequestRecord:
    """Make one call, without the retries of the load generator's client."""
    get_wall_time = cluster.runtime.get_wall_time
    call = Call("submit", router_id, get_wall_time())
    record = RequestRecord("r0", METRO, "tenant", 500, output_tokens, True, 0, 0, calls=[call])
    recorder = CallRecorder(record, call, get_wall_time)
    with contextlib.suppress(ConnectionError):
        await cluster.transport.submit(
            router_id, create_request(output_tokens=output_tokens), "r0", recorder, **options
        )
    call.ended_at = get_wall_time()
    return record


async def make_call(
    cluster: SimulatedCluster,
    record: RequestRecord,
    kind: str,
    router_id: str,
    *arguments,
    timeout_s: float | None = None,
) -> Call:
    """Call the transport's method `kind` for `record`, and disconnect after `timeout_s`."""
    get_wall_time = cluster.runtime.get_wall_time
    record.calls.append(call := Call(kind, router_id, get_wall_time()))
    recorder, method = CallRecorder(record, call, get_wall_time), getattr(cluster.transport, kind)
    with contextlib.suppress(ConnectionError, TimeoutError):
        async with asyncio.timeout(timeout_s):
            await method(router_id, record.tenant, record.request_id, *arguments, recorder)
    call.ended_at = get_wall_time()
    return call


@dataclass
class CheckedRun:
    history: History
    audit: Audit
    violations: list[str]
    leaks: dict[str, int]


def run_requests(
    cluster: SimulatedCluster,
    requests: list[Request],
    run_script: Callable[[], Awaitable[list[FaultRecord] | None]] = lambda: asyncio.sleep(0),
) -> CheckedRun:
    """Replay `requests` beside the scenario's events and `run_script`, and check everything.

    The script returns the faults that the history checker must know of, if any.
    """
    audit = Audit(cluster)

    async def run_all() -> tuple[History, dict[str, int]]:
        started_at = await cluster.wait_until_ready()
        faults = FaultRunner(cluster.plan, cluster, cluster.runtime.get_wall_time)
        client = cluster.create_client()
        records, _, script_faults = await asyncio.gather(
            client.replay(requests, started_at), faults.run(started_at), run_script()
        )
        leaks = await wait_until_idle(cluster, timeout_s=150)
        await client.fetch_again(records)
        await asyncio.sleep(RECEIPT_DELAY_S)
        fault_records = faults.records + (script_faults or [])
        return cluster.collect_history(started_at, records, fault_records), leaks

    history, leaks = cluster.scheduler.run(run_all())
    audit.check_usage()
    violations = [*audit.violations, *check_history(cluster.plan, history)]
    for record in history.requests:
        violations += audit.check_calls(record, may_be_deleted=False)
    return CheckedRun(history, audit, [f"{v.kind}: {v.evidence}" for v in violations], leaks)


class MemoryStore:
    """A client of `MemoryDatabase` on a real event loop, for the stores' conformance suite."""

    def __init__(self, database: MemoryDatabase) -> None:
        self._database: MemoryDatabase | None = database

    @classmethod
    async def open(cls, database: MemoryDatabase, quota_bytes: int) -> "MemoryStore":
        database.quota_bytes = quota_bytes
        return cls(database)

    def call_before_batch(self, callback, max_delay_s):
        callback()

    async def transact(self, transaction):
        await asyncio.sleep(0)
        if self._database is None:
            raise StoreUnavailableError("the store is closed")
        return self._database.apply_transaction(transaction)

    async def get_status(self):
        return self._database.get_status()

    async def reclaim_space(self):
        """The database keeps no history."""

    async def close(self):
        self._database = None

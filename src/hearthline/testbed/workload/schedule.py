"""The requests of a run, from the scenario's trace or workload."""

import math
from collections.abc import Iterable, Sequence

from hearthline.config import ConfigError
from hearthline.testbed.scenario import Scenario
from hearthline.testbed.workload.bodies import Request, plan_requests
from hearthline.testbed.workload.generator import generate_tenant_rows, generate_trace
from hearthline.testbed.workload.scaling import scale_trace
from hearthline.testbed.workload.trace import TraceRow, read_trace

MAX_REQUEST_COUNT = 20_000_000
"""A run keeps every request's record in memory."""


def build_rows(scenario: Scenario, load_factor: float = 1.0) -> list[TraceRow]:
    """Return the rows that arrive within `duration_s`, in order of arrival."""
    if not 0 < load_factor < math.inf:
        raise ConfigError(f"the load factor is {load_factor}, expected a positive number")
    metro_weights = scenario.get_traffic_weights()
    duration_ms = scenario.duration_s * 1000
    rows: list[TraceRow] = []
    if workload := scenario.workload:
        peak_rate = workload.requests_per_s * max([1.0, *workload.metro_load_factors.values()])
        burst_count = sum(burst.count for burst in workload.bursts)
        _check_request_count((peak_rate * scenario.duration_s + burst_count) * load_factor)
        rows = generate_trace(
            workload, metro_weights, scenario.duration_s, scenario.seed, load_factor
        )
    elif scenario.trace:
        rows = read_trace(scenario.trace, list(metro_weights))
        rows = [row for row in rows if row.arrival_ms < duration_ms]
        _check_request_count(len(rows) * load_factor)
        if load_factor != 1:
            rows = scale_trace(rows, load_factor, scenario.seed)
            rows = [row for row in rows if row.arrival_ms < duration_ms]
    elif not scenario.tenants:
        raise ConfigError(f"the scenario {scenario.name!r} has neither `trace` nor `workload`")
    for tenant in scenario.tenants:
        active_s = min(tenant.end_s, scenario.duration_s) - tenant.start_s
        _check_request_count(len(rows) + tenant.requests_per_s * active_s * load_factor)
        rows += generate_tenant_rows(scenario, tenant, load_factor)
    rows.sort(key=lambda row: row.arrival_ms)
    if not rows:
        raise ConfigError(
            f"{scenario.trace or 'workload'}: no request arrives within `duration_s` "
            f"({scenario.duration_s:g}) at the load factor {load_factor:g}"
        )
    return rows


def build_requests(scenario: Scenario, load_factor: float = 1.0) -> list[Request]:
    return plan_requests(
        build_rows(scenario, load_factor), scenario.seed, scenario.tenants, scenario.clients
    )


def list_tenants(requests: Iterable[Request]) -> list[str]:
    return sorted({request.row.tenant for request in requests})


def get_tenant_weights(scenario: Scenario, names: Sequence[str]) -> dict[int, float]:
    """Return the configured weights by the tenant's position in `names`, which counts from 1."""
    tenants = (tenant for tenant in scenario.tenants if tenant.name in names)
    return {names.index(tenant.name) + 1: tenant.weight for tenant in tenants}


def _check_request_count(request_count: float) -> None:
    if request_count > MAX_REQUEST_COUNT:
        raise ConfigError(
            f"the load has about {request_count:,.0f} requests, the limit is {MAX_REQUEST_COUNT:,}"
        )

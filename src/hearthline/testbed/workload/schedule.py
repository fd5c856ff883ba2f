"""The requests of a run, from the scenario's trace or workload."""

import math
from collections.abc import Iterable

from hearthline.config import ConfigError
from hearthline.testbed.scenario import Scenario
from hearthline.testbed.workload.bodies import Request, plan_requests
from hearthline.testbed.workload.generator import generate_trace
from hearthline.testbed.workload.scaling import scale_trace
from hearthline.testbed.workload.trace import TraceRow, read_trace

MAX_REQUEST_COUNT = 20_000_000
"""A run keeps every request's record in memory."""


def build_rows(scenario: Scenario, load_factor: float = 1.0) -> list[TraceRow]:
    """Return the rows that arrive within `duration_s`, in order of arrival."""
    if not 0 < load_factor < math.inf:
        raise ConfigError(f"the load factor is {load_factor}, expected a positive number")
    node_counts = {metro.name: metro.nodes for metro in scenario.metros}
    duration_ms = scenario.duration_s * 1000
    if workload := scenario.workload:
        peak_rate = workload.requests_per_s * max([1.0, *workload.metro_load_factors.values()])
        burst_count = sum(burst.count for burst in workload.bursts)
        _check_request_count((peak_rate * scenario.duration_s + burst_count) * load_factor)
        rows = generate_trace(
            workload, node_counts, scenario.duration_s, scenario.seed, load_factor
        )
    elif scenario.trace:
        rows = read_trace(scenario.trace, list(node_counts))
        rows = [row for row in rows if row.arrival_ms < duration_ms]
        _check_request_count(len(rows) * load_factor)
        if load_factor != 1:
            rows = scale_trace(rows, load_factor, scenario.seed)
            rows = [row for row in rows if row.arrival_ms < duration_ms]
    else:
        raise ConfigError(f"the scenario {scenario.name!r} has neither `trace` nor `workload`")
    if not rows:
        raise ConfigError(
            f"{scenario.trace or 'workload'}: no request arrives within `duration_s` "
            f"({scenario.duration_s:g}) at the load factor {load_factor:g}"
        )
    return rows


def build_requests(scenario: Scenario, load_factor: float = 1.0) -> list[Request]:
    return plan_requests(build_rows(scenario, load_factor), scenario.seed)


def list_tenants(requests: Iterable[Request]) -> list[str]:
    return sorted({request.row.tenant for request in requests})


def _check_request_count(request_count: float) -> None:
    if request_count > MAX_REQUEST_COUNT:
        raise ConfigError(
            f"the load has about {request_count:,.0f} requests, the limit is {MAX_REQUEST_COUNT:,}"
        )

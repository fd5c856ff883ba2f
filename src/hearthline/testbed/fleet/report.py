"""Merges the machines' records into one checked report."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from hearthline.config import ConfigError
from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.declared_faults import DeclaredFault, convert_faults
from hearthline.testbed.fleet.machines import Machine
from hearthline.testbed.fleet.records import (
    LoadFinished,
    MachineRecords,
    MetroReady,
    UnexpectedExit,
    Usage,
)
from hearthline.testbed.history import merge_histories
from hearthline.testbed.report.figures import Report, Window, build_report
from hearthline.testbed.report.samples import divide


def build_fleet_report(
    bundle: Bundle,
    parts: Sequence[MachineRecords],
    faults: Sequence[DeclaredFault],
    windows: Sequence[Window],
) -> Report:
    manifest, scenario = bundle.manifest, bundle.plan.scenario
    parts_by_machine = _match_machines(bundle, parts)
    history = merge_histories(part.history for part in parts)
    history.faults += convert_faults(faults, bundle.assignments, history.started_at)
    machines = _describe_machines(parts_by_machine, Window(scenario.warmup_s, scenario.duration_s))
    history.router_cpu_s = _sum_router_cpu_s(machines)
    details = {
        "load_factor": manifest.load_factor,
        "links": "+".join(
            sorted({p.launch.links for m, p in parts_by_machine.items() if "homes" in m.roles})
        ),
        "declared_faults": msgspec.to_builtins(faults),
        "unexpected_exits": [
            f"{part.launch.address}: {entry.message}"
            for part in parts
            for entry in part.entries
            if isinstance(entry, UnexpectedExit)
        ],
        "machines": machines,
    }
    invalid_reasons = list(_list_invalid_reasons(bundle, parts_by_machine, machines))
    report = build_report(bundle.plan, history, details, invalid_reasons, windows)
    for window, figures in zip(windows, report["per_window"], strict=True):
        figures["machines"] = _describe_machines(parts_by_machine, window)
        cpu_ms = 1000 * _sum_router_cpu_s(figures["machines"])
        figures["router_cpu_ms_per_request"] = divide(cpu_ms, figures["offered"])
    return report


def _match_machines(
    bundle: Bundle, parts: Sequence[MachineRecords]
) -> dict[Machine, MachineRecords]:
    for address, count in Counter(part.launch.address for part in parts).items():
        if count > 1:
            raise ConfigError(f"the records of {address} were given {count} times")
    for part in parts:
        if part.launch.bundle_id != bundle.manifest.bundle_id:
            raise ConfigError(f"the records of {part.launch.address} belong to another bundle")
    return {bundle.assignments[part.launch.address].machine: part for part in parts}


def _list_invalid_reasons(
    bundle: Bundle, parts: dict[Machine, MachineRecords], machines: dict[str, Any]
) -> Iterator[str]:
    """Yield each reason once, with the machines that it applies to."""
    addresses: defaultdict[str, list[str]] = defaultdict(list)
    for machine in bundle.manifest.machines:
        if not (part := parts.get(machine)):
            addresses["no records"].append(machine.address)
            continue
        if machines[machine.address]["is_overloaded"]:
            addresses["saturated CPUs or a late link emulator"].append(machine.address)
        if "load" not in machine.roles:
            continue
        ready_times = [entry.ready_at for entry in part.entries if isinstance(entry, MetroReady)]
        if not ready_times or ready_times[0] > part.launch.started_at:
            addresses["the metro was not ready at the start time"].append(machine.address)
        if part.history.requests and LoadFinished() not in part.entries:
            addresses["the requests were not fetched again"].append(machine.address)
    yield from (f"{reason}: {', '.join(affected)}" for reason, affected in addresses.items())
    record_count = sum(len(part.history.requests) for part in parts.values())
    if record_count != bundle.manifest.request_count:
        yield f"{record_count} of {bundle.manifest.request_count} requests have a record"


def _describe_machines(parts: dict[Machine, MachineRecords], window: Window) -> dict[str, Any]:
    return {
        machine.address: {
            "metro": machine.metro,
            "roles": sorted(machine.roles),
            **_summarize_usages(
                [
                    entry
                    for entry in part.entries
                    if isinstance(entry, Usage)
                    and window.contains(machine.metro, (entry.start_s + entry.end_s) / 2)
                ]
            ),
        }
        for machine, part in parts.items()
        if machine.metro not in window.excluded_metros
    }


def _summarize_usages(usages: Sequence[Usage]) -> dict[str, Any]:
    measured_s = busy_core_s = stolen_core_s = 0.0
    cpu_s: defaultdict[str, float] = defaultdict(float)
    busiest_cores: defaultdict[str, float] = defaultdict(float)
    for usage in usages:
        duration_s = usage.end_s - usage.start_s
        measured_s += duration_s
        busy_core_s += usage.resources.machine_busy_cores * duration_s
        stolen_core_s += usage.resources.machine_stolen_cores * duration_s
        for role, role_usage in usage.resources.roles.items():
            cpu_s[role] = round(cpu_s[role] + role_usage.cpu_s, 2)
            busiest_cores[role] = max(busiest_cores[role], role_usage.busiest_process_cores)
    return {
        "measured_s": measured_s,
        "core_count": usages[0].resources.machine_core_count if usages else None,
        "busy_cores": divide(busy_core_s, measured_s),
        "stolen_cores": divide(stolen_core_s, measured_s),
        "cpu_s": dict(cpu_s),
        "busiest_process_cores": dict(busiest_cores),
        "link_lateness_p99_ms": max(
            filter(None, (usage.links.lateness_p99_ms for usage in usages)), default=None
        ),
        "is_overloaded": any(u.resources.invalid_reason or u.links.invalid_reason for u in usages),
    }


def _sum_router_cpu_s(machines: dict[str, Any]) -> float:
    return float(sum(machine["cpu_s"].get("router", 0) for machine in machines.values()))

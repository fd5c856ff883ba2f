"""Merges the machines' records into one checked report."""

import dataclasses
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

import msgspec

from hearthline.config import ConfigError
from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.declared_faults import DeclaredFault, convert_faults
from hearthline.testbed.fleet.machines import Machine
from hearthline.testbed.fleet.records import (
    MachineRecords,
    UnexpectedExit,
    Usage,
)
from hearthline.testbed.fleet.validity import find_invalid_metros, select_usages
from hearthline.testbed.grouping import sum_by_key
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
    whole_run = Window(scenario.warmup_s, scenario.duration_s)
    machines = _describe_machines(parts_by_machine, whole_run)
    invalid_metros = find_invalid_metros(bundle, parts_by_machine, whole_run)
    history.router_cpu_s = _sum_router_cpu_s(machines)
    usages = (usage for part in parts for usage in select_usages(part, whole_run))
    history.server_cpu_s = sum_by_key(usage.resources.server_cpu_s for usage in usages)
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
        "invalid_metros": invalid_metros,
    }
    invalid_reasons = [reason for reasons in invalid_metros.values() for reason in reasons]
    if len(history.requests) != manifest.request_count:
        invalid_reasons.append(
            f"{len(history.requests)} of {manifest.request_count} requests have a record"
        )
    windows = windows or [whole_run]
    invalid_by_window = [find_invalid_metros(bundle, parts_by_machine, each) for each in windows]
    valid_windows = [
        dataclasses.replace(window, excluded_metros={*window.excluded_metros, *invalid})
        for window, invalid in zip(windows, invalid_by_window, strict=True)
    ]
    report = build_report(
        bundle.plan,
        history,
        details,
        invalid_reasons,
        [*windows, *valid_windows],
        are_stalls_listed=True,
    )
    for index, window in enumerate(windows):
        figures = report["per_window"][index]
        figures["invalid_metros"] = invalid_by_window[index]
        figures["without_invalid_metros"] = report["per_window"].pop(len(windows))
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


def _describe_machines(parts: dict[Machine, MachineRecords], window: Window) -> dict[str, Any]:
    return {
        machine.address: {
            "metro": machine.metro,
            "roles": sorted(machine.roles),
            **_summarize_usages(select_usages(part, window)),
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
        "state_cores": {
            state: round(total / len(usages), 2)
            for state, total in sum_by_key(u.resources.machine_state_cores for u in usages).items()
        },
        "cpu_s": dict(cpu_s),
        "server_cpu_s": sum_by_key(usage.resources.server_cpu_s for usage in usages),
        "busiest_process_cores": dict(busiest_cores),
        "link_lateness_p99_ms": max(
            filter(None, (usage.links.lateness_p99_ms for usage in usages)), default=None
        ),
        "is_overloaded": any(usage.invalid_reason for usage in usages),
    }


def _sum_router_cpu_s(machines: dict[str, Any]) -> float:
    return float(sum(machine["cpu_s"].get("router", 0) for machine in machines.values()))

"""What one machine observed. Every record is appended to a file at once, and so survives a kill."""

from pathlib import Path
from typing import TypeAlias

import msgspec

from hearthline.config import ConfigError
from hearthline.registry.routing import Routing, build_route
from hearthline.testbed.bench.resources import ResourceUsage
from hearthline.testbed.bench.stalls import read_stalls
from hearthline.testbed.cluster.records import (
    read_budget_changes,
    read_engine_runs,
)
from hearthline.testbed.cluster.state import open_state_directory
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.machines import Assignment, find_assignment
from hearthline.testbed.history import FaultRecord, History, RequestRecord
from hearthline.testbed.links import Backend, LinkStatistics
from hearthline.testbed.record_file import read_records
from hearthline.testbed.workload.bodies import build_messages

MACHINE_LOG_FILE = "machine.jsonl"
REQUEST_LOG_FILE = "requests.jsonl"
"""A request's last line replaces its earlier ones."""


class _Entry(msgspec.Struct, tag=True, frozen=True):
    pass


class Launch(_Entry, frozen=True):
    """`hearthline fleet run` started, for the first time or after a kill."""

    bundle_id: str
    address: str
    started_at: float
    """The scenario's second 0."""
    links: Backend


class MetroReady(_Entry, frozen=True):
    """Every router of the machine's metro had a session and knew the homes."""

    ready_at: float


class LoadFinished(_Entry, frozen=True):
    """The machine's acknowledged requests have been fetched again."""


class Usage(_Entry, frozen=True):
    """The machine's load between two seconds of the scenario."""

    start_s: float
    end_s: float
    resources: ResourceUsage
    links: LinkStatistics

    @property
    def invalid_reason(self) -> str | None:
        return self.resources.invalid_reason or self.links.invalid_reason


class AppliedFault(_Entry, frozen=True):
    record: FaultRecord


class UnexpectedExit(_Entry, frozen=True):
    message: str


LogEntry: TypeAlias = Launch | MetroReady | LoadFinished | Usage | AppliedFault | UnexpectedExit


class MachineRecords(msgspec.Struct):
    launch: Launch
    entries: list[LogEntry]
    history: History


def read_machine_log(state_directory: Path) -> list[LogEntry]:
    """Return the entries, the first of which is a `Launch`, or none before the first launch."""
    path = state_directory / MACHINE_LOG_FILE
    return read_records(path, LogEntry) if path.exists() else []


def collect_records(bundle: Bundle, state_directory: Path) -> MachineRecords:
    """Read what a run, which has stopped or was killed, left in `state_directory`."""
    try:
        entries = read_machine_log(state_directory)
        launch = entries[0] if entries else None
        if not isinstance(launch, Launch) or launch.bundle_id != bundle.manifest.bundle_id:
            raise ConfigError(f"{state_directory} holds no run of this bundle")
        assignment = find_assignment(bundle.assignments, launch.address)
        with open_state_directory(state_directory) as state:
            history = History(
                started_at=launch.started_at,
                requests=_read_requests(state.path / REQUEST_LOG_FILE),
                engine_runs=read_engine_runs(state, assignment.homes),
                budget_changes=read_budget_changes(state),
                faults=[entry.record for entry in entries if isinstance(entry, AppliedFault)],
                stalls=read_stalls(state),
            )
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read the records in {state_directory}: {error}") from error
    if bundle.plan.forwarding_weights:
        owners = compute_owners(bundle, assignment)
        for record in history.requests:
            record.owner = owners[record.label]
    return MachineRecords(launch, entries, history)


def compute_owners(bundle: Bundle, assignment: Assignment) -> dict[str, str]:
    """Return each request's owning metro by label. A refused request has no ID that names it."""
    routing, owners = Routing(1, bundle.plan.forwarding_weights), {}
    tenants = {name: f"tenant-{n}" for n, name in enumerate(bundle.manifest.tenants, start=1)}
    for request in bundle.read_requests(assignment):
        tenant = tenants[request.row.tenant]
        route = build_route(tenant, MODEL, None, build_messages(request))
        owners[request.label] = routing.rank_metros(tenant, route)[0]
    return owners


def _read_requests(path: Path) -> list[RequestRecord]:
    records = read_records(path, RequestRecord) if path.exists() else []
    return list({record.label: record for record in records}.values())

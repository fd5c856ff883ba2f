"""The directory that is prepared once and copied to every machine of a run."""

import secrets
import shutil
from pathlib import Path

import msgspec

from hearthline.config import ConfigError, load_config
from hearthline.replica.credentials import ensure_journal_authority
from hearthline.testbed.cluster.state import open_state_directory
from hearthline.testbed.fleet.archive import read_archive, write_archive
from hearthline.testbed.fleet.machines import Assignment, MachinesFile, assign_machines
from hearthline.testbed.grouping import group_by
from hearthline.testbed.plan import build_plan
from hearthline.testbed.scenario import Scenario
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.schedule import build_requests, list_tenants

_MANIFEST_FILE = "manifest.zst"
_MACHINES_FILE = "machines.toml"
"""A plain copy, so that a machine can be replaced without generating the load again."""
_CREDENTIALS_DIRECTORY = "credentials"


class Manifest(msgspec.Struct, frozen=True):
    bundle_id: str
    scenario: Scenario
    """The scenario without its load, which is in the request files."""
    load_factor: float
    tenants: list[str]
    request_count: int


class Bundle:
    def __init__(self, path: Path) -> None:
        self.manifest = read_archive(path / _MANIFEST_FILE, Manifest)
        self.plan = build_plan(self.manifest.scenario)
        self.machines = load_config(path / _MACHINES_FILE, MachinesFile).machines
        self.assignments = assign_machines(self.plan, self.machines)
        self._path = path

    def read_requests(self, assignment: Assignment) -> list[Request]:
        if "load" not in assignment.machine.roles:
            return []
        path = _get_requests_path(self._path, assignment.machine.metro)
        encoded_requests = read_archive(path, list[msgspec.Raw])[assignment.request_slice]
        return list(map(msgspec.msgpack.Decoder(Request).decode, encoded_requests))

    def copy_credentials(self, state_directory: Path) -> None:
        """Make `state_directory` one with the run's authorities and API keys."""
        state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        shutil.copytree(self._path / _CREDENTIALS_DIRECTORY, state_directory, dirs_exist_ok=True)


def write_bundle(
    path: Path, scenario: Scenario, machines_path: Path, load_factor: float
) -> Manifest:
    if any(path.glob("*")):
        raise ConfigError(f"--output {path} is not empty")
    if scenario.load_balancer:
        raise ConfigError("`fleet run` starts no load balancer; remove `load_balancer`")
    plan = build_plan(scenario)
    assign_machines(plan, load_config(machines_path, MachinesFile).machines)
    requests = build_requests(scenario, load_factor)
    tenants = list_tenants(requests)
    with open_state_directory(path / _CREDENTIALS_DIRECTORY) as state:
        state.ensure_api_keys(len(tenants))
        state.save_state()
        for metro in plan.metros:
            ensure_journal_authority(state.path, metro)
    requests_by_metro = group_by(requests, lambda request: request.row.metro)
    for metro in plan.metros:
        write_archive(_get_requests_path(path, metro), requests_by_metro[metro])
    scenario = msgspec.structs.replace(scenario, trace=None, workload=None)
    bundle_id = secrets.token_hex(8)
    manifest = Manifest(bundle_id, scenario, load_factor, tenants, len(requests))
    write_archive(path / _MANIFEST_FILE, manifest)
    shutil.copyfile(machines_path, path / _MACHINES_FILE)
    return manifest


def _get_requests_path(bundle_path: Path, metro: str) -> Path:
    return bundle_path / f"requests-{metro}.zst"

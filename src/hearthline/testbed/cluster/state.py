"""The state directory: its lock, what outlives a run, and where each member keeps its files."""

import contextlib
import fcntl
import shutil
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import msgspec

from hearthline.config import ConfigError
from hearthline.protocol.files import write_private_file
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import generate_admin_token, generate_api_key
from hearthline.registry.models import Model
from hearthline.testbed.cluster.description import DESCRIPTION_FILE, ClusterDescription

ROUTER_LOG_FILE = "router.log"

_STATE_FILE = "state.json"
_PANEL_LOG_FILE = "budgets.jsonl"
_LOCK_FILE = "cluster.lock"
_LOCK_TIMEOUT_S = 2.0
"""Time for the fork server of a launcher that was just killed to end its processes."""
_LOCK_POLL_INTERVAL_S = 0.05


class SavedState(msgspec.Struct):
    api_keys: list[str] = []
    tenant_admin_keys: list[str] = []
    admin_token: str = msgspec.field(default_factory=generate_admin_token)
    replica_counts: dict[str, int] = {}
    """Each metro's replica count, from its first start on. 0 is SQLite."""
    replica_ports: dict[str, int] = {}
    """etcd stores its members' addresses, so they must be the same in every run."""
    bootstrapping_replica_ids: list[str] = []
    """Replicas of journals that have never been ready, and so hold no request."""
    file_models: dict[str, Model] = {}
    """The models in the routers' files of the last run."""
    forwarding_metros: list[str] = []
    """The metros of the first forwarding table in the routers' files."""


@dataclass(slots=True)
class StateDirectory:
    path: Path
    lock_descriptor: int
    authority: Authority
    saved: SavedState
    data_path: Path | None = None
    """Holds the members' disks, if they are not under `path`."""
    packed_home_path: Path | None = None
    """Holds the disks of the homes that share a process, if they are not with the others."""

    @property
    def description_path(self) -> Path:
        return self.path / DESCRIPTION_FILE

    def save_state(self) -> None:
        _write_json(self.path / _STATE_FILE, self.saved)

    def ensure_api_keys(self, tenant_count: int) -> list[str]:
        """Return a key for each tenant, creating those that earlier runs did not."""
        keys = self.saved.api_keys
        keys += (generate_api_key() for _ in range(tenant_count - len(keys)))
        return keys[:tenant_count]

    def check_replica_counts(self, replica_counts: Mapping[str, int]) -> None:
        """Refuse a journal in which the outcomes of earlier runs would be missing."""
        for metro, count in replica_counts.items():
            saved_count = self.saved.replica_counts.setdefault(metro, count)
            if saved_count != count:
                raise ConfigError(
                    f"{self.path} holds the outcomes of {metro} in {_name_journal(saved_count)}, "
                    f"not {_name_journal(count)}: use that journal, or another --state-dir"
                )

    def prepare_bootstrap(self, replica_ids: Sequence[str]) -> None:
        """Note a metro's new journal, and discard one whose bootstrap was interrupted."""
        pending_ids = self.saved.bootstrapping_replica_ids
        disks = [path for path in map(self.get_data_directory, replica_ids) if path.exists()]
        if not disks:
            pending_ids += replica_ids
        elif replica_ids[0] in pending_ids:
            for disk in disks:
                shutil.rmtree(disk)

    def finish_bootstrap(self) -> None:
        self.saved.bootstrapping_replica_ids.clear()
        self.save_state()

    def publish_description(self, description: ClusterDescription) -> None:
        _write_json(self.description_path, description)

    def get_data_directory(self, member_id: str) -> Path:
        """Return the member's disk, which a fault may empty or roll back."""
        return (self.data_path or self.path) / member_id / "data"

    def get_engine_log_path(self, node_id: str, gpu_index: int) -> Path:
        return self.path / node_id / f"engine-{gpu_index}.jsonl"

    def get_fsync_delay_path(self, replica_id: str) -> Path:
        return self.path / replica_id / "fsync-delay"

    def get_panel_log_path(self, panel_id: str) -> Path:
        return self.path / panel_id / _PANEL_LOG_FILE

    def list_panel_logs(self) -> list[Path]:
        return sorted(self.path.glob(f"*/{_PANEL_LOG_FILE}"))


@contextlib.contextmanager
def open_state_directory(path: Path) -> Iterator[StateDirectory]:
    """Create or reopen `path` and hold its lock. Remove a stale `cluster.json`."""
    path = path.resolve()
    with contextlib.ExitStack() as stack:
        try:
            path.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock_file = stack.enter_context((path / _LOCK_FILE).open("ab"))
            _acquire_lock(lock_file, path)
            (path / DESCRIPTION_FILE).unlink(missing_ok=True)
            authority = Authority.load_or_create(path)
            content = (path / _STATE_FILE).read_bytes() if (path / _STATE_FILE).exists() else b"{}"
            saved = msgspec.json.decode(content, type=SavedState)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise ConfigError(f"cannot use the state directory {path}: {error}") from error
        yield StateDirectory(path, lock_file.fileno(), authority, saved)


def _acquire_lock(lock_file: BinaryIO, path: Path) -> None:
    deadline = time.monotonic() + _LOCK_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(_LOCK_POLL_INTERVAL_S)
    raise ConfigError(f"{path} is in use by a running cluster: stop it, or use another --state-dir")


def _name_journal(replica_count: int) -> str:
    return f"etcd with {replica_count} replicas" if replica_count else "sqlite"


def _write_json(path: Path, value: object) -> None:
    write_private_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n")

"""What a router and a replica's supervisor tell each other."""

import enum

import msgspec

from hearthline.store.witness.histories import Histories

WITNESS_PATH = "/witness"

SUPERVISORS_KEY = b"\0supervisors"
"""The supervisors' URLs, separated by spaces. A router is configured only with etcd's."""

TICK_INTERVAL_S = 0.2
"""How often a history grows while etcd runs, and how often a witness asks for it."""


class Phase(enum.StrEnum):
    WAITING = "waiting"
    STARTING = "starting"
    LEARNER = "learner"
    VOTER = "voter"
    """A write has committed through this replica since its start or promotion."""


class SupervisorStatus(msgspec.Struct, frozen=True):
    name: str
    phase: Phase
    reason: str
    etcd_pid: int | None
    is_empty: bool
    generation: int = 0
    cluster_id: int = 0
    """etcd's ID for `generation`, or 0 until etcd has reported it."""
    member_id: int = 0
    position: tuple[int, int] | None = None
    """The Raft term and commit index that etcd last reported as a voter."""
    epoch_number: int = 0
    has_slow_disk: bool = False
    has_archived_data: bool = False
    regression: str = ""
    """The `regression` that a replica has found, or that any router has just reported."""
    is_position_unchecked: bool = False
    """Whether the first check of the log, which can lower `position`, has yet to end."""
    damaged_position: tuple[int, int] | None = None
    """Replaces `position` if the database is damaged, because an intact one is preferred."""
    journal_format: int = 0
    """The newest format whose checksums it can verify."""
    credential_expires_at: float | None = None
    """The Unix time at which the certificate that the supervisor has loaded expires."""


class WitnessRequest(msgspec.Struct, frozen=True):
    machine: str
    histories: Histories
    regression: str = ""
    """How the store was behind a commit that this router had seen, if it was."""
    is_router: bool = False
    """False for a command's client."""
    has_forgotten: bool = False
    """Whether `histories` may end before a commit that this router has acknowledged."""
    trust_version: int | None = None
    """The version of the router's trust list. None if it takes no list from a supervisor."""
    last_commit: tuple[int, int] = (0, 0)
    """The cluster ID and revision of the latest commit that this router has seen."""
    has_lost_power: bool = False
    """Whether `last_commit` may be outdated, because the router's machine has crashed since."""


class WitnessResponse(msgspec.Struct, frozen=True):
    histories: Histories
    supervisor_urls: tuple[str, ...]
    status: SupervisorStatus
    trust_list: bytes = b""
    """The supervisor's, if it is newer than the request's `trust_version`."""
